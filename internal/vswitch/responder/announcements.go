package responder

import (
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
	// maxAnnouncementCount bounds the frames to the guests of one network for one write.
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

// placement is where an address was last announced.
type placement struct {
	slot    uint16
	segment entry.Provider
	placementState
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

// HandleWrite must follow each write that changes the flows of local ports or has changes. It only schedules jobs.
func (r *Responder) HandleWrite(changes []NeighborChange) {
	local, placementCount := r.readLocalView(), len(r.placements)
	for _, change := range changes {
		if change.IPv6.IP.IsZero() {
			delete(r.placements, change.Neighbor) // A floating IP may have left and returned since the last call.
		}
	}
	if !local.host.HasServices {
		return
	}
	r.forgetFormerSegments(local)
	if len(changes) == 0 || local != r.placementView || len(r.placements) < placementCount {
		r.announcePlacements(local, false)
	}
	r.announceChanges(local, changes)
}

func (c NeighborChange) getKey() flow.LearnedKey {
	return flow.LearnedKey{Network: c.Network, IP: c.IP, IPv6: c.IPv6.IP}
}

// announceChanges schedules one job for each network with changes and local ports.
func (r *Responder) announceChanges(local *localView, changes []NeighborChange) {
	for _, change := range changes {
		network := change.Network
		if len(local.networkPorts[network]) == 0 {
			continue
		}
		if r.changedNeighbors[network] == nil {
			r.changedNeighbors[network] = map[flow.LearnedKey]NeighborChange{}
			frameCount := 0
			scheduleJob(r, local.getNetworkAccount(network), jobID{kind: jobChangedNeighbors, network: network},
				func() []NeighborChange { return r.takeChanges(network) },
				func(change NeighborChange) error { return r.announceChange(change, &frameCount) })
		}
		// Of several changes of an address only the last counts, because the order is not kept.
		earlier, isRepeated := r.changedNeighbors[network][change.getKey()]
		change.IsNew = change.IsNew && (!isRepeated || earlier.IsNew && change.IPv6.IP.IsZero())
		r.changedNeighbors[network][change.getKey()] = change
	}
}

// takeChanges returns the changed addresses of network of which a local guest may have an outdated MAC, the certain ones first.
func (r *Responder) takeChanges(network uint32) []NeighborChange {
	var changed, added []NeighborChange
	_, hasArrival := r.arrivalAges[network]
	isProvider := r.readLocalView().isProvider(network)
	for key, change := range r.changedNeighbors[network] {
		// A new address may have been a physical machine's, a floating or a virtual IP, or known on another hypervisor.
		switch _, isForgotten := r.forgottenAges[key]; {
		case !change.IsNew:
			changed = append(changed, change)
		case isProvider && !key.IsIPv6() || isForgotten || r.learned[network][key] != nil || hasArrival:
			added = append(added, change)
		}
	}
	delete(r.changedNeighbors, network)
	return append(changed, added...)
}

// announceChange sends nothing once frameCount, to which it adds, has reached maxAnnouncementCount.
func (r *Responder) announceChange(change NeighborChange, frameCount *int) (err error) {
	if *frameCount >= maxAnnouncementCount {
		return nil
	}
	if later, isChanged := r.changedNeighbors[change.Network][change.getKey()]; isChanged {
		change = later
	}
	local, previousCount := r.readLocalView(), r.scheduler.operationCount
	switch holder := (endpoint{change.IPv6.IP, change.IPv6.MAC}); {
	case holder.ip == flow.AgentIPv6: // Before feature version 6, a port can have that address.
	case !holder.ip.IsZero():
		err = r.sendToIPv6Guests(local, change.Network, holder.mac, encodeIPv6Announcement(holder, r.getRouterFlag(change.Network, holder.mac)))
	case !r.readNetworkView(change.Network).isReservedVirtualIP(change.IP):
		err = r.announceToGuests(local, change.Neighbor)
	}
	*frameCount += r.scheduler.operationCount - previousCount
	return err
}

// announceToGuests sends a gratuitous ARP request for neighbor to the other local ports of its network.
func (r *Responder) announceToGuests(local *localView, neighbor Neighbor) error {
	slots := local.selectSlots(neighbor.Network, func(port *localPort) bool { return port.mac != neighbor.MAC && !slices.Contains(port.ips, neighbor.IP) })
	return r.sendToPorts(slots, encodeARPRequest(neighbor, neighbor.IP))
}

// listPlacedAddresses returns an address without an IP if port has pairs, and the port's addresses in provider networks.
func (l *localView) listPlacedAddresses(port *localPort) (addresses []Neighbor) {
	if port.hasPairs() {
		addresses = append(addresses, Neighbor{Network: port.network, MAC: port.mac})
	}
	for _, ip := range port.ips {
		if floating, found := l.floatingByPortIP[flow.LearnedKey{Network: port.network, IP: ip}]; found {
			addresses = append(addresses, getFloatingNeighbor(floating))
		} else if l.isProvider(port.network) {
			addresses = append(addresses, Neighbor{port.network, ip, port.mac})
		}
	}
	return addresses
}

// hasPlacement reports whether address is among the listPlacedAddresses of port, which may be nil.
func (l *localView) hasPlacement(port *localPort, address Neighbor) bool {
	if port == nil {
		return false
	}
	if floating, found := l.floatingByIP[getKey(address)]; found && address == getFloatingNeighbor(floating) {
		return floating.PortNetwork == port.network && slices.Contains(port.ips, floating.PortIP)
	}
	isOwn := address.Network == port.network && address.MAC == port.mac
	return isOwn && (address.IP == 0 && port.hasPairs() || l.isProvider(port.network) && slices.Contains(port.ips, address.IP))
}

// announcePlacements schedules the announcements of the new placements, and with isTick of those that are due.
func (r *Responder) announcePlacements(local *localView, isTick bool) {
	if local != r.placementView {
		r.placementView = local
		maps.DeleteFunc(r.placements, func(address Neighbor, known placement) bool {
			return !local.floatingByIP[getKey(address)].IsVirtual && !local.hasPlacement(local.ports[known.slot], address)
		})
	}
	placementKind, virtualKind := jobNewPlacements, jobNewVirtualFloatingIPs
	if isTick {
		placementKind, virtualKind = jobPlacements, jobVirtualFloatingIPs
	}
	for slot, port := range local.ports {
		if !port.hasPairs() && !local.isProvider(port.network) && len(local.floatingIPs) == 0 {
			continue
		}
		scheduleJob(r, port.getAccount(), jobID{kind: placementKind, slot: slot}, func() []Neighbor { return local.listPlacedAddresses(port) }, func(address Neighbor) error {
			if local := r.readLocalView(); local.hasPlacement(local.ports[slot], address) {
				return r.announcePlacement(local, local.ports[slot], address, isTick)
			}
			return nil
		})
	}
	for network, floatingIPs := range local.virtualFloatingIPs {
		scheduleItems(r, local.getNetworkAccount(network), jobID{kind: virtualKind, network: network}, floatingIPs, func(floating entry.FloatingIP) error {
			return r.refreshVirtualFloatingIP(floating, isTick)
		})
	}
	maps.DeleteFunc(r.hasArrived, func(migration entry.PortMigration, _ bool) bool {
		return local.ports[migration.Slot] == nil || local.ports[migration.Slot].migration != migration
	})
	for _, migration := range local.migrations {
		if migration.IsArriving {
			r.arrivalAges[migration.Network] = 0
		} else {
			r.scheduleLearned(local.ports[migration.Slot].getAccount(), jobID{kind: jobDeliveries, network: migration.Network}, r.sendDelivery)
		}
	}
}

// announcePlacement announces that address is at port if that is new, and with isTick if a repetition is due.
func (r *Responder) announcePlacement(local *localView, port *localPort, address Neighbor, isTick bool) error {
	known, isKnown := r.placements[address]
	current := placement{port.slot, local.providers[address.Network], placementState{known.age + 1, port.isMigrating()}}
	isNew := !isKnown || known.slot != current.slot || known.segment != current.segment || known.isMigrating && !current.isMigrating
	if isNew {
		current.age = 0
	} else if !isTick {
		current.age = known.age
	}
	r.placements[address] = current
	switch isDue := isAnnouncementDue(current.age); {
	case !isNew && !isTick:
	case address.IP == 0:
		if isDue && current.age <= maxConfirmationAge {
			scheduleItems(r, local.getNetworkAccount(port.network), jobID{kind: jobInvitation, network: port.network}, []uint32{port.network}, r.inviteProbes)
		}
		return r.askForOwnIP(local, port, current.age)
	// Only the guest knows where a migrating port is. Either hypervisor can receive for its floating IP.
	case isDue && (!port.isMigrating() || address.Network != port.network && !port.migration.IsArriving):
		return r.announceToProvider(address, current.age)
	}
	return nil
}

// inviteProbes has all agents, this one included, ask the local guests of network for the addresses that they may hold.
func (r *Responder) inviteProbes(network uint32) error {
	local := r.readLocalView()
	r.confirmHolders(local, network, local.host.TunnelIP)
	return r.sendToHosts(local, network, r.listDomainHosts(network), encodeProbe(0))
}

func advanceGuestCacheAges[Key comparable](ages map[Key]int) {
	for key, age := range ages {
		ages[key]++
		if age >= guestCacheAge {
			delete(ages, key)
		}
	}
}
