package view

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
)

// minQueueLimit is the size in bytes up to which a subscriber's queue may
// always grow. The queue refers to shared chunks and copies none.
const minQueueLimit = 4 << 20

// Subscriber is the queue of changes to one hypervisor's view.
type Subscriber struct {
	queue      []entry.Chunk
	queueSize  int
	summary    entry.Summary
	overflowed bool
	notify     func()

	hypervisor    string
	subscriptions hashtable.Table[key, subscription]
}

type subscription struct {
	partition *partition
	// count is the number of the partition's parents in the view.
	count uint32
	// index is the subscriber's index in partition.subscribers.
	index uint32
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
	digests        hashtable.Table[key, uint64]
	acceptsPatches bool
}

// NewInventory returns the inventory of partitions, whose digests have the low halves in digests.
func NewInventory(partitions, digests []uint64, acceptsPatches bool) *Inventory {
	inventory := &Inventory{acceptsPatches: acceptsPatches}
	count := min(len(partitions), len(digests))
	inventory.digests.Reserve(count)
	for index, id := range partitions[:count] {
		if id != 0 {
			inventory.digests.Put(key{id}, digests[index])
		}
	}
	return inventory
}

// Subscribe returns a snapshot of hypervisor's view and queues all later
// changes. The snapshot accounts for every partition, in the shortest form that
// inventory allows. Apply calls notify when the queue stops being empty. The
// subscriber replaces the hypervisor's previous one.
func (s *Store) Subscribe(hypervisor string, inventory *Inventory, notify func()) (*Subscriber, Changes) {
	subscriber := &Subscriber{hypervisor: hypervisor, notify: notify}
	subscriber.subscriptions.Reserve(inventory.digests.Len() * 3 / 2)
	if previous := s.subscribers[hypervisor]; previous != nil {
		s.Unsubscribe(previous)
	}
	s.subscribers[hypervisor] = subscriber

	var kept entry.Encoder
	var chunks []entry.Chunk
	if root := s.roots[hypervisor]; root != nil {
		subscriber.addReference(root, func(p *partition) {
			subscriber.summary.Add(p.summary)
			digest, known := inventory.digests.Get(newKey(p.id))
			if known && digest == p.summary.DigestLow {
				kept.Keep(p.id)
				return
			}
			if known && inventory.acceptsPatches {
				if patch, found := s.history.findPatch(p, digest); found {
					kept.Keep(p.id)
					chunks = append(chunks, patch...)
					return
				}
			}
			chunks = append(chunks, s.encode(p)...)
		})
	}
	chunks = append(kept.Finish(), chunks...)
	return subscriber, Changes{chunks, entry.GetSize(chunks), s.version, subscriber.summary}
}

// Unsubscribe removes subscriber, unless it has been replaced.
func (s *Store) Unsubscribe(subscriber *Subscriber) {
	if s.subscribers[subscriber.hypervisor] != subscriber {
		return
	}
	for _, removed := range subscriber.subscriptions.All() {
		removed.detach()
	}
	delete(s.subscribers, subscriber.hypervisor)
}

// TakeChanges empties subscriber's queue, appending its chunks to buffer. The
// subscriber must not have overflowed.
func (s *Store) TakeChanges(subscriber *Subscriber, buffer []entry.Chunk) Changes {
	changes := Changes{append(buffer, subscriber.queue...), subscriber.queueSize, s.version, subscriber.summary}
	subscriber.queue, subscriber.queueSize = resetScratch(subscriber.queue), 0
	return changes
}

// HasChanges reports whether the queue is not empty.
func (u *Subscriber) HasChanges() bool { return u.queueSize > 0 }

// HasOverflowed reports whether the queue grew larger than a new snapshot would be, and was discarded.
func (u *Subscriber) HasOverflowed() bool { return u.overflowed }

func (u *Subscriber) enqueue(chunks []entry.Chunk, size int, difference entry.Summary) {
	if u.overflowed {
		return
	}
	if u.queueSize == 0 {
		u.notify()
	}
	u.queue = append(u.queue, chunks...)
	u.queueSize += size
	u.summary.Add(difference)
	if u.queueSize > minQueueLimit+2*entry.EncodedSize*int(u.summary.Count) {
		u.queue, u.overflowed = nil, true
	}
}

// extendView adds a reference to p and queues the partitions that thereby enter the view.
func (s *Store) extendView(subscriber *Subscriber, p *partition) {
	subscriber.addReference(p, func(entered *partition) {
		chunks := s.encode(entered)
		subscriber.enqueue(chunks, entry.GetSize(chunks), entered.summary)
	})
}

// addReference calls enter for each non-empty partition that enters the view.
func (u *Subscriber) addReference(p *partition, enter func(*partition)) {
	added, exists := u.subscriptions.Insert(newKey(p.id))
	if exists {
		added.count++
		return
	}
	*added = subscription{p, 1, uint32(len(p.subscribers))}
	p.subscribers = append(p.subscribers, u)
	if p.summary.Count > 0 {
		enter(p)
	}
	for _, edge := range p.children.All() {
		u.addReference(edge.child, enter)
	}
}

// reduceView removes a reference to p and queues the drop of the partitions that thereby leave the view.
func (s *Store) reduceView(subscriber *Subscriber, p *partition) {
	var encoder entry.Encoder
	var difference entry.Summary
	subscriber.removeReference(p, func(left *partition) {
		encoder.Replace(left.id, nil)
		difference.Subtract(left.summary)
	})
	if chunks := encoder.Finish(); len(chunks) > 0 {
		subscriber.enqueue(chunks, entry.GetSize(chunks), difference)
	}
}

// removeReference calls leave for each non-empty partition that leaves the view.
func (u *Subscriber) removeReference(p *partition, leave func(*partition)) {
	removed := u.subscriptions.GetPointer(newKey(p.id))
	if removed.count--; removed.count > 0 {
		return
	}
	removed.detach()
	u.subscriptions.Delete(newKey(p.id))
	if p.summary.Count > 0 {
		leave(p)
	}
	for _, edge := range p.children.All() {
		u.removeReference(edge.child, leave)
	}
}

// detach removes the subscriber from its partition's list, by moving the last one to its index.
func (removed subscription) detach() {
	p, last := removed.partition, len(removed.partition.subscribers)-1
	if moved := p.subscribers[last]; int(removed.index) != last {
		p.subscribers[removed.index] = moved
		moved.subscriptions.GetPointer(newKey(p.id)).index = removed.index
	}
	p.subscribers[last] = nil
	p.subscribers = p.subscribers[:last]
}
