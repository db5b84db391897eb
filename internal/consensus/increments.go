package consensus

import (
	"cmp"
	"fmt"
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
	// PrepareRestore reads a checkpoint and the consecutive increments that lead from it to index. It changes nothing, and may run
	// on any goroutine. The checksum of checkpoint has been verified. install completes a Restore.
	PrepareRestore(index uint64, checkpoint io.Reader, increments [][]byte) (install func(), err error)
}

// restorePoint is a checkpoint, and the consecutive increments that lead from it to index.
type restorePoint struct {
	checkpointIndex, index uint64
	// startIndexes has the index at which each of increments starts.
	startIndexes []uint64
	increments   [][]byte
}

// findRestorePoint follows increments from checkpointIndex, up to the first whose end is not isUsable.
func findRestorePoint(checkpointIndex uint64, increments map[uint64]checkpoint.Increment, isUsable func(schema.Position) bool) restorePoint {
	point := restorePoint{checkpointIndex: checkpointIndex, index: checkpointIndex}
	for point.index > 0 {
		next, found := increments[point.index]
		if !found || !isUsable(schema.Position{Term: next.Term, Index: next.Index}) {
			break
		}
		point.startIndexes, point.increments, point.index = append(point.startIndexes, point.index), append(point.increments, next.Payload), next.Index
	}
	return point
}

// preparedRestore is a call of IncrementalMachine.PrepareRestore. Its other fields are valid once done is closed.
type preparedRestore struct {
	checkpointIndex, index uint64
	done                   chan struct{}
	install                func()
	checkpointSize         int64
	err                    error
}

func startRestore(machine IncrementalMachine, checkpoints *checkpoint.Store, point restorePoint) *preparedRestore {
	restore := &preparedRestore{checkpointIndex: point.checkpointIndex, index: point.index, done: make(chan struct{}), install: func() {}}
	go func() {
		defer close(restore.done)
		defer convertPanic(&restore.err)
		restore.checkpointSize, restore.err = checkpoints.ReadUnverified(point.checkpointIndex, func(payload io.Reader) (err error) {
			restore.install, err = machine.PrepareRestore(point.index, payload, point.increments)
			return err
		})
	}()
	return restore
}

func (d *dataDirectory) readIncrements() {
	var err error
	if d.unselectedIncrements, err = d.checkpoints.ReadIncrements(); err != nil {
		d.options.Logger.Warn("cannot read an increment; the log is replayed instead", "error", err)
	}
}

// startEarlyRestore takes the latest checkpoint, which must be verified, with all increments. The log nearly always confirms them.
func (d *dataDirectory) startEarlyRestore(latestCheckpointIndex uint64) {
	if d.machine != nil && latestCheckpointIndex > 0 {
		point := findRestorePoint(latestCheckpointIndex, d.unselectedIncrements, func(schema.Position) bool { return true })
		d.earlyRestore = startRestore(d.machine, d.checkpoints, point)
	}
}

// takeEarlyRestore waits for the restore that startEarlyRestore has started, and returns it or nil.
func (d *dataDirectory) takeEarlyRestore() (restore *preparedRestore) {
	if restore, d.earlyRestore = d.earlyRestore, nil; restore != nil {
		<-restore.done
	}
	return restore
}

// selectIncrements keeps the increments that lead from the checkpoint to a committed entry of the log, and removes the other files.
// An entry is applied before it is synced here, so an increment can be ahead of the log.
func (d *dataDirectory) selectIncrements() {
	d.first = findRestorePoint(d.disk.State.CheckpointIndex, d.unselectedIncrements, func(end schema.Position) bool {
		return end.Index <= d.disk.State.CommitIndex && d.disk.Log.HasEntry(end)
	})
	if d.unselectedIncrements = nil; len(d.first.increments) > 0 {
		d.disk.IncrementIndex = d.first.index
	}
	if err := d.checkpoints.RetainIncrements(d.first.startIndexes); err != nil {
		d.options.Logger.Error("cannot remove an obsolete increment", "error", err)
	}
}

// restoreFirstState is for the verified point from which the process starts.
func (a *applier) restoreFirstState(machine IncrementalMachine, point restorePoint) (checkpointSize int64, err error) {
	restore := a.directory.takeEarlyRestore()
	if restore == nil || restore.err != nil || restore.checkpointIndex != point.checkpointIndex || restore.index != point.index {
		restore = startRestore(machine, a.directory.checkpoints, point)
		<-restore.done
	}
	switch {
	case restore.err == nil:
		restore.install()
	case len(point.increments) > 0:
		a.config.Logger.Warn("cannot load the increments; the log is replayed instead", "error", restore.err)
		return a.replayWithoutIncrements(point)
	}
	return restore.checkpointSize, restore.err
}

// replayWithoutIncrements reaches the state of point from its checkpoint and the log, and removes the increments.
func (a *applier) replayWithoutIncrements(point restorePoint) (checkpointSize int64, err error) {
	if checkpointSize, err = a.restoreCheckpoint(point.checkpointIndex); err != nil {
		return 0, err
	}
	if err := a.directory.checkpoints.RetainIncrements(nil); err != nil {
		a.config.Logger.Error("cannot remove an obsolete increment", "error", err)
	}
	for next := point.checkpointIndex + 1; next <= point.index; {
		entries, err := a.directory.log.ReadEntries(next, point.index+1, maxMergedTaskBytes)
		if err = cmp.Or(err, a.ctx.Err()); err != nil {
			return 0, fmt.Errorf("replay entry %d: %w", next, err)
		}
		a.config.StateMachine.Apply(appendDecodedEntries(nil, entries))
		next += uint64(len(entries))
	}
	return checkpointSize, nil
}

func (a *applier) restoreCheckpoint(index uint64) (checkpointSize int64, err error) {
	return a.directory.checkpoints.Read(index, func(payload io.Reader) error { return a.config.StateMachine.Restore(index, payload) })
}

// restoreState loads the state at index, which is that of a checkpoint or the replica.Disk.IncrementIndex of the start.
func (a *applier) restoreState(index uint64) (checkpointSize int64, err error) {
	startedAt, point := time.Now(), a.directory.first
	a.directory.first = restorePoint{}
	if machine := a.directory.machine; machine != nil && point.index == index {
		checkpointSize, err = a.restoreFirstState(machine, point)
	} else {
		a.directory.takeEarlyRestore()
		point = restorePoint{checkpointIndex: index}
		checkpointSize, err = a.restoreCheckpoint(index)
	}
	if err == nil && checkpointSize > 0 {
		a.config.Logger.Info("restored a checkpoint", "index", point.checkpointIndex, "increments", len(point.increments), "last_index", index, "duration", time.Since(startedAt))
	}
	a.incrementIndex, a.incrementApplyDuration = index, 0
	// The increments count as a part of the log since the checkpoint, or frequent restarts would let both grow without end.
	a.logBytes, a.applyDuration = 0, 0
	for _, increment := range point.increments {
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
