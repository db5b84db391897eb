package ovscluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestTraceFollowsAMigratingGuest(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	peer, guest := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open"), s.addMobileMachine(t, "red-1", "10.0.1.10", "red-open")
	guest.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(guest.port))
	guest.switchHypervisor(t)
	s.hosts[0].MustRun(t, "ovs-vsctl del-port guest")
	s.waitForCommand(t, exitCheckFailed, "no live interface", "wait %s --timeout 500ms", guest.port.Id)
	peer.waitForPing(t, guest)
	s.waitForCommand(t, 0, "receives the packet. It migrates, so its guest is on hv-0 or on hv-1", "trace %s %s", peer.port.Id, guest.port.Id)
	s.waitForCommand(t, 0, "receives the packet", "trace %s %s", guest.port.Id, peer.port.Id)

	s.hosts[1].MustRun(t, "ovs-vsctl del-port guest")
	s.waitForCommand(t, exitCheckFailed, "has no usable interface", "trace %s %s", peer.port.Id, guest.port.Id)
}

func TestTraceAndStatusFollowThePhysicalNetwork(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	client, server := s.addMachine(t, 0, "public", "198.51.100.20", "red-open"), s.addMachine(t, 1, "public", "198.51.100.21", "red-open")
	private := s.addMachine(t, 1, "red-1", "10.0.1.10", "red-open")
	s.putFloatingIP(t, "198.51.100.10", private)

	t.Run("the path needs no tunnel", func(t *testing.T) {
		s.hosts[1].MustRun(t, "ovs-ofctl -O OpenFlow14 mod-port br-int holdfast-geneve no-forward")
		s.waitForCommand(t, exitCheckFailed, "holdfast-geneve", "wait %s --timeout 500ms", private.port.Id)
		client.waitForPing(t, server)
		s.requireCommand(t, 0, "receives the packet", "trace %s %s", client.port.Id, server.port.Id)
		s.hosts[1].MustRun(t, "ovs-ofctl -O OpenFlow14 mod-port br-int holdfast-geneve forward")
	})
	t.Run("the path needs the mapped bridge", func(t *testing.T) {
		s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
		s.hosts[1].MustRun(t, "ovs-vsctl del-br br-ex")
		const reason = "has no usable bridge"
		s.waitForCommand(t, exitCheckFailed, reason, "trace %s %s", client.port.Id, server.port.Id)
		s.waitForCommand(t, exitCheckFailed, reason, "trace %s %s", private.port.Id, remoteAddress)
		s.waitForCommand(t, exitCheckFailed, reason, "wait %s --timeout 500ms", server.port.Id)
		s.waitForCommand(t, 0, "", "wait %s", private.port.Id)
		require.False(t, client.canPing(server, ""))
	})
	t.Run("a virtual IP is not taken for a physical machine", func(t *testing.T) {
		server.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: "198.51.100.99/32"}}
		s.applyIntent(t, intenttest.Put(server.port))
		s.requireCommand(t, exitCheckFailed, "is a virtual IP", "trace %s 198.51.100.99", private.port.Id)
	})
}
