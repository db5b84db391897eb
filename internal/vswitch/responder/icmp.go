package responder

import (
	"slices"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// maxQuotedLength keeps an ICMP error within 576 bytes.
const maxQuotedLength = 576 - 20 - 8

// mayCauseError applies RFC 1812, section 4.3.2.7: no error is sent about an error, a later fragment or a multicast.
func mayCauseError(header *layers.IPv4) bool {
	errorTypes := []byte{flow.ICMPUnreachable, layers.ICMPv4TypeSourceQuench, layers.ICMPv4TypeRedirect, flow.ICMPTimeExceeded, flow.ICMPParameterProblem}
	isError := header.Protocol == layers.IPProtocolICMPv4 && (len(header.Payload) == 0 || slices.Contains(errorTypes, header.Payload[0]))
	isUnicast := func(address []byte) bool {
		ip := decodeIP(address)
		return ip != 0 && ip != broadcastIP && !ip.Addr().IsMulticast()
	}
	return !isError && header.FragOffset == 0 && isUnicast(header.SrcIP) && isUnicast(header.DstIP)
}

// reportTimeExceeded answers from the router's address that has the longest common prefix with the sender's.
func (r *Responder) reportTimeExceeded(packet *Packet) error {
	ethernet, header := decodeLayer[*layers.Ethernet](packet.Frame), decodeLayer[*layers.IPv4](packet.Frame)
	if header == nil || !mayCauseError(header) {
		return nil
	}
	routerMAC, senderIP := entry.NewMAC(ethernet.DstMAC), decodeIP(header.SrcIP)
	var routerIP entry.IP
	r.readPartition(entry.PartitionNetwork, packet.getNetwork(), func(record entry.Record) {
		neighbor := record.Neighbor()
		if record.Kind() == entry.KindNeighbor && neighbor.MAC == routerMAC && (routerIP == 0 || neighbor.IP^senderIP < routerIP^senderIP) {
			routerIP = neighbor.IP
		}
	})
	if routerIP == 0 {
		return nil
	}
	quoted := ethernet.Payload[:min(len(ethernet.Payload), int(header.Length), maxQuotedLength)]
	return r.sendToPort(packet.getSlot(), encodeFrame(routerMAC, entry.NewMAC(ethernet.SrcMAC), layers.EthernetTypeIPv4,
		newIPHeader(routerIP, senderIP, layers.IPProtocolICMPv4),
		&layers.ICMPv4{TypeCode: layers.CreateICMPv4TypeCode(flow.ICMPTimeExceeded, layers.ICMPv4CodeTTLExceeded)}, gopacket.Payload(quoted)))
}
