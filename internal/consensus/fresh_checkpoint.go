package consensus

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A member that needs a checkpoint gets a new one if the log since the last exceeds 1/freshCheckpointRatio
	// of its size. Replaying that takes about as long as writing a checkpoint.
	freshCheckpointRatio = 10
	// freshCheckpointTimeout bounds the wait on a slow disk.
	freshCheckpointTimeout = 10 * time.Second
)

// refreshCheckpoint returns message, or its equivalent for a later checkpoint, which it writes if that saves its receiver time.
func (n *Node) refreshCheckpoint(name string, message *raftpb.Message) *raftpb.Message {
	ctx, cancel := context.WithTimeout(n.ctx, freshCheckpointTimeout)
	defer cancel()
	n.waitForCheckpoint(ctx, func() bool {
		return n.applier.logBytes > max(n.config.CheckpointLogBytes/2, n.applier.checkpointBytes.Load()/freshCheckpointRatio)
	})
	if renewed, isRunning := query(n, func() *raftpb.Message { return n.replica.RenewCheckpointMessage(name, message) }); isRunning {
		return renewed
	}
	return message
}
