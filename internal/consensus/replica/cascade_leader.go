package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// cascadeProgress is the leader's state for a non-voter that may have an upstream.
//
// The leader drops its appends to such a member and withholds the member's responses
// from Raft, which then stays paused on one probe and builds no more appends. To Raft
// that is message loss and delay, so direct replication can resume at any time.
type cascadeProgress struct {
	// hasReportedUpstream is set by the member's first read request to this leader.
	hasReportedUpstream bool
	hasUpstream         bool
	// withheldAcknowledgement is the member's latest.
	withheldAcknowledgement *raftpb.Message
	hasWithheldCheckpoint   bool
}

// isCascaded reports whether a follower replicates to p in place of this leader.
func (r *Replica) isCascaded(p *peer) bool {
	return p.cascade.hasUpstream && !p.isVoter && r.role == raft.StateLeader
}

// shouldHaveUpstream reports whether this leader replicates to p only as a fallback. That is bulk traffic:
// what makes the followers late would otherwise put every non-voter's entries in front of the voters'.
func (r *Replica) shouldHaveUpstream(p *peer) bool {
	return !p.isVoter && r.isCascadeEnabled() && r.canSubscribe(p) && len(r.voterSets[0]) > 1
}

// recordUpstream stops or resumes direct replication to from, as its read request asks.
func (r *Replica) recordUpstream(from *peer, hasUpstream bool) {
	previous := from.cascade
	if hasUpstream && r.canSubscribe(from) {
		from.cascade.hasReportedUpstream, from.cascade.hasUpstream = true, true
		if !previous.hasUpstream {
			r.raft.ReportUnreachable(from.id)
		}
		return
	}
	from.cascade = cascadeProgress{hasReportedUpstream: true}
	if previous.hasWithheldCheckpoint {
		r.raft.ReportSnapshot(from.id, raft.SnapshotFailure)
	}
	// Raft would otherwise resume from the index at which the subscription began.
	if previous.withheldAcknowledgement.GetTerm() == r.term {
		r.stepRaft(previous.withheldAcknowledgement)
	}
}

// withholdResponse reports whether Raft must not see a response from a member now.
func (r *Replica) withholdResponse(from *peer, message *raftpb.Message) bool {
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
func (r *Replica) withholdCheckpoint(to *peer, message *raftpb.Message) bool {
	maySubscribe := !to.cascade.hasReportedUpstream && r.isCascadeEnabled() && r.canSubscribe(to)
	if to.id != message.GetTo() || (!r.isCascaded(to) && !maySubscribe) {
		return false
	}
	to.cascade.hasWithheldCheckpoint = true
	return true
}
