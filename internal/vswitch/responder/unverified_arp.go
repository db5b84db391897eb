package responder

import (
	"slices"

	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

// handleUnverifiedARP ignores all but a request for the DHCP server, and the guest's answer to a probe for its own IP.
func (r *Responder) handleUnverifiedARP(packet *Packet) error {
	local := r.readLocalView()
	port := local.ports[packet.getSlot()]
	if port == nil {
		return nil
	}
	sender, target := decodeARP(port.network, packet.Frame)
	if sender.IP == 0 || sender.IP == target || sender.MAC != port.interfaceMAC {
		return nil
	}
	if decodeLayer[*layers.ARP](packet.Frame).Operation != layers.ARPRequest {
		if !local.mayRedirectOwnIP(port, sender.IP) {
			return nil
		}
		return r.learnOwnIP(local, port, sender, target, true)
	}
	offered := r.findLease(port)
	if offered == nil || target != offered.getServerIP() || slices.Contains(port.ips, target) {
		return nil
	}
	server := Neighbor{IP: target, MAC: agentMAC}
	if offered.gateway != 0 {
		server.MAC = r.readNetworkView(port.network).getFixedHolder(target)
	}
	switch {
	case server.MAC != 0:
		return r.sendToPort(port.slot, encodeARPReply(server, sender))
	case target == flow.FallbackServerIP:
		return nil // The switch would pass a repeated request to the agent again.
	}
	// The gateway is a physical machine or a virtual IP, and any other MAC would cut the guest off from it.
	// The request is repeated from the port's IP. Linux accepts the answer, whatever its target IP.
	packet.Frame, packet.Fields[flow.RegisterRequest] = encodeARPRequest(Neighbor{IP: offered.ip, MAC: port.interfaceMAC}, target), 0
	return r.resumePacket(packet, flow.TablePortSecurity)
}
