// Package forktest forks the log of a real cluster, and checks that no switch follows.
package forktest
