package ovscluster

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// openBugTimeout is how long a test waits for something that an open bug prevents.
const openBugTimeout = 6 * silenceDuration

// newFixedGatewaySite has the only candidate hv-0, so no stall moves its gateway. guest is on hv-1, and reaches the outside.
func newFixedGatewaySite(t *testing.T, isSNATDisabled bool) (s *gatewaySite, guest *machine) {
	s = &gatewaySite{providerSite: newProviderSite(t), router: getRouter(newTenant("red"))}
	s.remote = s.outside.at(remoteAddress.String())
	s.router.Gateway = &holdfastv1.Gateway{Network: "public", Ips: []string{gatewayIP.String()}, Hypervisors: []string{"hv-0"}, SnatDisabled: isSNATDisabled}
	s.applyIntent(t, intenttest.Put(s.router))
	s.outside.MustRun(t, "ip route add 10.0.0.0/8 via %s", gatewayIP)
	guest = s.addMachine(t, 1, "red-1", "10.0.1.10", "red-open")
	guest.waitForPing(t, s.remote)
	return s, guest
}

func newPublicNetwork(nextHop string) *holdfastv1.Network {
	return &holdfastv1.Network{
		Id: "public", Tenant: "red", Cidrs: []string{"198.51.100.0/24"}, Dhcp: &holdfastv1.DHCP{Gateway: nextHop}, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"},
	}
}

func (m *machine) setIPv4Option(t *testing.T, name, value string) {
	require.NoError(t, m.Enter(func() error { return os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0) }))
}

// pollCondition reports whether isMet holds within openBugTimeout.
func pollCondition(isMet func() bool) bool {
	for deadline := time.Now().Add(openBugTimeout); time.Now().Before(deadline); time.Sleep(silenceDuration / 2) {
		if isMet() {
			return true
		}
	}
	return false
}

// A stall of the machine can move the gateway before the agent is killed.
func TestFormerHolderWithoutAnAgentReleasesTheGateway(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "hv-0 still holds the gateway beside hv-1", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newGatewaySite(t, 2)
		s.Agents[0].Kill()
		require.NoError(t, syscall.Kill(s.hosts[0].GetSwitchPID(), syscall.SIGSTOP))
		s.waitForHeldCount(t, 1, 1)
		require.NoError(t, syscall.Kill(s.hosts[0].GetSwitchPID(), syscall.SIGCONT))
		require.True(t, pollCondition(func() bool { return s.countHeld(t, 0) == 0 }), "hv-0 still holds the gateway beside hv-1")
	})
}

// A stall of the machine can move the gateway too.
func TestGatewayLeavesAHolderWhoseUplinkIsDeleted(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "the gateway has stayed without an uplink", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newGatewaySite(t, 2)
		s.hosts[0].MustRun(t, "ovs-vsctl del-port br-ex uplink")
		require.True(t, pollCondition(func() bool { return s.countHeld(t, 1) == 1 }), "the gateway has stayed without an uplink")
	})
}

func TestRoutedGatewayUsesTheNextHopOfItsSubnet(t *testing.T) {
	knownbug.ExpectFailure(t, "the gateway has lost its next hop", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s, guest := newFixedGatewaySite(t, true)
		public := newPublicNetwork(s.outside.ip.String())
		public.Subnets = []*holdfastv1.Subnet{{Cidr: public.Cidrs[0], Dhcp: public.Dhcp}}
		s.applyIntent(t, intenttest.Put(public))
		guest.waitForPing(t, s.outside)
		require.True(t, guest.canSendDatagram(t, guest.ip, s.remote, openBugTimeout), "the gateway has lost its next hop")
	})
}

func TestGuestWithAFloatingIPAcceptsConnectionsAtItsRoutedAddress(t *testing.T) {
	knownbug.ExpectFailure(t, "the routed address accepts no connection", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s, guest := newFixedGatewaySite(t, true)
		s.outside.requireConnection(t, guest, 80)
		s.outside.requireConnection(t, s.putFloatingIP(t, "198.51.100.10", guest), 80)
		connection, err := s.outside.dialTCP(guest.ip, 81, openBugTimeout)
		require.NoError(t, err, "the routed address accepts no connection")
		require.NoError(t, connection.Close())
	})
}

func TestRoutedGatewayPassesTheICMPErrorOfAGuestThatRoutes(t *testing.T) {
	knownbug.ExpectFailure(t, "the error has not reached the outside's socket", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s, guest := newFixedGatewaySite(t, true)
		const routedCIDR = "10.9.0.0/24"
		guest.port.AllowedAddressPairs = []*holdfastv1.AddressPair{{Cidr: routedCIDR}}
		s.router.Routes = []*holdfastv1.Route{{Destination: routedCIDR, NextHop: guest.ip.String()}}
		s.applyIntent(t, intenttest.Put(guest.port), intenttest.Put(s.router))
		guest.setIPv4Option(t, "ip_forward", "1")
		guest.MustRun(t, "ip route add prohibit %s", routedCIDR)
		guest.MustRun(t, "ip address add 10.9.0.1/32 dev lo")
		s.outside.waitForPing(t, guest.at("10.9.0.1"))
		receivesError := func(sender *machine) bool {
			_, err := sender.dialTCP(netip.MustParseAddr("10.9.0.2"), 80, openBugTimeout)
			return errors.Is(err, syscall.EHOSTUNREACH)
		}
		peer := s.addMachine(t, 0, "red-2", "10.0.2.10", "red-open")
		ovstest.WaitUntil(t, "a port of the router receives the error", func() bool { return receivesError(peer) })
		require.True(t, receivesError(s.outside), "the error has not reached the outside's socket")
	})
}

func TestGatewayResolvesANextHopByProxyARP(t *testing.T) {
	knownbug.ExpectFailure(t, "the gateway has not resolved the next hop", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s, guest := newFixedGatewaySite(t, false)
		const nextHop = "198.51.100.254"
		for name, value := range map[string]string{"ip_forward": "1", "conf/eth0/proxy_arp": "1", "neigh/eth0/proxy_delay": "0"} {
			s.outside.setIPv4Option(t, name, value)
		}
		s.outside.MustRun(t, "ip route add %s/32 dev lo", nextHop)
		s.applyIntent(t, intenttest.Put(newPublicNetwork(nextHop)))
		floating := s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
		s.putFloatingIP(t, "198.51.100.10", floating)
		floating.waitForPing(t, s.remote)
		require.True(t, pollCondition(func() bool { return guest.canPing(s.remote, "") }), "the gateway has not resolved the next hop")
	})
}

// The first guest's entry expires after 30 s, which a stall of the machine can exceed.
func TestSourceNATPassesTwoPingsWithOneIdentifier(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "the second guest gets no reply", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s, first := newFixedGatewaySite(t, false)
		second := s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
		second.waitForPing(t, s.remote)
		ovstest.WaitUntil(t, "the first guest gets a reply", func() bool { return first.canPing(s.remote, "-e 1") })
		require.True(t, pollCondition(func() bool { return second.canPing(s.remote, "-e 1") }), "the second guest gets no reply")
	})
}

func TestGatewayReportsFragmentsAboveTheNextMTU(t *testing.T) {
	knownbug.ExpectFailure(t, "no fragmented datagram has arrived", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newProviderSite(t)
		upstream, remote := s.addProviderIPv6(t, "")
		public, router := newPublicIPv6Network(""), newDualStackRouter()
		public.Mtu = 1300
		router.Gateway = &holdfastv1.Gateway{Network: "public", Ips: []string{gatewayIP.String(), getIPv6(gatewayIP).String()}, Hypervisors: []string{"hv-0"}}
		s.applyIntent(t, intenttest.Put(public), intenttest.Put(router))
		upstream.MustRun(t, "ip route add 2001:db8::/46 via %s", getIPv6(gatewayIP))
		guest := s.addIPv6Machine(t, 1, "red-1", "10.0.1.10", "open6")
		guest.waitForPing(t, remote)
		sender, receiver, datagram := guest.listenUDP(t, guest.ip), remote.listenUDP(t, remote.ip), make([]byte, 3000)
		require.True(t, pollCondition(func() bool {
			_, err := sender.WriteTo(datagram, receiver.LocalAddr())
			require.NoError(t, err)
			require.NoError(t, receiver.SetReadDeadline(time.Now().Add(silenceDuration)))
			_, err = receiver.Read(datagram)
			return err == nil
		}), "no fragmented datagram has arrived")
	})
}

func TestTraceOfAPingToARemoteGatewayIsAnswered(t *testing.T) {
	knownbug.ExpectFailure(t, "the trace drops a packet that arrives: Dropped on hv-0 in table", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s, guest := newFixedGatewaySite(t, false)
		guest.waitForPing(t, s.outside.at(gatewayIP.String()))
		s.requireTracedDelivery(t, guest, gatewayIP.String())
	})
}

func TestProviderPortOnTheHolderSendsFragmentsToAGuestWithASmallerMTU(t *testing.T) {
	knownbug.ExpectFailure(t, "no fragmented reply has arrived", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s, guest := newFixedGatewaySite(t, false)
		s.applyIntent(t, intenttest.Put(&holdfastv1.Network{Id: "red-1", Tenant: "red", Cidrs: []string{"10.0.1.0/24"}, Mtu: 1300}))
		// newReplyCheck returns a function that has a port on hostIndex answer one datagram of guest with three fragments.
		newReplyCheck := func(hostIndex int, address string) func() bool {
			provider := s.addMachine(t, hostIndex, "public", address, "red-open")
			guest.waitForPing(t, provider)
			server, reply := provider.listenUDP(t, provider.ip), make([]byte, 3000)
			client, source := s.openUDPPair(t, guest, uint16(4000+hostIndex), server)
			return func() bool {
				_, err := server.WriteToUDPAddrPort(reply, source)
				require.NoError(t, err)
				require.NoError(t, client.SetReadDeadline(time.Now().Add(silenceDuration)))
				_, err = client.Read(reply)
				return err == nil
			}
		}
		ovstest.WaitUntil(t, "the reply of a port on another hypervisor arrives", newReplyCheck(1, "198.51.100.21"))
		require.True(t, pollCondition(newReplyCheck(0, "198.51.100.20")), "no fragmented reply has arrived")
	})
}

// countClosedConnections connects from every tenth source port at once, and counts the connections that server has closed within timeout.
func (m *machine) countClosedConnections(server net.Addr, firstPort, count int, timeout time.Duration) int {
	var closedCount atomic.Int32
	var clients sync.WaitGroup
	for index := range count {
		clients.Go(func() {
			_ = m.Enter(func() error { // A failure shows in the count.
				connection, err := (&net.Dialer{LocalAddr: &net.TCPAddr{Port: firstPort + 10*index}, Timeout: timeout}).Dial("tcp4", server.String())
				if err != nil {
					return err
				}
				defer connection.Close()
				_ = connection.SetDeadline(time.Now().Add(timeout))
				if _, err = io.ReadAll(connection); err == nil {
					closedCount.Add(1)
				}
				return err
			})
		})
	}
	clients.Wait()
	return int(closedCount.Load())
}

// The server answers a SYN with the former connection's ACK if the random sequence number is lower.
func TestSourceNATReusesAPortNumberInTimeWait(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "connections from reused port numbers have stalled", func(t *testing.T) {
		clustertest.RunInParallel(t)
		const connectionCount = 20
		s, first := newFixedGatewaySite(t, false)
		second := s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
		second.waitForPing(t, s.remote)
		s.outside.setIPv4Option(t, "tcp_timestamps", "0")
		var listener net.Listener
		require.NoError(t, s.outside.Enter(func() (err error) {
			listener, err = net.Listen("tcp4", netip.AddrPortFrom(remoteAddress, 5000).String())
			return err
		}))
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				_ = connection.Close()
			}
		}()
		require.Equal(t, connectionCount, first.countClosedConnections(listener.Addr(), 40000, connectionCount, deliveryTimeout))
		time.Sleep(silenceDuration)                               // The last FINs reach the server.
		s.hosts[0].MustRun(t, "ovs-appctl dpctl/flush-conntrack") // It stands for the expiry of the entries, which precedes that of TIME_WAIT.
		require.Equal(t, connectionCount, second.countClosedConnections(listener.Addr(), 40005, connectionCount, deliveryTimeout))
		require.Equal(t, connectionCount, second.countClosedConnections(listener.Addr(), 40000, connectionCount, 2*openBugTimeout), "connections from reused port numbers have stalled")
	})
}
