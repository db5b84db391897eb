package responder

import (
	"errors"
	"maps"

	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// learnFromProvider updates only the addresses that a floating IP has needed. It passes announcements on to the network's local ports.
func (r *Responder) learnFromProvider(packet *Packet) (err error) {
	sender, target := decodeARP(packet.getNetwork(), packet.Frame)
	key := getKey(sender)
	if _, isNextHop := r.nextHopMACs[key]; isNextHop {
		r.nextHopMACs[key] = sender.MAC
	}
	isNeeded := r.learned[key.Network][key] != nil || r.queries[key] != nil
	if !isUnicast(sender.IP) || !isNeeded && target != sender.IP {
		return nil
	}
	local, network := r.readLocalView(), r.readNetworkView(sender.Network)
	// A reply for a virtual IP is not the guest's, but from a learned flow of another switch, which may be outdated.
	// It counts only while no holder is known, because the holder's agent may be down.
	isSwitchReply := r.learned[key.Network][key] != nil && decodeLayer[*layers.ARP](packet.Frame).Operation == layers.ARPReply && network.isCandidate(sender.IP, sender.MAC)
	// No write of this switch announces another hypervisor's public address to the guests.
	isPublic := sender.MAC != 0 && network.publicMACs[sender.IP] == sender.MAC
	if network.getFixedHolder(sender.IP) != 0 && !isPublic || isSwitchReply || !local.mayBeHolder(network, sender) {
		return nil
	}
	if isNeeded {
		_, err = r.learnHolder(sender)
	}
	if target == sender.IP {
		err = errors.Join(err, r.announceToGuests(local, []Neighbor{sender}))
	}
	return err
}

// mayBeHolder reports whether holder, in a provider network, is a candidate or a physical machine.
// Before feature version 4, another tenant's port on another hypervisor may have a physical machine's MAC.
func (l *localView) mayBeHolder(network *networkView, holder Neighbor) bool {
	location := network.locations[holder.MAC]
	return location == 0 || !l.host.HasVersion4Flows && location != l.host.TunnelIP || network.isCandidate(holder.IP, holder.MAC)
}

// forgetFormerSegments deletes the next hops of each network that has moved to another VLAN or physical network.
func (r *Responder) forgetFormerSegments(local *localView) (err error) {
	for number, segment := range local.providers {
		former, isKnown := r.segments[number]
		if !isKnown || former.PhysicalNetwork == segment.PhysicalNetwork && former.VLAN == segment.VLAN {
			continue
		}
		maps.DeleteFunc(r.nextHopMACs, func(key flow.LearnedKey, _ entry.MAC) bool { return key.Network == number })
		network := r.readNetworkView(number)
		for key, learned := range r.learned[number] {
			if key.Slot == 0 && !network.isCandidate(key.IP, learned.macs[0]) {
				err = errors.Join(err, r.deleteLearned(key))
			}
		}
	}
	r.segments = local.providers
	return err
}
