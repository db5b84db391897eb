package responder

import (
	"errors"
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file decides who is told that an address has changed. Each audience has one announcer:
//
//   - The guests of a hypervisor cache an address's MAC. Their own agent tells them when its switch
//     resolves the address in another way than they may have learned.
//   - A physical network caches a MAC's location. The agent of a port tells it when the port's placement is new.
//   - The other agents cache the holders of virtual IPs. The agent of a port with pairs has them
//     ask its guest again when the port's placement is new.
//
// A placement is new when the agent starts, when the port arrives, when its migration ends in either
// way, and when its network moves to another physical segment.

const (
	// maxAnnouncementCount bounds the frames to guests for one write.
	maxAnnouncementCount = 4096
	// maxAnnouncementInterval, in ticks, is below the usual aging time of a physical switch's MAC table.
	maxAnnouncementInterval = 64
	// maxConfirmationAge is the last tick at which an agent invites probes. The first frame to a hypervisor can be lost.
	maxConfirmationAge = 4
	// guestCacheAge, in ticks, outlasts a guest's ARP entries.
	guestCacheAge = 600
)

// NeighborChange is a write of the flow that resolves an address.
type NeighborChange struct {
	Neighbor
	// IsNew says that the switch knows of no other MAC or owner that the address has had.
	IsNew bool
	// IPv6, unless it is zero, replaces the IP and the MAC.
	IPv6 entry.IPv6Neighbor
}

// placement is an address at a local port. It has no IP if it stands for the port's pairs.
type placement struct {
	Neighbor
	slot    uint16
	segment entry.Provider
}

type placementState struct {
	// age is in ticks.
	age         int
	isMigrating bool
}

// isAnnouncementDue doubles the interval, so that the loss of an early announcement costs little.
func isAnnouncementDue(age int) bool { return age&(age-1) == 0 || age%maxAnnouncementInterval == 0 }

func getFloatingNeighbor(floating entry.FloatingIP) Neighbor {
	return Neighbor{floating.Network, floating.IP, entry.GetFloatingMAC(floating.IP)}
}

// HandleWrite must follow each write that changes the flows of local ports or has changes.
func (r *Responder) HandleWrite(changes []NeighborChange) error {
	var ipv4Changes, ipv6Changes []NeighborChange
	isWritten := map[Neighbor]bool{}
	for _, change := range changes {
		if change.IPv6.IP.IsZero() {
			isWritten[change.Neighbor], ipv4Changes = true, append(ipv4Changes, change)
		} else {
			ipv6Changes = append(ipv6Changes, change)
		}
	}
	// A floating IP may have left and returned since the last call.
	maps.DeleteFunc(r.placements, func(known placement, _ placementState) bool { return isWritten[known.Neighbor] })
	local := r.readLocalView()
	if !local.host.HasServices {
		return nil
	}
	return errors.Join(r.forgetFormerSegments(local), r.announcePlacements(local, false), r.probeUnknownHolders(local), r.announceToGuests(local, r.selectChanges(local, ipv4Changes)),
		r.announceIPv6Changes(local, ipv6Changes))
}

// selectChanges returns the addresses of which a local guest may have an outdated MAC, the certain ones first.
func (r *Responder) selectChanges(local *localView, changes []NeighborChange) []Neighbor {
	var changed, added []Neighbor
	networks := map[uint32]*networkView{}
	for _, port := range local.ports {
		networks[port.network] = nil
	}
	// Of several changes of an address only the last counts, because the order is not kept.
	latest := make(map[flow.LearnedKey]NeighborChange, len(changes))
	for _, change := range changes {
		earlier, isRepeated := latest[getKey(change.Neighbor)]
		change.IsNew = change.IsNew && (!isRepeated || earlier.IsNew)
		latest[getKey(change.Neighbor)] = change
	}
	for _, change := range latest {
		network, isLocal := networks[change.Network]
		_, hasArrival := r.arrivalAges[change.Network]
		_, isForgotten := r.forgottenAges[getKey(change.Neighbor)]
		wasLearned := isForgotten || r.learned[change.Network][getKey(change.Neighbor)] != nil
		// A new address may have been a physical machine's, a floating or a virtual IP, or known on another hypervisor.
		if !isLocal || change.IsNew && !local.isProvider(change.Network) && !wasLearned && !hasArrival {
			continue
		}
		if network == nil {
			network = r.readNetworkView(change.Network)
			networks[change.Network] = network
		}
		switch {
		case network.isReservedVirtualIP(change.IP):
		case change.IsNew:
			added = append(added, change.Neighbor)
		default:
			changed = append(changed, change.Neighbor)
		}
	}
	return append(changed, added...)
}

// announceToGuests sends a gratuitous ARP request for each neighbor to the other local ports of its network.
func (r *Responder) announceToGuests(local *localView, neighbors []Neighbor) (err error) {
	count := 0
	for _, neighbor := range neighbors {
		slots := local.selectSlots(neighbor.Network, func(port *localPort) bool { return port.mac != neighbor.MAC && !slices.Contains(port.ips, neighbor.IP) })
		slots = slots[:min(len(slots), maxAnnouncementCount-count)]
		count += len(slots)
		if err = r.sendToPorts(slots, encodeARPRequest(neighbor, neighbor.IP)); err != nil || count == maxAnnouncementCount {
			break
		}
	}
	return err
}

// scanPlacements iterates over the local addresses of provider networks and the local ports with pairs.
func (l *localView) scanPlacements(yield func(placement, *localPort) bool) {
	floatingIPs := map[flow.LearnedKey]entry.FloatingIP{}
	for _, floating := range l.floatingIPs {
		floatingIPs[flow.LearnedKey{Network: floating.PortNetwork, IP: floating.PortIP}] = floating
	}
	for _, port := range l.ports {
		var addresses []Neighbor
		if port.hasPairs() {
			addresses = append(addresses, Neighbor{Network: port.network, MAC: port.mac})
		}
		for _, ip := range port.ips {
			if floating, found := floatingIPs[flow.LearnedKey{Network: port.network, IP: ip}]; found {
				addresses = append(addresses, getFloatingNeighbor(floating))
			} else if l.isProvider(port.network) {
				addresses = append(addresses, Neighbor{port.network, ip, port.mac})
			}
		}
		for _, address := range addresses {
			if !yield(placement{address, port.slot, l.providers[address.Network]}, port) {
				return
			}
		}
	}
}

// announcePlacements announces the new placements, and with isTick repeats those that are due.
func (r *Responder) announcePlacements(local *localView, isTick bool) (err error) {
	placements, unconfirmed := make(map[placement]placementState, len(r.placements)), map[uint32]bool{}
	for current, port := range r.scanHeldPlacements(local) {
		state, isKnown := r.placements[current]
		isNew := !isKnown || state.isMigrating && !port.isMigrating()
		if isNew {
			state.age = 0
		} else if isTick {
			state.age++
		}
		placements[current] = placementState{state.age, port.isMigrating()}
		if current.IP == 0 && (isNew || isTick) {
			err = errors.Join(err, r.askForOwnIP(local, port, state.age))
		}
		switch {
		case !isNew && (!isTick || !isAnnouncementDue(state.age)):
		case current.IP == 0:
			unconfirmed[current.Network] = unconfirmed[current.Network] || state.age <= maxConfirmationAge
		// Only the guest knows where a migrating port is. Either hypervisor can receive for its floating IP.
		case !port.isMigrating() || current.Network != port.network && !port.migration.IsArriving:
			err = errors.Join(err, r.announceToProvider(current.Neighbor, state.age))
		}
	}
	r.placements = placements
	for network, isDue := range unconfirmed {
		if isDue {
			err = errors.Join(err, r.confirmHolders(local, network, local.host.TunnelIP), r.sendToHosts(local, network, r.listDomainHosts(network), encodeProbe(0)))
		}
	}
	maps.DeleteFunc(r.hasArrived, func(migration entry.PortMigration, _ bool) bool { return !slices.Contains(local.migrations, migration) })
	for _, migration := range local.migrations {
		if migration.IsArriving {
			r.arrivalAges[migration.Network] = 0
		} else {
			err = errors.Join(err, r.sendDeliveries(local, migration))
		}
	}
	return err
}

func advanceGuestCacheAges[Key comparable](ages map[Key]int) {
	for key, age := range ages {
		ages[key]++
		if age >= guestCacheAge {
			delete(ages, key)
		}
	}
}
