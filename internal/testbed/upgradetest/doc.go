// Package upgradetest runs the previous release's binary against the current one.
// The same upgrade on Open vSwitch is in package ovscluster.
package upgradetest
