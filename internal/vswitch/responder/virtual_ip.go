package responder

import (
	"errors"
	"slices"

	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file finds the port that holds an address of several ports' pairs. Agents tell each other in ARP requests through the tunnel:
//
//	sender IP  target IP  meaning
//	0          address    a probe, which asks for the holder
//	address    address    an announcement, which names the holder by its port's own MAC. From agentMAC it answers a probe.
//	0          0          an invitation to probe the sender for every address that its guests may hold
//	address    0          a delivery: the migrating port with the frame's source MAC receives for the address with the sender MAC

// encodeProbe returns a request without a sender IP (RFC 5227), which changes no ARP cache.
func encodeProbe(ip entry.IP) []byte { return encodeARPRequest(Neighbor{MAC: agentMAC}, ip) }

func (r *Responder) probeLocalCandidates(local *localView, network *networkView, key flow.LearnedKey) error {
	return r.sendToPorts(local.selectSlots(key.Network, func(port *localPort) bool { return network.mayHold(key, port.mac) }), encodeGuestProbe(key))
}

// putDelivery makes port receive the packets for the address of guest with the MAC of guest.
func (r *Responder) putDelivery(local *localView, port *localPort, guest Neighbor) (err error) {
	for _, isARP := range [...]bool{false, true} {
		key := flow.LearnedKey{Network: port.network, IP: guest.IP, Slot: port.slot, IsARP: isARP}
		if guest.MAC == port.mac || isARP && !local.providers[port.network].HasVersion4Flows {
			err = errors.Join(err, r.deleteLearned(key))
		} else {
			_, putErr := r.putLearned(key, guest.MAC)
			err = errors.Join(err, putErr)
		}
	}
	return err
}

// learnFromPort takes any ARP packet from an address as the port's claim to it, as an ARP cache does.
func (r *Responder) learnFromPort(packet *Packet) error {
	local := r.readLocalView()
	port := local.ports[packet.getSlot()]
	if port == nil {
		return nil
	}
	sender, target := decodeARP(port.network, packet.Frame)
	if local.mayRedirectOwnIP(port, sender.IP) {
		return r.learnOwnIP(local, port, sender, target, decodeLayer[*layers.ARP](packet.Frame).Operation == layers.ARPReply)
	}
	_, isFloating := local.floatingByIP[getKey(sender)]
	if isFloating || !r.readNetworkView(port.network).isCandidate(sender.IP, port.mac) {
		return nil
	}
	if port.migration.IsArriving {
		r.hasArrived[port.migration] = true
	}
	holder, err := Neighbor{port.network, sender.IP, port.mac}, r.putDelivery(local, port, sender)
	var askers []entry.IP
	if pending := r.queries[getKey(holder)]; pending != nil {
		askers = pending.askers
	}
	isChanged, learnErr := r.learnHolder(holder)
	announcement := encodeARPRequest(holder, holder.IP)
	if !isChanged && target != sender.IP {
		return errors.Join(err, learnErr, r.sendToHosts(local, port.network, askers, encodeAnswer(announcement)))
	}
	r.recordClaim(getKey(holder))
	// The former holder's switch answers a physical network's requests until its agent knows better.
	err = errors.Join(err, learnErr, r.sendToHosts(local, port.network, r.listDomainHosts(port.network), announcement), r.announceToGuests(local, holder))
	if local.isProvider(port.network) {
		return errors.Join(err, r.sendToProvider(port.network, announcement))
	}
	return errors.Join(err, r.announceFloatingIP(local, port, holder.IP))
}

func (r *Responder) learnFromTunnel(packet *Packet) error {
	sender, target := decodeARP(packet.getNetwork(), packet.Frame)
	if sender.Network == 0 {
		return nil
	}
	local, network, host := r.readLocalView(), r.readNetworkView(sender.Network), entry.IP(packet.Fields[flow.FieldTunnelSource])
	switch {
	case sender.IP == 0 && target == 0:
		r.confirmHolders(local, sender.Network, host)
		return nil
	case sender.IP == 0:
		return r.answerProbe(local, network, flow.LearnedKey{Network: sender.Network, IP: target}, host)
	case target == 0:
		port := local.findPort(sender.Network, entry.NewMAC(decodeLayer[*layers.Ethernet](packet.Frame).SrcMAC))
		if port == nil || !port.migration.IsArriving || r.hasArrived[port.migration] || !network.isCandidate(sender.IP, port.mac) && !local.mayRedirectOwnIP(port, sender.IP) {
			return nil
		}
		return r.putDelivery(local, port, sender)
	case sender.IP != target || !network.isCandidate(target, sender.MAC):
		return nil
	}
	isChanged, err := r.learnRemoteHolder(packet, getKey(sender), sender.MAC)
	if !isChanged || err != nil {
		return err
	}
	return r.announceToGuests(local, sender)
}

// confirmHolders probes the hypervisor with the tunnel IP host for each learned address of a network that its guests may hold.
func (r *Responder) confirmHolders(local *localView, number uint32, host entry.IP) {
	if len(r.learned[number]) == 0 {
		return
	}
	r.scheduleLearned(local.getNetworkAccount(number), jobID{kind: jobConfirmation, network: number, ip: host}, func(key flow.LearnedKey, learned *learnedFlow) error {
		local, network := r.readLocalView(), r.readNetworkView(number)
		switch port := local.ports[key.Slot]; {
		case port != nil && network.targets[port.migration.MAC] == host:
			return r.sendDelivery(key, learned)
		case key.Slot != 0 || !slices.Contains(network.listHostsThatMayHold(key), host):
			return nil
		case host == local.host.TunnelIP:
			return r.probeLocalCandidates(local, network, key)
		}
		return r.sendToHosts(local, number, []entry.IP{host}, encodeAgentProbe(key))
	})
}

// sendDelivery gives the target of a leaving port the MAC that its guest has announced, if key is that of such a port's delivery.
func (r *Responder) sendDelivery(key flow.LearnedKey, learned *learnedFlow) error {
	local := r.readLocalView()
	port := local.ports[key.Slot]
	if port == nil || port.migration.Network != key.Network || port.migration.IsArriving || !key.IsDelivery() || key.IsARP {
		return nil
	}
	target := r.readNetworkView(key.Network).targets[port.migration.MAC]
	if target == 0 {
		return nil // The migration has just ended.
	}
	return r.sendToHosts(local, key.Network, []entry.IP{target}, replaceSourceMAC(encodeARPRequest(Neighbor{IP: key.IP, MAC: learned.macs[0]}, 0), port.migration.MAC))
}

// answerProbe asks the guests only if no local one has recently confirmed the address, so that their load does not grow with the askers.
func (r *Responder) answerProbe(local *localView, network *networkView, key flow.LearnedKey, asker entry.IP) error {
	if learned := r.learned[key.Network][key]; learned != nil && learned.age <= refreshAge && local.findPort(key.Network, learned.macs[0]) != nil {
		return r.sendToHosts(local, key.Network, []entry.IP{asker}, encodeAnswer(encodeHolder(key, learned.macs[0])))
	}
	if len(local.selectSlots(key.Network, func(port *localPort) bool { return network.mayHold(key, port.mac) })) == 0 {
		return nil
	}
	isNew := r.queries[key] == nil
	if pending := r.getQuery(key); !slices.Contains(pending.askers, asker) {
		pending.askers = append(pending.askers, asker)
	}
	if !isNew {
		return nil
	}
	return r.probeLocalCandidates(local, network, key)
}
