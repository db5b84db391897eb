package ovscluster

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

var gatewayIP = netip.MustParseAddr("198.51.100.5")

// gatewaySite is a providerSite whose router "red" has a gateway. remote is the outside machine beyond the provider network.
type gatewaySite struct {
	*providerSite
	router *holdfastv1.Router
	remote *machine
}

// newGatewaySite connects only hv-0 and hv-1 to the physical network.
func newGatewaySite(t *testing.T, hostCount int) *gatewaySite {
	s := &gatewaySite{providerSite: connectProvider(t, newSiteWithHosts(t, cluster.Options{}, hostCount))}
	s.router, s.remote = getRouter(newTenant("red")), &machine{Namespace: s.outside.Namespace, ip: remoteAddress, port: s.outside.port}
	s.router.Gateway = &holdfastv1.Gateway{Network: "public", Ips: []string{gatewayIP.String()}}
	s.createGateway(t)
	return s
}

// createGateway commits s.router with the candidates hv-0 and hv-1, and returns when hv-0 holds the gateway.
func (s *gatewaySite) createGateway(t *testing.T) {
	t.Helper()
	s.router.Gateway.Hypervisors = []string{"hv-0", "hv-1"}
	s.applyIntent(t, intenttest.Put(s.router))
	s.waitForHeldCount(t, 0, 1) // hv-1 may claim a new gateway first, which ends a wait.
	s.moveGateway(t, 0, 1)
}

func getRouter(tenant []*holdfastv1.Operation) *holdfastv1.Router {
	return tenant[len(tenant)-1].GetPut().GetRouter()
}

// moveGateway returns when the first of hostIndexes holds the gateway.
func (s *gatewaySite) moveGateway(t *testing.T, hostIndexes ...int) {
	t.Helper()
	s.router.Gateway.Hypervisors = nil
	for _, index := range hostIndexes {
		s.router.Gateway.Hypervisors = append(s.router.Gateway.Hypervisors, fmt.Sprint("hv-", index))
	}
	version, err := s.Commit(s.ctx, intenttest.Put(s.router))
	require.NoError(t, err)
	request := &holdfastv1.WaitForVersionRequest{Version: version, TimeoutMs: uint32(deliveryTimeout.Milliseconds())}
	var response *connect.Response[holdfastv1.WaitForVersionResponse]
	ovstest.WaitUntil(t, "the cluster is available", func() bool {
		response, err = s.Client.Intent().WaitForVersion(s.ctx, connect.NewRequest(request))
		return connect.CodeOf(err) != connect.CodeUnavailable
	})
	require.NoError(t, err)
	require.True(t, response.Msg.Reached, response.Msg)
	require.Equal(t, 1, s.countHeld(t, hostIndexes[0]), "the wait has ended before the handover")
	s.applyIntent(t, intenttest.Put(s.router)) // It waits for the datapaths.
}

func (s *gatewaySite) countHeld(t *testing.T, hostIndex int) int {
	return strings.Count(s.hosts[hostIndex].MustRun(t, "ovs-ofctl -O OpenFlow14 --no-stats dump-flows br-int table=42"), "set_field:0x1->reg4")
}

func (s *gatewaySite) waitForHeldCount(t *testing.T, hostIndex, count int) {
	t.Helper()
	for {
		start, actual := time.Now(), s.countHeld(t, hostIndex)
		if actual == count {
			return
		}
		// The dumps take at most a fifth of the thread that answers the peers' probes.
		require.NoError(t, wait.Sleep(s.ctx, 4*time.Since(start)), "hv-%d holds %d gateways, expected %d", hostIndex, actual, count)
	}
}

// requireSource checks the address from which a new connection of m reaches the outside.
func (s *gatewaySite) requireSource(t *testing.T, m *machine, expected netip.Addr) {
	t.Helper()
	opener, acceptor := m.openPair(t, s.remote, 5000)
	require.Equal(t, expected, acceptor.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
	require.True(t, canSend(acceptor, opener, deliveryTimeout))
}

// openUDPPair returns a socket of m with localPort, and one of the outside that has received its first datagram from source.
func (s *gatewaySite) openUDPPair(t *testing.T, m *machine, localPort uint16, server *net.UDPConn) (client *net.UDPConn, source netip.AddrPort) {
	t.Helper()
	require.NoError(t, m.Enter(func() (err error) {
		client, err = net.DialUDP("udp4", &net.UDPAddr{Port: int(localPort)}, server.LocalAddr().(*net.UDPAddr))
		return err
	}))
	t.Cleanup(func() { _ = client.Close() })
	_, err := client.Write([]byte{0})
	require.NoError(t, err)
	require.NoError(t, server.SetReadDeadline(time.Now().Add(deliveryTimeout)))
	_, source, err = server.ReadFromUDPAddrPort(make([]byte, 1))
	require.NoError(t, err)
	return client, source
}

func requireDatagram(t *testing.T, sender *net.UDPConn, destination netip.AddrPort, receiver *net.UDPConn, content string) {
	t.Helper()
	_, err := sender.WriteToUDPAddrPort([]byte(content), destination)
	require.NoError(t, err)
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(deliveryTimeout)))
	received := make([]byte, 1<<16)
	length, err := receiver.Read(received)
	require.NoError(t, err)
	require.True(t, content == string(received[:length]), "the datagram of %d bytes was altered", len(content))
}

func TestGateway(t *testing.T) {
	clustertest.RunInParallel(t)
	testGateway(t)
}

func testGateway(t *testing.T) {
	s := newGatewaySite(t, 2)
	s.applyIntent(t, newGroup("red", "client", &holdfastv1.SecurityRule{Direction: "egress"})...)
	local, distant := s.addMachine(t, 0, "red-1", "10.0.1.10", "client"), s.addMachine(t, 1, "red-2", "10.0.2.10", "client")
	gateway := &machine{ip: gatewayIP, port: &holdfastv1.Port{Id: "gateway"}}
	distant.waitForPing(t, s.remote)

	t.Run("guests reach the outside from its address", func(t *testing.T) {
		for _, guest := range []*machine{local, distant} {
			s.requireSource(t, guest, gatewayIP)
			require.NoError(t, exchangeData(guest.requireConnection(t, s.remote, 80), 1<<16, deliveryTimeout))
			guest.requireClosedPort(t, remoteAddress)
			guest.waitForPing(t, gateway)
		}
		s.outside.waitForPing(t, gateway)
		s.outside.requireNoConnection(t, gateway, 80)
		s.requireCommand(t, 0, "leaves hv-0 for the physical network, from 198.51.100.5 through the gateway of router red", "trace %s %s", distant.port.Id, remoteAddress)
		s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
	})
	t.Run("equal port numbers and fragments reach their guests", func(t *testing.T) {
		server := s.outside.listenUDP(t, remoteAddress)
		for _, guest := range []*machine{local, distant} {
			client, source := s.openUDPPair(t, guest, 4000, server)
			requireDatagram(t, server, source, client, guest.port.Id)
			requireDatagram(t, server, source, client, strings.Repeat("x", 4000))
			_, err := client.Write(make([]byte, 4000))
			require.NoError(t, err)
			length, err := server.Read(make([]byte, 1<<16))
			require.NoError(t, err)
			require.Equal(t, 4000, length)
		}
	})
	t.Run("another router with the same addresses is separate", func(t *testing.T) {
		tenant := newTenant("blue")
		getRouter(tenant).Gateway = &holdfastv1.Gateway{Network: "public", Ips: []string{"198.51.100.6"}, Hypervisors: []string{"hv-1"}}
		s.applyIntent(t, tenant...)
		blue := s.addMachine(t, 0, "blue-1", "10.0.1.10", "blue-open")
		s.requireSource(t, blue, netip.MustParseAddr("198.51.100.6"))
		blue.waitForPing(t, gateway)
		s.outside.MustRun(t, "ip neighbor flush all")
		s.outside.waitForPing(t, &machine{ip: netip.MustParseAddr("198.51.100.6"), port: gateway.port})
		s.applyIntent(t, newTenant("blue")...)
		s.waitForHeldCount(t, 1, 0)
		require.False(t, blue.canPing(s.remote, ""))
	})
	t.Run("a floating IP takes precedence and is reached", func(t *testing.T) {
		for index, address := range []string{"10", "11"} {
			server := s.addMachine(t, index, "red-1", "10.0.1.1"+address, "red-open")
			floating := s.putFloatingIP(t, "198.51.100."+address, server)
			s.requireSource(t, server, floating.ip)
			local.requireConnection(t, floating, 80)
			distant.requireConnection(t, floating, 80)
			direct := s.addMachine(t, index, "public", "198.51.100.2"+address, "red-open")
			distant.requireConnection(t, direct, 80)
		}
	})
	t.Run("an outside address is in no remote group, and a link-local one is not reached", func(t *testing.T) {
		s.applyIntent(t, slices.Concat(newGroup("red", "members", &holdfastv1.SecurityRule{Direction: "egress", RemoteGroup: "members"}), []*holdfastv1.Operation{
			intenttest.Put(&holdfastv1.Network{Id: "unrouted", Tenant: "red", Cidrs: []string{"203.0.113.0/24"}}), intenttest.Put(newPort("unrouted", remoteAddress, "", "members")),
		})...)
		member := s.addMachine(t, 1, "red-1", "10.0.1.20", "members")
		member.requireNoConnection(t, s.remote, 80)
		s.requireCommand(t, exitCheckFailed, "link-local", "trace %s 169.254.1.1", distant.port.Id)
	})
	t.Run("a route leads to another next hop", func(t *testing.T) {
		s.outside.MustRun(t, "ip address add 192.0.2.1/32 dev lo")
		s.router.Routes = []*holdfastv1.Route{{Destination: "192.0.2.0/24", NextHop: "198.51.100.99"}}
		s.applyIntent(t, intenttest.Put(s.router))
		routed := &machine{ip: netip.MustParseAddr("192.0.2.1"), port: s.outside.port}
		require.False(t, distant.canPing(routed, ""), "nothing has the next hop's address")
		s.outside.MustRun(t, "ip address add 198.51.100.99/24 dev eth0")
		distant.waitForPing(t, routed)
	})
	t.Run("packets respect the MTU in both directions", func(t *testing.T) {
		s.applyIntent(t, intenttest.Put(&holdfastv1.Network{Id: "red-2", Tenant: "red", Cidrs: []string{"10.0.2.0/24"}, Mtu: 1300}))
		// The server learns the path MTU only from an error that quotes the translated packet.
		opener, acceptor := distant.openPair(t, s.remote, 5001)
		go func() { _, _ = acceptor.Write(make([]byte, 1<<16)); _ = acceptor.Close() }()
		require.NoError(t, opener.SetReadDeadline(time.Now().Add(deliveryTimeout)))
		length, err := opener.(*net.TCPConn).WriteTo(new(strings.Builder))
		require.NoError(t, err)
		require.EqualValues(t, 1<<16, length)
		require.Contains(t, s.outside.MustRun(t, "ip route get %s from %s", gatewayIP, remoteAddress), "mtu 1300")
		s.outside.MustRun(t, "ip route flush cache")
		s.outside.setPathMTUDiscovery(t, false)
		server := s.outside.listenUDP(t, remoteAddress)
		client, source := s.openUDPPair(t, distant, 4001, server)
		requireDatagram(t, server, source, client, strings.Repeat("x", 1350))
		requireDatagram(t, server, source, client, strings.Repeat("x", 4000))

		s.applyIntent(t, intenttest.Put(&holdfastv1.Network{
			Id: "public", Tenant: "red", Cidrs: []string{"198.51.100.0/24"}, Mtu: 1280, Dhcp: &holdfastv1.DHCP{Gateway: s.outside.ip.String()},
			Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"},
		}))
		s.outside.MustRun(t, "ip link set eth0 mtu 1280")
		distant.requirePathMTU(t, s.remote, "10.0.2.1", 1280, 3000)
	})
	t.Run("without source NAT it routes", func(t *testing.T) {
		s.router.Gateway.SnatDisabled = true
		s.moveGateway(t, 0, 1)
		s.outside.MustRun(t, "ip route add 10.0.0.0/16 via %s", gatewayIP)
		server := s.addMachine(t, 1, "red-1", "10.0.1.30", "red-open")
		s.requireSource(t, local, local.ip)
		s.requireSource(t, distant, distant.ip)
		s.outside.requireConnection(t, server, 80)
		s.outside.requireNoConnection(t, distant, 80)
		s.outside.MustRun(t, "ip address add 10.0.2.99/32 dev lo")
		require.False(t, s.outside.canSendDatagram(t, netip.MustParseAddr("10.0.2.99"), server, silenceDuration), "the source is in the routing domain")
	})
}

func TestGatewayMovesWithItsConnections(t *testing.T) {
	clustertest.RunInParallel(t)
	testGatewayMovesWithItsConnections(t)
}

func testGatewayMovesWithItsConnections(t *testing.T) {
	s := newGatewaySite(t, 2)
	s.applyIntent(t, newGroup("red", "client", &holdfastv1.SecurityRule{Direction: "egress"})...)
	first, second := s.addMobileMachine(t, "red-1", "10.0.1.10", "client"), s.addMachine(t, 1, "red-2", "10.0.2.10", "client")
	second.waitForPing(t, s.remote)
	server := s.outside.listenUDP(t, remoteAddress)
	firstClient, firstSource := s.openUDPPair(t, first, 4000, server)
	// The gateway gives this one another port number, which only a transfer preserves.
	secondClient, secondSource := s.openUDPPair(t, second, 4000, server)
	opener, acceptor := first.openPair(t, s.remote, 5000)
	requireConnections := func() {
		t.Helper()
		// The outside sends first, so the guests' packets cannot recreate the entries.
		require.True(t, canSend(acceptor, opener, deliveryTimeout))
		requireDatagram(t, server, secondSource, secondClient, "second")
		requireDatagram(t, server, firstSource, firstClient, "first")
		require.True(t, canSend(opener, acceptor, deliveryTimeout))
	}
	requireConnections()
	for _, hostIndexes := range [][]int{{1, 0}, {0, 1}, {1}, {0}} {
		t.Logf("moving to %v", hostIndexes)
		s.moveGateway(t, hostIndexes...)
		require.Zero(t, s.countHeld(t, 1-hostIndexes[0]))
		requireConnections()
	}
	first.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(first.port))
	first.switchHypervisor(t)
	require.True(t, canSend(acceptor, opener, deliveryTimeout))
	first.port.Hypervisor, first.port.MigrationTarget = "hv-1", ""
	s.applyIntent(t, intenttest.Put(first.port))
	requireConnections()
}

// countClaims counts the ARP packets from the gateway's address that hv-INDEX sends, until stop is called.
func (s *gatewaySite) countClaims(t *testing.T, hostIndex int) (stop func() int) {
	marker := slices.Concat([]byte{0x0e, 0x46}, gatewayIP.AsSlice(), gatewayIP.AsSlice())
	return s.outside.countFramesFrom(t, marker, fmt.Sprint("host", hostIndex))
}

func (s *gatewaySite) signalHost(t *testing.T, hostIndex int, signal syscall.Signal) {
	require.NoError(t, syscall.Kill(s.hosts[hostIndex].GetSwitchPID(), signal))
	require.NoError(t, syscall.Kill(s.Agents[hostIndex].GetPID(), signal))
}

// measureRecovery returns the time from start until m has a new connection.
func (s *gatewaySite) measureRecovery(t *testing.T, m *machine, start time.Time) time.Duration {
	t.Helper()
	for {
		connection, err := m.dialTCP(remoteAddress, 80, 20*time.Millisecond+time.Since(start)/50)
		if err == nil {
			defer connection.Close()
			return time.Since(start)
		}
		require.Less(t, time.Since(start), deliveryTimeout, "no connection: %v", err)
	}
}

// requireARPAnswer makes the outside resolve the gateway's address again.
func (s *gatewaySite) requireARPAnswer(t *testing.T) {
	t.Helper()
	s.outside.MustRun(t, "ip neighbor flush all")
	s.outside.MustRun(t, "ping -n -c 1 -w 30 %s", gatewayIP)
}

func TestTraceNamesAHypervisorThatCannotHoldTheGateway(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newGatewaySite(t, 3)
	guest := s.addMachine(t, 2, "red-1", "10.0.1.10", "red-open")
	// hv-2 has no bridge mapping.
	for _, test := range []struct {
		hypervisors []string
		exitCode    int
		text        string
	}{
		{[]string{"hv-2"}, exitCheckFailed, "no hypervisor is known to be able to hold the gateway: on hv-2 the physical_network"},
		{[]string{"hv-2", "hv-1"}, 0, "hv-1 is the first hypervisor that is known to be able to hold the gateway"},
		{[]string{"hv-0", "hv-1", "hv-2"}, 0, "leaves hv-0 for the physical network"},
	} {
		s.router.Gateway.Hypervisors = test.hypervisors
		s.applyIntent(t, intenttest.Put(s.router))
		s.waitForCommand(t, test.exitCode, test.text, "trace %s %s", guest.port.Id, remoteAddress)
	}
}

// The test requires that no gateway moves between its faults, but a holder that does not run for 300 ms may lose its gateway.
// So the userspace datapath runs in a guest too, whose processes share one CPU and a slow clock.
func TestGatewayFailsOverWithoutControllers(t *testing.T) {
	t.Parallel()
	qemutest.Run(t, testGatewayFailsOverWithoutControllers, clustertest.GetBinaryVariable(t), ovstest.UserspaceVariable+"=true")
}

func testGatewayFailsOverWithoutControllers(t *testing.T) {
	s := newGatewaySite(t, 3)
	guest := s.addMachine(t, 2, "red-1", "10.0.1.10", "red-open")
	guest.waitForPing(t, s.remote)
	countWrites := func() uint64 {
		state := s.getSwitch(t, 2)
		return state.Adds + state.Modifies + state.Deletes
	}
	writeCount := countWrites()
	for _, controller := range s.Controllers {
		controller.Kill()
	}
	// requireSilence observes the former holder for longer than its hold-down.
	requireSilence := func(t *testing.T, hostIndex int, inject func()) {
		t.Helper()
		countClaims, stopStream := s.countClaims(t, hostIndex), guest.startStream(t, s.remote)
		inject()
		for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
			s.requireARPAnswer(t)
		}
		require.Zero(t, stopStream().lostCount)
		require.Zero(t, countClaims())
		require.Zero(t, s.countHeld(t, hostIndex))
	}

	t.Run("the holder's agent restarts", func(t *testing.T) {
		monitor, err := s.hosts[0].StartMonitor()
		require.NoError(t, err)
		defer monitor.Close()
		stopStream := guest.startStream(t, s.remote)
		s.Agents[0].Kill()
		s.requireARPAnswer(t) // The other candidate answers.
		countClaims := s.countClaims(t, 0)
		require.NoError(t, s.Agents[0].Start())
		time.Sleep(2 * time.Second)
		s.requireARPAnswer(t)
		require.Positive(t, countClaims())
		require.Zero(t, stopStream().lostCount)
		events, err := monitor.TakeEvents()
		require.NoError(t, err)
		require.Empty(t, events)
	})
	t.Run("the holder is paused and resumes", func(t *testing.T) {
		start := time.Now()
		s.signalHost(t, 0, syscall.SIGSTOP)
		s.outside.MustRun(t, "ip neighbor flush all")
		t.Logf("a new connection took %s", s.measureRecovery(t, guest, start))
		s.requireARPAnswer(t)
		requireSilence(t, 0, func() { s.signalHost(t, 0, syscall.SIGCONT) })
	})
	t.Run("the holder dies and restarts, while the agent of the guest is down", func(t *testing.T) {
		s.Agents[2].Kill()
		start := time.Now()
		s.Agents[1].Kill()
		s.hosts[1].KillSwitch()
		s.underlay.MustRun(t, "ip link set host1 down") // The kernel datapath forwards without ovs-vswitchd.
		t.Logf("a new connection took %s", s.measureRecovery(t, guest, start))
		requireSilence(t, 1, func() {
			s.underlay.MustRun(t, "ip link set host1 up")
			require.NoError(t, s.hosts[1].StartSwitch())
			require.NoError(t, s.Agents[1].Start())
		})
		monitor, err := s.hosts[2].StartMonitor()
		require.NoError(t, err)
		defer monitor.Close()
		requireSilence(t, 1, func() { require.NoError(t, s.Agents[2].Start()) })
		events, err := monitor.TakeEvents()
		require.NoError(t, err)
		require.Empty(t, events, "the agent has not adopted the flow that its switch has learned")
	})
	t.Run("a standby loses its underlay", func(t *testing.T) {
		requireSilence(t, 1, func() { s.underlay.MustRun(t, "ip link set host1 nomaster") })
		s.underlay.MustRun(t, "ip link set host1 master underlay")
		time.Sleep(time.Second)
	})
	t.Run("the holder loses its underlay", func(t *testing.T) {
		start := time.Now()
		s.underlay.MustRun(t, "ip link set host0 nomaster")
		t.Logf("a new connection took %s", s.measureRecovery(t, guest, start))
		s.waitForHeldCount(t, 0, 0)
		requireSilence(t, 0, func() {})
		s.underlay.MustRun(t, "ip link set host0 master underlay")
	})
	require.Equal(t, writeCount, countWrites(), "writes to the guest's switch")
	t.Run("the first candidate returns once it has a controller", func(t *testing.T) {
		opener, acceptor := guest.openPair(t, s.remote, 5000)
		s.restartControllers(t)
		s.waitForHeldCount(t, 0, 1)
		require.True(t, canSend(acceptor, opener, deliveryTimeout))
	})
	t.Run("the holder loses its uplink", func(t *testing.T) {
		opener, acceptor := guest.openPair(t, s.remote, 5001)
		start := time.Now()
		s.outside.MustRun(t, "ip link set host0 down")
		t.Logf("a new connection took %s", s.measureRecovery(t, guest, start))
		require.True(t, canSend(acceptor, opener, deliveryTimeout))
		s.outside.MustRun(t, "ip link set host0 up")
		s.waitForHeldCount(t, 0, 1)
		require.True(t, canSend(acceptor, opener, deliveryTimeout))
	})
}
