package agent

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// table keeps the switch equal to the compiled input.
type table struct {
	// writeLock has the capacity 1. It is held during a write to the switch, and precedes mutex.
	writeLock chan struct{}
	mutex     sync.Mutex
	input     *reconcile.Input
	// pending has the changes of input that no write has taken, unless needsSynchronize is set. It may be nil.
	pending *write
	// needsSynchronize means that the switch's content is unknown. It is cleared only under mutex.
	needsSynchronize atomic.Bool
	// hasWritten means that a write of this process has succeeded. Before that, the switch may lack slices of its version.
	hasWritten atomic.Bool
	// preview follows the master instead of input while the table is held.
	preview  *reconcile.Input
	target   vswitch.Switch
	host     vswitch.Host // nil for a simulated switch.
	pacer    *pacer       // nil for a simulated switch.
	pipeline *pipeline.Pipeline
	bindings vswitch.Bindings // Those of pipeline.
	retained retainedInput
	// rolledBack stays set until adoption: the cluster's index will pass the switch's
	// version again, and before feature version 2 no history ID tells the logs apart.
	rolledBack bool
	// fenceTime is when the switch's fence last rejected a write, or zero after an accepted one. writeLock guards it.
	fenceTime time.Time
	// confirmedTime is a time at which the master was current and had not ended the session. It may be nil.
	confirmedTime atomic.Pointer[time.Time]
	// lastAdoption lets a query whose reply was lost be repeated through the next master.
	lastAdoption adoption
	reader       backgroundReader
	// isTableUnread means that the switch has not read its table since the agent began. writeLock guards it.
	isTableUnread bool
	// changeSignal wakes writeContinuously.
	changeSignal chan struct{}
	// writesInline is Config.WritesInline.
	writesInline bool
	logger       *slog.Logger

	holdReason, switchError atomic.Pointer[string]
	driftCount              atomic.Uint64

	// viewChanges has those of input for host. It is nil for a simulated switch.
	viewChanges *vswitch.ViewChanges

	slices sliceState

	waiting           waitingDeltas
	backupDeltaCount  atomic.Uint64
	rejectedBackupLog rate.Sometimes
}

// newTable takes a loader for runtimeDirectory, or nil.
func newTable(target vswitch.Switch, runtimeDirectory string, loader *InputLoader, logger *slog.Logger) (*table, error) {
	t := &table{
		input: &reconcile.Input{}, target: target, pacer: newPacer(target), pipeline: pipeline.New(), logger: logger,
		retained: retainedInput{directory: runtimeDirectory, logger: logger}, writeLock: make(chan struct{}, 1), changeSignal: make(chan struct{}, 1),
	}
	t.needsSynchronize.Store(true)
	t.slices.signal, t.slices.reportActivation = make(chan struct{}, 1), func() {}
	t.rejectedBackupLog.Interval = 30 * time.Second
	t.host, _ = target.(vswitch.Host)
	t.reader = newBackgroundReader(target)
	if t.host != nil {
		t.viewChanges = new(vswitch.ViewChanges)
		defer t.host.SetViewReader(t.readView, t.viewChanges)
	}
	if runtimeDirectory == "" {
		return t, nil
	}
	if err := os.MkdirAll(runtimeDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("create the runtime directory: %w", err)
	}
	_, err := os.Stat(filepath.Join(runtimeDirectory, rolledBackFileName))
	t.rolledBack = err == nil
	resumed := &resumption{fence: target.GetState().Fence}
	loader = cmp.Or(loader, &InputLoader{path: t.retained.getPath()})
	loaded, err := loader.finishLoading(resumed)
	if err == nil && loaded.GetFence().IsPinned() {
		if err = target.GetState().Fence.Admit(loaded.GetFence()); err == nil {
			t.input = loaded
			t.retained.continueFile(loader)
			t.resumeWrites(resumed)
		}
	}
	if err != nil {
		logger.Warn("ignoring the retained input; the table stays as it is until a snapshot arrives", "error", err)
	}
	return t, nil
}

func (t *table) getAlarms() (holdReason, switchError string) {
	if reason := t.holdReason.Load(); reason != nil {
		holdReason = *reason
	}
	if message := t.switchError.Load(); message != nil {
		switchError = *message
	}
	return truncateText(holdReason, maxAlarmLength), truncateText(switchError, maxAlarmLength)
}

func (t *table) isHeld() bool { return t.holdReason.Load() != nil }

// getFollower returns the input that receives the master's frames. The caller holds mutex.
func (t *table) getFollower() *reconcile.Input {
	if t.preview != nil {
		return t.preview
	}
	return t.input
}

// fillHello states the version that a snapshot's history must extend, and the partitions if listsPartitions, unless a backup needs no list.
func (t *table) fillHello(hello *protocol.Hello, listsPartitions, isForBackup bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hello.SwitchVersion = t.getFence().Version
	if listsPartitions && (!isForBackup || !t.requestContinuation(hello)) {
		t.getFollower().FillHello(hello)
	}
}

func (t *table) answerSketchRequest(request *protocol.SketchRequest) *protocol.Sketches {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getFollower().AnswerSketchRequest(request)
}

// detach ends a session. The next one can continue an incomplete snapshot or delta.
func (t *table) detach() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.getFollower().Detach()
	t.waiting = waitingDeltas{}
	t.retained.discardFrames()
}

// takeWastedSize returns the bytes of snapshots that were discarded since its last call.
func (t *table) takeWastedSize() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.input.TakeWastedSize()
}

// getFence prefers the input, which survives a restart of the switch. The caller holds mutex.
func (t *table) getFence() vswitch.Fence {
	if fence := t.input.GetFence(); fence.IsPinned() {
		return fence
	}
	return t.target.GetState().Fence
}

// prepareSnapshot decides whether the snapshot may change the table, or only a preview.
func (t *table) prepareSnapshot(begin *protocol.SnapshotBegin) (isFork bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reason := t.findHoldReason(begin)
	if reason == "" {
		t.preview = nil
		t.holdReason.Store(nil)
		return false
	}
	t.logger.Error("holding the table until an operator runs adopt", "reason", reason)
	t.holdReason.Store(&reason)
	t.input.DiscardStage()
	if t.preview == nil || t.preview.GetFence().Cluster != begin.Cluster || t.preview.GetFence().Version >= begin.Epoch {
		t.preview = &reconcile.Input{}
	}
	return isForkOf(t.getFence(), begin)
}

// holdForeignSwitch follows a first write that the switch has refused with reason: another
// controller has shown itself since the snapshot began. The input becomes the preview. The caller holds writeLock.
func (t *table) holdForeignSwitch(reason string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.logger.Error("holding the table until an operator runs adopt", "reason", reason)
	t.preview, t.input, t.pending = cmp.Or(t.preview, t.input), &reconcile.Input{}, nil
	t.viewChanges.ReplaceView()
	t.retained.discardFrames()
	t.retained.remove()
	t.holdReason.Store(&reason)
	t.switchError.Store(nil)
	t.host.SetRequirements(vswitch.Requirements{})
}

// isForkOf reports whether begin comes from a log of the same cluster that does not extend the one up to fence.
func isForkOf(fence vswitch.Fence, begin *protocol.SnapshotBegin) bool {
	return fence.Cluster == begin.Cluster && fence.History != 0 &&
		(fence.History != loghistory.ID(begin.BaseHistory) || begin.Epoch <= fence.Version)
}

func (t *table) findHoldReason(begin *protocol.SnapshotBegin) string {
	state, fence := t.target.GetState(), t.getFence()
	switch {
	case !fence.IsPinned() && state.FlowCount > 0:
		return fmt.Sprintf("the switch holds %d flows of another origin", state.FlowCount)
	case !fence.IsPinned() && t.host != nil && t.host.GetForeignOrigin() != "":
		return fmt.Sprintf("%v: %s", vswitch.ErrForeign, t.host.GetForeignOrigin())
	case !fence.IsPinned():
		return ""
	case fence.Cluster != begin.Cluster:
		return fmt.Sprintf("the switch belongs to cluster %q, not %q", fence.Cluster, begin.Cluster)
	case fence.Hypervisor != begin.Hypervisor:
		return fmt.Sprintf("the switch belongs to hypervisor %q, not %q", fence.Hypervisor, begin.Hypervisor)
	// This hold needs no adoption if a controller with the switch's history returns.
	case isForkOf(fence, begin):
		return fmt.Sprintf("the cluster's log has forked: it lacks the history %016x of the switch's version %d", fence.History, fence.Version)
	case t.rolledBack || begin.Epoch <= fence.Version:
		t.setRolledBack(true)
		return fmt.Sprintf("the cluster went back behind the switch's version %d", fence.Version)
	}
	return ""
}

// setRolledBack also records the hold in the runtime directory.
func (t *table) setRolledBack(rolledBack bool) {
	t.rolledBack = rolledBack
	var err error
	switch path := filepath.Join(t.retained.directory, rolledBackFileName); {
	case t.retained.directory == "":
	case rolledBack:
		err = os.WriteFile(path, nil, 0o600)
	default:
		err = os.RemoveAll(path)
	}
	if err != nil {
		t.logger.Error("cannot record the hold in the runtime directory", "error", err)
	}
}

// receive processes one frame of a snapshot or a delta, and returns its number of entries.
func (t *table) receive(frame protocol.Frame) (int, error) {
	t.mutex.Lock()
	if t.preview != nil {
		defer t.mutex.Unlock()
		return t.preview.Receive(frame, func(*reconcile.Change) {})
	}
	if frame.Type != protocol.TypeDelta { // commit ends the frames of a delta.
		t.retained.addFrame(frame)
	}
	isInline := false
	entryCount, err := t.input.Receive(frame, func(change *reconcile.Change) {
		t.commit(change)
		isInline = t.scheduleWrite(change)
	})
	if frame.Type == protocol.TypeDelta {
		t.retained.discardFrames() // They remain if the backup's delta came first.
		t.applyWaitingDeltas()
	}
	t.mutex.Unlock()
	if isInline {
		t.flushUnlessBusy()
	}
	return entryCount, err
}

// scheduleWrite wakes the writer for change, or reports that the caller writes it after it has released mutex.
func (t *table) scheduleWrite(change *reconcile.Change) (isInline bool) {
	isInline = t.writesInline && len(change.Removed)+len(change.Added) <= maxInlineEntryCount && !t.needsSynchronize.Load()
	if !isInline {
		wait.Signal(t.changeSignal)
	}
	return isInline
}

// commit adds a verified change of the input to the next write.
func (t *table) commit(change *reconcile.Change) {
	phasetrace.RecordSwitch(phasetrace.Received, t.input.GetFence().Hypervisor, t.input.GetFence().Version)
	t.pacer.recordArrival()
	t.viewChanges.AddRecords(change.Removed)
	t.viewChanges.AddRecords(change.Added)
	if !change.IsSnapshot {
		t.retained.addDeltaEnd(change.BaseVersion, t.input)
	}
	t.retained.save(t.input, change)
	if slices.ContainsFunc(change.Removed, pipeline.NeedsCompile) || slices.ContainsFunc(change.Added, pipeline.NeedsCompile) {
		t.needsSynchronize.Store(true)
	}
	if !t.needsSynchronize.Load() {
		next := t.getPending()
		next.backlog.Add(change)
		next.affectsRequirements = next.affectsRequirements ||
			slices.ContainsFunc(change.Removed, affectsRequirements) || slices.ContainsFunc(change.Added, affectsRequirements)
	}
}
