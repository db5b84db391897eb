package ovscluster

import "github.com/nalora-cloud/holdfast/internal/testbed/qemutest"

// GetVoterCount returns the cluster size for a test with real packets. It is 1
// in a guest, where the heartbeats of three controllers occupy 1.5 emulated cores.
func GetVoterCount() int {
	if qemutest.IsGuest() {
		return 1
	}
	return 3
}
