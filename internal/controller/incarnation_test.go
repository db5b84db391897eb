package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/testbed/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// restoreOnlyController replaces the disk of a cluster of one by a new backup.
func (f *fixture) restoreOnlyController() {
	path, controller := f.saveBackup(), f.Controllers[0]
	f.requireNoError(controller.WipeDisk())
	f.requireNoError(f.runHoldfast(append([]string{"restore", path}, f.Topology.BuildInitArguments(0, controller.DataDirectory, controller.RuntimeDirectory)[2:]...)...))
	f.startControllers(controller)
	f.requireNoError(f.WaitUntilReady(f.ctx))
}

func TestAdoptWaitsForAgentsThatHaveNoMasterYet(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1})
	f.startFleet(2)
	f.fleet.Kill()
	f.restoreOnlyController()
	f.apply(putHypervisor(2))
	service, startedAt := f.dial(f.Controllers[0]), time.Now()
	response := mustCall(f, service.Adopt, &holdfastv1.AdoptRequest{})
	require.GreaterOrEqual(t, time.Since(startedAt), 2*time.Second)
	require.Equal(t, []string{"hv-0", "hv-1"}, response.UnreachableHypervisors)
}

func TestSwitchOfAnEarlierIncarnationIsNeverCurrent(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1})
	f.startFleet(8)
	f.fleet.Pause()
	f.restoreOnlyController()
	f.fleet.Resume()
	service := f.dial(f.Controllers[0])
	for heldCount := 0; heldCount < 8; {
		heldCount = 0
		for _, agent := range mustCall(f, service.ListAgents, &holdfastv1.ListAgentsRequest{}).Agents {
			require.NotEqual(t, "current", agent.State, agent.Hypervisor)
			if agent.State == "held" {
				heldCount++
			}
		}
	}
}
