package ovscluster

import (
	"fmt"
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

// runPing returns the output and the error of one ping that may fail.
func (m *machine) runPing(options string, destination netip.Addr) string {
	output, err := m.Run("ping -n -c 1 -W 30 %s %s", options, destination)
	return fmt.Sprintf("%s %v", output, err)
}

func TestIPv6Forwarding(t *testing.T) {
	clustertest.RunInParallel(t)
	testIPv6Forwarding(t)
}

func testIPv6Forwarding(t *testing.T) {
	s := newSite(t)
	s.addDualStackTenant(t)
	client, near := s.addIPv6Machine(t, 0, "red-1", "10.0.1.10", "open6"), s.addIPv6Machine(t, 1, "red-1", "10.0.1.11", "open6")
	local, far := s.addIPv6Machine(t, 0, "red-2", "10.0.2.10", "open6"), s.addIPv6Machine(t, 1, "red-2", "10.0.2.11", "open6")

	t.Run("switching and routing", func(t *testing.T) {
		for _, server := range []*machine{near, local, far} {
			client.waitForPing(t, server)
			require.NoError(t, exchangeData(client.requireConnection(t, server, 80), 100_000, deliveryTimeout))
			client.requireFragmentedExchange(t, client.ip, server, server.ip)
		}
		client.waitForPing(t, near.at(getLinkLocal(near.port.Mac).String()+"%eth0"))
		require.False(t, client.canPing(near.at("10.0.1.11"), ""), "a rule for IPv6 has admitted IPv4")
		require.Contains(t, client.runPing("", far.ip), "ttl=63")
		s.requireCommand(t, 0, "2 of 2 switches match", "verify")
	})
	t.Run("the router", func(t *testing.T) {
		for _, address := range []string{"2001:db8:1::1", "2001:db8:2::1", getLinkLocal("02:00:0a:00:01:01").String() + "%eth0"} {
			client.waitForPing(t, client.at(address))
		}
		require.Contains(t, client.runPing("-t 1", netip.MustParseAddr("2001:db8:1::1")), "1 received")
		require.Regexp(t, `From 2001:db8:1::1 .* Time exceeded`, client.runPing("-t 1", far.ip))
	})
	t.Run("a static route", func(t *testing.T) {
		behind, router := far.at("2001:db8:99::7"), newDualStackRouter()
		router.Routes = []*holdfastv1.Route{{Destination: "::/0", NextHop: far.ip.String()}}
		far.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: "2001:db8:99::/64"}, {Cidr: "fe80::/64"}}
		far.MustRun(t, "ip address add %s/128 dev lo", behind.ip)
		far.MustRun(t, "ip address add fe80::99/64 dev eth0 nodad")
		s.applyIntent(t, intenttest.Put(router), intenttest.Put(far.port))
		client.requireConnection(t, behind, 80)

		received := far.startCapture(t)
		frame := ipv6Frame{sourceMAC: client.port.Mac, destinationMAC: "02:00:0a:00:01:01", source: client.ip, destination: netip.MustParseAddr("fe80::99"), hopLimit: 64, nextHeader: 253, payload: make([]byte, 8)}
		fromLinkLocal, routable := frame, frame
		fromLinkLocal.source, fromLinkLocal.destination, routable.destination, routable.nextHeader = getLinkLocal(client.port.Mac), behind.ip, behind.ip, 254
		client.sendIPv6Frames(t, frame, fromLinkLocal, routable)
		ovstest.WaitUntil(t, "the routable packet has arrived", func() bool { return received.countProtocol(254) == 1 })
		require.Zero(t, received.countProtocol(253), "the router has forwarded a link-local address")
	})
	t.Run("a smaller MTU", func(t *testing.T) {
		const mtu, headerLength = 1300, 48
		network := newDualStackNetwork(2, nil)
		network.Mtu = mtu
		s.applyIntent(t, intenttest.Put(network))
		for _, server := range []*machine{local, far} {
			server.MustRun(t, "ip link set eth0 mtu %d", mtu)
			require.Contains(t, client.runPing(fmt.Sprint("-M do -s ", mtu-headerLength), server.ip), "1 received")
			require.Regexp(t, `From 2001:db8:1::1 .* Packet too big: mtu=1300`, client.runPing(fmt.Sprint("-M do -s ", mtu+1-headerLength), server.ip))
			require.Contains(t, client.runPing("-s 3000", server.ip), "1 received")
		}
		// Here the first packet that is too long is a fragment.
		near.waitForPing(t, far)
		require.Contains(t, near.runPing("-s 3000", far.ip), "Packet too big: mtu=1300")
		require.Contains(t, near.runPing("-s 3000", far.ip), "1 received")
	})
}

func TestIPv6SecurityRules(t *testing.T) {
	clustertest.RunInParallel(t)
	testIPv6SecurityRules(t)
}

func testIPv6SecurityRules(t *testing.T) {
	s := newSite(t)
	s.addDualStackTenant(t)
	s.applyIntent(t, append(newGroup("red", "clients", &holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6}), newGroup("red", "server",
		&holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6, Protocol: "tcp", PortMin: 80, PortMax: 80, RemoteGroup: "clients"},
		&holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6, Protocol: "icmpv6", IcmpType: new(uint32(128)), RemoteCidr: "2001:db8:1::/64"},
		&holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6, Protocol: "udp", RemoteGroup: "open6"})...)...)
	client, other := s.addIPv6Machine(t, 0, "red-1", "10.0.1.10", "clients"), s.addIPv6Machine(t, 0, "red-2", "10.0.2.12", "open6")
	server := s.addIPv6Machine(t, 1, "red-2", "10.0.2.11", "server", "red-open")

	client.waitForPing(t, server)
	connection := client.requireConnection(t, server, 80)
	// red-open admits all of IPv4.
	client.requireNoConnection(t, server, 81)
	other.requireNoConnection(t, server, 80)
	require.False(t, other.canPing(server, ""), "2001:db8:2::12 is outside the remote_cidr")
	require.False(t, server.canPing(other, ""), "an egress rule for IPv4 has admitted IPv6")
	s.requireCommand(t, 0, "delivered", "trace %s %s --protocol tcp --port 80", client.port.Id, server.ip)

	s.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, "server-0"))
	require.Error(t, exchangeData(connection, 10, silenceDuration), "the connection has outlived its rule")

	// The successor has the address, but no rule admits a connection from the server.
	asker, answerer := other.openEndpoint(t, other.ip, 5000), server.openEndpoint(t, server.ip, 5000)
	asker.requireExchange(t, answerer)
	s.applyIntent(t, intenttest.Delete(intent.KindPort, other.port.Id))
	successor := s.createMachine(t, 0, "red-2", "10.0.2.12", "open6")
	successor.port.Id, successor.port.Mac = "successor", "02:00:00:00:99:99"
	successor.MustRun(t, "ip link set eth0 address %s", successor.port.Mac)
	successor = successor.configureIPv6(t)
	s.plugMachine(t, successor, 0)
	ovstest.WaitUntil(t, "the server has been told the new MAC", func() bool {
		return strings.Contains(server.MustRun(t, "ip -6 neighbor show %s", successor.ip), successor.port.Mac)
	})
	heir := successor.openEndpoint(t, successor.ip, 5000)
	require.False(t, answerer.canReach(t, heir, silenceDuration), "the connection has passed to the next owner of the address")
	heir.requireExchange(t, answerer)
}
