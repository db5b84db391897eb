package responder

import (
	"encoding/binary"
	"net"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

const (
	broadcastMAC entry.MAC = 1<<48 - 1
	// agentMAC is the source of DHCP replies and ARP probes. Flows recognize the answers by other fields.
	agentMAC             = flow.AgentMAC
	broadcastIP entry.IP = 1<<32 - 1
	defaultTTL           = 64
)

func isUnicast(ip entry.IP) bool { return ip != 0 && ip != broadcastIP && !ip.Addr().IsMulticast() }

func encodeIP(ip entry.IP) net.IP { return ip.Addr().AsSlice() }

// decodeIP returns 0 unless address has four bytes.
func decodeIP(address []byte) entry.IP {
	if len(address) != net.IPv4len {
		return 0
	}
	return entry.IP(binary.BigEndian.Uint32(address))
}

// decodeLayer returns the first layer of frame that has type L, or nil if there is none or it is malformed.
func decodeLayer[L gopacket.Layer](frame []byte) (layer L) {
	for _, decoded := range gopacket.NewPacket(frame, layers.LayerTypeEthernet, gopacket.NoCopy).Layers() {
		if layer, found := decoded.(L); found {
			return layer
		}
	}
	return layer
}

func encodeFrame(source, destination entry.MAC, ethType layers.EthernetType, content ...gopacket.SerializableLayer) []byte {
	buffer := gopacket.NewSerializeBuffer()
	header := &layers.Ethernet{SrcMAC: source.AsSlice(), DstMAC: destination.AsSlice(), EthernetType: ethType}
	// It fails only for an address of the wrong length.
	_ = gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true},
		append([]gopacket.SerializableLayer{header}, content...)...)
	return buffer.Bytes()
}

func newIPHeader(source, destination entry.IP, protocol layers.IPProtocol) *layers.IPv4 {
	return &layers.IPv4{Version: 4, TTL: defaultTTL, Protocol: protocol, SrcIP: encodeIP(source), DstIP: encodeIP(destination)}
}

// encodeARPRequest returns a broadcast. If target is the sender's IP, it is an announcement.
func encodeARPRequest(sender Neighbor, target entry.IP) []byte {
	return encodeDirectedARPRequest(sender, Neighbor{IP: target}, broadcastMAC)
}

// encodePlacementAnnouncement returns an announcement whose target MAC, which ARP ignores in a request, tells the switches that an agent has sent it.
func encodePlacementAnnouncement(address Neighbor, destination entry.MAC) []byte {
	return encodeDirectedARPRequest(address, Neighbor{IP: address.IP, MAC: flow.OwnAnnouncementMAC}, destination)
}

func encodeDirectedARPRequest(sender, target Neighbor, destination entry.MAC) []byte {
	return encodeFrame(sender.MAC, destination, layers.EthernetTypeARP, &layers.ARP{
		AddrType: layers.LinkTypeEthernet, Protocol: layers.EthernetTypeIPv4, Operation: layers.ARPRequest,
		SourceHwAddress: sender.MAC.AsSlice(), SourceProtAddress: encodeIP(sender.IP),
		DstHwAddress: target.MAC.AsSlice(), DstProtAddress: encodeIP(target.IP),
	})
}

func encodeARPReply(sender, target Neighbor) []byte {
	return encodeFrame(sender.MAC, target.MAC, layers.EthernetTypeARP, &layers.ARP{
		AddrType: layers.LinkTypeEthernet, Protocol: layers.EthernetTypeIPv4, Operation: layers.ARPReply,
		SourceHwAddress: sender.MAC.AsSlice(), SourceProtAddress: encodeIP(sender.IP),
		DstHwAddress: target.MAC.AsSlice(), DstProtAddress: encodeIP(target.IP),
	})
}

// decodeARP returns the sender of an ARP packet of network, and its target IP. Both are zero if it is malformed.
func decodeARP(network uint32, frame []byte) (sender Neighbor, target entry.IP) {
	packet := decodeLayer[*layers.ARP](frame)
	if packet == nil || len(packet.SourceHwAddress) != 6 || packet.SourceHwAddress[0]&1 == 1 {
		return Neighbor{}, 0
	}
	return Neighbor{network, decodeIP(packet.SourceProtAddress), entry.NewMAC(packet.SourceHwAddress)}, decodeIP(packet.DstProtAddress)
}
