package view

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
)

// backlog bounds the queue of a subscriber that lags. Once the queue is full, a
// partition's changes are queued only until they exceed its size. From then on the
// partition is deferred: nothing more is queued for it, and TakeChanges sends its
// content at that time. So a subscriber holds at most about one and a half views,
// however long it waits. A partition that the agent lacks is deferred from the start.
type backlog struct {
	partitions hashtable.Table[[1]uint64, backlogPartition]
	// deferredSize is the sum of the sizes of the deferred partitions.
	deferredSize int
	// declinesPatches defers a partition at its first change.
	declinesPatches bool
	// lastKeys is from the subscriber's Inventory.
	lastKeys map[entry.PartitionID]uint64
	// patchedSlots has the shared queues from which the snapshot takes the changes after inventoryVersion.
	patchedSlots     slotSet
	inventoryVersion uint64
}

type backlogPartition struct {
	// size counts the queued bytes, or is the partition's size when it was last deferred.
	size       int
	isDeferred bool
	// isAbsent means that the agent needs no drop if the partition leaves the view.
	isAbsent bool
	// digest, unless 0, is that of the agent's content. The
	// partition did not have it before searchedVersion, as far as the history tells.
	digest, searchedVersion uint64
}

// isFull reports whether changes are tracked by partition. That takes ten times as long
// as copying them, so it begins only at a size that a single transaction rarely reaches.
func (u *Subscriber) isFull() bool {
	return u.queue.GetSize() > MaxSmallQueueSize+int(u.heldCount)*entry.EncodedSize/2
}

func (u *Subscriber) isDeferred(p *partition) bool {
	if u.backlog == nil {
		return false
	}
	tracked := u.backlog.partitions.GetPointer([1]uint64{uint64(p.getID())})
	return tracked != nil && tracked.isDeferred
}

func (u *Subscriber) getBacklog() *backlog {
	if u.backlog == nil {
		u.backlog = &backlog{}
	}
	return u.backlog
}

// trackPartition returns the state of p, which is valid until the next call.
func (u *Subscriber) trackPartition(p *partition) *backlogPartition {
	tracked, _ := u.getBacklog().partitions.Insert([1]uint64{uint64(p.getID())})
	return tracked
}

// admitChange reports whether a change of p should be queued. If not, p is deferred.
func (u *Subscriber) admitChange(p *partition, chunks []entry.Chunk) bool {
	isAdmitted := !u.isDeferred(p) && (u.backlog == nil || !u.backlog.declinesPatches)
	if isAdmitted && u.isFull() {
		tracked := u.trackPartition(p)
		tracked.size += entry.GetSize(chunks)
		isAdmitted = tracked.size <= p.getSize()
	}
	if !isAdmitted {
		u.deferPartition(p, false)
	}
	return isAdmitted
}

// deferPartition defers p, or updates its size if it is deferred already.
func (u *Subscriber) deferPartition(p *partition, isAbsent bool) *backlogPartition {
	tracked := u.trackPartition(p)
	if !tracked.isDeferred {
		*tracked = backlogPartition{isDeferred: true, isAbsent: isAbsent}
	}
	u.backlog.resizeDeferred(tracked, p.getSize())
	return tracked
}

func (b *backlog) resizeDeferred(deferred *backlogPartition, size int) {
	b.deferredSize, deferred.size = b.deferredSize+size-deferred.size, size
}

// maxTransientDropCount bounds the partitions that a delta drops although they entered the view within it.
// An agent may have such a partition from its backup. Beyond the bound it rejects the delta, and reconnects.
const maxTransientDropCount = 256

// deferCrossing defers p, which enters or leaves the view.
func (u *Subscriber) deferCrossing(p *partition, isEntering bool) {
	deferred := u.deferPartition(p, isEntering)
	if isEntering {
		return
	}
	u.backlog.resizeDeferred(deferred, 0)
	deferred.digest = 0
	if deferred.isAbsent && u.backlog.partitions.Len() > maxTransientDropCount {
		u.backlog.partitions.Delete([1]uint64{uint64(p.getID())})
	}
}

// patchDeferred queues a patch for each deferred partition that has had the agent's digest
// by now: a store that lags can be behind the agent at Subscribe. Those partitions
// are then no longer deferred. It returns the others that have a digest.
func (s *Store) patchDeferred(subscriber *Subscriber) (unpatched []partitionIndex) {
	if subscriber.backlog == nil {
		return nil
	}
	for id, deferred := range subscriber.backlog.partitions.All() {
		if deferred.digest == 0 {
			continue
		}
		index := s.findSubscribed(subscriber, entry.PartitionID(id[0]))
		if index == 0 {
			continue
		}
		p, tracked := s.partitions.get(index), subscriber.backlog.partitions.GetPointer(id)
		if deferred.digest == p.digestLow {
			subscriber.queue.Keep(p.getID())
		} else if s.history.encodePatch(p, deferred.digest, 0, deferred.searchedVersion, &subscriber.queue) != patchEncoded {
			tracked.searchedVersion, unpatched = s.version, append(unpatched, index)
			continue
		}
		subscriber.backlog.resizeDeferred(tracked, 0)
		*tracked = backlogPartition{}
	}
	return unpatched
}

// encodeDeferred queues the deferred partitions of subscriber. It returns the large ones instead.
func (s *Store) encodeDeferred(subscriber *Subscriber) (images []image) {
	s.patchDeferred(subscriber)
	var missing []partitionIndex
	for id, deferred := range subscriber.backlog.partitions.All() {
		if !deferred.isDeferred {
			continue
		}
		if index := s.findSubscribed(subscriber, entry.PartitionID(id[0])); index != 0 {
			missing = append(missing, index)
		} else {
			subscriber.queue.Replace(entry.PartitionID(id[0]), nil)
		}
	}
	prefetchStart(missing, s.prefetchContent)
	applyWithLookahead(missing, s.prefetchContent, func(index *partitionIndex) {
		if p := s.partitions.get(*index); p.getSize() <= maxCopiedSize {
			subscriber.queue.ReplaceContent(p.getID(), s.collectContent(p))
		} else {
			images = append(images, *s.getImage(*index))
		}
	})
	return images
}

// findSubscribed returns the index of the partition with id, or 0 unless it is in subscriber's view.
func (s *Store) findSubscribed(subscriber *Subscriber, id entry.PartitionID) partitionIndex {
	index := s.partitions.findIndex(id)
	if index == 0 {
		return 0
	}
	if p := s.partitions.get(index); s.getViewArena(p).Find(p.views, subscriber.index) == nil {
		return 0
	}
	return index
}

func (s *Store) prefetchContent(index *partitionIndex) {
	if p := s.partitions.get(*index); p.getSize() <= maxCopiedSize {
		s.entries.PrefetchSlots(p.entries)
	}
}
