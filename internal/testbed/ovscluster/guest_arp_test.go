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
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

func TestARPOfOnePortCannotExhaustTheSharedMeters(t *testing.T) {
	clustertest.RunInParallel(t)
	testARPOfOnePortCannotExhaustTheSharedMeters(t)
}

// The alias of the foreign port takes its requests through the slow path of the kernel datapath, where TestKernelDatapathMetersTheARPOfAForeignPort
// has their bound on the physical network.
func testARPOfOnePortCannotExhaustTheSharedMeters(t *testing.T) {
	// The outside sees a broadcast on its bridge and on both links.
	const requestCount, interfaceCount = 5000, 3
	s, unusedIP := newProviderSite(t), netip.MustParseAddr("198.51.100.222")
	s.shareNetwork(t)
	own, foreign := s.addMachine(t, 0, "public", "198.51.100.20"), s.addMachine(t, 0, "public", "198.51.100.21")
	s.makeForeign(t, foreign, foreign.port.Mac, "blue-open")
	s.putFloatingIP(t, "198.51.100.10", s.addMachine(t, 1, "red-1", "10.0.1.10"))
	// readCount returns the packets that have arrived at a meter of the other hypervisor.
	readCount := func(meter int) (count int) {
		_, text, _ := strings.Cut(s.hosts[1].MustRun(t, "ovs-ofctl -O OpenFlow14 meter-stats br-int meter=%d", meter), "packet_in_count:")
		_, err := fmt.Sscan(text, &count)
		require.NoError(t, err)
		return count
	}
	const requestMeter, announcementMeter = 60002, 60005
	for _, sender := range []*machine{own, foreign} {
		start, initialCount := time.Now(), readCount(requestMeter)
		stop := s.outside.countFrames(t, slices.Concat(sender.ip.AsSlice(), make([]byte, 6), unusedIP.AsSlice()))
		sender.sendARPRequests(t, requestCount, unusedIP)
		time.Sleep(silenceDuration)
		physicalCount, meteredCount := stop()/interfaceCount, readCount(requestMeter)-initialCount
		// A new meter of the kernel can hold a second of its rate besides its burst.
		limit := 150 + int(50*time.Since(start).Seconds())
		require.LessOrEqual(t, meteredCount, limit, "requests of %s at the meter of all tenants", sender.ip)
		if sender == own || !qemutest.IsGuest() {
			require.LessOrEqual(t, physicalCount, limit, "requests of %s on the physical network", sender.ip)
		}
	}
	foreign.requireConnection(t, s.outside, 80)
	initialCount := readCount(announcementMeter)
	ovstest.WaitUntil(t, "an announcement passes a meter of its own", func() bool {
		s.outside.MustRun(t, "busybox arping -U -c 1 -I eth0 %s", s.outside.ip)
		return readCount(announcementMeter) > initialCount
	})
}

func TestFirstAnnouncementOfAWidePairIsNotAnswered(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	former, successor, client := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.12", "red-open")
	s.addPair(t, former, "10.0.1.96/28", "")
	s.addPair(t, successor, "10.0.1.96/28", "")
	former.takeAddress(t, virtualIP, nil)
	client.waitForNeighborAfterPing(t, virtualIP, former)
	formerMAC, err := net.ParseMAC(former.port.Mac)
	require.NoError(t, err)
	const replyOperation = 2
	stop := successor.countFrames(t, slices.Concat([]byte{replyOperation}, formerMAC, virtualIP.AsSlice()))
	successor.takeAddress(t, virtualIP, former)
	client.waitForNeighborAfterPing(t, virtualIP, successor)
	require.Zero(t, stop(), "answers with the former holder's MAC")

	s.addPair(t, successor, "0.0.0.0/0", "")
	successor.MustRun(t, "busybox arping -D -c 2 -I eth0 %s", virtualIP) // It fails if the probe gets an answer.
}

func TestPortUsesItsOwnIPFromAnotherMACInAProviderNetwork(t *testing.T) {
	clustertest.RunInParallel(t)
	const otherMAC = "02:aa:00:00:00:01"
	s := newProviderSite(t)
	unfiltered, withPair, other := s.addMachine(t, 0, "public", "198.51.100.20"), s.addMachine(t, 0, "public", "198.51.100.21", "red-open"), s.addMachine(t, 0, "public", "198.51.100.22", "red-open")
	unfiltered.port.PortSecurityDisabled = true
	s.applyIntent(t, intenttest.Put(unfiltered.port))
	s.addPair(t, withPair, "198.51.100.21/32", otherMAC)
	for _, guest := range []*machine{unfiltered, withPair} {
		guest.MustRun(t, "ip link set eth0 address %s", otherMAC)
		guest.requireConnection(t, s.outside, 80)
		other.requireConnection(t, guest, 80)
	}
}

func TestGuestReachesItsDHCPServerToRenew(t *testing.T) {
	clustertest.RunInParallel(t)
	s := newProviderSite(t)
	s.applyIntent(t, intenttest.Put(&holdfastv1.Network{Id: "red-1", Tenant: "red", Cidrs: []string{"10.0.1.0/24"}, Dhcp: &holdfastv1.DHCP{}}),
		intenttest.Put(&holdfastv1.Network{Id: "red-2", Tenant: "red", Cidrs: []string{"10.0.2.0/24"}, Dhcp: &holdfastv1.DHCP{Gateway: "10.0.2.1"}}))
	withoutGateway := s.addMachine(t, 0, "red-1", "10.0.1.10")
	require.Contains(t, withoutGateway.requestLease(t, ""), "169.254.0.67/32 0.0.0.0")
	withoutGateway.MustRun(t, "ip route add 169.254.0.67 dev eth0")
	withoutGateway.requireRenewalAnswer(t, "169.254.0.67")
	for server, guest := range map[string]*machine{
		"169.254.0.67": withoutGateway, "10.0.2.1": s.addMachine(t, 0, "red-2", "10.0.2.10"), "198.51.100.1": s.addMachine(t, 0, "public", "198.51.100.20"),
	} {
		guest.port.Ips = []string{guest.ip.Next().String()}
		s.applyIntent(t, intenttest.Put(guest.port))
		guest.MustRun(t, "ip neighbor flush dev eth0")
		guest.requireRenewalAnswer(t, server)
	}
}

// requireRenewalAnswer sends a unicast DHCP request for the machine's address to server.
func (m *machine) requireRenewalAnswer(t *testing.T, server string) {
	t.Helper()
	mac, err := net.ParseMAC(m.port.Mac)
	require.NoError(t, err)
	request := make([]byte, 236)
	copy(request, []byte{1, 1, 6})
	copy(request[12:], m.ip.AsSlice())
	copy(request[28:], mac)
	request = append(request, 99, 130, 83, 99, 53, 1, 3, 255)
	var socket *net.UDPConn
	require.NoError(t, m.Enter(func() (err error) {
		socket, err = net.ListenUDP("udp4", &net.UDPAddr{Port: 68})
		return err
	}))
	defer socket.Close()
	ovstest.WaitUntil(t, server+" answers the renewal", func() bool {
		_, err := socket.WriteToUDPAddrPort(request, netip.AddrPortFrom(netip.MustParseAddr(server), 67))
		require.NoError(t, err)
		require.NoError(t, socket.SetReadDeadline(time.Now().Add(time.Second)))
		_, err = socket.Read(make([]byte, 1500))
		return err == nil
	})
}

func TestAnnouncementOfAWidePairNeedsNoAgent(t *testing.T) {
	clustertest.RunInParallel(t)
	s, ip := newProviderSite(t), netip.MustParseAddr("198.51.100.200")
	guest := s.addMachine(t, 0, "public", "198.51.100.20", "red-open")
	s.addPair(t, guest, "198.51.100.192/28", "")
	s.Agents[0].Kill()
	stop := s.outside.countFrames(t, slices.Concat(ip.AsSlice(), []byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}, ip.AsSlice()))
	guest.takeAddress(t, ip, nil)
	guest.MustRun(t, "busybox arping -U -c 3 -I eth0 %s", ip)
	require.Positive(t, stop(), "announcements on the physical network")
}
