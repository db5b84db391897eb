package ovscluster

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestIndirectAttachments(t *testing.T) {
	t.Parallel()
	testIndirectAttachments(t)
}

// testIndirectAttachments attaches ports as OpenStack does: with a bridge for each port, with a Linux bridge, and for its own services.
func testIndirectAttachments(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	peer, host := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.hosts[0]
	stack := &machine{Namespace: host.Namespace, ip: netip.MustParseAddr(getTunnelIP(0))}
	requireState := func(t *testing.T, guest *machine, expected string) {
		t.Helper()
		s.waitForCommand(t, 0, expected, "get port %s --status", guest.port.Id)
	}
	requireClosedStack := func(t *testing.T, guest *machine, device string) {
		t.Helper()
		const deviceMAC = "02:00:00:00:00:ff"
		stack.MustRun(t, "ip link set %s address %s", device, deviceMAC)
		stack.MustRun(t, "ip route add %s dev %s", guest.ip, device) // For the reverse path filter.
		guest.MustRun(t, "ip route add %s dev eth0", stack.ip)
		guest.MustRun(t, "ip neighbor replace %s lladdr %s dev eth0 nud permanent", stack.ip, deviceMAC)
		require.False(t, guest.canSendDatagram(t, guest.ip, stack, silenceDuration))
	}

	t.Run("PatchPort", func(t *testing.T) {
		guest := s.createMachine(t, 0, "red-1", "10.0.1.11", "red-open")
		s.applyIntent(t, intenttest.Put(guest.port))
		host.MustRun(t, `ovs-vsctl add-br br-guest -- set Bridge br-guest datapath_type=%s
			-- add-port br-guest to-int -- set Interface to-int type=patch options:peer=to-guest
			-- add-port br-int to-guest -- set Interface to-guest type=patch options:peer=to-int external_ids:iface-id=%s`, host.GetDatapathType(), guest.port.Id)
		requireState(t, guest, "leads to bridge br-guest, but it has no guest interface")
		host.MustRun(t, "ovs-vsctl add-port br-guest %s", guest.device)
		requireState(t, guest, "interface "+guest.device+" is down")
		stack.MustRun(t, "ip link set %s up", guest.device)
		requireState(t, guest, "active")
		guest.waitForPing(t, peer)
		requireClosedStack(t, guest, guest.device)

		// The agent holds the first packet to a virtual IP, and returns it to the switch.
		virtual := &machine{Namespace: peer.Namespace, ip: netip.MustParseAddr("10.0.1.100")}
		peer.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: "10.0.1.100/32"}}
		s.applyIntent(t, intenttest.Put(peer.port))
		peer.MustRun(t, "ip address add %s/32 dev eth0", virtual.ip)
		guest.MustRun(t, "ip route add %s via 10.0.1.1", virtual.ip)
		require.True(t, guest.canSendDatagram(t, guest.ip, virtual, deliveryTimeout))
	})
	t.Run("LinuxBridge", func(t *testing.T) {
		guest := s.createMachine(t, 0, "red-1", "10.0.1.12", "red-open")
		s.applyIntent(t, intenttest.Put(guest.port))
		stack.MustRun(t, "ip link add qbr up type bridge")
		stack.MustRun(t, "ip link add qvo up type veth peer name qvb")
		stack.MustRun(t, "ip link set qvb up master qbr")
		host.MustRun(t, "ovs-vsctl add-port br-int qvo -- set Interface qvo external_ids:iface-id=%s", guest.port.Id)
		requireState(t, guest, "leads to Linux bridge qbr, which has no other device that is up")
		stack.MustRun(t, "ip link set %s up master qbr", guest.device)
		requireState(t, guest, "active")
		guest.waitForPing(t, peer)
		requireClosedStack(t, guest, "qbr")
		stack.MustRun(t, "ip link set qbr down")
		requireState(t, guest, "leads to Linux bridge qbr, which is down")
	})
	t.Run("InternalPortInAnotherNamespace", func(t *testing.T) {
		guest := s.createMachine(t, 0, "red-1", "10.0.1.13", "red-open")
		s.applyIntent(t, intenttest.Put(guest.port))
		guest.MustRun(t, "ip link delete eth0")
		host.MustRun(t, "ovs-vsctl add-port br-int service -- set Interface service type=internal external_ids:iface-id=%s", guest.port.Id)
		stack.MustRun(t, "ip link set service address %s netns %s", guest.port.Mac, guest.GetPath())
		requireState(t, guest, "interface service is down")
		guest.MustRun(t, "ip address add %s/24 dev service", guest.ip)
		guest.MustRun(t, "ip link set service up")
		guest.waitForPing(t, peer)
		requireState(t, guest, "active")
		guest.MustRun(t, "ip link set service down")
		requireState(t, guest, "interface service is down")
	})
}
