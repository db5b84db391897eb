package responder

import (
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// learnOwnIP handles ARP from an IP of port that a pair covers. The port receives for it with another MAC only if the guest
// answers a probe from that MAC and not from the port's, because a request can leave through any device of the guest.
func (r *Responder) learnOwnIP(local *localView, port *localPort, sender Neighbor, target entry.IP, isReply bool) error {
	key := flow.LearnedKey{Network: port.network, IP: sender.IP, Slot: port.slot}
	_, hasOwnAnswer := r.ownAnswerTicks[key]
	switch learned := r.learned[key.Network][key]; {
	// An answer to askForOwnIP can only cause a probe, so that one from the port's MAC delays no later change of the MAC.
	case isReply && target == flow.FallbackServerIP:
		r.isAnsweredByPortMAC[key] = r.isAnsweredByPortMAC[key] || sender.MAC == port.mac
		return nil
	case sender.MAC == port.mac:
		r.ownAnswerTicks[key] = r.tickCount
		return r.putDelivery(local, port, sender)
	case hasOwnAnswer:
		return nil
	case isReply:
		return r.putDelivery(local, port, sender)
	case learned != nil && learned.macs[0] == sender.MAC:
		return nil
	}
	return r.sendToPort(port.slot, encodeProbe(sender.IP))
}

// askForOwnIP finds the MACs at which a guest that has arrived without a migration, age ticks ago, has its port's IPs.
// It asks for one at a time, because every device of the guest may answer, and all answers pass the port's meter.
// It sends no probe, which a guest that is booting would take for an address conflict (RFC 5227, section 2.1.1).
func (r *Responder) askForOwnIP(local *localView, port *localPort, age int) error {
	ips := slices.DeleteFunc(slices.Clone(port.ips), func(ip entry.IP) bool { return !local.mayRedirectOwnIP(port, ip) })
	if len(ips) == 0 || !isAnnouncementDue(age/len(ips)) {
		return nil
	}
	// The order of secondary IPs can differ between two reads of the view.
	ip := slices.Sorted(slices.Values(ips))[age%len(ips)]
	if r.learned[port.network][flow.LearnedKey{Network: port.network, IP: ip, Slot: port.slot}] != nil {
		return nil
	}
	return r.sendToPort(port.slot, encodeARPRequest(Neighbor{IP: flow.FallbackServerIP, MAC: agentMAC}, ip))
}

// probeOwnIPs sends one probe for each IP for which only other MACs than the port's have answered askForOwnIP.
func (r *Responder) probeOwnIPs(local *localView) {
	unanswered := map[uint16][]flow.LearnedKey{}
	for key, isAnswered := range r.isAnsweredByPortMAC {
		if !isAnswered && local.ports[key.Slot] != nil {
			unanswered[key.Slot] = append(unanswered[key.Slot], key)
		}
	}
	clear(r.isAnsweredByPortMAC)
	for slot, keys := range unanswered {
		// With the IP in its ID, no job of a later tick replaces one that waits.
		scheduleItems(r, local.ports[slot].getAccount(), jobID{kind: jobOwnIPs, slot: slot, ip: keys[0].IP}, keys, func(key flow.LearnedKey) error {
			local := r.readLocalView()
			if port := local.ports[slot]; port != nil && port.network == key.Network && local.mayRedirectOwnIP(port, key.IP) {
				return r.sendToPort(slot, encodeProbe(key.IP))
			}
			return nil
		})
	}
}

func (r *Responder) expireOwnAnswers() {
	maps.DeleteFunc(r.ownAnswerTicks, func(_ flow.LearnedKey, tick int) bool { return r.tickCount-tick >= maxQueryAge })
}
