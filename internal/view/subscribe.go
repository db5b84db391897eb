package view

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/nalora-cloud/holdfast/internal/hashtable"
	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
	"github.com/nalora-cloud/holdfast/internal/view/arena"
)

// A failover waits for hundreds of subscriptions, each of which visits a thousand cold partitions.
// This file divides that work among goroutines. See journal/concurrent-subscriptions.md.

// Subscription holds the arguments of Subscribe, and its result.
type Subscription struct {
	Hypervisor string
	Inventory  *Inventory
	Notify     func()
	Subscriber *Subscriber
}

// reference is a future element of partition.views.
type reference struct {
	partition              partitionIndex
	subscriberIndex, count uint32
}

// traversal is the scratch space of one goroutine of SubscribeAll.
type traversal struct {
	// visited has the partitions of one view, and positions the index in visited of each.
	visited   []reference
	positions hashtable.Table[[1]uint64, int]
	// entered has those of visited that have entries.
	entered []partitionIndex
	// references collects those of all views, by the goroutine that inserts them.
	references [shardCount][]reference
}

// Subscribe queues a snapshot of hypervisor's view, and all later changes. The
// snapshot accounts for every partition, in the shortest form that inventory
// allows. With the changes behind it, it is a snapshot of their version, so the
// first TakeChanges may come at any time. Apply calls notify once if it
// adds to the queue, except as GetSharedWidth says. A hypervisor may have several subscribers.
func (s *Store) Subscribe(hypervisor string, inventory *Inventory, notify func()) *Subscriber {
	subscriptions := []Subscription{{Hypervisor: hypervisor, Inventory: inventory, Notify: notify}}
	s.SubscribeAll(subscriptions)
	return subscriptions[0].Subscriber
}

// SubscribeAll is Subscribe for each of subscriptions, which must not share an Inventory. Several goroutines
// first read the views, and then each adds the references to its own shard of the partitions.
func (s *Store) SubscribeAll(subscriptions []Subscription) {
	for index := range subscriptions {
		subscription := &subscriptions[index]
		subscription.Subscriber = &Subscriber{notify: subscription.Notify, takenVersion: s.version}
		s.addSubscriber(subscription.Hypervisor, subscription.Subscriber)
	}
	defer func() {
		for _, subscription := range subscriptions {
			for slot := range subscription.Subscriber.sharedSlots.all {
				s.joinSharedQueue(subscription.Subscriber, slot)
			}
		}
	}()
	traversals := s.traversals[:min(shardCount, runtime.GOMAXPROCS(0), (len(subscriptions)+1)/2)]
	if len(traversals) <= 1 { // One pass takes about half as long as two.
		for index, subscription := range subscriptions {
			s.queueSnapshot(s.changeReferences(subscription.Subscriber, s.roots[subscription.Hypervisor], 1), &subscriptions[index])
		}
		return
	}
	runTasks(len(traversals), len(subscriptions), func(worker, index int) {
		s.traverseView(&traversals[worker], &subscriptions[index])
		s.queueSnapshot(traversals[worker].entered, &subscriptions[index])
	})
	runTasks(len(traversals), shardCount, func(_, shard int) {
		for worker := range traversals {
			references := &traversals[worker].references[shard]
			s.insertReferences(s.viewArenas[shard], *references)
			*references = resetScratch(*references)
		}
	})
}

// insertReferences writes only views and the partitions of references, which must be of its shard.
func (s *Store) insertReferences(views *arena.Arena[uint32], references []reference) {
	for position, added := range references {
		if position+2*lookahead < len(references) {
			s.prefetchPartition(references[position+2*lookahead].partition)
		}
		if position+lookahead < len(references) {
			next := references[position+lookahead]
			views.PrefetchKey(s.partitions.get(next.partition).views, next.subscriberIndex)
		}
		count, _ := views.Insert(&s.partitions.get(added.partition).views, added.subscriberIndex)
		*count = added.count
	}
}

// getViewArena returns the arena of p.views. The shards would contend for the allocator of a single one.
func (s *Store) getViewArena(p *partition) *arena.Arena[uint32] {
	return s.viewArenas[getShard(p.getID())]
}

func (s *Store) prefetchViews(index partitionIndex) {
	p := s.partitions.get(index)
	s.getViewArena(p).PrefetchSlots(p.views)
}

// runTasks calls run for each index below taskCount, on workerCount goroutines including the caller's.
// It does not wait for a goroutine that gets no core before the tasks have run out.
func runTasks(workerCount, taskCount int, run func(worker, index int)) {
	var startedCount atomic.Int64
	var tasks sync.WaitGroup
	tasks.Add(taskCount)
	work := func(worker int) {
		for index := int(startedCount.Add(1)) - 1; index < taskCount; index = int(startedCount.Add(1)) - 1 {
			run(worker, index)
			tasks.Done()
		}
	}
	for worker := 1; worker < workerCount; worker++ {
		go work(worker)
	}
	work(0)
	tasks.Wait()
}

// traverseView fills t.entered and adds to t.references. It is breadth-first, so that it can prefetch, and does not write the store.
func (s *Store) traverseView(t *traversal, subscription *Subscription) {
	if t.visited = resetScratch(t.visited); t.visited == nil {
		t.positions = hashtable.Table[[1]uint64, int]{}
	}
	t.positions.Clear()
	visit := func(index partitionIndex) {
		position, isVisited := t.positions.Insert([1]uint64{uint64(index)})
		if !isVisited {
			*position, t.visited = len(t.visited), append(t.visited, reference{partition: index, subscriberIndex: subscription.Subscriber.index})
			prefetch.Lines(s.partitions.get(index), 1)
		}
		t.visited[*position].count++
	}
	if root := s.roots[subscription.Hypervisor]; root != 0 {
		visit(root)
	}
	for position, prefetchedCount := 0, 1; position < len(t.visited); position++ {
		for ; prefetchedCount < min(len(t.visited), position+lookahead); prefetchedCount++ {
			s.links.PrefetchSlots(s.partitions.get(t.visited[prefetchedCount].partition).children)
		}
		for _, child := range s.links.GetSlots(s.partitions.get(t.visited[position].partition).children) {
			if child.Key != 0 {
				visit(child.Key)
			}
		}
	}
	t.entered = resetScratch(t.entered)
	for _, visited := range t.visited {
		p := s.partitions.get(visited.partition)
		if p.entries.Len() > 0 {
			t.entered = append(t.entered, visited.partition)
		}
		shard := getShard(p.getID())
		t.references[shard] = append(t.references[shard], visited)
	}
}

// queueSnapshot writes only the subscription's subscriber and inventory. The subscriber has yet to join its sharedSlots.
func (s *Store) queueSnapshot(entered []partitionIndex, subscription *Subscription) {
	subscriber, inventory := subscription.Subscriber, subscription.Inventory
	if !inventory.acceptsPatches {
		subscriber.backlog = &backlog{declinesPatches: true}
	}
	snapshot := &subscriber.queue
	// For an agent that is older than the history, the search would read all changes of each busy partition without a match.
	searchesHistory := inventory.acceptsPatches && (inventory.Version == 0 || inventory.Version >= s.history.horizon)
	var hasKept, hasMissed bool
	for _, index := range entered {
		p := s.partitions.get(index)
		subscriber.summary.Add(p.getSummary())
		if p.sharedSlot != 0 {
			subscriber.sharedSlots.add(p.getSharedSlot())
		}
		digest, known := inventory.digests.Get([1]uint64{uint64(p.getID())})
		if known && digest == p.digestLow {
			snapshot.Keep(p.getID())
			hasKept = true
			continue
		}
		if slot := p.getSharedSlot(); slot >= 0 && known && inventory.acceptsPatches && s.shared.queues[slot].canPatch(digest, inventory.Version) {
			snapshot.Keep(p.getID())
			subscriber.getBacklog().patchedSlots.add(slot)
			subscriber.backlog.inventoryVersion = inventory.Version
			subscriber.getUnreadSlots().add(slot)
			continue
		}
		outcome := patchUnsuitable
		if known && searchesHistory {
			outcome = s.history.encodePatch(p, digest, inventory.Version, 0, snapshot)
		}
		if outcome != patchEncoded {
			deferred := subscriber.deferPartition(p, true)
			if known && inventory.acceptsPatches {
				deferred.digest, deferred.searchedVersion = digest, s.version
				subscriber.backlog.lastKeys = inventory.lastKeys
			}
			hasMissed = hasMissed || outcome == patchNotFound
		}
	}
	// An equal digest shows that the agent's content is from this cluster incarnation.
	inventory.hasMissedPatch = hasMissed && hasKept && s.history.horizon < inventory.Version && inventory.Version <= s.version
}
