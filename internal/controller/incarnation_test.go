package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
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
	if virtualtime.Delegate(t) {
		return
	}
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

func TestRaiseSucceedsRightAfterAnAdoption(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion3})
	f.startFleet(1)
	f.requireNoError(f.fleet.WaitForVersion(f.ctx, f.apply(
		intenttest.Put(&holdfastv1.Network{Id: "public", Tenant: "acme", Cidrs: []string{"198.51.100.0/24"}, Shared: true, Provider: &holdfastv1.Provider{PhysicalNetwork: "internet"}}),
		intenttest.Put(&holdfastv1.Port{Id: "foreign", Network: "public", Tenant: "guest", Hypervisor: "hv-0", Mac: "02:00:00:00:01:00", Ips: []string{"198.51.100.10"}}))))
	// A stall of over a second rightly causes a refusal, so the test has a few attempts.
	var err error
	for range 3 {
		f.restoreOnlyController()
		f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool { return status.Agents.HeldCount == 1 })
		service := f.dial(f.Controllers[0])
		mustCall(f, service.Adopt, &holdfastv1.AdoptRequest{})
		if err = getCallError(f, service.RaiseFeatureVersion, &holdfastv1.RaiseFeatureVersionRequest{FeatureVersion: intent.FeatureVersion4, DryRun: true}); err == nil {
			break
		}
	}
	f.requireNoError(err)
}
