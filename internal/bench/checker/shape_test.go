package checker

import (
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/workload"
)

// measureShape returns the mean size of the final expected tables of all hypervisors, and the result without any agent.
func measureShape(t testing.TB, generated *workload.Workload) (flowsPerSwitch float64, result Result) {
	s := newSimulation(t)
	s.applyWorkload(generated, func() {})
	c := &checker{run: s.buildRun()}
	c.orderCalls()
	subscriptions := c.buildModel(c.replayTransactions())
	c.checkSwitches(subscriptions)
	c.summarizeDeliveries()

	sizes := map[*fragment]int{}
	total := 0
	for _, hypervisorSubscriptions := range subscriptions {
		total += len(staticFlows)
		for _, subscribed := range hypervisorSubscriptions {
			if _, found := sizes[subscribed.fragment]; !found {
				last := subscribed.fragment.findRevision(lastStep)
				sizes[subscribed.fragment] = int(subscribed.fragment.revisions[last].flowCount)
			}
			if subscribed.end == lastStep {
				total += sizes[subscribed.fragment]
			}
		}
	}
	return float64(total) / float64(len(subscriptions)), c.result
}

func TestNaloraWorkloadIsValid(t *testing.T) {
	if testing.Short() {
		t.Skip("models 4,000 switches")
	}
	profile, _ := workload.ParseProfile("nalora")
	flowsPerSwitch, result := measureShape(t, workload.Generate(workload.Options{Profile: profile, Seed: 1, Duration: 5 * time.Second}))
	if err := profile.ValidateShape(flowsPerSwitch, result.FanOutMean, result.FanOutP99); err != nil {
		t.Error(err)
	}
}
