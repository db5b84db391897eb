package clustertest

import (
	"path/filepath"
	"testing"

	"github.com/nalora-cloud/holdfast/internal/testbed/slot"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// coresPerSlot covers the 3.4 cores that a small loaded cluster uses, also while a host takes two thirds of them.
const coresPerSlot = 10

var slotDirectory string

// RunInParallel is t.Parallel for a test that puts load on a cluster. It limits
// their number, because no delivery bound holds for processes that do not run.
// Call it in a test or in its subtests, not in both.
func RunInParallel(t *testing.T) {
	t.Parallel()
	if virtualtime.IsActive() {
		return
	}
	if slotDirectory == "" {
		t.Fatal("TestMain must call clustertest.Main")
	}
	slot.Acquire(t, filepath.Join(slotDirectory, "slot-"), coresPerSlot)
}
