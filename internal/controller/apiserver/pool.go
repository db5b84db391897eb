package apiserver

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A transfer is stalled once it is stallTimeout behind minTransferRate, in bytes per second.
	stallTimeout    = 250 * time.Millisecond
	minTransferRate = 8 << 20
	// smallReservationBytes is the size up to which a reservation may use a Pool's headroom of bytes.
	smallReservationBytes = 64 << 10
	// A Pool's headroom is 1/headroomDivisor of its limits. A caller with less
	// than 1/lightCallerDivisor of the limits may use it.
	headroomDivisor    = 4
	lightCallerDivisor = 16
	// While the pools of a Server hold more than maxSharedBytes together, their limits
	// are divided by pressureDivisor. callOverheadBytes estimates a call's stack and stream.
	maxSharedBytes    = 192 << 20
	pressureDivisor   = 4
	callOverheadBytes = 16 << 10
)

type usage struct{ callCount, byteCount int64 }

func (u usage) add(other usage) usage {
	return usage{u.callCount + other.callCount, u.byteCount + other.byteCount}
}

// Pool bounds calls in progress and their bytes. A call above either limit is
// refused without waiting. Two rules keep one client from denying the others:
// a full pool aborts stalled transfers, and it has headroom for small calls and
// for callers that hold little of it.
type Pool struct {
	MaxCalls, MaxBytes int64
	// Limiter, if set, delays admitted calls. The delay is at most MaxCalls divided by its rate.
	Limiter *rate.Limiter
	// IgnoresPressure keeps the limits while the pools together are above maxSharedBytes.
	IgnoresPressure bool

	// sharedBytes, unless it is nil, is the memory of all pools of the Server.
	sharedBytes *atomic.Int64

	mutex   sync.Mutex
	total   usage
	callers map[string]usage
	// transfers holds each *Reservation that waits for its client, oldest first.
	transfers list.List
}

// GetCallCount returns the number of calls in progress.
func (p *Pool) GetCallCount() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.total.callCount
}

func (p *Pool) paceCall() {
	if p.Limiter != nil {
		time.Sleep(p.Limiter.Reserve().Delay())
	}
}

// Reservation is one call's share of a Pool. It is safe for concurrent use.
type Reservation struct {
	pool   *Pool
	caller string
	// transferredBytes counts the progress of the current transfer.
	transferredBytes atomic.Int64

	// Pool.mutex guards the following fields.
	held          usage
	isReleased    bool
	transfer      *list.Element
	transferStart time.Time
	abortTransfer func()
}

// reserve adds to the share, or returns a refusal. The share's bytes are capped
// below the pool's, so that a call of any size succeeds in an idle pool.
func (r *Reservation) reserve(added usage) error {
	p := r.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added.byteCount = min(added.byteCount, p.MaxBytes-p.MaxBytes/headroomDivisor-r.held.byteCount)
	for !r.isReleased {
		err := p.checkLimits(r, added)
		if err == nil {
			p.changeUsage(r, added)
			return nil
		}
		if !p.evictStalledTransfer() {
			return err
		}
	}
	return newEvictionRefusal()
}

func newEvictionRefusal() error {
	return newOverloadRefusal("the transfer was slower than %d bytes/s while other calls needed its memory", minTransferRate)
}

func (p *Pool) checkLimits(r *Reservation, added usage) error {
	limit, total, own := usage{p.MaxCalls, p.MaxBytes}, p.total.add(added), p.callers[r.caller].add(added)
	// No pool goes below a part of its own, so floods of some classes cannot deny another.
	if p.sharedBytes != nil && !p.IgnoresPressure && p.sharedBytes.Load() > maxSharedBytes {
		limit = usage{limit.callCount / pressureDivisor, limit.byteCount / pressureDivisor}
	}
	var headroom usage
	isLightCaller := own.callCount <= limit.callCount/lightCallerDivisor && own.byteCount <= limit.byteCount/lightCallerDivisor
	if isLightCaller {
		headroom.callCount = limit.callCount / headroomDivisor
	}
	if isLightCaller || r.held.byteCount+added.byteCount <= smallReservationBytes {
		headroom.byteCount = limit.byteCount / headroomDivisor
	}
	switch {
	case added.callCount > 0 && total.callCount > limit.callCount+headroom.callCount:
		return newOverloadRefusal("the limit of %d concurrent calls is reached", limit.callCount)
	case added.byteCount > 0 && total.byteCount > limit.byteCount+headroom.byteCount:
		return newOverloadRefusal("the limit of %d bytes of concurrent calls is reached", limit.byteCount)
	}
	return nil
}

func (p *Pool) changeUsage(r *Reservation, change usage) {
	if p.callers == nil {
		p.callers = map[string]usage{}
	}
	r.held, p.total = r.held.add(change), p.total.add(change)
	p.callers[r.caller] = p.callers[r.caller].add(change)
	if p.sharedBytes != nil {
		p.sharedBytes.Add(change.byteCount + change.callCount*callOverheadBytes)
	}
}

// evictStalledTransfer aborts the oldest stalled transfer and releases its share. It returns false if there is none.
func (p *Pool) evictStalledTransfer() bool {
	now := time.Now()
	for element := p.transfers.Front(); element != nil; element = element.Next() {
		candidate := element.Value.(*Reservation)
		excess := now.Sub(candidate.transferStart) - stallTimeout
		if excess < 0 {
			break
		}
		if excess.Seconds()*minTransferRate >= float64(candidate.transferredBytes.Load()) {
			go candidate.abortTransfer()
			p.release(candidate)
			return true
		}
	}
	return false
}

// startTransfer announces that the call waits for its client. Until endTransfer,
// a full pool may call abort and release the share. It returns false if that has happened before.
func (r *Reservation) startTransfer(abort func()) bool {
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	if !r.isReleased {
		r.transferredBytes.Store(0)
		r.transfer, r.transferStart, r.abortTransfer = r.pool.transfers.PushBack(r), time.Now(), abort
	}
	return !r.isReleased
}

// endTransfer returns a refusal if the transfer was evicted.
func (r *Reservation) endTransfer() error {
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	if r.isReleased {
		return newEvictionRefusal()
	}
	r.pool.transfers.Remove(r.transfer)
	r.transfer = nil
	return nil
}

func (r *Reservation) isEmpty() bool {
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	return r.held == usage{}
}

// Release returns the share for good. It may be called repeatedly, and on nil.
func (r *Reservation) Release() {
	if r != nil {
		r.pool.mutex.Lock()
		defer r.pool.mutex.Unlock()
		r.pool.release(r)
	}
}

func (p *Pool) release(r *Reservation) {
	if r.transfer != nil {
		p.transfers.Remove(r.transfer)
	}
	p.changeUsage(r, usage{-r.held.callCount, -r.held.byteCount})
	r.transfer, r.isReleased = nil, true
}

// shrinkTo returns the share's bytes above byteCount to the pool, and returns those that it lacks.
func (r *Reservation) shrinkTo(byteCount int64) (missingBytes int64) {
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	if byteCount < r.held.byteCount {
		r.pool.changeUsage(r, usage{byteCount: byteCount - r.held.byteCount})
	}
	return byteCount - r.held.byteCount
}
