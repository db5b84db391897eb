package responder

import (
	"encoding/binary"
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
	return !isError && header.FragOffset == 0 && isUnicast(decodeIP(header.SrcIP)) && isUnicast(decodeIP(header.DstIP))
}

// reportTimeExceeded answers from an address of the router.
func (r *Responder) reportTimeExceeded(packet *Packet) error {
	ethernet, header := decodeLayer[*layers.Ethernet](packet.Frame), decodeLayer[*layers.IPv4](packet.Frame)
	if header == nil || !mayCauseError(header) {
		return nil
	}
	routerMAC, senderIP := entry.NewMAC(ethernet.DstMAC), decodeIP(header.SrcIP)
	router := r.readNetworkView(packet.getNetwork()).findRouter(senderIP)
	if router.IP == 0 || router.MAC != routerMAC {
		return nil
	}
	quoted := ethernet.Payload[:min(len(ethernet.Payload), int(header.Length), maxQuotedLength)]
	return r.sendToPort(packet.getSlot(), encodeFrame(routerMAC, entry.NewMAC(ethernet.SrcMAC), layers.EthernetTypeIPv4,
		newIPHeader(router.IP, senderIP, layers.IPProtocolICMPv4),
		&layers.ICMPv4{TypeCode: layers.CreateICMPv4TypeCode(flow.ICMPTimeExceeded, layers.ICMPv4CodeTTLExceeded)}, gopacket.Payload(quoted)))
}

// translateError completes the translation of an ICMP error (RFC 5508, section 4.2): the quoted
// packet had the opposite direction, so it gets the address that the outer header already has.
func (r *Responder) translateError(packet *Packet, isOutbound bool) error {
	const quoteOffset = 8
	header := decodeLayer[*layers.IPv4](packet.Frame)
	if header == nil || len(header.Payload) < quoteOffset+minIPHeaderLength || computeChecksum(header.Payload) != 0 {
		return nil
	}
	// The layers refer to the frame's own bytes.
	message := header.Payload
	quoted := message[quoteOffset:]
	quotedLength := 4 * int(quoted[0]&15)
	if quotedLength < minIPHeaderLength || quotedLength > len(quoted) {
		return nil
	}
	next := flow.TableOutbound
	if isOutbound {
		copy(quoted[ipDestinationOffset:], header.SrcIP)
	} else {
		copy(quoted[ipSourceOffset:], header.DstIP)
		packet.Fields[flow.RegisterNeighborIP], next = uint64(decodeIP(header.DstIP)), flow.TableNeighbors
	}
	setChecksum(quoted[:quotedLength], ipChecksumOffset)
	setChecksum(message, 2)
	return r.resumePacket(packet, next)
}

// computeChecksum returns 0 for data that contains its correct checksum.
func computeChecksum(data []byte) uint16 {
	return gopacket.FoldChecksum(gopacket.ComputeChecksum(data, 0))
}

func setChecksum(data []byte, offset int) {
	clear(data[offset:][:2])
	binary.BigEndian.PutUint16(data[offset:], computeChecksum(data))
}
