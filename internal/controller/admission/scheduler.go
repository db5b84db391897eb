// Package admission decides when a transaction may enter the log, so that one
// tenant's load does not become the latency of the others. It does no I/O.
//
// A tenant within its allowance is light: its transactions start at once. Those of
// heavy tenants queue, take turns by work, and share a window and a rate that
// are limited only while light tenants are active. See journal/fair-admission.md.
package admission

import (
	"container/heap"
	"context"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// A tenant's allowance, in work per second, is the larger of minAllowance and
	// 1/allowanceDivisor of this controller's light work.
	minAllowance     = 10_000
	allowanceDivisor = 3
	// A tenant saves its allowance for up to burstDuration, and owes it for up to maxDebtDuration.
	burstDuration   = 500 * time.Millisecond
	maxDebtDuration = 2 * time.Second

	// A tenant's queue is full at any of these limits. maxTenantWork is half a second at minHeavyRate,
	// below the delay of a client's hedge. It applies during contention, from minTenantCallCount calls on.
	maxTenantCallCount = 1024
	minTenantCallCount = 16
	maxTenantWork      = minHeavyRate / 2
	maxTenantBytes     = 4 << 20
	maxTotalBytes      = 8 << 20
	// MaxQueueDuration is how long a transaction waits before it is refused.
	MaxQueueDuration = 5 * time.Second
	// pacingInterval is the least pause of paced transactions, so that they share Raft batches and deltas.
	pacingInterval = 5 * time.Millisecond
)

// Key identifies a tenant by its number. Transactions without one have a Class and a Caller instead.
type Key struct {
	Tenant        uint32
	Class, Caller string
}

// Request is one transaction.
type Request[Item any] struct {
	Item Item
	Key  Key
	Cost Cost
	// Done is closed if the caller has left.
	Done <-chan struct{}

	deadline time.Time
}

// Verdict is the result of Submit.
type Verdict int

const (
	// Admitted means that the caller starts the transaction.
	Admitted Verdict = iota
	// Queued means that the request is passed to exactly one of Config.Start and Config.Refuse.
	Queued
	// Refused means that the request is not retained.
	Refused
)

// Config configures a Scheduler. Run calls its functions, which must not block.
type Config[Item any] struct {
	// MaxQueuedCalls bounds the queues of all tenants together, and also the requests that have left them and not finished.
	MaxQueuedCalls int
	// Start must lead to one call of Finish for each request.
	Start  func([]*Request[Item])
	Refuse func(*Request[Item])
	// Traffic observes the log, which has the transactions of all controllers.
	Traffic *Traffic
}

type tenant[Item any] struct {
	// idleAt is when the tenant's allowance has paid for all its work.
	idleAt time.Time
	// virtualTime is the work that it has started from its queue, on the clock of Scheduler.virtualTime.
	virtualTime             int64
	queue                   []*Request[Item]
	queuedBytes, queuedWork int
	// isHeavy is set from its first queued request until it is idle.
	isHeavy bool
}

// Scheduler is safe for concurrent use.
type Scheduler[Item any] struct {
	config Config[Item]
	wake   chan struct{}

	mutex   sync.Mutex
	tenants map[Key]*tenant[Item]
	// backlog has the tenants with a queue.
	backlog     tenantHeap[Item]
	queuedCount int
	virtualTime int64
	// startedCount and startedWork are of the started requests that have not finished.
	startedCount, startedWork int
	// nextStart is when the shared rate has paid for all started requests.
	nextStart time.Time
	load      loadEstimator
	isStopped bool
}

// NewScheduler returns a scheduler whose queues move while Run runs.
func NewScheduler[Item any](config Config[Item]) *Scheduler[Item] {
	return &Scheduler[Item]{config: config, wake: make(chan struct{}, 1), tenants: map[Key]*tenant[Item]{}}
}

// GetQueuedCount returns the number of requests that wait.
func (s *Scheduler[Item]) GetQueuedCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queuedCount
}

// IsFull reports whether Submit would refuse a request of key, so that the caller need not build it.
func (s *Scheduler[Item]) IsFull(key Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner := s.tenants[key]
	return owner != nil && s.isFull(owner)
}

// isFull leaves each tenant an equal part of the total limits, so the total stays
// within a logarithmic factor of them, and no tenant can exclude another.
func (s *Scheduler[Item]) isFull(owner *tenant[Item]) bool {
	tenantCount := max(1, len(s.backlog))
	return len(owner.queue) >= min(maxTenantCallCount, max(1, s.config.MaxQueuedCalls/tenantCount)) ||
		owner.queuedBytes >= min(maxTenantBytes, max(1, maxTotalBytes/tenantCount)) ||
		s.load.contendedFor > 0 && owner.queuedWork >= maxTenantWork && len(owner.queue) >= minTenantCallCount
}

// Submit does not block.
func (s *Scheduler[Item]) Submit(request Request[Item]) Verdict {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return Refused
	}
	owner := s.tenants[request.Key]
	if owner == nil {
		owner = &tenant[Item]{}
		s.tenants[request.Key] = owner
	}
	if s.isFull(owner) {
		return Refused
	}
	work, debt := request.Cost.getWork(), max(0, owner.idleAt.Sub(now))
	owner.idleAt = now.Add(min(debt+convertToDuration(work, s.load.getAllowance()), burstDuration+maxDebtDuration))
	if debt < burstDuration && len(owner.queue) == 0 {
		s.load.lightWork.count += work
		return Admitted
	}
	if len(owner.queue) == 0 {
		owner.virtualTime = max(owner.virtualTime, s.virtualTime)
		heap.Push(&s.backlog, owner)
		wait.Signal(s.wake)
	}
	queued := request // Only a queued request is allocated.
	queued.deadline = now.Add(MaxQueueDuration)
	owner.queue, owner.isHeavy = append(owner.queue, &queued), true
	s.changeQueueSize(owner, &queued, 1)
	return Queued
}

func (s *Scheduler[Item]) changeQueueSize(owner *tenant[Item], request *Request[Item], sign int) {
	owner.queuedBytes += sign * request.Cost.ByteCount
	owner.queuedWork += sign * request.Cost.getWork()
	s.queuedCount += sign
}

// Finish ends a request that Config.Start received.
func (s *Scheduler[Item]) Finish(request *Request[Item], isApplied bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startedCount, s.startedWork = s.startedCount-1, s.startedWork-request.Cost.getWork()
	if isApplied {
		s.load.countOwnHeavy(request.Key, request.Cost)
	}
	if len(s.backlog) > 0 {
		wait.Signal(s.wake)
	}
}

// Run starts queued requests until ctx ends, and then refuses those that remain.
func (s *Scheduler[Item]) Run(ctx context.Context) {
	nextSample := time.Now().Add(sampleInterval)
	for {
		now, isStopped := time.Now(), ctx.Err() != nil
		s.mutex.Lock()
		var refused []*Request[Item]
		if s.isStopped = isStopped; isStopped || !now.Before(nextSample) {
			s.load.addSample(s.config.Traffic, now.Sub(nextSample)+sampleInterval)
			refused, nextSample = s.sweepTenants(now), now.Add(sampleInterval)
		}
		started, delay := s.takeDueRequests(now)
		s.mutex.Unlock()
		for _, request := range refused {
			s.config.Refuse(request)
		}
		if len(started) > 0 {
			s.config.Start(started)
		}
		if isStopped {
			return
		}
		wait.SleepUntilSignal(ctx, min(delay, nextSample.Sub(now)), s.wake)
	}
}

// takeDueRequests returns the requests that the window and the rate admit, and when to call it again.
func (s *Scheduler[Item]) takeDueRequests(now time.Time) (due []*Request[Item], delay time.Duration) {
	window, rate := s.load.getHeavyLimits()
	if rate == 0 {
		s.nextStart = now
	} else if s.nextStart.After(now) && len(s.backlog) > 0 {
		return nil, s.nextStart.Sub(now)
	}
	// Credit for one interval covers the timer's delay.
	if earliest := now.Add(-pacingInterval); s.nextStart.Before(earliest) {
		s.nextStart = earliest
	}
	for len(s.backlog) > 0 && s.startedWork < window && s.startedCount < max(1, s.config.MaxQueuedCalls) {
		if s.nextStart.Sub(now) > pacingInterval {
			return due, s.nextStart.Sub(now)
		}
		owner := s.backlog[0]
		request := owner.queue[0]
		work := request.Cost.getWork()
		owner.queue[0], owner.queue = nil, owner.queue[1:]
		s.changeQueueSize(owner, request, -1)
		s.virtualTime, owner.virtualTime = owner.virtualTime, owner.virtualTime+int64(work)
		if len(owner.queue) == 0 {
			heap.Pop(&s.backlog)
		} else {
			heap.Fix(&s.backlog, 0)
		}
		s.startedCount, s.startedWork = s.startedCount+1, s.startedWork+work
		if rate > 0 {
			s.nextStart = s.nextStart.Add(min(convertToDuration(work, rate), MaxQueueDuration/2))
		}
		due = append(due, request)
	}
	return due, sampleInterval
}

// sweepTenants forgets idle tenants, publishes the heavy ones, and returns the requests that must not wait any longer.
func (s *Scheduler[Item]) sweepTenants(now time.Time) (expired []*Request[Item]) {
	heavyTenants := map[uint32]bool{}
	s.backlog = s.backlog[:0]
	for key, owner := range s.tenants {
		// A tenant saves no allowance while it waits, or it would burst whenever its queue empties.
		if earliest := now.Add(burstDuration + sampleInterval); len(owner.queue) > 0 && owner.idleAt.Before(earliest) {
			owner.idleAt = earliest
		}
		remaining := owner.queue[:0]
		for _, request := range owner.queue {
			if s.isStopped || !now.Before(request.deadline) || isClosed(request.Done) {
				s.changeQueueSize(owner, request, -1)
				expired = append(expired, request)
			} else {
				remaining = append(remaining, request)
			}
		}
		clear(owner.queue[len(remaining):])
		if owner.queue = remaining; len(remaining) > 0 {
			s.backlog = append(s.backlog, owner)
		} else if owner.idleAt.Before(now) {
			delete(s.tenants, key)
			continue
		}
		if owner.isHeavy && key.Tenant != 0 {
			heavyTenants[key.Tenant] = true
		}
	}
	heap.Init(&s.backlog)
	s.config.Traffic.heavyTenants.Store(&heavyTenants)
	return expired
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func convertToDuration(work int, rate float64) time.Duration {
	return time.Duration(float64(work) / rate * float64(time.Second))
}

// tenantHeap implements heap.Interface, by virtualTime.
type tenantHeap[Item any] []*tenant[Item]

func (h tenantHeap[Item]) Len() int           { return len(h) }
func (h tenantHeap[Item]) Less(i, j int) bool { return h[i].virtualTime < h[j].virtualTime }
func (h tenantHeap[Item]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *tenantHeap[Item]) Push(added any)    { *h = append(*h, added.(*tenant[Item])) }

func (h *tenantHeap[Item]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
