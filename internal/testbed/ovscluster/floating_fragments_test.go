package ovscluster

import (
	"bytes"
	"crypto/rand"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/ovstest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

// requireFragmentedExchange sends datagrams of several fragments to server at serverIP, and back. The server must see clientIP.
func (m *machine) requireFragmentedExchange(t *testing.T, clientIP netip.Addr, server *machine, serverIP netip.Addr) {
	t.Helper()
	sockets := [2]*net.UDPConn{m.listenUDP(t, m.ip), server.listenUDP(t, server.ip)}
	var addresses [2]netip.AddrPort
	for index, ip := range []netip.Addr{clientIP, serverIP} {
		addresses[index] = netip.AddrPortFrom(ip, uint16(sockets[index].LocalAddr().(*net.UDPAddr).Port))
	}
	for index, size := range []int{2400, 2400, 1, 1, 9000, 9000} {
		sender, receiver := index%2, 1-index%2
		sent, received := make([]byte, size), make([]byte, 1<<16)
		_, _ = rand.Read(sent)
		_, err := sockets[sender].WriteToUDPAddrPort(sent, addresses[receiver])
		require.NoError(t, err)
		require.NoError(t, sockets[receiver].SetReadDeadline(time.Now().Add(deliveryTimeout)))
		length, source, err := sockets[receiver].ReadFromUDPAddrPort(received)
		require.NoError(t, err, "%d bytes from %s to %s", size, addresses[sender], addresses[receiver])
		require.Equal(t, addresses[sender], source)
		require.True(t, bytes.Equal(sent, received[:length]), "%d bytes to %s were altered", size, addresses[receiver])
	}
}

// addFragmentedClient returns a machine behind the gateway, which fragments its TCP segments to destination.
func (s *providerSite) addFragmentedClient(t *testing.T, destination netip.Addr) *machine {
	client := &machine{Namespace: ovstest.NewNamespace(t), ip: netip.MustParseAddr("192.0.2.2")}
	s.outside.MustRun(t, "ip link add client up type veth peer name eth0 mtu 1400 netns %s", client.GetPath())
	s.outside.MustRun(t, "ip address add 192.0.2.1/24 dev client")
	s.outside.MustRun(t, "ip route add %s dev eth0 mtu lock 800", destination)
	require.NoError(t, s.outside.Enter(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0) }))
	require.NoError(t, client.Enter(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_no_pmtu_disc", []byte("1"), 0) }))
	client.MustRun(t, "ethtool -K eth0 tx off")
	client.MustRun(t, "ip link set eth0 up")
	client.MustRun(t, "ip address add %s/24 dev eth0", client.ip)
	client.MustRun(t, "ip route add default via 192.0.2.1")
	return client
}

func TestFloatingIPKeepsFragments(t *testing.T) {
	clustertest.RunInParallel(t)
	testFloatingIPKeepsFragments(t)
}

func testFloatingIPKeepsFragments(t *testing.T) {
	s := newProviderSite(t)
	first, unfiltered := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-2", "10.0.2.77")
	direct := s.addMachine(t, 0, "public", "198.51.100.20", "red-open")
	unfiltered.port.PortSecurityDisabled = true
	s.applyIntent(t, intenttest.Put(unfiltered.port))
	publicIPs := map[*machine]netip.Addr{
		first: s.putFloatingIP(t, "198.51.100.10", first).ip, unfiltered: s.putFloatingIP(t, "198.51.100.11", unfiltered).ip, direct: direct.ip, s.outside: s.outside.ip,
	}
	first.waitForPing(t, s.outside)
	for _, pair := range [][2]*machine{{first, s.outside}, {s.outside, first}, {unfiltered, s.outside}, {first, unfiltered}, {unfiltered, first}, {direct, first}} {
		pair[0].requireFragmentedExchange(t, publicIPs[pair[0]], pair[1], publicIPs[pair[1]])
	}
	require.NoError(t, exchangeData(s.addFragmentedClient(t, publicIPs[first]).requireConnection(t, &machine{ip: publicIPs[first], port: first.port}, 80), 200_000, deliveryTimeout))
	if qemutest.IsGuest() {
		require.NotRegexp(t, `zone=6\d{4}`, s.hosts[0].MustRun(t, "ovs-appctl dpctl/dump-conntrack"), "the kernel datapath needs no entry for a translation")
	}
}
