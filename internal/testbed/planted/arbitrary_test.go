package planted_test

import (
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/runner"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// Without a defect, the checker and a real cluster must also agree on
// transactions that no profile generates, such as a port that changes tenant or
// a hypervisor that is deleted under its agent.
func TestArbitraryTransactionsCauseNoViolation(t *testing.T) {
	clustertest.RunInParallel(t)
	generator, replay := intenttest.NewGenerator(1), &workload.Workload{}
	for index := range 600 {
		change := workload.Change{At: time.Duration(index) * 10 * time.Millisecond, OrderingKey: "all"}
		for _, operation := range generator.GenerateValidRequest().Operations {
			operation.ExpectedVersion = nil // The cluster's versions differ from the generator's.
			change.Operations = append(change.Operations, operation)
		}
		replay.Changes = append(replay.Changes, change)
	}
	replay.Faults = []workload.Fault{
		{At: time.Second, Action: workload.ActionKill, Target: workload.TargetLeader, Duration: time.Second},
		{At: 3 * time.Second, Action: workload.ActionRestartAgent, Target: "hypervisors:0-1", Duration: time.Second},
		{At: 4 * time.Second, Action: workload.ActionPause, Target: workload.TargetBusiest, Duration: time.Second},
	}
	result, err := runner.Run(t.Context(), runner.Options{Replay: replay, Local: runner.LocalOptions{Binary: clustertest.GetBinary(t), VoterCount: 3}})
	if err != nil {
		t.Fatal(err)
	}
	if len(result.Violations) > 0 || result.ChangesAcknowledged != len(replay.Changes) || result.FanOutMean == 0 {
		t.Errorf("%d of %d changes were acknowledged, with mean fan-out %v and violations %v",
			result.ChangesAcknowledged, len(replay.Changes), result.FanOutMean, result.Violations)
	}
}
