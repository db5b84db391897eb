package ovscluster

import (
	"errors"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func newClientGroup() []*holdfastv1.Operation {
	return newGroup("red", "client", &holdfastv1.SecurityRule{Direction: "egress"})
}

// openFloatingEndpoint returns an endpoint of m that others reach at floatingIP.
func (m *machine) openFloatingEndpoint(t *testing.T, floatingIP string, port uint16) *endpoint {
	opened := m.openEndpoint(t, m.ip, port)
	opened.address = netip.AddrPortFrom(netip.MustParseAddr(floatingIP), port)
	return opened
}

func (s *site) purgeCachedFlows(t *testing.T) {
	for _, host := range s.hosts {
		host.MustRun(t, "ovs-appctl revalidator/purge")
	}
}

// requireErrorAfterAReply checks that an ICMP error passes a connection of m, at floatingIP, that has stored the owner of server.
func (m *machine) requireErrorAfterAReply(t *testing.T, server *machine, floatingIP netip.Addr) {
	serverEnd := server.openEndpoint(t, server.ip, 6000)
	var socket *net.UDPConn
	require.NoError(t, m.Enter(func() (err error) {
		socket, err = net.DialUDP("udp4", &net.UDPAddr{Port: 6000}, net.UDPAddrFromAddrPort(serverEnd.address))
		return err
	}))
	defer socket.Close()
	_, err := socket.Write([]byte{0})
	require.NoError(t, err)
	require.True(t, serverEnd.canReach(t, &endpoint{UDPConn: socket, address: netip.AddrPortFrom(floatingIP, 6000)}, deliveryTimeout))
	require.NoError(t, serverEnd.Close())
	// The socket may still hold a repeated reply.
	ovstest.WaitUntil(t, "the error arrives", func() bool { return errors.Is(exchangeData(socket, 1, silenceDuration), syscall.ECONNREFUSED) })
}

func TestConnectionOfAFloatingIPEndsWithTheOtherOwner(t *testing.T) {
	clustertest.RunInParallel(t)
	testConnectionOfAFloatingIPEndsWithTheOtherOwner(t)
}

func testConnectionOfAFloatingIPEndsWithTheOtherOwner(t *testing.T) {
	s := newProviderSite(t)
	s.applyIntent(t, append(newTenant("blue"), newClientGroup()...)...)
	former, successor := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "blue-1", "10.0.1.10", "blue-open")
	server := s.addMachine(t, 0, "public", "198.51.100.11", "red-open")
	s.putFloatingIP(t, "198.51.100.10", former)
	formerEnd, successorEnd := former.openFloatingEndpoint(t, "198.51.100.10", 5000), successor.openFloatingEndpoint(t, "198.51.100.10", 5000)
	serverEnd := server.openEndpoint(t, server.ip, 5000)
	var clientEnds []*endpoint
	for hostIndex, suffix := range []string{"20", "21"} {
		client := s.addMachine(t, hostIndex, "red-2", "10.0.2."+suffix, "client")
		clientEnd := client.openFloatingEndpoint(t, s.putFloatingIP(t, "198.51.100."+suffix, client).ip.String(), 5000)
		for range 2 { // The second exchange has the owner in its entry.
			clientEnd.requireExchange(t, formerEnd)
			clientEnd.requireExchange(t, serverEnd)
		}
		require.NoError(t, exchangeData(client.requireConnection(t, server, 80), 1<<16, deliveryTimeout))
		client.requireErrorAfterAReply(t, server, clientEnd.address.Addr())
		clientEnds = append(clientEnds, clientEnd)
	}

	s.putFloatingIP(t, "198.51.100.10", successor)
	s.purgeCachedFlows(t)
	for hostIndex, clientEnd := range clientEnds {
		require.False(t, successorEnd.canReach(t, clientEnd, silenceDuration), "the floating IP's next port has inherited a connection of hypervisor %d", hostIndex)
		require.True(t, serverEnd.canReach(t, clientEnd, deliveryTimeout))
	}
	s.recreatePort(t, server, "red-open")
	s.purgeCachedFlows(t)
	for hostIndex, clientEnd := range clientEnds {
		require.False(t, serverEnd.canReach(t, clientEnd, silenceDuration), "the new provider port has inherited a connection of hypervisor %d", hostIndex)
		clientEnd.requireExchange(t, serverEnd)
		clientEnd.requireExchange(t, successorEnd)
	}

	s.applyIntent(t, intenttest.Delete(intent.KindFloatingIP, "198.51.100.10"))
	s.outside.MustRun(t, "ip address add 198.51.100.10/32 dev eth0")
	require.False(t, s.outside.openEndpoint(t, successorEnd.address.Addr(), 5000).canReach(t, clientEnds[1], silenceDuration), "a physical machine has inherited the connection")
}

func TestOwnerOfAFloatingIPsPeerSurvivesTheRaiseAndAMigration(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSiteWithOptions(t, cluster.Options{FeatureVersion: intent.FeatureVersion4})
	s.applyIntent(t, newClientGroup()...)
	client, server := s.addMobileMachine(t, "red-1", "10.0.1.10", "client"), s.addMachine(t, 0, "public", "198.51.100.11", "red-open")
	s.putFloatingIP(t, "198.51.100.20", client)
	activeEnd, idleEnd, serverEnd := client.openFloatingEndpoint(t, "198.51.100.20", 5000), client.openFloatingEndpoint(t, "198.51.100.20", 5001), server.openEndpoint(t, server.ip, 5000)
	activeEnd.requireExchange(t, serverEnd)
	idleEnd.requireExchange(t, serverEnd)
	connection := client.requireConnection(t, server, 80)

	s.waitForCommand(t, 0, "raised", "feature-version raise 5")
	s.applyIntent(t, intenttest.Put(client.port), intenttest.Put(server.port))
	require.True(t, serverEnd.canReach(t, activeEnd, deliveryTimeout), "after the raise")
	require.True(t, serverEnd.canReach(t, idleEnd, deliveryTimeout), "after the raise")
	require.NoError(t, exchangeData(connection, 1000, deliveryTimeout))

	client.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(client.port))
	ovstest.WaitUntil(t, "the target has the connections", func() bool {
		entries := s.hosts[1].MustRun(t, "ovs-appctl dpctl/dump-conntrack")
		return strings.Contains(entries, "ESTABLISHED") && strings.Contains(entries, "sport=5000,dport=5000") && strings.Contains(entries, "sport=5001")
	})
	client.switchHypervisor(t)
	require.True(t, serverEnd.canReach(t, activeEnd, deliveryTimeout), "as a copy through the tunnel")
	client.port.Hypervisor, client.port.MigrationTarget = "hv-1", ""
	s.applyIntent(t, intenttest.Put(client.port))
	require.True(t, serverEnd.canReach(t, activeEnd, deliveryTimeout), "after the migration")
	require.NoError(t, exchangeData(connection, 1000, deliveryTimeout))

	s.recreatePort(t, server, "red-open")
	s.purgeCachedFlows(t)
	require.False(t, serverEnd.canReach(t, idleEnd, silenceDuration), "the transfer has lost the owner")
}
