package agent

import (
	"errors"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// maxWaitingBackupSize bounds the bytes of the backup's deltas that wait for the master's.
const maxWaitingBackupSize = 2 << 20

// waitingDeltas are the backup's deltas that do not apply yet, in their order. table.mutex guards them.
type waitingDeltas struct {
	deltas []*protocol.BackupDelta
	size   int
}

var backupDeltaPool = sync.Pool{New: func() any { return &protocol.BackupDelta{Delta: &protocol.Delta{}} }}

// handleBackupDelta also reports the switch's version to the backup, if a wait needs it.
func (l *link) handleBackupDelta(payload []byte) error {
	a, delta := l.agent, backupDeltaPool.Get().(*protocol.BackupDelta)
	defer backupDeltaPool.Put(delta)
	delta.Delta.Reset()
	*delta = protocol.BackupDelta{Blocks: delta.Blocks[:0], Delta: delta.Delta}
	if err := delta.UnmarshalVT(payload); err != nil {
		return err
	}
	a.table.receiveBackupDelta(delta)
	if delta.RequestsProbe {
		a.background.Go(func() {
			a.table.flushForWait(l.ctx)
			l.update(func(s *selector) { s.reportSwitch(l.contact) })
		})
	}
	return nil
}

// fillSwitchReport sets the fields of Probe.reports_switch. The version is 0 unless the switch is in the backup's epoch.
func (a *Agent) fillSwitchReport(probe *protocol.Probe) {
	fence := a.config.Switch.GetState().Fence
	probe.Health = a.table.reportHealth() // Read after the version, so that it is at least as new.
	if holdReason, switchError := a.table.getAlarms(); holdReason == "" && switchError == "" && a.table.hasWritten.Load() && fence.Epoch == probe.BackupEpoch {
		probe.Version = fence.Version
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	probe.DuplicateIdentity = a.hasDuplicate()
}

// receiveBackupDelta applies a delta from a standby now, or a copy of it once the master's frames before it have arrived.
func (t *table) receiveBackupDelta(delta *protocol.BackupDelta) {
	t.mutex.Lock()
	w, isInline := &t.waiting, false
	// A delta that waits has failed at this version. The master sends what does not fit.
	isHandled := len(w.deltas) == 0 && t.applyBackupDelta(delta, func(change *reconcile.Change) { isInline = t.scheduleWrite(change) })
	if !isHandled && w.size+delta.SizeVT() <= maxWaitingBackupSize {
		w.deltas, w.size = append(w.deltas, delta.CloneVT()), w.size+delta.SizeVT()
	}
	t.mutex.Unlock()
	if isInline {
		t.flushUnlessBusy()
	}
}

// applyWaitingDeltas requires mutex.
func (t *table) applyWaitingDeltas() {
	for w := &t.waiting; len(w.deltas) > 0 && t.applyBackupDelta(w.deltas[0], func(*reconcile.Change) { wait.Signal(t.changeSignal) }); {
		w.size -= w.deltas[0].SizeVT()
		w.deltas[0], w.deltas = nil, w.deltas[1:]
	}
}

// applyBackupDelta returns false if delta may apply later. A held table's input has no session, so it accepts none. The caller holds mutex.
func (t *table) applyBackupDelta(delta *protocol.BackupDelta, scheduleWrite func(*reconcile.Change)) (isHandled bool) {
	err := t.input.ReceiveBackupDelta(delta, func(change *reconcile.Change) {
		t.retained.addFrame(protocol.Frame{Type: protocol.TypeBlocks, Payload: delta.Blocks})
		t.commit(change)
		t.backupDeltaCount.Add(1)
		scheduleWrite(change)
	})
	if err != nil && !errors.Is(err, reconcile.ErrNotYet) && !errors.Is(err, reconcile.ErrObsolete) {
		t.rejectedBackupLog.Do(func() {
			t.logger.Warn("ignoring a delta of the backup", "version", delta.GetDelta().GetVersion(), "error", err)
		})
	}
	return !errors.Is(err, reconcile.ErrNotYet)
}

// requestContinuation reports whether hello can do without the list of partitions. The caller holds mutex.
func (t *table) requestContinuation(hello *protocol.Hello) bool {
	if t.preview == nil && !t.input.HasStage() && hello.AcceptsPatches {
		hello.ContinuedHistory = uint64(t.input.GetFence().History)
	}
	return hello.ContinuedHistory != 0
}
