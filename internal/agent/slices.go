package agent

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/agent/slicing"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file writes the views that package slicing has deferred.

// fleetSliceTurns keeps the slices of a fleet's agents from filling the run queues, which separate hypervisors would not share.
// Fewer turns than cores make the slices late, and gain the other changes nothing. See journal/sliced-views.md.
var fleetSliceTurns = make(chan struct{}, runtime.GOMAXPROCS(0))

type sliceState struct {
	// table.writeLock guards scheduler and fence, which is that of the last write.
	scheduler slicing.Scheduler
	fence     vswitch.Fence
	// signal wakes the writer for the next slice.
	signal chan struct{}
	// These include the write in progress. pendingCount is at least 1 while a view is pending.
	pendingCount  atomic.Int64
	inactiveSlots atomic.Pointer[[]uint16]
	// reportActivation follows each change of inactiveSlots that drops a slot. It must not block.
	reportActivation func()
}

func (s *sliceState) getInactiveSlots() []uint16 {
	if slots := s.inactiveSlots.Load(); slots != nil {
		return *slots
	}
	return nil
}

// reportActivation sends a Probe, for which a wait or a port's status would otherwise need up to a second.
func (a *Agent) reportActivation() {
	go func() { // The caller holds writeLock.
		a.mutex.Lock()
		current := a.session
		a.mutex.Unlock()
		if current != nil {
			current.isReportRequested.Store(true)
			current.update(func(*selector) { current.contact.nextProbe = 0 })
		}
	}()
}

// deferLargeViews leaves in next only what cannot wait. It requires writeLock and mutex.
func (t *table) deferLargeViews(next *write) {
	t.slices.fence = next.batch.Fence
	if next.isWholeTable {
		t.slices.scheduler.Reset()
		return
	}
	removed, added := next.backlog.GetDifference()
	if !t.slices.scheduler.MayDefer(len(removed) + len(added)) {
		return
	}
	records := slicing.Write{Removed: removed, Added: added}
	t.slices.scheduler.Defer(&records, t.input.Select)
	next.setRecords(&records)
	// A Probe with the version of next must already name the ports that it leaves inactive.
	if reported, slots := t.slices.getInactiveSlots(), t.slices.scheduler.ListInactiveSlots(); !slices.Equal(reported, slots) {
		t.slices.inactiveSlots.Store(new(slices.Compact(slices.Sorted(slices.Values(slices.Concat(reported, slots))))))
	}
	t.slices.pendingCount.Store(max(t.slices.pendingCount.Load(), int64(t.slices.scheduler.CountPendingRecords())))
}

func (w *write) setRecords(records *slicing.Write) {
	w.backlog.Reset()
	w.backlog.Add(&reconcile.Change{Removed: records.Removed, Added: records.Added})
	w.batch.Slicing, w.batch.ExpectedGrowth = records.Slicing, records.ExpectedGrowth
}

// continueSlices follows each write, whose result is err. It requires writeLock.
func (t *table) continueSlices(err error) {
	if err != nil {
		return // The retry writes the whole table.
	}
	pendingCount := 0
	if t.slices.scheduler.IsPending() {
		pendingCount = max(1, t.slices.scheduler.CountPendingRecords())
		wait.Signal(t.slices.signal)
	}
	t.slices.pendingCount.Store(int64(pendingCount))
	if slots := t.slices.scheduler.ListInactiveSlots(); len(slots) < len(t.slices.getInactiveSlots()) {
		t.slices.inactiveSlots.Store(new(slots))
		t.slices.reportActivation()
	}
}

// waitForSlices lets a query see a whole table, unless further views keep entering or the agent has no master.
func (t *table) waitForSlices(ctx context.Context, timeout time.Duration) {
	const pollInterval = 5 * time.Millisecond
	for deadline := time.Now().Add(timeout); t.slices.pendingCount.Load() > 0 && time.Now().Before(deadline); {
		if wait.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
}

// writeSlice writes the next slice, and then a change that has arrived meanwhile.
func (t *table) writeSlice() {
	if t.writesInline {
		select {
		case fleetSliceTurns <- struct{}{}:
			defer func() { <-fleetSliceTurns }()
		case <-t.changeSignal:
			t.flush(false)
			wait.Signal(t.slices.signal)
			return
		}
	}
	t.writeLock <- struct{}{}
	t.mutex.Lock()
	// An agent that has left its master writes nothing more in that epoch. The next sweep continues the slices.
	isCurrent := t.input.IsStreaming() && t.input.GetFence().Epoch == t.slices.fence.Epoch
	t.mutex.Unlock()
	if isCurrent && t.pacer.paceSlice(t.slices.signal, t.performSlice) {
		t.flushForWaiters()
		return
	}
	<-t.writeLock
	select {
	case <-t.changeSignal:
		t.flushIfDue(true, nil)
	default:
	}
}

// performSlice reports whether there was a slice. It requires writeLock.
func (t *table) performSlice() bool {
	if !t.slices.scheduler.IsPending() || t.needsSynchronize.Load() {
		return false
	}
	next := newWrite()
	var records slicing.Write
	records.Removed, records.Added = next.backlog.GetDifference() // They are empty, and have capacity.
	t.slices.scheduler.TakeSlice(&records)
	next.setRecords(&records)
	next.batch.Fence = t.slices.fence
	_, _ = t.performWrite(next, vswitch.Fenced) // switchError reports a failure.
	return true
}

// reportHealth returns nil if there is nothing to report. A caller that reports a version must read that first.
func (t *table) reportHealth() *protocol.Health {
	health := convertHealth(t.getHealth())
	if slots := t.slices.getInactiveSlots(); len(slots) > 0 {
		health = cmp.Or(health, &protocol.Health{})
		health.InactiveSlots = encodeSlots(slots)
	}
	return health
}
