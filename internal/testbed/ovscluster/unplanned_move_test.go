package ovscluster

import (
	"net"
	"regexp"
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

// movingGuest is on hv-0, with a download from its peer on hv-1, and a connection from that peer which the rule guest-1 admits.
type movingGuest struct {
	*machine
	site                                        *site
	peer                                        *machine
	downloadEnd, serverEnd, clientEnd, shellEnd net.Conn
}

func newMovingGuest(t *testing.T) *movingGuest {
	s := newSite(t)
	s.applyIntent(t, append(newTenant("red"), newGroup("red", "guest",
		&holdfastv1.SecurityRule{Direction: "egress"}, &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "tcp", PortMin: 22, PortMax: 22})...)...)
	g := &movingGuest{site: s, peer: s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")}
	g.machine = s.addMobileMachine(t, "red-1", "10.0.1.10", "guest")
	g.waitForPing(t, g.peer)
	g.downloadEnd, g.serverEnd = g.openPair(t, g.peer, 8080)
	g.clientEnd, g.shellEnd = g.peer.openPair(t, g.machine, 22)
	for _, end := range []net.Conn{g.downloadEnd, g.serverEnd, g.clientEnd, g.shellEnd} {
		require.NoError(t, end.(*net.TCPConn).SetKeepAlive(false))
	}
	return g
}

// switchLink also takes the former link down, because the guest's bridge would go on sending there.
func (g *movingGuest) switchLink(t *testing.T) {
	g.switchHypervisor(t)
	g.MustRun(t, "ip link set link0 down")
}

// waitForTransfer waits until both ports' zones on hv-1 have both connections, established and in their original directions.
func (g *movingGuest) waitForTransfer(t *testing.T) {
	pattern := regexp.MustCompile(`tcp,orig=\([^)]*dport=(22|8080)\).*state(_reply)?=ESTABLISHED`)
	ovstest.WaitUntil(t, "hv-1 has the connections", func() bool {
		return len(pattern.FindAllString(g.site.hosts[1].MustRun(t, "ovs-appctl dpctl/dump-conntrack -m"), -1)) == 4
	})
}

func TestConnectionsKeepTheirDirectionInAMoveWithoutATarget(t *testing.T) {
	clustertest.RunInParallel(t)
	testConnectionsKeepTheirDirectionInAMoveWithoutATarget(t)
}

func testConnectionsKeepTheirDirectionInAMoveWithoutATarget(t *testing.T) {
	g := newMovingGuest(t)
	subscriber, publisher := g.openEndpoint(t, g.ip, 5000), g.peer.openEndpoint(t, g.peer.ip, 5000)
	subscriber.requireExchange(t, publisher)

	g.switchLink(t)
	g.port.Hypervisor = "hv-1"
	g.site.applyIntent(t, intenttest.Put(g.port))
	require.True(t, canSend(g.serverEnd, g.downloadEnd, deliveryTimeout), "the download has stalled")
	g.waitForTransfer(t)
	require.True(t, canSend(g.shellEnd, g.clientEnd, deliveryTimeout), "a connection whose server sends first")
	ovstest.WaitUntil(t, "the guest receives on its UDP connection", func() bool { return publisher.canReach(t, subscriber, silenceDuration) })
	ovstest.WaitUntil(t, "the former zone is flushed", func() bool {
		return !strings.Contains(g.site.hosts[0].MustRun(t, "ovs-appctl dpctl/dump-conntrack"), g.ip.String())
	})
	g.site.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "guest-1"))
	require.False(t, canSend(g.shellEnd, g.clientEnd, silenceDuration), "the deleted rule has not cut its connection")
	require.True(t, canSend(g.serverEnd, g.downloadEnd, deliveryTimeout))
}

// hv-0 loses the network with both ports, and no other hypervisor had it.
func TestWholeDomainKeepsItsConnectionsInAMove(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	guest, peer := s.addMobileMachine(t, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	guest.waitForPing(t, peer)
	guest.openPair(t, peer, 8080)
	guest.port.Hypervisor, peer.port.Hypervisor = "hv-1", "hv-1"
	s.applyIntent(t, intenttest.Put(guest.port), intenttest.Put(peer.port))
	// Neither guest sends on hv-1, so only a transfer creates these entries.
	ovstest.WaitUntil(t, "both zones on hv-1 have the connection", func() bool {
		return strings.Count(s.hosts[1].MustRun(t, "ovs-appctl dpctl/dump-conntrack"), "tcp,orig=(src=10.0.1.10,") == 2
	})
}

// The new hypervisor has taken the server for the opener by the time that the former one learns of the move.
func TestLateTransferCorrectsTheDirectionOfAConnection(t *testing.T) {
	clustertest.RunInParallel(t)
	g := newMovingGuest(t)
	g.site.Agents[0].Pause()
	g.moveWithoutTheFormerAgent(t)
	require.Contains(t, g.site.hosts[1].MustRun(t, "ovs-appctl dpctl/dump-conntrack"), "orig=(src=10.0.1.10,dst=10.0.1.11,sport=22,")
	g.site.Agents[0].Resume()
	g.waitForTransfer(t)
	require.True(t, canSend(g.shellEnd, g.clientEnd, deliveryTimeout))
	g.site.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "guest-1"))
	require.False(t, canSend(g.shellEnd, g.clientEnd, silenceDuration), "the deleted rule has not cut its connection")
}

func TestRestartedAgentTransfersTheConnectionsOfAPortThatMovedMeanwhile(t *testing.T) {
	clustertest.RunInParallel(t)
	g := newMovingGuest(t)
	g.site.Agents[0].Kill()
	g.moveWithoutTheFormerAgent(t)
	require.NoError(t, g.site.Agents[0].Start())
	g.waitForTransfer(t)
	g.site.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "guest-1"))
	require.False(t, canSend(g.shellEnd, g.clientEnd, silenceDuration), "the deleted rule has not cut its connection")
}

// The former hypervisor has an entry whose rule is deleted, and one whose peer's port is created again.
func TestLateTransferReplacesNoLiveConnection(t *testing.T) {
	clustertest.RunInParallel(t)
	g := newMovingGuest(t)
	recreated := g.site.addMachine(t, 1, "red-1", "10.0.1.12", "red-open")
	g.site.applyIntent(t, intenttest.Put(&holdfastv1.SecurityRule{Id: "guest-udp", SecurityGroup: "guest", Direction: "ingress", Protocol: "udp"}))
	subscriber := g.openEndpoint(t, g.ip, 5000)
	publishers := []*endpoint{g.peer.openEndpoint(t, g.peer.ip, 5000), recreated.openEndpoint(t, recreated.ip, 5000)}
	publishers[0].requireExchange(t, subscriber)
	subscriber.requireExchange(t, publishers[1])

	formerAgent := g.site.Agents[0]
	formerAgent.Pause()
	g.site.Agents = g.site.Agents[1:] // applyIntent then waits only for hv-1.
	g.moveWithoutTheFormerAgent(t)
	g.site.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "guest-udp"))
	g.site.recreatePort(t, recreated, "red-open")
	for _, publisher := range publishers {
		subscriber.requireExchange(t, publisher)
	}
	formerAgent.Resume()
	g.waitForTransfer(t) // All connections are in one message.
	for _, publisher := range publishers {
		require.True(t, publisher.canReach(t, subscriber, deliveryTimeout), "an obsolete entry has cut the connection with %s", publisher.address)
	}
}

// moveWithoutTheFormerAgent lets the server send first.
func (g *movingGuest) moveWithoutTheFormerAgent(t *testing.T) {
	g.switchLink(t)
	g.port.Hypervisor = "hv-1"
	_, err := g.site.Commit(g.site.ctx, intenttest.Put(g.port))
	require.NoError(t, err)
	g.waitForPing(t, g.peer)
	require.True(t, canSend(g.shellEnd, g.clientEnd, deliveryTimeout))
}

func TestDeletedRuleCutsAConnectionThatMovedWhileItsAgentWasDown(t *testing.T) {
	knownbug.ExpectFailure(t, "the deleted rule has not cut its connection", func(t *testing.T) {
		clustertest.RunInParallel(t)
		g := newMovingGuest(t)
		g.site.Agents[0].Kill()
		g.moveWithoutTheFormerAgent(t)
		g.site.Agents = g.site.Agents[1:] // applyIntent then waits only for hv-1.
		g.site.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "guest-1"))
		require.False(t, canSend(g.shellEnd, g.clientEnd, deliveryTimeout), "the deleted rule has not cut its connection")
	})
}

// migrate returns once hv-1 has turned its check of TCP sequence numbers off and the migration is complete.
func (g *movingGuest) migrate(t *testing.T) {
	g.port.MigrationTarget = "hv-1"
	g.site.applyIntent(t, intenttest.Put(g.port))
	g.waitForTransfer(t)
	ovstest.WaitUntil(t, "the check is off", func() bool { return !g.isSequenceChecked(t) })
	g.switchLink(t)
	g.port.Hypervisor, g.port.MigrationTarget = "hv-1", ""
	g.site.applyIntent(t, intenttest.Put(g.port))
}

func (g *movingGuest) isSequenceChecked(t *testing.T) bool {
	return strings.Contains(g.site.hosts[1].MustRun(t, "ovs-appctl dpctl/ct-get-tcp-seq-chk"), "enabled")
}

func TestSequenceCheckReturnsWhenTheMigratedConnectionsHaveEnded(t *testing.T) {
	clustertest.RunInParallel(t)
	g := newMovingGuest(t)
	g.migrate(t)
	g.site.Agents[1].Kill()
	require.NoError(t, g.site.Agents[1].Start())
	time.Sleep(5 * time.Second) // The agent lists the zone after 2 and 4 s.
	require.False(t, g.isSequenceChecked(t))
	require.True(t, canSend(g.serverEnd, g.downloadEnd, deliveryTimeout))

	ovstest.WaitUntil(t, "the check is on again", func() bool {
		// A closed connection's entry would expire after 30 s. A delayed acknowledgment can create one again.
		g.site.hosts[1].MustRun(t, "ovs-appctl dpctl/flush-conntrack")
		return g.isSequenceChecked(t)
	})
	g.requireConnection(t, g.peer, 80)
}

// The userspace datapath has one flag for all zones, and no command that reads or sets an entry's sequence numbers.
func TestMigratedConnectionLeavesTheSequenceCheckOn(t *testing.T) {
	knownbug.ExpectFailure(t, "the check is off for all tenants", func(t *testing.T) {
		clustertest.RunInParallel(t)
		g := newMovingGuest(t)
		g.migrate(t)
		require.True(t, canSend(g.serverEnd, g.downloadEnd, deliveryTimeout))
		time.Sleep(5 * time.Second)
		require.True(t, g.isSequenceChecked(t), "the check is off for all tenants")
	})
}
