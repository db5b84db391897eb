// Package admission decides when a transaction may enter the log, so that one
// tenant's load does not become the latency of the others. It does no I/O.
//
// A tenant within its allowance is light: its transactions start at once. Those of heavy
// tenants take turns by work, and share a rate. That rate follows their demand, and falls only
// while a measured resource is short: the apply loop, the masters, the senders, the switches or the
// memory for outcomes. See journal/work-conserving-admission.md.
package admission

import (
	"container/heap"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// A tenant saves its allowance for up to burstSeconds.
	burstSeconds = 0.5
	// maxDebtSeconds bounds a tenant's debt, and what one transaction adds to that of all heavy tenants.
	maxDebtSeconds = 2.5
	// A heavy tenant saves its part of the heavy rate for up to shareBurstSeconds.
	shareBurstSeconds = 0.1
	// executedCredit is the unused time that pays for executed work, which comes in steps: a view that enters a switch is one.
	executedCredit = 300 * time.Millisecond
	// A transaction of up to maxSmallOperationCount operations needs no room in a window.
	maxSmallOperationCount = 16

	// A tenant's queue is full at any of these limits. maxTenantSeconds is its work at the heavy rate, and is
	// below the delay of a client's hedge. It applies during contention, from minTenantCallCount calls on.
	minTenantCallCount = 16
	maxTenantSeconds   = 0.5
	maxTenantBytes     = 4 << 20
	maxTotalBytes      = 8 << 20
	// MaxQueueDuration is how long a transaction waits before it is refused.
	MaxQueueDuration = 5 * time.Second
	// feedbackDelay is the time from the execution of a transaction until its backlog is a sustained pressure.
	feedbackDelay = 600 * time.Millisecond
	// pacingInterval is the least pause of paced transactions, so that they share Raft batches and deltas.
	pacingInterval = 5 * time.Millisecond
)

// Key identifies a tenant by its number. Transactions without one have a Class, and may have a Caller.
type Key struct {
	Tenant        uint32
	Class, Caller string
}

// HypervisorKey pays for writes of hypervisors. It has no Caller, so that the log can charge it too.
var HypervisorKey = Key{Class: "hypervisors"}

// Request is one transaction.
type Request[Item any] struct {
	Item Item
	Key  Key
	// Cost is an estimate.
	Cost      Cost
	ByteCount int
	// Done is closed if the caller has left.
	Done <-chan struct{}

	deadline, startedAt time.Time
	// jitter is the work by which it starts later than the shared account allows.
	jitter float64
}

// Execution is a log entry that this replica has executed, whichever controller admitted it and whatever its outcome.
type Execution struct {
	Key  Key
	Cost Cost
	// LocalEntryCount is the number of entries that enter the views of this controller's sessions. The others get about as many.
	LocalEntryCount int
	// IsUpload marks a slice of a large transaction. Its tenant is unknown, and counts as heavy.
	IsUpload bool
}

// Decision is the result of Submit.
type Decision int

const (
	// Admitted means that the caller starts the transaction.
	Admitted Decision = iota
	// AdmittedToWindow is Admitted, and the caller must call FinishAdmitted.
	AdmittedToWindow
	// Queued means that the request is passed to exactly one of Config.Start and Config.Refuse.
	Queued
	// Refused means that the request is not retained.
	Refused
)

// Config configures a Scheduler. Run calls its functions, which must not block.
type Config[Item any] struct {
	// MaxQueuedCalls bounds the queues of all tenants together, and also the requests that have left them and not finished.
	MaxQueuedCalls int
	// Start must lead to one call of FinishQueued for each request.
	Start  func([]*Request[Item])
	Refuse func(*Request[Item])
	// GetMeasurements is called once per sample.
	GetMeasurements func() Measurements
}

type tenant[Item any] struct {
	// account is paid by the allowance, and shareAccount by its equal part of the heavy rate.
	account, shareAccount account
	fanOut                fanOutMeter
	// sampledWork is its part of loadEstimator.sampledLightWork in the current sample.
	sampledWork int
	// virtualTime is the work that it has started from its queue, on the clock of Scheduler.virtualTime.
	virtualTime             int64
	queue                   []*Request[Item]
	queuedBytes, queuedWork int
	// isHeavy is set from its first queued request until it has no debt.
	isHeavy bool
}

// Scheduler is safe for concurrent use.
type Scheduler[Item any] struct {
	config Config[Item]
	wake   chan struct{}

	mutex   sync.Mutex
	tenants map[Key]*tenant[Item]
	// waiting has the tenants with a queue.
	waiting     tenantHeap[Item]
	queuedCount int
	virtualTime int64
	// startedCount and startedWork, which is log work, are of the requests that have left a queue and not finished.
	startedCount, startedWork int
	// admittedOperationCount is of the requests that are AdmittedToWindow and have not finished.
	admittedOperationCount int
	// heavyAccount is charged for the work of all heavy tenants.
	heavyAccount account
	// heavyTenantCount is that of the last sample.
	heavyTenantCount int
	// feedbackEnd is when the backlog of the last large transaction shows, and feedbackClock the heavy clock at that time.
	feedbackEnd   time.Time
	feedbackClock float64
	load          loadEstimator
	gauge         pressureGauge
	isStopped     bool
	// clusterBacklog and servingControllerCount are from SetClusterBacklogs.
	clusterBacklog         time.Duration
	servingControllerCount int
}

// NewScheduler returns a scheduler whose queues move while Run runs.
func NewScheduler[Item any](config Config[Item]) *Scheduler[Item] {
	return &Scheduler[Item]{
		config: config, wake: make(chan struct{}, 1), tenants: map[Key]*tenant[Item]{},
		load: newLoadEstimator(),
	}
}

// SetClusterBacklogs lets a controller without sessions admit by those of the others. ages has the backlog of each
// controller with sessions, and is sorted in place. The median counts, so one slow controller does not slow the heavy tenants.
func (s *Scheduler[Item]) SetClusterBacklogs(ages []time.Duration) {
	slices.Sort(ages)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.servingControllerCount, s.clusterBacklog = len(ages), 0
	if len(ages) > 0 {
		s.clusterBacklog = ages[(len(ages)-1)/2]
	}
}

// GetQueuedCount returns the number of requests that wait.
func (s *Scheduler[Item]) GetQueuedCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queuedCount
}

// IsRateLimited reports whether light tenants or a recent shortage limit the heavy tenants.
func (s *Scheduler[Item]) IsRateLimited() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.load.isRateLimited()
}

// IsLimitedByMasterLag reports whether the masters' lag limits the work of all tenants.
func (s *Scheduler[Item]) IsLimitedByMasterLag() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.load.masters.isActive()
}

// IsFull reports whether Submit would refuse a request of key, so that the caller need not build it.
func (s *Scheduler[Item]) IsFull(key Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner := s.tenants[key]
	return owner != nil && s.isFull(owner)
}

func (s *Scheduler[Item]) getTenant(key Key) *tenant[Item] {
	owner := s.tenants[key]
	if owner == nil {
		owner = &tenant[Item]{}
		s.tenants[key] = owner
	}
	return owner
}

// Submit does not block.
func (s *Scheduler[Item]) Submit(request Request[Item]) Decision {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner := s.getTenant(request.Key)
	if s.isStopped || s.isFull(owner) {
		return Refused
	}
	s.load.advanceClocks(now)
	work, operationCount := request.Cost.getWork(), request.Cost.OperationCount
	if s.chargeTenant(owner, &owner.account.estimated, work) && len(owner.queue) == 0 {
		if operationCount <= maxSmallOperationCount {
			return Admitted
		}
		// The larger transactions of all light tenants share a window of half a burst.
		if operationCount < MaxInlineOperationCount && float64(s.admittedOperationCount+operationCount) <= s.load.getAllowance()*burstSeconds/2 {
			s.admittedOperationCount += operationCount
			return AdmittedToWindow
		}
	} else if s.chargeShare(owner, &owner.shareAccount.estimated, work) && len(owner.queue) == 0 && operationCount <= maxSmallOperationCount {
		// It does not wait for the debt or the window that another tenant's large transaction has taken.
		s.chargeHeavyTenants(&s.heavyAccount.estimated, work, pacingInterval)
		s.load.startedLogWork.count += request.Cost.getLogWork()
		return Admitted
	}
	if len(owner.queue) == 0 {
		owner.virtualTime = max(owner.virtualTime, s.virtualTime)
		heap.Push(&s.waiting, owner)
		wait.Signal(s.wake)
	}
	queued := request // Only a queued request is allocated.
	queued.deadline = now.Add(MaxQueueDuration)
	// All controllers see the shared debt end at once. With jitter, the first large request reaches the log before the others start.
	if work >= minWindow {
		queued.jitter = rand.Float64() * min(float64(work), minLogRate) / 4
	}
	owner.queue, owner.isHeavy = append(owner.queue, &queued), true
	s.changeQueueSize(owner, &queued, 1)
	return Queued
}

// FinishAdmitted ends a request that was AdmittedToWindow.
func (s *Scheduler[Item]) FinishAdmitted(cost Cost) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.admittedOperationCount -= cost.OperationCount
}

// FinishQueued ends a request that Config.Start received. isCommitted says that its latency is that of the log.
func (s *Scheduler[Item]) FinishQueued(request *Request[Item], isCommitted bool) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startedCount, s.startedWork = s.startedCount-1, s.startedWork-request.Cost.getLogWork()
	if isCommitted && request.Cost.OperationCount <= maxSmallOperationCount {
		s.load.commitLatency.addSample(now, now.Sub(request.startedAt))
	}
	if len(s.waiting) > 0 {
		wait.Signal(s.wake)
	}
}

// Run starts queued requests until ctx ends, and then refuses those that remain.
func (s *Scheduler[Item]) Run(ctx context.Context) {
	nextSample := time.Now().Add(sampleInterval)
	for {
		now, isStopped := time.Now(), ctx.Err() != nil
		isSampleDue, measured := isStopped || !now.Before(nextSample), Measurements{}
		if isSampleDue {
			measured = s.config.GetMeasurements()
		}
		s.mutex.Lock()
		s.isStopped = isStopped
		s.load.advanceClocks(now)
		var refused []*Request[Item]
		if isSampleDue {
			s.addSample(now, now.Sub(nextSample)+sampleInterval, measured)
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

func (s *Scheduler[Item]) addSample(now time.Time, elapsed time.Duration, measured Measurements) {
	measured.clusterBacklog = s.clusterBacklog
	s.load.sampleMeters(elapsed)
	s.gauge.addSample(now, elapsed, measured, s.load.contendedFor > 0, s.load.isAtMinRate)
	if !s.load.limitByMasterLag(elapsed, measured.MasterLag, s.gauge.getSustained(), s.heavyTenantCount) {
		s.load.adjustLimits(&s.gauge)
	}
	// A debt from a higher rate would outlast the shortage that it has caused.
	latest := s.load.heavyClock + max(s.load.heavyRate, minLogRate)*maxDebtSeconds
	s.heavyAccount = account{min(s.heavyAccount.estimated, latest), min(s.heavyAccount.executed, latest)}
}
