package ovs

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// zoneOwners maps a conntrack zone to the network and tenant of its port, as a flow.Flow.Value.
type zoneOwners map[uint16]uint64

// foreignOwner is the owner of entries that Holdfast did not create, or whose port has left. No port has network 0.
const foreignOwner = 0

// zoneOwnerFile says whose entries each conntrack zone may hold. It is a file of
// its own, because the kernel's entries outlive both the agent and the flow table.
// A zone's owner changes here only after its flush, so a crash repeats the flush.
type zoneOwnerFile struct {
	path string
	// owners is nil until the first write after a reboot or an upgrade.
	owners zoneOwners
	// used has the owners that the table assigns. It is nil until the agent's first write of them.
	used zoneOwners
	// isUnsaved means that the last save has failed, and has left no file.
	isUnsaved bool
}

func loadZoneOwnerFile(config Config) (zoneOwnerFile, error) {
	ownerFile := zoneOwnerFile{path: filepath.Join(config.RuntimeDirectory, "zones-"+config.Bridge+".json")}
	content, err := os.ReadFile(ownerFile.path)
	if errors.Is(err, fs.ErrNotExist) {
		return ownerFile, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &ownerFile.owners)
	}
	if err != nil {
		return zoneOwnerFile{path: ownerFile.path}, fmt.Errorf("read %s: %w", ownerFile.path, err)
	}
	return ownerFile, nil
}

func (f *zoneOwnerFile) saveOwners(owners zoneOwners) error {
	if f.owners != nil && !f.isUnsaved && maps.Equal(f.owners, owners) {
		return nil
	}
	err := writeRuntimeFile(f.path, owners)
	if err != nil {
		// An older file would make a restarted agent flush the zones of the ports that it lacks.
		err = errors.Join(err, os.RemoveAll(f.path))
	}
	f.owners, f.isUnsaved = owners, err != nil
	return err
}

// listReleased returns the zones that may hold entries, and that no port of used has.
func (f *zoneOwnerFile) listReleased(used zoneOwners) (zones []uint16) {
	for zone := range f.owners {
		if _, isUsed := used[zone]; !isUsed {
			zones = append(zones, zone)
		}
	}
	return zones
}

// recordOwners does not fail: the table must not depend on free space in the runtime directory.
func (s *Switch) recordOwners(owners zoneOwners) {
	s.reportAuxiliaryTask(taskZoneFile, s.zones.saveOwners(owners))
}

// collectZoneOwners returns the owners that flows assign.
func collectZoneOwners(flows []flow.Flow) zoneOwners {
	owners := zoneOwners{}
	for _, current := range flows {
		if zone, found := current.Key.GetZone(); found {
			owners[zone] = current.Value
		}
	}
	return owners
}

// planBatch returns the owners after batch, or nil if it changes none.
func (f *zoneOwnerFile) planBatch(batch *vswitch.Batch) zoneOwners {
	assigned := collectZoneOwners(batch.Puts)
	var released []uint16
	for _, key := range batch.Deletes {
		if zone, found := key.GetZone(); found {
			released = append(released, zone)
		}
	}
	if len(assigned)+len(released) == 0 {
		return nil
	}
	owners := zoneOwners{}
	maps.Copy(owners, f.used)
	if f.used == nil {
		maps.Copy(owners, f.owners)
		maps.DeleteFunc(owners, func(_ uint16, owner uint64) bool { return owner == foreignOwner })
	}
	maps.Copy(owners, assigned)
	for _, zone := range released {
		delete(owners, zone)
	}
	return owners
}

// listDifferingZones returns the zones of owners that have another owner, or none, in other.
func listDifferingZones(owners, other zoneOwners) (zones []uint16) {
	for zone, owner := range owners {
		if otherOwner, found := other[zone]; !found || otherOwner != owner {
			zones = append(zones, zone)
		}
	}
	return zones
}

// prepareZones empties the zones that get a new owner in next, before any flow leads that owner's packets there.
func (s *Switch) prepareZones(next zoneOwners, mode vswitch.SynchronizeMode) error {
	current := s.zones.owners
	if current == nil {
		// Without a file of owners, the entries are those of the running ports, unless the bridge had another controller.
		current = maps.Clone(next)
		if mode == vswitch.Adopt && !s.state.Load().Fence.IsPinned() {
			for zone := range current {
				current[zone] = foreignOwner
			}
		}
	}
	target, changed := s.getDatapath(), listDifferingZones(next, current)
	var err error
	if target.isFlushCheap(len(changed)) {
		err = s.link.FlushZones(changed)
	} else {
		// A zone without a recorded owner has entries only if another program uses the agent's range, and those lack the ports' ct_mark.
		err = s.flushLargeTable(target, slices.DeleteFunc(slices.Clone(changed), func(zone uint16) bool {
			_, hasOwner := current[zone]
			return !hasOwner
		}))
	}
	if err != nil {
		return err
	}
	// A new connection may follow a restart of the datapath, which loses its limits.
	if !s.link.hasCountedZones {
		changed, s.link.hasCountedZones = slices.Collect(maps.Keys(next)), true
	}
	_ = target.startCounting(changed) // The connectionLimiter reports a failure to set limits.
	// A zone that is in use stays with its previous owner, who can create entries until the write.
	prepared := maps.Clone(next)
	maps.Copy(prepared, current)
	for zone, owner := range next {
		if prepared[zone] == foreignOwner && s.zones.used != nil {
			prepared[zone] = owner // No flow leads there.
		}
	}
	s.recordOwners(prepared)
	return nil
}

// releaseZones empties the zones whose owner the write of next has removed, and deletes the meters of free slots.
// It leaves the retained zones to flushContinuously, and in a large table all free ones.
func (s *Switch) releaseZones(next zoneOwners) error {
	s.zones.used = next
	released := s.zones.listReleased(next)
	var meters []flow.Meter
	for _, zone := range released {
		if s.zones.owners[zone] != foreignOwner {
			meters = append(meters, flow.ListPortMeters(zone)...)
		}
	}
	if err := s.link.DeleteMeters(meters); err != nil {
		return err
	}
	target, changed, owners := s.getDatapath(), listDifferingZones(s.zones.owners, next), maps.Clone(next)
	var err error
	_, deferred := s.splitRetained(released)
	if target.isFlushCheap(len(changed)) {
		err = s.link.FlushZones(slices.DeleteFunc(changed, func(zone uint16) bool { return slices.Contains(deferred, zone) }))
	} else {
		deferred, err = released, s.flushLargeTable(target, listDifferingZones(next, s.zones.owners))
	}
	for _, zone := range deferred {
		owners[zone] = foreignOwner
	}
	if err == nil {
		s.recordOwners(owners)
	}
	return err
}
