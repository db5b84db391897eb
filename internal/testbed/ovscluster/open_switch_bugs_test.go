package ovscluster

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// Open vSwitch ignores external_ids, so nothing that a flow can test differs.
func TestInterfaceWithANewIDGetsNoPacketOfItsFormerPortWithoutAnAgent(t *testing.T) {
	knownbug.ExpectFailure(t, "the new interface has received for the former port", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newSite(t)
		s.applyIntent(t, newTenant("red")...)
		sender, former := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
		sender.waitForPing(t, former)
		s.Agents[0].Kill()
		s.hosts[0].MustRun(t, "ovs-vsctl set Interface %s external_ids:iface-id=blue-port", former.device)
		require.False(t, sender.canSendDatagram(t, sender.ip, former, deliveryTimeout), "the new interface has received for the former port")
	})
}

// The userspace datapath's conntrack table is in the memory of ovs-vswitchd.
func TestDownloadSurvivesARestartOfTheUserspaceDatapath(t *testing.T) {
	knownbug.ExpectFailure(t, "the download has stalled", func(t *testing.T) {
		clustertest.RunInParallel(t)
		g := newMovingGuest(t)
		// The guest then has nothing to retransmit, which would create an entry again.
		require.True(t, canSend(g.serverEnd, g.downloadEnd, deliveryTimeout))
		time.Sleep(2 * silenceDuration)
		g.site.hosts[0].KillSwitch()
		require.NoError(t, g.site.hosts[0].StartSwitch())
		g.waitForPing(t, g.peer)
		require.True(t, canSend(g.serverEnd, g.downloadEnd, 6*silenceDuration), "the download has stalled")
	})
}

// The source's agent takes the end of any migration for its success, and transfers nothing afterwards.
func TestDownloadSurvivesAMigrationThatEndsWithoutItsTarget(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "the download has stalled", func(t *testing.T) {
		clustertest.RunInParallel(t)
		g := newMovingGuest(t)
		// The guest then has nothing to retransmit, which would create an entry again.
		require.True(t, canSend(g.serverEnd, g.downloadEnd, deliveryTimeout))
		g.port.MigrationTarget = "hv-1"
		g.site.applyIntent(t, intenttest.Put(g.port))
		g.waitForTransfer(t)
		// An agent that has not yet read the migration would see a move without one.
		time.Sleep(4 * silenceDuration)
		g.port.Hypervisor, g.port.MigrationTarget = "", ""
		g.site.applyIntent(t, intenttest.Put(g.port))
		g.port.Hypervisor = "hv-0"
		g.site.applyIntent(t, intenttest.Put(g.port))
		g.waitForPing(t, g.peer)
		require.True(t, canSend(g.serverEnd, g.downloadEnd, 6*silenceDuration), "the download has stalled")
	})
}

// The port has its former owner again, so its hypervisor takes it for one that has returned.
func TestConnectionEndsWithARoundTripThroughAnotherTenant(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "the connection has survived", func(t *testing.T) {
		clustertest.RunInParallel(t)
		g := newMovingGuest(t)
		g.site.applyIntent(t, newTenant("blue")...)
		g.port.Network, g.port.Hypervisor, g.port.SecurityGroups = "blue-1", "hv-1", nil
		g.site.applyIntent(t, intenttest.Put(g.port))
		g.port.Network, g.port.Hypervisor, g.port.SecurityGroups = "red-1", "hv-0", []string{"guest"}
		g.site.applyIntent(t, intenttest.Put(g.port))
		require.False(t, canSend(g.serverEnd, g.downloadEnd, 10*silenceDuration), "the connection has survived")
	})
}

// The source has an inbound entry from the copy of a reply, and cannot tell it from one that is older than the migration.
func TestUDPThatOpensOnAMigrationTargetKeepsItsDirection(t *testing.T) {
	knownbug.ExpectFailure(t, "the deleted rule has not cut its connection", func(t *testing.T) {
		clustertest.RunInParallel(t)
		g := newMovingGuest(t)
		g.site.applyIntent(t, intenttest.Put(&holdfastv1.SecurityRule{Id: "guest-udp", SecurityGroup: "guest", Direction: "ingress", Protocol: "udp"}))
		g.site.Agents[0].Kill()
		g.port.MigrationTarget = "hv-1"
		_, err := g.site.Commit(g.site.ctx, intenttest.Put(g.port))
		require.NoError(t, err)
		g.switchLink(t)
		client, server := g.openEndpoint(t, g.ip, 4000), g.peer.openEndpoint(t, g.peer.ip, 5000)
		countInboundEntries := func(hostIndex int) int {
			return strings.Count(g.site.hosts[hostIndex].MustRun(t, "ovs-appctl dpctl/dump-conntrack"), "udp,orig=(src=10.0.1.11,")
		}
		client.requireExchange(t, server)
		ovstest.WaitUntil(t, "the source has an entry from a copy", func() bool { return server.canReach(t, client, silenceDuration) && countInboundEntries(0) > 0 })
		require.NoError(t, g.site.Agents[0].Start())
		// The bug needs one transfer. Without it, the wait ends at deadline.
		for deadline := time.Now().Add(deliveryTimeout); countInboundEntries(1) == 0 && time.Now().Before(deadline); {
			time.Sleep(50 * time.Millisecond)
		}
		g.site.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "guest-0"))
		require.False(t, client.canReach(t, server, deliveryTimeout), "the deleted rule has not cut its connection")
	})
}
