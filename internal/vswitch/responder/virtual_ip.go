package responder

import (
	"errors"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file finds the port that holds an address of several ports' pairs. Agents tell each other in ARP requests
// through the tunnel: a probe asks for the holder, and an announcement names it by its port's own MAC.

// encodeProbe returns a request without a sender IP (RFC 5227), which changes no ARP cache.
func encodeProbe(ip entry.IP) []byte { return encodeARPRequest(Neighbor{MAC: agentMAC}, ip) }

// listVRRPPeers returns the other ports that may hold one of the addresses that the port with mac may hold.
func (n *networkView) listVRRPPeers(mac entry.MAC) (peers []entry.MAC) {
	for _, own := range n.candidates {
		if own.MAC != mac {
			continue
		}
		for _, other := range n.candidates {
			if other.MAC != mac && (own.Prefix.Contains(other.Prefix.IP) || other.Prefix.Contains(own.Prefix.IP)) {
				peers = append(peers, other.MAC)
			}
		}
	}
	slices.Sort(peers)
	peers = slices.Compact(peers)
	return peers[:min(len(peers), maxVRRPPeers)]
}

func (r *Responder) probeLocalCandidates(local *localView, network *networkView, key flow.LearnedKey) (err error) {
	candidates := network.listCandidates(key.IP)
	for _, port := range local.ports {
		if port.network == key.Network && slices.Contains(candidates, port.mac) {
			err = errors.Join(err, r.sendToPort(port.slot, encodeProbe(key.IP)))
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
	if !slices.Contains(r.readNetworkView(port.network, sender.IP).listCandidates(sender.IP), port.mac) {
		return nil
	}
	holder, delivery := Neighbor{port.network, sender.IP, port.mac}, flow.LearnedKey{Network: port.network, IP: sender.IP, Slot: port.slot}
	var err error
	if sender.MAC == port.mac {
		err = r.deleteLearned(delivery)
	} else {
		_, err = r.putLearned(delivery, sender.MAC)
	}
	var receivers []entry.IP
	if pending := r.queries[getKey(holder)]; pending != nil {
		receivers = pending.askers
	}
	isChanged, learnErr := r.learnHolder(holder)
	announcement := encodeARPRequest(holder, holder.IP)
	if isChanged || target == sender.IP {
		receivers, err = r.listDomainHosts(port.network), errors.Join(err, r.AnnounceNeighbors([]Neighbor{holder}))
		if local.isProvider[port.network] {
			err = errors.Join(err, r.sendToProvider(port.network, announcement))
		}
	}
	return errors.Join(err, learnErr, r.sendToHosts(local, port.network, receivers, announcement))
}

func (r *Responder) learnFromTunnel(packet *Packet) error {
	sender, target := decodeARP(packet.getNetwork(), packet.Frame)
	network := r.readNetworkView(sender.Network, target)
	if sender.IP == 0 {
		return r.answerProbe(network, flow.LearnedKey{Network: sender.Network, IP: target}, entry.IP(packet.Fields[flow.FieldTunnelSource]))
	}
	if sender.IP != target || !slices.Contains(network.listCandidates(target), sender.MAC) {
		return nil
	}
	isChanged, err := r.learnHolder(sender)
	if !isChanged || err != nil {
		return err
	}
	return r.AnnounceNeighbors([]Neighbor{sender})
}

// answerProbe asks the guests only if no local one has recently confirmed the address, so that their load does not grow with the askers.
func (r *Responder) answerProbe(network *networkView, key flow.LearnedKey, asker entry.IP) error {
	local := r.readLocalView()
	if learned := r.learned[key.Network][key]; learned != nil && learned.age <= refreshAge && local.findPort(key.Network, learned.macs[0]) != nil {
		return r.sendToHosts(local, key.Network, []entry.IP{asker}, encodeARPRequest(Neighbor{key.Network, key.IP, learned.macs[0]}, key.IP))
	}
	if len(network.listCandidates(key.IP)) == 0 {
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
