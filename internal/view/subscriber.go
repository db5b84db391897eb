package view

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
)

const (
	// minQueueLimit is the size in bytes up to which a subscriber's queue may always grow.
	minQueueLimit = 4 << 20
	// maxCopiedSize is the size in bytes of the largest change or partition that
	// each queue copies. The queues share a larger one.
	maxCopiedSize = 512
	// MaxSmallQueueSize is the size in bytes above which a queue gains nothing from waiting for more changes.
	MaxSmallQueueSize = 16 << 10
)

// Subscriber is the queue of changes to one hypervisor's view.
type Subscriber struct {
	// The struct is two cache lines, and a change writes only the first.
	overflowed bool
	// index identifies the subscriber in partition.subscribers.
	index      uint32
	summary    entry.Summary
	queue      entry.Encoder
	notify     func()
	hypervisor *string
}

type subscriberSet struct {
	byHypervisor map[string][]*Subscriber
	// byIndex has nil at 0 and at freeIndexes.
	byIndex     []*Subscriber
	freeIndexes []uint32
}

func (s *subscriberSet) add(subscriber *Subscriber) {
	if last := len(s.freeIndexes) - 1; last >= 0 {
		subscriber.index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
	} else {
		subscriber.index, s.byIndex = uint32(len(s.byIndex)), append(s.byIndex, nil)
	}
	s.byIndex[subscriber.index] = subscriber
	s.byHypervisor[*subscriber.hypervisor] = append(s.byHypervisor[*subscriber.hypervisor], subscriber)
}

func (s *subscriberSet) remove(subscriber *Subscriber) {
	s.byIndex[subscriber.index], s.freeIndexes = nil, append(s.freeIndexes, subscriber.index)
	hypervisor := *subscriber.hypervisor
	s.byHypervisor[hypervisor] = slices.DeleteFunc(s.byHypervisor[hypervisor], func(other *Subscriber) bool { return other == subscriber })
	if len(s.byHypervisor[hypervisor]) == 0 {
		delete(s.byHypervisor, hypervisor)
	}
}

// Changes lead an agent to the view at Version.
type Changes struct {
	Chunks []entry.Chunk
	// Size is the number of bytes in Chunks.
	Size    int
	Version uint64
	// Summary describes the whole view at Version.
	Summary entry.Summary
}

// Inventory is what an agent already has. The zero value asks for every entry.
type Inventory struct {
	digests        hashtable.Table[[1]uint64, uint64]
	acceptsPatches bool
	// Version, unless 0, is the version of the agent's content.
	Version        uint64
	hasMissedPatch bool
}

// HasMissedPatch reports whether Subscribe replaced a partition because the history,
// although it covers Version, did not lead to the agent's digest. That is a defect.
func (i *Inventory) HasMissedPatch() bool { return i.hasMissedPatch }

// NewInventory returns the inventory of partitions, whose digests have the low halves in digests.
func NewInventory(partitions, digests []uint64, acceptsPatches bool) *Inventory {
	inventory := &Inventory{acceptsPatches: acceptsPatches}
	count := min(len(partitions), len(digests))
	inventory.digests.Reserve(count)
	for index, id := range partitions[:count] {
		if id != 0 {
			inventory.digests.Put([1]uint64{id}, digests[index])
		}
	}
	return inventory
}

// Subscribe queues a snapshot of hypervisor's view, and all later changes. The
// snapshot accounts for every partition, in the shortest form that inventory
// allows. With the changes behind it, it is a snapshot of their version, so the
// first TakeChanges may come at any time. Apply calls notify when the queue
// stops being empty, and while it is large. A hypervisor may have several subscribers.
func (s *Store) Subscribe(hypervisor string, inventory *Inventory, notify func()) *Subscriber {
	subscriber := &Subscriber{hypervisor: &hypervisor, notify: notify}
	s.subscribers.add(subscriber)

	snapshot := &subscriber.queue
	entered := s.changeReferences(subscriber, s.roots[hypervisor], 1)
	missing := entered[:0]
	var hasKept, hasMissed bool
	for _, index := range entered {
		p := s.partitions.get(index)
		subscriber.summary.Add(p.getSummary())
		digest, known := inventory.digests.Get([1]uint64{uint64(p.getID())})
		if known && digest == p.digestLow {
			snapshot.Keep(p.getID())
			hasKept = true
			continue
		}
		outcome := patchUnsuitable
		if known && inventory.acceptsPatches {
			outcome = s.history.encodePatch(p, digest, inventory.Version, snapshot)
		}
		if outcome != patchEncoded {
			missing, hasMissed = append(missing, index), hasMissed || outcome == patchNotFound
		}
	}
	// An equal digest shows that the agent's content is from this cluster incarnation.
	inventory.hasMissedPatch = hasMissed && hasKept && s.history.horizon < inventory.Version && inventory.Version <= s.version
	s.encodePartitions(missing, snapshot)
	return subscriber
}

// Unsubscribe removes subscriber. Call it once.
func (s *Store) Unsubscribe(subscriber *Subscriber) {
	s.changeReferences(subscriber, s.roots[*subscriber.hypervisor], -1)
	s.subscribers.remove(subscriber)
}

// TakeChanges empties subscriber's queue, appending its chunks to buffer. They
// are valid until the next call for subscriber, which must not have overflowed.
func (s *Store) TakeChanges(subscriber *Subscriber, buffer []entry.Chunk) Changes {
	size := subscriber.queue.GetSize()
	return Changes{subscriber.queue.Flush(buffer), size, s.version, subscriber.summary}
}

// HasChanges reports whether the queue is not empty.
func (u *Subscriber) HasChanges() bool { return u.queue.GetSize() > 0 || u.overflowed }

// GetQueuedSize returns the number of bytes in the queue.
func (u *Subscriber) GetQueuedSize() int { return u.queue.GetSize() }

// IsLarge reports whether the queue exceeds MaxSmallQueueSize.
func (u *Subscriber) IsLarge() bool { return u.queue.GetSize() > MaxSmallQueueSize }

// HasOverflowed reports whether the queue grew larger than a new snapshot would be, and was discarded.
func (u *Subscriber) HasOverflowed() bool { return u.overflowed }

// queueChange adds chunks, which change the view's summary by difference. isShared says that they are immutable and large.
func (u *Subscriber) queueChange(chunks []entry.Chunk, isShared bool, difference entry.Summary) {
	wasEmpty := !u.HasChanges()
	if isShared {
		u.queue.ShareChunks(chunks)
	} else {
		for _, chunk := range chunks {
			u.queue.CopyChunk(chunk)
		}
	}
	u.summary.Add(difference)
	u.finishChange(wasEmpty)
}

// finishChange follows each addition to the queue. wasEmpty is the negation of HasChanges before it.
func (u *Subscriber) finishChange(wasEmpty bool) {
	if wasEmpty || u.IsLarge() {
		u.notify()
	}
	if u.overflowed || u.queue.GetSize() > minQueueLimit+2*entry.EncodedSize*int(u.summary.Count) {
		u.queue, u.overflowed = entry.Encoder{}, true
	}
}

// extendView adds a reference to a partition and queues those that thereby enter the view.
func (s *Store) extendView(subscriber *Subscriber, referenced partitionIndex) {
	entered, wasEmpty := s.changeReferences(subscriber, referenced, 1), !subscriber.HasChanges()
	if len(entered) == 0 {
		return
	}
	for _, index := range entered {
		subscriber.summary.Add(s.partitions.get(index).getSummary())
	}
	s.encodePartitions(entered, &subscriber.queue)
	subscriber.finishChange(wasEmpty)
}

// reduceView removes a reference to a partition and queues the drop of those that thereby leave the view.
func (s *Store) reduceView(subscriber *Subscriber, referenced partitionIndex) {
	left, wasEmpty := s.changeReferences(subscriber, referenced, -1), !subscriber.HasChanges()
	if len(left) == 0 {
		return
	}
	for _, index := range left {
		p := s.partitions.get(index)
		subscriber.summary.Subtract(p.getSummary())
		subscriber.queue.Replace(p.getID(), nil)
	}
	subscriber.finishChange(wasEmpty)
}

// changeReferences adds difference, 1 or -1, to subscriber's references to
// the partition first, which may be 0. It returns the non-empty partitions that
// thereby enter or leave the view, in scratch space.
//
// The traversal is breadth-first, so that it can prefetch.
func (s *Store) changeReferences(subscriber *Subscriber, first partitionIndex, difference int32) []partitionIndex {
	if first == 0 {
		return nil
	}
	pending, crossed := append(s.pending[:0], first), s.crossed[:0]
	for position, prefetchedCount := 0, 1; position < len(pending); position++ {
		for ; prefetchedCount < min(len(pending), position+lookahead); prefetchedCount++ {
			p := s.partitions.get(pending[prefetchedCount])
			s.links.PrefetchKey(p.subscribers, subscriber.index)
			s.links.PrefetchSlots(p.children)
		}
		p := s.partitions.get(pending[position])
		count, wasInView := s.links.Insert(&p.subscribers, subscriber.index)
		if *count += uint32(difference); *count == 0 {
			s.links.Delete(&p.subscribers, subscriber.index)
		} else if wasInView {
			continue
		}
		if p.entries.Len() > 0 {
			crossed = append(crossed, pending[position])
		}
		pending = s.appendChildren(pending, p)
	}
	s.pending, s.crossed = pending, crossed
	return crossed
}

// encodePartitions adds the blocks that replace the partitions at indexes to encoder.
func (s *Store) encodePartitions(indexes []partitionIndex, encoder *entry.Encoder) {
	prefetchEntries := func(index *partitionIndex) {
		if p := s.partitions.get(*index); !p.isEncoded {
			s.entries.PrefetchSlots(p.entries)
		}
	}
	prefetchStart(indexes, prefetchEntries)
	applyWithLookahead(indexes, prefetchEntries, func(index *partitionIndex) {
		p := s.partitions.get(*index)
		if p.entries.Len()*entry.EncodedSize <= maxCopiedSize {
			encoder.Replace(p.getID(), s.collectEntries(p))
			return
		}
		if !p.isEncoded {
			var whole entry.Encoder
			whole.Replace(p.getID(), s.collectEntries(p))
			s.encoded[*index], p.isEncoded = whole.Finish(), true
		}
		encoder.ShareChunks(s.encoded[*index])
	})
}
