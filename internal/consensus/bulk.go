package consensus

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	maxCheckpointTransfers = 4
	// checkpointRetryDelay separates the transfers to a member that cannot store one.
	checkpointRetryDelay = 250 * time.Millisecond
)

func (h host) Load(load *replica.Load) { h.loads.push(load) }

// runLoader reads for all lagging members in turn, which limits those reads to one core.
func (n *Node) runLoader() (err error) {
	defer convertPanic(&err)
	for loads := n.loads.takeAll(n.ctx); loads != nil; loads = n.loads.takeAll(n.ctx) {
		for _, load := range loads {
			load.Entries, load.Err = n.directory.log.ReadEntries(load.Low, load.High, load.MaxBytes)
			n.submit(func() { n.replica.CompleteLoad(load) })
		}
	}
	return nil
}

func (h host) SendCheckpoint(name string, message *raftpb.Message) {
	h.startWorker(func() error {
		err := h.transferCheckpoint(name, message)
		if err != nil && h.ctx.Err() == nil {
			h.config.Logger.Warn("cannot send a checkpoint", "peer", name, "error", err)
			if !errors.Is(err, ErrStateDiffers) {
				h.verifyCheckpoint()
			}
			_ = wait.Sleep(h.ctx, checkpointRetryDelay)
		}
		h.submit(func() { h.replica.ReportCheckpointSent(message.GetTo(), err == nil) })
		return nil
	})
}

func (n *Node) transferCheckpoint(name string, message *raftpb.Message) error {
	select {
	case n.checkpointSlots <- struct{}{}:
		defer func() { <-n.checkpointSlots }()
	case <-n.ctx.Done():
		return ErrClosed
	}
	message = n.refreshCheckpoint(name, message)
	if err := n.checkState(); err != nil {
		return err
	}
	file, size, err := n.directory.checkpoints.OpenFile(message.Snapshot.Metadata.GetIndex())
	if err != nil {
		return err
	}
	defer file.Close()
	return n.transport.SendCheckpoint(name, message, file, size)
}

// verifyCheckpoint replaces the current checkpoint if it was damaged or has become unreadable
// since the start, because no member can catch up from it. The state machine and the log are intact.
func (n *Node) verifyCheckpoint() {
	index := n.GetStatus().CheckpointIndex
	if _, err := n.directory.checkpoints.Read(index, nil); err != nil && n.GetStatus().CheckpointIndex == index {
		n.applier.replaceCheckpoint(index, err)
	}
}
