package ovs

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/responder"
)

// A cached stream follows a write only when the revalidation of the whole cache reaches its megaflow. But each megaflow matches the
// cache generation in ct_label, so a connection that gets a new one misses the cache at once. That changes no verdict, and any
// connection that this file omits still follows with the revalidation. See journal/cache-generations.md.

const (
	// A listing visits each entry of the table, and with the userspace datapath formats those of its zone.
	listingRequestCost, userspaceVisitCost, userspaceFormatCost, kernelVisitCost = 200 * time.Microsecond, 100 * time.Nanosecond, 5 * time.Microsecond, 2 * time.Microsecond
	// generationCost covers the ICMP error and the connection's next upcall.
	generationCost = 50 * time.Microsecond
	// maxListingStall bounds one listing on the thread that forwards for the userspace datapath.
	maxListingStall = 10 * time.Millisecond
	// Refreshes take refreshShare of one core, after refreshBurst.
	refreshShare, refreshBurst = 0.1, 100 * time.Millisecond
	refreshQueueLength         = 16
	packetsPerExchange         = 32
)

// advanceCacheGeneration follows each bundle. The first one is random, because connections keep those of an earlier agent.
func (l *link) advanceCacheGeneration() {
	l.cacheGeneration = 1 + cmp.Or(l.cacheGeneration, rand.N[uint16](flow.MaxCacheGeneration))%flow.MaxCacheGeneration
}

// getCacheGeneration returns 0 below feature version 5. No megaflow matches ct_label there, and an
// agent of release 4, to which a downgrade is still possible, misreads an entry with a label. It requires mutex.
func (s *Switch) getCacheGeneration() uint16 {
	if !s.getRequirements().HasCacheKeys {
		return 0
	}
	return s.link.cacheGeneration
}

// RefreshConnections implements vswitch.Cache.
func (s *Switch) RefreshConnections(selectors []vswitch.ConnectionSelector) {
	if !s.getRequirements().HasCacheKeys {
		return
	}
	select {
	case s.refreshes <- selectors:
	default:
	}
}

func (s *Switch) refreshContinuously(ctx context.Context) {
	budget := rate.NewLimiter(refreshShare*rate.Limit(time.Second), int(refreshBurst))
	spend := func(cost time.Duration) bool { return budget.AllowN(time.Now(), int(cost)) }
	for {
		select {
		case <-ctx.Done():
			return
		case selectors := <-s.refreshes:
			if err := s.runRefresh(selectors, spend); err != nil && ctx.Err() == nil {
				s.logger.Debug("cannot refresh cached connections, which now wait for the revalidation", "error", err)
			}
		}
	}
}

// runRefresh calls spend before each step, and omits the step if that returns false. It omits a listing that the revalidation would overtake.
func (s *Switch) runRefresh(selectors []vswitch.ConnectionSelector, spend func(time.Duration) bool) error {
	byZone := map[uint16][]vswitch.ConnectionSelector{}
	for _, selector := range selectors {
		byZone[selector.Zone] = append(byZone[selector.Zone], selector)
	}
	target := s.getDatapath()
	listings, err := target.planListings(slices.Collect(maps.Keys(byZone)))
	for _, listing := range listings {
		if listing.cost > s.GetRevalidationCost()/2 || !spend(listing.cost) {
			continue
		}
		connections, err := target.ListConnections(listing.zones)
		if err != nil {
			return err
		}
		for zone, listed := range connections {
			selected := slices.DeleteFunc(listed, func(current vswitch.TrackedConnection) bool { return !current.IsSelected(byZone[zone]) })
			for part := range slices.Chunk(selected, packetsPerExchange) {
				if !spend(generationCost * time.Duration(len(part))) {
					break
				}
				if err := s.setGenerations(zone, part); err != nil {
					return err
				}
			}
		}
	}
	return err
}

// connectionListing is one walk of the conntrack table.
type connectionListing struct {
	zones []uint16
	cost  time.Duration
}

// planListings returns the cheapest first. It omits empty zones, and those whose listing would make the switch drop packets.
func (d datapath) planListings(zones []uint16) (listings []connectionListing, err error) {
	usage, err := d.readConntrackUsage()
	if err != nil {
		return nil, err
	}
	if d.kind == kernelDatapath {
		return []connectionListing{{zones, listingRequestCost + kernelVisitCost*time.Duration(usage.Count)}}, nil
	}
	limits, err := d.readZoneLimits(zones)
	for zone, limit := range limits {
		count := limit.count
		if limit.limit == 0 {
			count = usage.Count // The datapath has not counted this zone.
		}
		if cost := listingRequestCost + userspaceVisitCost*time.Duration(usage.Count) + userspaceFormatCost*time.Duration(count); count > 0 && cost <= maxListingStall {
			listings = append(listings, connectionListing{[]uint16{zone}, cost})
		}
	}
	slices.SortFunc(listings, func(a, b connectionListing) int { return cmp.Compare(a.cost, b.cost) })
	return listings, err
}

// setGenerations gives connections the generation of the last bundle, so that those which shared a megaflow still do.
func (s *Switch) setGenerations(zone uint16, connections []vswitch.TrackedConnection) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.link == nil {
		return errDisconnected
	}
	actions := flow.ConnectionUpdate{Zone: zone, Generation: s.getCacheGeneration()}.NewActions()
	return s.link.SendPacketBatch(len(connections), func(index int) ([]flow.Action, []byte) {
		return actions, responder.EncodeConnectionError(connections[index].Connection)
	})
}
