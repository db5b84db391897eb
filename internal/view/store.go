package view

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
	"github.com/nalora-cloud/holdfast/internal/view/arena"
)

// Store holds all partitions of a cluster and the dependencies between them,
// and queues each change for the subscribers whose view it alters. It is not
// safe for concurrent use.
type Store struct {
	seed       entry.Seed
	version    uint64
	partitions partitionSet
	entries    *arena.Arena[uint64]
	links      *arena.Arena[uint32]
	viewArenas [shardCount]*arena.Arena[uint32]
	// duplicates has the number of contributions to a partition's key beyond the first, unless that is 0.
	// It is indexed by getShard.
	duplicates [shardCount]hashtable.Table[[2]uint64, int]
	// interners, indexed by getShard too, has the operands of the wide entries.
	interners [shardCount]entry.Interner
	// images caches the content of large partitions until they change.
	images map[partitionIndex]*image
	roots  map[string]partitionIndex
	// hypervisors is the inverse of roots.
	hypervisors map[entry.PartitionID]string
	tunnelPeers prefixSet
	subscribers subscriberSet
	history     history
	deliveryLog deliveryLog
	// minConcurrentSize is the number of records and dependencies from which Apply uses several goroutines.
	minConcurrentSize int

	shared sharedQueueSet

	// enteredEntryCount is the Update.EnteredEntryCount of the update in progress.
	enteredEntryCount int

	// Scratch space.
	resolved resolvedUpdate
	// reduced lists the partitions that the update in progress may have left unused.
	reduced                               []partitionIndex
	pending, crossed                      []partitionIndex
	subscriberIndexes, crossedSubscribers []uint32
	changedSubscribers                    []*Subscriber
	prefetchTargets                       []prefetchTarget
	content                               entry.Content
	entryBuffers
	chunks, sharedChunks []entry.Chunk
	traversals           [shardCount]traversal
}

// NewStore returns a store at version with the content of state, which it consumes and which may be nil.
func NewStore(seed entry.Seed, version uint64, state *State) *Store {
	store := &Store{
		seed:        seed,
		version:     version,
		partitions:  partitionSet{directory: arena.New[uint32]()},
		entries:     arena.New[uint64](),
		links:       arena.New[uint32](),
		images:      map[partitionIndex]*image{},
		roots:       map[string]partitionIndex{},
		hypervisors: map[entry.PartitionID]string{},
		tunnelPeers: prefixSet{},
		subscribers: subscriberSet{byHypervisor: map[string][]*Subscriber{}, hypervisors: map[*Subscriber]string{}, byIndex: []*Subscriber{nil}},
		history:     history{disabled: true},

		minConcurrentSize: 4096,
		shared:            sharedQueueSet{limits: defaultSharingLimits},
	}
	for shard := range store.viewArenas {
		store.viewArenas[shard] = arena.New[uint32]()
	}
	if state != nil {
		store.fill(state)
	}
	store.history = history{getMaxSize: getMaxHistorySize, firstSequence: 1, horizon: version}
	return store
}

// GetVersion returns the version of the last Apply.
func (s *Store) GetVersion() uint64 { return s.version }

// Apply advances the store to version. The update may be nil.
func (s *Store) Apply(version uint64, update *Update) {
	s.version, s.shared.width = version, 0
	s.history.dropOldest(len(s.roots))
	if update == nil {
		return
	}
	s.enteredEntryCount = 0
	s.resolveUpdate(update)
	if update.countItems() >= s.minConcurrentSize {
		s.applyConcurrently(update)
	} else {
		applyWithLookahead(s.resolved.entryChanges, s.prefetchEntryChange, s.applyEntryChange)
		s.applyTunnelPeers(update)
		// Additions come first, so that a dependency in both lists never reaches a count of zero.
		applyWithLookahead(s.resolved.addedEdges, s.prefetchEdge, s.addEdge)
		s.applyRoots(update)
		applyWithLookahead(s.resolved.removedEdges, s.prefetchEdge, s.removeEdge)
	}
	s.markSharedChanges()
	s.subscribers.notifyChanged()
	for _, index := range s.reduced {
		s.partitions.releaseIfUnused(index)
	}
	s.reduced, update.EnteredEntryCount = resetScratch(s.reduced), s.enteredEntryCount
	s.resolved.reset()
}

// resetScratch empties scratch, and frees it after a large update.
func resetScratch[T any](scratch []T) []T {
	if cap(scratch) > maxScratchLength {
		return nil
	}
	clear(scratch)
	return scratch[:0]
}

const maxScratchLength = 1 << 12

func (s *Store) applyRoots(update *Update) {
	if len(update.AddedRoots)+len(update.RemovedRoots) == 0 {
		return
	}
	final := map[string]partitionIndex{}
	for _, removed := range update.RemovedRoots {
		final[removed.Hypervisor] = 0
		s.partitions.get(s.partitions.insert(removed.Partition)).isRoot = false
		delete(s.hypervisors, removed.Partition)
	}
	for _, added := range update.AddedRoots {
		root := s.partitions.insert(added.Partition)
		final[added.Hypervisor], s.hypervisors[added.Partition], s.partitions.get(root).isRoot = root, added.Hypervisor, true
	}
	for hypervisor, root := range final {
		previous := s.roots[hypervisor]
		if root == previous {
			continue
		}
		s.history.append(record{version: s.version, kind: recordRegistration}, []byte(hypervisor))
		delete(s.roots, hypervisor)
		if root != 0 {
			s.roots[hypervisor] = root
		}
		for _, subscriber := range s.subscribers.byHypervisor[hypervisor] {
			s.changeView(subscriber, root, 1)
			s.changeView(subscriber, previous, -1)
		}
		if previous != 0 {
			s.reduced = append(s.reduced, previous)
		}
	}
}

// GetRecords returns the view of hypervisor, in no particular order.
func (s *Store) GetRecords(hypervisor string) (records []entry.Record) {
	var visited hashtable.Table[[1]uint64, struct{}]
	for pending := []partitionIndex{s.roots[hypervisor]}; len(pending) > 0; pending = pending[1:] {
		if pending[0] == 0 {
			continue
		}
		if _, found := visited.Insert([1]uint64{uint64(pending[0])}); found {
			continue
		}
		p := s.partitions.get(pending[0])
		for _, slot := range s.entries.GetSlots(p.entries) {
			if slot.Key != 0 {
				records = append(records, entry.Record{Partition: p.getID(), Entry: s.interners[getShard(p.getID())].Resolve(slot.Key, slot.Value)})
			}
		}
		pending = s.appendChildren(pending, p)
	}
	return records
}

// collectContent returns the entries of p, in scratch space.
func (s *Store) collectContent(p *partition) *entry.Content {
	s.content.Reset()
	for _, slot := range s.entries.GetSlots(p.entries) {
		if slot.Key != 0 {
			s.content.Add(&s.interners[getShard(p.getID())], slot.Key, slot.Value)
		}
	}
	return &s.content
}

// appendChildren appends the children of p to indexes, and prefetches them.
func (s *Store) appendChildren(indexes []partitionIndex, p *partition) []partitionIndex {
	for _, slot := range s.links.GetSlots(p.children) {
		if slot.Key != 0 {
			indexes = append(indexes, slot.Key)
			prefetch.Lines(s.partitions.get(slot.Key), 1)
		}
	}
	return indexes
}
