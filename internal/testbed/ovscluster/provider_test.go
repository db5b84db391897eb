package ovscluster

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

// providerSite has the flat provider network "public", 198.51.100.0/24. Its gateway is the
// machine outside, which is also the physical switch, and has remoteAddress beyond that network.
type providerSite struct {
	*site
	outside *machine
}

var remoteAddress = netip.MustParseAddr("203.0.113.1")

func newProviderSite(t *testing.T) *providerSite {
	return newProviderSiteWithOptions(t, cluster.Options{})
}

func newProviderSiteWithOptions(t *testing.T, options cluster.Options) *providerSite {
	return connectProvider(t, newSiteWithOptions(t, options))
}

// connectProvider starts the agents of base. Only its first two hypervisors get an uplink.
func connectProvider(t *testing.T, base *site, agentFlags ...string) *providerSite {
	s := &providerSite{base, &machine{Namespace: ovstest.NewNamespace(t), ip: netip.MustParseAddr("198.51.100.1"), port: &holdfastv1.Port{Id: "outside"}}}
	s.outside.MustRun(t, "ip link add eth0 up address 02:00:00:00:ff:01 type bridge")
	s.outside.MustRun(t, "ip address add %s/24 dev eth0", s.outside.ip)
	s.outside.MustRun(t, "ip address add %s/32 dev lo", remoteAddress)
	s.outside.startServers(t)
	for index, host := range s.hosts[:2] {
		s.outside.MustRun(t, "ip link add host%d up mtu 1400 master eth0 type veth peer name uplink netns %s", index, host.Namespace.GetPath())
		s.outside.MustRun(t, "ethtool -K host%d tx off", index)
		host.Namespace.MustRun(t, "ip link set uplink arp off up")
		host.MustRun(t, "ovs-vsctl add-br br-ex -- set Bridge br-ex datapath_type=%s -- add-port br-ex uplink", host.GetDatapathType())
		_, err := s.AddAgent(host, append([]string{"--bridge-mappings", "physical:br-ex"}, agentFlags...)...)
		require.NoError(t, err)
	}
	for _, host := range s.hosts[2:] {
		_, err := s.AddAgent(host)
		require.NoError(t, err)
	}
	s.applyIntent(t, append(newTenant("red"), intenttest.Put(&holdfastv1.Network{
		Id: "public", Tenant: "red", Cidrs: []string{"198.51.100.0/24"}, Dhcp: &holdfastv1.DHCP{Gateway: s.outside.ip.String()},
		Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"},
	}))...)
	return s
}

// putFloatingIP returns m as the outside knows it.
func (s *providerSite) putFloatingIP(t *testing.T, ip string, m *machine) *machine {
	s.applyIntent(t, intenttest.Put(&holdfastv1.FloatingIP{Id: ip, Network: "public", Ip: ip, Port: m.port.Id}))
	return &machine{ip: netip.MustParseAddr(ip), port: m.port}
}

// requireClosedPort checks that the ICMP error for a datagram to destination reaches the socket that has sent it.
func (m *machine) requireClosedPort(t *testing.T, destination netip.Addr) {
	t.Helper()
	var socket net.Conn
	require.NoError(t, m.Enter(func() (err error) {
		socket, err = net.Dial("udp4", netip.AddrPortFrom(destination, 9).String())
		return err
	}))
	defer socket.Close()
	require.ErrorIs(t, exchangeData(socket, 1, deliveryTimeout), syscall.ECONNREFUSED)
}

func TestProviderNetworks(t *testing.T) {
	clustertest.RunInParallel(t)
	testProviderNetworks(t)
}

func testProviderNetworks(t *testing.T) {
	s := newProviderSite(t)
	first, second := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-2", "10.0.2.10", "red-open")
	direct := s.addMachine(t, 0, "public", "198.51.100.20", "red-open")
	successor := s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	s.applyIntent(t, intenttest.Put(&holdfastv1.Network{
		Id: "tagged", Tenant: "red", Cidrs: []string{"198.51.100.0/24"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical", Vlan: 100},
	}))
	left, right := s.addMachine(t, 0, "tagged", "198.51.100.30", "red-open"), s.addMachine(t, 1, "tagged", "198.51.100.31", "red-open")
	floating := s.putFloatingIP(t, "198.51.100.10", first)

	t.Run("a floating IP is reached and is the source", func(t *testing.T) {
		require.NoError(t, exchangeData(s.outside.requireConnection(t, floating, 80), 1<<16, deliveryTimeout))
		receiver := s.outside.listenUDP(t, remoteAddress)
		_, err := first.listenUDP(t, first.ip).WriteTo([]byte{0}, receiver.LocalAddr())
		require.NoError(t, err)
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(deliveryTimeout)))
		_, source, err := receiver.ReadFromUDPAddrPort(make([]byte, 1))
		require.NoError(t, err)
		require.Equal(t, floating.ip, source.Addr())
		require.False(t, second.canPing(s.outside, ""), "it has no floating IP")
		s.requireCommand(t, 0, "from floating IP 198.51.100.10", "trace %s %s", first.port.Id, remoteAddress)
	})
	t.Run("ICMP errors are translated", func(t *testing.T) {
		s.outside.requireClosedPort(t, floating.ip)
		first.requireClosedPort(t, remoteAddress)
	})
	t.Run("the outside cannot use a port's address", func(t *testing.T) {
		s.outside.MustRun(t, "ip address add %s/32 dev lo", second.ip)
		receiver := first.listenUDP(t, first.ip)
		_, err := s.outside.listenUDP(t, second.ip).WriteToUDPAddrPort([]byte{0}, netip.AddrPortFrom(floating.ip, uint16(receiver.LocalAddr().(*net.UDPAddr).Port)))
		require.NoError(t, err)
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(silenceDuration)))
		_, err = receiver.Read(make([]byte, 1))
		require.ErrorContains(t, err, "timeout")
	})
	t.Run("ports of the provider network and floating IPs reach each other", func(t *testing.T) {
		other := s.putFloatingIP(t, "198.51.100.11", second)
		for _, pair := range [][2]*machine{{direct, s.outside}, {s.outside, direct}, {direct, floating}, {direct, other}, {first, direct}, {second, direct}, {first, other}, {first, floating}} {
			pair[0].requireConnection(t, pair[1], 80)
		}
	})
	t.Run("a floating IP moves to another hypervisor", func(t *testing.T) {
		s.outside.requireConnection(t, s.putFloatingIP(t, "198.51.100.10", successor), 80)
	})
	t.Run("VLANs are separate", func(t *testing.T) {
		left.requireConnection(t, right, 80)
		s.requireCommand(t, 0, "Port "+right.port.Id+" on hv-1 receives", "trace %s %s", left.port.Id, right.port.Id)
		require.False(t, left.canPing(s.outside, ""))
		require.False(t, s.outside.canPing(right, ""))
		// Each side resolves the other with ARP on the VLAN.
		s.applyIntent(t, intenttest.Put(&holdfastv1.FloatingIP{Id: "tagged", Network: "tagged", Ip: "198.51.100.32", Port: first.port.Id}))
		right.requireConnection(t, &machine{ip: netip.MustParseAddr("198.51.100.32"), port: first.port}, 80)
	})
	t.Run("verify ignores learned flows and reports a missing mapping", func(t *testing.T) {
		s.waitForCommand(t, 0, "2 of 2 switches match", "verify")
		s.applyIntent(t, intenttest.Put(&holdfastv1.Network{
			Id: "tagged", Tenant: "red", Cidrs: []string{"198.51.100.0/24"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "unmapped"},
		}))
		s.waitForCommand(t, exitCheckFailed, "not in --bridge-mappings", "verify")
	})
}

func TestVirtualMachineKeepsItsTransferThroughAControllerCrashAndAMigration(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	host, guest := s.hosts[0], &machine{port: newPort("red-1", netip.MustParseAddr("10.0.1.10"), "hv-0", "red-open")}
	for _, host := range s.hosts {
		host.Namespace.MustRun(t, "ip tuntap add tap0 mode tap")
		host.Namespace.MustRun(t, "ip link set tap0 up")
		host.MustRun(t, "ovs-vsctl add-port br-int tap0 -- set Interface tap0 external_ids:iface-id=%s", guest.port.Id)
	}
	s.applyIntent(t, intenttest.Put(guest.port),
		intenttest.Put(&holdfastv1.Network{Id: "red-1", Tenant: "red", Cidrs: []string{"10.0.1.0/24"}, Dhcp: &holdfastv1.DHCP{Gateway: "10.0.1.1", Mtu: 1400}}))
	floating := s.putFloatingIP(t, "198.51.100.10", guest)
	source := qemutest.StartMachine(t, host.Namespace, "tap0", guest.port.Mac, false)

	connection, err := s.outside.dialTCP(floating.ip, 80, time.Second)
	for ; err != nil && s.ctx.Err() == nil; connection, err = s.outside.dialTCP(floating.ip, 80, time.Second) {
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(t, err)
	defer connection.Close()
	monitor, err := host.StartMonitor()
	require.NoError(t, err)
	defer monitor.Close()
	before := s.getSwitch(t, 0)
	master, epoch := s.findMaster(t)
	transferErr := make(chan error)
	go func() {
		var err error
		for state := before; err == nil && (state.Epoch == epoch || state.Master == ""); {
			if err = exchangeData(connection, 1<<16, deliveryTimeout); err == nil {
				state, err = s.Agents[0].GetSwitch(s.ctx)
			}
		}
		transferErr <- err
	}()
	master.Kill()
	require.NoError(t, <-transferErr)
	require.NoError(t, exchangeData(connection, 1<<16, deliveryTimeout))
	events, err := monitor.TakeEvents()
	require.NoError(t, err)
	require.Empty(t, events)
	after := s.getSwitch(t, 0)
	require.Equal(t, fmt.Sprint(before.Adds, before.Modifies, before.Deletes, 0), fmt.Sprint(after.Adds, after.Modifies, after.Deletes, after.IdenticalWrites))
	require.Contains(t, strings.ToLower(s.outside.MustRun(t, "ip neighbor show %s", floating.ip)), "0e:46:c6:33:64:0a")

	guest.port.MigrationTarget = "hv-1"
	s.applyIntent(t, intenttest.Put(guest.port))
	target := qemutest.StartMachine(t, s.hosts[1].Namespace, "tap0", guest.port.Mac, true)
	source.MigrateTo(t, target)
	var longestExchange time.Duration
	for hasMoved := false; !hasMoved; {
		require.NoError(t, s.ctx.Err())
		hasMoved = target.IsRunning()
		start := time.Now()
		require.NoError(t, exchangeData(connection, 1000, deliveryTimeout))
		longestExchange = max(longestExchange, time.Since(start))
	}
	t.Logf("the longest exchange during the migration took %s", longestExchange)
	guest.port.Hypervisor, guest.port.MigrationTarget = "hv-1", ""
	s.applyIntent(t, intenttest.Put(guest.port))
	require.NoError(t, exchangeData(connection, 1<<16, deliveryTimeout))
}
