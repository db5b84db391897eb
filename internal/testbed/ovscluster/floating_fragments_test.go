package ovscluster

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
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

func TestFloatingIPsJoinNoFragmentsOfTwoTenants(t *testing.T) {
	clustertest.RunInParallel(t)
	testFloatingIPsJoinNoFragmentsOfTwoTenants(t)
}

// Each tenant has a VLAN of its own, with the same floating IP for the same port IP.
func testFloatingIPsJoinNoFragmentsOfTwoTenants(t *testing.T) {
	const fragmentSize, moreFragments = 800, 0x2000
	s, floatingIP, tenants := newProviderSite(t), netip.MustParseAddr("198.51.100.10"), []string{"red", "blue"}
	s.applyIntent(t, newTenant("blue")...)
	var receivers []*endpoint
	var stops []func() int
	for index, tenant := range tenants {
		guest := s.addMachine(t, 0, tenant+"-1", "10.0.1.10", tenant+"-open")
		s.applyIntent(t, intenttest.Put(&holdfastv1.FloatingIP{Id: tenant, Network: tenant, Ip: floatingIP.String(), Port: guest.port.Id}), intenttest.Put(&holdfastv1.Network{
			Id: tenant, Tenant: tenant, Cidrs: []string{"198.51.100.0/24"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical", Vlan: uint32(100 + index)},
		}))
		receivers, stops = append(receivers, guest.openEndpoint(t, guest.ip, 5000)), append(stops, guest.countFrames(t, bytes.Repeat([]byte{tenants[1-index][0]}, 64)))
	}
	// sendDatagram sends its first fragment in the VLAN of one tenant, and its last in that of another.
	sendDatagram := func(id byte, tenantIndexes [2]int) {
		s.outside.sendRawFrames(t, "host0", 2, func(index int) []byte {
			header := slices.Concat([]byte{0x45, 0, 0, 0, 0, id, 0, 0, 64, unix.IPPROTO_UDP, 0, 0}, remoteAddress.AsSlice(), floatingIP.AsSlice())
			binary.BigEndian.PutUint16(header[2:], 20+fragmentSize)
			binary.BigEndian.PutUint16(header[6:], []uint16{moreFragments, fragmentSize / 8}[index])
			binary.BigEndian.PutUint16(header[10:], computeChecksum(header))
			payload := bytes.Repeat([]byte{tenants[tenantIndexes[index]][0]}, fragmentSize)
			if index == 0 {
				binary.BigEndian.PutUint64(payload, 5000<<48|5000<<32|2*fragmentSize<<16) // A UDP header without a checksum.
			}
			return slices.Concat([]byte{0x0e, 0x46}, floatingIP.AsSlice(), []byte{2, 0, 0, 0, 0xff, 1, 0x81, 0, 0, byte(100 + tenantIndexes[index]), 8, 0}, header, payload)
		})
	}
	sendDatagram(1, [2]int{0, 1})
	sendDatagram(2, [2]int{1, 0})
	for index, receiver := range receivers {
		sendDatagram(byte(3+index), [2]int{index, index})
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(deliveryTimeout)))
		_, err := receiver.Read(make([]byte, 2*fragmentSize))
		require.NoError(t, err, "the datagram of %s", tenants[index])
	}
	for index, stop := range stops {
		require.Zero(t, stop(), "frames of the other tenant at %s", tenants[index])
	}
}
