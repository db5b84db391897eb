package ovscluster

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestWidePairCannotAnnounceAFloatingIPOfAnotherHypervisor(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	floating, guest := s.putFloatingIP(t, "198.51.100.10", s.addMachine(t, 1, "red-1", "10.0.1.10", "red-open")), s.addMachine(t, 0, "public", "198.51.100.20")
	s.addPair(t, guest, "198.51.100.0/24", "")
	require.Zero(t, s.countClaims(t, guest, floating.ip), "the pair has taken the floating IP")
	require.Positive(t, s.countClaims(t, guest, netip.MustParseAddr("198.51.100.11")), "an unassigned IP")
}

func TestSinglePairCannotAnnounceAnAddressThatIsInUse(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	floating, guest := s.putFloatingIP(t, "198.51.100.10", s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")), s.addMachine(t, 0, "public", "198.51.100.20")
	other := newPort("public", netip.MustParseAddr("198.51.100.21"), "hv-1")
	guest.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: "198.51.100.10/32"}, {Cidr: "198.51.100.21/32"}}
	s.applyIntent(t, intenttest.Put(other), intenttest.Put(guest.port))
	require.Zero(t, s.countClaims(t, guest, floating.ip), "the pair has taken the floating IP")
	require.Zero(t, s.countClaims(t, guest, netip.MustParseAddr(other.Ips[0])), "the pair has taken the IP of a bound port")
	other.Hypervisor = ""
	s.applyIntent(t, intenttest.Put(other))
	guest.MustRun(t, "ip address delete %s/32 dev eth0", other.Ips[0])
	require.Positive(t, s.countClaims(t, guest, netip.MustParseAddr(other.Ips[0])), "a reserved IP")
}

// countClaims has guest announce ip and ask for the gateway from it, and returns how many such ARP packets reach the physical network.
func (s *providerSite) countClaims(t *testing.T, guest *machine, ip netip.Addr) int {
	mac, err := net.ParseMAC(guest.port.Mac)
	require.NoError(t, err)
	stop := s.outside.countFrames(t, slices.Concat(mac, ip.AsSlice()))
	guest.MustRun(t, "ip address add %s/32 dev eth0", ip)
	guest.MustRun(t, "busybox arping -U -c 2 -I eth0 %s", ip)
	_, _ = guest.Run("busybox arping -f -c 2 -I eth0 -s %s %s", ip, s.outside.ip) // It fails without an answer.
	return stop()
}

func TestConnectionToAFloatingIPEndsWithItsPort(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.applyIntent(t, append(newTenant("blue"), newGroup("red", "client", &holdfastv1.SecurityRule{Direction: "egress"})...)...)
	client, former, successor := s.addMachine(t, 1, "public", "198.51.100.20", "client"), s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "blue-1", "10.0.1.10", "blue-open")
	floating := s.putFloatingIP(t, "198.51.100.10", former)
	clientEnd, formerEnd, successorEnd := client.openEndpoint(t, client.ip, 5000), former.openEndpoint(t, former.ip, 5000), successor.openEndpoint(t, successor.ip, 5000)
	formerEnd.address = netip.AddrPortFrom(floating.ip, 5000)
	clientEnd.requireExchange(t, formerEnd)
	s.applyIntent(t, intenttest.Put(&holdfastv1.FloatingIP{Id: "198.51.100.10", Network: "public", Ip: "198.51.100.10", Port: successor.port.Id}), intenttest.Delete(intent.KindPort, former.port.Id))
	require.False(t, successorEnd.canReach(t, clientEnd, 5*time.Second), "the new owner has inherited the connection")
}

func TestOutsideSourceIsNoMemberOfAnotherRoutingDomain(t *testing.T) {
	clustertest.RunInParallel(t)
	testOutsideSourceIsNoMemberOfAnotherRoutingDomain(t)
}

func testOutsideSourceIsNoMemberOfAnotherRoutingDomain(t *testing.T) {
	s, pairIP := newProviderSite(t), netip.MustParseAddr("192.0.2.9")
	withPair := newPort("red-1", netip.MustParseAddr("10.0.1.11"), "", "members")
	withPair.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: pairIP.String() + "/32"}}
	s.applyIntent(t, append(newGroup("red", "members", &holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: "members"}), intenttest.Put(withPair),
		intenttest.Put(&holdfastv1.Network{Id: "unrelated", Tenant: "red", Cidrs: []string{"203.0.113.0/24"}}), intenttest.Put(newPort("unrelated", remoteAddress, "", "members")))...)
	guest, member := s.addMobileMachine(t, "red-1", "10.0.1.10", "members"), s.addMachine(t, 0, "public", "198.51.100.20", "members", "red-open")
	receiver := guest.openEndpoint(t, guest.ip, 5000)
	receiver.address = netip.AddrPortFrom(s.putFloatingIP(t, "198.51.100.10", guest).ip, 5000)
	s.outside.MustRun(t, "ip address add %s/32 dev lo", pairIP)
	requireIsolation := func(port uint16) {
		require.True(t, member.openEndpoint(t, member.ip, port).canReach(t, receiver, deliveryTimeout), "a member in the provider network")
		for _, source := range []netip.Addr{remoteAddress, pairIP} {
			require.False(t, s.outside.openEndpoint(t, source, port).canReach(t, receiver, silenceDuration), "%s has passed for a member", source)
		}
	}
	s.outside.MustRun(t, "ip neighbor replace %s lladdr 0e:46:c6:33:64:0a dev eth0", receiver.address.Addr())
	s.outside.MustRun(t, "bridge fdb replace 0e:46:c6:33:64:0a dev host0 master static sticky")
	requireIsolation(5000)
	// The source still translates, and sends a copy to the target.
	guest.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(guest.port))
	guest.switchHypervisor(t)
	requireIsolation(5001)
}

func TestPortWithTheGatewayMACFromBeforeTheRaiseInterruptsNobody(t *testing.T) {
	clustertest.RunInParallel(t)
	s, marker := newProviderSiteWithOptions(t, cluster.Options{FeatureVersion: intent.FeatureVersion3}), []byte("a datagram for the gateway")
	s.shareNetwork(t)
	sender, foreign := s.addMachine(t, 0, "public", "198.51.100.20", "red-open"), s.addMachine(t, 0, "public", "198.51.100.66")
	sender.waitForPing(t, s.outside)
	s.makeForeign(t, foreign, "02:00:00:00:ff:01", "blue-open")
	s.waitForCommand(t, 0, "raised", "feature-version raise 4")
	s.applyIntent(t, intenttest.Put(foreign.port))
	stop := foreign.countFrames(t, marker)
	_, err := sender.listenUDP(t, sender.ip).WriteToUDPAddrPort(marker, netip.AddrPortFrom(s.outside.ip, 9))
	require.NoError(t, err)
	// The mapped bridge has learned the MAC from the port before the raise. That entry ages out, and no frame of the port may renew it.
	s.hosts[0].MustRun(t, "ovs-appctl fdb/flush br-ex")
	s.hosts[0].MustRun(t, "ovs-appctl revalidator/purge")
	require.True(t, foreign.canSendDatagram(t, foreign.ip, s.addMachine(t, 1, "public", "198.51.100.21", "red-open"), deliveryTimeout))
	isReachable := sender.canSendDatagram(t, sender.ip, s.outside, 5*time.Second)
	require.Zero(t, stop(), "frames at the other tenant's port")
	require.True(t, isReachable, "the gateway is unreachable")
	foreign.requireConnection(t, sender, 80)
	require.Contains(t, s.outside.MustRun(t, "bridge fdb show"), "0e:49:c6:33:64:42 dev host0")
}

func TestConnectionsOfAProviderNetworkSurviveTheRaise(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSiteWithOptions(t, cluster.Options{FeatureVersion: intent.FeatureVersion3})
	s.shareNetwork(t)
	s.applyIntent(t, append(newGroup("red", "client", &holdfastv1.SecurityRule{Direction: "egress"}),
		newGroup("red", "server", &holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: "client"})...)...)
	client, server, foreign := s.addMachine(t, 1, "public", "198.51.100.20", "client"), s.addMachine(t, 0, "red-1", "10.0.1.10", "server"), s.addMachine(t, 0, "public", "198.51.100.66")
	s.makeForeign(t, foreign, foreign.port.Mac, "blue-open")
	clientEnd, serverEnd := client.openEndpoint(t, client.ip, 5000), server.openEndpoint(t, server.ip, 5000)
	serverEnd.address = netip.AddrPortFrom(s.putFloatingIP(t, "198.51.100.10", server).ip, 5000)
	// This machine ignores the announcement of the alias.
	s.outside.MustRun(t, "ip neighbor replace %s lladdr %s dev eth0", foreign.ip, foreign.port.Mac)
	connections := []net.Conn{s.outside.requireConnection(t, foreign, 80), client.requireConnection(t, foreign, 80)}
	clientEnd.requireExchange(t, serverEnd)

	s.waitForCommand(t, 0, "raised", "feature-version raise 4")
	s.applyIntent(t, intenttest.Put(client.port), intenttest.Put(server.port))
	require.True(t, serverEnd.canReach(t, clientEnd, deliveryTimeout), "a reply from the floating IP")
	for _, connection := range connections {
		require.NoError(t, exchangeData(connection, 1000, deliveryTimeout))
	}
	client.requireConnection(t, &machine{ip: serverEnd.address.Addr(), port: server.port}, 80)
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
}

func TestPairOrFloatingIPIsNoMemberInAPrivateNetwork(t *testing.T) {
	clustertest.RunInParallel(t)
	s, pairIP := newProviderSite(t), netip.MustParseAddr("198.51.100.30")
	s.shareNetwork(t)
	for _, tenant := range []string{"red", "blue"} {
		group := tenant + "-members"
		s.applyIntent(t, append(newGroup(tenant, group, &holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: group}),
			intenttest.Put(&holdfastv1.Network{Id: tenant + "-private", Tenant: tenant, Cidrs: []string{"198.51.100.0/24"}}),
			intenttest.Put(newPort(tenant+"-private", pairIP, "", group)), intenttest.Put(newPort(tenant+"-private", netip.MustParseAddr("198.51.100.10"), "", group)))...)
	}
	own, foreign := s.addMachine(t, 0, "public", "198.51.100.20", "red-members"), s.addMachine(t, 0, "public", "198.51.100.66")
	s.makeForeign(t, foreign, foreign.port.Mac, "blue-members")
	withPair, private := s.addMachine(t, 1, "public", "198.51.100.21", "red-open", "red-members"), s.addMachine(t, 1, "blue-1", "10.0.1.10", "blue-open")
	s.putFloatingIP(t, "198.51.100.10", private)
	s.addPair(t, withPair, pairIP.String()+"/32", "")
	withPair.takeAddress(t, pairIP, nil)
	private.waitForPing(t, s.outside)
	require.True(t, withPair.canSendDatagram(t, pairIP, own, deliveryTimeout), "a member's pair")
	require.False(t, withPair.canSendDatagram(t, pairIP, foreign, 2*silenceDuration), "another tenant's pair")
	for _, receiver := range []*machine{own, foreign} {
		require.False(t, private.canSendDatagram(t, private.ip, receiver, 2*silenceDuration), "a floating IP at %s", receiver.port.Id)
	}
}

func TestRaiseWaitsForTheAgentOfAPortThatGetsAnAlias(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSiteWithOptions(t, cluster.Options{FeatureVersion: intent.FeatureVersion3})
	s.shareNetwork(t)
	foreign, own := newPort("public", netip.MustParseAddr("198.51.100.66"), "hv-1"), newPort("public", netip.MustParseAddr("198.51.100.20"), "hv-1")
	foreign.Tenant = "blue"
	s.applyIntent(t, intenttest.Put(foreign), intenttest.Put(own))
	s.Agents[1].Kill()
	s.waitForCommand(t, 2, "unbind them: "+foreign.Id+" (on hv-1)", "feature-version raise 4 --allow-unchecked --dry-run")
	foreign.Hypervisor = ""
	_, err := s.Commit(s.ctx, intenttest.Put(foreign))
	require.NoError(t, err)
	s.waitForCommand(t, 0, "raised", "feature-version raise 4 --allow-unchecked")
}
