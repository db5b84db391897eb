package consensus

import (
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/consensus/replica"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// host implements replica.Host. Its methods run in the Raft loop.
type host struct{ *Node }

func (h host) Send(name string, message schema.Message) bool { return h.transport.Send(name, message) }

func (h host) TakeSegmentCounts(name string) health.SegmentCounts {
	return h.transport.TakeSegmentCounts(name)
}

func (h host) Write(write *replica.Write) {
	h.transport.MemberID.Store(write.State.GetMemberId())
	h.writes.push(write)
}

func (h host) Apply(task replica.Task) { h.tasks.push(task) }

func (h host) GetWallTime() time.Time { return h.config.GetWallTime() }

func (h host) ReadEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	return h.directory.log.ReadEntries(low, high, maxBytes)
}

func (h host) SetMembership(clusterID string, membership *schema.Membership) {
	h.clusterID.Store(&clusterID)
	h.membership.Store(membership)
	h.transport.SetMembership(clusterID, membership)
	close(*h.membersChanged.Swap(new(make(chan struct{}))))
}

func (h host) SetPendingMembers(members []*schema.Member) { h.transport.SetPendingMembers(members) }

// peerHandler implements transport.Handler.
type peerHandler struct{ *Node }

func (h peerHandler) Receive(name string, message schema.Message) {
	h.submit(func() { h.replica.Receive(name, message) })
}

func (h peerHandler) ReceiveCheckpoint(name string, message *raftpb.Message, content io.Reader) error {
	metadata := message.Snapshot.GetMetadata()
	err, isRunning := query(h.Node, func() error { return h.replica.CheckCheckpoint(name, message) })
	if !isRunning {
		return ErrClosed
	}
	if err == nil {
		err = h.directory.checkpoints.Receive(h.ctx, metadata.GetIndex(), metadata.GetTerm(), content)
	}
	if isDiskFull(err) {
		h.fail(fmt.Errorf("receive checkpoint %d: %w", metadata.GetIndex(), err))
		return err
	} else if err != nil {
		h.config.Logger.Warn("cannot receive a checkpoint", "peer", name, "error", err)
		return err
	}
	h.Receive(name, schema.Message{Raft: message})
	return nil
}

func (h peerHandler) ReportConnected(name string) {
	h.submit(func() { h.replica.ReportConnected(name) })
}

func (h peerHandler) ReportDisconnected(name string) {
	h.submit(func() { h.replica.ReportDisconnected(name) })
}

func (h peerHandler) ReportSendFailure(name string) {
	h.submit(func() { h.replica.ReportSendFailure(name) })
}
