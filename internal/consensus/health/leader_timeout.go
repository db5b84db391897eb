package health

import (
	"math"
	"time"
)

// A silent leader is replaced long before a verdict, because an election moves no agent. Each
// follower decides alone, and Raft's pre-vote needs a majority of them. See journal/leader-timeout.md.
const (
	// minLeaderMargin is by how much a leader's probe must be overdue on a fast network without jitter.
	minLeaderMargin = probeInterval
	// A probe that is later than maxShortJitter shows a stall, which an election shortens. Less is jitter, which the margin must outlast.
	maxShortJitter = 2 * minLeaderMargin
	// latenessTimeConstant is the memory of link.shortJitter and link.stalledShare.
	latenessTimeConstant = 3 * time.Second
	// If most links are stalled for more than maxStalledShare of the time, a successor would be no better.
	maxStalledShare = 0.25
	// The margin includes the duration of an election, so waiting never costs more than twice the better choice.
	syncsPerElection, roundTripsPerElection = 3, 3
	// Each election beyond toleratedElectionCount doubles the margin. The count falls by one per electionDecayTime.
	toleratedElectionCount, maxElectionCount = 3, 10
	electionDecayTime                        = time.Second
	// An overdue probe is checked once per overdueCheckInterval. A longer gap between
	// two checks counts as two intervals, so a stall of the whole host is no silence.
	overdueCheckInterval = time.Millisecond
	// A cluster that has committed nothing for idleTimeout gains nothing from an election.
	idleTimeout = time.Second
)

// leaderWatch is a follower's state of the leader timeout.
type leaderWatch struct {
	// margin is updated by each tick. It is 0 while only a verdict replaces the leader.
	margin        time.Duration
	electionCount decayingCount
	// commitIndex was first seen at committedAt.
	commitIndex uint64
	committedAt time.Duration
	// overdueTime is the time from dueAt to checkedAt in which this process has run.
	dueAt, checkedAt, overdueTime time.Duration
}

// recordLateness takes the gap between two probes of a voter.
func (l *link) recordLateness(gap time.Duration) {
	l.shortJitter = updateAverage(l.shortJitter, 0, gap, latenessTimeConstant)
	if lateness := gap - probeInterval; lateness > maxShortJitter {
		l.stalledShare = updateAverage(l.stalledShare, 1, gap, latenessTimeConstant)
	} else {
		l.shortJitter, l.stalledShare = max(l.shortJitter, lateness), updateAverage(l.stalledShare, 0, gap, latenessTimeConstant)
	}
}

// RecordElection reports that a new term has a leader.
func (d *Detector) RecordElection(now time.Duration) {
	count := &d.leader.electionCount
	*count = decayingCount{min(count.getValue(now, electionDecayTime)+1, maxElectionCount), now}
}

// GetLeaderTimeout returns the longest silence after which this follower now replaces its leader, or 0 if it waits for a verdict.
func (d *Detector) GetLeaderTimeout() time.Duration {
	if d.leader.margin == 0 {
		return 0
	}
	return probeInterval + d.leader.margin
}

func (d *Detector) updateLeaderMargin(progress Progress) {
	w := &d.leader
	if progress.CommitIndex != w.commitIndex {
		w.commitIndex, w.committedAt = progress.CommitIndex, d.now
	}
	w.margin = 0
	// An operator who raises the failure timeout asks that stalls be tolerated.
	if !d.self.isVoter || d.FailureTimeout > DefaultFailureTimeout || d.now-w.committedAt > idleTimeout ||
		d.getMedian(&d.voters, func(m *member) float64 { return float64(m.stalledShare) }) > maxStalledShare {
		return
	}
	jitter := time.Duration(d.getMedian(&d.voters, func(m *member) float64 { return float64(m.shortJitter) }))
	syncDuration := time.Duration(d.getMedian(&d.voters, func(m *member) float64 { return float64(m.report.MaxSyncDuration) }))
	margin := max(minLeaderMargin, outlierFactor*jitter, syncsPerElection*syncDuration+roundTripsPerElection*d.GetDistance(""))
	excessCount := max(0, w.electionCount.getValue(d.now, electionDecayTime)-toleratedElectionCount)
	if margin = time.Duration(float64(margin) * math.Exp2(excessCount)); probeInterval+margin < d.voters.timeout {
		w.margin = margin
	}
}

// CheckLeader reports whether this follower should stop waiting for the leader called name, whose
// last Raft message arrived at lastMessageAt. Otherwise it must be called again within nextCheck.
func (d *Detector) CheckLeader(now time.Duration, name string, lastMessageAt time.Duration) (isOverdue bool, nextCheck time.Duration) {
	w, m := &d.leader, d.membersByName[name]
	// A large entry, or the snapshots of many agents, delay the probes of whichever member leads.
	if w.margin == 0 || m == nil || m.report == nil || m.wasLoaded {
		w.dueAt = 0
		return false, probeInterval
	}
	if dueAt := max(m.receivedAt+probeInterval, lastMessageAt); dueAt > w.dueAt {
		w.dueAt, w.checkedAt, w.overdueTime = dueAt, dueAt, 0
	}
	if now > w.checkedAt {
		w.overdueTime, w.checkedAt = w.overdueTime+min(now-w.checkedAt, 2*overdueCheckInterval), now
	}
	// A follower that hears no majority is itself the likelier fault, and could win no election.
	isOverdue = w.overdueTime >= w.margin && d.reachesMajority(func(other *member) bool { return other.receivedAt > w.dueAt })
	return isOverdue, w.checkedAt + overdueCheckInterval - now
}
