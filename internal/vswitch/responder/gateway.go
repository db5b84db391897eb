package responder

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file has what the holder of a gateway needs of a Responder. Package gateway elects it, and sends all ARP from its address.

// askWithoutAddress asks destination for an address of a provider network without a sender IP (RFC 5227), because another
// hypervisor may hold the local gateways there, and the floating IPs of virtual IPs. Without those, it asks only if mayBePhysical holds.
func (r *Responder) askWithoutAddress(local *localView, network *networkView, key flow.LearnedKey, destination entry.MAC) error {
	hasFloatingIP := slices.ContainsFunc(local.floatingIPs, func(floating entry.FloatingIP) bool { return floating.Network == key.Network })
	isNeeded := hasFloatingIP || slices.Contains(local.gatewayNetworks, key.Network) || local.isProvider(key.Network) && r.mayBePhysical(network, key)
	if !isNeeded || !isUnicast(key.IP) {
		return nil
	}
	return r.sendToProvider(key.Network, encodeDirectedARPRequest(Neighbor{MAC: flow.GetGatewayHostMAC(local.host.TunnelIP)}, Neighbor{IP: key.IP}, destination))
}

// mayBePhysical reports whether a physical machine holds the virtual IP of key, or no candidate has answered the last question for it.
func (r *Responder) mayBePhysical(network *networkView, key flow.LearnedKey) bool {
	if learned := r.learned[key.Network][key]; learned != nil {
		return learned.questionCount > 1 || !network.isCandidate(key.IP, learned.macs[0])
	}
	return r.queries[key] != nil && r.queries[key].age > 0
}

func (l *localView) addGateway(gateway entry.LocalGateway) {
	if l.gateways == nil {
		l.gateways = map[uint16]entry.LocalGateway{}
	}
	l.gateways[gateway.Slot] = gateway
	if !slices.Contains(l.gatewayNetworks, gateway.Network) {
		l.gatewayNetworks = append(l.gatewayNetworks, gateway.Network)
	}
}

// ComputeBroadcastInterval returns the seconds between two repeated announcements of an address in a network with routes.
func ComputeBroadcastInterval(routes []entry.GuestRoute) int {
	return guestRoutes(routes).getBroadcastInterval()
}
