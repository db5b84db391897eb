package responder

import (
	"errors"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

// This file bounds the broadcasts that keep a physical network and the learned flows up to date.
// Every hypervisor receives each of them, so their rate must not grow with the number of addresses.

const (
	// maxBackgroundRate bounds the repeated broadcast announcements of all hypervisors in one network, per tick.
	maxBackgroundRate = 16
	// maxUnusedQuestions is the number of unanswered unicast requests after which an unused neighbor is forgotten.
	maxUnusedQuestions = 3
)

// guestRoutes has a network's CIDRs, without a next hop, and the DHCP routes of all of them.
type guestRoutes []entry.GuestRoute

func (r *Responder) readGuestRoutes(network uint32) guestRoutes {
	return readCached(r, entry.NewPartitionID(entry.PartitionServices, network), func() (routes guestRoutes) {
		r.readPartition(entry.PartitionServices, network, func(record entry.Record) {
			switch record.Kind() {
			case entry.KindGuestRoute:
				routes = append(routes, record.GuestRoute())
			case entry.KindSubnetRoute:
				routes = append(routes, record.SubnetRoute().GuestRoute)
			}
		})
		return routes
	})
}

func (routes guestRoutes) isNextHop(ip entry.IP) bool {
	return slices.ContainsFunc(routes, func(route entry.GuestRoute) bool { return route.NextHop == ip })
}

// findCIDR returns the zero value if no CIDR contains ip.
func (routes guestRoutes) findCIDR(ip entry.IP) entry.Prefix {
	for _, route := range routes {
		if route.NextHop == 0 && route.Destination.Contains(ip) {
			return route.Destination
		}
	}
	return entry.Prefix{}
}

// getBroadcastInterval returns the multiple of maxAnnouncementInterval with which a full network stays within maxBackgroundRate.
func (routes guestRoutes) getBroadcastInterval() int {
	const addressesPerInterval = maxAnnouncementInterval * maxBackgroundRate
	addressCount := 1
	for _, route := range routes {
		if route.NextHop == 0 {
			addressCount += 1<<(32-route.Destination.Length) - 1
		}
	}
	return (addressCount + addressesPerInterval - 1) / addressesPerInterval * maxAnnouncementInterval
}

// trackNextHops makes the next hops of the provider networks the keys of nextHopMACs.
func (r *Responder) trackNextHops(local *localView) {
	tracked := map[flow.LearnedKey]entry.MAC{}
	for network := range local.providers {
		for _, route := range r.readGuestRoutes(network) {
			if key := (flow.LearnedKey{Network: network, IP: route.NextHop}); route.NextHop != 0 {
				tracked[key] = r.nextHopMACs[key]
				if learned := r.learned[network][key]; learned != nil {
					tracked[key] = learned.macs[0]
				}
			}
		}
	}
	r.nextHopMACs = tracked
}

// announceToProvider sends a due announcement of a local address whose placement has age. Between
// two broadcasts it goes only to the next hops, which keeps the MAC known on the paths that most traffic takes.
func (r *Responder) announceToProvider(address Neighbor, age int) (err error) {
	if age < maxAnnouncementInterval || age%r.readGuestRoutes(address.Network).getBroadcastInterval() == 0 {
		return r.sendToProvider(address.Network, encodePlacementAnnouncement(address, broadcastMAC))
	}
	for key, mac := range r.nextHopMACs {
		if key.Network == address.Network && mac != 0 {
			err = errors.Join(err, r.sendToProvider(address.Network, encodePlacementAnnouncement(address, mac)))
		}
	}
	return err
}

// recordUse takes the packet counts of the switch's learned flows.
func (r *Responder) recordUse(packetCounts map[flow.LearnedKey]uint64) {
	for key, count := range packetCounts {
		if learned := r.learned[key.Network][key]; learned != nil && learned.packetCount != count {
			learned.packetCount, learned.idleAge = count, 0
		}
	}
}

// confirmHolder asks the known holder of an address, and broadcasts only if that is silent and the address is in use.
// It forgets an unused physical machine, but no next hop, which the switch must know also while the agent is down.
func (r *Responder) confirmHolder(local *localView, network *networkView, key flow.LearnedKey, learned *learnedFlow) error {
	isKept := network.mayHold(key, learned.macs[0]) || !key.IsIPv6() && r.readGuestRoutes(key.Network).isNextHop(key.IP) || key.IsIPv6() && r.isIPv6Gateway(key)
	isUnused := !isKept && learned.idleAge > refreshAge
	if isUnused && (learned.idleAge >= maxAge || learned.questionCount >= maxUnusedQuestions) {
		return r.deleteLearned(key)
	}
	destination := broadcastMAC
	if learned.questionCount == 0 || isUnused {
		destination = learned.macs[0]
	}
	learned.questionCount++
	return r.askForHolder(local, network, key, destination)
}
