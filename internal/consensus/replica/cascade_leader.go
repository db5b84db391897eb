package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/cascade"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// relaySilenceTimeout takes a member that has missed two heartbeats out of the tree.
	// A move costs one round trip and no agent, so it needs no verdict, and may be wrong.
	relaySilenceTimeout = tickInterval * 5 / 2
	// minPlanInterval lets one plan answer the reports of all the members that one fault affects.
	minPlanInterval = time.Millisecond
)

// treePlanner is the leader's side of the replication tree.
type treePlanner struct {
	*Replica
	// needsPlan asks for a plan before the next tick.
	needsPlan  bool
	nextPlanAt time.Duration
}

// cascadeProgress is the leader's state for a member of the replication tree.
//
// The leader drops its appends to a member that has an upstream, and withholds the member's responses
// from Raft, which then stays paused on one probe and builds no more appends. To Raft
// that is message loss and delay, so direct replication can resume at any time.
type cascadeProgress struct {
	// request is the member's last read request to this leader.
	request *schema.ReadRequest
	// upstream is the one in request, or the one assigned since.
	upstream              string
	hasUpstream, isBehind bool
	// withheldAcknowledgement is the member's latest.
	withheldAcknowledgement *raftpb.Message
	hasWithheldCheckpoint   bool
}

// isCascaded reports whether another member replicates to p in place of this leader.
func (r *treePlanner) isCascaded(p *peer) bool {
	return p.cascade.hasUpstream && !p.isVoter && r.role == raft.StateLeader
}

// planTree sends an Assignment to each non-voter that must move. It returns its next deadline.
func (r *treePlanner) planTree(isTick bool) time.Duration {
	if r.role != raft.StateLeader || (!isTick && !r.needsPlan) {
		return never
	}
	if !isTick && r.now < r.nextPlanAt {
		return r.nextPlanAt
	}
	isLive := func(p *peer) bool {
		return p != nil && p.isMember && p.cascade.request != nil && !p.isDisconnected && r.now-p.lastContactAt <= relaySilenceTimeout
	}
	// If most voters appear silent, this member has stalled, or has not heard from them yet.
	if !schema.HasMajority(r.voterSets, func(id uint64) bool { return id == r.self.id || isLive(r.peersByID[id]) }) {
		return never
	}
	r.needsPlan, r.nextPlanAt = false, r.now+minPlanInterval
	var members []cascade.Member
	for _, p := range r.peers {
		status := p.cascade.request.GetDownstream()
		if p == r.self || !isLive(p) || (!p.isVoter && (status == nil || !r.canSubscribe(p))) {
			continue
		}
		members = append(members, cascade.Member{
			Name: p.name, Upstream: p.cascade.upstream, AvoidedUpstreams: status.GetAvoidedUpstreams(), TimeoutCount: int(status.GetTimeoutCount()),
			CommitIndex: p.cascade.request.CommitIndex, IsVoter: p.isVoter, IsBehind: p.cascade.isBehind, IsSuspected: r.isSuspected(p),
		})
	}
	if !slices.ContainsFunc(members, func(member cascade.Member) bool { return member.IsVoter }) {
		for i := range members { // Waiting for a connection to a follower is pointless.
			members[i].AvoidedUpstreams = slices.DeleteFunc(slices.Clone(members[i].AvoidedUpstreams), func(name string) bool { return name == r.Name })
		}
	}
	cascade.Plan(r.Name, members)
	for _, member := range members {
		if p := r.getPeer(member.Name); member.Upstream != p.cascade.upstream {
			p.cascade.upstream = member.Upstream
			r.sendControl(p, &schema.Control{Body: &schema.Control_Assignment{Assignment: &schema.Assignment{Upstream: member.Upstream}}})
		}
	}
	return never
}

// recordUpstream keeps the input of planTree, and stops or resumes direct replication to from as request asks.
func (r *treePlanner) recordUpstream(from *peer, request *schema.ReadRequest) {
	previous := from.cascade
	r.needsPlan = r.needsPlan || previous.request == nil || request.Downstream.GetTimeoutCount() > previous.request.Downstream.GetTimeoutCount() ||
		!slices.Equal(request.Downstream.GetAvoidedUpstreams(), previous.request.Downstream.GetAvoidedUpstreams())
	// A member stays behind until it has all that was confirmed.
	isBehind := (request.CommitIndex > 0 && request.CommitIndex < r.oldIndex) || (previous.isBehind && request.CommitIndex < request.ConfirmedIndex)
	from.cascade = cascadeProgress{request: request, upstream: request.Downstream.GetUpstream(), isBehind: isBehind}
	if request.HasUpstream && r.canSubscribe(from) {
		from.cascade.hasUpstream = true
		from.cascade.withheldAcknowledgement, from.cascade.hasWithheldCheckpoint = previous.withheldAcknowledgement, previous.hasWithheldCheckpoint
		if !previous.hasUpstream {
			r.raft.ReportUnreachable(from.id)
		}
		return
	}
	if previous.hasWithheldCheckpoint {
		r.raft.ReportSnapshot(from.id, raft.SnapshotFailure)
	}
	// Raft would otherwise resume from the index at which the subscription began.
	if previous.withheldAcknowledgement.GetTerm() == r.term {
		r.stepRaft(previous.withheldAcknowledgement)
	}
}

// withholdResponse reports whether Raft must not see a response from a member now.
func (r *treePlanner) withholdResponse(from *peer, message *raftpb.Message) bool {
	if !r.isCascaded(from) {
		return false
	}
	if message.GetType() == raftpb.MsgAppResp && !message.GetReject() {
		from.cascade.withheldAcknowledgement = message
	}
	return true
}

// withholdCheckpoint reports whether the checkpoint for to is left to its upstream. A returning
// non-voter answers a heartbeat before it sends a read request, so the leader waits for that.
func (r *treePlanner) withholdCheckpoint(to *peer, message *raftpb.Message) bool {
	maySubscribe := to.cascade.request == nil && r.isCascadeEnabled() && r.canSubscribe(to)
	if to.id != message.GetTo() || (!r.isCascaded(to) && !maySubscribe) {
		return false
	}
	to.cascade.hasWithheldCheckpoint = true
	return true
}
