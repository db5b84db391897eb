package responder

import (
	"encoding/binary"
	"slices"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file has the ICMPv6 messages of a router (RFC 4443).

// maxIPv6QuotedLength keeps an error within the least MTU of 1,280 bytes.
const maxIPv6QuotedLength = 1280 - ipv6HeaderLength - 8

// handleIPv6Packet is HandlePacket for the requests of IPv6.
func (r *Responder) handleIPv6Packet(packet *Packet) error {
	switch flow.Request(packet.Fields[flow.RegisterRequest]) {
	case flow.RequestIPv6Configuration:
		return r.answerConfigurationRequest(packet)
	case flow.RequestIPv6Solicitation:
		return r.answerSolicitation(packet)
	case flow.RequestIPv6Router:
		return r.answerForRouter(packet)
	case flow.RequestIPv6Oversized:
		return r.reportIPv6Error(packet, layers.ICMPv6TypePacketTooBig, uint32(uint16(packet.Fields[flow.RegisterIPv6MTU])))
	case flow.RequestIPv6Resolve:
		return r.resolveIPv6NextHop(packet)
	case flow.RequestIPv6PortMessage:
		return r.learnFromIPv6Port(packet)
	case flow.RequestIPv6TunnelMessage:
		return r.learnFromIPv6Tunnel(packet)
	case flow.RequestIPv6ProviderMessage:
		return r.learnFromIPv6Provider(packet)
	}
	return nil
}

// answerForRouter answers a ping for an address of the router or of its gateway, and otherwise reports an expired hop limit.
func (r *Responder) answerForRouter(packet *Packet) error {
	decoded, message := decodeIPv6Packet(packet.Frame), decodeLayer[*layers.ICMPv6](packet.Frame)
	if decoded == nil {
		return nil
	}
	gateway, isAtGateway := r.readLocalView().ipv6Gateways[packet.getSlot()]
	isForRouter := slices.ContainsFunc(r.readIPv6Options().networks[uint32(packet.Fields[flow.RegisterRouter])], func(network uint32) bool {
		if network != packet.getNetwork() && entry.LinkLocalRange.Contains(decoded.destination.ip) {
			return false
		}
		neighbor, isAssigned := r.readNetworkView(network).ipv6.assigned[decoded.destination.ip]
		return isAssigned && neighbor.IsRouter()
	})
	if !isForRouter && (!isAtGateway || decoded.destination.ip != gateway.IPv6) {
		return r.reportIPv6Error(packet, layers.ICMPv6TypeTimeExceeded, 0)
	}
	if message == nil || message.TypeCode.Type() != flow.ICMPv6EchoRequest {
		return nil
	}
	reply := encodeICMPv6(decoded.destination, decoded.source, defaultTTL, flow.ICMPv6EchoReply, gopacket.Payload(message.Payload))
	if isAtGateway {
		return r.routeFromGateway(gateway, reply)
	}
	return r.answerIPv6(packet.getSlot(), reply)
}

// mayCauseIPv6Error applies section 2.4: no error is sent about an error or a redirect, or to an address that is not one node's.
// Of the fragments, only the first shows the sender which socket is concerned.
func mayCauseIPv6Error(frame []byte, packet *ipv6Packet) bool {
	protocol, payload := layers.IPProtocolNoNextHeader, []byte(nil)
	if fragment := decodeLayer[*layers.IPv6Fragment](frame); fragment != nil && fragment.FragmentOffset > 0 {
		return false
	} else if fragment != nil {
		protocol, payload = fragment.NextHeader, fragment.Payload
	} else if message := decodeLayer[*layers.ICMPv6](frame); message != nil {
		protocol, payload = layers.IPProtocolICMPv6, message.Contents
	}
	isError := protocol == layers.IPProtocolICMPv6 && (len(payload) == 0 || payload[0] < flow.ICMPv6EchoRequest || payload[0] == flow.ICMPv6Redirect)
	return !isError && isUnicastIPv6(packet.source.ip) && isUnicastIPv6(packet.destination.ip) && !entry.LinkLocalRange.Contains(packet.destination.ip)
}

// reportIPv6Error answers from the router's address in the sender's network, or from that of its gateway. parameter is the second word of the message.
func (r *Responder) reportIPv6Error(packet *Packet, icmpType uint8, parameter uint32) error {
	decoded, local := decodeIPv6Packet(packet.Frame), r.readLocalView()
	if decoded == nil || !mayCauseIPv6Error(packet.Frame, decoded) {
		return nil
	}
	body := gopacket.Payload(append(binary.BigEndian.AppendUint32(nil, parameter), decoded.datagram[:min(len(decoded.datagram), maxIPv6QuotedLength)]...))
	if gateway, isAtGateway := local.ipv6Gateways[packet.getSlot()]; isAtGateway {
		return r.routeFromGateway(gateway, encodeICMPv6(endpoint{gateway.IPv6, agentMAC}, decoded.source, defaultTTL, icmpType, body))
	}
	port := local.ports[packet.getSlot()]
	if port == nil {
		return nil
	}
	router := r.readNetworkView(port.network).ipv6.findRouter(decoded.source.ip)
	if router.mac == 0 {
		return nil
	}
	return r.answerIPv6(port.slot, encodeICMPv6(router, endpoint{decoded.source.ip, port.mac}, defaultTTL, icmpType, body))
}
