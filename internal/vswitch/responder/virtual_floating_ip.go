package responder

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file keeps the floating IP of a virtual IP with that address's holder.

func getPortKey(floating entry.FloatingIP) flow.LearnedKey {
	return flow.LearnedKey{Network: floating.PortNetwork, IP: floating.PortIP}
}

// announceFloatingIP follows a local port's claim to a virtual IP. Another hypervisor may have had the floating IP unnoticed.
func (r *Responder) announceFloatingIP(local *localView, port *localPort, ip entry.IP) error {
	floating := local.floatingByPortIP[flow.LearnedKey{Network: port.network, IP: ip}]
	if !floating.IsVirtual {
		return nil
	}
	delete(r.placements, getFloatingNeighbor(floating))
	return r.announcePlacement(local, port, getFloatingNeighbor(floating), false)
}

// refreshVirtualFloatingIP announces floating while a local port holds its virtual IP, and has confirmed that since the agent's start. It asks
// the local candidates if no holder is known. No packet from the physical network would: the switch accepts none for the floating IP until then.
func (r *Responder) refreshVirtualFloatingIP(floating entry.FloatingIP, isTick bool) error {
	local, key, address := r.readLocalView(), getPortKey(floating), getFloatingNeighbor(floating)
	if local.floatingByPortIP[key] != floating {
		return nil
	}
	learned := r.learned[key.Network][key]
	if learned != nil && learned.age < adoptedAge {
		if port := local.findPort(key.Network, learned.macs[0]); port != nil {
			return r.announcePlacement(local, port, address, isTick)
		}
	}
	delete(r.placements, address)
	if learned != nil {
		return nil
	}
	return r.sendToPorts(local.selectSlots(key.Network, func(port *localPort) bool { return port.mayHoldAddress(key.IP) }), encodeProbe(key.IP))
}
