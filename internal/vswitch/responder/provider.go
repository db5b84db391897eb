package responder

import (
	"errors"

	"github.com/gopacket/gopacket/layers"
)

// learnFromProvider updates only the addresses that a floating IP has needed. It passes announcements on to the network's local ports.
func (r *Responder) learnFromProvider(packet *Packet) (err error) {
	sender, target := decodeARP(packet.getNetwork(), packet.Frame)
	key := getKey(sender)
	isNeeded := r.learned[key.Network][key] != nil || r.queries[key] != nil
	if !isUnicast(sender.IP) || !isNeeded && target != sender.IP {
		return nil
	}
	network := r.readNetworkView(sender.Network)
	// A reply for a virtual IP is not the guest's, but from a learned flow of another switch, which may be outdated.
	// It counts only while no holder is known, because the holder's agent may be down.
	isSwitchReply := r.learned[key.Network][key] != nil && decodeLayer[*layers.ARP](packet.Frame).Operation == layers.ARPReply && network.isCandidate(sender.IP, sender.MAC)
	if network.getFixedHolder(sender.IP) != 0 || isSwitchReply {
		return nil
	}
	if isNeeded {
		_, err = r.learnHolder(sender)
	}
	if target == sender.IP {
		err = errors.Join(err, r.announceToGuests(r.readLocalView(), []Neighbor{sender}))
	}
	return err
}

// forgetFormerSegments deletes the next hops of each network that has moved to another VLAN or physical network.
func (r *Responder) forgetFormerSegments(local *localView) (err error) {
	for number, segment := range local.providers {
		former, isKnown := r.segments[number]
		if !isKnown || former.PhysicalNetwork == segment.PhysicalNetwork && former.VLAN == segment.VLAN {
			continue
		}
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
