package ovscluster

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// addForeignMachine adds a port of the tenant blue to the network public, which shareNetwork has shared.
func (s *providerSite) addForeignMachine(t *testing.T, hostIndex int, ip, group string) *machine {
	added := s.addMachine(t, hostIndex, "public", ip)
	s.makeForeign(t, added, added.port.Mac, group)
	return added
}

// addPublicClients returns a port of the network's tenant and a foreign one on each host, whose rules admit only egress.
func (s *providerSite) addPublicClients(t *testing.T) (clients []*machine) {
	s.applyIntent(t, append(newClientGroup(), newGroup("blue", "blue-client", &holdfastv1.SecurityRule{Direction: "egress"})...)...)
	for hostIndex := range s.hosts {
		clients = append(clients, s.addMachine(t, hostIndex, "public", fmt.Sprint("198.51.100.2", hostIndex), "client"),
			s.addForeignMachine(t, hostIndex, fmt.Sprint("198.51.100.3", hostIndex), "blue-client"))
	}
	return clients
}

func TestSwitchHasNoFlowForARemotePublicAddress(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.shareNetwork(t)
	own, foreign := s.addMachine(t, 0, "public", "198.51.100.20", "red-open"), s.addForeignMachine(t, 0, "198.51.100.30", "blue-open")
	listFlows := func() string {
		return s.hosts[0].MustRun(t, "ovs-ofctl -O OpenFlow14 --no-stats --sort dump-flows br-int")
	}
	before := listFlows()
	remote := s.addForeignMachine(t, 1, "198.51.100.31", "blue-open")
	floating := s.putFloatingIP(t, "198.51.100.10", s.addMachine(t, 1, "blue-1", "10.0.1.10", "blue-open"))
	s.applyIntent(t, intenttest.Put(own.port))
	require.Equal(t, before, listFlows())
	for _, local := range []*machine{own, foreign} {
		local.requireConnection(t, floating, 80)
		local.requireConnection(t, remote, 80)
		remote.requireConnection(t, local, 80)
	}
	s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
}

func TestConnectionOfAProviderPortEndsWithThePublicOwner(t *testing.T) {
	clustertest.RunInParallel(t)
	testConnectionOfAProviderPortEndsWithThePublicOwner(t, intent.FeatureVersion5)
}

func TestConnectionOfAProviderPortKeepsThePublicOwnerAcrossTheRaise(t *testing.T) {
	clustertest.RunInParallel(t)
	testConnectionOfAProviderPortEndsWithThePublicOwner(t, intent.FeatureVersion4)
}

func testConnectionOfAProviderPortEndsWithThePublicOwner(t *testing.T, openingVersion uint32) {
	s := newProviderSiteWithOptions(t, cluster.Options{FeatureVersion: openingVersion})
	s.shareNetwork(t)
	private, foreign := s.addMachine(t, 0, "blue-1", "10.0.1.10", "blue-open"), s.addForeignMachine(t, 0, "198.51.100.11", "blue-open")
	servers := []*machine{s.putFloatingIP(t, "198.51.100.10", private), foreign}
	serverEnds := []*endpoint{private.openFloatingEndpoint(t, "198.51.100.10", 5000), foreign.openEndpoint(t, foreign.ip, 5000)}
	var clientEnds []*endpoint
	var exchanges []func() error
	for _, client := range s.addPublicClients(t) {
		clientEnd := client.openEndpoint(t, client.ip, 5000)
		for index, serverEnd := range serverEnds {
			clientEnd.requireExchange(t, serverEnd)
			connection := client.requireConnection(t, servers[index], 80)
			exchanges = append(exchanges, func() error { return exchangeData(connection, 1<<16, deliveryTimeout) })
		}
		clientEnds = append(clientEnds, clientEnd)
	}
	if openingVersion < intent.FeatureVersion5 {
		s.waitForCommand(t, 0, "raised", "feature-version raise 5")
		s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
	}
	requireReplies := func(isExpected bool) {
		s.purgeCachedFlows(t)
		timeout := silenceDuration
		if isExpected {
			timeout = deliveryTimeout
		}
		for _, clientEnd := range clientEnds {
			for _, serverEnd := range serverEnds {
				require.Equal(t, isExpected, serverEnd.canReach(t, clientEnd, timeout), "from %s to %s", serverEnd.address, clientEnd.address)
			}
		}
	}
	requireReplies(true)
	for _, exchange := range exchanges {
		require.NoError(t, exchange())
	}

	successor := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
	s.putFloatingIP(t, "198.51.100.10", successor)
	serverEnds[0] = successor.openFloatingEndpoint(t, "198.51.100.10", 5000)
	s.recreatePort(t, foreign, "blue-open")
	requireReplies(false)
	for _, clientEnd := range clientEnds {
		for _, serverEnd := range serverEnds {
			clientEnd.requireExchange(t, serverEnd)
		}
	}

	s.applyIntent(t, intenttest.Delete(intent.KindFloatingIP, "198.51.100.10"))
	s.outside.MustRun(t, "ip address add 198.51.100.10/32 dev eth0")
	serverEnds = []*endpoint{s.outside.openEndpoint(t, serverEnds[0].address.Addr(), 5000)}
	clientEnds = clientEnds[len(clientEnds)-2:]
	requireReplies(false)
}

// The entry of the server, whose rules admit no egress, was opened while its switch had the owner of the client.
func TestInboundConnectionSurvivesTheMoveOfAForeignPeer(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.shareNetwork(t)
	s.applyIntent(t, newGroup("red", "server", &holdfastv1.SecurityRule{Direction: "ingress"})...)
	server, client := s.addMachine(t, 0, "public", "198.51.100.20", "server"), s.addMobileMachine(t, "public", "198.51.100.30", "red-open")
	s.makeForeign(t, client, client.port.Mac, "blue-open")
	serverEnd, clientEnd := server.openEndpoint(t, server.ip, 5000), client.openEndpoint(t, client.ip, 5000)
	clientEnd.requireExchange(t, serverEnd)
	client.switchHypervisor(t)
	client.port.Hypervisor = "hv-1"
	s.applyIntent(t, intenttest.Put(client.port))
	s.purgeCachedFlows(t)
	require.True(t, serverEnd.canReach(t, clientEnd, deliveryTimeout))
	clientEnd.requireExchange(t, serverEnd)
}

// Otherwise a physical switch would forget the port's MAC, and flood the other direction.
func TestEstablishedTCPOfAForeignPortHasItsOwnMAC(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.shareNetwork(t)
	client, server := s.addForeignMachine(t, 0, "198.51.100.30", "blue-open"), s.addForeignMachine(t, 1, "198.51.100.31", "blue-open")
	connection := client.requireConnection(t, server, 80)
	require.Contains(t, s.outside.MustRun(t, "bridge fdb show"), "0e:4b:64:1f")
	s.outside.MustRun(t, "ip link set eth0 type bridge fdb_flush")
	require.NoError(t, exchangeData(connection, 1000, deliveryTimeout))
	entries := s.outside.MustRun(t, "bridge fdb show")
	require.True(t, strings.Contains(entries, "0e:49:c6:33:64:1f dev host1") && !strings.Contains(entries, "0e:4b"), entries)
}

func TestPublicAddressIsNoMemberOfAnotherProviderNetwork(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.shareNetwork(t)
	s.applyIntent(t, append(newGroup("red", "members", &holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: "members"}), intenttest.Put(&holdfastv1.Network{
		Id: "tagged", Tenant: "red", Cidrs: []string{"198.51.100.0/24", "203.0.113.0/24"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical", Vlan: 100},
	}), intenttest.Put(newPort("tagged", remoteAddress, "", "members")))...)
	receiver := s.addMachine(t, 0, "public", "198.51.100.20", "members")
	require.True(t, s.addMachine(t, 1, "public", "198.51.100.21", "members", "red-open").canSendDatagram(t, netip.MustParseAddr("198.51.100.21"), receiver, deliveryTimeout))
	require.True(t, s.outside.canSendDatagram(t, remoteAddress, receiver, deliveryTimeout), "a member behind the gateway")
	for hostIndex, ip := range []string{"198.51.100.30", "198.51.100.31"} {
		foreign := s.addForeignMachine(t, hostIndex, ip, "blue-open")
		s.applyIntent(t, intenttest.Put(newPort("tagged", foreign.ip, "", "members")))
		require.False(t, foreign.canSendDatagram(t, foreign.ip, receiver, 2*silenceDuration), "another tenant's port on hypervisor %d", hostIndex)
	}

	s.applyIntent(t, newGroup("blue", "blue-members", &holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: "blue-members"}, &holdfastv1.SecurityRule{Direction: "egress", RemoteGroup: "blue-members"})...)
	member := s.addForeignMachine(t, 0, "198.51.100.40", "blue-members")
	for hostIndex, ip := range []string{"198.51.100.41", "198.51.100.42"} {
		member.requireConnection(t, s.addForeignMachine(t, hostIndex, ip, "blue-members"), 80)
	}
}

func TestNextOwnerInheritsNoConnectionThroughTheGuestsOwnMAC(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.shareNetwork(t)
	s.applyIntent(t, newGroup("blue", "blue-client", &holdfastv1.SecurityRule{Direction: "egress"})...)
	server, client := s.addForeignMachine(t, 0, "198.51.100.30", "blue-open"), s.addForeignMachine(t, 1, "198.51.100.31", "blue-client")
	serverEnd, clientEnd := server.openEndpoint(t, server.ip, 5000), client.openEndpoint(t, client.ip, 5000)
	clientEnd.requireExchange(t, serverEnd)
	s.recreatePort(t, server, "blue-open")
	server.MustRun(t, "ip neighbor replace %s lladdr %s dev eth0 nud permanent", client.ip, client.port.Mac)
	require.False(t, serverEnd.canReach(t, clientEnd, 2*silenceDuration), "the next owner's reply has passed")
	clientEnd.requireExchange(t, serverEnd)
	client.requireConnection(t, server, 80)
}
