package health

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// GetSuspects returns the suspects, sorted by name. The slice is never modified.
func (d *Detector) GetSuspects() []Suspect { return d.suspects }

// GetTimeout returns the failure timeout for voters, as adapted to the jitter.
func (d *Detector) GetTimeout() time.Duration { return d.voters.timeout }

// GetBackoff returns the time by which recent verdicts have lengthened the detection of a voter's fault.
func (d *Detector) GetBackoff() time.Duration { return d.getBackoff(&d.voters) }

// DescribeEvidence returns the silence and the delaySignals of the member called name, for the log.
func (d *Detector) DescribeEvidence(name string) string {
	m := d.membersByName[name]
	if m == nil || m.report == nil {
		return "no probe"
	}
	text := fmt.Sprintf("silence=%v cpu_cores=%.1f is_transferring=%t", (d.now - m.heardAt).Round(time.Millisecond), m.report.CpuCores, m.report.IsTransferring)
	for index, signal := range delaySignals {
		text += fmt.Sprintf(" %s=%.3g/%.3g", signal.cause, signal.getValue(m), d.getGroup(m).medians[index])
	}
	return text
}

// tally holds the votes on one member. cause is the most frequent one.
type tally struct {
	voteCount, observedCount int
	cause                    Cause
}

// countVotes suspects each member against which a majority of the voters has voted.
// No voter votes against itself, so those voters can also elect a leader without it.
func (d *Detector) countVotes() {
	tallies, causeCounts, majoritySize := map[string]tally{}, map[Suspect]int{}, len(d.voters.members)/2+1
	for _, voter := range d.voters.members {
		if !d.isReportCurrent(voter) {
			continue
		}
		for _, vote := range voter.report.Votes {
			counted, key := tallies[vote.Name], Suspect{Name: vote.Name, Cause: Cause(vote.Cause)}
			counted.voteCount++
			causeCounts[key]++
			if causeCounts[key] > causeCounts[Suspect{Name: vote.Name, Cause: counted.cause}] {
				counted.cause = key.Cause
			}
			if vote.IsObserved {
				counted.observedCount++
			}
			tallies[vote.Name] = counted
		}
	}
	// Different majorities may name more members than there are slots. The current suspects keep theirs.
	usedSlots := map[*group]int{}
	for _, m := range d.members {
		m.isSuspected = m.isSuspected && tallies[m.name].voteCount >= majoritySize
		if m.isSuspected {
			usedSlots[d.getGroup(m)]++
		}
	}
	var suspects []Suspect
	for _, m := range d.members {
		counted, g := tallies[m.name], d.getGroup(m)
		if !m.isSuspected && counted.voteCount >= majoritySize && usedSlots[g] < g.maxSuspectCount {
			m.isSuspected = true
			usedSlots[g]++
		}
		if !m.isSuspected {
			m.hasBeenHealthy = m.hasBeenHealthy || m.report != nil
			continue
		}
		isFailing := counted.observedCount >= majoritySize
		if isFailing && m.hasBeenHealthy { // A member that starts late needs no hold-down.
			d.recordVerdict(m, counted.cause)
		}
		suspects = append(suspects, Suspect{Name: m.name, Cause: counted.cause, IsRecovering: !isFailing})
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
