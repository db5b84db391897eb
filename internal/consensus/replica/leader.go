package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// diskStallTimeout applies when a majority has synced what the leader has not.
	diskStallTimeout = 250 * time.Millisecond
	// sharedDiskStallTimeout applies otherwise: a successor may be no faster.
	sharedDiskStallTimeout = 2 * time.Second
)

func (r *Replica) tickLeader() {
	if r.role != raft.StateLeader {
		return
	}
	if r.hasResponsiveMajority() {
		r.majoritySeenAt = r.now
	}
	r.isTicking = true
	r.raft.Tick()
	r.processReady()
	r.isTicking = false
	r.checkDiskStall()
	r.reconcileMembership()
}

func (r *Replica) hasResponsiveMajority() bool { return hasMajority(r.voterSets, r.isResponsive) }

// getWriteAge returns how long the oldest write has been in flight.
func (r *Replica) getWriteAge() time.Duration {
	if len(r.writes) == 0 {
		return 0
	}
	return r.now - r.writes[0].issuedAt
}

// checkDiskStall steps down a leader that would keep sending heartbeats while it applies nothing.
func (r *Replica) checkDiskStall() {
	age := r.getWriteAge()
	if r.role != raft.StateLeader || age < diskStallTimeout {
		return
	}
	if age < sharedDiskStallTimeout && r.state.CommitIndex <= r.log.lastIndex {
		return
	}
	if r.chooseSuccessor() == raft.None {
		return
	}
	r.Logger.Error("disk is stalled", "write_age", age)
	// The first check marks every peer inactive, and the second finds no quorum.
	for range 2 {
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
	r.refreshRole()
}

// chooseSuccessor returns the responsive voter with the longest log, or raft.None.
func (r *Replica) chooseSuccessor() uint64 {
	successor, longestMatch := raft.None, uint64(0)
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != r.self.id && !progress.IsLearner && r.isResponsive(id) && progress.Match > longestMatch {
			successor, longestMatch = id, progress.Match
		}
	})
	return successor
}

// RequestTransfer asks the leader to hand over to the voter called name. An empty
// name makes this replica, if it leads, choose. The request may be lost; the
// caller watches the status and repeats it.
func (r *Replica) RequestTransfer(name string) {
	if r.leader != nil && r.leader != r.self && name != "" {
		r.sendControl(r.leader, &schema.Control{Body: &schema.Control_TransferRequest{TransferRequest: &schema.TransferRequest{Name: name}}})
		return
	}
	r.startTransfer(name)
}

func (r *Replica) startTransfer(name string) {
	if r.role != raft.StateLeader || r.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	successor := r.membership.FindMember(name).GetId()
	if name == "" {
		successor = r.chooseSuccessor()
	}
	// Proposals wait during a transfer, so it must not start towards a member that is down or far behind.
	if r.isCaughtUp(successor) {
		r.raft.TransferLeader(successor)
	}
}

// maxCatchUpLag is the number of committed entries that a caught-up member may lack.
const maxCatchUpLag = 1024

func (r *Replica) isCaughtUp(memberID uint64) (isCaughtUp bool) {
	if !r.isResponsive(memberID) {
		return false
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == memberID {
			isCaughtUp = progress.Match >= r.membership.Index && progress.Match+maxCatchUpLag >= r.committedIndex
		}
	})
	return isCaughtUp
}
