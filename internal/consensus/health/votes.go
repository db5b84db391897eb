package health

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// One rule damps the verdicts, exponential backoff. Each verdict doubles the next hold-down of its member, and
// the time for which the next fault in its group must persist. Both counts fall while there is no verdict.
const (
	// A member's count falls by one in memberDecayFactor base hold-downs, and a group's in groupDecayFactor.
	memberDecayFactor, groupDecayFactor = 4, 2
	// At maxMemberCount, a member that is healthy again stays out for four base hold-downs.
	maxMemberCount = 2
	// A group's first noBackoffCount verdicts have no backoff. At maxGroupCount, a dead leader is still replaced within a second.
	noBackoffCount, maxGroupCount = 2, 4
	// persistenceTime tells a fault from a stall.
	persistenceTime = 200 * time.Millisecond
	// overflowDuration is the time that a limiter needs to drain a link that its own deltas have filled.
	overflowDuration = time.Second
	// flapCount is the number of such silences in one hold-down that is called flapping.
	flapCount = 3
)

// decayingCount falls linearly from the time at.
type decayingCount struct {
	value float64
	at    time.Duration
}

func (c decayingCount) getValue(now, unit time.Duration) float64 {
	return max(0, c.value-float64(now-c.at)/float64(unit))
}

// history is a voter's memory of the verdicts on one member.
type history struct {
	isSuspected, hasBeenHealthy bool
	// canMove means that moving the member's agents could help with its present fault.
	canMove bool
	// heldCause is set from a verdict until the end of its hold-down.
	heldCause Cause
	// failedAt is the last time at which a majority observed the fault. The hold-down ends at failedAt+holdDown.
	failedAt, holdDown time.Duration
	verdictCount       decayingCount
	// silenceCount counts the silences during this hold-down; the last began at countedSilenceAt.
	silenceCount     int
	countedSilenceAt time.Duration
}

// recordVerdict starts or extends the hold-down of m, in which a majority observes a fault.
func (d *Detector) recordVerdict(m *member, cause Cause) {
	if m.heldCause == "" {
		count := m.verdictCount.getValue(d.now, memberDecayFactor*d.HoldDown)
		m.heldCause, m.silenceCount = cause, 0
		m.holdDown, m.verdictCount.value = d.HoldDown<<int(math.Round(count)), min(count+1, maxMemberCount)
		// Faults that began together, as in the loss of a site, count once. A crash was not the detector's choice.
		if g := m.group; !m.isDisconnected && m.observedFault.startedAt > g.verdictCount.at+persistenceTime {
			g.verdictCount = decayingCount{min(g.verdictCount.getValue(d.now, groupDecayFactor*d.HoldDown), maxGroupCount-1) + 1, d.now}
		}
	}
	m.failedAt, m.verdictCount.at = d.now, d.now+m.holdDown
	// A degraded member shows several causes in turn, so only a persistent one is reported.
	if f := m.observedFault; f.cause != "" && d.now-f.causeStartedAt >= persistenceTime {
		if f.cause == CauseSilent && m.countedSilenceAt != f.causeStartedAt {
			m.silenceCount, m.countedSilenceAt = m.silenceCount+1, f.causeStartedAt
		}
		m.heldCause = f.cause
		if m.silenceCount >= flapCount && d.now-f.causeStartedAt < d.HoldDown/2 {
			m.heldCause = CauseFlapping
		}
	}
}

// getBackoff returns for how much longer a fault in g must persist. Congestion or overload
// moves with the leadership and the agents, so a series of verdicts would otherwise never end.
func (d *Detector) getBackoff(g *group) time.Duration {
	count := int(math.Ceil(g.verdictCount.getValue(d.now, groupDecayFactor*d.HoldDown)))
	if count < noBackoffCount {
		return 0
	}
	return persistenceTime << (count - noBackoffCount)
}

// castVotes replaces this voter's votes, and reports whether they have changed.
func (d *Detector) castVotes() (hasChanged bool) {
	var votes []*schema.SuspicionVote
	for _, m := range slices.Concat(d.chooseSuspects(&d.voters), d.chooseSuspects(&d.nonVoters)) {
		if d.self.isVoter && d.canVote {
			votes = append(votes, &schema.SuspicionVote{Name: m.name, Cause: string(cmp.Or(m.heldCause, m.observedFault.cause)), IsObserved: d.isConfirmed(m, 0) && (m.canMove || m.isVoter)})
		}
	}
	slices.SortFunc(votes, func(a, b *schema.SuspicionVote) int { return cmp.Compare(a.Name, b.Name) })
	hasChanged = !slices.EqualFunc(d.self.report.Votes, votes, (*schema.SuspicionVote).EqualVT)
	d.self.report.Votes = votes
	return hasChanged
}

// chooseSuspects fills the slots of g.
func (d *Detector) chooseSuspects(g *group) (candidates []*member) {
	faultyCount, servingCount, overloadedCount := 0, 0, 0
	for _, m := range g.members {
		if m.observedFault.cause != "" {
			faultyCount++
		}
		if !m.isSuspected && d.isReportCurrent(m) {
			servingCount++
			if m.report.IsOverloaded {
				overloadedCount++
			}
		}
	}
	isOverloaded := overloadedCount > max(1, servingCount/2)
	// Stalls of single hosts grow with the group, so a fault of a small part of it must last longer.
	var persistence time.Duration
	if faultyCount*nonVotersPerInterval < len(g.members) {
		persistence = persistenceTime / 2
	}
	for _, m := range g.members {
		if d.now-m.failedAt >= m.holdDown {
			m.heldCause = ""
		}
		// Many slow or overloaded members have a common cause, and the rest could not take their agents.
		f := m.observedFault
		m.canMove = f.isUnresponsive || faultyCount <= g.maxFaultyCount
		if isOverloaded && f.cause != CauseSilent { // A full link delays full-size probes by several of TCP's timeouts.
			m.canMove = f.isUnresponsive && d.now-f.causeStartedAt >= connectTimeout
		}
		m.canMove = m.canMove && !d.mayOverflowLink(m)
		if m != d.self && (m.heldCause != "" || (d.isConfirmed(m, max(f.backoff, persistence)) && m.canMove)) {
			candidates = append(candidates, m)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *member) int { return cmp.Compare(d.getPriority(b), d.getPriority(a)) })
	return candidates[:min(len(candidates), g.maxSuspectCount)]
}

// mayOverflowLink reports whether the fault of m may be the start of a load that fills its link. Its probes then wait behind
// lost segments before its limiter knows of them. No commit waits for a non-voter, so that gets the time to lower its rate.
func (d *Detector) mayOverflowLink(m *member) bool {
	f := m.observedFault
	if f.cause == "" || m.isVoter || m.isDisconnected || d.now-f.startedAt >= overflowDuration || d.GetDeliveryState == nil {
		return false
	}
	isAdvancing, isOverflowing := d.GetDeliveryState(m.name)
	return isOverflowing || isAdvancing && f.isUnresponsive
}

// getPriority orders the candidates for the slots: one that stays unresponsive, then one that stays slow,
// then the others. Within each class the current suspect is first, and then one in its hold-down. The
// current suspect counts as slow for half a base hold-down, so that two members do not alternate.
func (d *Detector) getPriority(m *member) (priority int) {
	isCurrent := m.isSuspected && m.heldCause != ""
	switch isPersistent := d.isConfirmed(m, persistenceTime); {
	case isPersistent && m.observedFault.isUnresponsive:
		priority = 6
	case isPersistent, isCurrent && d.now-m.failedAt < d.HoldDown/2:
		priority = 3
	}
	switch {
	case isCurrent:
		return priority + 2
	case m.heldCause != "":
		return priority + 1
	}
	return priority
}
