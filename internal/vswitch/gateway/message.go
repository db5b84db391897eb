package gateway

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// Everything that an Elector sends is ARP, the only frame that every switch passes to its agent. Its content follows the
// padding. Through the tunnel that is a header and its items. On a physical network it is a physicalClaim.
const (
	paddedFrameLength = 60
	// maxContentLength keeps a tunneled frame within an underlay MTU of 1,280 bytes.
	maxContentLength = 1140

	broadcastMAC entry.MAC = 1<<48 - 1
)

// messageType selects the items of a message. An Elector ignores a type that it does not know.
type messageType uint8

// The values are part of the wire format.
const (
	// messageProbe has no items. The receiver's switch returns it.
	messageProbe messageType = 1
	// messageReports has reports. Without any, it shows that the sender's agent runs.
	messageReports messageType = 2
	// messageConnections has mappings, and messageReceipt acknowledges it by its Sequence.
	messageConnections messageType = 3
	messageReceipt     messageType = 4
	// messageQuestion has no items. The receiver's agent answers with an empty messageReports.
	messageQuestion messageType = 5
)

type header struct {
	Type     messageType
	Sequence uint32
}

// report is what its sender knows of the gateway of Router.
type report struct {
	Router uint32
	// Holder is 0 if the sender knows of none that is alive.
	Holder entry.IP
	Term   uint64
	Flags  reportFlags
}

type reportFlags uint8

// The values are part of the wire format.
const (
	// flagQuestion asks for a report in return.
	flagQuestion reportFlags = 1
	// flagReady says that the sender is a candidate that can forward.
	flagReady reportFlags = 2
	// flagPreempting asks the holder to hand the gateway over. Term then has the sender's generation.
	flagPreempting reportFlags = 4
	// flagYielded says that the sender has held the gateway until now.
	flagYielded reportFlags = 8
)

// mapping is a connection with the source port that the gateway of Router has given it.
type mapping struct {
	Router                                      uint32
	SourceIP, DestinationIP                     entry.IP
	SourcePort, DestinationPort, TranslatedPort uint16
	Protocol                                    uint8
	IsUnanswered                                bool
}

// protocolLabel marks a mapping that is no connection, and that earlier releases ignore. It labels the following mappings of its Router:
// they have its SourceIP, whose owner is DestinationIP, and belong to the handover whose number is in SourcePort and DestinationPort.
const protocolLabel = 0

func newLabel(router, handoverNumber uint32, source entry.IP, owner uint32) mapping {
	return mapping{Router: router, SourceIP: source, DestinationIP: entry.IP(owner), SourcePort: uint16(handoverNumber >> 16), DestinationPort: uint16(handoverNumber)}
}

func (m mapping) getLabel() (handoverNumber, owner uint32) {
	return uint32(m.SourcePort)<<16 | uint32(m.DestinationPort), uint32(m.DestinationIP)
}

// physicalClaim tells the other candidates who is behind an announcement or a reply.
type physicalClaim struct {
	Magic  uint32
	Holder entry.IP
	Term   uint64
}

const claimMagic = 0x48464757 // "HFGW"

// endpoint is the sender or the target of an ARP packet.
type endpoint struct {
	ip  entry.IP
	mac entry.MAC
}

func encodeFrame(source, destination entry.MAC, ethType layers.EthernetType, content ...gopacket.SerializableLayer) []byte {
	buffer, ethernet := gopacket.NewSerializeBuffer(), &layers.Ethernet{SrcMAC: source.AsSlice(), DstMAC: destination.AsSlice(), EthernetType: ethType}
	// It fails only for an address of the wrong length.
	_ = gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}, append([]gopacket.SerializableLayer{ethernet}, content...)...)
	return slices.Clip(buffer.Bytes())
}

// encodeARP returns paddedFrameLength bytes, followed by each of content, which must have a fixed size.
func encodeARP(source, destination entry.MAC, operation uint16, sender, target endpoint, content ...any) []byte {
	frame := encodeFrame(source, destination, layers.EthernetTypeARP, &layers.ARP{
		AddrType: layers.LinkTypeEthernet, Protocol: layers.EthernetTypeIPv4, Operation: operation,
		SourceHwAddress: sender.mac.AsSlice(), SourceProtAddress: sender.ip.Addr().AsSlice(), DstHwAddress: target.mac.AsSlice(), DstProtAddress: target.ip.Addr().AsSlice(),
	})
	for _, item := range content {
		frame, _ = binary.Append(frame, binary.BigEndian, item)
	}
	return frame
}

// arpPacket is the result of decodeARP.
type arpPacket struct {
	operation      uint16
	sender, target endpoint
	content        []byte
}

func decodeARP(frame []byte) (decoded arpPacket, isValid bool) {
	const paddingLength = paddedFrameLength - 42
	packet, found := gopacket.NewPacket(frame, layers.LayerTypeEthernet, gopacket.NoCopy).Layer(layers.LayerTypeARP).(*layers.ARP)
	if !found || packet.HwAddressSize != 6 || packet.ProtAddressSize != 4 {
		return decoded, false
	}
	decodeEndpoint := func(ip, mac []byte) endpoint {
		return endpoint{entry.IP(binary.BigEndian.Uint32(ip)), entry.NewMAC(mac)}
	}
	return arpPacket{
		packet.Operation, decodeEndpoint(packet.SourceProtAddress, packet.SourceHwAddress), decodeEndpoint(packet.DstProtAddress, packet.DstHwAddress),
		packet.Payload[min(paddingLength, len(packet.Payload)):],
	}, true
}

// encodeMessage takes a slice of items, or none.
func encodeMessage(tunnelIP entry.IP, head header, items ...any) []byte {
	operation, mac := uint16(flow.ARPGatewayMessage), flow.GetGatewayHostMAC(tunnelIP)
	if head.Type == messageProbe {
		operation = flow.ARPGatewayProbe
	}
	return encodeARP(mac, broadcastMAC, operation, endpoint{mac: mac}, endpoint{}, append([]any{head}, items...)...)
}

// encodeSwitchClaim returns a frame of flow.ARPGatewayClaim.
func encodeSwitchClaim(tunnelIP entry.IP, router uint32) []byte {
	mac := flow.GetGatewayHostMAC(tunnelIP)
	return encodeARP(mac, broadcastMAC, flow.ARPGatewayClaim, endpoint{entry.IP(router), mac}, endpoint{})
}

// getItemsPerMessage returns how many items of type T fit into a message.
func getItemsPerMessage[T any]() int {
	return (maxContentLength - binary.Size(header{})) / binary.Size(*new(T))
}

// decodeItems returns the whole items of type T at the start of content.
func decodeItems[T any](content []byte) []T {
	items := make([]T, len(content)/binary.Size(*new(T)))
	_ = binary.Read(bytes.NewReader(content), binary.BigEndian, items) // content is long enough.
	return items
}
