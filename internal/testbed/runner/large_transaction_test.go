package runner_test

import (
	"cmp"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/runner"
	"github.com/nalora-cloud/holdfast/internal/testbed/workload"
)

// The checker executes each acknowledged transaction directly at its version, so it
// finds any part of one that arrives early or twice, and any slot that a speculation got wrong.
func TestLargeTransactionsWithAFaultBetweenUploadAndCommit(t *testing.T) {
	clustertest.RunInParallel(t)
	generated := workload.Generate(workload.Options{
		Profile: getSmallProfile(t), Seed: 3, Duration: 25 * time.Second, Fairness: true, BulkLoad: workload.BulkTransaction,
	})
	faults := []workload.Fault{
		{Action: workload.ActionKill, Target: workload.TargetLeader, At: 60 * time.Millisecond},
		{Action: workload.ActionKill, Target: workload.TargetLeader, At: 150 * time.Millisecond},
		{Action: workload.ActionIsolate, Target: workload.TargetLeader, At: 100 * time.Millisecond},
		{Action: workload.ActionKill, Target: workload.TargetFollower, At: 120 * time.Millisecond},
		{Action: workload.ActionPause, Target: workload.TargetLeader, At: 200 * time.Millisecond},
	}
	// The large transactions, and with them the faults, come 2 s apart instead of 5,
	// unless five controllers that execute and replay them would exhaust the cores.
	for index := range generated.Changes {
		if change := &generated.Changes[index]; change.Bulk && runtime.GOMAXPROCS(0) >= 8 {
			change.At = change.At * 2 / 5
		}
	}
	slices.SortStableFunc(generated.Changes, func(a, b workload.Change) int { return cmp.Compare(a.At, b.At) })
	// Each At is the delay after the start of one large transaction.
	for _, change := range generated.Changes {
		if change.Bulk {
			planned := faults[len(generated.Faults)]
			planned.At, planned.Duration = change.At+planned.At, time.Second
			generated.Faults = append(generated.Faults, planned)
		}
	}
	result := runAndCheck(t, runner.Options{Replay: generated})

	if result.ChangesAcknowledged != len(generated.Changes) || len(result.Faults) != len(faults) {
		t.Errorf("%d changes acknowledged and %d faults, expected %d and %d", result.ChangesAcknowledged, len(result.Faults), len(generated.Changes), len(faults))
	}
}
