package session

import (
	"container/heap"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
)

// job is the part of one change that no job with an earlier deadline covers. Any output to a
// connection carries all of its changes, so an element of connections is valid only while it points back to the job.
type job struct {
	release, deadline time.Time
	// order is the key in the job's heap: release while it is held, and then deadline.
	order       time.Time
	connections []*connection
	nextIndex   int
}

var jobPool = sync.Pool{New: func() any { return new(job) }}

// skipInvalid advances to the next valid connection, and reports whether there is one.
func (j *job) skipInvalid() bool {
	for j.nextIndex < len(j.connections) && j.connections[j.nextIndex].job != j {
		j.nextIndex++
	}
	return j.nextIndex < len(j.connections)
}

// prefetchDistance is the number of connections by which a prefetch precedes their use.
const prefetchDistance = 4

// prefetchNext prepares the following outputs in two steps, since a connection names the objects of the second.
func (j *job) prefetchNext() {
	following := j.connections[j.nextIndex:]
	if len(following) > prefetchDistance {
		prefetch.Object(following[prefetchDistance])
	}
	if len(following) > prefetchDistance/2 {
		c := following[prefetchDistance/2]
		prefetch.Object(c.subscriber)
		prefetch.Object(c.transport)
		prefetch.Lines(c.probe, 1)
		prefetch.Lines(unsafe.StringData(c.hypervisor), 1)
	}
}

// jobHeap implements heap.Interface.
type jobHeap []*job

func (h *jobHeap) Len() int           { return len(*h) }
func (h *jobHeap) Less(a, b int) bool { return (*h)[a].order.Before((*h)[b].order) }
func (h *jobHeap) Swap(a, b int)      { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *jobHeap) Push(item any)      { *h = append(*h, item.(*job)) }

func (h *jobHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}

// changeQueue holds the connections with unsent changes. Server.mutex guards it.
type changeQueue struct {
	held, released jobHeap
	// connectionCount is the number of connections that have a job.
	connectionCount int
}

// add queues those of connections that no job with an earlier deadline has.
func (q *changeQueue) add(now, release, deadline time.Time, connections ...*connection) {
	added := jobPool.Get().(*job)
	*added = job{release: release, deadline: deadline, order: deadline, connections: added.connections}
	for _, c := range connections {
		if c.job == nil {
			c.scheduledTime = release
			q.connectionCount++
		} else if !deadline.Before(c.job.deadline) {
			continue
		} else if release.Before(c.scheduledTime) {
			c.scheduledTime = release
		}
		c.job, added.connections = added, append(added.connections, c)
	}
	switch {
	case len(added.connections) == 0:
		jobPool.Put(added)
	case release.After(now):
		added.order = release
		heap.Push(&q.held, added)
	default:
		heap.Push(&q.released, added)
	}
}

func (q *changeQueue) remove(c *connection) {
	if c.job != nil {
		q.connectionCount--
	}
	c.job, c.scheduledTime = nil, time.Time{}
}

// getNext returns the released connection with the earliest deadline, or nil. It stays queued.
func (q *changeQueue) getNext(now time.Time) *connection {
	for len(q.held) > 0 && !q.held[0].release.After(now) {
		next := heap.Pop(&q.held).(*job)
		next.order = next.deadline
		heap.Push(&q.released, next)
	}
	for len(q.released) > 0 {
		first := q.released[0]
		if first.skipInvalid() {
			return first.connections[first.nextIndex]
		}
		heap.Pop(&q.released)
		clear(first.connections)
		first.connections = first.connections[:0]
		jobPool.Put(first)
	}
	return nil
}

// getDelay returns the longest time for which a connection has waited since its release.
func (q *changeQueue) getDelay(now time.Time) (delay time.Duration) {
	for _, queued := range q.released {
		if age := now.Sub(queued.release); age > delay && queued.skipInvalid() {
			delay = age
		}
	}
	return delay
}

// recordChange is called by the store, once for each version that changes c's view, unless the
// version extends a shared queue in which c has unsent changes. The caller holds Server.mutex.
func (c *connection) recordChange() {
	switch {
	case c.transferring, c.state != stateStreaming: // The end of the transfer or the snapshot schedules c.
	case c.subscriber.IsOwnQueueLarge(): // It takes longest to send and to apply, and gains nothing from further changes.
		c.scheduleUrgently()
	default:
		c.server.sender.changed = append(c.server.sender.changed, c)
	}
}

// scheduleChange queues the connections of recordChange as one change of tenant. The caller holds Server.mutex.
func (s *sender) scheduleChange(now time.Time, tenant uint32) {
	// The connections that are queued for an earlier change of a shared queue count toward the tenant's load too.
	width := max(len(s.changed), s.server.store.GetSharedWidth())
	if width == 0 {
		return
	}
	release, deadline, interval := s.tenants.AddChange(now, tenant, width, s.pacer.GetRate())
	if interval > 0 {
		s.heavyLoad.addChange(now, width, s.tenants.DeliveryRate)
	}
	if len(s.changed) == 0 {
		return
	}
	s.changes.add(now, release, deadline, s.changed...)
	clear(s.changed)
	s.changed = s.changed[:0]
	if !release.After(now) {
		s.wakeForChanges()
	} else if release.Before(s.wakeTime) {
		s.wakeAt(now, release)
	}
}

// schedule queues the connection like a narrow change, unless it is queued already. The caller holds Server.mutex.
func (c *connection) schedule() {
	if c.job == nil && !c.transferring { // The transfer's end schedules it.
		now := time.Now()
		c.server.sender.changes.add(now, now, now, c)
		c.server.sender.wakeForChanges()
	}
}

// scheduleUrgently adds the connection to the next round. The caller holds Server.mutex.
func (c *connection) scheduleUrgently() {
	if sender := c.server.sender; !c.isUrgent {
		c.isUrgent = true
		sender.urgent.push(c, time.Time{})
		sender.wakeWriter()
	}
}

// timedQueue holds connections in the order of their arrival.
type timedQueue struct {
	items      []timedConnection
	firstIndex int
}

type timedConnection struct {
	connection *connection
	time       time.Time
}

func (q *timedQueue) getLength() int { return len(q.items) - q.firstIndex }

func (q *timedQueue) isEmpty() bool { return q.getLength() == 0 }

func (q *timedQueue) push(c *connection, at time.Time) {
	if len(q.items) == cap(q.items) && q.firstIndex > len(q.items)/2 {
		q.items, q.firstIndex = slices.Delete(q.items, 0, q.firstIndex), 0
	}
	q.items = append(q.items, timedConnection{c, at})
}

func (q *timedQueue) pop() timedConnection {
	first := q.items[q.firstIndex]
	q.items[q.firstIndex] = timedConnection{}
	q.firstIndex++
	return first
}
