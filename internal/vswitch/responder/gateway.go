package responder

import (
	"errors"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file has what the holder of a gateway needs of a Responder. Package gateway elects it, and sends all ARP from its address.

// askWithoutAddress asks destination for an address of a provider network without a sender IP (RFC 5227), because another
// hypervisor may hold the local gateways there, and the floating IPs of virtual IPs. Without those, it asks only if mayBePhysical holds.
func (r *Responder) askWithoutAddress(local *localView, network *networkView, key flow.LearnedKey, destination entry.MAC) error {
	isNeeded := len(local.floatingIPs[key.Network]) > 0 || slices.Contains(local.gatewayNetworks, key.Network) || local.isProvider(key.Network) && r.mayBePhysical(network, key)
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

// resolveDefaultNextHops asks for the unknown default next hops of the local gateways' networks, before a packet needs them.
// All guests of a gateway share the meter of such packets, so one guest's stream could delay the others after a failover.
func (r *Responder) resolveDefaultNextHops(local *localView) (err error) {
	for _, network := range local.gatewayNetworks {
		var keys []flow.LearnedKey
		for _, route := range r.readGuestRoutes(network) {
			if route.Destination.Length == 0 && route.NextHop != 0 {
				keys = append(keys, flow.LearnedKey{Network: network, IP: route.NextHop})
			}
		}
		for _, record := range r.readServices(network) {
			if record.Kind() == entry.KindIPv6Subnet && !record.IPv6Subnet().Gateway.IsZero() {
				keys = append(keys, flow.LearnedKey{Network: network, IPv6: record.IPv6Subnet().Gateway})
			}
		}
		for _, key := range keys {
			if r.learned[network][key] != nil || r.queries[key] != nil {
				continue
			}
			// The view has the flow of a next hop that is a port.
			if addresses := r.readNetworkView(network); addresses.getFixedHolder(key.IP) == 0 && !addresses.ipv6.assigned[key.IPv6].IsFixed {
				r.getQuery(key)
				err = errors.Join(err, r.askForHolder(local, addresses, key, broadcastMAC))
			}
		}
	}
	return err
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
