package upgradetest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

func TestNonVotersReplicateDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	const voterCount, nonVoterCount = 3, 4
	for name, order := range map[string][]int{"voters_first": {0, 1, 2, 3, 4}, "non_voters_first": {3, 4, 0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInParallel(t)
			d := startDeployment(t, cluster.Options{
				VoterCount: voterCount, NonVoterCount: nonVoterCount, ControllerArguments: []string{"--checkpoint-log-bytes=16384", "--hold-down=200ms"},
			})
			d.applyRandomHistory(release.FeatureVersion, 400)
			waitUntilCurrent := func() {
				d.waitForOutput(fmt.Sprintf(`(?s)(controller-\d +\S+ +current.*){%d}`, voterCount+nonVoterCount), "status")
			}
			u := &upgrade{load: d.newLoad(intenttest.HypervisorCount, 2+currentAgentCount)}
			u.fleets = []*cluster.Fleet{d.startFleet(d.previous, 0, previousAgentCount), d.startFleet(d.current, previousAgentCount, currentAgentCount)}
			var steps []func()
			for _, index := range order {
				steps = append(steps, func() {
					u.replaceController(index, u.current)
					waitUntilCurrent()
				})
			}
			// A non-voter of the previous release catches up from the current one.
			u.runUnderLoad(append(steps, func() {
				require.NoError(t, u.Controllers[6].PowerOff())
			}, func() {
				require.NoError(t, u.Controllers[6].Start())
				waitUntilCurrent()
			})...)
		})
	}
}
