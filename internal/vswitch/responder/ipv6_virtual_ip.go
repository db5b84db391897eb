package responder

import (
	"errors"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file is virtual_ip.go for IPv6, whose queries and learned flows it shares. Between agents a probe is a neighbor
// solicitation and an announcement is an advertisement, both for the MAC of all nodes, which a switch passes to its agent.

// encodeGuestProbe asks a guest for the address of key.
func encodeGuestProbe(key flow.LearnedKey) []byte {
	if key.IsIPv6() {
		return encodeSolicitation(agentEndpoint, getSolicitedNodes(key.IPv6), key.IPv6)
	}
	return encodeProbe(key.IP)
}

// encodeAgentProbe asks another agent for the holder of the address of key.
func encodeAgentProbe(key flow.LearnedKey) []byte {
	if key.IsIPv6() {
		return encodeSolicitation(agentEndpoint, allNodes, key.IPv6)
	}
	return encodeProbe(key.IP)
}

// encodeHolder tells another agent that the port with mac has the address of key.
func encodeHolder(key flow.LearnedKey, mac entry.MAC) []byte {
	if key.IsIPv6() {
		return encodeIPv6Announcement(endpoint{key.IPv6, mac}, 0)
	}
	return encodeARPRequest(Neighbor{key.Network, key.IP, mac}, key.IP)
}

// resolveIPv6NextHop is resolveNextHop for IPv6. The packet can be a solicitation, which the holder then answers itself.
func (r *Responder) resolveIPv6NextHop(packet *Packet) error {
	key, local := flow.LearnedKey{Network: packet.getNetwork(), IPv6: flow.GetNeighborIPv6(&packet.Fields)}, r.readLocalView()
	// Every hypervisor gets a physical network's solicitations, so each answers only for its own ports.
	if key.IPv6.IsZero() || packet.hasSharedMeter() && local.isProvider(key.Network) && decodeNeighborMessage(packet.Frame) != nil && !local.mayUseAddress(key.Network, key.IPv6.Addr()) {
		return nil
	}
	if pending := r.queries[key]; pending != nil && len(pending.packets) > 0 {
		if len(pending.packets) < maxWaitingPackets {
			pending.packets = append(pending.packets, packet)
		}
		return nil
	}
	network := r.readNetworkView(key.Network)
	var macs []entry.MAC
	switch port := local.ports[packet.getSlot()]; {
	case key.IsGroup() && port != nil:
		key.Slot, macs = port.slot, network.getPeers(key, port.mac)
	case r.learned[key.Network][key] != nil:
		// The packet was already on its way, or another program has deleted the flow.
		macs = r.learned[key.Network][key].macs
	default:
		r.getQuery(key).packets = []*Packet{packet}
		return r.askForHolder(local, network, key, broadcastMAC)
	}
	delete(r.learned[key.Network], key)
	if _, err := r.putLearned(key, macs...); err != nil {
		return err
	}
	return r.resumePacket(packet, flow.TableLearned)
}

// askPhysicalNetwork solicits the address of key from destination, or with broadcastMAC from all. The hypervisor asks in its
// own name, because a frame from the MAC of a port or a gateway would attract their traffic, which may belong elsewhere.
func (r *Responder) askPhysicalNetwork(local *localView, key flow.LearnedKey, destination entry.MAC) error {
	if !local.isProvider(key.Network) {
		return nil
	}
	mac := flow.GetGatewayHostMAC(local.host.TunnelIP)
	receiver := getSolicitedNodes(key.IPv6)
	if destination != broadcastMAC {
		receiver = endpoint{key.IPv6, destination}
	}
	return r.sendToProvider(key.Network, encodeSolicitation(endpoint{mac.ComputeLinkLocal(), mac}, receiver, key.IPv6))
}

// learnIPv6Holder is learnHolder for IPv6.
func (r *Responder) learnIPv6Holder(local *localView, network uint32, holder endpoint) (isChanged bool, err error) {
	isChanged, err = r.learnAddress(flow.LearnedKey{Network: network, IPv6: holder.ip}, holder.mac)
	if isChanged {
		err = errors.Join(err, r.announceGateway(local, network, holder))
	}
	return isChanged, err
}

// learnFromIPv6Port takes an advertisement for an address of a pair as the port's claim to it.
func (r *Responder) learnFromIPv6Port(packet *Packet) error {
	message, local := decodeNeighborMessage(packet.Frame), r.readLocalView()
	port := local.ports[packet.getSlot()]
	if message == nil || !message.isAdvertisement || port == nil || !port.hasPairs() {
		return nil
	}
	key, holder := flow.LearnedKey{Network: port.network, IPv6: message.target.ip}, endpoint{message.target.ip, port.mac}
	if !r.readNetworkView(port.network).mayHold(key, port.mac) {
		return nil
	}
	var askers []entry.IP
	if pending := r.queries[key]; pending != nil {
		askers = pending.askers
	}
	isChanged, err := r.learnIPv6Holder(local, port.network, holder)
	announcement := encodeIPv6Announcement(holder, message.flags&flagRouter)
	if !isChanged && !message.destination.ip.Addr().IsMulticast() {
		return errors.Join(err, r.sendToHosts(local, port.network, askers, encodeAnswer(announcement)))
	}
	r.recordClaim(key)
	guestErr := r.sendToIPv6Guests(local, port.network, port.mac, announcement)
	err = errors.Join(err, guestErr, r.sendToHosts(local, port.network, r.listDomainHosts(port.network), announcement))
	// The switch passes the guest's own multicast to a physical network.
	if local.isProvider(port.network) && !message.destination.ip.Addr().IsMulticast() {
		err = errors.Join(err, r.sendToProvider(port.network, announcement))
	}
	return err
}

func (r *Responder) learnFromIPv6Tunnel(packet *Packet) error {
	message := decodeNeighborMessage(packet.Frame)
	if message == nil {
		return nil
	}
	key := flow.LearnedKey{Network: packet.getNetwork(), IPv6: message.target.ip}
	local, network := r.readLocalView(), r.readNetworkView(key.Network)
	if !message.isAdvertisement {
		return r.answerProbe(local, network, key, entry.IP(packet.Fields[flow.FieldTunnelSource]))
	}
	if !network.mayHold(key, message.target.mac) {
		return nil
	}
	isChanged, err := r.learnRemoteHolder(packet, key, message.target.mac)
	if !isChanged || err != nil {
		return err
	}
	err = r.announceGateway(local, key.Network, message.target)
	guestErr := r.sendToIPv6Guests(local, key.Network, message.target.mac, replaceSourceMAC(packet.Frame, message.target.mac))
	return errors.Join(err, guestErr)
}

// refreshIPv6Flow is refreshFlow for IPv6.
func (r *Responder) refreshIPv6Flow(local *localView, network *networkView, key flow.LearnedKey, learned *learnedFlow) (err error) {
	if key.IsGroup() {
		if port := local.ports[key.Slot]; port != nil && port.network == key.Network && port.hasIPv6() {
			_, err = r.putLearned(key, network.getPeers(key, port.mac)...)
			return err
		}
		return r.deleteLearned(key)
	}
	mac := learned.macs[0]
	isCandidate := network.mayHold(key, mac)
	isPhysical := local.isProvider(key.Network) && network.locations[mac] == 0 && !network.ipv6.assigned[key.IPv6].IsFixed
	// The agent of a holder on another hypervisor may be down for any time.
	isExpired := learned.age > maxAge && (!isCandidate || network.locations[mac] == local.host.TunnelIP)
	if !isCandidate && !isPhysical || isExpired {
		return r.deleteLearned(key)
	}
	if isRefreshDue(learned.age) {
		return r.confirmHolder(local, network, key, learned)
	}
	return nil
}

// isIPv6Gateway reports whether the address of key is the gateway of a subnet.
func (r *Responder) isIPv6Gateway(key flow.LearnedKey) bool {
	return slices.ContainsFunc(r.readServices(key.Network), func(record entry.Record) bool {
		return record.Kind() == entry.KindIPv6Subnet && record.IPv6Subnet().Gateway == key.IPv6
	})
}
