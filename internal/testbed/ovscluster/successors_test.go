package ovscluster

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// This file checks that whoever takes over an address, a gateway or an OpenFlow port inherits nothing.

// canSendLarge is canReach for one datagram of three fragments.
func (e *endpoint) canSendLarge(t *testing.T, receiver *endpoint, timeout time.Duration) bool {
	const size = 3500
	_, err := e.WriteToUDPAddrPort(make([]byte, size), receiver.address)
	require.NoError(t, err)
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(timeout)))
	for length := 0; err == nil; {
		if length, err = receiver.Read(make([]byte, 2*size)); length == size {
			return true
		}
	}
	return false
}

func TestPortsThatSwapTheirAddressesInheritNoConnection(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, append(newTenant("red"), newClientGroup()...)...)
	first, second := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	formerEnd := first.openEndpoint(t, first.ip, 5000)
	var clientEnds []*endpoint
	for hostIndex, address := range []string{"10.0.2.20", "10.0.2.21"} {
		client := s.addMachine(t, hostIndex, "red-2", address, "client")
		clientEnd := client.openEndpoint(t, client.ip, 5000)
		clientEnd.requireExchange(t, formerEnd)
		require.True(t, formerEnd.canSendLarge(t, clientEnd, deliveryTimeout))
		clientEnds = append(clientEnds, clientEnd)
	}

	first.port.Ips, second.port.Ips = second.port.Ips, first.port.Ips
	s.applyIntent(t, intenttest.Put(first.port), intenttest.Put(second.port))
	second.MustRun(t, "ip address add %s/24 dev eth0", first.ip)
	second.MustRun(t, "ip neighbor replace 10.0.1.1 lladdr %s dev eth0 nud permanent", getMAC(netip.MustParseAddr("10.0.1.1")))
	s.purgeCachedFlows(t)
	successorEnd := second.openEndpoint(t, first.ip, 5000)
	for hostIndex, clientEnd := range clientEnds {
		require.False(t, successorEnd.canSendLarge(t, clientEnd, silenceDuration), "fragments pass on hypervisor %d", hostIndex)
		require.False(t, successorEnd.canReach(t, clientEnd, silenceDuration), "a datagram passes on hypervisor %d", hostIndex)
		clientEnd.requireExchange(t, successorEnd)
	}
}

// openTranslatedEndpoint sends from port 5000 of m to server, and returns an endpoint with the address that server has seen.
func (s *gatewaySite) openTranslatedEndpoint(t *testing.T, m *machine, server *endpoint) *endpoint {
	socket, source := s.openUDPPair(t, m, 5000, server.UDPConn)
	translated := &endpoint{UDPConn: socket, address: source}
	require.True(t, server.canReach(t, translated, deliveryTimeout))
	return translated
}

func TestSuccessorsInheritNoConnectionOfAGateway(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newGatewaySite(t, 2)
	blue := newTenant("blue")
	s.applyIntent(t, slices.Concat(blue, newClientGroup())...)
	guest, blueGuest := s.addMachine(t, 1, "red-1", "10.0.1.10", "client"), s.addMachine(t, 1, "blue-1", "10.0.1.10", "blue-open")
	guest.waitForPing(t, s.remote)
	server := s.outside.openEndpoint(t, remoteAddress, 5000)
	guestEnd := s.openTranslatedEndpoint(t, guest, server)

	s.recreatePort(t, guest, "client")
	require.False(t, server.canReach(t, guestEnd, silenceDuration), "a new port with the guest's address gets its replies")

	// The other tenant's guest has the same address and admits everything, so only the gateway's entry decides.
	s.router.Gateway, getRouter(blue).Gateway = nil, s.router.Gateway
	s.applyIntent(t, intenttest.Put(s.router), intenttest.Put(getRouter(blue)))
	blueGuest.waitForPing(t, s.remote)
	blueEnd := blueGuest.openEndpoint(t, blueGuest.ip, 5000)
	blueEnd.address = guestEnd.address
	require.False(t, server.canReach(t, blueEnd, silenceDuration), "the next router with the gateway's address gets its replies")
	require.False(t, server.canSendLarge(t, blueEnd, silenceDuration), "that router gets fragmented replies")
	blueEnd.requireExchange(t, server)
}

func TestFloatingIPOfAPortThatGetsPortSecurityKeepsItsDirections(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.applyIntent(t, newClientGroup()...)
	guest := s.addMobileMachine(t, "red-1", "10.0.1.10", "client")
	guest.port.PortSecurityDisabled, guest.port.SecurityGroups = true, nil
	s.applyIntent(t, intenttest.Put(guest.port))
	s.putFloatingIP(t, "198.51.100.10", guest)
	outsideEnd := s.outside.openEndpoint(t, remoteAddress, 5000)
	acceptingEnd, openingEnd := guest.openFloatingEndpoint(t, "198.51.100.10", 5000), guest.openFloatingEndpoint(t, "198.51.100.10", 5001)
	outsideEnd.requireExchange(t, acceptingEnd)
	openingEnd.requireExchange(t, outsideEnd)

	// The port migrates first, and gets its rules while its agent is down.
	guest.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(guest.port))
	s.waitForConnections(t, 1, "sport=5000,dport=5000", "sport=5001")
	guest.switchHypervisor(t)
	guest.port.Hypervisor, guest.port.MigrationTarget = "hv-1", ""
	s.applyIntent(t, intenttest.Put(guest.port))
	s.Agents[1].Kill()
	guest.port.PortSecurityDisabled, guest.port.SecurityGroups = false, []string{"client"}
	version, err := s.Commit(s.ctx, intenttest.Put(guest.port))
	require.NoError(t, err)
	require.NoError(t, s.Agents[1].Start())
	require.NoError(t, s.WaitForVersion(s.ctx, version))
	s.purgeCachedFlows(t)
	require.False(t, acceptingEnd.canReach(t, outsideEnd, silenceDuration), "the inbound connection continues")
	require.True(t, outsideEnd.canReach(t, openingEnd, deliveryTimeout), "the download has stalled")
}

func TestInterfaceThatRequestsAFormerOpenFlowPortGetsNoPacketWithoutAnAgent(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	host := s.hosts[0]
	peer, former := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	peer.waitForPing(t, former)
	s.Agents[0].Kill()

	number := host.MustRun(t, "ovs-vsctl get Interface %s ofport", former.device)
	successor := s.createMachine(t, 0, "red-1", former.ip.String())
	successor.MustRun(t, "ip neighbor replace %s lladdr %s dev eth0 nud permanent", peer.ip, peer.port.Mac)
	host.Namespace.MustRun(t, "ip link set %s up", successor.device)
	host.MustRun(t, "ovs-vsctl del-port %s -- add-port br-int %[2]s -- set Interface %[2]s ofport_request=%s external_ids:iface-id=blue-port", former.device, successor.device, number)
	require.Equal(t, number, host.MustRun(t, "ovs-vsctl get Interface %s ofport", successor.device))
	for range 2 { // The first round may have started before the change.
		host.MustRun(t, "ovs-appctl revalidator/wait")
	}
	require.False(t, peer.canSendDatagram(t, peer.ip, successor, silenceDuration))
	require.False(t, successor.canSendDatagram(t, successor.ip, peer, silenceDuration))

	host.MustRun(t, "ovs-vsctl set Interface %s external_ids:iface-id=%s", successor.device, former.port.Id)
	require.NoError(t, s.Agents[0].Start())
	peer.waitForPing(t, successor)
}

func (s *site) waitForConnections(t *testing.T, hostIndex int, tuples ...string) {
	ovstest.WaitUntil(t, "the hypervisor has the connections", func() bool {
		entries := s.hosts[hostIndex].MustRun(t, "ovs-appctl dpctl/dump-conntrack")
		return !slices.ContainsFunc(tuples, func(tuple string) bool { return !strings.Contains(entries, tuple) })
	})
}

func TestPublicAddressThatPassesBetweenAFloatingIPAndAGatewayKeepsNoConnection(t *testing.T) {
	clustertest.RunInParallel(t)
	const address = "198.51.100.10"
	s := newProviderSite(t)
	s.shareNetwork(t)
	blue := newTenant("blue")
	s.applyIntent(t, slices.Concat(blue, newClientGroup())...)
	former, successor := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "blue-1", "10.0.1.10", "blue-open")
	s.putFloatingIP(t, address, former)
	formerEnd, successorEnd := former.openFloatingEndpoint(t, address, 5000), successor.openFloatingEndpoint(t, address, 5000)
	clientEnds := map[string]*endpoint{}
	for hostIndex, suffix := range []string{"20", "21"} {
		behindFloatingIP := s.addMachine(t, hostIndex, "red-2", "10.0.2."+suffix, "client")
		s.putFloatingIP(t, "198.51.100."+suffix, behindFloatingIP)
		clientEnds["floating IP "+suffix] = behindFloatingIP.openFloatingEndpoint(t, "198.51.100."+suffix, 5000)
		direct := s.addMachine(t, hostIndex, "public", "198.51.100.1"+suffix, "client")
		clientEnds["provider port 1"+suffix] = direct.openEndpoint(t, direct.ip, 5000)
	}
	for _, clientEnd := range clientEnds {
		for range 2 { // The second exchange has the owner in its entry.
			clientEnd.requireExchange(t, formerEnd)
		}
	}

	getRouter(blue).Gateway = &holdfastv1.Gateway{Network: "public", Ips: []string{address}, Hypervisors: []string{"hv-0"}}
	s.applyIntent(t, intenttest.Delete(intent.KindFloatingIP, address), intenttest.Put(getRouter(blue)))
	successor.waitForPing(t, s.outside)
	s.purgeCachedFlows(t)
	for name, clientEnd := range clientEnds {
		t.Run(name, func(t *testing.T) { require.False(t, successorEnd.canReach(t, clientEnd, silenceDuration)) })
	}

	// Those datagrams have opened the gateway's connections, so the clients can open theirs.
	for _, clientEnd := range clientEnds {
		for range 2 {
			clientEnd.requireExchange(t, successorEnd)
		}
	}
	red := newTenant("red")
	getRouter(red).Gateway, getRouter(blue).Gateway = &holdfastv1.Gateway{Network: "public", Ips: []string{address}, Hypervisors: []string{"hv-1"}}, nil
	s.applyIntent(t, intenttest.Put(getRouter(blue)), intenttest.Put(getRouter(red)))
	former.waitForPing(t, s.outside)
	s.purgeCachedFlows(t)
	for name, clientEnd := range clientEnds {
		t.Run("next gateway and "+name, func(t *testing.T) { require.False(t, formerEnd.canReach(t, clientEnd, silenceDuration)) })
	}
}
