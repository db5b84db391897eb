package view

import (
	"iter"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
	"github.com/nalora-cloud/holdfast/internal/prefetch"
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
	// duplicates has the number of contributions to a partition's key beyond the first, unless that is 0.
	duplicates hashtable.Table[[2]uint64, int]
	// encoded caches the blocks that replace a large partition.
	encoded map[partitionIndex][]entry.Chunk
	roots   map[string]partitionIndex
	// hypervisors is the inverse of roots.
	hypervisors map[entry.PartitionID]string
	tunnelPeers prefixSet
	subscribers subscriberSet
	history     history

	// Scratch space.
	resolved resolvedUpdate
	// reduced lists the partitions that the update in progress may have left unused.
	reduced          []partitionIndex
	pending, crossed []partitionIndex
	puts             []entry.Entry
	deletes          []uint64
	encoder          entry.Encoder
	chunks           []entry.Chunk
}

// NewStore returns a store at version with the content of the updates in state, which may be nil.
func NewStore(seed entry.Seed, version uint64, state iter.Seq[*Update]) *Store {
	store := &Store{
		seed:        seed,
		version:     version,
		partitions:  partitionSet{directory: arena.New[uint32]()},
		entries:     arena.New[uint64](),
		links:       arena.New[uint32](),
		encoded:     map[partitionIndex][]entry.Chunk{},
		roots:       map[string]partitionIndex{},
		hypervisors: map[entry.PartitionID]string{},
		tunnelPeers: prefixSet{},
		subscribers: subscriberSet{byHypervisor: map[string][]*Subscriber{}, byIndex: []*Subscriber{nil}},
		history:     history{disabled: true},
	}
	if state != nil {
		for update := range state {
			store.Apply(version, update, time.Time{})
		}
	}
	store.history = history{firstSequence: 1, horizon: version}
	return store
}

// GetVersion returns the version of the last Apply.
func (s *Store) GetVersion() uint64 { return s.version }

// Apply advances the store to version. The update may be nil.
func (s *Store) Apply(version uint64, update *Update, now time.Time) {
	s.version = version
	s.history.advance(now)
	if update == nil {
		return
	}
	s.resolveUpdate(update)
	applyWithLookahead(s.resolved.entryChanges, s.prefetchEntryChange, s.applyEntryChange)
	s.applyTunnelPeers(update)
	// Additions come first, so that a dependency in both lists never reaches a count of zero.
	applyWithLookahead(s.resolved.addedEdges, s.prefetchEdge, s.addEdge)
	s.applyRoots(update)
	applyWithLookahead(s.resolved.removedEdges, s.prefetchEdge, s.removeEdge)
	for _, index := range s.reduced {
		s.partitions.releaseIfUnused(index)
	}
	s.reduced = resetScratch(s.reduced)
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

// applyEntryChange encodes the net change of one partition once, for its subscribers and for the history.
func (s *Store) applyEntryChange(change *entryChange) {
	p := s.partitions.get(change.partition)
	wasEmpty := p.entries.Len() == 0
	if wasEmpty {
		s.entries.Reserve(&p.entries, len(change.added))
	}
	var difference entry.Summary
	s.puts, s.deletes = s.puts[:0], s.deletes[:0]
	for removed, added := change.removed, change.added; len(removed)+len(added) > 0; {
		var changed entry.Record
		if len(added) == 0 || len(removed) > 0 && removed[0].Key < added[0].Key {
			changed = removed[0]
		} else {
			changed = added[0]
		}
		countDifference := 0
		for ; len(removed) > 0 && removed[0].Key == changed.Key; removed = removed[1:] {
			countDifference--
		}
		for ; len(added) > 0 && added[0].Key == changed.Key; added = added[1:] {
			countDifference++
		}
		s.applyContributions(p, changed, countDifference, &difference)
	}
	if len(s.puts)+len(s.deletes) == 0 {
		return
	}
	previousDigest := p.digestLow
	p.digestHigh += difference.DigestHigh
	p.digestLow += difference.DigestLow
	if p.isEncoded {
		p.isEncoded = false
		delete(s.encoded, change.partition)
	}
	if p.entries.Len() == 0 {
		s.reduced = append(s.reduced, change.partition)
	}
	if s.history.disabled {
		return
	}
	if wasEmpty {
		// The change may follow a snapshot that omits p. A Put would then unmark the agent's stale entries of p.
		s.encoder.Replace(p.getID(), s.puts)
	} else {
		s.encoder.Delete(p.getID(), s.deletes)
		s.encoder.Put(p.getID(), s.puts)
	}
	s.publishBlocks(p, previousDigest, difference)
}

// applyContributions adds countDifference to the number of contributions to
// changed.Key, and gives any that remain changed.Value. It adds the effect on p's
// entries to difference, and to s.puts or s.deletes.
func (s *Store) applyContributions(p *partition, changed entry.Record, countDifference int, difference *entry.Summary) {
	value, wasPresent := s.entries.Insert(&p.entries, changed.Key)
	duplicateKey, previousCount := [2]uint64{uint64(changed.Partition), changed.Key}, 0
	if wasPresent {
		duplicateCount, _ := s.duplicates.Get(duplicateKey)
		previousCount = 1 + duplicateCount
	}
	count := previousCount + countDifference
	if count > 1 {
		s.duplicates.Put(duplicateKey, count-1)
	} else if previousCount > 1 {
		s.duplicates.Delete(duplicateKey)
	}
	if wasPresent && count > 0 && *value == changed.Value {
		return
	}
	if wasPresent {
		difference.Subtract(s.seed.Summarize(entry.Record{Partition: changed.Partition, Entry: entry.Entry{Key: changed.Key, Value: *value}}))
	}
	if count > 0 {
		*value, s.puts = changed.Value, append(s.puts, changed.Entry)
		difference.Add(s.seed.Summarize(changed))
	} else {
		s.entries.Delete(&p.entries, changed.Key)
		s.deletes = append(s.deletes, changed.Key)
	}
}

// publishBlocks moves the blocks in s.encoder, a change of p, to the history and to p's subscribers.
func (s *Store) publishBlocks(p *partition, previousDigest uint64, difference entry.Summary) {
	isShared := s.encoder.GetSize() > maxCopiedSize && p.subscribers.Len() > 0
	if isShared {
		s.chunks = s.encoder.Finish()
	} else {
		s.chunks = s.encoder.Flush(s.chunks[:0])
	}
	s.history.appendEntryChange(s.version, p, previousDigest, s.chunks)
	for _, slot := range s.links.GetSlots(p.subscribers) {
		if slot.Key == 0 {
			continue
		}
		subscriber := s.subscribers.byIndex[slot.Key]
		wasEmpty := !subscriber.HasChanges()
		if isShared {
			subscriber.queue.ShareChunks(s.chunks)
		} else {
			subscriber.queue.CopyChunk(s.chunks[0])
		}
		subscriber.summary.Add(difference)
		subscriber.finishChange(wasEmpty)
	}
}

func (s *Store) addEdge(added *edge) {
	parent := s.partitions.get(added.parent)
	count, exists := s.links.Insert(&parent.children, added.child)
	if *count++; exists {
		return
	}
	s.links.Insert(&s.partitions.get(added.child).parents, added.parent)
	s.history.append(record{version: s.version, partition: parent.getID(), kind: recordEdgeAddition}, nil)
	for _, slot := range s.links.GetSlots(parent.subscribers) {
		if slot.Key != 0 {
			s.extendView(s.subscribers.byIndex[slot.Key], added.child)
		}
	}
}

func (s *Store) removeEdge(removed *edge) {
	parent, child := s.partitions.get(removed.parent), s.partitions.get(removed.child)
	count := s.links.Find(parent.children, removed.child)
	if *count--; *count > 0 {
		return
	}
	s.links.Delete(&parent.children, removed.child)
	s.links.Delete(&child.parents, removed.parent)
	s.history.append(record{version: s.version, partition: parent.getID(), kind: recordEdgeRemoval, previous: uint64(child.getID())}, nil)
	for _, slot := range s.links.GetSlots(parent.subscribers) {
		if slot.Key != 0 {
			s.reduceView(s.subscribers.byIndex[slot.Key], removed.child)
		}
	}
	s.reduced = append(s.reduced, removed.parent, removed.child)
}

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
			s.extendView(subscriber, root)
			s.reduceView(subscriber, previous)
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
		for _, current := range s.collectEntries(p) {
			records = append(records, entry.Record{Partition: p.getID(), Entry: current})
		}
		pending = s.appendChildren(pending, p)
	}
	return records
}

// collectEntries returns the entries of p, in s.puts.
func (s *Store) collectEntries(p *partition) []entry.Entry {
	s.puts = s.puts[:0]
	for _, slot := range s.entries.GetSlots(p.entries) {
		if slot.Key != 0 {
			s.puts = append(s.puts, entry.Entry(slot))
		}
	}
	return s.puts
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
