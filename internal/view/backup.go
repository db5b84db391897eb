package view

import "github.com/nalora-cloud/holdfast/internal/entry"

// SubscribeChanges is Subscribe without a snapshot: the queue starts empty at the store's version.
func (s *Store) SubscribeChanges(hypervisor string, notify func()) *Subscriber {
	subscriber := &Subscriber{notify: notify}
	s.subscribers.add(hypervisor, subscriber)
	for _, index := range s.changeReferences(subscriber, s.roots[hypervisor], 1) {
		subscriber.summary.Add(s.partitions.get(index).getSummary())
	}
	subscriber.heldCount = uint32(subscriber.summary.Count)
	return subscriber
}

// SetNotify replaces the function that Apply calls after each addition to the queue.
func (u *Subscriber) SetNotify(notify func()) { u.notify = notify }

// DiscardChanges empties the queue without encoding it, and returns the summary of the view.
func (u *Subscriber) DiscardChanges() entry.Summary {
	u.backlog, u.queue, u.heldCount = nil, entry.Encoder{}, uint32(u.summary.Count)
	return u.summary
}
