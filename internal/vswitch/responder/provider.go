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
	publicMAC, _ := network.getPublicMAC(sender.IP)
	isPublic := sender.MAC != 0 && publicMAC == sender.MAC
	if network.getFixedHolder(sender.IP) != 0 && !isPublic || isSwitchReply || !local.mayBeHolder(network, sender) {
		return nil
	}
	if isNeeded {
		_, err = r.learnHolder(sender)
	}
	if target == sender.IP {
		err = errors.Join(err, r.announceToGuests(local, sender))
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
func (r *Responder) forgetFormerSegments(local *localView) {
	for number, segment := range local.providers {
		former, isKnown := r.segments[number]
		if !isKnown || former.PhysicalNetwork == segment.PhysicalNetwork && former.VLAN == segment.VLAN {
			continue
		}
		maps.DeleteFunc(r.nextHopMACs, func(key flow.LearnedKey, _ entry.MAC) bool { return key.Network == number })
		// What is learned from now on is of the new segment.
		flows := maps.Clone(r.learned[number])
		scheduleItems(r, accountID{network: number}, jobID{kind: jobFormerSegment, network: number}, listKeys(flows), func(key flow.LearnedKey) error {
			if learned := flows[key]; learned == r.learned[number][key] && key.Slot == 0 && !r.readNetworkView(number).isCandidate(key.IP, learned.macs[0]) {
				return r.deleteLearned(key)
			}
			return nil
		})
	}
	r.segments = local.providers
}
