package differential

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net"
	"net/netip"
	"slices"
)

const (
	ethTypeIPv4 = 0x0800
	ethTypeARP  = 0x0806
	// maxFragmentSize is the IP payload of a fragment at an MTU of 1400.
	maxFragmentSize = 1376
)

var protocolNumbers = map[string]uint8{"icmp": 1, "tcp": 6, "udp": 17, "sctp": 132, "253": 253}

// tuple identifies a connection. For ICMP echo, both ports are the identifier.
type tuple struct {
	protocol       string
	client, server netip.AddrPort
}

func (t tuple) reverse() tuple { return tuple{t.protocol, t.server, t.client} }

type packetKind string

const (
	// kindOpen is a TCP SYN or an echo request.
	kindOpen packetKind = "open"
	// kindAccept is a TCP SYN-ACK or an echo reply.
	kindAccept packetKind = "accept"
	// kindData is a TCP ACK or a UDP datagram. Either side can open a connection with it.
	kindData packetKind = "data"
	// kindError is an ICMP error about a packet in the opposite direction.
	kindError packetKind = "error"
	// kindARP is a request for the destination address.
	kindARP packetKind = "arp"
	// kindDiscover is a DHCP request.
	kindDiscover packetKind = "discover"
)

// packet is what a VM sends from tuple.client to tuple.server.
type packet struct {
	tuple
	kind                      packetKind
	sourceMAC, destinationMAC string
	ttl                       uint8
	// id is the IP identification, which makes the packet's frames unique.
	id uint16
	// payloadSize is the even number of bytes in a UDP datagram.
	payloadSize int
	isIPv6      bool
	// isUnfragmentable sets the don't-fragment flag of IPv4. The oracle checks only such packets against an MTU.
	isUnfragmentable bool
}

func (p packet) String() string {
	return fmt.Sprintf("%s %s %s (%s) > %s (%s) ttl=%d id=%d payload=%d",
		p.protocol, p.kind, p.client, p.sourceMAC, p.server, p.destinationMAC, p.ttl, p.id, p.payloadSize)
}

func (p packet) getFrameCount() int { return (8+p.payloadSize-1)/maxFragmentSize + 1 }

// encodeFields concatenates values in network byte order. A string is a MAC address.
func encodeFields(values ...any) (data []byte) {
	for _, value := range values {
		var err error
		switch typed := value.(type) {
		case string:
			value, _ = net.ParseMAC(typed) // The generator writes valid addresses.
		case netip.AddrPort:
			value = typed.Addr().AsSlice()
		}
		data, err = binary.Append(data, binary.BigEndian, value)
		if err != nil {
			panic(err)
		}
	}
	return data
}

// setChecksum stores the Internet checksum of pseudoHeader and data at offset. Both have even lengths.
func setChecksum(data []byte, offset int, pseudoHeader []byte) []byte {
	var sum uint32
	for word := range slices.Chunk(slices.Concat(pseudoHeader, data), 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
		sum = sum&0xffff + sum>>16
	}
	binary.BigEndian.PutUint16(data[offset:], ^uint16(sum))
	return data
}

// encodeFrames returns the packet's Ethernet frames, one for each fragment.
func (p packet) encodeFrames() (frames [][]byte) {
	if p.kind == kindARP {
		return [][]byte{encodeARP(1, p.destinationMAC, p.sourceMAC, p.client, "00:00:00:00:00:00", p.server)}
	}
	protocol, payload := p.encodeTransport()
	for offset := 0; offset < len(payload); offset += maxFragmentSize {
		end, flagsAndOffset := min(offset+maxFragmentSize, len(payload)), uint16(offset/8)
		if end < len(payload) {
			flagsAndOffset |= 0x2000
		}
		if p.isIPv6 {
			frames = append(frames, p.encodeIPv6Fragment(protocol, payload[offset:end], flagsAndOffset))
			continue
		}
		if p.isUnfragmentable {
			flagsAndOffset |= 0x4000
		}
		frames = append(frames, encodeFields(p.destinationMAC, p.sourceMAC, uint16(ethTypeIPv4),
			p.encodeIPv4Header(protocol, end-offset, flagsAndOffset), payload[offset:end]))
	}
	return frames
}

func encodeARP(operation uint16, destinationMAC, senderMAC string, sender netip.AddrPort, targetMAC string, target netip.AddrPort) []byte {
	return encodeFields(destinationMAC, senderMAC, []uint16{ethTypeARP, 1, ethTypeIPv4, 0x0604, operation}, senderMAC, sender, targetMAC, target)
}

func (p packet) encodeIPv4Header(protocol uint8, payloadSize int, flagsAndOffset uint16) []byte {
	return setChecksum(encodeFields([]uint16{0x4500, uint16(20 + payloadSize), p.id, flagsAndOffset}, p.ttl, protocol, uint16(0), p.client, p.server), 10, nil)
}

func (p packet) encodeAddresses() []byte {
	if p.isIPv6 {
		return encodeFields(mapAddress(p.client.Addr()).AsSlice(), mapAddress(p.server.Addr()).AsSlice())
	}
	return encodeFields(p.client, p.server)
}

func (p packet) encodeTransport() (protocol uint8, payload []byte) {
	protocol = protocolNumbers[p.protocol]
	encodePseudoHeader := func() []byte { return encodeFields(p.encodeAddresses(), uint16(protocol), uint16(len(payload))) }
	switch {
	case p.kind == kindError:
		const portUnreachable = 0x0303
		quoted := packet{tuple: p.reverse(), kind: kindData, ttl: 64, isIPv6: p.isIPv6}
		_, datagram := quoted.encodeTransport()
		if p.isIPv6 {
			return protocolICMPv6, p.encodeICMPv6(0x0104, uint32(0), quoted.encodeIPv6Header(protocol, len(datagram)), datagram)
		}
		payload = encodeFields([]uint16{portUnreachable, 0, 0, 0}, quoted.encodeIPv4Header(protocol, len(datagram), 0), datagram)
		return protocolNumbers["icmp"], setChecksum(payload, 2, nil)
	case p.protocol == "icmp" && p.isIPv6:
		return protocolICMPv6, p.encodeICMPv6(map[packetKind]uint16{kindOpen: 0x8000, kindAccept: 0x8100}[p.kind], []uint16{p.client.Port(), 1})
	case p.protocol == "icmp":
		typeAndCode := map[packetKind]uint16{kindOpen: 0x0800, kindAccept: 0}[p.kind]
		return protocol, setChecksum(encodeFields([]uint16{typeAndCode, 0, p.client.Port(), 1}), 2, nil)
	case p.protocol == "253":
		return protocol, make([]byte, 8)
	case p.protocol == "sctp": // An INIT chunk.
		payload = encodeFields(p.client.Port(), p.server.Port(), []uint32{0, 0, 0x01000014, 1, 8192, 0x00010001, 1})
		binary.LittleEndian.PutUint32(payload[8:], crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli)))
		return protocol, payload
	case p.kind == kindDiscover:
		message := encodeFields([]uint32{0x01010600, 1}, make([]byte, 20), p.sourceMAC, make([]byte, 202), []uint32{0x63825363, 0x350101ff})
		return protocol, encodeFields([]uint16{68, 67, uint16(8 + len(message)), 0}, message)
	case p.protocol == "tcp":
		// Both sides start at sequence number 1000 and send no data, so every segment is within the window.
		numbers := map[packetKind][]uint32{kindOpen: {1000, 0}, kindAccept: {1000, 1001}, kindData: {1001, 1001}}[p.kind]
		flags := map[packetKind]uint16{kindOpen: 0x5002, kindAccept: 0x5012, kindData: 0x5010}[p.kind]
		payload = encodeFields(p.client.Port(), p.server.Port(), numbers, []uint16{flags, 8192, 0, 0})
		return protocol, setChecksum(payload, 16, encodePseudoHeader())
	default:
		payload = encodeFields([]uint16{p.client.Port(), p.server.Port(), uint16(8 + p.payloadSize), 0}, slices.Repeat([]byte{0x5a}, p.payloadSize))
		return protocol, setChecksum(payload, 6, encodePseudoHeader())
	}
}

// decodePacketID returns the id of the packet in frame, or 0 if frame is not IP.
func decodePacketID(frame []byte) uint16 {
	if isIPv6Frame(frame) {
		return binary.BigEndian.Uint16(frame[16:])
	}
	if len(frame) < 34 || binary.BigEndian.Uint16(frame[12:]) != ethTypeIPv4 {
		return 0
	}
	return binary.BigEndian.Uint16(frame[18:])
}
