package health

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// The hold-down doubles, at most maxHoldDownDoublings times, when a member is suspected
	// within repeatFactor base hold-downs of its release. It halves for every decayFactor of them.
	maxHoldDownDoublings = 6
	repeatFactor         = 2
	decayFactor          = 6

	// Once maxPromptVerdicts have been reached within verdictWindow, or while the
	// limit of suspects is reached, a symptom must last for persistenceTime. A real
	// failure is then still handled, and a series of stalls moves nothing more.
	maxPromptVerdicts = 6
	verdictWindow     = time.Minute
	persistenceTime   = 200 * time.Millisecond

	// A suspect is flapping after flapCount silences that each ended within flapDuration.
	flapCount    = 3
	flapDuration = 2 * time.Second
	// causeChangeTime is how long a symptom must last to replace a suspect's cause.
	causeChangeTime = 250 * time.Millisecond
)

// record is a voter's memory of the verdicts on one member.
type record struct {
	isSuspected bool
	// heldCause is set from a verdict until the end of its hold-down.
	heldCause Cause
	// failedAt is the last time at which a majority saw a symptom.
	failedAt time.Duration
	// silenceCount counts the silences during this hold-down; the last began at countedSilenceAt.
	silenceCount     int
	countedSilenceAt time.Duration
	// releasedAt is 0 until a hold-down has ended.
	releasedAt    time.Duration
	doublingCount int
}

type opinionState struct {
	// timeout is FailureTimeout, or more if the jitter requires it.
	timeout        time.Duration
	needsDiagnosis bool
	// verdictTimes holds the starts of the verdicts within verdictWindow, crashes excepted.
	verdictTimes []time.Duration
}

// recordVerdict starts or extends the hold-down of m, in which a majority sees a symptom.
func (d *Detector) recordVerdict(m *member, cause Cause) {
	if m.heldCause == "" {
		m.heldCause, m.silenceCount = cause, 0
		healthyFor := d.now - m.releasedAt
		m.doublingCount = max(0, m.doublingCount-int(healthyFor/(decayFactor*d.HoldDown)))
		if !m.isDisconnected {
			d.verdictTimes = append(d.verdictTimes, d.now)
			if m.releasedAt != 0 && healthyFor < repeatFactor*d.HoldDown {
				m.doublingCount = min(m.doublingCount+1, maxHoldDownDoublings)
			}
		}
	}
	m.failedAt = d.now
	d.updateCause(m)
}

// updateCause keeps the cause steady, although a degraded member shows several symptoms in turn.
func (d *Detector) updateCause(m *member) {
	duration := d.now - m.causeSince
	switch {
	case m.symptom == "" || duration < causeChangeTime:
	case m.symptom != CauseSilent && m.heldCause != CauseFlapping, duration > flapDuration:
		m.heldCause = m.symptom
	case m.symptom == CauseSilent && m.countedSilenceAt != m.causeSince:
		m.countedSilenceAt = m.causeSince
		m.silenceCount++
		if m.silenceCount >= flapCount {
			m.heldCause = CauseFlapping
		}
	}
}

// formOpinions replaces this voter's opinions, and reports whether they have changed.
func (d *Detector) formOpinions() (hasChanged bool) {
	d.verdictTimes = slices.DeleteFunc(d.verdictTimes, func(at time.Duration) bool { return d.now-at > verdictWindow })
	var candidates []*member
	degradedCount := 0
	for _, m := range d.members {
		if m.heldCause != "" && d.now-m.failedAt >= d.HoldDown<<m.doublingCount {
			m.heldCause, m.releasedAt = "", d.now
		}
		if m.symptom != "" && m.symptom != CauseSilent {
			degradedCount++
		}
	}
	// A degradation of many members has a common cause, and the rest could not carry their agents.
	isWidespread := degradedCount > max((d.voterCount-1)/2, len(d.members)/4)
	for _, m := range d.members {
		isNew := d.hasSymptom(m, 0) && (!isWidespread || m.symptom == CauseSilent) && (len(d.verdictTimes) < maxPromptVerdicts || d.isPersistent(m))
		if d.self.isVoter && d.canVote && m != d.self && (m.heldCause != "" || isNew) {
			candidates = append(candidates, m)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *member) int { return cmp.Compare(d.getPriority(b), d.getPriority(a)) })

	var opinions []*schema.Opinion
	for _, m := range d.limitSuspects(candidates) {
		opinions = append(opinions, &schema.Opinion{Name: m.name, Cause: string(cmp.Or(m.heldCause, m.symptom)), HasSymptom: d.hasSymptom(m, 0)})
	}
	slices.SortFunc(opinions, func(a, b *schema.Opinion) int { return strings.Compare(a.Name, b.Name) })
	hasChanged = !areEqual(d.self.report.Opinions, opinions)
	d.self.report.Opinions = opinions
	return hasChanged
}

// hasSymptom reports whether the symptom of m has lasted for its confirmation time plus margin.
// What raises the timeout of silence raises that time too.
func (d *Detector) hasSymptom(m *member, margin time.Duration) bool {
	if required := getConfirmationTime(m.symptom); required > 0 {
		margin += required + max(0, d.timeout-DefaultFailureTimeout)
	}
	return m.symptom != "" && d.now-m.symptomSince >= margin
}

func (d *Detector) isPersistent(m *member) bool {
	return (m.symptom != "" && m.isDisconnected) || d.hasSymptom(m, persistenceTime)
}

// getPriority orders the candidates for the limited number of opinions: one that makes no progress,
// then one that is slow, then one that only waits for its hold-down. Within each class the current
// suspect stays, and it counts as slow between its symptoms, so that two members do not alternate.
func (d *Detector) getPriority(m *member) int {
	isCurrent := m.isSuspected && m.heldCause != ""
	class := 0
	switch {
	case d.isPersistent(m) && (m.symptom == CauseSilent || m.symptom == CauseBulkStalled):
		class = 2
	case d.isPersistent(m), isCurrent && d.now-m.failedAt < flapDuration:
		class = 1
	}
	switch {
	case isCurrent:
		return 3*class + 2
	case m.heldCause != "":
		return 3*class + 1
	}
	return 3 * class
}

// limitSuspects keeps the first candidates, up to a minority of the voters and of all members.
func (d *Detector) limitSuspects(candidates []*member) (kept []*member) {
	voterCount := 0
	for _, m := range candidates {
		if len(kept) >= (len(d.members)-1)/2 || (m.isVoter && voterCount >= (d.voterCount-1)/2) {
			continue
		}
		kept = append(kept, m)
		if m.isVoter {
			voterCount++
		}
	}
	return kept
}
