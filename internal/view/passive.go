package view

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// A backup rarely sends what it follows, so its subscriber is passive: a change adds no bytes to a
// queue, but one word to a log that all passive subscribers share. See journal/passive-backups.md.

const (
	// deliveryLogLength covers about 3 s at 2,000 changes/s.
	deliveryLogLength = 1 << 19
	distanceBits      = 20
	maxDistance       = 1<<distanceBits - 1
)

// delivery says that a record of the history has changed one view. It has the record's sequence number
// above distanceBits, and below them the distance to the view's previous delivery, or 0 if there is none.
type delivery uint64

func (d delivery) getSequence() uint64 { return uint64(d) >> distanceBits }
func (d delivery) getDistance() uint64 { return uint64(d) & maxDistance }

// passiveView is all that a change writes for a passive subscriber.
type passiveView struct {
	// summary and the deliveries omit the partitions with a sharedQueue.
	summary entry.Summary
	// lastPosition is that of the last delivery, or 0. changedVersion is the latest that the deliveries are from.
	lastPosition, changedVersion uint64
	// startVersion is the store's version at the subscription.
	startVersion uint64
	isPassive    bool
}

// deliveryLog is a ring. Its positions start at 1.
type deliveryLog struct {
	// views is indexed by Subscriber.index.
	views      []passiveView
	deliveries []delivery
	count      uint64
	// replayed and sequences are scratch space.
	replayed  Subscriber
	sequences []uint64
}

// findView returns nil unless the subscriber with subscriberIndex is passive.
func (l *deliveryLog) findView(subscriberIndex uint32) *passiveView {
	if int(subscriberIndex) < len(l.views) && l.views[subscriberIndex].isPassive {
		return &l.views[subscriberIndex]
	}
	return nil
}

func (l *deliveryLog) getDelivery(position uint64) delivery {
	return l.deliveries[(position-1)%deliveryLogLength]
}

// append records that the history's record with sequence, which is from version, has changed view.
func (l *deliveryLog) append(view *passiveView, sequence, version uint64) {
	added := delivery(sequence << distanceBits)
	if l.count++; view.lastPosition != 0 {
		added |= delivery(min(l.count-view.lastPosition, maxDistance))
	}
	view.lastPosition, view.changedVersion = l.count, max(view.changedVersion, version)
	if l.count <= deliveryLogLength {
		l.deliveries = append(l.deliveries, added)
	} else {
		l.deliveries[(l.count-1)%deliveryLogLength] = added
	}
}

// SubscribePassively follows hypervisor's view from the store's version on, without a snapshot or a queue.
// Pass the result only to GetChangedVersion, ReplayChanges, Activate and Unsubscribe.
func (s *Store) SubscribePassively(hypervisor string) *Subscriber {
	subscriber, l := &Subscriber{}, &s.deliveryLog
	s.addSubscriber(hypervisor, subscriber)
	l.views = append(l.views, make([]passiveView, len(s.subscribers.byIndex)-len(l.views))...)
	view := &l.views[subscriber.index]
	*view = passiveView{startVersion: s.version, isPassive: true}
	for _, index := range s.changeReferences(subscriber, s.roots[hypervisor], 1) {
		p := s.partitions.get(index)
		view.summary.Add(p.getSummary())
		if p.sharedSlot != 0 {
			s.joinSharedQueue(subscriber, p.getSharedSlot())
		}
	}
	return subscriber
}

// GetChangedVersion returns the last version that has changed a passive subscriber's view, or 0.
func (s *Store) GetChangedVersion(subscriber *Subscriber) uint64 {
	version := s.deliveryLog.views[subscriber.index].changedVersion
	for slot := range subscriber.sharedSlots.all {
		version = max(version, s.shared.queues[slot].lastVersion)
	}
	return version
}

// ReplayChanges returns the changes of a passive subscriber's view after baseVersion, which lead to the store's version from any since
// baseVersion. They are appended to buffer and valid until the next call. It fails if they exceed maxSize bytes, or are not all known.
func (s *Store) ReplayChanges(subscriber *Subscriber, baseVersion uint64, maxSize int, buffer []entry.Chunk) (changes Changes, isComplete bool) {
	replayed := &s.deliveryLog.replayed
	replayed.index, replayed.sharedSlots, replayed.shared = subscriber.index, subscriber.sharedSlots, &s.shared
	if !s.queueDeliveries(replayed, baseVersion, maxSize) || replayed.GetQueuedSize() > maxSize {
		*replayed, *subscriber.getUnreadSlots() = Subscriber{}, 0
		return Changes{}, false
	}
	return s.TakeChanges(replayed, buffer), true
}

// Activate makes a passive subscriber an ordinary one, whose queue starts with the changes after baseVersion. It changes
// nothing and returns false if they are not all known, or exceed maxSize bytes without those of shared queues and the partitions that have entered the view.
func (s *Store) Activate(subscriber *Subscriber, baseVersion uint64, maxSize int, notify func()) bool {
	if !s.queueDeliveries(subscriber, baseVersion, maxSize) {
		return false
	}
	subscriber.notify, subscriber.heldCount = notify, uint32(s.shared.addSummaries(subscriber.summary, subscriber.sharedSlots).Count)
	s.deliveryLog.views[subscriber.index] = passiveView{}
	for slot := range subscriber.sharedSlots.all {
		s.shared.queues[slot].addReader(subscriber, subscriber.getUnreadSlots().contains(slot))
	}
	return true
}

// queueDeliveries gives target the summary of its passive view, and the changes after baseVersion. On failure, it queues nothing.
func (s *Store) queueDeliveries(target *Subscriber, baseVersion uint64, maxSize int) bool {
	l, h := &s.deliveryLog, &s.history
	view := &l.views[target.index]
	if !s.listDeliveries(view, baseVersion, maxSize) {
		return false
	}
	// The agent may be ahead of this replica.
	target.summary, target.takenVersion = view.summary, min(baseVersion, s.version)
	for slot := range target.sharedSlots.all {
		if s.shared.queues[slot].lastVersion > baseVersion {
			target.getUnreadSlots().add(slot)
		}
	}
	for _, sequence := range slices.Backward(l.sequences) {
		index := int(sequence - h.firstSequence)
		if change := h.getRecord(index); change.kind == recordCrossing {
			if change.previous > baseVersion {
				s.deferByID(target, change.partition)
			}
			continue
		}
		for end := h.findChangeEnd(index); index < end; index++ {
			target.queue.CopyChunk(h.getPayload(index))
		}
	}
	return true
}

// listDeliveries sets deliveryLog.sequences to those of view after baseVersion, latest first.
func (s *Store) listDeliveries(view *passiveView, baseVersion uint64, maxSize int) (isComplete bool) {
	l, h := &s.deliveryLog, &s.history
	l.sequences = resetScratch(l.sequences)
	if baseVersion < view.startVersion || view.changedVersion <= baseVersion {
		return baseVersion >= view.startVersion
	}
	for position := view.lastPosition; maxSize >= 0; {
		if l.count-position >= deliveryLogLength { // The oldest delivery that is left bounds its version.
			return h.getVersionBound(l.getDelivery(l.count+1).getSequence()) <= baseVersion
		}
		current := l.getDelivery(position)
		if version := h.getVersionBound(current.getSequence()); version <= baseVersion || current.getSequence() < h.firstSequence {
			return version <= baseVersion
		}
		l.sequences = append(l.sequences, current.getSequence())
		index := int(current.getSequence() - h.firstSequence)
		for end := h.findChangeEnd(index); index < end; index++ {
			maxSize -= max(len(h.getPayload(index)), entry.EncodedSize)
		}
		if current.getDistance() == 0 {
			break
		}
		position -= current.getDistance()
	}
	return maxSize >= 0
}

// deferByID makes TakeChanges send the content of the partition with id, or drop it if it is not in the view then.
func (s *Store) deferByID(subscriber *Subscriber, id entry.PartitionID) {
	p := &partition{number: id.Number(), kind: id.Kind()}
	if index := s.findSubscribed(subscriber, id); index != 0 {
		p = s.partitions.get(index)
	}
	subscriber.deferPartition(p, false)
}

// getVersionBound returns the version of the record with sequence, or a later one if it has been dropped.
func (h *history) getVersionBound(sequence uint64) uint64 {
	if sequence < h.firstSequence {
		return h.horizon
	}
	return h.getRecord(int(sequence - h.firstSequence)).version
}

// findChangeEnd returns the index after the last record of the change that starts at index.
func (h *history) findChangeEnd(index int) int {
	for index++; index < h.recordCount && h.getRecord(index).kind == recordNextChunk; {
		index++
	}
	return index
}
