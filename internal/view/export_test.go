package view

import "github.com/nalora-cloud/holdfast/internal/entry"

// NewStoreFromUpdates returns a store at version with the effect of updates, and without a history.
func NewStoreFromUpdates(seed entry.Seed, version uint64, updates ...*Update) *Store {
	store := NewStore(seed, version, nil)
	emptyHistory := store.history
	store.history = history{disabled: true}
	for _, update := range updates {
		store.Apply(version, update)
	}
	store.history = emptyHistory
	return store
}

// DeriveConcurrently is what DeriveUpdate does for many changes.
var DeriveConcurrently = deriveConcurrently

// ForceConcurrency makes Apply treat every update as a large one.
func (s *Store) ForceConcurrency() { s.minConcurrentSize = 0 }

// SetMaxHistorySize replaces the bound of the history.
func (s *Store) SetMaxHistorySize(size int) { s.history.getMaxSize = func(int) int { return size } }

// GetHistorySize returns the number of bytes in the history.
func (s *Store) GetHistorySize() int { return s.history.size }

// CountInterned returns the number of wide keys and values in the store.
func (s *Store) CountInterned() (count int) {
	for shard := range s.interners {
		count += s.interners[shard].Len()
	}
	return count
}

// SetMinSharedViewCount replaces the number of views from which a partition gets a shared queue.
func (s *Store) SetMinSharedViewCount(count int) { s.shared.limits.minViewCount = count }

// ShrinkSharedQueues makes short runs evict and trim shared queues, and pack them in several ranges.
func (s *Store) ShrinkSharedQueues() {
	limits := &s.shared.limits
	limits.slotCount, limits.minIdleDistance, limits.minLogLength, limits.maxRangeLength = 6, 32, 16, 8
}

// CountPackedEntries returns the number of puts and deletions that the present shared queues have packed.
func (s *Store) CountPackedEntries() (count int) {
	for _, q := range s.shared.queues {
		if q != nil {
			count += q.packedCount
		}
	}
	return count
}

// GetHistoryHorizon returns the last version that the history does not cover.
func (s *Store) GetHistoryHorizon() uint64 { return s.history.horizon }
