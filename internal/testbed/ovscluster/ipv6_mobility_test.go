package ovscluster

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestIPv6ConnectionsMigrate(t *testing.T) {
	clustertest.RunInParallel(t)
	testIPv6ConnectionsMove(t, true)
}

func TestIPv6ConnectionsMoveWithoutATarget(t *testing.T) {
	clustertest.RunInParallel(t)
	testIPv6ConnectionsMove(t, false)
}

func testIPv6ConnectionsMigrate(t *testing.T) { testIPv6ConnectionsMove(t, true) }

func testIPv6ConnectionsMove(t *testing.T, hasTarget bool) {
	s := newSite(t)
	s.addDualStackTenant(t)
	s.applyIntent(t, newGroup("red", "guest",
		&holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6}, &holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6, Protocol: "tcp", PortMin: 22, PortMax: 22})...)
	peer := s.addIPv6Machine(t, 1, "red-2", "10.0.2.11", "open6")
	guest := s.addMobileMachine(t, "red-1", "10.0.1.10", "guest").configureIPv6(t)
	guest.port.Ips = guest.port.Ips[1:] // Without IPv4, only its IPv6 addresses name its owner.
	s.applyIntent(t, intenttest.Put(guest.port))
	guest.waitForPing(t, peer)

	// All three are idle during the move. No ingress rule admits the first two.
	downloadEnd, serverEnd := guest.openPair(t, peer, 8080)
	subscriber, publisher := guest.openEndpoint(t, guest.ip, 5000), peer.openEndpoint(t, peer.ip, 5000)
	subscriber.requireExchange(t, publisher)
	clientEnd, shellEnd := peer.openPair(t, guest, 22)
	for _, end := range []net.Conn{downloadEnd, serverEnd, clientEnd, shellEnd} {
		require.NoError(t, end.(*net.TCPConn).SetKeepAlive(false))
	}
	waitForTransfer := func() {
		ovstest.WaitUntil(t, "hv-1 has the connections of both ports", func() bool {
			entries := s.hosts[1].MustRun(t, "ovs-appctl dpctl/dump-conntrack")
			return strings.Count(entries, "ESTABLISHED") == 4 && strings.Count(entries, "udp,") == 2
		})
	}

	if hasTarget {
		guest.port.MigrationTarget = "hv-1"
		s.applyIntent(t, intenttest.Put(guest.port))
		waitForTransfer()
		guest.switchHypervisor(t)
		require.True(t, canSend(serverEnd, downloadEnd, deliveryTimeout), "before the intent names the new hypervisor")
	} else {
		guest.switchHypervisor(t)
		guest.MustRun(t, "ip link set link0 down")
	}
	guest.port.Hypervisor, guest.port.MigrationTarget = "hv-1", ""
	s.applyIntent(t, intenttest.Put(guest.port))
	waitForTransfer()
	require.True(t, canSend(serverEnd, downloadEnd, deliveryTimeout), "a TCP connection on which the guest receives")
	require.True(t, publisher.canReach(t, subscriber, deliveryTimeout), "a UDP connection on which the guest receives")
	require.True(t, canSend(shellEnd, clientEnd, deliveryTimeout), "a connection whose server sends first")
	s.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "guest-1"))
	require.False(t, canSend(shellEnd, clientEnd, silenceDuration), "the ingress rule still decides, although an egress rule admits everything")
	require.True(t, canSend(serverEnd, downloadEnd, deliveryTimeout))
}

func TestIPv6VirtualIP(t *testing.T) {
	clustertest.RunInParallel(t)
	testIPv6VirtualIP(t)
}

func testIPv6VirtualIP(t *testing.T) {
	s := newSite(t)
	s.addDualStackTenant(t)
	address := netip.MustParseAddr("2001:db8:1::100")
	s.applyIntent(t, intenttest.Put(&holdfastv1.Port{Id: "reservation", Network: "red-1", Mac: "02:00:00:00:01:00", Ips: []string{address.String()}}))
	near, far := s.addIPv6Machine(t, 0, "red-1", "10.0.1.12", "open6"), s.addIPv6Machine(t, 1, "red-2", "10.0.2.12", "open6")
	var servers [2]*machine
	for index := range servers {
		servers[index] = s.addIPv6Machine(t, index, "red-1", fmt.Sprint("10.0.1.", 10+index), "open6")
		servers[index].port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: address.String() + "/128"}}
		s.applyIntent(t, intenttest.Put(servers[index].port))
	}
	servers[0].waitForPing(t, servers[1])

	stop := servers[0].startKeepalivedFor(t, 200, netip.PrefixFrom(address, 64))
	servers[1].startKeepalivedFor(t, 100, netip.PrefixFrom(address, 64))
	near.waitForHolder(t, address, servers[0])
	far.waitForHolder(t, address, servers[0])
	advertisements := servers[1].startCapture(t)
	ovstest.WaitUntil(t, "the backup gets VRRP advertisements, and yields", func() bool { return advertisements.countProtocol(112) > 0 && !servers[1].hasAddress(t, address) })

	stop()
	near.waitForHolder(t, address, servers[1])
	far.waitForHolder(t, address, servers[1])
	s.requireCommand(t, 0, "2 of 2 switches match", "verify")

	// This holder announces nothing, and listens on a device with another MAC.
	const silentIP, deviceMAC = "2001:db8:1::200", "00:00:5e:00:02:01"
	holder := servers[0]
	holder.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: "2001:db8:1::200/120", Mac: deviceMAC}}
	s.applyIntent(t, intenttest.Put(holder.port))
	holder.MustRun(t, "ip link add second up link eth0 address %s type macvlan", deviceMAC)
	holder.MustRun(t, "ip address add %s/64 dev second nodad noprefixroute", silentIP)
	holder.MustRun(t, "ip -6 route add 2001:db8:1::/64 dev second table 7")
	holder.MustRun(t, "ip -6 route add default via %s dev second table 7", getLinkLocal("02:00:0a:00:01:01"))
	holder.MustRun(t, "ip -6 rule add from %s table 7", silentIP)
	far.waitForHolder(t, netip.MustParseAddr(silentIP), holder)
	near.waitForHolder(t, netip.MustParseAddr(silentIP), holder)
}
