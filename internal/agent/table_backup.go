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

// receiveBackupDelta applies a delta from a standby now, or once the master's frames before it have arrived.
func (t *table) receiveBackupDelta(payload []byte) error {
	delta := &protocol.BackupDelta{}
	if err := delta.UnmarshalVT(payload); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	w := &t.waiting
	if w.size+len(payload) > maxWaitingBackupSize {
		return nil // The master sends it too.
	}
	w.deltas, w.size = append(w.deltas, delta), w.size+delta.SizeVT()
	if len(w.deltas) == 1 { // An earlier one has failed at this version.
		t.applyWaitingDeltas()
	}
	return nil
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
