package view

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

const (
	// defaultMinSharedViewCount is the number of views from which a partition gets a sharedQueue.
	defaultMinSharedViewCount = 128
	// maxSharedQueueSize is the size in bytes above which a sharedQueue is copied to all of its readers.
	// With one more change, it is within the size of a chunk.
	maxSharedQueueSize = 15_000
)

// sharedQueue holds the recent changes of one partition that is in many views. A subscriber copies its part
// when it needs it, so only the first change since then touches the subscriber's memory. See journal/region.md.
//
// A sharedQueue exists only while it has a reader, and its partition is not empty.
type sharedQueue struct {
	partition partitionIndex
	// blocks only grows, so the subscribers' queues can refer to parts of it.
	blocks entry.Chunk
	// difference is the sum of the changes' differences.
	difference entry.Summary
	// starts has the size of blocks and the difference before each change.
	starts []sharedStart
	// firstUnread, indexed by Subscriber.index, has 1 + the index in starts of a reader's first change, and 0 for other subscribers.
	firstUnread []uint16
	readerCount int
}

type sharedStart struct {
	offset     int
	difference entry.Summary
}

// GetSharedWidth returns the largest number of subscribers that have received one change of the
// last Apply through a sharedQueue. Apply has not notified those that had an earlier change in it.
func (s *Store) GetSharedWidth() int { return s.sharedWidth }

// shareEffect appends effect to the sharedQueue of the partition at index, and returns
// that. It returns nil if the subscribers need the effect in their own queues.
func (s *Store) shareEffect(index partitionIndex, effect *entryEffect) *sharedQueue {
	p, shared := s.partitions.get(index), s.sharedQueues[index]
	isSharable := p.entries.Len() > 0 && entry.GetSize(effect.chunks) <= maxCopiedSize
	if shared != nil && (!isSharable || len(shared.blocks) > maxSharedQueueSize) {
		for subscriberIndex, first := range shared.firstUnread {
			if first != 0 {
				s.copySharedQueue(s.subscribers.byIndex[subscriberIndex], shared)
			}
		}
		shared = nil
	}
	if shared == nil {
		if !isSharable || p.views.Len() < s.minSharedViewCount {
			return nil
		}
		shared = &sharedQueue{partition: index}
		s.sharedQueues[index] = shared
	}
	shared.starts = append(shared.starts, sharedStart{len(shared.blocks), shared.difference})
	for _, chunk := range effect.chunks {
		shared.blocks = append(shared.blocks, chunk...)
	}
	shared.difference.Add(effect.difference)
	shared.firstUnread = append(shared.firstUnread, make([]uint16, len(s.subscribers.byIndex)-len(shared.firstUnread))...)
	return shared
}

// addReader makes subscriber read q from its last change on.
func (q *sharedQueue) addReader(subscriber *Subscriber) {
	q.firstUnread[subscriber.index] = uint16(len(q.starts))
	q.readerCount++
	subscriber.sharedQueues = append(subscriber.sharedQueues, q)
	subscriber.notify()
}

// getUnread returns the changes in q that subscriber, a reader, lacks.
func (q *sharedQueue) getUnread(subscriber *Subscriber) (blocks entry.Chunk, difference entry.Summary) {
	start := &q.starts[q.firstUnread[subscriber.index]-1]
	difference = q.difference
	difference.Subtract(start.difference)
	return slices.Clip(q.blocks[start.offset:]), difference
}

// copySharedQueue moves subscriber's part of shared to its own queue.
func (s *Store) copySharedQueue(subscriber *Subscriber, shared *sharedQueue) {
	blocks, difference := shared.getUnread(subscriber)
	subscriber.queueChange(s.partitions.get(shared.partition), []entry.Chunk{blocks}, len(blocks) > maxCopiedSize, difference)
	position := slices.Index(subscriber.sharedQueues, shared)
	subscriber.sharedQueues = slices.Delete(subscriber.sharedQueues, position, position+1)
	shared.firstUnread[subscriber.index] = 0
	if shared.readerCount--; shared.readerCount == 0 {
		delete(s.sharedQueues, shared.partition)
	}
}

// copySharedQueues completes subscriber's queue and summary. It must precede any other use of them or of its backlog
// that depends on the order of a partition's changes.
func (s *Store) copySharedQueues(subscriber *Subscriber) {
	for len(subscriber.sharedQueues) > 0 {
		s.copySharedQueue(subscriber, subscriber.sharedQueues[len(subscriber.sharedQueues)-1])
	}
}
