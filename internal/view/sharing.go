package view

import (
	"math/bits"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file decides which partitions have a sharedQueue, and keeps their subscribers' slots.

// maxSharedQueueCount is the number of bits in a slotSet.
const maxSharedQueueCount = 64

// sharingLimits are constant outside of tests. Distances count the records of the history, of which a port's change has about five.
type sharingLimits struct {
	slotCount int
	// A partition gets a queue if it is in minViewCount views, and changes twice within maxBusyDistance.
	minViewCount    int
	maxBusyDistance uint64
	// A queue without a change for minIdleDistance gives up its slot if no other is free.
	minIdleDistance uint64
	// minLogLength is the number of puts and deletions that a queue keeps at least.
	minLogLength int
	// maxRangeLength is the number of them above which the part that is packed anew after each change is split off.
	maxRangeLength int
}

var defaultSharingLimits = sharingLimits{
	slotCount: maxSharedQueueCount, minViewCount: 128, maxBusyDistance: 1024, minIdleDistance: 32 << 10, minLogLength: 4096, maxRangeLength: 128,
}

// slotSet is a set of indexes of sharedQueueSet.queues.
type slotSet uint64

func (s *slotSet) add(slot int)          { *s |= 1 << slot }
func (s *slotSet) remove(slot int)       { *s &^= 1 << slot }
func (s slotSet) contains(slot int) bool { return s>>slot&1 != 0 }

func (s slotSet) all(yield func(slot int) bool) {
	for ; s != 0 && yield(bits.TrailingZeros64(uint64(s))); s &= s - 1 {
	}
}

// sharedQueueSet has the queues. Every subscriber whose view has a queue's partition has joined it, and the partition is not empty.
type sharedQueueSet struct {
	queues [maxSharedQueueCount]*sharedQueue
	limits sharingLimits
	// unreadSlots, by Subscriber.index, has the queues with changes that the subscriber has not taken.
	unreadSlots []slotSet
	// changedSlots has the queues that the update in progress has changed.
	changedSlots slotSet
	width        int
}

func (u *Subscriber) getUnreadSlots() *slotSet { return &u.shared.unreadSlots[u.index] }

// getBaseVersion returns the version after which the subscriber lacks the changes of the queue in slot.
func (u *Subscriber) getBaseVersion(slot int) uint64 {
	if u.backlog != nil && u.backlog.patchedSlots.contains(slot) {
		return u.backlog.inventoryVersion
	}
	return u.takenVersion
}

// addSummaries returns summary with those of the partitions in slots.
func (s *sharedQueueSet) addSummaries(summary entry.Summary, slots slotSet) entry.Summary {
	for slot := range slots.all {
		summary.Add(s.queues[slot].summary)
	}
	return summary
}

// GetSharedWidth returns the largest number of subscribers that have received one change of the
// last Apply through a sharedQueue. Apply has not notified those that had an earlier change in any of its queues.
func (s *Store) GetSharedWidth() int { return s.shared.width }

// shareEffect reports whether it has passed effect to all subscribers of the partition
// at index, through a sharedQueue. The history must not have the effect yet.
func (s *Store) shareEffect(index partitionIndex, effect *entryEffect) bool {
	p, limits := s.partitions.get(index), &s.shared.limits
	if p.sharedSlot == 0 && (p.views.Len() < limits.minViewCount || s.history.getNextSequence()-p.lastRecord > limits.maxBusyDistance) {
		return false
	}
	previous := p.getSummary()
	previous.Subtract(effect.difference)
	// A large change is packed by its transfer, outside of the Store's lock.
	if previous.Count == 0 || p.entries.Len() == 0 || entry.GetSize(effect.chunks) > MaxSmallQueueSize {
		if p.sharedSlot != 0 {
			s.closeSharedQueue(p.getSharedSlot())
		}
		return false
	}
	if p.sharedSlot == 0 && !s.openSharedQueue(p, previous) {
		return false
	}
	s.shared.queues[p.getSharedSlot()].appendChange(s.version, effect)
	s.shared.changedSlots.add(p.getSharedSlot())
	return true
}

// markSharedChanges ends an update. A port's change is in several partitions, and one unread change
// in any of them has queued the subscriber's delta, so a busy tenant notifies it about once per delta.
func (s *Store) markSharedChanges() {
	changedSlots := s.shared.changedSlots
	for slot := range changedSlots.all {
		q := s.shared.queues[slot]
		for wordIndex, word := range q.currentReaders {
			for q.currentReaders[wordIndex] = 0; word != 0; word &= word - 1 {
				index := uint32(wordIndex*64 + bits.TrailingZeros64(word))
				if s.shared.unreadSlots[index]&changedSlots == 0 {
					s.subscribers.markChanged(index)
				}
				s.shared.unreadSlots[index].add(slot)
			}
		}
		s.shared.width = max(s.shared.width, q.readerCount)
	}
	s.shared.changedSlots = 0
}

// findSharedSlot returns a free slot, else that of the queue that has been idle for longest, else -1. Against a partition in viewCount
// views, the time of one in more views counts less, so that a pause of a large tenant does not cost it its queues.
func (s *Store) findSharedSlot(viewCount int) int {
	found, maxDistance := -1, s.shared.limits.minIdleDistance
	for slot, q := range s.shared.queues[:s.shared.limits.slotCount] {
		if q == nil {
			return slot
		}
		// The update in progress may have changed the partition, and not told its subscribers yet.
		isChanged := s.shared.changedSlots.contains(slot) || q.summary != q.partition.getSummary()
		ratio := uint64(max(1, q.partition.views.Len()/viewCount))
		if distance := (s.history.getNextSequence() - q.partition.lastRecord) / (ratio * ratio); distance > maxDistance && !isChanged {
			found, maxDistance = slot, distance
		}
	}
	return found
}

// openSharedQueue gives p, which its subscribers know with summary, a queue if it finds a slot.
func (s *Store) openSharedQueue(p *partition, summary entry.Summary) bool {
	slot := s.findSharedSlot(p.views.Len())
	if slot < 0 {
		return false
	}
	if s.shared.queues[slot] != nil {
		s.closeSharedQueue(slot)
	}
	s.shared.queues[slot], p.sharedSlot = &sharedQueue{partition: p, limits: &s.shared.limits, summary: summary}, uint8(slot+1)
	for _, view := range s.getViewArena(p).GetSlots(p.views) {
		if view.Key != 0 {
			s.joinSharedQueue(s.subscribers.byIndex[view.Key], slot)
		}
	}
	return true
}

// closeSharedQueue moves the unread changes of the queue in slot to its subscribers.
func (s *Store) closeSharedQueue(slot int) {
	q := s.shared.queues[slot]
	p, sequence := q.partition, uint64(0)
	for _, view := range s.getViewArena(p).GetSlots(p.views) {
		if view.Key == 0 {
			continue
		}
		subscriber := s.subscribers.byIndex[view.Key]
		if passive := s.deliveryLog.findView(view.Key); passive != nil {
			if sequence == 0 {
				sequence = s.history.append(record{version: s.version, partition: p.getID(), kind: recordCrossing, previous: q.lastVersion}, nil)
			}
			s.deliveryLog.append(passive, sequence, q.lastVersion)
		} else if subscriber.getUnreadSlots().contains(slot) {
			if chunks := subscriber.readSharedQueue(slot); len(chunks) > 0 {
				subscriber.queueChange(p, chunks, true)
			}
		}
		s.leaveSharedQueue(subscriber, slot)
	}
	s.shared.queues[slot], p.sharedSlot = nil, 0
}

// joinSharedQueue moves the summary of the partition in slot out of subscriber's.
func (s *Store) joinSharedQueue(subscriber *Subscriber, slot int) {
	q := s.shared.queues[slot]
	subscriber.sharedSlots.add(slot)
	if passive := s.deliveryLog.findView(subscriber.index); passive != nil {
		passive.summary.Subtract(q.summary)
		return
	}
	subscriber.summary.Subtract(q.summary)
	q.addReader(subscriber, subscriber.getUnreadSlots().contains(slot))
}

// leaveSharedQueue is the inverse of joinSharedQueue. It discards the unread changes.
func (s *Store) leaveSharedQueue(subscriber *Subscriber, slot int) {
	q := s.shared.queues[slot]
	subscriber.sharedSlots.remove(slot)
	subscriber.getUnreadSlots().remove(slot)
	if subscriber.backlog != nil {
		subscriber.backlog.patchedSlots.remove(slot)
	}
	if passive := s.deliveryLog.findView(subscriber.index); passive != nil {
		passive.summary.Add(q.summary)
		return
	}
	subscriber.summary.Add(q.summary)
	q.removeReader(subscriber)
}

// readSharedQueue returns the unread changes of the queue in slot, or nothing if the subscriber gets the whole partition.
func (u *Subscriber) readSharedQueue(slot int) []entry.Chunk {
	q := u.shared.queues[slot]
	if !u.isDeferred(q.partition) && (u.backlog == nil || !u.backlog.declinesPatches) {
		if chunks, isComplete := q.packChangesAfter(u.getBaseVersion(slot)); isComplete {
			return chunks
		}
	}
	u.deferPartition(q.partition, false)
	return nil
}

// takeSharedChanges appends the unread changes of subscriber's shared queues to chunks. They follow those of its own queue.
func (s *Store) takeSharedChanges(subscriber *Subscriber, chunks []entry.Chunk) []entry.Chunk {
	isPassive := s.deliveryLog.findView(subscriber.index) != nil
	for slot := range subscriber.getUnreadSlots().all {
		chunks = append(chunks, subscriber.readSharedQueue(slot)...)
		if !isPassive {
			s.shared.queues[slot].markCurrent(subscriber)
		}
	}
	*subscriber.getUnreadSlots(), subscriber.takenVersion = 0, s.version
	return chunks
}
