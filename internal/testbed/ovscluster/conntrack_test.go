package ovscluster

import (
	"fmt"
	"net"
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
)

// endpoint is a UDP socket on a fixed port, so that two endpoints always use the same 5-tuple.
type endpoint struct {
	*net.UDPConn
	address netip.AddrPort
}

func (m *machine) openEndpoint(t *testing.T, ip netip.Addr, port uint16) *endpoint {
	e := &endpoint{address: netip.AddrPortFrom(ip, port)}
	require.NoError(t, m.Enter(func() (err error) {
		e.UDPConn, err = net.ListenUDP(selectFamily("udp", ip), net.UDPAddrFromAddrPort(e.address))
		return err
	}))
	t.Cleanup(func() { _ = e.Close() })
	return e
}

// canReach sends a datagram every 20 ms until one arrives or timeout ends.
func (e *endpoint) canReach(t *testing.T, receiver *endpoint, timeout time.Duration) bool {
	payload, received := time.Now().String(), make([]byte, 100)
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		_, err := e.WriteToUDPAddrPort([]byte(payload), receiver.address)
		require.NoError(t, err)
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
		for length := 0; err == nil; {
			if length, err = receiver.Read(received); string(received[:max(length, 0)]) == payload {
				return true
			}
		}
	}
	return false
}

func (e *endpoint) requireExchange(t *testing.T, peer *endpoint) {
	t.Helper()
	require.True(t, e.canReach(t, peer, deliveryTimeout), "from %s to %s", e.address, peer.address)
	require.True(t, peer.canReach(t, e, deliveryTimeout), "the reply from %s to %s", peer.address, e.address)
}

// countConnections returns the number of conntrack entries on a host that ip opened.
func (s *site) countConnections(t *testing.T, hostIndex int, ip netip.Addr) int {
	return strings.Count(s.hosts[hostIndex].MustRun(t, "ovs-appctl dpctl/dump-conntrack"), fmt.Sprintf("orig=(src=%s,", ip))
}

// recreatePort deletes the port of m and creates one with the same ID and addresses.
func (s *site) recreatePort(t *testing.T, m *machine, groups ...string) {
	s.applyIntent(t, intenttest.Delete(intent.KindPort, m.port.Id))
	m.port.SecurityGroups = groups
	s.applyIntent(t, intenttest.Put(m.port))
}

func TestConnectionsEndWithTheirOwners(t *testing.T) {
	t.Parallel()
	testConnectionsEndWithTheirOwners(t)
}

func testConnectionsEndWithTheirOwners(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, slices.Concat(newTenant("red"), newTenant("blue"),
		newGroup("red", "red-clients", &holdfastv1.SecurityRule{Direction: "egress"}),
		newGroup("blue", "blue-clients", &holdfastv1.SecurityRule{Direction: "egress"}),
		newGroup("red", "servers", &holdfastv1.SecurityRule{Direction: "egress"},
			&holdfastv1.SecurityRule{Direction: "ingress", RemoteGroup: "red-clients"}))...)
	redPeer, bluePeer := s.addMachine(t, 1, "red-1", "10.0.1.9", "red-open"), s.addMachine(t, 1, "blue-1", "10.0.1.9", "blue-open")
	redEndpoint, blueEndpoint := redPeer.openEndpoint(t, redPeer.ip, 5060), bluePeer.openEndpoint(t, bluePeer.ip, 5060)

	for index, name := range []string{"PortChangesTenant", "PortChangesTenantWhileAgentIsDown"} {
		t.Run(name, func(t *testing.T) {
			client := s.addMachine(t, 0, "red-1", fmt.Sprint("10.0.1.", 10+index), "red-clients")
			clientEndpoint := client.openEndpoint(t, client.ip, 5060)
			clientEndpoint.requireExchange(t, redEndpoint)
			client.port.Network, client.port.SecurityGroups = "blue-1", []string{"blue-clients"}
			if index == 1 {
				s.Agents[0].Kill()
				_, err := s.Commit(s.ctx, intenttest.Put(client.port))
				require.NoError(t, err)
				require.NoError(t, s.Agents[0].Start())
			}
			s.applyIntent(t, intenttest.Put(client.port))
			require.False(t, blueEndpoint.canReach(t, clientEndpoint, silenceDuration), "the port has no ingress rule")
			clientEndpoint.requireExchange(t, blueEndpoint)
		})
	}
	t.Run("FreedZoneIsFlushed", func(t *testing.T) {
		client := s.addMachine(t, 0, "red-1", "10.0.1.12", "red-clients")
		client.requireConnection(t, redPeer, 80)
		require.Equal(t, 1, s.countConnections(t, 0, client.ip))
		s.applyIntent(t, intenttest.Delete(intent.KindPort, client.port.Id))
		ovstest.WaitUntil(t, "the zone is empty", func() bool { return s.countConnections(t, 0, client.ip) == 0 })
	})
	t.Run("FormerOwnerDoesNotBlock", func(t *testing.T) {
		server, member := s.addMachine(t, 0, "red-1", "10.0.1.13", "servers"), s.addMachine(t, 1, "red-2", "10.0.2.13", "red-clients")
		serverEndpoint, memberEndpoint := server.openEndpoint(t, server.ip, 5060), member.openEndpoint(t, member.ip, 5060)
		memberEndpoint.requireExchange(t, serverEndpoint)
		s.recreatePort(t, member, "red-open")
		require.False(t, memberEndpoint.canReach(t, serverEndpoint, silenceDuration), "the new port is no member")
		serverEndpoint.requireExchange(t, memberEndpoint)
	})
	t.Run("FormerOwnerDoesNotAdmit", func(t *testing.T) {
		client, server := s.addMachine(t, 0, "red-1", "10.0.1.14", "red-clients"), s.addMachine(t, 1, "red-2", "10.0.2.14", "red-open")
		clientEndpoint, serverEndpoint := client.openEndpoint(t, client.ip, 5060), server.openEndpoint(t, server.ip, 5060)
		clientEndpoint.requireExchange(t, serverEndpoint)
		s.recreatePort(t, server, "red-open")
		require.False(t, serverEndpoint.canReach(t, clientEndpoint, silenceDuration), "the client has not contacted the new port")
		clientEndpoint.requireExchange(t, serverEndpoint)
	})
}

// keepSending sends empty datagrams to receiver until the test ends.
func (e *endpoint) keepSending(t *testing.T, receiver *endpoint) {
	go func() {
		for ticks := time.Tick(2 * time.Millisecond); t.Context().Err() == nil; <-ticks {
			_, _ = e.WriteToUDPAddrPort(nil, receiver.address) // canReach reports a failure.
		}
	}()
}

// The narrow megaflow of a stream survives a wider rule, and then overlaps with
// the wide megaflow of another stream. Open vSwitch 3.1.0 modifies the one whose
// mask is older twice, and the other one never.
func TestDeletedRuleStopsStreamWithOverlappingMegaflows(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	rule := &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "udp", PortMin: 1000, PortMax: 1000}
	s.applyIntent(t, slices.Concat(newTenant("red"), newGroup("red", "servers", rule),
		newGroup("red", "all-udp", &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "udp"}))...)
	client, server := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "servers")
	other := s.addMachine(t, 0, "red-1", "10.0.1.12", "all-udp")
	sender := client.openEndpoint(t, client.ip, 999)
	startStream := func(m *machine, port uint16) *endpoint {
		receiver := m.openEndpoint(t, m.ip, port)
		sender.keepSending(t, receiver)
		require.True(t, sender.canReach(t, receiver, deliveryTimeout))
		time.Sleep(silenceDuration) // The exact-match cache takes one of 100 packets.
		return receiver
	}
	startStream(other, 1000) // It creates the wide mask first.
	narrow := startStream(server, 1000)
	rule.PortMin, rule.PortMax = 0, 0
	s.applyIntent(t, intenttest.Put(rule))
	wide := startStream(server, 2000)

	s.applyIntent(t, intenttest.Delete(intent.KindSecurityRule, rule.Id))
	start := time.Now()
	for _, receiver := range []*endpoint{narrow, wide} {
		for sender.canReach(t, receiver, silenceDuration) {
			require.Less(t, time.Since(start), 15*time.Second, "port %d still receives", receiver.address.Port())
			time.Sleep(50 * time.Millisecond)
		}
	}
	t.Logf("both ports were silent after %s", time.Since(start)-2*silenceDuration)
}
