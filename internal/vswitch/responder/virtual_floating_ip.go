package responder

import (
	"errors"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file keeps the floating IP of a virtual IP with that address's holder.

func getVirtualKey(floating entry.FloatingIP) flow.LearnedKey {
	return flow.LearnedKey{Network: floating.PortNetwork, IP: floating.PortIP}
}

// findLocalHolder returns nil unless floating is that of a virtual IP which a local port holds, and has confirmed since the agent's start.
func (r *Responder) findLocalHolder(local *localView, floating entry.FloatingIP) *localPort {
	if learned := r.learned[floating.PortNetwork][getVirtualKey(floating)]; floating.IsVirtual && learned != nil && learned.age < adoptedAge {
		return local.findPort(floating.PortNetwork, learned.macs[0])
	}
	return nil
}

// scanHeldPlacements is localView.scanPlacements, and adds the floating IPs whose virtual IPs have a local holder.
func (r *Responder) scanHeldPlacements(local *localView) func(yield func(placement, *localPort) bool) {
	return func(yield func(placement, *localPort) bool) {
		for _, floating := range local.floatingIPs {
			if port := r.findLocalHolder(local, floating); port != nil && !yield(placement{getFloatingNeighbor(floating), port.slot, local.providers[floating.Network]}, port) {
				return
			}
		}
		local.scanPlacements(yield)
	}
}

// announceFloatingIP follows a local port's claim to a virtual IP. Another hypervisor may have had the floating IP unnoticed.
func (r *Responder) announceFloatingIP(local *localView, port *localPort, ip entry.IP) error {
	for _, floating := range local.floatingIPs {
		if floating.IsVirtual && getVirtualKey(floating) == (flow.LearnedKey{Network: port.network, IP: ip}) {
			address := getFloatingNeighbor(floating)
			r.placements[placement{address, port.slot, local.providers[floating.Network]}] = placementState{isMigrating: port.isMigrating()}
			return r.announceToProvider(address, 0)
		}
	}
	return nil
}

// probeUnknownHolders asks the local candidates for each virtual IP that has a floating IP and no known holder. No packet
// from the physical network would: the switch accepts none for the floating IP until then.
func (r *Responder) probeUnknownHolders(local *localView) (err error) {
	for _, floating := range local.floatingIPs {
		if key := getVirtualKey(floating); floating.IsVirtual && r.learned[key.Network][key] == nil {
			slots := local.selectSlots(key.Network, func(port *localPort) bool { return port.mayHoldAddress(key.IP) })
			err = errors.Join(err, r.sendToPorts(slots, encodeProbe(key.IP)))
		}
	}
	return err
}
