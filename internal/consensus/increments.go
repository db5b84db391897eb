package consensus

import (
	"io"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/checkpoint"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// defaultIncrementApplyDuration bounds the replay of a restart. The replay's batches are larger, so it takes less than half of that.
const defaultIncrementApplyDuration = time.Second

// IncrementalMachine is a StateMachine that can store the effect of the entries since its
// checkpoint, in a form that loads much faster than they execute. See journal/restart-time.md.
type IncrementalMachine interface {
	StateMachine
	// TakeIncrement returns at once the effect of the entries since its last call or the last restore, or nil if that is not known.
	TakeIncrement() io.WriterTo
	// RestoreIncrements is Restore for a checkpoint and the consecutive increments that lead from it to index.
	RestoreIncrements(index uint64, checkpoint io.Reader, increments [][]byte) error
}

// firstRestore is the verified state from which a process starts.
type firstRestore struct {
	checkpointIndex uint64
	increments      [][]byte
}

func (d *dataDirectory) readIncrements() {
	var err error
	if d.unselectedIncrements, err = d.checkpoints.ReadIncrements(); err != nil {
		d.options.Logger.Warn("cannot read an increment; the log is replayed instead", "error", err)
	}
}

// selectIncrements keeps the increments that lead from the checkpoint to a committed entry of the log, and removes the other files.
// An entry is applied before it is synced here, so an increment can be ahead of the log.
func (d *dataDirectory) selectIncrements() {
	increments := d.unselectedIncrements
	d.unselectedIncrements = nil
	var previousIndexes []uint64
	for index := d.disk.State.CheckpointIndex; index > 0; {
		next, found := increments[index]
		if !found || next.Index > d.disk.State.CommitIndex || !d.disk.Log.HasEntry(schema.Position{Term: next.Term, Index: next.Index}) {
			break
		}
		previousIndexes, d.first.increments = append(previousIndexes, index), append(d.first.increments, next.Payload)
		index, d.disk.IncrementIndex = next.Index, next.Index
	}
	if err := d.checkpoints.RetainIncrements(previousIndexes); err != nil {
		d.options.Logger.Error("cannot remove an obsolete increment", "error", err)
	}
}

// restoreState loads the state at index, which is that of a checkpoint or the replica.Disk.IncrementIndex of the start.
func (a *applier) restoreState(index uint64) (checkpointSize int64, err error) {
	first, checkpointIndex, read := a.directory.first, index, a.directory.checkpoints.Read
	if a.directory.first = (firstRestore{}); first.checkpointIndex != 0 {
		checkpointIndex, read = first.checkpointIndex, a.directory.checkpoints.ReadUnverified
	}
	increments := first.increments
	restore := func(payload io.Reader) error { return a.config.StateMachine.Restore(index, payload) }
	if len(increments) > 0 {
		restore = func(payload io.Reader) error {
			return a.config.StateMachine.(IncrementalMachine).RestoreIncrements(index, payload, increments)
		}
	}
	startedAt := time.Now()
	checkpointSize, err = read(checkpointIndex, restore)
	if err == nil && checkpointSize > 0 {
		a.config.Logger.Info("restored a checkpoint", "index", checkpointIndex, "increments", len(increments), "last_index", index, "duration", time.Since(startedAt))
	}
	a.incrementIndex, a.incrementApplyDuration = index, 0
	// The increments count as a part of the log since the checkpoint, or frequent restarts would let both grow without end.
	a.logBytes, a.applyDuration = 0, 0
	for _, increment := range increments {
		a.logBytes += int64(len(increment))
	}
	return checkpointSize, err
}

func (a *applier) isIncrementDue() bool {
	return a.incrementApplyDuration >= a.config.IncrementApplyDuration && a.writingIncrementCount.Load() == 0
}

// startIncrement stores the effect of the entries since the last one. A checkpoint needs one that ends at its index, for the next to start from.
func (a *applier) startIncrement() {
	machine, isIncremental := a.config.StateMachine.(IncrementalMachine)
	header, previousIndex := checkpoint.Header{Index: a.lastEntry.GetIndex(), Term: a.lastEntry.GetTerm()}, a.incrementIndex
	if !isIncremental || header.Index == previousIndex {
		return
	}
	a.unfinishedBatches.Wait()
	payload := machine.TakeIncrement()
	a.incrementIndex, a.incrementApplyDuration = header.Index, 0
	// An earlier release would never remove the file.
	if payload == nil || !a.config.IsFeatureVersion5() {
		return
	}
	a.writingIncrementCount.Add(1)
	a.startWorker(func() error {
		defer a.writingIncrementCount.Add(-1)
		if err := a.directory.checkpoints.WriteIncrement(a.ctx, previousIndex, header, payload); err != nil && a.ctx.Err() == nil {
			a.config.Logger.Warn("cannot write an increment; a restart would replay the log instead", "index", header.Index, "error", err)
		}
		return nil
	})
}
