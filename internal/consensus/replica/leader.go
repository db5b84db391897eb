package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// A voter whose oldest write is older than diskStallTimeout does not campaign.
	diskStallTimeout = 250 * time.Millisecond
	// writeTimePerByte, which is 33 MB/s, keeps a large entry from looking like a stall.
	writeTimePerByte     = 30 * time.Nanosecond
	leaderBacklogTimeout = time.Second
	// A leader steps down once its oldest uncommitted append, plus its transfer, or its oldest write has waited for commitStallTimeout.
	commitStallTimeout = 2 * time.Second
	// transferTimePerByte is that of the slowest link that is not taken for a stall, 16 Mbit/s.
	transferTimePerByte = 500 * time.Nanosecond
)

func (r *Replica) tickLeader() {
	if r.role != raft.StateLeader {
		return
	}
	if r.hasResponsiveMajority() {
		r.majoritySeenAt = r.now
	}
	r.isTicking = true
	if r.now < r.electedAt+r.distance {
		// A tick would count towards Raft's quorum check, before the first answer can have arrived.
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	} else {
		r.raft.Tick()
	}
	r.processReady()
	r.isTicking = false
	r.checkDiskStall()
	r.checkCommitStall()
	r.checkBacklog()
	r.reconcileMembership()
}

func (r *Replica) hasResponsiveMajority() bool {
	return schema.HasMajority(r.voterSets, r.isResponsive)
}

// getWriteAge returns how long the oldest write has been in flight, beyond what the size of the writes explains.
func (r *Replica) getWriteAge() time.Duration {
	if len(r.writes) == 0 {
		return 0
	}
	size := 0
	// The writes of one step are synced together; later ones must not mask a stall.
	for _, write := range r.writes {
		if write.issuedAt-r.writes[0].issuedAt > tickInterval {
			break
		}
		for _, entry := range write.Entries {
			size += len(entry.Data)
		}
	}
	return r.now - r.writes[0].issuedAt - time.Duration(size)*writeTimePerByte
}

// checkDiskStall steps down a leader whose disk has stopped, without a verdict. Its timeout is long: the
// followers' disks commit meanwhile, and if they are stalled too, a successor would be no faster.
func (r *Replica) checkDiskStall() {
	age := r.getWriteAge()
	if r.role != raft.StateLeader || age < commitStallTimeout || r.chooseSuccessor() == nil {
		return
	}
	r.Logger.Error("disk is stalled", "write_age", age)
	r.stepDown()
}

// checkCommitStall steps down a leader whose heartbeats arrive and whose entries do not. It
// keeps the cluster live without a verdict.
func (r *Replica) checkCommitStall() {
	if r.role != raft.StateLeader {
		return
	}
	commit := schema.Position{Term: r.term, Index: r.state.CommitIndex}
	if commit != r.lastCommit || r.state.CommitIndex >= r.log.lastIndex {
		r.lastCommit, r.lastCommitAt = commit, r.now
		return
	}
	age := r.now - r.lastCommitAt
	if age < commitStallTimeout || r.chooseSuccessor() == nil {
		return
	}
	entries, _ := r.readEntries(r.state.CommitIndex+1, r.log.lastIndex+1, maxAppendBytes)
	size := schema.Message{Raft: &raftpb.Message{Entries: entries}}.GetPayloadSize()
	if age > commitStallTimeout+r.getTransferTimeout(size) {
		r.Logger.Error("entries do not reach a majority", "commit_age", age)
		r.stepDown()
	}
}

// getTransferTimeout returns the time allowed for size bytes, which share the link with their copies for the other members.
func (r *Replica) getTransferTimeout(size int) time.Duration {
	copyCount := 0
	for _, p := range r.peers {
		if p.subscriber != nil || (r.role == raft.StateLeader && p.isVoter && p != r.self) {
			copyCount++
		}
	}
	return time.Duration(size*copyCount) * transferTimePerByte
}

func (r *Replica) stepDown() {
	// The first check marks every peer inactive, and the second finds no quorum.
	for range 2 {
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
	r.refreshRole()
}

// checkBacklog hands over while the state machine is far behind, because clients prefer the leader.
func (r *Replica) checkBacklog() {
	if r.role != raft.StateLeader || r.getBacklogAge() < leaderBacklogTimeout {
		return
	}
	if successor := r.chooseSuccessor(); successor != nil && !r.hasRecentBacklog(successor) && !r.isSuspected(successor) {
		r.startTransfer(successor.name)
	}
}

// hasRecentBacklog stays true for a while after the backlog of p has cleared. An entry
// that is slow on every member must not move leadership to the first that finishes it.
func (r *Replica) hasRecentBacklog(p *peer) bool { return r.now < p.backlogExpiresAt }

// chooseSuccessor returns a responsive voter, or nil. It prefers one that is neither suspected
// nor has a backlog, then the longest log.
func (r *Replica) chooseSuccessor() (successor *peer) {
	bestPenalty, longestMatch := 0, uint64(0)
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == r.self.id || progress.IsLearner || !r.isResponsive(id) {
			return
		}
		p := r.peersByID[id]
		penalty := 0
		if r.isSuspected(p) {
			penalty = 2
		} else if r.hasRecentBacklog(p) {
			penalty = 1
		}
		if successor == nil || penalty < bestPenalty || (penalty == bestPenalty && progress.Match > longestMatch) {
			successor, bestPenalty, longestMatch = p, penalty, progress.Match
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
	if chosen := r.chooseSuccessor(); name == "" && chosen != nil {
		successor = chosen.id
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
