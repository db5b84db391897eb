package view

import (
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
	return l.deletions
}

// ImportDeletions replaces the deletions by those of history.
func (l *RemovalLog) ImportDeletions(history DeletionHistory) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deletions = history
}

// FindEarlierDeletion returns the last version before the removals that may have deleted one of resources, or 0.
func (l *RemovalLog) FindEarlierDeletion(resources map[ResourceKey]bool) uint64 {
	l.mutex.Lock()
	history, lastVersion := l.deletions, max(l.horizon, l.startVersion)
	l.mutex.Unlock()
	var filter keyFilter // It is several times faster than the map.
	for key := range resources {
		filter.add(key)
	}
	for index := sort.Search(len(history.Versions), func(index int) bool { return history.Versions[index] > lastVersion }) - 1; index >= 0; index-- {
		if key := history.Keys[index]; filter.mayContain(key) && resources[key] {
			return history.Versions[index]
		}
	}
	return history.Horizon
}
