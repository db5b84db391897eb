package responder

import (
	"maps"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

// learnOwnIP handles ARP from an IP of port that a pair covers. The port receives for it with another MAC only if the guest
// answers a probe from that MAC and not from the port's, because a request can leave through any device of the guest.
func (r *Responder) learnOwnIP(local *localView, port *localPort, sender Neighbor, isReply bool) error {
	key := flow.LearnedKey{Network: port.network, IP: sender.IP, Slot: port.slot}
	_, hasOwnAnswer := r.ownAnswerTicks[key]
	switch learned := r.learned[key.Network][key]; {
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

func (r *Responder) expireOwnAnswers() {
	maps.DeleteFunc(r.ownAnswerTicks, func(_ flow.LearnedKey, tick int) bool { return r.tickCount-tick >= maxQueryAge })
}
