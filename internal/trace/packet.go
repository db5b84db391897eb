package trace

import (
	"fmt"
	"net/netip"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// Tuple identifies a connection in one direction. Only TCP, UDP and SCTP have ports.
type Tuple struct {
	SourceIP, DestinationIP     entry.IP
	Protocol                    uint8
	SourcePort, DestinationPort uint16
	// These replace the IPs in an IPv6 connection.
	SourceIPv6, DestinationIPv6 entry.IPv6
}

func (t Tuple) reverse() Tuple {
	return Tuple{t.DestinationIP, t.SourceIP, t.Protocol, t.DestinationPort, t.SourcePort, t.DestinationIPv6, t.SourceIPv6}
}

// WithAddresses returns t with two addresses of one family.
func (t Tuple) WithAddresses(source, destination netip.Addr) Tuple {
	if source.Is4() {
		t.SourceIP, t.DestinationIP = entry.NewIP(source), entry.NewIP(destination)
	} else {
		t.SourceIPv6, t.DestinationIPv6 = entry.NewIPv6(source), entry.NewIPv6(destination)
	}
	return t
}

// GetAddresses is the inverse of WithAddresses.
func (t Tuple) GetAddresses() (source, destination netip.Addr) {
	if t.IsIPv6() {
		return t.SourceIPv6.Addr(), t.DestinationIPv6.Addr()
	}
	return t.SourceIP.Addr(), t.DestinationIP.Addr()
}

// IsIPv6 reports whether t has IPv6 addresses.
func (t Tuple) IsIPv6() bool { return !t.SourceIPv6.IsZero() || !t.DestinationIPv6.IsZero() }

// isICMP reports whether the protocol is the ICMP of t's family.
func (t Tuple) isICMP() bool {
	if t.IsIPv6() {
		return t.Protocol == flow.ProtocolICMPv6
	}
	return t.Protocol == flow.ProtocolICMP
}

// ICMPKind is the role of an ICMP packet in connection tracking.
type ICMPKind uint8

// The ICMP kinds.
const (
	EchoRequest ICMPKind = iota
	EchoReply
	// ICMPError is a message about the packet that Packet.Quoted identifies.
	ICMPError
	// The others exist only in IPv6.
	RouterSolicitation
	RouterAdvertisement
	NeighborSolicitation
	NeighborAdvertisement
	icmpKindCount
)

var icmpTypes = [icmpKindCount]uint64{EchoRequest: flow.ICMPEchoRequest, EchoReply: flow.ICMPEchoReply, ICMPError: flow.ICMPUnreachable}

// icmpCodes makes an ICMPError a "port unreachable".
var icmpCodes = [icmpKindCount]uint64{ICMPError: 3}

var icmpv6Types = [icmpKindCount]uint64{
	EchoRequest: flow.ICMPv6EchoRequest, EchoReply: flow.ICMPv6EchoReply, ICMPError: flow.ICMPv6Unreachable,
	RouterSolicitation: flow.ICMPv6RouterSolicitation, RouterAdvertisement: flow.ICMPv6RouterAdvertisement,
	NeighborSolicitation: flow.ICMPv6NeighborSolicitation, NeighborAdvertisement: flow.ICMPv6NeighborAdvertisement,
}

// Packet is the headers of an Ethernet frame.
type Packet struct {
	SourceMAC, DestinationMAC entry.MAC
	HasVLAN                   bool
	VLANID                    uint16
	EthType                   uint16
	// In ARP, SourceIP is the sender's IP and DestinationIP is the target's.
	Tuple
	TTL uint8
	// Length is that of the frame. With 0 the packet fits every MTU.
	Length uint16

	ICMP   ICMPKind
	Quoted Tuple

	// NeighborTarget and NeighborMAC, the link-layer option or 0, belong to a neighbor solicitation or advertisement.
	NeighborTarget entry.IPv6
	NeighborMAC    entry.MAC

	ARPOperation               uint16
	ARPSenderMAC, ARPTargetMAC entry.MAC
}

const (
	defaultTTL   = 64
	broadcastMAC = 1<<48 - 1
)

// NewIPPacket returns a packet of the family of tuple, with TTL 64. An ICMP packet is an echo request.
func NewIPPacket(sourceMAC, destinationMAC entry.MAC, tuple Tuple) Packet {
	packet := Packet{SourceMAC: sourceMAC, DestinationMAC: destinationMAC, EthType: flow.EthTypeIPv4, Tuple: tuple, TTL: defaultTTL}
	if tuple.IsIPv6() {
		packet.EthType = flow.EthTypeIPv6
	}
	return packet
}

// NewARPRequest returns a broadcast ARP request for targetIP.
func NewARPRequest(senderMAC entry.MAC, senderIP, targetIP entry.IP) Packet {
	return Packet{
		SourceMAC: senderMAC, DestinationMAC: broadcastMAC, EthType: flow.EthTypeARP,
		Tuple:        Tuple{SourceIP: senderIP, DestinationIP: targetIP},
		ARPOperation: flow.ARPRequest, ARPSenderMAC: senderMAC,
	}
}

// NewReply returns the answer of the receiver of the delivered IP packet p.
func (p Packet) NewReply() Packet {
	reply := NewIPPacket(p.DestinationMAC, p.SourceMAC, p.reverse())
	if p.isICMP() {
		reply.ICMP = EchoReply
	}
	return reply
}

func (p Packet) String() string {
	frame := fmt.Sprintf("%s > %s", p.SourceMAC, p.DestinationMAC)
	source, destination := p.GetAddresses()
	switch {
	case p.EthType == flow.EthTypeARP && p.ARPOperation == flow.ARPReply:
		return fmt.Sprintf("%s, ARP reply: %s is at %s", frame, p.SourceIP, p.ARPSenderMAC)
	case p.EthType == flow.EthTypeARP:
		return fmt.Sprintf("%s, ARP request for %s from %s", frame, p.DestinationIP, p.SourceIP)
	case p.EthType != flow.EthTypeIPv4 && p.EthType != flow.EthTypeIPv6:
		return fmt.Sprintf("%s, EtherType %#04x", frame, p.EthType)
	case p.Protocol == flow.ProtocolTCP || p.Protocol == flow.ProtocolUDP || p.Protocol == flow.ProtocolSCTP:
		return fmt.Sprintf("%s, %s %s > %s, TTL %d", frame, formatProtocol(p.Protocol),
			netip.AddrPortFrom(source, p.SourcePort), netip.AddrPortFrom(destination, p.DestinationPort), p.TTL)
	}
	return fmt.Sprintf("%s, %s %s > %s, TTL %d", frame, formatProtocol(p.Protocol), source, destination, p.TTL)
}

func formatProtocol(protocol uint8) string {
	switch protocol {
	case flow.ProtocolTCP:
		return "tcp"
	case flow.ProtocolUDP:
		return "udp"
	case flow.ProtocolICMP:
		return "icmp"
	case flow.ProtocolICMPv6:
		return entry.ICMPv6Name
	case flow.ProtocolSCTP:
		return "sctp"
	}
	return fmt.Sprintf("protocol %d", protocol)
}

func (p Packet) getNeighborMACField() flow.Field {
	if p.ICMP == NeighborAdvertisement {
		return flow.FieldNeighborTargetMAC
	}
	return flow.FieldNeighborSourceMAC
}

// parseFields returns the header fields of p. Pipeline fields are zero.
func (p Packet) parseFields() flow.Values {
	var fields flow.Values
	fields[flow.FieldEthSource].Low = uint64(p.SourceMAC)
	fields[flow.FieldEthDestination].Low = uint64(p.DestinationMAC)
	fields[flow.FieldEthType].Low = uint64(p.EthType)
	if p.HasVLAN {
		fields[flow.FieldVLAN].Low = flow.VLANPresent | uint64(p.VLANID)
	}
	switch p.EthType {
	case flow.EthTypeIPv4, flow.EthTypeIPv6:
		fields[flow.FieldSourceIPv6], fields[flow.FieldDestinationIPv6] = flow.Bits(p.SourceIPv6), flow.Bits(p.DestinationIPv6)
		fields[flow.FieldICMPv6Type].Low = icmpv6Types[p.ICMP]
		fields[flow.FieldSourceIP].Low = uint64(p.SourceIP)
		fields[flow.FieldDestinationIP].Low = uint64(p.DestinationIP)
		fields[flow.FieldTTL].Low = uint64(p.TTL)
		fields[flow.FieldProtocol].Low = uint64(p.Protocol)
		fields[flow.FieldICMPType].Low, fields[flow.FieldICMPCode].Low = icmpTypes[p.ICMP], icmpCodes[p.ICMP]
		fields[flow.FieldUDPSource].Low = uint64(p.SourcePort)
		fields[flow.FieldUDPDestination].Low = uint64(p.DestinationPort)
		fields[flow.FieldTCPDestination].Low = uint64(p.DestinationPort)
		fields[flow.FieldNeighborTarget], fields[p.getNeighborMACField()].Low = flow.Bits(p.NeighborTarget), uint64(p.NeighborMAC)
	case flow.EthTypeARP:
		fields[flow.FieldARPOperation].Low = uint64(p.ARPOperation)
		fields[flow.FieldARPSenderIP].Low = uint64(p.SourceIP)
		fields[flow.FieldARPTargetIP].Low = uint64(p.DestinationIP)
		fields[flow.FieldARPSenderMAC].Low = uint64(p.ARPSenderMAC)
		fields[flow.FieldARPTargetMAC].Low = uint64(p.ARPTargetMAC)
	}
	return fields
}

// applyFields returns p with the header fields of fields.
func (p Packet) applyFields(fields *flow.Values) Packet {
	p.SourceMAC = entry.MAC(fields[flow.FieldEthSource].Low)
	p.DestinationMAC = entry.MAC(fields[flow.FieldEthDestination].Low)
	p.HasVLAN, p.VLANID = fields[flow.FieldVLAN].Low != 0, uint16(fields[flow.FieldVLAN].Low&^flow.VLANPresent)
	switch p.EthType {
	case flow.EthTypeIPv4, flow.EthTypeIPv6:
		p.SourceIPv6, p.DestinationIPv6 = entry.IPv6(fields[flow.FieldSourceIPv6]), entry.IPv6(fields[flow.FieldDestinationIPv6])
		p.SourceIP = entry.IP(fields[flow.FieldSourceIP].Low)
		p.DestinationIP = entry.IP(fields[flow.FieldDestinationIP].Low)
		p.TTL = uint8(fields[flow.FieldTTL].Low)
		p.NeighborTarget, p.NeighborMAC = entry.IPv6(fields[flow.FieldNeighborTarget]), entry.MAC(fields[p.getNeighborMACField()].Low)
		if p.ICMP == EchoRequest && (fields[flow.FieldICMPType].Low == flow.ICMPEchoReply || fields[flow.FieldICMPv6Type].Low == flow.ICMPv6EchoReply) {
			p.ICMP = EchoReply
		}
	case flow.EthTypeARP:
		p.ARPOperation = uint16(fields[flow.FieldARPOperation].Low)
		p.SourceIP = entry.IP(fields[flow.FieldARPSenderIP].Low)
		p.DestinationIP = entry.IP(fields[flow.FieldARPTargetIP].Low)
		p.ARPSenderMAC = entry.MAC(fields[flow.FieldARPSenderMAC].Low)
		p.ARPTargetMAC = entry.MAC(fields[flow.FieldARPTargetMAC].Low)
	}
	return p
}
