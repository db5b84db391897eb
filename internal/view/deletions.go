package view

import (
	"maps"
	"sort"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

// maxDeletionCount bounds DeletionHistory.Keys, to 8 MB with their versions.
const maxDeletionCount = 500_000

// DeletionHistory is the part of a RemovalLog that outlasts Reset and, in a checkpoint, the process. It tells
// the first creation of an ID from a repeated one, whose earlier resource a switch may still hold.
type DeletionHistory struct {
	// Horizon is the last version whose deletions may be missing.
	Horizon uint64
	// Keys has the deleted resources, oldest first, and Versions their versions. The elements are never overwritten.
	Keys     []ResourceKey
	Versions []uint64
	// ConfirmedVersions has a version that each hypervisor's switch is known to have reached.
	ConfirmedVersions map[string]uint64
}

// RecordDeletions follows the execution of the entry at version.
func (l *RemovalLog) RecordDeletions(version uint64, changes []intent.Change) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	h := &l.deletions
	for _, change := range changes {
		if change.New == nil {
			h.Keys, h.Versions = append(h.Keys, NewResourceKey(change.Old.GetKind(), change.Old.GetMetadata().ID)), append(h.Versions, version)
		}
	}
	if excess := len(h.Keys) - maxDeletionCount; excess > 0 {
		h.Horizon, h.Keys, h.Versions = max(h.Horizon, h.Versions[excess-1]), h.Keys[excess:], h.Versions[excess:]
	}
}

// BeginIncarnation records that a switch before version may hold any resource of a discarded log.
func (l *RemovalLog) BeginIncarnation(version uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.horizon, l.deletions = version, DeletionHistory{Horizon: version}
}

// ExportDeletions returns a copy that later changes of the log do not affect.
func (l *RemovalLog) ExportDeletions() DeletionHistory {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	exported := l.deletions
	exported.ConfirmedVersions = maps.Clone(exported.ConfirmedVersions)
	return exported
}

// HasConfirmedHorizon reports whether a switch is past the horizon of the deletions now, and was not in saved.
func (l *RemovalLog) HasConfirmedHorizon(saved map[string]uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for hypervisor, version := range l.deletions.ConfirmedVersions {
		if saved[hypervisor] < l.deletions.Horizon && version >= l.deletions.Horizon {
			return true
		}
	}
	return false
}

// ImportDeletions replaces the deletions by those of history, and adds its confirmed versions.
func (l *RemovalLog) ImportDeletions(history DeletionHistory) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deletions.Horizon, l.deletions.Keys, l.deletions.Versions = history.Horizon, history.Keys, history.Versions
	for hypervisor, version := range history.ConfirmedVersions {
		l.deletions.confirmVersion(version, hypervisor)
	}
}

func (h *DeletionHistory) confirmVersion(version uint64, hypervisor string) {
	if h.ConfirmedVersions == nil {
		h.ConfirmedVersions = map[string]uint64{}
	}
	h.ConfirmedVersions[hypervisor] = max(h.ConfirmedVersions[hypervisor], version)
}

// FindEarlierDeletion returns the last version before the removals that may have deleted one of resources, or 0.
func (l *RemovalLog) FindEarlierDeletion(resources map[ResourceKey]bool) uint64 {
	l.mutex.Lock()
	history, lastVersion := l.deletions, max(l.horizon, l.startVersion)
	l.mutex.Unlock()
	for index := sort.Search(len(history.Versions), func(index int) bool { return history.Versions[index] > lastVersion }) - 1; index >= 0; index-- {
		if resources[history.Keys[index]] {
			return history.Versions[index]
		}
	}
	return history.Horizon
}

// FindConfirmed returns those of hypervisors whose switches are known to have reached version.
func (l *RemovalLog) FindConfirmed(version uint64, hypervisors []string) (confirmed []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, hypervisor := range hypervisors {
		if l.deletions.ConfirmedVersions[hypervisor] >= version {
			confirmed = append(confirmed, hypervisor)
		}
	}
	return confirmed
}
