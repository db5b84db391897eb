package agent

import (
	"errors"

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

// handleBackupDelta also reports the switch's version to the backup, if a wait needs it.
func (l *link) handleBackupDelta(payload []byte) error {
	a, delta := l.agent, &protocol.BackupDelta{}
	if err := delta.UnmarshalVT(payload); err != nil {
		return err
	}
	a.table.receiveBackupDelta(delta)
	if delta.RequestsProbe {
		a.background.Go(func() {
			a.table.flush(false)
			l.update(func(s *selector) { s.reportSwitch(l.contact) })
		})
	}
	return nil
}

// fillSwitchReport sets the fields of Probe.reports_switch. The version is 0 unless the switch is in the backup's epoch.
func (a *Agent) fillSwitchReport(probe *protocol.Probe) {
	fence := a.config.Switch.GetState().Fence
	probe.Health = convertHealth(a.table.getHealth()) // Read after the version, so that it is at least as new.
	if holdReason, switchError := a.table.getAlarms(); holdReason == "" && switchError == "" && fence.Epoch == probe.BackupEpoch {
		probe.Version = fence.Version
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	probe.DuplicateIdentity = a.hasDuplicate()
}

// receiveBackupDelta applies a delta from a standby now, or once the master's frames before it have arrived.
func (t *table) receiveBackupDelta(delta *protocol.BackupDelta) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	w := &t.waiting
	if w.size+delta.SizeVT() > maxWaitingBackupSize {
		return // The master sends it too.
	}
	w.deltas, w.size = append(w.deltas, delta), w.size+delta.SizeVT()
	if len(w.deltas) == 1 { // An earlier one has failed at this version.
		t.applyWaitingDeltas()
	}
}

// applyWaitingDeltas requires mutex. A held table's input has no session, so it accepts none.
func (t *table) applyWaitingDeltas() {
	for w := &t.waiting; len(w.deltas) > 0; w.deltas[0], w.deltas = nil, w.deltas[1:] {
		delta := w.deltas[0]
		err := t.input.ReceiveBackupDelta(delta, func(change *reconcile.Change) {
			t.retained.addFrame(protocol.Frame{Type: protocol.TypeBlocks, Payload: delta.Blocks})
			t.commit(change)
			t.backupDeltaCount.Add(1)
			wait.Signal(t.changeSignal)
		})
		switch {
		case errors.Is(err, reconcile.ErrNotYet):
			return
		case err != nil && !errors.Is(err, reconcile.ErrObsolete):
			t.rejectedBackupLog.Do(func() {
				t.logger.Warn("ignoring a delta of the backup", "version", delta.GetDelta().GetVersion(), "error", err)
			})
		}
		w.size -= delta.SizeVT()
	}
}

// offerContinuation lets a backup answer hello with only the changes that it holds.
func (t *table) offerContinuation(hello *protocol.Hello) {
	if fence := t.input.GetFence(); t.preview == nil && !hello.IsResumed && hello.AcceptsPatches {
		hello.SwitchHistory, hello.DigestLow = uint64(fence.History), t.input.GetSummary().DigestLow
	}
}
