package ovscluster

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
	"github.com/nalora-cloud/holdfast/internal/testbed/ovstest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

// sendFrames sends count frames from the port's MAC, with a pause after every few so that no queue overflows.
func (m *machine) sendFrames(t *testing.T, count int, ethType uint16, encodePayload func(index int) []byte) {
	mac, err := net.ParseMAC(m.port.Mac)
	require.NoError(t, err)
	header := slices.Concat(bytes.Repeat([]byte{0xff}, 6), mac, []byte{byte(ethType >> 8), byte(ethType)})
	require.NoError(t, m.Enter(func() error {
		device, err := net.InterfaceByName("eth0")
		if err != nil {
			return err
		}
		socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(socket)
		for index := 0; index < count && err == nil; index++ {
			err = unix.Sendto(socket, slices.Concat(header, encodePayload(index)), 0, &unix.SockaddrLinklayer{Ifindex: device.Index})
			if index%10 == 0 {
				time.Sleep(time.Millisecond)
			}
		}
		return err
	}))
}

func (m *machine) sendARPRequests(t *testing.T, count int, target netip.Addr) {
	mac, err := net.ParseMAC(m.port.Mac)
	require.NoError(t, err)
	m.sendFrames(t, count, unix.ETH_P_ARP, func(int) []byte {
		return slices.Concat([]byte{0, 1, 8, 0, 6, 4, 0, 1}, mac, m.ip.AsSlice(), make([]byte, 6), target.AsSlice())
	})
}

func TestARPOfOnePortCannotExhaustTheSharedMeters(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "the physical network got every request", func(t *testing.T) {
		clustertest.RunInParallel(t)
		const requestCount = 5000
		s, unusedIP := newProviderSite(t), netip.MustParseAddr("198.51.100.222")
		sender := s.addMachine(t, 0, "public", "198.51.100.20")
		s.hosts[0].MustRun(t, "ovs-appctl revalidator/wait")
		stop, start := s.outside.countFrames(t, unusedIP.AsSlice()), time.Now()
		sender.sendARPRequests(t, requestCount, unusedIP)
		time.Sleep(silenceDuration)
		require.Less(t, stop(), 100+int(50*time.Since(start).Seconds()), "the physical network got every request")
	})
}

func TestPortUsesItsOwnIPFromAnotherMACInAProviderNetwork(t *testing.T) {
	knownbug.ExpectFailure(t, "the guest cannot reach the gateway", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newProviderSite(t)
		guest := s.addMachine(t, 0, "public", "198.51.100.20")
		guest.port.PortSecurityDisabled = true
		s.applyIntent(t, intenttest.Put(guest.port))
		guest.MustRun(t, "ip link set eth0 address 02:aa:00:00:00:01")
		_, err := guest.dialTCP(s.outside.ip, 80, 5*time.Second)
		require.NoError(t, err, "the guest cannot reach the gateway")
	})
}

func TestServerGetsTheErrorsOfAGatewayPort(t *testing.T) {
	knownbug.ExpectFailure(t, "no error has reached the server", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s, marker := newSite(t), []byte("a quoted datagram")
		s.applyIntent(t, newTenant("red")...)
		server, gateway := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
		client := s.addClientBehind(t, gateway, server)
		clientEnd, serverEnd := client.openEndpoint(t, client.ip, 5000), server.openEndpoint(t, server.ip, 5000)
		clientEnd.requireExchange(t, serverEnd)
		gateway.MustRun(t, "ip route replace prohibit %s", client.ip)
		stop := server.countFrames(t, marker)
		_, err := serverEnd.WriteToUDPAddrPort(marker, clientEnd.address)
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		require.Equal(t, 2, stop(), "no error has reached the server, which sees its own datagram too")
	})
}

func TestGuestReachesItsDHCPServerToRenew(t *testing.T) {
	knownbug.ExpectFailure(t, `(?s)without a gateway.*from its former IP`, func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newSite(t)
		s.applyIntent(t, newTenant("red")...)
		s.applyIntent(t, intenttest.Put(&holdfastv1.Network{Id: "red-1", Tenant: "red", Cidrs: []string{"10.0.1.0/24"}, Dhcp: &holdfastv1.DHCP{}}),
			intenttest.Put(&holdfastv1.Network{Id: "red-2", Tenant: "red", Cidrs: []string{"10.0.2.0/24"}, Dhcp: &holdfastv1.DHCP{Gateway: "10.0.2.1"}}))
		withoutGateway, renumbered := s.addMachine(t, 0, "red-1", "10.0.1.10"), s.addMachine(t, 0, "red-2", "10.0.2.10")
		renumbered.port.Ips = []string{"10.0.2.11"}
		s.applyIntent(t, intenttest.Put(renumbered.port))
		_, err := withoutGateway.Run("busybox arping -f -c 3 -I eth0 169.254.0.67")
		assert.NoError(t, err, "ARP for the server identifier without a gateway")
		_, err = renumbered.Run("busybox arping -f -c 3 -I eth0 -s %s 10.0.2.1", renumbered.ip)
		assert.NoError(t, err, "ARP for the server identifier from its former IP")
	})
}

func TestKernelDatapathServesFragmentsAndFloods(t *testing.T) {
	if !qemutest.IsGuest() {
		t.Parallel() // In the guest, ExpectFailure calls it.
	}
	qemutest.Run(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "a fragmented ping of the router|an ARP request is an upcall|filled the fragment queue", testKernelDatapathServesFragmentsAndFloods)
	}, clustertest.GetBinaryVariable(t))
}

func testKernelDatapathServesFragmentsAndFloods(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, slices.Concat(newTenant("red"), newTenant("blue"))...)
	first, second := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
	flooder, router := s.addMachine(t, 0, "blue-1", "10.0.1.10"), &machine{ip: netip.MustParseAddr("10.0.1.1"), port: first.port}
	canPingInFragments := func(destination *machine) bool {
		_, err := first.Run("ping -n -c 1 -w 5 -i 0.5 -s 3000 %s", destination.ip)
		return err == nil
	}
	first.waitForPing(t, router)
	ovstest.WaitUntil(t, "a fragmented ping passes", func() bool { return canPingInFragments(second) })
	assert.True(t, canPingInFragments(router), "a fragmented ping of the router")

	flooder.sendARPRequests(t, 500, router.ip)
	assert.NotRegexp(t, `arp\(.*actions:userspace\(.*slow_path`, s.hosts[0].MustRun(t, "ovs-appctl dpctl/dump-flows"), "an ARP request is an upcall, which no meter precedes")

	// The queue is as large as it was, but keeps its fragments for longer than an emulated CPU needs.
	require.NoError(t, s.hosts[0].Namespace.Enter(func() error { return os.WriteFile("/proc/sys/net/ipv4/ipfrag_time", []byte("600"), 0) }))
	flooder.sendFrames(t, 8000, unix.ETH_P_IP, func(index int) []byte {
		const size, moreFragments = 1396, 0x20
		header := slices.Concat([]byte{0x45, 0, size >> 8, size & 0xff, byte(index >> 8), byte(index), moreFragments, 0, 64, unix.IPPROTO_UDP, 0, 0}, flooder.ip.AsSlice(), second.ip.AsSlice())
		binary.BigEndian.PutUint16(header[10:], computeChecksum(header))
		return append(header, make([]byte, size-len(header))...)
	})
	assert.True(t, canPingInFragments(second), "another tenant has filled the fragment queue")
}

func TestConnectionBetweenFloatingIPsEndsWithItsPort(t *testing.T) {
	knownbug.ExpectFailure(t, "the new owner has inherited the connection", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newProviderSite(t)
		s.applyIntent(t, append(newTenant("blue"), newGroup("red", "client", &holdfastv1.SecurityRule{Direction: "egress"})...)...)
		client, former, successor := s.addMachine(t, 1, "red-2", "10.0.2.20", "client"), s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "blue-1", "10.0.1.10", "blue-open")
		clientEnd, formerEnd, successorEnd := client.openEndpoint(t, client.ip, 5000), former.openEndpoint(t, former.ip, 5000), successor.openEndpoint(t, successor.ip, 5000)
		clientEnd.address = netip.AddrPortFrom(s.putFloatingIP(t, "198.51.100.20", client).ip, 5000)
		formerEnd.address = netip.AddrPortFrom(s.putFloatingIP(t, "198.51.100.10", former).ip, 5000)
		clientEnd.requireExchange(t, formerEnd)
		s.putFloatingIP(t, "198.51.100.10", successor)
		require.False(t, successorEnd.canReach(t, clientEnd, deliveryTimeout), "the new owner has inherited the connection")
	})
}
