package responder

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file has the IPv6 frames of a router's gateway. Package gateway decides who may send those for the physical network.

// EncodeGatewayAnnouncement returns an unsolicited advertisement for a gateway with ip and mac.
func EncodeGatewayAnnouncement(ip entry.IPv6, mac entry.MAC) []byte {
	return encodeIPv6Announcement(endpoint{ip, mac}, flagRouter)
}

// AnswerGatewaySolicitation returns the answer, from sourceMAC, of a gateway with ip and mac. It is nil unless frame is a solicitation for ip.
func AnswerGatewaySolicitation(frame []byte, ip entry.IPv6, mac, sourceMAC entry.MAC) []byte {
	message := decodeNeighborMessage(frame)
	switch {
	case message == nil || message.isAdvertisement || message.target.ip != ip:
		return nil
	case message.source.ip.IsZero(): // Another machine probes for a duplicate address.
		return encodeNeighborAdvertisement(endpoint{ip, sourceMAC}, allNodes, endpoint{ip, mac}, flagRouter)
	}
	return encodeNeighborAdvertisement(endpoint{ip, sourceMAC}, message.source, endpoint{ip, mac}, flagRouter|flagSolicited)
}

// routeFromGateway sends a packet of gateway itself, to a guest or to the outside. The MACs of frame do not matter.
func (r *Responder) routeFromGateway(gateway entry.IPv6LocalGateway, frame []byte) error {
	return r.target.SendPacket(flow.PortAgent, flow.NewIPv6RoutingActions(gateway.Slot, gateway.Router, gateway.TunnelIP), frame)
}
