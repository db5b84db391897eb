package responder

import (
	"errors"
	"slices"

	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file has the part of neighbor discovery (RFC 4861, section 7) that the guests cannot do among themselves: it answers for
// the router, a gateway and the metadata service, and tells the guests and a physical network when an address has moved.

// answerSolicitation handles flow.RequestIPv6Solicitation.
func (r *Responder) answerSolicitation(packet *Packet) error {
	message := decodeNeighborMessage(packet.Frame)
	if message == nil || message.isAdvertisement {
		return nil
	}
	if !packet.hasSharedMeter() && flow.IsForIPv6Router(&packet.Fields) {
		return r.advertiseNeighbor(packet.getSlot(), message.source, endpoint{message.target.ip, message.destination.mac}, flagRouter)
	}
	local := r.readLocalView()
	port := local.ports[packet.getSlot()]
	if packet.hasSharedMeter() {
		return r.passToCandidates(local, packet, message)
	} else if port == nil || !port.hasIPv6() {
		return nil
	}
	if port.metadataIP != 0 && message.target.ip == entry.GetMetadataIPv6(port.metadataIP) && !message.source.ip.IsZero() {
		return r.advertiseNeighbor(port.slot, message.source, endpoint{message.target.ip, entry.MetadataServiceMAC}, 0)
	}
	if message.target.ip == flow.AgentIPv6 {
		return r.resolveGateway(local, port, message.source)
	}
	if packet.getNetwork() != 0 {
		return r.passToCandidates(local, packet, message)
	}
	// Port security has stopped the message, because the guest has chosen its own link-local address. It would not
	// accept the answer of another guest, whose packets for that address no switch passes. So it gets one from here.
	network, key := r.readNetworkView(port.network), flow.LearnedKey{Network: port.network, IPv6: message.target.ip}
	if neighbor := network.ipv6.assigned[key.IPv6]; neighbor.IsFixed && neighbor.MAC != port.mac {
		return r.advertiseNeighbor(port.slot, message.source, endpoint{key.IPv6, neighbor.MAC}, r.getRouterFlag(port.network, neighbor.MAC))
	}
	return nil
}

// advertiseNeighbor answers a solicitation of the port in slot, from asker.
func (r *Responder) advertiseNeighbor(slot uint16, asker, target endpoint, flags uint8) error {
	return r.answerIPv6(slot, encodeNeighborAdvertisement(target, asker, target, flags|flagSolicited))
}

// getRouterFlag returns flagRouter for the router and for a port that is a gateway. Without it, a guest deletes its default route.
func (r *Responder) getRouterFlag(network uint32, mac entry.MAC) uint8 {
	options := r.readIPv6Options()
	if options.routerMACs[network] == mac {
		return flagRouter
	}
	for key, gatewayMAC := range options.gatewayMACs {
		if key.Network == network && gatewayMAC == mac {
			return flagRouter
		}
	}
	return 0
}

// passToCandidates gives a solicitation for an unassigned address of a provider network to the other local ports whose pairs contain it.
func (r *Responder) passToCandidates(local *localView, packet *Packet, message *neighborMessage) error {
	key := flow.LearnedKey{Network: packet.getNetwork(), IPv6: message.target.ip}
	slots := local.selectSlots(key.Network, func(port *localPort) bool {
		return port.slot != packet.getSlot() && port.mayUseAddress(key.IPv6.Addr())
	})
	if len(slots) == 0 {
		return nil
	}
	network := r.readNetworkView(key.Network)
	return r.sendToPorts(slices.DeleteFunc(slots, func(slot uint16) bool { return !network.mayHold(key, local.ports[slot].mac) }), packet.Frame)
}

// resolveGateway handles a solicitation for flow.AgentIPv6, from asker at port. An advertisement must come from a link-local address, so that one
// stands for a gateway that is a virtual IP or a physical machine. The guest gets its answer from announceGateway if the MAC is not known yet.
func (r *Responder) resolveGateway(local *localView, port *localPort, asker endpoint) error {
	subnet := r.readIPv6Options().findPortSubnet(port)
	if subnet == nil || subnet.Gateway.IsZero() {
		return nil
	}
	key, network := flow.LearnedKey{Network: port.network, IPv6: subnet.Gateway}, r.readNetworkView(port.network)
	if learned := r.learned[key.Network][key]; learned != nil {
		return r.advertiseNeighbor(port.slot, asker, endpoint{flow.AgentIPv6, learned.macs[0]}, flagRouter)
	}
	if r.queries[key] != nil {
		return nil
	}
	r.getQuery(key)
	return r.askForHolder(local, network, key, broadcastMAC)
}

// announceGateway tells the guests whose gateway is holder its MAC.
func (r *Responder) announceGateway(local *localView, network uint32, holder endpoint) error {
	options := r.readIPv6Options()
	if _, isGateway := options.gatewayMACs[flow.LearnedKey{Network: network, IPv6: holder.ip}]; !isGateway {
		return nil
	}
	return r.sendToPorts(local.selectSlots(network, func(port *localPort) bool {
		subnet := options.findPortSubnet(port)
		return subnet != nil && subnet.Gateway == holder.ip && port.mac != holder.mac
	}), encodeIPv6Announcement(endpoint{flow.AgentIPv6, holder.mac}, flagRouter))
}

// learnFromIPv6Provider passes a physical network's multicast advertisements on to the local guests, and learns the next hops that are needed.
func (r *Responder) learnFromIPv6Provider(packet *Packet) (err error) {
	number := packet.getNetwork()
	if decodeLayer[*layers.ICMPv6RouterAdvertisement](packet.Frame) != nil {
		return r.sendToIPv6Guests(r.readLocalView(), number, 0, packet.Frame)
	}
	message := decodeNeighborMessage(packet.Frame)
	if message == nil || !message.isAdvertisement || message.target.ip == flow.AgentIPv6 {
		return nil
	}
	key, isMulticast := flow.LearnedKey{Network: number, IPv6: message.target.ip}, message.destination.ip.Addr().IsMulticast()
	isNeeded := r.learned[number][key] != nil || r.queries[key] != nil
	if !isNeeded && !isMulticast {
		return nil
	}
	local, network := r.readLocalView(), r.readNetworkView(number)
	if neighbor := network.ipv6.assigned[key.IPv6]; neighbor.IsFixed && neighbor.MAC != message.target.mac {
		return nil
	}
	if isNeeded {
		_, err = r.learnIPv6Holder(local, number, message.target)
	}
	if isMulticast {
		err = errors.Join(err, r.sendToIPv6Guests(local, number, message.target.mac, packet.Frame))
	}
	return err
}

// ipv6Placement is where a port's addresses were last announced on a physical network.
type ipv6Placement struct {
	segment entry.Provider
	mac     entry.MAC
	ips     []entry.IPv6
	placementState
}

// announceIPv6Placement tells a physical network where the addresses of port are, in the first ticks of a placement. Later the guest's
// own answers do that, because each solicitation reaches it. Only the guest knows where a migrating port is.
func (r *Responder) announceIPv6Placement(local *localView, port *localPort, known *ipv6Placement) {
	if !local.isProvider(port.network) {
		return
	}
	current := ipv6Placement{local.providers[port.network], port.mac, port.listOwnIPv6(), placementState{known.age + 1, port.isMigrating()}}
	if current.segment != known.segment || current.mac != known.mac || !slices.Equal(current.ips, known.ips) || known.isMigrating {
		current.age = 0
	}
	*known = current
	if current.isMigrating || current.age > maxConfirmationAge || !isAnnouncementDue(current.age) {
		return
	}
	scheduleItems(r, port.getAccount(), jobID{kind: jobIPv6Placement, slot: port.slot}, current.ips, func(ip entry.IPv6) error {
		local := r.readLocalView()
		port := local.ports[port.slot]
		if port == nil || port.mac != current.mac || port.isMigrating() || !local.isProvider(port.network) || !port.ownsAddress(ip.Addr()) {
			return nil
		}
		// Before feature version 6, the tenant of a port with an alias chooses this address, which may be a physical machine's.
		if guestMAC := port.ipv6Sources[0].MAC; guestMAC != port.mac && ip == guestMAC.ComputeLinkLocal() {
			return nil
		}
		return r.sendToProvider(port.network, encodeIPv6Announcement(endpoint{ip, port.mac}, r.getRouterFlag(port.network, port.mac)))
	})
}
