package view

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
)

const (
	// maxCopiedSize is the size in bytes of the largest change or partition that
	// each queue copies. The queues share a larger one.
	maxCopiedSize = 512
	// MaxSmallQueueSize is the size in bytes above which a queue gains nothing from waiting for more changes.
	MaxSmallQueueSize = 16 << 10
	// maxPackedQueueSize applies instead to a queue with its ranges of shared queues, which are packed already.
	maxPackedQueueSize = 40 << 10
)

// Subscriber is the queue of changes to one hypervisor's view.
type Subscriber struct {
	// The struct is three cache lines, and a change to its own queue writes only the first.
	// backlog is nil while queue has all changes and is not full.
	backlog *backlog
	summary entry.Summary
	queue   entry.Encoder
	notify  func()
	// index identifies the subscriber in partition.views.
	index uint32
	// heldCount is the number of entries in the view at the last TakeChanges.
	heldCount uint32
	// sharedSlots has the shared queues of the view's partitions, which summary omits.
	sharedSlots slotSet
	// takenVersion is that of the last TakeChanges, or of the subscription.
	takenVersion uint64
	shared       *sharedQueueSet
	_            [40]byte
}

type subscriberSet struct {
	byHypervisor map[string][]*Subscriber
	// hypervisors is the inverse of byHypervisor.
	hypervisors map[*Subscriber]string
	// byIndex has nil at 0 and at freeIndexes.
	byIndex     []*Subscriber
	freeIndexes []uint32
	// changed has the indexes of the subscribers that the update in progress notifies, and isChanged is its inverse.
	changed   []uint32
	isChanged []bool
}

func (s *subscriberSet) markChanged(index uint32) {
	if !s.isChanged[index] {
		s.isChanged[index], s.changed = true, append(s.changed, index)
	}
}

// notifyChanged is a loop of its own, so that the cache misses of several subscribers overlap.
func (s *subscriberSet) notifyChanged() {
	applyWithLookahead(s.changed, func(index *uint32) { prefetch.Object(s.byIndex[*index]) }, func(index *uint32) {
		s.isChanged[*index] = false
		s.byIndex[*index].notify()
	})
	s.changed = s.changed[:0]
}

func (s *Store) addSubscriber(hypervisor string, subscriber *Subscriber) {
	s.subscribers.add(hypervisor, subscriber)
	subscriber.shared = &s.shared
	s.shared.unreadSlots = append(s.shared.unreadSlots, make([]slotSet, len(s.subscribers.byIndex)-len(s.shared.unreadSlots))...)
}

func (s *subscriberSet) add(hypervisor string, subscriber *Subscriber) {
	if last := len(s.freeIndexes) - 1; last >= 0 {
		subscriber.index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
	} else {
		subscriber.index, s.byIndex = uint32(len(s.byIndex)), append(s.byIndex, nil)
		s.isChanged = append(s.isChanged, make([]bool, len(s.byIndex)-len(s.isChanged))...)
	}
	s.byIndex[subscriber.index] = subscriber
	s.byHypervisor[hypervisor], s.hypervisors[subscriber] = append(s.byHypervisor[hypervisor], subscriber), hypervisor
}

func (s *subscriberSet) remove(subscriber *Subscriber) {
	s.byIndex[subscriber.index], s.freeIndexes = nil, append(s.freeIndexes, subscriber.index)
	hypervisor := s.hypervisors[subscriber]
	delete(s.hypervisors, subscriber)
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
	// Chunks has packed ranges of shared queues from the index sharedStart, and the chunks of images from imageStart.
	images                  []image
	sharedStart, imageStart int
}

// Compact returns equivalent changes in packed blocks, in which only a shared queue or the tail of an
// image repeats a key. It leaves small changes as they are. It does not use the Store, so
// call it outside of the Store's lock: it takes about a millisecond for a whole view.
func (c Changes) Compact() Changes {
	if c.Size <= MaxSmallQueueSize {
		return c
	}
	isReplaced := make(map[entry.PartitionID]bool, len(c.images))
	for _, whole := range c.images {
		isReplaced[whole.id] = true
	}
	chunks := entry.Compact(c.Chunks[:c.sharedStart], func(id entry.PartitionID) bool { return isReplaced[id] })
	chunks = append(chunks, c.Chunks[c.sharedStart:c.imageStart]...)
	for _, whole := range c.images {
		chunks = append(append(chunks, whole.getPacked()...), entry.Compact(whole.tail, nil)...)
	}
	return Changes{Chunks: chunks, Size: entry.GetSize(chunks), Version: c.Version, Summary: c.Summary, sharedStart: len(chunks), imageStart: len(chunks)}
}

// Inventory is what an agent already has. The zero value asks for every entry.
type Inventory struct {
	digests        hashtable.Table[[1]uint64, uint64]
	acceptsPatches bool
	// Version, unless 0, is the version of the agent's content.
	Version        uint64
	hasMissedPatch bool
	lastKeys       map[entry.PartitionID]uint64
}

// SetLastKeys records that the agent has no key above the one in lastKeys in each of partitions.
func (i *Inventory) SetLastKeys(partitions, lastKeys []uint64) {
	// The bound is for a malformed Hello. Each such partition takes a sketch.
	for index := range min(len(partitions), len(lastKeys), maxSketchCount) {
		if i.lastKeys == nil {
			i.lastKeys = map[entry.PartitionID]uint64{}
		}
		i.lastKeys[entry.PartitionID(partitions[index])] = lastKeys[index]
	}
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

// Unsubscribe removes subscriber. Call it once.
func (s *Store) Unsubscribe(subscriber *Subscriber) {
	for slot := range subscriber.sharedSlots.all {
		s.leaveSharedQueue(subscriber, slot)
	}
	s.changeReferences(subscriber, s.roots[s.subscribers.hypervisors[subscriber]], -1)
	s.subscribers.remove(subscriber)
	if passive := s.deliveryLog.findView(subscriber.index); passive != nil {
		*passive = passiveView{}
	}
}

// TakeChanges empties subscriber's queue, appending its chunks to buffer, which
// must be empty. They are valid until the next call for subscriber.
func (s *Store) TakeChanges(subscriber *Subscriber, buffer []entry.Chunk) Changes {
	changes := Changes{Version: s.version, Summary: s.shared.addSummaries(subscriber.summary, subscriber.sharedSlots)}
	s.sharedChunks = s.takeSharedChanges(subscriber, s.sharedChunks[:0])
	if subscriber.backlog != nil {
		changes.images, subscriber.backlog = s.encodeDeferred(subscriber), nil
	}
	changes.Chunks, subscriber.heldCount = subscriber.queue.Flush(buffer), uint32(changes.Summary.Count)
	changes.sharedStart, changes.Chunks = len(changes.Chunks), append(changes.Chunks, s.sharedChunks...)
	changes.imageStart = len(changes.Chunks)
	for _, whole := range changes.images {
		changes.Chunks = append(append(changes.Chunks, whole.chunks...), whole.tail...)
	}
	changes.Size = entry.GetSize(changes.Chunks)
	return changes
}

// HasChanges reports whether the queue is not empty.
func (u *Subscriber) HasChanges() bool {
	return u.queue.GetSize() > 0 || u.backlog != nil || *u.getUnreadSlots() != 0
}

// IsLarge reports whether the queue is worth a Compact, or too long for one frame of blocks.
func (u *Subscriber) IsLarge() bool {
	return u.IsOwnQueueLarge() || u.GetQueuedSize() > maxPackedQueueSize
}

// IsOwnQueueLarge reports whether the queue exceeds MaxSmallQueueSize without the shared queues. It reads no other memory than the subscriber's.
func (u *Subscriber) IsOwnQueueLarge() bool { return u.getOwnSize() > MaxSmallQueueSize }

func (u *Subscriber) getOwnSize() int {
	if u.backlog == nil {
		return u.queue.GetSize()
	}
	return u.queue.GetSize() + u.backlog.deferredSize
}

// GetQueuedSize estimates the number of bytes that TakeChanges would return.
func (u *Subscriber) GetQueuedSize() int {
	size := u.getOwnSize()
	for slot := range u.getUnreadSlots().all {
		if q := u.shared.queues[slot]; u.isDeferred(q.partition) {
			continue
		} else if chunks, isComplete := q.packChangesAfter(u.getBaseVersion(slot)); isComplete {
			size += entry.GetSize(chunks)
		} else {
			size += q.partition.getSize()
		}
	}
	return size
}

// queueChange adds chunks, which change p. isImmutable says that they need no copy.
func (u *Subscriber) queueChange(p *partition, chunks []entry.Chunk, isImmutable bool) {
	switch {
	case (u.backlog != nil || u.queue.GetSize() > MaxSmallQueueSize) && !u.admitChange(p, chunks):
	case isImmutable:
		u.queue.ShareChunks(chunks)
	default:
		for _, chunk := range chunks {
			u.queue.CopyChunk(chunk)
		}
	}
}

// changeView adds difference, 1 or -1, to the references to a partition, and queues those that thereby enter or leave the view.
func (s *Store) changeView(subscriber *Subscriber, referenced partitionIndex, difference int32) {
	crossed := s.changeReferences(subscriber, referenced, difference)
	if difference > 0 {
		prefetchStart(crossed, s.prefetchContent)
	}
	for _, index := range crossed {
		s.queuePartition([]uint32{subscriber.index}, index, difference)
	}
}

// queuePartition queues the content (difference is 1) or the drop (-1) of a partition, unless it is empty.
func (s *Store) queuePartition(subscriberIndexes []uint32, index partitionIndex, difference int32) {
	p := s.partitions.get(index)
	if p.entries.Len() == 0 {
		return
	}
	isEntering := difference > 0
	var summaryDifference entry.Summary
	if isEntering {
		summaryDifference.Add(p.getSummary())
	} else {
		summaryDifference.Subtract(p.getSummary())
	}
	var sequence uint64
	// The content of a small partition is collected once, for the first subscriber that copies it.
	var content *entry.Content
	for _, subscriberIndex := range subscriberIndexes {
		switch {
		case p.sharedSlot == 0:
		case isEntering:
			s.joinSharedQueue(s.subscribers.byIndex[subscriberIndex], p.getSharedSlot())
		default:
			s.leaveSharedQueue(s.subscribers.byIndex[subscriberIndex], p.getSharedSlot())
		}
		if passive := s.deliveryLog.findView(subscriberIndex); passive != nil {
			if sequence == 0 {
				sequence = s.history.append(record{version: s.version, partition: p.getID(), kind: recordCrossing, previous: s.version}, nil)
			}
			passive.summary.Add(summaryDifference)
			s.deliveryLog.append(passive, sequence, s.version)
			continue
		}
		subscriber := s.subscribers.byIndex[subscriberIndex]
		switch {
		case subscriber.isDeferred(p) || isEntering && (p.getSize() > maxCopiedSize || subscriber.isFull()):
			subscriber.deferCrossing(p, isEntering)
		case !isEntering:
			subscriber.queue.Replace(p.getID(), nil)
		case content == nil:
			content = s.collectContent(p)
			fallthrough
		default:
			subscriber.queue.ReplaceContent(p.getID(), content)
		}
		if isEntering {
			s.enteredEntryCount += p.entries.Len()
		}
		subscriber.summary.Add(summaryDifference)
		s.subscribers.markChanged(subscriberIndex)
	}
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
			s.getViewArena(p).PrefetchKey(p.views, subscriber.index)
			s.links.PrefetchSlots(p.children)
		}
		p := s.partitions.get(pending[position])
		count, wasInView := s.getViewArena(p).Insert(&p.views, subscriber.index)
		*count += uint32(difference)
		if *count == 0 {
			s.getViewArena(p).Delete(&p.views, subscriber.index)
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
