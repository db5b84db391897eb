package ovs

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch/conntrack"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file keeps conntrack flushes from delaying a write. Open vSwitch walks its whole
// table for each zone, on the thread that also forwards for the userspace datapath.

const (
	// maxCheapWalkCount bounds the entries that a write may visit for flushes that it could omit or defer.
	maxCheapWalkCount = 100_000
	// deferredFlushInterval is the pause between two deferred flushes.
	deferredFlushInterval = 500 * time.Millisecond
)

func (s *Switch) getDatapath() datapath {
	target := datapath{runDirectory: s.config.RunDirectory}
	if bridge := s.database.Load().getBridge(); bridge != nil {
		target.kind = bridge.getDatapathType()
	}
	return target
}

// isFlushCheap also returns true if the table's size is unknown.
func (d datapath) isFlushCheap(zoneCount int) bool {
	if zoneCount == 0 {
		return true
	}
	usage, err := d.readConntrackUsage()
	return err != nil || usage.Count*zoneCount <= maxCheapWalkCount
}

// startCounting gives a limit to the zones that have none, before their first packet:
// the userspace datapath counts only the entries that it has admitted under a limit.
func (d datapath) startCounting(zones []uint16) error {
	if d.kind == kernelDatapath {
		return nil
	}
	current, err := d.readZoneLimits(zones)
	limits := map[uint16]int{}
	for zone, limit := range current {
		if limit.limit == 0 {
			limits[zone] = d.getUnlimited()
		}
	}
	if err != nil {
		return err
	}
	return d.setZoneLimits(limits)
}

// removeEmptyZones returns zones without those that have counted no entry.
func (s *Switch) removeEmptyZones(d datapath, zones []uint16) []uint16 {
	if d.kind == kernelDatapath || s.hasDatabaseLimits.Load() {
		return zones
	}
	limits, _ := d.readZoneLimits(zones) // After an error, no zone has a limit.
	return slices.DeleteFunc(slices.Clone(zones), func(zone uint16) bool { return limits[zone].limit > 0 && limits[zone].count == 0 })
}

// deleteKernelEntries empties zones in one walk.
func (d datapath) deleteKernelEntries(zones []uint16) error {
	return control.RunInNamespace(d.runDirectory, func() error {
		entries, err := conntrack.ListEntries(zones)
		if err != nil {
			return err
		}
		return conntrack.DeleteEntries(slices.Concat(slices.Collect(maps.Values(entries))...))
	})
}

// flushLargeTable empties zones with the fewest walks. The caller holds mutex.
func (s *Switch) flushLargeTable(target datapath, zones []uint16) error {
	if zones = s.removeEmptyZones(target, zones); len(zones) == 0 {
		return nil
	}
	if target.kind == kernelDatapath {
		err := target.deleteKernelEntries(zones)
		if err == nil {
			return nil
		}
		s.logger.Warn("cannot flush conntrack zones in one walk; Open vSwitch flushes them one by one", "error", err)
	}
	// The switch forwards between two exchanges.
	for _, zone := range zones {
		if err := s.link.FlushZones([]uint16{zone}); err != nil {
			return err
		}
	}
	return nil
}

// flushContinuously empties the zones that releaseZones has left, and repeats a failed save of the owners.
func (s *Switch) flushContinuously(ctx context.Context) {
	for wait.Sleep(ctx, deferredFlushInterval) == nil {
		if err := s.flushReleasedZones(); err != nil && ctx.Err() == nil {
			s.logger.Warn("cannot flush the conntrack zone of a deleted port", "error", err)
		}
	}
}

// flushReleasedZones walks a large table at most once.
func (s *Switch) flushReleasedZones() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	link := s.liveLink.Load()
	if link == nil || !link.IsMaster() || link.needsSynchronize || s.zones.used == nil || len(s.zones.owners) == len(s.zones.used) && !s.zones.isUnsaved {
		return nil
	}
	target := s.getDatapath()
	released, retained := s.splitRetained(s.zones.listReleased(s.zones.used))
	remaining := s.removeEmptyZones(target, released)
	flushCount := len(remaining)
	var err error
	switch {
	case target.isFlushCheap(flushCount):
		err = link.FlushZones(remaining)
	case target.kind == kernelDatapath:
		err = s.flushLargeTable(target, remaining)
	default:
		flushCount = 1
		err = s.flushLargeTable(target, remaining[:flushCount])
	}
	if err != nil {
		return err
	}
	owners := maps.Clone(s.zones.used)
	for _, zone := range append(retained, remaining[flushCount:]...) {
		owners[zone] = foreignOwner
	}
	s.recordOwners(owners)
	return nil
}
