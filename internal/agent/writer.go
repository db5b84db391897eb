package agent

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file makes every write to the switch. It does so without table.mutex, so the reader never
// waits for the switch, and each batch is the net difference of all that has arrived meanwhile.

// repairInterval is the time between two attempts to write to a failing switch.
const repairInterval = 500 * time.Millisecond

// maxInlineEntryCount is the largest change that the reader writes itself, with Config.WritesInline. It takes about 100 µs.
const maxInlineEntryCount = 128

// write is what the switch lacks of the input. An agent needs one for microseconds at a time, so they are pooled.
type write struct {
	backlog reconcile.Backlog
	batch   vswitch.Batch
	// isWholeTable means that batch.Puts is the desired table, and that the switch must be read back.
	isWholeTable, affectsRequirements bool
	// unexaminedArrival is the time of the oldest change that the pacer has not examined, or zero.
	unexaminedArrival time.Time
	// wasPending is false for a slice.
	wasPending bool
}

var writePool = sync.Pool{New: func() any { return new(write) }}

func newWrite() *write {
	next := writePool.Get().(*write)
	next.backlog.Reset()
	*next = write{backlog: next.backlog, batch: vswitch.Batch{Puts: next.batch.Puts[:0], Deletes: next.batch.Deletes[:0]}}
	return next
}

// getPending returns the next write. The caller holds mutex.
func (t *table) getPending() *write {
	if t.pending == nil {
		t.pending = newWrite()
	}
	return t.pending
}

// takeWrite returns nil if the switch equals the input. The caller holds writeLock and mutex.
func (t *table) takeWrite() *write {
	if t.input.GetFence().IsPinned() && t.needsSynchronize.Swap(false) {
		t.bindings = t.target.GetBindings()
		t.pipeline.SetBindings(t.bindings)
		next := t.getPending()
		next.batch.Puts = t.pipeline.AppendTable(slices.Grow(next.batch.Puts, int(t.input.GetSummary().Count)), t.input.All())
		next.isWholeTable, next.affectsRequirements = true, true
	}
	next := t.pending
	t.pending = nil
	if next != nil {
		next.batch.Fence, next.wasPending = t.input.GetFence(), true
		t.updateLocalPorts(next)
		next.unexaminedArrival = t.pacer.takeArrivalTime()
		// The Probe that reports this version must also report the problems that it causes.
		if next.affectsRequirements && t.host != nil {
			t.host.SetRequirements(collectRequirements(t.input.Select(hasRequirements)))
		}
		t.deferLargeViews(next)
	}
	return next
}

// performWrite requires writeLock. It returns the difference only if it has read the table back.
func (t *table) performWrite(next *write, mode vswitch.SynchronizeMode) (difference vswitch.Difference, err error) {
	if next == nil {
		return difference, nil
	}
	defer writePool.Put(next)
	if next.isWholeTable {
		difference, err = t.target.Synchronize(next.batch.Fence, next.batch.Puts, mode)
		if err == nil && t.host != nil {
			t.host.SetInstalledBindings(t.bindings)
		}
	} else {
		removed, added := next.backlog.GetDifference()
		t.pipeline.Diff(removed, added, &next.batch)
		if t.isTableUnread {
			next.batch.Replaced = t.appendFlows(nil, removed)
		}
		err = t.target.Apply(&next.batch)
		t.examineWrite(next, removed, added)
	}
	defer t.continueSlices(err)
	t.recordResult(err)
	t.pacer.recordWrite(next, err)
	return difference, err
}

func (t *table) recordResult(err error) {
	if errors.Is(err, vswitch.ErrFenced) {
		t.fenceTime = time.Now()
	}
	if err == nil {
		t.fenceTime = time.Time{}
		t.switchError.Store(nil)
		t.hasWritten.Store(true)
		return
	}
	t.needsSynchronize.Store(true)
	message := err.Error()
	if previous := t.switchError.Swap(&message); previous == nil || *previous != message {
		t.logger.Error("cannot write to the switch", "error", err)
	}
	wait.Signal(t.changeSignal)
}

// flush returns when the switch has all that the input had at the call, or has
// failed. It leaves a switch that had failed before alone, unless isRetry.
func (t *table) flush(isRetry bool) (difference vswitch.Difference) {
	t.writeLock <- struct{}{}
	return t.flushAndUnlock(isRetry)
}

// flushUnlessBusy leaves the pending write to the writer if another is in progress.
func (t *table) flushUnlessBusy() {
	select {
	case t.writeLock <- struct{}{}:
		t.flushAndUnlock(false)
	default:
		wait.Signal(t.changeSignal)
	}
}

// flushAndUnlock is flush for a caller that holds writeLock.
func (t *table) flushAndUnlock(isRetry bool) (difference vswitch.Difference) {
	defer func() { <-t.writeLock }()
	if !isRetry && t.switchError.Load() != nil {
		return difference
	}
	t.mutex.Lock()
	if isRetry {
		t.releaseHold()
	}
	var next *write
	wasFenced := !t.fenceTime.IsZero()
	// A later agent may have written newer flows, and a restart of the switch forgets that. A master
	// that was current after the rejection would have seen that agent's epoch, and ended the session.
	if confirmed := t.confirmedTime.Load(); wasFenced && (confirmed == nil || !confirmed.After(t.fenceTime)) {
		t.retained.remove()
	} else {
		next = t.takeWrite()
	}
	t.mutex.Unlock()
	difference, err := t.performWrite(next, vswitch.Fenced) // switchError reports a failure.
	if errors.Is(err, vswitch.ErrForeign) {
		t.holdForeignSwitch(err.Error())
	}
	if wasFenced && t.fenceTime.IsZero() {
		t.mutex.Lock()
		t.retainWholeInput()
		t.mutex.Unlock()
	}
	return difference
}

// repair makes the table equal to the input, with or without a controller. Without input it does nothing.
func (t *table) repair() {
	t.mutex.Lock()
	// These explain a difference: an interface that was plugged or unplugged, and input that has not been written.
	isExpected := t.bindings != nil && !maps.Equal(t.bindings, t.target.GetBindings()) || t.pending != nil || t.switchError.Load() != nil || t.slices.pendingCount.Load() > 0
	t.mutex.Unlock()
	t.needsSynchronize.Store(true)
	if difference := t.flush(true); difference != (vswitch.Difference{}) && t.switchError.Load() == nil {
		message := "synchronized the table"
		if !isExpected {
			message = "repaired the table"
			t.driftCount.Add(1)
		}
		t.logger.Info(message, "adds", difference.Adds, "modifies", difference.Modifies, "deletes", difference.Deletes)
	}
}

// writeBindings writes only the flows of the interfaces that have changed, because reading a large table back would
// delay other changes for seconds. It returns false, and writes nothing, if the switch's content is unknown.
func (t *table) writeBindings() bool {
	t.writeLock <- struct{}{}
	defer func() { <-t.writeLock }()
	t.mutex.Lock()
	if t.needsSynchronize.Load() {
		t.mutex.Unlock()
		return false
	}
	earlier, bindings, batch := t.takeWrite(), t.target.GetBindings(), vswitch.Batch{Fence: t.input.GetFence()}
	t.pipeline.DiffBindings(t.input.All(), bindings, &batch)
	t.mutex.Unlock()
	// switchError reports a failure, and the retry compiles the whole table.
	if _, err := t.performWrite(earlier, vswitch.Fenced); err != nil {
		return true
	}
	err := t.target.Apply(&batch)
	t.recordResult(err)
	if err == nil {
		t.mutex.Lock()
		t.bindings = bindings
		t.pipeline.SetBindings(bindings)
		t.mutex.Unlock()
		t.host.SetInstalledBindings(bindings)
	}
	return true
}

// handleInvalidation returns false if the table needs repair.
func (t *table) handleInvalidation() bool {
	if t.host.TakeReadBackRequest() {
		return t.repairInBackground()
	}
	return t.writeBindings()
}

func (t *table) writeContinuously(ctx context.Context) {
	var retry <-chan time.Time
	pacingTimer, misses := t.pacer.getEvents()
	for {
		select {
		case <-t.changeSignal:
			t.flushIfDue(true, nil)
		case <-pacingTimer:
			t.flushIfDue(false, nil)
		case miss := <-misses:
			t.flushIfDue(false, miss)
		case <-t.target.Invalidated():
			if t.host == nil || !t.handleInvalidation() {
				t.repair()
			}
		case <-t.slices.signal:
			t.writeSlice()
		case err := <-t.reader.compared:
			t.finishReadBack(err)
		case <-retry:
			retry = nil
			t.repair()
		case <-ctx.Done():
			return
		}
		if t.switchError.Load() == nil {
			retry = nil
		} else if retry == nil {
			retry = time.After(repairInterval)
		}
	}
}
