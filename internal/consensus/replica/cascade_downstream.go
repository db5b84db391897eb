package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/cascade"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// minCascadedNonVoters is the number of non-voters from which they subscribe.
// Fewer cost the leader less than its followers do, and save a hop.
const minCascadedNonVoters = 4

// isolationTimeout exceeds the time in which a returning non-voter connects to all members.
const isolationTimeout = 1500 * time.Millisecond

// reachesOnlyLeader reports whether this member has followers to hear from, and hears neither them nor any non-voter.
// No tree can serve it then. It needs a copy from the leader either way, and would never be current if it waited for turns.
func (r *Replica) reachesOnlyLeader() bool {
	return r.leader != nil && r.now-max(r.lastNonLeaderContactAt, r.electedAt) > isolationTimeout && len(r.membership.Members)-r.nonVoterCount > 1
}

// isCascadeEnabled reports whether the applied membership is large enough for cascading.
func (r *Replica) isCascadeEnabled() bool {
	return r.nonVoterCount >= minCascadedNonVoters && !r.DisableCascading
}

// canSubscribe is false for a member that awaits promotion, whose progress the leader must know.
func (r *Replica) canSubscribe(p *peer) bool {
	member := r.membership.FindMember(p.name)
	return member != nil && member.Id == p.id && !p.isVoter && !member.Promote
}

func (r *Replica) getDownstreamState() cascade.State {
	state := cascade.State{
		Now: r.now, Term: r.term, MemberID: r.self.id, CommitIndex: r.state.CommitIndex, DurableIndex: r.committedIndex,
		IsEnabled: r.isCascadeEnabled() && r.canSubscribe(r.self) && !r.reachesOnlyLeader(),
		Timeout:   r.detector.GetTimeout() + r.roundTrip, EarliestTimeoutAt: r.stallEndedAt + stallGracePeriod,
	}
	if r.leader != nil {
		state.Leader = r.leader.name
	}
	return state
}

// maintainSubscription returns its next deadline.
func (r *Replica) maintainSubscription(isTick bool) time.Duration {
	deadline, needsReport := r.downstream.Advance(r.getDownstreamState(), isTick)
	r.needsReadRound = r.needsReadRound || needsReport
	return deadline
}

func (r *Replica) sendSubscription(name string, subscription *schema.Subscription) bool {
	return r.sendControl(r.getPeer(name), &schema.Control{Body: &schema.Control_Subscription{Subscription: subscription}})
}

func (r *Replica) assignUpstream(upstream string) {
	r.downstream.Assign(r.now, upstream)
	// The read request tells the leader to replicate.
	r.needsReadRound = r.needsReadRound || (upstream == r.leader.name && !r.downstream.IsBusy(r.now))
}

// receiveCascaded steps an append or a checkpoint that from has sent in the name of the leader.
// It is no evidence that the leader is alive.
func (r *Replica) receiveCascaded(from *peer, message *raftpb.Message) {
	if r.raft == nil || r.leader == nil || r.self.isVoter || !from.isMember ||
		message.GetTo() != r.self.id || message.GetTerm() != r.term || message.GetFrom() != r.leader.id {
		return
	}
	r.processReady() // It updates r.state.CommitIndex.
	commitIndex := r.state.CommitIndex
	if message.GetType() == raftpb.MsgSnap {
		r.stepSnapshot(message)
		r.downstream.ReportDelivery(r.now, from.name, r.state.CommitIndex, true)
		return
	}
	if message.GetIndex() > commitIndex {
		r.downstream.ReportGap(from.name)
		return
	}
	if r.log.describeReusedTerm(message) != "" {
		return // Either side may have diverged. The subscription times out, and the leader's own append decides.
	}
	// Raft ignores the whole of an append that starts before the commit index.
	skippedCount := commitIndex - message.GetIndex()
	if skippedCount >= uint64(len(message.Entries)) {
		return
	}
	previousTerm, lastIndex := message.GetLogTerm(), message.GetIndex()+uint64(len(message.Entries))
	if skippedCount > 0 {
		previousTerm = message.Entries[skippedCount-1].GetTerm()
	}
	r.stepRaft(&raftpb.Message{
		Type: message.Type, From: message.From, To: message.To, Term: message.Term,
		Index: new(commitIndex), LogTerm: new(previousTerm), Entries: slices.Clip(message.Entries[skippedCount:]), Commit: new(lastIndex),
	})
	r.processReady()
	if r.state.CommitIndex > commitIndex {
		r.downstream.ReportDelivery(r.now, from.name, r.state.CommitIndex, message.GetCommit() > lastIndex)
	}
}
