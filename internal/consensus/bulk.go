package consensus

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/egress"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// Old entries and checkpoints are bulk traffic: they take only the room that Config.Egress finds on the link.
const (
	maxCheckpointTransfers = 4
	// checkpointRetryDelay separates the transfers to a member that cannot store one.
	checkpointRetryDelay = 250 * time.Millisecond
	// catchUpIdleTimeout ends a member's catch-up, and with it its position in the queue.
	catchUpIdleTimeout = time.Second
	// catchUpGain is the least rate of a catch-up, as a multiple of the log's growth. A budget that
	// mistakes a busy CPU for a queue would otherwise leave the member behind for ever.
	catchUpGain = 1.5
	// maxBulkDebt lets current entries overtake the transfers, which wait until there is no debt.
	maxBulkDebt = 25 * time.Millisecond
)

// catchUp is the series of loads for one member. It keeps one position, so
// that the members finish one after another instead of all at the end.
type catchUp struct {
	transfer *egress.Transfer
	// turnAt is the time of its last turn. A member has one load at a time, so no two goroutines use it at once.
	turnAt time.Time
	// spentLogBytes is the value of Node.logBytes up to which the growth has been used.
	spentLogBytes int64
}

func (h host) Load(load *replica.Load) { h.loads.push(load) }

// runLoader reads for all lagging members in turn, which limits those reads to one core.
func (n *Node) runLoader() (err error) {
	defer convertPanic(&err)
	catchUps := map[string]*catchUp{}
	for loads := n.loads.takeAll(n.ctx); loads != nil; loads = n.loads.takeAll(n.ctx) {
		for _, load := range loads {
			if load.Urgency != replica.UrgencyBlocking {
				load.MaxBytes = egress.SliceSize
			}
			load.Entries, load.Err = n.directory.log.ReadEntries(load.Low, load.High, load.MaxBytes)
			if c := catchUps[load.Name]; c == nil || time.Since(c.turnAt) > catchUpIdleTimeout {
				catchUps[load.Name] = &catchUp{transfer: n.config.Egress.NewReplicationTransfer(nil), spentLogBytes: n.logBytes.Load()}
			}
			c := catchUps[load.Name]
			n.workers.Go(func() { n.completeLoad(load, c) })
		}
	}
	return nil
}

func (n *Node) completeLoad(load *replica.Load, c *catchUp) {
	// An entry is sent whole, so a large one first saves up its turns.
	size := getPayloadSize(load.Entries)
	for size > 0 && load.Urgency != replica.UrgencyBlocking && n.ctx.Err() == nil {
		size -= n.waitForRoom(c, min(size, egress.SliceSize), load.Urgency == replica.UrgencyGaining)
	}
	c.turnAt = time.Now()
	n.submit(func() { n.replica.CompleteLoad(load) })
}

// waitForRoom returns how many of size bytes may be sent. It waits for at most maxBulkDebt.
func (n *Node) waitForRoom(c *catchUp, size int, usesGrowth bool) (grantedSize int) {
	if requiredGrowth := int64(float64(size) / catchUpGain); usesGrowth && n.logBytes.Load()-c.spentLogBytes >= requiredGrowth {
		c.spentLogBytes += requiredGrowth
		return size
	}
	ctx, cancel := context.WithTimeout(n.ctx, maxBulkDebt)
	defer cancel()
	if c.transfer.WaitForTurn(ctx) != nil {
		return 0
	}
	c.transfer.EndTurn(size)
	return size
}

func (h host) TryChargeBulk(int) bool { return h.config.Egress.HasRoom() }

func (h host) ReportRoundTrip(_, _ time.Duration) {}

func (h host) SendCheckpoint(name string, message *raftpb.Message) {
	h.startWorker(func() error {
		err := h.transferCheckpoint(name, message)
		if err != nil && h.ctx.Err() == nil {
			h.config.Logger.Warn("cannot send a checkpoint", "peer", name, "error", err)
			if err := h.verifyCheckpoint(); err != nil {
				return err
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
	file, size, err := n.directory.checkpoints.OpenFile(message.Snapshot.Metadata.GetIndex())
	if err != nil {
		return err
	}
	defer file.Close()
	return n.transport.SendCheckpoint(name, message, file, size)
}

// verifyCheckpoint returns an error if the current checkpoint was damaged since
// the start. A leader must then stop, because no member can catch up from it.
func (n *Node) verifyCheckpoint() error {
	index := n.GetStatus().CheckpointIndex
	_, err := n.directory.checkpoints.Read(index, nil)
	if errors.Is(err, schema.ErrCorrupt) && n.GetStatus().CheckpointIndex == index {
		return err
	}
	return nil
}
