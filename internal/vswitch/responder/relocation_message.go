package responder

import (
	"bytes"
	"encoding/binary"
	"iter"
	"net/netip"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// A relocationMessage follows the padding of an ARP request, the only frame that a switch passes from the tunnel to its
// agent. The request has the port's MAC, the sender IP broadcastIP and the target IP relocationFormat, so earlier releases ignore it.
const (
	relocationFormat entry.IP = 1
	// ipv6RelocationFormat replaces it in a message whose connections are IPv6.
	ipv6RelocationFormat entry.IP = 2
	// These keep a frame below 1,100 bytes.
	connectionsPerMessage, ipv6ConnectionsPerMessage = 56, 24

	arpSenderIPOffset    = 28
	paddedARPFrameLength = 60
)

// relocationMessage is a request if location is 0. A request asks for the port's location,
// and with an index that is not 0 also to install connections. The answer has that index if they were installed.
// An answer without a request reports an arrival.
type relocationMessage struct {
	portIdentity
	index       uint32
	location    entry.IP
	connections []vswitch.TrackedConnection
}

type wireHeader struct {
	Owner    entry.Owner
	Index    uint32
	Location entry.IP
}

type wireAddress interface{ [4]byte | [16]byte }

type wireConnection[Address wireAddress] struct {
	SourceIP, DestinationIP     Address
	SourcePort, DestinationPort uint16
	Mark                        uint32
	Protocol                    uint8
	IsUnanswered                bool
}

var (
	relocationPrefix     = encodeARPRequest(Neighbor{IP: broadcastIP}, relocationFormat)[arpSenderIPOffset:]
	ipv6RelocationPrefix = encodeARPRequest(Neighbor{IP: broadcastIP}, ipv6RelocationFormat)[arpSenderIPOffset:]
)

// IsRelocationMessage reports whether packet is for a Relocation instead of a Responder.
func IsRelocationMessage(packet Packet) bool {
	return flow.Request(packet.Fields[flow.RegisterRequest]) == flow.RequestTunnelARP && len(packet.Frame) > paddedARPFrameLength &&
		(bytes.HasPrefix(packet.Frame[arpSenderIPOffset:], relocationPrefix) || bytes.HasPrefix(packet.Frame[arpSenderIPOffset:], ipv6RelocationPrefix))
}

func isIPv6Connection(connection vswitch.TrackedConnection) bool {
	return connection.Source.Addr().Is6()
}

// splitConnections iterates over parts of connections that each fit into one message, and have one family.
func splitConnections(connections []vswitch.TrackedConnection) iter.Seq[[]vswitch.TrackedConnection] {
	ipv4 := slices.DeleteFunc(slices.Clone(connections), isIPv6Connection)
	ipv6 := slices.DeleteFunc(slices.Clone(connections), func(connection vswitch.TrackedConnection) bool { return !isIPv6Connection(connection) })
	return slices.Values(slices.AppendSeq(slices.Collect(slices.Chunk(ipv4, connectionsPerMessage)), slices.Chunk(ipv6, ipv6ConnectionsPerMessage)))
}

func (m relocationMessage) encodeFrame() []byte {
	if len(m.connections) > 0 && isIPv6Connection(m.connections[0]) {
		return encodeRelocationFrame(m, ipv6RelocationFormat, netip.Addr.As16)
	}
	return encodeRelocationFrame(m, relocationFormat, netip.Addr.As4)
}

func encodeRelocationFrame[Address wireAddress](m relocationMessage, format entry.IP, encodeAddress func(netip.Addr) Address) []byte {
	connections := make([]wireConnection[Address], len(m.connections))
	for index, c := range m.connections {
		connections[index] = wireConnection[Address]{encodeAddress(c.Source.Addr()), encodeAddress(c.Destination.Addr()), c.Source.Port(), c.Destination.Port(), c.Mark, c.Protocol, c.IsUnanswered}
	}
	// Append fails only for a type without a fixed size.
	frame, _ := binary.Append(encodeARPRequest(Neighbor{IP: broadcastIP, MAC: m.MAC}, format), binary.BigEndian, wireHeader{m.Owner, m.index, m.location})
	frame, _ = binary.Append(frame, binary.BigEndian, connections)
	return frame
}

func decodeRelocationMessage(packet *Packet) (message relocationMessage, isValid bool) {
	sender, format := decodeARP(packet.getNetwork(), packet.Frame)
	var header wireHeader
	content := packet.Frame[paddedARPFrameLength:]
	headerLength, err := binary.Decode(content, binary.BigEndian, &header)
	if err != nil || sender.Network == 0 {
		return message, false
	}
	message = relocationMessage{portIdentity: portIdentity{sender.Network, sender.MAC, header.Owner}, index: header.Index, location: header.Location}
	if format == ipv6RelocationFormat {
		message.connections, isValid = decodeConnections(content[headerLength:], netip.AddrFrom16)
	} else {
		message.connections, isValid = decodeConnections(content[headerLength:], netip.AddrFrom4)
	}
	return message, isValid
}

func decodeConnections[Address wireAddress](content []byte, decodeAddress func(Address) netip.Addr) (decoded []vswitch.TrackedConnection, isValid bool) {
	connections := make([]wireConnection[Address], len(content)/binary.Size(wireConnection[Address]{}))
	if length, err := binary.Decode(content, binary.BigEndian, connections); err != nil || length != len(content) {
		return nil, false
	}
	for _, c := range connections {
		if c.Protocol != flow.ProtocolTCP && c.Protocol != flow.ProtocolUDP {
			return nil, false
		}
		decoded = append(decoded, vswitch.TrackedConnection{IsUnanswered: c.IsUnanswered, Connection: vswitch.Connection{
			Protocol: c.Protocol, Mark: c.Mark,
			Source: netip.AddrPortFrom(decodeAddress(c.SourceIP), c.SourcePort), Destination: netip.AddrPortFrom(decodeAddress(c.DestinationIP), c.DestinationPort),
		}})
	}
	return decoded, true
}
