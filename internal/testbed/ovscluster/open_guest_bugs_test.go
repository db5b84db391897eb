package ovscluster

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
)

// sendFrames sends count frames from the port's MAC, with a pause after every few so that no queue overflows.
func (m *machine) sendFrames(t *testing.T, count int, ethType uint16, encodePayload func(index int) []byte) {
	mac, err := net.ParseMAC(m.port.Mac)
	require.NoError(t, err)
	header := slices.Concat(bytes.Repeat([]byte{0xff}, 6), mac, []byte{byte(ethType >> 8), byte(ethType)})
	m.sendRawFrames(t, "eth0", count, func(index int) []byte { return slices.Concat(header, encodePayload(index)) })
}

func (m *machine) sendRawFrames(t *testing.T, deviceName string, count int, encodeFrame func(index int) []byte) {
	require.NoError(t, m.Enter(func() error {
		device, err := net.InterfaceByName(deviceName)
		if err != nil {
			return err
		}
		socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(socket)
		for index := 0; index < count && err == nil; index++ {
			err = unix.Sendto(socket, encodeFrame(index), 0, &unix.SockaddrLinklayer{Ifindex: device.Index})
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

// runInGuest runs test on the kernel datapath. There ExpectFailure calls t.Parallel.
func runInGuest(t *testing.T, test func(*testing.T)) {
	if !qemutest.IsGuest() {
		t.Parallel()
	}
	qemutest.Run(t, test, clustertest.GetBinaryVariable(t))
}

func (m *machine) canPingInFragments(destination netip.Addr) bool {
	_, err := m.Run("ping -n -c 1 -w 5 -i 0.5 -s 3000 %s", destination)
	return err == nil
}

func TestKernelDatapathAnswersAFragmentedPingOfARouter(t *testing.T) {
	runInGuest(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "the router has not answered", func(t *testing.T) {
			s := newSite(t)
			s.applyIntent(t, newTenant("red")...)
			guest := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open")
			router := &machine{ip: netip.MustParseAddr("10.0.1.1"), port: guest.port}
			guest.waitForPing(t, router)
			require.True(t, guest.canPingInFragments(router.ip), "the router has not answered")
		})
	})
}

func TestIncompleteDatagramsOfOneTenantDropNoFragmentOfAnother(t *testing.T) {
	runInGuest(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "filled the fragment queue", func(t *testing.T) {
			s := newSite(t)
			s.applyIntent(t, slices.Concat(newTenant("red"), newTenant("blue"))...)
			first, second := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 0, "red-1", "10.0.1.11", "red-open")
			flooder := s.addMachine(t, 0, "blue-1", "10.0.1.10", "blue-open")
			ovstest.WaitUntil(t, "a fragmented ping passes", func() bool { return first.canPingInFragments(second.ip) })
			// The queue is as large as it was, but keeps its fragments for longer than an emulated CPU needs.
			require.NoError(t, s.hosts[0].Namespace.Enter(func() error { return os.WriteFile("/proc/sys/net/ipv4/ipfrag_time", []byte("600"), 0) }))
			ovstest.WaitUntil(t, "the queue is full", func() bool {
				flooder.sendIncompleteDatagrams(t, second.ip)
				var usedBytes int
				_, usage, _ := strings.Cut(s.hosts[0].Namespace.MustRun(t, "cat /proc/net/sockstat"), "FRAG:")
				_, err := fmt.Sscanf(usage, " inuse %d memory %d", new(int), &usedBytes)
				return err == nil && usedBytes > 4<<20
			})
			require.True(t, first.canPingInFragments(second.ip), "another tenant has filled the fragment queue")
		})
	})
}

func (m *machine) sendIncompleteDatagrams(t *testing.T, destination netip.Addr) {
	m.sendFrames(t, 8000, unix.ETH_P_IP, func(index int) []byte {
		const size, moreFragments = 1396, 0x20
		header := slices.Concat([]byte{0x45, 0, size >> 8, size & 0xff, byte(index >> 8), byte(index), moreFragments, 0, 64, unix.IPPROTO_UDP, 0, 0}, m.ip.AsSlice(), destination.AsSlice())
		binary.BigEndian.PutUint16(header[10:], computeChecksum(header))
		return append(header, make([]byte, size-len(header))...)
	})
}

func TestKernelDatapathPassesAnErrorToAServerUnderItsRule(t *testing.T) {
	runInGuest(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "no error has reached the server", func(t *testing.T) {
			testServerGetsTheErrorsOfAGatewayPort(t, &holdfastv1.SecurityRule{Direction: "ingress", Protocol: "udp"})
		})
	})
}

func TestFloatingIPsThatShareAZoneKeepTheirFragments(t *testing.T) {
	knownbug.ExpectFailure(t, "2400 bytes from the second tenant", func(t *testing.T) {
		clustertest.RunInParallel(t)
		s := newProviderSite(t)
		s.applyIntent(t, append(newTenant("blue"), intenttest.Put(&holdfastv1.Network{
			Id: "public", Tenant: "red", Cidrs: []string{"198.51.96.0/20"}, Dhcp: &holdfastv1.DHCP{Gateway: s.outside.ip.String()}, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"},
		}))...)
		s.outside.MustRun(t, "ip route add 198.51.96.0/20 dev eth0")
		server := s.outside.openEndpoint(t, s.outside.ip, 4500)
		var clients []*endpoint
		// The addresses are 2,767 apart.
		for _, tenant := range [][2]string{{"red", "198.51.100.10"}, {"blue", "198.51.110.217"}} {
			guest := s.addMachine(t, 0, tenant[0]+"-1", "10.0.1.10", tenant[0]+"-open")
			s.putFloatingIP(t, tenant[1], guest)
			guest.waitForPing(t, s.outside)
			clients = append(clients, guest.openEndpoint(t, guest.ip, 4500))
		}
		for index, client := range clients {
			_, err := client.WriteToUDPAddrPort(make([]byte, 2400), server.address)
			require.NoError(t, err)
			require.NoError(t, server.SetReadDeadline(time.Now().Add([]time.Duration{deliveryTimeout, 5 * time.Second}[index])))
			_, err = server.Read(make([]byte, 2400))
			require.NoError(t, err, "2400 bytes from the %s tenant", []string{"first", "second"}[index])
		}
	})
}
