package responder

import (
	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// EncodeConnectionError returns an ICMP error that quotes a packet of connection. Conntrack
// relates it to that connection's entry without changing the entry's state, and creates no entry for it.
func EncodeConnectionError(connection vswitch.Connection) []byte {
	return EncodePacketError(encodeTransfer(agentMAC, connection, false))
}

// EncodePacketError is EncodeConnectionError for the connection of frame. It returns nil unless that is IPv4 or IPv6.
func EncodePacketError(frame []byte) []byte {
	ethernet := decodeLayer[*layers.Ethernet](frame)
	if ethernet == nil {
		return nil
	}
	quoted := ethernet.Payload[:min(len(ethernet.Payload), maxQuotedLength)]
	if header := decodeLayer[*layers.IPv4](frame); header != nil && ethernet.EthernetType == layers.EthernetTypeIPv4 {
		return encodeFrame(agentMAC, agentMAC, layers.EthernetTypeIPv4, newIPHeader(decodeIP(header.DstIP), decodeIP(header.SrcIP), layers.IPProtocolICMPv4),
			&layers.ICMPv4{TypeCode: layers.CreateICMPv4TypeCode(flow.ICMPTimeExceeded, 0)}, gopacket.Payload(quoted))
	}
	if header := decodeLayer[*layers.IPv6](frame); header != nil && ethernet.EthernetType == layers.EthernetTypeIPv6 {
		newEndpoint := func(ip entry.IPv6) endpoint { return endpoint{ip, agentMAC} }
		const unusedLength = 4
		return encodeICMPv6(newEndpoint(decodeIPv6(header.DstIP)), newEndpoint(decodeIPv6(header.SrcIP)), defaultTTL, layers.ICMPv6TypeTimeExceeded,
			gopacket.Payload(append(make([]byte, unusedLength), quoted...)))
	}
	return nil
}
