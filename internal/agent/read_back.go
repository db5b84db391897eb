package agent

import (
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// backgroundReader holds the read-back of a large table. Its fields belong to the writer.
type backgroundReader struct {
	target vswitch.BackgroundReader
	// running is nil between two read-backs. compared receives the result of its comparison.
	running  vswitch.ReadBack
	compared chan error
	// isRepeated means that the table has been disturbed again since running began.
	isRepeated bool
	// canResume means that pending has all that the switch lacks of the retained input. table.writeLock guards it.
	canResume bool
}

func newBackgroundReader(target vswitch.Switch) backgroundReader {
	if reader, canRead := target.(vswitch.BackgroundReader); canRead {
		return backgroundReader{target: reader, compared: make(chan error, 1)}
	}
	return backgroundReader{}
}

func (t *table) isReadInBackground() bool {
	return t.reader.target != nil && max(t.input.GetSummary().Count, t.target.GetState().FlowCount) >= vswitch.MinBackgroundCount
}

// resumption collects the changes of the retained input that follow the switch's version.
type resumption struct {
	fence vswitch.Fence
	// pending is nil until the input has reached fence, and after a change that needs the whole table.
	pending *write
}

// addChange follows a change that has led the input to fence.
func (r *resumption) addChange(change *reconcile.Change, fence vswitch.Fence) {
	switch {
	case r.pending == nil && fence == r.fence:
		r.pending = new(write)
	case r.pending == nil:
	case slices.ContainsFunc(change.Removed, pipeline.NeedsCompile) || slices.ContainsFunc(change.Added, pipeline.NeedsCompile):
		r.pending = nil
	default:
		r.pending.backlog.Add(change)
	}
}

// resumeWrites lets the first repair continue the writes of the previous agent, without a read-back before them.
func (t *table) resumeWrites(resumed *resumption) {
	if bindings := t.target.GetBindings(); t.isReadInBackground() && resumed.pending != nil && t.reader.target.CanResume(bindings) {
		t.pending, t.bindings, t.reader.canResume = resumed.pending, bindings, true
		t.pending.affectsRequirements = true
	}
}

// startReadBack writes what is pending, apart from slices, and returns a read-back of
// the table. It returns nil if the table is small, or if it lacks flows. The caller holds writeLock.
func (t *table) startReadBack() vswitch.ReadBack {
	t.mutex.Lock()
	isResuming := t.reader.canResume
	t.reader.canResume = false
	if !t.isReadInBackground() || t.preview != nil ||
		t.needsSynchronize.Load() && !isResuming || !maps.Equal(t.bindings, t.target.GetBindings()) {
		t.mutex.Unlock()
		return nil
	}
	t.needsSynchronize.Store(false)
	t.pipeline.SetBindings(t.bindings)
	next := t.takeWrite()
	desired := t.pipeline.AppendTable(make([]flow.Flow, 0, t.input.GetSummary().Count*5/4), t.slices.scheduler.ScanWritten(t.input.All()))
	t.mutex.Unlock()

	var started vswitch.ReadBack
	if (!isResuming || !t.slices.scheduler.IsPending()) && int(t.target.GetState().FlowCount)+t.countGrowth(next) == len(desired) {
		started = t.reader.target.StartReadBack(desired)
	}
	if started == nil && isResuming {
		t.needsSynchronize.Store(true)
		return nil
	}
	t.isTableUnread = t.isTableUnread || isResuming
	_, err := t.performWrite(next, vswitch.Fenced)
	if err != nil && started != nil {
		started.Close()
		return nil
	}
	if isResuming {
		t.host.SetInstalledBindings(t.bindings)
	}
	return started
}

// countGrowth returns the number of flows that next, which may be nil, adds to the table.
func (t *table) countGrowth(next *write) int {
	if next == nil {
		return 0
	}
	removed, added := next.backlog.GetDifference()
	return len(t.appendFlows(nil, added)) - len(t.appendFlows(nil, removed))
}

// repairInBackground is repair for a large table, of which finishReadBack does the rest. It reports false if the caller must call repair.
func (t *table) repairInBackground() bool {
	r := &t.reader
	if r.running != nil {
		r.isRepeated = true
		return t.writeBindings()
	}
	t.writeLock <- struct{}{}
	r.running = t.startReadBack()
	<-t.writeLock
	if r.running == nil {
		return false
	}
	go func(running vswitch.ReadBack) {
		_, err := running.Compare()
		r.compared <- err
	}(r.running)
	return true
}

// finishReadBack follows the comparison of reader.running, whose result is err.
func (t *table) finishReadBack(err error) {
	r := &t.reader
	running, isRepeated, isComplete := r.running, r.isRepeated, false
	r.running, r.isRepeated = nil, false
	t.writeLock <- struct{}{}
	if err == nil && !t.needsSynchronize.Load() {
		var difference vswitch.Difference
		difference, isComplete, err = running.Repair()
		t.recordResult(err)
		t.isTableUnread = t.isTableUnread && !isComplete
		if err == nil && difference != (vswitch.Difference{}) {
			t.driftCount.Add(1)
			t.logger.Info("repaired the table", "adds", difference.Adds, "modifies", difference.Modifies, "deletes", difference.Deletes)
		}
	}
	<-t.writeLock
	running.Close()
	if err != nil || !isComplete || isRepeated && !t.repairInBackground() {
		t.repair()
	}
	wait.Signal(t.changeSignal)
}

// verifyInBackground is compareTable for KIND_VERIFY and a large table. It returns nil if the caller must call that.
func (t *table) verifyInBackground(query *protocol.Query) *protocol.Reply {
	t.mutex.Lock()
	hasOtherBindings := t.isReadInBackground() && t.preview == nil && !maps.Equal(t.bindings, t.target.GetBindings())
	t.mutex.Unlock()
	if hasOtherBindings {
		t.writeBindings()
	}
	t.writeLock <- struct{}{}
	t.mutex.Lock()
	isStreaming := t.input.IsStreaming()
	t.mutex.Unlock()
	var running vswitch.ReadBack
	if isStreaming {
		running = t.startReadBack()
	}
	state := t.target.GetState()
	<-t.writeLock
	if running == nil {
		return nil
	}
	defer running.Close()
	difference, err := running.Compare()
	if err != nil {
		return nil
	}
	return &protocol.Reply{Id: query.Id, Version: state.Fence.Version, Writes: convertWrites(difference), FlowCount: state.FlowCount + difference.Deletes - difference.Adds}
}
