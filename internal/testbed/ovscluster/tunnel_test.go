package ovscluster

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// computeChecksum returns the Internet checksum of an even number of bytes.
func computeChecksum(data []byte) uint16 {
	var sum uint32
	for word := range slices.Chunk(data, 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
		sum = sum&0xffff + sum>>16
	}
	return ^uint16(sum)
}

// encodeGeneve returns the Geneve header and an inner UDP datagram from port 5060 to 5060.
func encodeGeneve(t *testing.T, vni uint32, source, destination *machine) []byte {
	packet := binary.BigEndian.AppendUint32([]byte{0, 0, 0x65, 0x58}, vni<<8)
	for _, m := range []*machine{destination, source} {
		mac, err := net.ParseMAC(m.port.Mac)
		require.NoError(t, err)
		packet = append(packet, mac...)
	}
	header := slices.Concat([]byte{0x45, 0, 0, 28, 0, 0, 0, 0, 64, unix.IPPROTO_UDP, 0, 0}, source.ip.AsSlice(), destination.ip.AsSlice())
	binary.BigEndian.PutUint16(header[10:], computeChecksum(header))
	return slices.Concat(packet, []byte{0x08, 0}, header, []byte{0x13, 0xc4, 0x13, 0xc4, 0, 8, 0, 0})
}

func TestTunnelAdmitsOnlyRegisteredAddresses(t *testing.T) {
	t.Parallel()
	testTunnelAdmitsOnlyRegisteredAddresses(t)
}

func testTunnelAdmitsOnlyRegisteredAddresses(t *testing.T) {
	s := newSite(t)
	s.applyIntent(t, newTenant("red")...)
	source, destination := s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-1", "10.0.1.11", "red-open")
	source.waitForPing(t, destination)
	otherIPs := []string{"172.31.0.101", "172.31.0.102"}
	for index, host := range s.hosts {
		device := getUnderlayDevice()
		host.Namespace.MustRun(t, "ip address add %s/24 dev %s", otherIPs[index], device)
		host.Namespace.MustRun(t, "ethtool -K %s tx off", device)
	}
	_, context, _ := strings.Cut(s.hosts[1].MustRun(t, "ovs-ofctl -O OpenFlow14 dump-flows br-int table=15,reg0=1"), "set_field:")
	vni, err := strconv.ParseUint(context[:strings.Index(context, "->metadata")], 0, 24)
	require.NoError(t, err)
	packet := encodeGeneve(t, uint32(vni), source, destination)

	// The port cannot be closed and bound again: a child that another test forks holds the socket until its exec.
	receiver := destination.openEndpoint(t, destination.ip, 5060)
	receiveDatagram := func() bool {
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(silenceDuration/2)))
		_, err := receiver.Read(make([]byte, 1))
		return err == nil
	}
	isDelivered := func(outerSource, outerDestination string, timeout time.Duration) bool {
		sender := (&machine{Namespace: s.hosts[0].Namespace}).listenUDP(t, netip.MustParseAddr(outerSource))
		for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
			_, err := sender.WriteToUDPAddrPort(packet, netip.AddrPortFrom(netip.MustParseAddr(outerDestination), 6081))
			require.NoError(t, err)
			if receiveDatagram() {
				for receiveDatagram() { // Late copies must not count for the next call.
				}
				return true
			}
		}
		return false
	}
	require.False(t, isDelivered(otherIPs[0], getTunnelIP(1), 2*silenceDuration), "no hypervisor has the source")
	require.False(t, isDelivered(getTunnelIP(0), otherIPs[1], 2*silenceDuration), "the destination is not the tunnel IP")
	require.True(t, isDelivered(getTunnelIP(0), getTunnelIP(1), deliveryTimeout))

	// The hosts' routes prefer the first addresses as the source.
	s.applyIntent(t, intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: otherIPs[0]}), intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-1", TunnelIp: otherIPs[1]}))
	source.waitForPing(t, destination)
	require.False(t, isDelivered(getTunnelIP(0), otherIPs[1], 2*silenceDuration), "the source is no longer registered")
	require.True(t, isDelivered(otherIPs[0], otherIPs[1], deliveryTimeout))
}

// countFrames counts the frames with marker that reach the interface of m, whether or not its stack accepts them, until stop is called.
func (m *machine) countFrames(t *testing.T, marker []byte) (stop func() int) {
	return m.countFramesFrom(t, marker, "")
}

// countFramesFrom is countFrames for the frames that device receives, unless that is "".
func (m *machine) countFramesFrom(t *testing.T, marker []byte, device string) (stop func() int) {
	var socket int
	require.NoError(t, m.Enter(func() (err error) {
		protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
		socket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, int(protocol))
		if err != nil || device == "" {
			return err
		}
		link, err := net.InterfaceByName(device)
		if err != nil {
			return err
		}
		return errors.Join(unix.Bind(socket, &unix.SockaddrLinklayer{Protocol: protocol, Ifindex: link.Index}), unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1))
	}))
	require.NoError(t, unix.SetsockoptTimeval(socket, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Usec: 100_000}))
	var reading sync.WaitGroup
	count, stopped := 0, make(chan struct{})
	reading.Go(func() {
		defer unix.Close(socket)
		for frame, flags := make([]byte, 2048), 0; t.Context().Err() == nil; {
			select {
			case <-stopped:
				flags = unix.MSG_DONTWAIT // The queued frames still count.
			default:
			}
			length, _, err := unix.Recvfrom(socket, frame, flags)
			if err == nil && bytes.Contains(frame[:length], marker) {
				count++
			} else if err != nil && err != unix.EINTR && flags != 0 {
				return
			}
		}
	})
	return func() int {
		close(stopped)
		reading.Wait()
		return count
	}
}

// The userspace datapath returns a datagram's fragments past the 32nd with the
// packets of the next conntrack action, which is a lookup or a commit of any zone.
func TestFragmentsStayInTheirTenant(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.applyIntent(t, slices.Concat(newTenant("red"), newTenant("blue"))...)
	machines := map[string][]*machine{}
	for _, tenant := range []string{"red", "blue"} {
		for hostIndex, address := range []string{"10.0.1.10", "10.0.1.11"} {
			machines[tenant] = append(machines[tenant], s.addMachine(t, hostIndex, tenant+"-1", address, tenant+"-open"))
		}
		machines[tenant][0].waitForPing(t, machines[tenant][1])
	}
	marker := bytes.Repeat([]byte("red "), 16)
	red, blue := machines["red"], machines["blue"]
	redSender, redReceiver := red[0].openEndpoint(t, red[0].ip, 5060), red[1].openEndpoint(t, red[1].ip, 5060)
	blueSender := blue[0].openEndpoint(t, blue[0].ip, 5060)
	redSender.requireExchange(t, redReceiver)
	stopRed, stopBlue := red[1].countFrames(t, marker), blue[1].countFrames(t, marker)
	for round := range uint16(200) {
		_, err := redSender.WriteToUDPAddrPort(bytes.Repeat(marker, 1000), redReceiver.address)
		require.NoError(t, err)
		for index := range uint16(8) {
			// Half of blue's packets open a connection.
			_, err = blueSender.WriteToUDPAddrPort(nil, netip.AddrPortFrom(blue[1].ip, 10000+round%2*(8*round+index)))
			require.NoError(t, err)
		}
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(silenceDuration)
	require.Positive(t, stopRed(), "red's fragments at red's receiver")
	require.Zero(t, stopBlue(), "red's fragments at blue's receiver")
}
