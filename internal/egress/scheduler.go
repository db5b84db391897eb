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
	// SliceSize is about the number of bytes that a transfer sends in one turn.
	SliceSize = 48 << 10
	// overtakingFactor bounds the wait of a transfer: later, smaller ones overtake it by at most this multiple of its size.
	overtakingFactor = 8
	// A transfer of one slice may exceed the rate by smallTransferCredit. The short snapshots
	// of one failover then leave at once, and a longer series of them follows the rate.
	smallTransferCredit = 64 * time.Millisecond
)

// Scheduler gives the turns of ClassBulk to transfers, smallest first. A transfer keeps its position
// to its end, and does not queue while its receiver blocks it, so a slow receiver delays no other.
type Scheduler struct {
	*Budget
	// sentBytes is the clock by which transfers age.
	sentBytes atomic.Uint64

	mutex sync.Mutex
	// waiting is sorted by position, the next transfer last.
	waiting []*Transfer
	// freeTurnCount leaves half of the cores to replication and to deltas.
	freeTurnCount int
	timer         *time.Timer
}

// NewScheduler returns a scheduler with a new Budget.
func NewScheduler() *Scheduler {
	return &Scheduler{Budget: NewBudget(), freeTurnCount: max(1, runtime.GOMAXPROCS(0)/2)}
}

// GetProgress returns a number above 0 that grows while any transfer advances.
func (s *Scheduler) GetProgress() uint64 { return 1 + s.sentBytes.Load()/1024 }

// GetWaitingCount returns the number of transfers that wait for a turn.
func (s *Scheduler) GetWaitingCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.waiting)
}

// Transfer is one snapshot, large delta or checkpoint. One goroutine alternates WaitForTurn and EndTurn.
type Transfer struct {
	scheduler *Scheduler
	position  uint64
	// turnSize is what a turn is charged in advance.
	turnSize int
	granted  chan struct{}
}

// NewTransfer returns a transfer of about size bytes, which is ordered as if it had weight times as many.
func (s *Scheduler) NewTransfer(size, weight int) *Transfer {
	position := s.sentBytes.Load() + uint64(size)*uint64(weight)*overtakingFactor
	return &Transfer{scheduler: s, position: position, turnSize: min(size, SliceSize), granted: make(chan struct{}, 1)}
}

// NewReplicationTransfer returns a transfer of any size to another controller.
// That restores the cluster's redundancy, so it does not wait for a fleet's snapshots.
func (s *Scheduler) NewReplicationTransfer() *Transfer { return s.NewTransfer(SliceSize, 1) }

// WaitForTurn returns nil once the transfer may prepare and send a slice. The caller must not block before EndTurn.
func (t *Transfer) WaitForTurn(ctx context.Context) error {
	s := t.scheduler
	s.mutex.Lock()
	index, _ := slices.BinarySearchFunc(s.waiting, t, func(a, b *Transfer) int { return cmp.Compare(b.position, a.position) })
	s.waiting = slices.Insert(s.waiting, index, t)
	s.grantTurns()
	s.mutex.Unlock()
	select {
	case <-t.granted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	index = slices.Index(s.waiting, t)
	if index >= 0 {
		s.waiting = slices.Delete(s.waiting, index, index+1)
	}
	s.mutex.Unlock()
	if index < 0 {
		<-t.granted
		t.EndTurn(0)
	}
	return ctx.Err()
}

// EndTurn ends a turn in which byteCount bytes were sent.
func (t *Transfer) EndTurn(byteCount int) {
	s := t.scheduler
	s.sentBytes.Add(uint64(byteCount))
	s.Charge(time.Now(), ClassBulk, byteCount-t.turnSize, CountPackets(byteCount)-CountPackets(t.turnSize))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeTurnCount++
	s.grantTurns()
}

// grantTurns requires mutex.
func (s *Scheduler) grantTurns() {
	for s.freeTurnCount > 0 && len(s.waiting) > 0 {
		now, last := time.Now(), len(s.waiting)-1
		next := s.waiting[last]
		waitTime := s.GetWaitTime(now, ClassBulk)
		if next.turnSize < SliceSize {
			waitTime -= smallTransferCredit
		}
		if waitTime > 0 {
			s.setTimer(waitTime)
			return
		}
		s.Charge(now, ClassBulk, next.turnSize, CountPackets(next.turnSize))
		s.waiting = slices.Delete(s.waiting, last, last+1)
		s.freeTurnCount--
		next.granted <- struct{}{}
	}
}

func (s *Scheduler) setTimer(delay time.Duration) {
	if s.timer != nil {
		s.timer.Reset(delay)
		return
	}
	s.timer = time.AfterFunc(delay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.grantTurns()
	})
}
