package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func putPublicNetwork(mtu uint32) *holdfastv1.Operation {
	return intenttest.Put(&holdfastv1.Network{Id: "public", Tenant: "acme", Cidrs: []string{"198.51.100.0/24"}, Mtu: mtu, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"}})
}

// putRouterWithAGateway connects the network shared to public, on hv-0.
func putRouterWithAGateway() *holdfastv1.Operation {
	return intenttest.Put(&holdfastv1.Router{
		Id: "router", Tenant: "acme", Interfaces: []*holdfastv1.RouterInterface{{Network: "shared", Ip: "10.0.0.254", Mac: "02:00:00:00:02:01"}},
		Gateway: &holdfastv1.Gateway{Network: "public", Ips: []string{"198.51.100.5"}, Hypervisors: []string{"hv-0"}},
	})
}

// No agent runs, so a wait names every switch that it awaits.
func TestRepeatedWaitAwaitsTheHoldersOfARewrittenResource(t *testing.T) {
	knownbug.ExpectFailure(t, "the repeated wait omits a switch whose table differs", func(t *testing.T) {
		if virtualtime.Delegate(t) {
			return
		}
		f := startFixture(t, cluster.Options{VoterCount: 1})
		f.apply(putHypervisor(0), putHypervisor(1), putNetwork("shared", "10.0.0.0/24"), putPort(1), putPublicNetwork(1500), putRouterWithAGateway())
		formerTable, change := f.readDesiredTable("hv-1"), putPublicNetwork(1400)
		require.Contains(t, f.listAwaited(f.apply(change), false, change), "hv-1")
		require.NotEqual(t, formerTable, f.readDesiredTable("hv-1"))
		require.Contains(t, f.listAwaited(f.apply(change), false, change), "hv-1", "the repeated wait omits a switch whose table differs")
	})
}

func TestRestoreCausesNoSnapshotFallback(t *testing.T) {
	knownbug.ExpectFailure(t, "the restore has raised holdfast_snapshot_fallbacks_total", func(t *testing.T) {
		if virtualtime.Delegate(t) {
			return
		}
		f := startFixture(t, cluster.Options{VoterCount: 1})
		f.startFleet(2)
		putLargeNetworkPort := func(index int) *holdfastv1.Operation {
			return intenttest.Put(&holdfastv1.Port{
				Id: fmt.Sprint("large-", index), Network: "large", Hypervisor: fmt.Sprint("hv-", index%2),
				Mac: fmt.Sprintf("02:00:00:%02x:%02x:%02x", index*151%256, index/250, index%250), Ips: []string{fmt.Sprintf("10.1.%d.%d", index/250, 1+index%250)},
			})
		}
		const portCount = 2000
		operations := []*holdfastv1.Operation{putNetwork("large", "10.1.0.0/16")}
		for index := range portCount {
			operations = append(operations, putLargeNetworkPort(index))
		}
		f.apply(operations...)
		path, controller := f.saveBackup(), f.Controllers[0]
		f.requireNoError(f.fleet.WaitForVersion(f.ctx, f.apply(putLargeNetworkPort(portCount))))
		f.requireNoError(controller.WipeDisk())
		f.requireNoError(f.runHoldfast(append([]string{"restore", path}, f.Topology.BuildInitArguments(0, controller.DataDirectory, controller.RuntimeDirectory)[2:]...)...))
		f.startControllers(controller)
		f.waitForStatus(controller, func(status *holdfastv1.GetStatusResponse) bool { return status.Agents.GetHeldCount() == 2 })
		require.Len(t, mustCall(f, f.dial(controller).Adopt, &holdfastv1.AdoptRequest{}).Switches, 2)
		require.Zero(t, f.readMetric(controller, "holdfast_snapshot_fallbacks_total"), "the restore has raised holdfast_snapshot_fallbacks_total")
	})
}

// Queues in the network stand for those of starved controllers: each replica lags, but writes commit.
func TestStatusReportsAQuorumWhileWritesCommit(t *testing.T) {
	knownbug.ExpectFailure(t, "the status denies a quorum between two commits", func(t *testing.T) {
		if virtualtime.Delegate(t) {
			return
		}
		f := startFixture(t, cluster.Options{VoterCount: 3, ProxyPeers: true})
		leader, _ := f.findRoles()
		service := f.dial(leader)
		for range 40 { // One step of 400 ms would cause an election.
			for _, controller := range f.Controllers {
				f.DelayInbound(controller, 10*time.Millisecond)
			}
			time.Sleep(50 * time.Millisecond)
		}
		for index := range 2 {
			mustCall(f, service.Apply, intenttest.NewRequest(putHypervisor(2*index)))
			status := mustCall(f, service.GetStatus, &holdfastv1.GetStatusRequest{})
			mustCall(f, service.Apply, intenttest.NewRequest(putHypervisor(2*index+1)))
			require.True(t, status.HasQuorum, "the status denies a quorum between two commits")
		}
	})
}
