package clustertest

import (
	"testing"

	"github.com/nalora-cloud/holdfast/internal/testbed/slot"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

var (
	slotDirectory string
	slotPool      = slot.LoadedClusters
)

// MainWithoutLoad is Main for a package of functional tests, of which more can run at once.
func MainWithoutLoad(m *testing.M) {
	slotPool = slot.IdleClusters
	Main(m)
}

// RunInParallel is t.Parallel for a test with a cluster of real processes. It limits
// their number, because no delivery bound holds for processes that do not run.
// Call it in a test or in its subtests, not in both.
func RunInParallel(t *testing.T) {
	t.Parallel()
	acquireSlot(t)
}

// Delegate is virtualtime.Delegate for a cluster under load, which needs a slot if it runs in real time.
func Delegate(t *testing.T) bool {
	if virtualtime.Delegate(t) {
		return true
	}
	acquireSlot(t)
	return false
}

func acquireSlot(t *testing.T) {
	if virtualtime.IsActive() {
		return
	}
	if slotDirectory == "" {
		t.Fatal("TestMain must call clustertest.Main")
	}
	slotPool.Acquire(t, slotDirectory)
}
