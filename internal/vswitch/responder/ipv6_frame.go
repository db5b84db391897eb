package responder

import (
	"net"
	"net/netip"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

const (
	// discoveryHopLimit proves to the receiver that no router has forwarded a message (RFC 4861, section 3.1).
	discoveryHopLimit = 255
	ipv6HeaderLength  = 40
)

// The flags of a neighbor advertisement.
const (
	flagRouter    = 0x80
	flagSolicited = 0x40
	flagOverride  = 0x20
)

// endpoint is an IPv6 address and its MAC.
type endpoint struct {
	ip  entry.IPv6
	mac entry.MAC
}

var (
	agentEndpoint = endpoint{flow.AgentIPv6, agentMAC}
	allNodes      = newGroupEndpoint(flow.AllNodes)
	allRouters    = newGroupEndpoint(entry.IPv6{High: flow.AllNodes.High, Low: 2})
)

func newGroupEndpoint(group entry.IPv6) endpoint { return endpoint{group, flow.GetMulticastMAC(group)} }

// getSolicitedNodes returns the group in which the holder of ip listens for solicitations (RFC 4291, section 2.7.1).
func getSolicitedNodes(ip entry.IPv6) endpoint {
	return newGroupEndpoint(entry.IPv6{High: flow.AllNodes.High, Low: 0x1ff<<24 | ip.Low&0xffffff})
}

func encodeIPv6(ip entry.IPv6) net.IP { return ip.Addr().AsSlice() }

// decodeIPv6 needs 16 bytes.
func decodeIPv6(address []byte) entry.IPv6 { return entry.NewIPv6(netip.AddrFrom16([16]byte(address))) }

// ipv6Packet is a decoded frame.
type ipv6Packet struct {
	source, destination endpoint
	// datagram starts with the IPv6 header, and has no padding.
	datagram []byte
}

// decodeIPv6Packet returns nil if frame has no whole IPv6 packet.
func decodeIPv6Packet(frame []byte) *ipv6Packet {
	ethernet, header := decodeLayer[*layers.Ethernet](frame), decodeLayer[*layers.IPv6](frame)
	if header == nil || ethernet.EthernetType != layers.EthernetTypeIPv6 || len(ethernet.Payload) < ipv6HeaderLength+int(header.Length) {
		return nil
	}
	return &ipv6Packet{
		endpoint{decodeIPv6(header.SrcIP), entry.NewMAC(ethernet.SrcMAC)}, endpoint{decodeIPv6(header.DstIP), entry.NewMAC(ethernet.DstMAC)},
		ethernet.Payload[:ipv6HeaderLength+int(header.Length)],
	}
}

// transportLayer is one whose checksum covers the IP addresses.
type transportLayer interface {
	gopacket.SerializableLayer
	SetNetworkLayerForChecksum(gopacket.NetworkLayer) error
}

func encodeIPv6Frame(source, destination endpoint, hopLimit uint8, protocol layers.IPProtocol, transport transportLayer, content ...gopacket.SerializableLayer) []byte {
	header := &layers.IPv6{Version: 6, NextHeader: protocol, HopLimit: hopLimit, SrcIP: encodeIPv6(source.ip), DstIP: encodeIPv6(destination.ip)}
	_ = transport.SetNetworkLayerForChecksum(header) // It accepts IPv6.
	return encodeFrame(source.mac, destination.mac, layers.EthernetTypeIPv6, append([]gopacket.SerializableLayer{header, transport}, content...)...)
}

func encodeICMPv6(source, destination endpoint, hopLimit, icmpType uint8, content gopacket.SerializableLayer) []byte {
	return encodeIPv6Frame(source, destination, hopLimit, layers.IPProtocolICMPv6, &layers.ICMPv6{TypeCode: layers.CreateICMPv6TypeCode(icmpType, 0)}, content)
}

func newMACOption(optionType layers.ICMPv6Opt, mac entry.MAC) layers.ICMPv6Options {
	return layers.ICMPv6Options{{Type: optionType, Data: mac.AsSlice()}}
}

// encodeSolicitation returns a neighbor solicitation for target.
func encodeSolicitation(source, destination endpoint, target entry.IPv6) []byte {
	return encodeICMPv6(source, destination, discoveryHopLimit, flow.ICMPv6NeighborSolicitation,
		&layers.ICMPv6NeighborSolicitation{TargetAddress: encodeIPv6(target), Options: newMACOption(layers.ICMPv6OptSourceAddress, source.mac)})
}

// encodeNeighborAdvertisement returns an advertisement that replaces any other MAC of target.
func encodeNeighborAdvertisement(source, destination, target endpoint, flags uint8) []byte {
	return encodeICMPv6(source, destination, discoveryHopLimit, flow.ICMPv6NeighborAdvertisement,
		&layers.ICMPv6NeighborAdvertisement{Flags: flags | flagOverride, TargetAddress: encodeIPv6(target.ip), Options: newMACOption(layers.ICMPv6OptTargetAddress, target.mac)})
}

// encodeIPv6Announcement returns an unsolicited advertisement. Its source tells the switches that an agent has sent it.
func encodeIPv6Announcement(holder endpoint, flags uint8) []byte {
	return encodeNeighborAdvertisement(endpoint{flow.AgentIPv6, holder.mac}, allNodes, holder, flags)
}

// neighborMessage is a solicitation or an advertisement.
type neighborMessage struct {
	*ipv6Packet
	isAdvertisement bool
	// target has the MAC of an advertisement's option, or else the frame's source.
	target endpoint
	flags  uint8
}

// decodeNeighborMessage returns nil for any other frame, and for an invalid target or MAC.
func decodeNeighborMessage(frame []byte) *neighborMessage {
	message := &neighborMessage{ipv6Packet: decodeIPv6Packet(frame)}
	if message.ipv6Packet == nil {
		return nil
	}
	if solicitation := decodeLayer[*layers.ICMPv6NeighborSolicitation](frame); solicitation != nil && len(solicitation.TargetAddress) == net.IPv6len {
		message.target = endpoint{decodeIPv6(solicitation.TargetAddress), message.source.mac}
	} else if advertisement := decodeLayer[*layers.ICMPv6NeighborAdvertisement](frame); advertisement != nil && len(advertisement.TargetAddress) == net.IPv6len {
		message.isAdvertisement, message.target, message.flags = true, endpoint{decodeIPv6(advertisement.TargetAddress), message.source.mac}, advertisement.Flags
		for _, option := range advertisement.Options {
			if option.Type == layers.ICMPv6OptTargetAddress && len(option.Data) == 6 {
				message.target.mac = entry.NewMAC(option.Data)
			}
		}
	}
	if !isUnicastIPv6(message.target.ip) || message.target.mac == 0 || message.target.mac.AsSlice()[0]&1 == 1 {
		return nil
	}
	return message
}

func isUnicastIPv6(ip entry.IPv6) bool { return !ip.IsZero() && !ip.Addr().IsMulticast() }

// answerIPv6 bypasses the port's security groups.
func (r *Responder) answerIPv6(slot uint16, frame []byte) error {
	return r.target.SendPacket(flow.PortAgent, flow.NewIPv6AnswerActions(slot), frame)
}

// sendToIPv6Guests sends a multicast to the local ports of network that have IPv6, except the one with the MAC sender.
func (r *Responder) sendToIPv6Guests(local *localView, network uint32, sender entry.MAC, frame []byte) error {
	return r.sendToPorts(local.selectSlots(network, func(port *localPort) bool { return port.hasIPv6() && port.mac != sender }), frame)
}
