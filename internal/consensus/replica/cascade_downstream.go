package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// Cascading replication: a non-voter subscribes to a follower, its upstream, which
// sends it committed entries and checkpoints in place of the leader. They are a prefix
// of the leader's log, so Raft sees only messages that the leader could have sent.
// Heartbeats and read confirmations still come from the leader: an upstream cannot
// make a stale replica appear current, and they show when it is late.
// See journal/cascading-replication.md.
const (
	// minCascadedNonVoters is the number of non-voters from which they subscribe.
	// Fewer cost the leader less than its followers do, and save a hop.
	minCascadedNonVoters = 4
	// catchUpTimeout replaces the failure timeout while the upstream reduces a backlog or reports a transfer.
	catchUpTimeout = 250 * time.Millisecond
	// After a timeout, a non-voter uses the leader for fallbackDuration, and avoids that upstream for timeoutHoldDown.
	fallbackDuration = 250 * time.Millisecond
	timeoutHoldDown  = 5 * time.Second
	// refusalHoldDown is how long a non-voter avoids an upstream that is behind.
	refusalHoldDown = time.Second
	// A non-voter that had no leader for reconnectTimeout waits that long again for its connections to
	// the followers. A returning site would otherwise catch up from the leader wherever that connects first.
	reconnectTimeout = 1200 * time.Millisecond
)

// downstreamState is a non-voter's side of cascading replication.
type downstreamState struct {
	// upstream is nil while the leader replicates to this member.
	upstream *peer
	// isAwaitingUpstream keeps the leader from replicating, at most until reconnectEndsAt.
	isAwaitingUpstream bool
	reconnectEndsAt    time.Duration
	// upstreamTerm is the term of the subscription, 0 without a leader, and streamCount the number of streams requested.
	upstreamTerm, streamCount    uint64
	streamStartedAt              time.Duration
	hasStreamGap                 bool
	fallbackEndsAt, catchUpUntil time.Duration
	// deliveredAt is the last time that the upstream delivered entries that were less than catchUpTimeout late.
	deliveredAt time.Duration
	// minBacklog is the least number of missing entries since expectedIndex was sampled.
	minBacklog uint64

	// confirmedIndex is the highest commit index that a leader has confirmed. expectedIndex
	// was confirmed at expectedAt, and is replaced once it is committed here. Voters keep them too.
	confirmedIndex, expectedIndex uint64
	expectedAt                    time.Duration
}

// isCascadeEnabled reports whether the applied membership is large enough for cascading.
func (r *Replica) isCascadeEnabled() bool {
	nonVoterCount := 0
	for _, member := range r.membership.GetMembers() {
		if !member.Voter {
			nonVoterCount++
		}
	}
	return nonVoterCount >= minCascadedNonVoters && !r.DisableCascading
}

// canSubscribe is false for a member that awaits promotion, whose progress the leader must know.
func (r *Replica) canSubscribe(p *peer) bool {
	member := r.membership.FindMember(p.name)
	return member != nil && member.Id == p.id && !p.isVoter && !member.Promote
}

// maintainSubscription selects the upstream and renews the subscription. It returns its next deadline.
func (r *Replica) maintainSubscription(isTick bool) time.Duration {
	if r.state.CommitIndex >= r.expectedIndex {
		r.expectedIndex, r.expectedAt, r.minBacklog = r.confirmedIndex, r.now, math.MaxUint64
	}
	if r.upstream != nil && r.now >= r.getUpstreamDeadline() {
		r.Logger.Warn("upstream is late; replicating from the leader", "upstream", r.upstream.name, "commit_index", r.state.CommitIndex, "expected_index", r.expectedIndex)
		r.upstream.avoidedUntil, r.fallbackEndsAt = r.now+timeoutHoldDown, r.now+fallbackDuration
	}
	if isTick && r.upstream == nil && r.now >= r.fallbackEndsAt && r.getReplicationLag() > refusalHoldDown {
		for _, p := range r.peers {
			p.avoidedUntil = 0 // The leader is no better.
		}
	}
	if r.leader == nil && (r.previousLeader == nil || r.now-r.leaderLostAt > reconnectTimeout) {
		r.reconnectEndsAt = r.now + reconnectTimeout
	}
	if isTick || r.upstreamTerm != r.getLeaderTerm() || (r.upstream != nil && !r.isUsableUpstream(r.upstream)) || (r.hasStreamGap && r.now >= r.streamStartedAt+tickInterval) {
		r.renewSubscription()
	}
	if r.upstream == nil {
		return never
	}
	return r.getUpstreamDeadline()
}

// getUpstreamDeadline returns when the upstream must have delivered expectedIndex.
func (r *Replica) getUpstreamDeadline() time.Duration {
	if r.state.CommitIndex >= r.expectedIndex {
		return never
	}
	return max(max(r.expectedAt, r.deliveredAt)+r.detector.GetTimeout(), r.catchUpUntil, r.stallEndedAt+stallGracePeriod)
}

// getLeaderTerm returns 0 if no leader is known.
func (r *Replica) getLeaderTerm() uint64 {
	if r.leader == nil {
		return 0
	}
	return r.term
}

func (r *Replica) isHealthyFollower(p *peer) bool {
	// A suspect has no agents, so it can use a follower in its hold-down. A returning site then serves itself.
	suspect, isSuspected := health.FindSuspect(r.suspects, p.name)
	return p.isVoter && p != r.leader && r.now >= p.avoidedUntil && (!isSuspected || (suspect.IsRecovering && r.isSuspected(r.self)))
}

func (r *Replica) isUsableUpstream(p *peer) bool {
	return r.isHealthyFollower(p) && !p.isDisconnected && r.now >= p.unreachableUntil
}

func (r *Replica) needsUpstream() bool {
	return r.leader != nil && r.now >= r.fallbackEndsAt && r.canSubscribe(r.self) && r.isCascadeEnabled()
}

// chooseUpstream spreads the non-voters evenly over the usable followers. It returns nil for the leader.
func (r *Replica) chooseUpstream() *peer {
	if !r.needsUpstream() {
		return nil
	}
	// A change of upstream would repeat a checkpoint transfer.
	if r.upstream != nil && r.now < r.catchUpUntil && r.isUsableUpstream(r.upstream) {
		return r.upstream
	}
	var candidates []*peer
	rank := 0
	for _, member := range r.membership.Members {
		if p := r.getPeer(member.Name); r.isUsableUpstream(p) {
			candidates = append(candidates, p)
		} else if !member.Voter && member.Name < r.Name {
			rank++
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return candidates[rank%len(candidates)]
}

func (r *Replica) renewSubscription() {
	previous, usedLeader := r.upstream, r.upstream == nil && !r.isAwaitingUpstream
	for {
		chosen := r.chooseUpstream()
		if chosen != r.upstream || r.upstreamTerm != r.getLeaderTerm() {
			r.expectedAt, r.catchUpUntil, r.minBacklog, r.hasStreamGap = r.now, 0, math.MaxUint64, true
		}
		r.upstream, r.upstreamTerm = chosen, r.getLeaderTerm()
		if r.hasStreamGap {
			r.streamCount++
			r.streamStartedAt, r.hasStreamGap = r.now, false
		}
		if chosen == nil || r.sendSubscription(chosen, &schema.Subscription{
			Term: r.term, MemberId: r.self.id, Stream: r.nonce + r.streamCount, CommitIndex: r.state.CommitIndex, DurableIndex: r.committedIndex,
		}) {
			break
		}
		chosen.unreachableUntil = r.nextTickAt
	}
	if previous != nil && previous != r.upstream {
		r.sendSubscription(previous, &schema.Subscription{})
	}
	r.isAwaitingUpstream = r.upstream == nil && r.now < r.reconnectEndsAt && r.needsUpstream() && slices.ContainsFunc(r.peers, r.isHealthyFollower)
	// The read request tells the leader whether to replicate.
	r.needsReadRound = r.needsReadRound || usedLeader != (r.upstream == nil && !r.isAwaitingUpstream)
}

func (r *Replica) sendSubscription(to *peer, subscription *schema.Subscription) bool {
	return r.sendControl(to, &schema.Control{Body: &schema.Control_Subscription{Subscription: subscription}})
}

func (r *Replica) receiveSubscriptionStatus(from *peer, status *schema.SubscriptionStatus) {
	switch {
	case from != r.upstream:
	case status.IsRefused:
		from.avoidedUntil = r.now + refusalHoldDown
	default:
		r.catchUpUntil, r.minBacklog = r.now+catchUpTimeout, math.MaxUint64
	}
}

// receiveCascaded steps an append or a checkpoint that the voter from has sent in the name of the leader.
// It is no evidence that the leader is alive.
func (r *Replica) receiveCascaded(from *peer, message *raftpb.Message) {
	if r.raft == nil || r.leader == nil || r.self.isVoter || !from.isVoter ||
		message.GetTo() != r.self.id || message.GetTerm() != r.term || message.GetFrom() != r.leader.id {
		return
	}
	r.processReady() // It updates r.state.CommitIndex.
	commitIndex := r.state.CommitIndex
	if message.GetType() == raftpb.MsgSnap {
		r.catchUpUntil = r.now + catchUpTimeout
		r.stepSnapshot(message)
		return
	}
	if message.GetIndex() > commitIndex {
		r.hasStreamGap = r.hasStreamGap || from == r.upstream
		return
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
	if from != r.upstream || r.state.CommitIndex == commitIndex {
		return
	}
	// A queue on the upstream's link is no reason to add to another's. But one whose link
	// is slower than the log grows falls behind without reducing the backlog, and times out.
	backlog := r.confirmedIndex - min(r.confirmedIndex, r.state.CommitIndex)
	if message.GetCommit() > lastIndex && backlog < r.minBacklog {
		r.catchUpUntil, r.minBacklog = r.now+catchUpTimeout, backlog
	} else if r.getReplicationLag() < catchUpTimeout {
		r.deliveredAt = r.now
	}
}
