package health

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// One rule damps the verdicts: each makes the next harder to get, and to leave. A suspect keeps one of its
// group's slots until it has been healthy for its hold-down. Each verdict doubles the member's next
// hold-down, at most maxDoublingCount times, and every decayFactor base hold-downs without one halve it.
const (
	maxDoublingCount = 6
	decayFactor      = 4
	// After maxPromptVerdicts on a group within a minute, as when it has no free slot, a fault must be persistent.
	maxPromptVerdicts = 6
	// persistenceTime tells a fault from a stall.
	persistenceTime = 200 * time.Millisecond
	// flapCount is the number of such silences in one hold-down that is called flapping.
	flapCount = 3
)

// history is a voter's memory of the verdicts on one member.
type history struct {
	isSuspected, hasBeenHealthy bool
	// heldCause is set from a verdict until the end of its hold-down.
	heldCause Cause
	// failedAt is the last time at which a majority observed the fault. The hold-down ends at failedAt+holdDown.
	failedAt, holdDown time.Duration
	doublingCount      float64
	// silenceCount counts the silences during this hold-down; the last began at countedSilenceAt.
	silenceCount     int
	countedSilenceAt time.Duration
}

// recordVerdict starts or extends the hold-down of m, in which a majority observes a fault.
func (d *Detector) recordVerdict(m *member, cause Cause) {
	if m.heldCause == "" {
		healthyFor := d.now - m.failedAt - m.holdDown
		doublingCount := max(0, m.doublingCount-float64(healthyFor)/float64(decayFactor*d.HoldDown))
		m.heldCause, m.silenceCount = cause, 0
		d.getGroup(m).verdictTimes = append(d.getGroup(m).verdictTimes, d.now)
		m.holdDown, m.doublingCount = d.HoldDown<<int(math.Round(doublingCount)), min(doublingCount+1, maxDoublingCount)
	}
	m.failedAt = d.now

	// A degraded member shows several causes in turn, so only a persistent one is reported.
	f := m.observedFault
	if f.cause == "" || d.now-f.causeStartedAt < persistenceTime {
		return
	}
	if f.cause == CauseSilent && m.countedSilenceAt != f.causeStartedAt {
		m.silenceCount, m.countedSilenceAt = m.silenceCount+1, f.causeStartedAt
	}
	m.heldCause = f.cause
	if m.silenceCount >= flapCount && d.now-f.causeStartedAt < d.HoldDown/2 {
		m.heldCause = CauseFlapping
	}
}

// castVotes replaces this voter's votes, and reports whether they have changed.
func (d *Detector) castVotes() (hasChanged bool) {
	var votes []*schema.SuspicionVote
	for _, m := range slices.Concat(d.chooseSuspects(&d.voters), d.chooseSuspects(&d.nonVoters)) {
		if d.self.isVoter && d.canVote {
			votes = append(votes, &schema.SuspicionVote{Name: m.name, Cause: string(cmp.Or(m.heldCause, m.observedFault.cause)), IsObserved: d.isConfirmed(m, 0)})
		}
	}
	slices.SortFunc(votes, func(a, b *schema.SuspicionVote) int { return strings.Compare(a.Name, b.Name) })
	hasChanged = !areVotesEqual(d.self.report.Votes, votes)
	d.self.report.Votes = votes
	return hasChanged
}

// chooseSuspects fills the slots of g.
func (d *Detector) chooseSuspects(g *group) (candidates []*member) {
	faultyCount := 0
	for _, m := range g.members {
		if m.observedFault.cause != "" {
			faultyCount++
		}
		if d.now-m.failedAt >= m.holdDown {
			m.heldCause = ""
		}
	}
	g.verdictTimes = slices.DeleteFunc(g.verdictTimes, func(at time.Duration) bool { return d.now-at > time.Minute })
	for _, m := range g.members {
		isConfirmed := d.isConfirmed(m, persistenceTime) || (d.isConfirmed(m, 0) && len(g.verdictTimes) < maxPromptVerdicts)
		// Many slow members have a common cause, and the rest could not take their agents.
		canMove := m.observedFault.isUnresponsive || faultyCount <= g.maxFaultyCount
		if m != d.self && (m.heldCause != "" || (isConfirmed && canMove)) {
			candidates = append(candidates, m)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *member) int { return cmp.Compare(d.getPriority(b), d.getPriority(a)) })
	return candidates[:min(len(candidates), g.maxSuspectCount)]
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
