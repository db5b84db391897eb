package health

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const maxOpinionAge = 500 * time.Millisecond

type verdictState struct {
	needsCount bool
	suspects   []Suspect
}

// GetSuspects returns the suspects, sorted by name. The slice is never modified.
func (d *Detector) GetSuspects() []Suspect { return d.suspects }

// GetTimeout returns the failure timeout, as adapted to the jitter.
func (d *Detector) GetTimeout() time.Duration { return d.timeout }

// hasValidOpinions is false for old probes, which a member reads after a pause or behind a delayed link.
func (d *Detector) hasValidOpinions(m *member) bool {
	return m.isVoter && m.report != nil && !d.isLongSilent(m) && m.roundTrip-m.baseline < maxOpinionAge
}

// tally holds the opinions on one member.
type tally struct {
	causes       []Cause
	symptomCount int
}

// getCause returns the most frequent cause.
func (t *tally) getCause() (cause Cause) {
	counts := map[Cause]int{}
	for _, candidate := range t.causes {
		counts[candidate]++
		if counts[candidate] > counts[cause] {
			cause = candidate
		}
	}
	return cause
}

// countOpinions suspects each member on which a majority of the voters has an opinion.
// No voter has one on itself, so those voters can also elect a leader without it.
func (d *Detector) countOpinions() {
	d.needsCount = false
	tallies := map[string]tally{}
	for _, voter := range d.members {
		if !d.hasValidOpinions(voter) {
			continue
		}
		for _, opinion := range voter.report.Opinions {
			counted := tallies[opinion.Name]
			counted.causes = append(counted.causes, Cause(opinion.Cause))
			if opinion.HasSymptom {
				counted.symptomCount++
			}
			tallies[opinion.Name] = counted
		}
	}
	var accused []*member
	for _, m := range d.members {
		if len(tallies[m.name].causes) >= d.getMajoritySize() {
			accused = append(accused, m)
		}
	}
	// Different majorities may name different members. The current suspects keep their status.
	getRank := func(m *member) int {
		if m.isSuspected {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(accused, func(a, b *member) int { return cmp.Compare(getRank(a), getRank(b)) })
	accused = d.limitSuspects(accused)

	var suspects []Suspect
	for _, m := range d.members {
		counted := tallies[m.name]
		m.isSuspected = slices.Contains(accused, m)
		isFailing := m.isSuspected && counted.symptomCount >= d.getMajoritySize()
		if isFailing {
			d.recordVerdict(m, counted.getCause())
		}
		if m.isSuspected {
			suspects = append(suspects, Suspect{Name: m.name, Cause: counted.getCause(), IsRecovering: !isFailing})
		}
	}
	if !slices.Equal(suspects, d.suspects) {
		d.suspects = suspects
	}
}

// FindSuspect returns the element of suspects, which is sorted, for the member called name.
func FindSuspect(suspects []Suspect, name string) (suspect Suspect, found bool) {
	index, found := slices.BinarySearchFunc(suspects, name, func(s Suspect, name string) int { return strings.Compare(s.Name, name) })
	if !found {
		return Suspect{}, false
	}
	return suspects[index], true
}
