package agent

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/pacing"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// pacer holds the pending write of a switch with a large cache until a pacing.Scheduler finds it due.
// Only the writer's own flushes and those for waits are held. The others, such as a failover's, write at once.
type pacer struct {
	cache vswitch.Cache
	// timer wakes the writer for the scheduler.
	timer *time.Timer
	// deferredVersion is the input's version when a write was last held.
	deferredVersion atomic.Uint64
	// hasEarlierMaster means that the master ignores Probe.deferred_version. It would take held writes for an overload.
	hasEarlierMaster atomic.Bool

	// arrivalTime is that of the oldest change that no examinePending or write has taken, or zero. table.mutex guards it.
	arrivalTime time.Time

	// table.writeLock guards these fields.
	scheduler *pacing.Scheduler
	batch     vswitch.Batch
	previous  []flow.Flow
	// examinedVersion is the input's version at the last examinePending.
	examinedVersion uint64
	// hasLocalPorts means that scheduler has the local ports of the last write.
	hasLocalPorts bool
	// The writer takes heldWaiters from newWaiters. They are closed after the next write of what is pending.
	heldWaiters []chan struct{}

	mutex      sync.Mutex
	newWaiters []chan struct{}
}

// newPacer returns nil for a switch without a cache.
func newPacer(target vswitch.Switch) *pacer {
	cache, hasCache := target.(vswitch.Cache)
	if !hasCache {
		return nil
	}
	return &pacer{cache: cache, scheduler: pacing.New(cache), timer: time.NewTimer(0)}
}

func (p *pacer) isActive() bool {
	return p != nil && p.cache.GetRevalidationCost() > 0 && !p.hasEarlierMaster.Load()
}

func (p *pacer) setMasterVersion(protocolVersion uint32) {
	if p != nil {
		p.hasEarlierMaster.Store(protocolVersion < protocol.Version4)
		p.deferredVersion.Store(0)
	}
}

// recordArrival requires table.mutex.
func (p *pacer) recordArrival() {
	if p != nil && p.arrivalTime.IsZero() {
		p.arrivalTime = time.Now()
	}
}

// takeArrivalTime requires table.mutex.
func (p *pacer) takeArrivalTime() (arrival time.Time) {
	if p != nil {
		arrival, p.arrivalTime = p.arrivalTime, time.Time{}
	}
	return arrival
}

// getDeferredVersion returns 0 unless a write beyond switchVersion is held.
func (p *pacer) getDeferredVersion(switchVersion uint64) uint64 {
	if p == nil || p.deferredVersion.Load() <= switchVersion {
		return 0
	}
	return p.deferredVersion.Load()
}

// getEvents returns the channels on which the writer must receive for the pacer.
func (p *pacer) getEvents() (timer <-chan time.Time, misses <-chan *vswitch.Miss) {
	if p == nil {
		return nil, nil
	}
	return p.timer.C, p.cache.Misses()
}

// flushForWait is flush, within the bound on the rate of urgent writes. It also returns when ctx ends.
func (t *table) flushForWait(ctx context.Context) {
	p := t.pacer
	if !p.isActive() {
		t.flush(false)
		return
	}
	written := make(chan struct{})
	p.mutex.Lock()
	p.newWaiters = append(p.newWaiters, written)
	p.mutex.Unlock()
	wait.Signal(t.changeSignal)
	select {
	case <-written:
	case <-ctx.Done():
	}
}

// flushIfDue is the writer's reaction to a change of the input or a new waiter if isChanged, to miss unless it is nil, or to the timer.
func (t *table) flushIfDue(isChanged bool, miss *vswitch.Miss) {
	p := t.pacer
	if p == nil {
		t.flush(false)
		return
	}
	t.writeLock <- struct{}{}
	if !t.isWriteDue(isChanged, miss) {
		<-t.writeLock
		return
	}
	t.flushForWaiters()
}

// flushForWaiters is flushAndUnlock, and then releases the waiters that preceded it.
func (t *table) flushForWaiters() {
	t.pacer.holdNewWaiters()
	waiters := t.pacer.heldWaiters
	t.pacer.heldWaiters = nil
	t.flushAndUnlock(false)
	closeAll(waiters)
}

// holdNewWaiters reports whether there were any. It requires writeLock.
func (p *pacer) holdNewWaiters() (found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	found = len(p.newWaiters) > 0
	p.heldWaiters, p.newWaiters = append(p.heldWaiters, p.newWaiters...), nil
	return found
}

func closeAll(waiters []chan struct{}) {
	for _, waiter := range waiters {
		close(waiter)
	}
}

// isWriteDue passes the events of flushIfDue to the scheduler. It requires writeLock.
func (t *table) isWriteDue(isChanged bool, miss *vswitch.Miss) bool {
	p := t.pacer
	hasNewWaiter := p.holdNewWaiters()
	if !p.isActive() || t.needsSynchronize.Load() {
		return true
	}
	if isChanged || hasNewWaiter || len(t.changeSignal) > 0 {
		t.examinePending()
	}
	if hasNewWaiter {
		p.scheduler.AddWait(time.Now())
	}
	if miss != nil {
		p.addMisses(miss)
	}
	now := time.Now()
	if due, nextCall := p.scheduler.GetDueTime(now); due.After(now) {
		p.timer.Reset(time.Until(nextCall))
		p.deferredVersion.Store(p.examinedVersion)
		return false
	}
	// Otherwise a flush would take only a change that has arrived since examinePending.
	return isChanged || p.scheduler.HasPending() || len(p.heldWaiters) > 0
}

// paceSlice calls write, which writes a slice of a large view, or has signal receive a value once the switch has credit for that.
// It reports whether the switch is revalidating for a slice, so that a further write costs nothing. It requires writeLock.
func (p *pacer) paceSlice(signal chan struct{}, write func() bool) bool {
	start := time.Now()
	if !p.isActive() {
		write()
	} else if delay := p.scheduler.GetSliceDelay(start); delay > 0 {
		time.AfterFunc(delay, func() { wait.Signal(signal) })
	} else if write() {
		p.scheduler.RecordSlice(time.Now(), time.Since(start))
		return true
	}
	return false
}

// examinePending passes the pending write to the scheduler. It requires writeLock.
func (t *table) examinePending() {
	p := t.pacer
	p.batch.Puts, p.batch.Deletes, p.previous = p.batch.Puts[:0], p.batch.Deletes[:0], p.previous[:0]
	t.mutex.Lock()
	t.updateLocalPorts(t.pending)
	p.examinedVersion = t.input.GetFence().Version
	arrival := cmp.Or(p.takeArrivalTime(), time.Now())
	if t.pending != nil && !p.scheduler.IsLarge() {
		if removed, added := t.pending.backlog.GetDifference(); len(removed)+len(added) > pacing.MaxExaminedCount {
			p.scheduler.SetLargePending()
		} else {
			t.pipeline.Diff(removed, added, &p.batch)
			p.previous = t.appendFlows(p.previous, removed)
		}
	}
	t.mutex.Unlock()
	if !p.scheduler.IsLarge() {
		p.scheduler.SetPending(arrival, &p.batch, p.previous)
	}
}

func (t *table) appendFlows(flows []flow.Flow, records []entry.Record) []flow.Flow {
	for _, record := range records {
		flows = t.pipeline.AppendFlows(flows, record)
	}
	return flows
}

// updateLocalPorts passes the local ports to the scheduler if next, which may be nil, can change them. It requires writeLock and mutex.
func (t *table) updateLocalPorts(next *write) {
	if p := t.pacer; p != nil && (!p.hasLocalPorts || next != nil && next.affectsRequirements) {
		p.hasLocalPorts = true
		p.scheduler.SetLocalPorts(time.Now(), t.input.Select(func(id entry.PartitionID) bool { return id.Kind() == entry.PartitionLocalPorts }))
	}
}

// examineWrite passes the changes of next that have arrived since examinePending to the scheduler, so that their
// packets are replayed too. removed and added are the records of next.batch. It requires writeLock.
func (t *table) examineWrite(next *write, removed, added []entry.Record) {
	switch p := t.pacer; {
	case next.unexaminedArrival.IsZero() || p.scheduler.IsLarge() || !p.isActive() && !p.scheduler.HasPending():
	case len(removed)+len(added) > pacing.MaxExaminedCount:
		p.scheduler.SetLargePending()
	default:
		p.previous = t.appendFlows(p.previous[:0], removed)
		p.scheduler.SetPending(next.unexaminedArrival, &next.batch, p.previous)
	}
}

// recordWrite follows the write of next, whose result is err. It requires writeLock.
func (p *pacer) recordWrite(next *write, err error) {
	if p == nil || !next.wasPending {
		return
	}
	batch := &next.batch
	if err != nil || next.isWholeTable {
		batch = nil
	}
	p.replayMisses(p.scheduler.RecordWrite(time.Now(), batch))
	closeAll(p.heldWaiters)
	p.heldWaiters = nil
}

// addMisses also takes the misses that are queued behind first, because a round trip for each would not keep up with a stream.
func (p *pacer) addMisses(first *vswitch.Miss) {
	const maxCount = 32
	misses := []*vswitch.Miss{first}
	for len(misses) < maxCount && len(p.cache.Misses()) > 0 { // Only the writer receives from it.
		misses = append(misses, <-p.cache.Misses())
	}
	p.replayMisses(slices.DeleteFunc(misses, func(miss *vswitch.Miss) bool { return !p.scheduler.AddMiss(miss) }))
}

func (p *pacer) replayMisses(misses []*vswitch.Miss) {
	if len(misses) > 0 {
		_ = p.cache.ReplayMisses(misses) // The guests repeat their packets.
	}
}
