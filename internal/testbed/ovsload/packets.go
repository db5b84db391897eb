package main

import (
	"context"
	"encoding/binary"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// getPeerDevice returns the end of a veth pair that stands for the guest, or for the underlay.
func getPeerDevice(device string) string { return "g" + device }

// frame is a packet and the device of the switch at which it arrives.
type frame struct {
	device string
	data   []byte
}

func encodeUDP(sourceMAC, destinationMAC entry.MAC, source, destination entry.IP, sourcePort, destinationPort int, payload []byte) []byte {
	encodeMAC := func(mac entry.MAC) []byte { return binary.BigEndian.AppendUint64(nil, uint64(mac))[2:] }
	encodeIP := func(ip entry.IP) []byte { return binary.BigEndian.AppendUint32(nil, uint32(ip)) }
	header := &layers.IPv4{Version: 4, TTL: 64, Flags: layers.IPv4DontFragment, Protocol: layers.IPProtocolUDP, SrcIP: encodeIP(source), DstIP: encodeIP(destination)}
	datagram := &layers.UDP{SrcPort: layers.UDPPort(sourcePort), DstPort: layers.UDPPort(destinationPort)}
	buffer := gopacket.NewSerializeBuffer()
	// Both calls fail only for an address of another length.
	_ = datagram.SetNetworkLayerForChecksum(header)
	_ = gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true},
		&layers.Ethernet{SrcMAC: encodeMAC(sourceMAC), DstMAC: encodeMAC(destinationMAC), EthernetType: layers.EthernetTypeIPv4}, header, datagram, gopacket.Payload(payload))
	return buffer.Bytes()
}

// newFrame returns a UDP packet between two ports, at least one of which is local.
func (h *hypervisor) newFrame(source, destination port, sourcePort, destinationPort int) frame {
	const genevePort, geneveEthernet = 6081, 0x6558
	sourceMAC, destinationMAC := source.getMAC(), destination.getMAC()
	if isRouted := source.network != destination.network; isRouted && source.hypervisor == 0 {
		destinationMAC = source.getRouter().getMAC()
	} else if isRouted {
		sourceMAC = destination.getRouter().getMAC()
	}
	inner := encodeUDP(sourceMAC, destinationMAC, source.getIP(), destination.getIP(), sourcePort, destinationPort, make([]byte, 18))
	if source.hypervisor == 0 {
		return frame{source.getID(), inner}
	}
	geneve := binary.BigEndian.AppendUint64(nil, geneveEthernet<<32|uint64(h.vnis[destination.getNetwork()])<<8)
	return frame{underlayDevice, encodeUDP(gatewayMAC, bridgeMAC, getTunnelIP(source.hypervisor), localTunnelIP, 50000, genevePort, append(geneve, inner...))}
}

// packetSockets sends frames into the switch, and records when UDP packets reach some of the guests.
type packetSockets struct {
	sender    int
	indexes   map[string]int
	captures  []*os.File
	mutex     sync.Mutex
	arrivals  map[int][]time.Time // By destination port.
	sentCount atomic.Uint64       // Of the pairs' packets.
}

func openPacketSockets(namespace *ovstest.Namespace, devices []string, capturedGuests ...port) (*packetSockets, error) {
	s := &packetSockets{indexes: map[string]int{}, arrivals: map[int][]time.Time{}}
	return s, namespace.Enter(func() (err error) {
		for _, device := range devices {
			peer, err := net.InterfaceByName(getPeerDevice(device))
			if err != nil {
				return err
			}
			s.indexes[device] = peer.Index
		}
		for _, guest := range capturedGuests {
			if err := s.startCapture(s.indexes[guest.getID()]); err != nil {
				return err
			}
		}
		s.sender, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
		return err
	})
}

func (s *packetSockets) startCapture(interfaceIndex int) error {
	const destinationPortOffset = 36
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return err
	}
	capture := os.NewFile(uintptr(descriptor), "capture")
	s.captures = append(s.captures, capture)
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
	if err := unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: protocol, Ifindex: interfaceIndex}); err != nil {
		return err
	}
	go func() {
		for buffer := make([]byte, 64); ; {
			if _, err := capture.Read(buffer); err != nil {
				return
			}
			udpPort := int(binary.BigEndian.Uint16(buffer[destinationPortOffset:]))
			s.mutex.Lock()
			s.arrivals[udpPort] = append(s.arrivals[udpPort], time.Now())
			s.mutex.Unlock()
		}
	}()
	return nil
}

func (s *packetSockets) close() {
	for _, capture := range s.captures {
		capture.Close()
	}
	_ = unix.Close(s.sender)
}

// listArrivals returns the times since start at which packets for udpPort have arrived.
func (s *packetSockets) listArrivals(udpPort int, start time.Time) []time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(s.arrivals[udpPort], start, time.Time.Compare)
	return s.arrivals[udpPort][index:]
}

func (s *packetSockets) sendFrame(sent frame) error {
	return unix.Sendto(s.sender, sent.data, 0, &unix.SockaddrLinklayer{Ifindex: s.indexes[sent.device]})
}

// sendFrames sends count of frames, in a cycle and at rate per second, and adds them to sentCount.
func (s *packetSockets) sendFrames(ctx context.Context, frames []frame, rate, count int, sentCount *atomic.Uint64) error {
	// After a longer stall the schedule moves, because a burst would overflow the switch's sockets.
	const minSleep, maxLag = 400 * time.Microsecond, 5 * time.Millisecond
	due := time.Now()
	for index := 0; index < count && ctx.Err() == nil; index++ {
		if delay := time.Until(due); delay > 0 {
			time.Sleep(max(delay, minSleep))
		} else if delay < -maxLag {
			due = time.Now().Add(-maxLag)
		}
		due = due.Add(time.Second / time.Duration(rate))
		if err := s.sendFrame(frames[index%len(frames)]); err != nil {
			return err
		}
		sentCount.Add(1)
	}
	return ctx.Err()
}
