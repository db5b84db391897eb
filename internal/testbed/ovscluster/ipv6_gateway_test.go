package ovscluster

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestIPv6Gateway(t *testing.T) {
	clustertest.RunInParallel(t)
	testIPv6Gateway(t)
}

func testIPv6Gateway(t *testing.T) {
	s := &gatewaySite{providerSite: newProviderSite(t), router: newDualStackRouter()}
	upstream, remote := s.addProviderIPv6(t, "")
	gateway := &machine{ip: getIPv6(gatewayIP), port: &holdfastv1.Port{Id: "gateway"}}
	s.router.Gateway = &holdfastv1.Gateway{Network: "public", Ips: []string{gatewayIP.String(), gateway.ip.String()}}
	s.moveGateway(t, 0, 1)
	upstream.MustRun(t, "ip route add 2001:db8::/46 via %s", gateway.ip)
	s.applyIntent(t, newGroup("red", "server", &holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6},
		&holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6, Protocol: "tcp", PortMin: 80, PortMax: 80},
		&holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6, RemoteGroup: "open6"})...)
	local, distant := s.addIPv6Machine(t, 0, "red-1", "10.0.1.10", "open6"), s.addIPv6Machine(t, 1, "red-2", "10.0.2.10", "server")
	direct := s.addIPv6Machine(t, 0, "public", "198.51.100.20", "open6")
	distant.waitForPing(t, remote)

	t.Run("both directions", func(t *testing.T) {
		for _, guest := range []*machine{local, distant} {
			_, acceptor := guest.openPair(t, remote, 5000)
			require.Equal(t, guest.ip, acceptor.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
			require.NoError(t, exchangeData(upstream.requireConnection(t, guest, 80), 100_000, deliveryTimeout))
			guest.requireFragmentedExchange(t, guest.ip, upstream, upstream.ip)
		}
		upstream.requireNoConnection(t, distant, 81)
		for _, sender := range []*machine{upstream, distant, direct} {
			sender.waitForPing(t, gateway)
		}
		upstream.waitForPing(t, gateway.at("2001:db8:2::1"))
		require.Regexp(t, `From 2001:db8:100::5 .* Time exceeded`, upstream.runPing("-t 1", local.ip))
		direct.MustRun(t, "ip route add 2001:db8::/46 via %s", gateway.ip)
		distant.requireConnection(t, direct, 80)
		s.requireCommand(t, 0, "through the gateway of router red", "trace %s %s", distant.port.Id, remote.ip)
		s.requireCommand(t, 0, "2 of 2 switches match", "verify")
	})
	t.Run("a source inside the router's networks", func(t *testing.T) {
		received := distant.startCapture(t)
		frame := ipv6Frame{sourceMAC: "02:00:00:00:ff:01", destinationMAC: "0e:46:c6:33:64:05", source: local.ip, destination: distant.ip, hopLimit: 64, nextHeader: 253, payload: make([]byte, 8)}
		upstream.sendIPv6Frames(t, frame)
		frame.sourceMAC, frame.destinationMAC, frame.nextHeader = local.port.Mac, "02:00:0a:00:01:01", 254
		upstream.requireConnection(t, distant, 80)
		local.sendIPv6Frames(t, frame)
		ovstest.WaitUntil(t, "the member's own packet has arrived", func() bool { return received.countProtocol(254) == 1 })
		require.Zero(t, received.countProtocol(253))
	})
	t.Run("smaller MTUs", func(t *testing.T) {
		network := newDualStackNetwork(1, nil)
		network.Mtu = 1300
		s.applyIntent(t, intenttest.Put(network))
		require.Regexp(t, `From 2001:db8:100::5 .* Packet too big: mtu=1300`, upstream.runPing("-M do -s 1300", local.ip))
		public := newPublicIPv6Network("")
		public.Mtu = 1350
		s.applyIntent(t, intenttest.Put(public))
		require.Regexp(t, `From 2001:db8:100::5 .* Packet too big: mtu=1350`, distant.runPing("-M do -s 1340", remote.ip))
		distant.waitForPing(t, remote)
	})
	t.Run("a route with a next hop outside", func(t *testing.T) {
		behind := direct.at("2001:db8:77::1")
		direct.port.AllowedAddressPairs, s.router.Routes = []*holdfastv1.AddressPair{{Cidr: "2001:db8:77::/64"}}, []*holdfastv1.Route{{Destination: "2001:db8:77::/64", NextHop: direct.ip.String()}}
		direct.MustRun(t, "ip address add %s/128 dev lo", behind.ip)
		s.applyIntent(t, intenttest.Put(direct.port), intenttest.Put(s.router))
		distant.requireConnection(t, behind, 80)
	})
	t.Run("a move, and an agent that is down", func(t *testing.T) {
		opener, acceptor := distant.openPair(t, remote, 5001)
		s.moveGateway(t, 1)
		require.True(t, canSend(acceptor, opener, deliveryTimeout))
		require.True(t, canSend(opener, acceptor, deliveryTimeout))
		s.Agents[1].Kill()
		upstream.MustRun(t, "ip -6 neighbor flush dev eth0")
		upstream.requireConnection(t, distant, 80)
		require.Contains(t, upstream.MustRun(t, "ip -6 neighbor show %s", gateway.ip), "0e:46:c6:33:64:05")
	})
}
