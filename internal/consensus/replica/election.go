package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

// Followers never tick Raft. The timers here replace its election timeout, whose
// randomness cannot be seeded and whose resolution is one tick.
const (
	// leaderSilenceTimeout applies without a verdict of the detector, unless FailureTimeout
	// is longer. It exceeds a 150 ms stall plus one heartbeat interval.
	leaderSilenceTimeout = 220 * time.Millisecond
	// slowElectionTimeout is Raft's rule: campaign after one to two such timeouts.
	slowElectionTimeout = quorumCheckTicks * tickInterval
	// stallGracePeriod lets a process that was stalled read its sockets.
	stallGracePeriod = 30 * time.Millisecond
	// firstCampaignDelay lets a restarted member hear an existing leader.
	firstCampaignDelay = 3 * tickInterval

	minRankInterval      = 2 * time.Millisecond
	minAttemptDuration   = 4 * time.Millisecond
	maxAttemptBackoff    = 100 * time.Millisecond
	maxSyncLatencySample = 100 * time.Millisecond
	maxRoundTripSample   = 20 * time.Millisecond
	heldPreVoteLifetime  = 2 * tickInterval
	// Each term without a leader beyond toleratedTermCount doubles the time that is added to an attempt, up to maxTermBackoff.
	toleratedTermCount = 3
	maxTermBackoff     = 2 * time.Second
)

type electionState struct {
	raftStartedAt, lastLeaderContactAt, stallEndedAt time.Duration
	// majoritySeenAt is the last time that a leader with a majority was known to exist.
	majoritySeenAt time.Duration
	campaignAt     time.Duration
	attemptCount   int
	// failedTermCount is the number of term changes since the last leader. electedAt is when that leader became known.
	failedTermCount int
	electedAt       time.Duration
	// distance is set by measureDistance.
	distance time.Duration
	// hasYielded abandons the current pre-campaign in favour of a better candidate.
	hasYielded bool
	// heldVotes wait until this candidate's own vote is durable.
	heldVotes                   []*raftpb.Message
	previousLeader              *peer
	resignedTerm, announcedTerm uint64
	// The successor that a leader chose for transferTerm has until transferEndsAt, because its disk may be slower than this one.
	transferTerm   uint64
	transferEndsAt time.Duration
	// roundTrip is a moving average of the duration of a ReadIndex round.
	roundTrip         time.Duration
	leaderChangeCount uint64
	// lastCommit is this leader's term and commit index, which last advanced or was complete at lastCommitAt.
	lastCommit   schema.Position
	lastCommitAt time.Duration
}

// refreshRole copies Raft's term, role and leader, and reacts to their changes.
func (r *Replica) refreshRole() {
	status := r.raft.BasicStatus()
	previousTerm, previousRole := r.term, r.role
	r.term, r.role = status.GetTerm(), status.RaftState
	leader := r.findPeer(status.Lead)
	if leader == r.leader && r.term == previousTerm {
		return
	}
	if previousRole == raft.StateLeader && r.term == previousTerm {
		r.Logger.Warn("stepped down as leader", "term", r.term)
		r.broadcastResignation()
	}
	r.setLeader(leader)
	if leader == nil {
		if r.term != previousTerm {
			r.failedTermCount++
		}
		// A new term means that a vote is in progress; do not interrupt it.
		r.scheduleCampaign(r.term != previousTerm)
	}
}

func (r *Replica) setLeader(leader *peer) {
	if r.leader != nil {
		r.previousLeader, r.attemptCount, r.leaderLostAt = r.leader, 0, r.now
		r.limitInflightProposals()
	}
	r.leader = leader
	r.refuseBatch()
	r.resetConfirmations()
	if leader == nil {
		return
	}
	r.lastLeaderContactAt, r.electedAt, r.failedTermCount, r.hasYielded = r.now, r.now, 0, false
	r.dispatchAt, r.needsReadRound, r.hasPendingMembership = 0, true, false
	if r.announcedTerm != r.term {
		r.announcedTerm = r.term
		phasetrace.RecordLog(phasetrace.LeaderElected, r.state.LastIndex)
		r.leaderChangeCount++
		r.detector.RecordElection(r.realNow)
		r.Logger.Info("leader elected", "leader", leader.name, "term", r.term)
	}
}

func (r *Replica) forgetLeader(reason string) {
	phasetrace.RecordLog(phasetrace.LeaderLost, r.state.LastIndex)
	r.Logger.Info("leader lost", "leader", r.leader.name, "term", r.term, "reason", reason)
	r.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	r.refreshRole()
	// Members notice the loss at slightly different times. The first one's
	// request must not have to be repeated.
	for _, p := range r.peers {
		if message := p.heldPreVote; message != nil {
			p.heldPreVote = nil
			if r.now-p.heldPreVoteAt < heldPreVoteLifetime {
				r.receiveRaft(p, message)
			}
		}
	}
}

// runElectionTimers returns the time of its next deadline.
func (r *Replica) runElectionTimers() time.Duration {
	if r.raft == nil || r.role == raft.StateLeader {
		return never
	}
	if r.leader != nil {
		timeout := max(leaderSilenceTimeout, r.FailureTimeout, r.detector.GetBackoff())
		if r.DisableFastElection {
			timeout = slowElectionTimeout
		}
		expiresAt := max(r.lastLeaderContactAt+timeout, r.stallEndedAt+stallGracePeriod)
		isOverdue, nextCheck := r.detector.CheckLeader(r.realNow, r.leader.name, r.realNow-(r.now-r.lastLeaderContactAt))
		if r.now < expiresAt && (!isOverdue || r.DisableFastElection) {
			return min(expiresAt, r.now+nextCheck)
		}
		r.forgetLeader("it is silent")
	}
	if r.now >= r.campaignAt {
		if r.canCampaign() {
			r.hasYielded = false
			_ = r.raft.Campaign() // It always returns nil.
			r.refreshRole()
		}
		r.scheduleCampaign(true)
		r.attemptCount++
	}
	return r.campaignAt
}

// canCampaign is false until the previous attempt's sync has completed, which
// adapts the rate of attempts to the disk.
func (r *Replica) canCampaign() bool {
	return r.isVotingMember() && r.durableState.Term == r.term && !r.recovery.isLogBelowFloor() && r.getWriteAge() < diskStallTimeout &&
		!r.isBarredFromElection(r.self) && !r.isAwaitingSuccessor()
}

func (r *Replica) isAwaitingSuccessor() bool {
	return r.term == r.transferTerm && r.announcedTerm != r.term && r.now < r.transferEndsAt
}

func (r *Replica) isVotingMember() bool {
	for _, voters := range r.voterSets {
		if schema.CountVoters(voters, func(id uint64) bool { return id == r.self.id }) > 0 {
			return true
		}
	}
	return false
}

func (r *Replica) scheduleFirstCampaign() {
	r.attemptCount = 0
	r.scheduleCampaign(false)
	if len(r.membership.GetVoters()) > 1 {
		r.campaignAt += firstCampaignDelay
	}
}

// scheduleCampaign staggers the members by rank, so that one of them is normally
// the only candidate. With afterAttempt it first leaves time for a whole election.
func (r *Replica) scheduleCampaign(afterAttempt bool) {
	if r.DisableFastElection {
		r.campaignAt = r.now + r.drawDuration(slowElectionTimeout)
		if afterAttempt {
			r.campaignAt += slowElectionTimeout
		}
		return
	}
	r.campaignAt = r.now + time.Duration(r.getRank(r.self))*max(minRankInterval, r.roundTrip, r.distance/2)
	if r.getBacklogAge() > backlogThreshold {
		r.campaignAt += maxAttemptBackoff
	}
	if afterAttempt {
		attempt := minAttemptDuration + 2*r.roundTrip + 3*r.distance + 3*r.syncLatency
		if excess := r.failedTermCount - toleratedTermCount; excess > 0 {
			attempt += min(maxTermBackoff, tickInterval<<min(excess, 8))
		}
		backoff := min(maxAttemptBackoff, minAttemptDuration*(1<<min(r.attemptCount, 5)-1))
		r.campaignAt += attempt + backoff/2 + r.drawDuration(backoff/2)
	}
}

func (r *Replica) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.Random.Int64N(int64(limit) + 1))
}

// getRank counts the voters that campaign before candidate. The lost leader and the suspects are last.
func (r *Replica) getRank(candidate *peer) (rank int) {
	for _, p := range r.peers {
		if p.isVoter && p != candidate && p != r.previousLeader && !p.isDisconnected && !r.isSuspected(p) &&
			(p.name < candidate.name || candidate == r.previousLeader || r.isSuspected(candidate)) {
			rank++
		}
	}
	return rank
}

// admitElectionMessage decides whether Raft sees a vote message now.
func (r *Replica) admitElectionMessage(from *peer, message *raftpb.Message) bool {
	candidateEnd := schema.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
	switch message.GetType() {
	case raftpb.MsgPreVote:
		return r.admitPreVote(from, message, candidateEnd)
	case raftpb.MsgVote:
		if len(message.Context) > 0 {
			r.transferTerm, r.transferEndsAt = message.GetTerm(), r.now+leaderSilenceTimeout
		}
		return !candidateEnd.IsBefore(r.recovery.voteFloor)
	case raftpb.MsgPreVoteResp:
		// Raft would count a grant from the campaign for the previous term.
		return message.GetReject() || (!r.hasYielded && message.GetTerm() == r.term+1)
	case raftpb.MsgVoteResp:
		// The other voters alone can elect a candidate. If it then crashed before
		// its term was durable, it could lead that term twice with different entries.
		if message.GetTerm() == r.term && r.durableState.Term < r.term {
			r.heldVotes = append(r.heldVotes, message)
			return false
		}
		r.countVoteAsResponse(from, message)
	case raftpb.MsgTimeoutNow:
		return !r.recovery.isLogBelowFloor()
	}
	return true
}

// countVoteAsResponse lets a new leader accept proposals before its first heartbeat is answered.
func (r *Replica) countVoteAsResponse(from *peer, vote *raftpb.Message) {
	from.respondedAt, from.respondedTerm = r.now, vote.GetTerm()
	if r.role == raft.StateCandidate && !vote.GetReject() {
		from.vote = vote
	}
}

func (r *Replica) releaseHeldVotes() {
	if r.durableState.Term < r.term {
		return
	}
	votes := r.heldVotes
	r.heldVotes = nil
	for _, vote := range votes {
		if from := r.findPeer(vote.GetFrom()); from != nil {
			r.receiveRaft(from, vote)
		}
	}
}

func (r *Replica) admitPreVote(from *peer, message *raftpb.Message, candidateEnd schema.Position) bool {
	if message.GetTerm() <= r.term {
		return true // Raft's rejection tells the candidate the current term.
	}
	if r.leader != nil {
		from.heldPreVote, from.heldPreVoteAt = message, r.now
		return false
	}
	if candidateEnd.IsBefore(r.recovery.voteFloor) || r.isBarredFromElection(from) {
		return false
	}
	// With this, a majority has persisted term t before any voter campaigns for t+1.
	// Recovery depends on it to bound the terms of members that do not answer.
	r.raiseTerm(message.GetTerm() - 1)

	// Yield once per term only: a candidate that cannot receive asks forever.
	if from.yieldedTerm == message.GetTerm() || r.DisableFastElection {
		return true
	}
	ownEnd := r.getLatestEnd()
	if candidateEnd.IsBefore(ownEnd) {
		// Raft rejects the candidate, so its rank is no reason to wait. Of several that campaign now, all but one yield.
		if r.attemptCount == 0 && !r.hasYielded && r.term == r.announcedTerm && r.getBacklogAge() <= backlogThreshold && !r.isSuspected(r.self) {
			r.campaignAt = r.now
		}
		return true
	}
	if r.role != raft.StatePreCandidate || ownEnd.IsBefore(candidateEnd) || from.name < r.Name {
		from.yieldedTerm, r.hasYielded = message.GetTerm(), true
		r.scheduleCampaign(true)
	}
	return true
}

// raiseTerm issues a write of at least term.
func (r *Replica) raiseTerm(term uint64) {
	if term <= r.term {
		return
	}
	if r.raft == nil {
		r.term, r.state.Term, r.state.Vote = term, term, raft.None
		r.issueWrite(&Write{})
		return
	}
	r.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)})
	r.refreshRole()
	r.processReady()
}

func (r *Replica) broadcastResignation() {
	control := &schema.Control{Body: &schema.Control_Resignation{Resignation: &schema.Resignation{Term: r.term}}}
	for _, member := range r.membership.Members {
		if p := r.getPeer(member.Name); p != r.self {
			r.sendControl(p, control)
		}
	}
}

func (r *Replica) receiveResignation(from *peer, term uint64) {
	if from != r.leader || term != r.term {
		return
	}
	r.resignedTerm = term
	// A leader without a majority resigns at least this long after losing it.
	r.majoritySeenAt = r.now - slowElectionTimeout
	r.forgetLeader("it resigned")
}
