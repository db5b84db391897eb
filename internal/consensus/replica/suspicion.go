package replica

import (
	"maps"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// A verdict only makes a replica drop messages, delay its campaign or transfer its
// leadership, each for a bounded time. Raft is safe under all three, and a wrong
// verdict that persists costs two elections per replacementInterval.
const (
	// leaderIgnoreDuration is how long a follower ignores a suspected leader while no other is elected and the fault lasts.
	leaderIgnoreDuration = 250 * time.Millisecond
	// Within replacementInterval a replica tries to replace at most two leaders, each of them once.
	replacementInterval = 3 * time.Second
	// suspectCampaignDelay is how long the other voters have to elect one of themselves.
	suspectCampaignDelay = 300 * time.Millisecond

	// A message of largeMessageBytes may fill the member's link for its linkTimePerByte, which is 100 Mbit/s.
	// That ends at most transferGracePeriod after the last one.
	largeMessageBytes   = maxAppendBytes / 2
	linkTimePerByte     = 80 * time.Nanosecond
	transferGracePeriod = 500 * time.Millisecond
)

type suspicionState struct {
	detector *health.Detector
	// watchedMembership is the one that detector has.
	watchedMembership *schema.Membership
	suspects          []health.Suspect
	// measuredAt is the real time of the detector's last tick. Stalls are logged at most once a second.
	measuredAt, nextStallLogAt time.Duration
	// verdictCounts counts the starts of suspicions by their first cause.
	verdictCounts map[health.Cause]uint64
	// overrideSuspects, which only simulations set, replaces the detector's verdicts.
	overrideSuspects func() []health.Suspect

	// The leader of ignoredTerm is ignored for leaderIgnoreDuration from ignoredAt.
	ignoredTerm  uint64
	ignoredAt    time.Duration
	leaderLostAt time.Duration
	// attempts are the last two attempts to replace a leader, oldest first.
	attempts [2]replacementAttempt

	transferringUntil                              time.Duration
	fullLinkUntil, overloadedUntil, saturatedUntil time.Duration
	transferByteCount                              uint64
	checkpointSendCount                            int
}

type replacementAttempt struct {
	term      uint64
	expiresAt time.Duration
}

// GetSuspects returns the suspected members, sorted by name. The slice is never modified.
func (r *Replica) GetSuspects() []health.Suspect { return r.suspects }

// HasSlowerDisk is health.Detector.HasSlowerDisk.
func (r *Replica) HasSlowerDisk() bool { return r.detector.HasSlowerDisk() }

// HealthStatistics is the failure detector's part of the metrics.
type HealthStatistics struct {
	// VerdictCounts counts, by cause, the times that this replica has seen a member become a suspect.
	VerdictCounts map[health.Cause]uint64
	// RoundTrips has the latest round trip to each member that answers probes.
	RoundTrips map[string]time.Duration
	// FailureTimeout is adapted to the jitter.
	FailureTimeout time.Duration
	// LeaderTimeout is the result of health.Detector.GetLeaderTimeout.
	LeaderTimeout time.Duration
	// TransferByteCount is the sum of the arguments of ReportTransfer.
	TransferByteCount uint64
}

// GetHealthStatistics returns a copy.
func (r *Replica) GetHealthStatistics() HealthStatistics {
	return HealthStatistics{maps.Clone(r.verdictCounts), r.detector.GetRoundTrips(), r.detector.GetTimeout(), r.detector.GetLeaderTimeout(), r.transferByteCount}
}

// runDetector acts on the current verdicts, and returns the time of its next deadline.
func (r *Replica) runDetector() time.Duration {
	if r.overrideSuspects != nil {
		r.setSuspects(r.overrideSuspects())
		r.replaceSuspectedLeader()
		return never
	}
	if r.watchedMembership != r.newestMembership {
		r.watchedMembership = r.newestMembership
		r.detector.SetMembers(r.newestMembership.GetMembers())
	}
	deadline := r.detector.Advance(r.realNow, r.measureProgress)
	r.setSuspects(r.detector.GetSuspects())
	r.replaceSuspectedLeader()
	r.transferForMaskedFault()
	return r.now + deadline - r.realNow
}

func (r *Replica) measureProgress() health.Progress {
	if duration := r.realNow - r.measuredAt; r.measuredAt > r.nextStallLogAt && duration > r.detector.FailureTimeout {
		r.Logger.Warn("this process was stalled", "duration", duration.Round(time.Millisecond))
		r.nextStallLogAt = r.realNow + time.Second
	}
	r.measuredAt = r.realNow
	r.sampleBacklog()
	r.measureDistance()
	r.replicaLag.ReceivedRoundStartedAt = r.findReceivedRound()
	return health.Progress{
		SyncDelay: r.getWriteAge(), ApplyDelay: r.getBacklogAge(), ReplicationDelay: r.getReplicationDelay(),
		SyncDurations:  r.syncDurations,
		IsTransferring: r.now < max(r.transferringUntil, r.fullLinkUntil) || r.hasBulkTraffic(tickInterval),
		IsOverloaded:   r.now < max(r.overloadedUntil, r.saturatedUntil),
		CanVote:        r.raft != nil && r.isVotingMember(),
		CommitIndex:    r.state.CommitIndex,
	}
}

// getReplicationDelay is the staleness that this replica would have if it were near and applied entries at once.
func (r *Replica) getReplicationDelay() time.Duration {
	return max(0, r.realNow-r.replicaLag.ReceivedRoundStartedAt-r.replicaLag.DistanceAllowance)
}

// findReceivedRound returns the start of the last round whose entries have arrived.
func (r *Replica) findReceivedRound() time.Duration {
	confirmedAt := r.replicaLag.RoundStartedAt
	for _, round := range r.readRounds {
		if round.index != 0 && round.index <= r.state.CommitIndex {
			confirmedAt = round.startedAt
		}
	}
	return confirmedAt
}

// recordTransfer notes a message that was sent or received.
func (r *Replica) recordTransfer(message schema.Message) {
	if size := message.GetPayloadSize(); size >= largeMessageBytes {
		r.ReportTransfer(size)
	}
}

// ReportTransfer tells the detector that byteCount bytes of bulk traffic load the member's link.
func (r *Replica) ReportTransfer(byteCount int) {
	r.transferByteCount += uint64(byteCount)
	r.transferringUntil = min(max(r.transferringUntil, r.now)+time.Duration(byteCount)*linkTimePerByte, r.now+transferGracePeriod)
}

// ReportOverload tells the detector that the member's link can take no further agents,
// and whether the member's own traffic queues on it. The caller repeats it while that holds.
func (r *Replica) ReportOverload(isFillingLink bool) {
	const validity = 80 * time.Millisecond
	r.overloadedUntil = r.now + validity
	if isFillingLink {
		r.fullLinkUntil = r.overloadedUntil
	}
}

// ReportSaturation tells the detector that the member lags because of its own work. The caller repeats it every 50 ms.
func (r *Replica) ReportSaturation() {
	const validity = 500 * time.Millisecond // The caller's timers may be late.
	r.saturatedUntil = r.now + validity
}

func (r *Replica) setSuspects(suspects []health.Suspect) {
	for _, suspect := range suspects {
		previous, wasSuspected := health.FindSuspect(r.suspects, suspect.Name)
		if !wasSuspected {
			r.verdictCounts[suspect.Cause]++
		}
		if previous.Cause != suspect.Cause {
			r.Logger.Warn("member is suspected", "member", suspect.Name, "cause", suspect.Cause, "failure_timeout", r.detector.GetTimeout(),
				"evidence", r.detector.DescribeEvidence(suspect.Name))
		}
		if suspect.IsRecovering && !previous.IsRecovering {
			r.Logger.Info("suspected member appears healthy; its hold-down starts", "member", suspect.Name)
		}
	}
	for _, previous := range r.suspects {
		if _, found := health.FindSuspect(suspects, previous.Name); !found {
			r.Logger.Info("member is no longer suspected", "member", previous.Name)
		}
	}
	r.suspects = suspects
}

func (r *Replica) isSuspected(p *peer) bool {
	_, found := health.FindSuspect(r.suspects, p.name)
	return found
}

func (r *Replica) isFailing(p *peer) bool {
	suspect, found := health.FindSuspect(r.suspects, p.name)
	return found && !suspect.IsRecovering
}

// replaceSuspectedLeader transfers the leadership if only the leader's disk or state machine
// is at fault. A transfer would cross its link and wait for its CPU, so otherwise the followers elect.
func (r *Replica) replaceSuspectedLeader() {
	if r.isLeaderIgnored(r.term) && !r.isFailing(r.previousLeader) {
		// The fault has ended before an election. Too few voters may have seen the verdict to hold one.
		r.ignoredTerm, r.attempts = 0, [2]replacementAttempt{1: r.attempts[0]}
	}
	if r.leader == nil || !r.isFailing(r.leader) || r.DisableFastElection {
		return
	}
	suspect, _ := health.FindSuspect(r.suspects, r.leader.name)
	if r.now < r.attempts[0].expiresAt || (r.attempts[1].term == r.term && r.now < r.attempts[1].expiresAt) {
		return
	}
	attempts := [2]replacementAttempt{r.attempts[1], {r.term, r.now + replacementInterval}}
	canTransfer := suspect.Cause == health.CauseSlowDisk || suspect.Cause == health.CauseSlowApply
	switch {
	case r.leader == r.self && canTransfer:
		if successor := r.chooseSuccessor(); successor != nil && !r.isSuspected(successor) {
			r.attempts = attempts
			r.startTransfer(successor.name)
		}
	case r.leader != r.self && r.self.isVoter && !canTransfer:
		r.attempts, r.ignoredTerm, r.ignoredAt = attempts, r.term, r.now
		r.forgetLeader("it is suspected: " + string(suspect.Cause))
	}
}

// transferForMaskedFault hands the leadership of a slow leader that can get no verdict to a voter without a fault.
// That one may reach a healthy majority, and is no slower if it does not.
func (r *Replica) transferForMaskedFault() {
	if r.role != raft.StateLeader || r.DisableFastElection || r.now < r.attempts[1].expiresAt {
		return
	}
	cause := r.detector.FindMaskedFault()
	if cause == "" {
		return
	}
	if successor := r.chooseSuccessor(); successor != nil && r.detector.IsHealthy(successor.name) {
		r.Logger.Warn("transferring the leadership, because this member is slow and other faults rule out a verdict", "cause", cause, "successor", successor.name)
		r.attempts = [2]replacementAttempt{r.attempts[1], {r.term, r.now + replacementInterval}}
		r.startTransfer(successor.name)
	}
}

// isLeaderIgnored reports whether the messages of the leader of term are ignored, so that this replica can vote.
func (r *Replica) isLeaderIgnored(term uint64) bool {
	return term != 0 && term == r.ignoredTerm && r.now-r.ignoredAt < leaderIgnoreDuration
}

// isBarredFromElection reports whether candidate must leave the election to the voters that are not suspected.
func (r *Replica) isBarredFromElection(candidate *peer) bool {
	if !r.isSuspected(candidate) || r.role == raft.StateLeader || r.now-r.leaderLostAt >= suspectCampaignDelay {
		return false
	}
	return schema.HasMajority(r.voterSets, func(id uint64) bool {
		p := r.peersByID[id]
		return p != nil && p != r.previousLeader && !p.isDisconnected && !r.isSuspected(p)
	})
}
