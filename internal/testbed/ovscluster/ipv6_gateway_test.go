package ovscluster

import (
	"net"
	"net/netip"
	"testing"
	"time"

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
	s.createGateway(t)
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
	t.Run("a source outside the router's networks", func(t *testing.T) {
		local.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: "::/0"}, {Cidr: "0.0.0.0/0"}}
		s.router.Gateway.SnatDisabled = true
		s.applyIntent(t, intenttest.Put(local.port), intenttest.Put(s.router), intenttest.Put(&holdfastv1.SecurityRule{Id: "egress", SecurityGroup: "open6", Direction: "egress"}))
		upstream.MustRun(t, "ip route add 10.0.0.0/16 via %s", gatewayIP)
		sources := []netip.Addr{netip.MustParseAddr("2001:db8:9::1"), netip.MustParseAddr("10.0.9.1")}
		destinations := []*machine{remote, s.outside.at(remoteAddress.String())}
		for _, source := range sources {
			local.MustRun(t, "ip address add %s dev lo", source)
		}
		public := newPublicIPv6Network("")
		for _, public.Tenant = range []string{"red", "operator"} {
			direct.port.Tenant = "red"
			s.applyIntent(t, intenttest.Put(public), intenttest.Put(direct.port))
			isTrusted, timeout := public.Tenant == "red", map[string]time.Duration{"red": deliveryTimeout, "operator": silenceDuration}[public.Tenant]
			for index, own := range []netip.Addr{local.ip, netip.MustParseAddr(local.port.Ips[0])} {
				require.True(t, local.canSendDatagram(t, own, destinations[index], deliveryTimeout))
				require.Equal(t, isTrusted, local.canSendDatagram(t, sources[index], destinations[index], timeout), "from %s", sources[index])
			}
		}
		upstream.waitForPing(t, gateway)
		s.outside.waitForPing(t, gateway.at(gatewayIP.String()))
		for _, source := range sources {
			local.MustRun(t, "ip address delete %s dev lo", source)
		}
	})
	t.Run("smaller MTUs", func(t *testing.T) {
		network := newDualStackNetwork(1, nil)
		network.Mtu = 1300
		s.applyIntent(t, intenttest.Put(network))
		require.Regexp(t, `From 2001:db8:100::5 .* Packet too big: mtu=1300`, upstream.runPing("-M do -s 1300", local.ip))
		public := newPublicIPv6Network("")
		public.Mtu, public.Tenant = 1350, "operator"
		s.applyIntent(t, intenttest.Put(public))
		require.Regexp(t, `From 2001:db8:100::5 .* Packet too big: mtu=1350`, distant.runPing("-M do -s 1340", remote.ip))
		distant.waitForPing(t, remote)
	})
	t.Run("a route with a next hop outside", func(t *testing.T) {
		behind := direct.at("2001:db8:77::1")
		direct.port.AllowedAddressPairs, s.router.Routes = []*holdfastv1.AddressPair{{Cidr: "2001:db8:77::/64"}}, []*holdfastv1.Route{{Destination: "2001:db8:77::/64", NextHop: direct.ip.String()}}
		direct.MustRun(t, "ip address add %s/128 dev lo", behind.ip)
		s.applyIntent(t, intenttest.Put(newPublicIPv6Network("")), intenttest.Put(direct.port), intenttest.Put(s.router))
		distant.requireConnection(t, behind, 80)
	})
	t.Run("without an IPv4 address", func(t *testing.T) {
		ips := s.router.Gateway.Ips
		s.router.Gateway.Ips = ips[1:]
		for _, hostIndexes := range [][]int{{0, 1}, {1, 0}} {
			s.moveGateway(t, hostIndexes...)
			distant.requireConnection(t, remote, 80)
			upstream.requireConnection(t, distant, 80)
		}
		s.requireCommand(t, exitCheckFailed, "no route matches", "trace %s %s", local.port.Id, remoteAddress)
		s.router.Gateway.Ips = ips
		s.moveGateway(t, 0, 1)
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
