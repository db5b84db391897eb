package ovscluster

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func (m *machine) readNeighbor(t *testing.T, ip netip.Addr) string {
	return m.MustRun(t, "ip -6 neighbor show %s dev eth0", ip)
}

// probeNeighbor has m send unicast solicitations for ip to mac, for up to 20 s.
func (m *machine) probeNeighbor(t *testing.T, ip netip.Addr, mac string) {
	m.setIPv6Option(t, "neigh/eth0/ucast_solicit", "20")
	m.MustRun(t, "ip -6 neighbor replace %s dev eth0 lladdr %s nud probe", ip, mac)
}

func TestReusedPublicIPv6AddressIsAnnouncedOnItsHypervisor(t *testing.T) {
	knownbug.ExpectFailure(t, "the client has not learned the new MAC", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newProviderSite(t)
		s.addProviderIPv6(t, "")
		s.applyIntent(t, newGroup("blue", "blue", &holdfastv1.SecurityRule{Direction: "ingress", IpVersion: 6}, &holdfastv1.SecurityRule{Direction: "egress", IpVersion: 6})...)
		addIPv6OnlyMachine := func(ipv4, ipv6 string) *machine {
			m := s.createMachine(t, 0, "public", ipv4, "blue")
			m.port.Tenant, m.port.Ips = "blue", nil
			m.MustRun(t, "ip address add %s/64 dev eth0 nodad", ipv6)
			m = m.withIPv6(t, netip.MustParseAddr(ipv6))
			s.plugMachine(t, m, 0)
			return m
		}
		client, former := addIPv6OnlyMachine("198.51.100.20", "2001:db8:100::20"), addIPv6OnlyMachine("198.51.100.21", "2001:db8:100::21")
		client.waitForPing(t, former)
		client.MustRun(t, "ip -6 neighbor replace %s dev eth0 lladdr %s nud stale", former.ip, former.port.Mac) // It then sends no probe.
		s.applyIntent(t, intenttest.Delete(intent.KindPort, former.port.Id))
		next := addIPv6OnlyMachine("198.51.100.22", former.ip.String())
		require.True(t, pollCondition(func() bool { return strings.Contains(client.readNeighbor(t, next.ip), next.port.Mac) }), "the client has not learned the new MAC")
	})
}

func TestProbeOfAFormerMACConfirmsNoNeighborEntry(t *testing.T) {
	knownbug.ExpectFailure(t, "the entry with the former MAC is confirmed", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newSite(t)
		s.addDualStackTenant(t)
		client, server := s.addIPv6Machine(t, 0, "red-1", "10.0.1.10", "open6"), s.addIPv6Machine(t, 0, "red-1", "10.0.1.11", "open6")
		client.waitForPing(t, server)
		const formerMAC = "02:00:00:00:99:99"
		var neighbor string
		// A late announcement or a solicitation of the server can replace the MAC, so each attempt sets it again.
		isConfirmed := func() bool {
			client.probeNeighbor(t, server.ip, formerMAC)
			ovstest.WaitUntil(t, "the probes have ended", func() bool {
				neighbor = client.readNeighbor(t, server.ip)
				return !strings.Contains(neighbor, "PROBE")
			})
			return strings.Contains(neighbor, formerMAC) && strings.Contains(neighbor, "REACHABLE")
		}
		for range 5 {
			require.False(t, isConfirmed(), "the entry with the former MAC is confirmed: %s", neighbor)
		}
	})
}

func TestDefaultRouterWithoutAnEUI64AddressIsReachable(t *testing.T) {
	knownbug.ExpectFailure(t, "the advertised router answers no probe", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newSite(t)
		s.addDualStackTenant(t)
		router := s.addIPv6Machine(t, 0, "red-1", "10.0.1.11", "open6")
		router.MustRun(t, "ip -6 address flush dev eth0 scope link")
		router.MustRun(t, "ip address add fe80::1234/64 dev eth0 nodad")
		s.applyIntent(t, intenttest.Put(newDualStackNetwork(1, &holdfastv1.Subnet{Ipv6AddressMode: "slaac", Dhcp: &holdfastv1.DHCP{Gateway: router.ip.String()}})))
		client := s.addSLAACMachine(t, "red-1", "10.0.1.10", "2001:db8:1::", "open6")
		client.waitForPing(t, router)
		client.waitForText(t, "ip -6 route show default", "via fe80:", true)
		route := strings.Fields(client.MustRun(t, "ip -6 route show default"))
		advertised := netip.MustParseAddr(route[2])
		client.probeNeighbor(t, advertised, router.port.Mac)
		require.True(t, pollCondition(func() bool { return strings.Contains(client.readNeighbor(t, advertised), "REACHABLE") }), "the advertised router answers no probe")
	})
}

func TestMetadataReachesAGuestThatUsesThePairsMAC(t *testing.T) {
	knownbug.ExpectFailure(t, "the guest gets no metadata", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newMetadataSite(t, describeInstance)
		s.applyIntent(t, newTenant("red")...)
		s.applyIntent(t, intenttest.Put(newMetadataNetwork("red-1", "red", nil)))
		peer, guest := s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
		guest.requireMetadata(t, "/user_data", largeUserData)
		const pairMAC = "02:00:00:00:99:99"
		guest.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: guest.ip.String() + "/32", Mac: pairMAC}}
		s.applyIntent(t, intenttest.Put(guest.port))
		guest.MustRun(t, "ip link set eth0 address %s", pairMAC)
		guest.waitForPing(t, peer)
		_, err := readMetadataResponse(guest.sendMetadataRequest(netip.AddrPort{}, "/user_data", openBugTimeout))
		require.NoError(t, err, "the guest gets no metadata")
	})
}

func TestTraceDeliversForAPortThatLacksOnlyTheMetadataProxy(t *testing.T) {
	knownbug.ExpectFailure(t, "the trace drops a packet that arrives: .*no usable interface", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newSite(t)
		s.applyIntent(t, newTenant("red")...)
		source, destination := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
		s.applyIntent(t, intenttest.Put(newMetadataNetwork("red-1", "red", nil)))
		s.waitForCommand(t, exitCheckFailed, "--metadata-url", "wait %s --timeout 500ms", source.port.Id)
		source.waitForPing(t, destination)
		s.requireTracedDelivery(t, source, destination.port.Id)
	})
}

// requireTracedDelivery repeats the trace, because one that gets no report of an agent in time has another verdict.
func (s *site) requireTracedDelivery(t *testing.T, source *machine, destination string) {
	for range 20 {
		traced, err := s.Client.Switches().Trace(s.ctx, connect.NewRequest(&holdfastv1.TraceRequest{SourcePort: source.port.Id, Destination: destination}))
		if err == nil {
			require.NotEqual(t, "dropped", traced.Msg.Verdict, "the trace drops a packet that arrives: %s", traced.Msg.Reason)
		}
		time.Sleep(silenceDuration)
	}
	s.waitForCommand(t, 0, "", "trace %s %s", source.port.Id, destination)
}

func TestProviderPortIsReachableBehindMLDSnooping(t *testing.T) {
	knownbug.ExpectFailure(t, "the physical switch does not know the port's solicited-node group", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newProviderSite(t)
		router, _ := s.addProviderIPv6(t, "")
		router.MustRun(t, "ip link set eth0 type bridge mcast_snooping 1 mcast_querier 1 mcast_query_interval 100 mcast_query_response_interval 50")
		guest := s.addIPv6Machine(t, 0, "public", "198.51.100.20", "open6")
		guest.waitForPing(t, router)
		router.MustRun(t, "ip address add 2001:db8:100::77/64 dev eth0 nodad")
		router.waitForText(t, "bridge mdb show", "ff02::1:ff00:77", true)
		require.True(t, pollCondition(func() bool { return strings.Contains(router.MustRun(t, "bridge mdb show"), "ff02::1:ff00:20") }),
			"the physical switch does not know the port's solicited-node group")
	})
}

func TestUnicastRouterAdvertisementReachesAGuestWithoutAnEUI64Address(t *testing.T) {
	knownbug.ExpectFailure(t, "the guest has no default route", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newProviderSite(t)
		router, _ := s.addProviderIPv6(t, "")
		guest := s.addIPv6Machine(t, 0, "public", "198.51.100.20", "open6")
		guest.waitForPing(t, router)
		const routerMAC = "02:00:00:00:ff:01"
		received := router.startCapture(t)
		// hasRouteAfterAnswer solicits from linkLocal, and has the router answer the latest solicitation by unicast (RFC 7772).
		hasRouteAfterAnswer := func(linkLocal netip.Addr) bool {
			guest.sendIPv6Frames(t, ipv6Frame{sourceMAC: guest.port.Mac, destinationMAC: "33:33:00:00:00:02", source: linkLocal, destination: netip.MustParseAddr("ff02::2")}.
				withICMP(t, layers.ICMPv6TypeRouterSolicitation, &layers.ICMPv6RouterSolicitation{}))
			solicitations := received.selectPackets(func(packet gopacket.Packet) bool {
				return packet.Layer(layers.LayerTypeICMPv6RouterSolicitation) != nil && packet.LinkLayer().LinkFlow().Src().String() == guest.port.Mac
			})
			if len(solicitations) > 0 {
				source, _ := netip.AddrFromSlice(solicitations[len(solicitations)-1].NetworkLayer().NetworkFlow().Src().Raw())
				router.sendIPv6Frames(t, ipv6Frame{sourceMAC: routerMAC, destinationMAC: guest.port.Mac, source: getLinkLocal(routerMAC), destination: source}.
					withICMP(t, layers.ICMPv6TypeRouterAdvertisement, &layers.ICMPv6RouterAdvertisement{RouterLifetime: 600}))
			}
			time.Sleep(silenceDuration / 2)
			return guest.MustRun(t, "ip -6 route show default proto ra") != ""
		}
		ovstest.WaitUntil(t, "the guest has a default route with its EUI-64 address", func() bool { return hasRouteAfterAnswer(getLinkLocal(guest.port.Mac)) })
		stableAddress := netip.MustParseAddr("fe80::1234")
		guest.MustRun(t, "ip -6 address flush dev eth0 scope link")
		guest.MustRun(t, "ip address add %s/64 dev eth0 nodad", stableAddress)
		guest.MustRun(t, "ip -6 route flush proto ra")
		require.True(t, pollCondition(func() bool { return hasRouteAfterAnswer(stableAddress) }), "the guest has no default route")
	})
}
