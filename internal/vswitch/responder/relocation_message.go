package responder

import (
	"bytes"
	"encoding/binary"
	"net/netip"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// A relocationMessage follows the padding of an ARP request, the only frame that a switch passes from the tunnel to its
// agent. The request has the port's MAC, the sender IP broadcastIP and the target IP relocationFormat, so earlier releases ignore it.
const (
	relocationFormat entry.IP = 1
	// connectionsPerMessage keeps a frame below 1,100 bytes.
	connectionsPerMessage = 56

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

type wireConnection struct {
	SourceIP, DestinationIP     [4]byte
	SourcePort, DestinationPort uint16
	Mark                        uint32
	Protocol                    uint8
	IsUnanswered                bool
}

var relocationPrefix = encodeARPRequest(Neighbor{IP: broadcastIP}, relocationFormat)[arpSenderIPOffset:]

// IsRelocationMessage reports whether packet is for a Relocation instead of a Responder.
func IsRelocationMessage(packet Packet) bool {
	return flow.Request(packet.Fields[flow.RegisterRequest]) == flow.RequestTunnelARP &&
		len(packet.Frame) > paddedARPFrameLength && bytes.HasPrefix(packet.Frame[arpSenderIPOffset:], relocationPrefix)
}

func (m relocationMessage) encodeFrame() []byte {
	connections := make([]wireConnection, len(m.connections))
	for index, c := range m.connections {
		connections[index] = wireConnection{c.Source.Addr().As4(), c.Destination.Addr().As4(), c.Source.Port(), c.Destination.Port(), c.Mark, c.Protocol, c.IsUnanswered}
	}
	// Append fails only for a type without a fixed size.
	frame, _ := binary.Append(encodeARPRequest(Neighbor{IP: broadcastIP, MAC: m.MAC}, relocationFormat), binary.BigEndian, wireHeader{m.Owner, m.index, m.location})
	frame, _ = binary.Append(frame, binary.BigEndian, connections)
	return frame
}

func decodeRelocationMessage(packet *Packet) (message relocationMessage, isValid bool) {
	sender, _ := decodeARP(packet.getNetwork(), packet.Frame)
	var header wireHeader
	content := packet.Frame[paddedARPFrameLength:]
	headerLength, err := binary.Decode(content, binary.BigEndian, &header)
	if err != nil || sender.Network == 0 {
		return message, false
	}
	connections := make([]wireConnection, (len(content)-headerLength)/binary.Size(wireConnection{}))
	if length, err := binary.Decode(content[headerLength:], binary.BigEndian, connections); err != nil || headerLength+length != len(content) {
		return message, false
	}
	message = relocationMessage{portIdentity: portIdentity{sender.Network, sender.MAC, header.Owner}, index: header.Index, location: header.Location}
	for _, c := range connections {
		if c.Protocol != flow.ProtocolTCP && c.Protocol != flow.ProtocolUDP {
			return message, false
		}
		message.connections = append(message.connections, vswitch.TrackedConnection{IsUnanswered: c.IsUnanswered, Connection: vswitch.Connection{
			Protocol: c.Protocol, Mark: c.Mark,
			Source: netip.AddrPortFrom(netip.AddrFrom4(c.SourceIP), c.SourcePort), Destination: netip.AddrPortFrom(netip.AddrFrom4(c.DestinationIP), c.DestinationPort),
		}})
	}
	return message, true
}
