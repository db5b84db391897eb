package ovscluster

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// It logs the times, which need an idle machine. It checks only that every gateway ends with exactly one holder.
func TestHypervisorHolds2000Gateways(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes 2,000 routers to three switches")
	}
	clustertest.RunInParallel(t)
	const routerCount, heldCount, batchSize = 2000, 2001, 1000
	s := newGatewaySite(t, 3)
	guest := s.addMachine(t, 2, "red-1", "10.0.1.10", "red-open")
	operations := []*holdfastv1.Operation{intenttest.Put(&holdfastv1.Network{
		Id: "large", Tenant: "operator", Cidrs: []string{"100.64.0.0/20"}, Dhcp: &holdfastv1.DHCP{Gateway: "100.64.0.1"},
		Provider: &holdfastv1.Provider{PhysicalNetwork: "physical", Vlan: 7},
	})}
	var gateways []*holdfastv1.Operation
	for index, address := 0, netip.MustParseAddr("100.64.0.2"); index < routerCount; index, address = index+1, address.Next() {
		name := fmt.Sprint("tenant-", index)
		tenant, withGateway := newTenant(name), getRouter(newTenant(name))
		operations = append(append(operations, tenant...), intenttest.Put(newPort(name+"-1", guest.ip, "hv-2", name+"-open")))
		withGateway.Gateway = &holdfastv1.Gateway{Network: "large", Ips: []string{address.String()}, Hypervisors: []string{"hv-0", "hv-1"}}
		gateways = append(gateways, intenttest.Put(withGateway))
	}
	for batch := range slices.Chunk(operations, batchSize) {
		require.NoError(t, s.ApplyAndWait(s.ctx, batch...))
	}
	guest.waitForPing(t, s.remote)
	waitForHolder := func(t *testing.T, hostIndex int, start time.Time) {
		t.Helper()
		s.waitForHeldCount(t, hostIndex, heldCount)
		t.Logf("hv-%d holds all gateways after %s", hostIndex, time.Since(start))
	}

	t.Run("creation", func(t *testing.T) {
		stopStream, start := guest.startStream(t, s.remote), time.Now()
		require.NoError(t, s.ApplyAndWait(s.ctx, gateways...))
		t.Logf("all switches have their flows after %s, and hv-0 has %d", time.Since(start), s.getSwitch(t, 0).FlowCount)
		waitForHolder(t, 0, start)
		s.waitForHeldCount(t, 1, 0)
		t.Logf("the existing gateway has lost %d packets", stopStream().lostCount)
	})
	t.Run("failover", func(t *testing.T) {
		time.Sleep(3 * time.Second) // The first announcements end.
		start := time.Now()
		s.Agents[0].Kill()
		s.hosts[0].KillSwitch()
		t.Logf("a new connection took %s", s.measureRecovery(t, guest, start))
		waitForHolder(t, 1, start)
		ovstest.WaitUntil(t, "hv-2 knows all holders", func() bool {
			flows := s.hosts[2].MustRun(t, "ovs-ofctl -O OpenFlow14 --no-stats dump-flows br-int table=42")
			// The action is set_field if the agent has written the flow, and load if the switch has learned it while the agent was slow.
			return strings.Count(flows, fmt.Sprintf(":%#x->", netip.MustParseAddr(getTunnelIP(1)).AsSlice())) == heldCount
		})
		t.Logf("the guests' hypervisor follows all of them after %s", time.Since(start))
	})
	t.Run("return from an empty switch", func(t *testing.T) {
		opener, acceptor := guest.openPair(t, s.remote, 5000)
		require.NoError(t, s.hosts[0].StartSwitch())
		start := time.Now()
		require.NoError(t, s.Agents[0].Start())
		version, err := s.Commit(s.ctx, intenttest.Put(s.router))
		require.NoError(t, err)
		require.NoError(t, s.Agents[0].WaitForVersion(s.ctx, version))
		t.Logf("hv-0 has its flows after %s", time.Since(start))
		waitForHolder(t, 0, start)
		s.waitForHeldCount(t, 1, 0)
		require.True(t, canSend(acceptor, opener, deliveryTimeout))
	})
}
