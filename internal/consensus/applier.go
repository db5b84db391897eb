package consensus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/checkpoint"
	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// checkpointSizeRatio bounds checkpoint writes to this multiple of the log's
	// bytes, and a restart's replay to this fraction of a checkpoint's.
	checkpointSizeRatio = 4
	// entryOverheadBytes makes small entries count for what they cost to store and replay.
	entryOverheadBytes = 32
	// Entries that are small but slow to apply also trigger a checkpoint: after
	// minApplyDuration, or checkpointDurationRatio times the last one's duration.
	minApplyDuration        = 3 * time.Second
	checkpointDurationRatio = 8
	// minCheckpointTimePerByte, which is 100 MB/s, keeps a fast disk from making checkpoints more
	// frequent, because each also costs page copies. It also applies before the first one of a process.
	minCheckpointTimePerByte = 10 * time.Nanosecond
	// backlogFactor raises both thresholds while the state machine is behind,
	// because writing a checkpoint slows it further.
	backlogFactor = 4
	// minStopApplyDuration is the replay that justifies a checkpoint before a planned stop.
	minStopApplyDuration = time.Second
	// A leader hands over at each maxCheckpointReplacements-th replacement of an unusable checkpoint.
	maxCheckpointReplacements = 3
	// maxMergedTaskBytes is about 4 ms of execution. It bounds how long a proposal's result waits for later entries.
	maxMergedTaskBytes = 64 << 10
	// stopPollInterval is how often waitForCheckpoint checks its checkpoint.
	stopPollInterval = 10 * time.Millisecond
)

// applier owns the state machine.
type applier struct {
	*Node
	// mutex is held during a task, and guards the fields that are not atomic.
	mutex     sync.Mutex
	lastEntry *raftpb.Entry
	// unfinishedBatches counts the calls of PipelinedMachine.StartApply that have not called finish.
	unfinishedBatches sync.WaitGroup
	// replacementCount counts the calls of replaceCheckpoint that started a checkpoint.
	replacementCount int
	// logBytes and applyDuration count from the last checkpoint.
	logBytes      int64
	applyDuration time.Duration
	// thresholdFactor differs between members, so that they do not checkpoint together.
	thresholdFactor     float64
	checkpointBytes     atomic.Int64
	checkpointDuration  atomic.Int64
	isWritingCheckpoint atomic.Bool
	// checkpointIndex is that of the last checkpoint that was started, or 0 if it failed.
	checkpointIndex atomic.Uint64
	// incrementIndex is where the next increment starts, and incrementApplyDuration counts from there.
	incrementIndex         uint64
	incrementApplyDuration time.Duration
	writingIncrementCount  atomic.Int32
}

func (a *applier) run() (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case ApplyError:
			err = value.Cause
		default:
			panic(value)
		}
	}()
	if ready := a.config.StateMachineReady; ready != nil {
		select {
		case <-ready:
		case <-a.ctx.Done():
		}
	}
	a.thresholdFactor = 1 + rand.Float64()/2
	for tasks := a.tasks.takeAll(a.ctx); tasks != nil; tasks = a.tasks.takeAll(a.ctx) {
		for len(tasks) > 0 {
			count := countMergeableTasks(tasks)
			if err := a.runTasks(tasks[:count]); err != nil {
				return err
			}
			tasks = tasks[count:]
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unfinishedBatches.Wait()
	return nil
}

// countMergeableTasks returns the length of the prefix of tasks that runs as one batch, which is at least 1.
// Each batch costs several wake-ups of goroutines, which take milliseconds on a host that withholds CPU time.
func countMergeableTasks(tasks []replica.Task) (count int) {
	for byteCount := 0; count < len(tasks) && len(tasks[count].Entries) > 0; count++ {
		if byteCount += tasks[count].ByteCount; byteCount > maxMergedTaskBytes {
			break
		}
	}
	return max(count, 1)
}

func (a *applier) completeTasks(count int) {
	a.submit(func() {
		for range count {
			a.replica.CompleteTask()
		}
	})
}

// runTasks takes one task, or several with entries.
func (a *applier) runTasks(tasks []replica.Task) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	task := tasks[0]
	if len(task.Entries) > 0 {
		a.applyEntries(tasks)
		return nil
	}
	a.unfinishedBatches.Wait()
	switch {
	case task.RestoreIndex != 0:
		a.lastEntry = nil
		size, err := a.restoreState(task.RestoreIndex)
		if err != nil {
			return fmt.Errorf("restore checkpoint %d: %w", task.RestoreIndex, err)
		}
		a.checkpointBytes.Store(size)
	case task.PruneIndex != 0:
		a.startWorker(func() error {
			// An unreadable checkpoint that has been replaced may not be removable either. The next one tries again.
			if err := a.directory.checkpoints.Prune(a.ctx, task.PruneIndex); err != nil {
				a.config.Logger.Error("cannot remove an obsolete checkpoint", "error", err)
			}
			return nil
		})
	}
	a.completeTasks(1)
	return nil
}

func appendDecodedEntries(entries []Entry, storedEntries []*raftpb.Entry) []Entry {
	for _, stored := range storedEntries {
		entry := Entry{Index: stored.GetIndex(), Term: stored.GetTerm()}
		if decoded := schema.MustDecodeEntry(stored); decoded.Command != nil {
			entry.Time, entry.Command = time.Unix(0, decoded.UnixNano), decoded.Command
			entry.Nonce, entry.Sequence = decoded.Nonce, decoded.Sequence
		}
		entries = append(entries, entry)
	}
	return entries
}

func (a *applier) applyEntries(tasks []replica.Task) {
	var entries []Entry
	for _, task := range tasks {
		entries = appendDecodedEntries(slices.Grow(entries, len(task.Entries)), task.Entries)
		a.logBytes += int64(task.ByteCount + len(task.Entries)*entryOverheadBytes)
	}
	firstIndex, entryCount := entries[0].Index, len(entries)
	for _, task := range tasks {
		for _, proposal := range task.Proposals {
			entries[proposal.Index-firstIndex].IsAwaited = true
		}
	}
	finish := func(results [][]byte) {
		defer a.unfinishedBatches.Done()
		if len(results) != entryCount {
			a.fail(fmt.Errorf("state machine returned %d results for %d entries", len(results), entryCount))
			return
		}
		for _, task := range tasks {
			for _, proposal := range task.Proposals {
				proposal.Finish(results[proposal.Index-firstIndex], nil)
			}
		}
		a.completeTasks(len(tasks))
	}
	a.lastEntry = nil // If Apply panics, the state is not that of any entry.
	startedAt := time.Now()
	phasetrace.RecordLog(phasetrace.ApplyStarted, entries[entryCount-1].Index)
	a.unfinishedBatches.Add(1)
	if machine, isPipelined := a.config.StateMachine.(PipelinedMachine); isPipelined {
		machine.StartApply(entries, finish)
	} else {
		finish(a.config.StateMachine.Apply(entries))
	}
	duration := time.Since(startedAt)
	a.applyDuration, a.incrementApplyDuration = a.applyDuration+duration, a.incrementApplyDuration+duration
	task := tasks[len(tasks)-1]
	a.lastEntry = task.Entries[len(task.Entries)-1]

	if a.checkState() != nil {
		return // The checkpoint and the log may be all that leads to the acknowledged state.
	}
	if a.isCheckpointDue(task.HasBacklog) && !a.isWritingCheckpoint.Swap(true) {
		a.startCheckpoint()
	} else if a.isIncrementDue() {
		a.startIncrement()
	}
}

func (a *applier) isCheckpointDue(hasBacklog bool) bool {
	factor := a.thresholdFactor
	if hasBacklog {
		factor *= backlogFactor
	}
	byteLimit := max(a.config.CheckpointLogBytes, a.checkpointBytes.Load()/checkpointSizeRatio)
	checkpointDuration := max(a.checkpointDuration.Load(), a.checkpointBytes.Load()*int64(minCheckpointTimePerByte))
	durationLimit := max(int64(minApplyDuration), checkpointDuration*checkpointDurationRatio)
	return max(float64(a.logBytes)/float64(byteLimit), float64(a.applyDuration)/float64(durationLimit)) >= factor
}

// PrepareStop writes a checkpoint if that takes less time than the next start would need to replay the log.
// The node keeps running. A StateMachine whose method NeedsCheckpoint returns true gets one in any case. It returns when the checkpoint is recorded, or when ctx ends.
func (n *Node) PrepareStop(ctx context.Context) {
	n.waitForCheckpoint(ctx, func() bool {
		machine, canRequest := n.config.StateMachine.(interface{ NeedsCheckpoint() bool })
		return canRequest && machine.NeedsCheckpoint() ||
			n.applier.applyDuration > max(minStopApplyDuration, time.Duration(n.applier.checkpointDuration.Load()))
	})
}

// waitForCheckpoint starts a checkpoint if isWorthwhile, which runs under the applier's mutex.
// It returns when the last checkpoint that was started is recorded or has failed, or when ctx ends.
func (n *Node) waitForCheckpoint(ctx context.Context, isWorthwhile func() bool) {
	started := make(chan uint64, 1)
	go func() { started <- n.applier.startCheckpointIf(ctx, isWorthwhile) }() // A stalled state machine holds the mutex.
	select {
	case index := <-started:
		for n.GetStatus().CheckpointIndex < min(index, n.applier.checkpointIndex.Load()) && n.ctx.Err() == nil {
			if wait.Sleep(ctx, stopPollInterval) != nil {
				return
			}
		}
	case <-ctx.Done():
	}
}

// startCheckpointIf returns the index of the last checkpoint that was started, or 0.
func (a *applier) startCheckpointIf(ctx context.Context, isWorthwhile func() bool) (index uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isWorthwhile() && a.lastEntry != nil && ctx.Err() == nil && a.ctx.Err() == nil && a.checkState() == nil && !a.isWritingCheckpoint.Swap(true) {
		a.startCheckpoint()
	}
	return a.checkpointIndex.Load()
}

// replaceCheckpoint starts a checkpoint that supersedes the unusable one at index. If that has
// not helped before, the disk is at fault, and a leader also hands over to a member that can serve one.
func (a *applier) replaceCheckpoint(index uint64, cause error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.lastEntry == nil || a.ctx.Err() != nil || a.checkState() != nil || a.isWritingCheckpoint.Swap(true) {
		return
	}
	a.config.Logger.Error("checkpoint is unusable; writing another", "index", index, "error", cause)
	if a.replacementCount++; a.replacementCount%maxCheckpointReplacements == 0 {
		a.submit(func() { a.replica.RequestTransfer("") })
	}
	a.startCheckpoint()
}

func (a *applier) startCheckpoint() {
	header := checkpoint.Header{Index: a.lastEntry.GetIndex(), Term: a.lastEntry.GetTerm()}
	a.checkpointIndex.Store(header.Index)
	a.unfinishedBatches.Wait()
	a.startIncrement()
	payload, release := a.config.StateMachine.Checkpoint()
	a.logBytes, a.applyDuration = 0, 0
	a.startWorker(func() error {
		defer a.isWritingCheckpoint.Store(false)
		startedAt := time.Now()
		size, err := a.directory.checkpoints.Write(a.ctx, header, payload)
		release()
		if isDiskFull(err) {
			return fmt.Errorf("write checkpoint %d: %w", header.Index, err)
		} else if err != nil {
			// The log still holds every entry, and the next threshold tries again.
			a.checkpointIndex.Store(0)
			if a.ctx.Err() == nil {
				a.config.Logger.Error("cannot write a checkpoint", "index", header.Index, "error", err)
			}
			return nil
		}
		a.config.Logger.Info("wrote a checkpoint", "index", header.Index, "bytes", size, "duration", time.Since(startedAt))
		a.checkpointBytes.Store(size)
		a.checkpointDuration.Store(int64(time.Since(startedAt)))
		a.submit(func() { a.replica.RecordCheckpoint(header.Index, header.Term) })
		return nil
	})
}
