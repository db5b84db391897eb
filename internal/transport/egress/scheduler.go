// Package egress divides a controller's outgoing link, so that replication never
// waits long behind deltas, nor deltas behind snapshots and checkpoints.
//
// Thousands of connections that each have a packet in flight do not back off together,
// so their sum is limited, without a configured link rate. A Scheduler bounds the
// unacknowledged bytes of bulk transfers, and a PacketLimiter finds the packet rate
// that a Pacer divides between deltas and all other packets to agents.
// Replication is not limited, and meets only the queue that those two leave.
// See journal/egress-budget.md.
package egress

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A transfer sends a quarter of the window in one turn, from minSliceSize to SliceSize bytes.
	minSliceSize = minWindow / 4
	SliceSize    = 48 << 10
	// MaxShortTransferSize is the size up to which a transfer ignores the window.
	MaxShortTransferSize = minSliceSize
	// overtakingFactor bounds the wait of a transfer: later, smaller ones overtake it by at most this multiple of its size.
	overtakingFactor = 8
	// pollInterval is the time between two readings of the acknowledgements, which the kernel does not signal.
	pollInterval = time.Millisecond
	// After maxStallDuration a stalled transfer gets turns again, so that its write blocks or fails by the connection's own timeouts.
	maxStallDuration = 3 * time.Second
)

// Scheduler gives turns to bulk transfers while the window has room, smallest first. A transfer keeps its
// position to its end, and is passed over while its receiver lags, so a slow receiver delays no other.
type Scheduler struct {
	// sentBytes is the clock by which transfers age.
	sentBytes     atomic.Uint64
	transferCount atomic.Uint64

	mutex  sync.Mutex
	window window
	// waiting is sorted by position, and active has the transfers with a turn or with bytes in flight.
	waiting, active []*Transfer
	// freeTurnCount leaves half of the cores to replication and to deltas.
	freeTurnCount   int
	timer           *time.Timer
	isTimerSet      bool
	lastLimitedTime time.Time
	waitTime        time.Duration
}

// NewScheduler returns a scheduler whose window is at its minimum.
func NewScheduler() *Scheduler {
	return &Scheduler{freeTurnCount: max(1, runtime.GOMAXPROCS(0)/2)}
}

// Statistics describe a Scheduler.
type Statistics struct {
	// WindowSize applies to paths with a short round trip. WaitingCount omits silent receivers.
	WindowSize, InFlightSize, WaitingCount int
	// Rate is the highest recent rate of acknowledgements, in bytes per second.
	Rate float64
	// BaseDelay is the delay on the link that bulk does not cause, and QueueDelay the most that it expects now.
	BaseDelay, QueueDelay time.Duration
	// WaitTime is the sum of all waits for a turn.
	WaitTime time.Duration
}

// GetStatistics returns the current statistics.
func (s *Scheduler) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, w := time.Now(), &s.window
	statistics := Statistics{
		WindowSize: w.getSize(), InFlightSize: s.getLoad(now).byteCount,
		Rate: w.rate, BaseDelay: w.baseDelay, WaitTime: s.waitTime,
	}
	for _, t := range s.waiting {
		if !t.isSilent(now) {
			statistics.WaitingCount++
		}
	}
	if now.Sub(s.lastLimitedTime) < w.getStallTimeout(0) {
		statistics.QueueDelay = 2 * w.getFlightTime(0)
	}
	return statistics
}

// GetProgress returns a number above 0 that grows while any transfer advances.
func (s *Scheduler) GetProgress() uint64 { return 1 + s.sentBytes.Load()/1024 }

// GetSliceSize returns the number of bytes that the current turn should send.
func (t *Transfer) GetSliceSize() int { return cmp.Or(t.reservedSize, SliceSize) }

// WaitForTurn returns nil once the transfer may prepare and send a slice. The caller must not block before EndTurn.
func (t *Transfer) WaitForTurn(ctx context.Context) error {
	s, start := t.scheduler, time.Now()
	s.mutex.Lock()
	index, _ := slices.BinarySearchFunc(s.waiting, t, func(a, b *Transfer) int {
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.number, b.number))
	})
	s.waiting, t.isWaiting = slices.Insert(s.waiting, index, t), true
	if len(s.active) == 0 {
		s.window.updateRate(start)
	}
	t.pollSocket(start)
	if t.getInFlightSize() > 0 {
		s.activate(t)
	}
	s.grantTurns(start)
	s.mutex.Unlock()
	select {
	case <-t.granted:
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitTime += time.Since(start)
	switch {
	case ctx.Err() == nil:
		return nil
	case t.isWaiting:
		s.removeWaiting(slices.Index(s.waiting, t))
	default:
		t.granted = make(chan struct{}, 1)
		s.endTurn(t, 0)
	}
	return ctx.Err()
}

// EndTurn ends a turn in which byteCount bytes were sent.
func (t *Transfer) EndTurn(byteCount int) {
	t.scheduler.mutex.Lock()
	defer t.scheduler.mutex.Unlock()
	t.scheduler.endTurn(t, byteCount)
}

// The following methods require mutex.

func (s *Scheduler) endTurn(t *Transfer, byteCount int) {
	now := time.Now()
	s.sentBytes.Add(uint64(byteCount))
	t.addSlice(now, byteCount)
	t.reservedSize = 0
	s.freeTurnCount++
	s.grantTurns(now)
}

func (s *Scheduler) removeWaiting(index int) {
	s.waiting[index].isWaiting = false
	s.waiting = slices.Delete(s.waiting, index, index+1)
}

func (s *Scheduler) activate(t *Transfer) {
	if !t.isActive {
		s.active, t.isActive = append(s.active, t), true
	}
	if !s.isTimerSet {
		s.setTimer()
	}
}

func (s *Scheduler) setTimer() {
	s.isTimerSet = true
	if s.timer == nil {
		s.timer = time.AfterFunc(pollInterval, s.pollSockets)
	} else {
		s.timer.Reset(pollInterval)
	}
}

func (s *Scheduler) getLoad(now time.Time) (inFlight load) {
	for _, t := range s.active {
		if !t.isStalled(now) {
			size := t.getInFlightSize() + t.reservedSize
			inFlight.byteCount += size
			inFlight.rate += float64(size) / s.window.getFlightTime(t.minRoundTrip).Seconds()
		}
	}
	return inFlight
}

func (s *Scheduler) grantTurns(now time.Time) {
	sliceSize := min(s.window.getSize()/4, SliceSize)
	for s.freeTurnCount > 0 && len(s.waiting) > 0 {
		if s.waiting[0].position > 0 && !s.window.hasRoom(s.getLoad(now)) {
			s.window.sample.isLimited, s.lastLimitedTime = true, now
			return
		}
		index := s.findNextTurn(now, sliceSize, false)
		if index < 0 {
			index = s.findNextTurn(now, sliceSize, true)
		}
		if index < 0 {
			return
		}
		next := s.waiting[index]
		s.removeWaiting(index)
		s.freeTurnCount--
		if next.socket != nil {
			next.pollSocket(now) // What was acknowledged during the wait is not of this slice.
			next.reservedSize, next.expectedSize = min(sliceSize, cmp.Or(next.expectedSize, sliceSize)), 0
			s.activate(next)
		}
		next.granted <- struct{}{}
	}
}

// findNextTurn returns an index of waiting, or -1. Each dead receiver would hold a part of the
// window until it has stalled, so the silent ones are searched only if no other transfer can take the turn.
func (s *Scheduler) findNextTurn(now time.Time, sliceSize int, isSilent bool) int {
	// A transfer gets more than two slices in flight only if no other can use them.
	index := slices.IndexFunc(s.waiting, func(t *Transfer) bool {
		switch {
		case t.isSilent(now) != isSilent:
			return false
		case t.isStalled(now):
			return now.Sub(t.lastProgress) > maxStallDuration
		}
		return t.getInFlightSize() < sliceSize
	})
	if index >= 0 {
		return index
	}
	return slices.IndexFunc(s.waiting, func(t *Transfer) bool { return t.isSilent(now) == isSilent && !t.isStalled(now) })
}

// pollSockets runs while a transfer is active. It locks mutex.
func (s *Scheduler) pollSockets() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.active = slices.DeleteFunc(s.active, func(t *Transfer) bool {
		// The polls of a stalled transfer back off.
		if !t.isStalled(now) || now.Sub(t.lastPoll) > now.Sub(t.lastProgress)/8 {
			t.pollSocket(now)
		}
		if t.isStalled(now) && !t.isStallCounted {
			t.isStallCounted = true
			s.window.addStall()
		}
		t.isActive = t.reservedSize > 0 || t.getInFlightSize() > 0 && (t.isWaiting || !t.isStalled(now))
		return !t.isActive
	})
	s.window.updateRate(now)
	s.grantTurns(now)
	s.isTimerSet = false
	if len(s.active) > 0 {
		s.setTimer()
	}
}
