package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/nalora-cloud/holdfast/internal/consensus/checkpoint"
	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// ErrStateDiffers marks an error of StateChecker.CheckState.
var ErrStateDiffers = errors.New("its state differs")

// StateChecker knows whether the state machine has computed the same as the other members'.
type StateChecker interface {
	replica.StateDigests
	// CheckState must not block. While it fails, the node is not current, answers no read or proposal, and
	// neither writes nor sends a checkpoint. It still votes and replicates, because its log is intact.
	CheckState() error
}

func (n *Node) checkState() error {
	if n.config.StateChecker == nil {
		return nil
	}
	return n.config.StateChecker.CheckState()
}

// ReplaceState makes payload, which is another member's state at index, the checkpoint from which the next Start continues.
// StateChecker.CheckState must fail throughout. After a success the node writes no more checkpoints, and the caller must close it.
func (n *Node) ReplaceState(ctx context.Context, index uint64, payload io.WriterTo) (err error) {
	waitUntil := func(isDone func() bool) error {
		for !isDone() {
			if err := errors.Join(wait.Sleep(ctx, stopPollInterval), context.Cause(n.ctx)); err != nil {
				return err
			}
		}
		return nil
	}
	if err := waitUntil(func() bool { return !n.applier.isWritingCheckpoint.Swap(true) }); err != nil {
		return err
	}
	defer func() { n.applier.isWritingCheckpoint.Store(err == nil) }()
	header := checkpoint.Header{Index: index}
	err = waitUntil(func() bool {
		header.Term, _ = query(n, func() uint64 { return n.replica.GetCommittedTerm(index) })
		return header.Term != 0 && n.applier.writingIncrementCount.Load() == 0 || n.GetStatus().CheckpointIndex > index
	})
	if err != nil {
		return fmt.Errorf("wait for log entry %d: %w", index, err)
	} else if header.Term == 0 {
		return fmt.Errorf("the state at index %d is older than the local checkpoint", index)
	}
	// An increment of the replaced state may start at index. The write syncs the directory.
	if err := n.directory.checkpoints.RetainIncrements(nil); err != nil {
		return err
	}
	if _, err := n.directory.checkpoints.Write(ctx, header, payload); err != nil {
		return fmt.Errorf("write checkpoint %d: %w", index, err)
	}
	n.submit(func() { n.replica.RecordCheckpoint(header.Index, header.Term) })
	return waitUntil(func() bool { return n.GetStatus().CheckpointIndex >= index })
}
