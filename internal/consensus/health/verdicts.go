package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// GetSuspects returns the suspects, sorted by name. The slice is never modified.
func (d *Detector) GetSuspects() []Suspect { return d.suspects }

// GetTimeout returns the failure timeout for voters, as adapted to the jitter.
func (d *Detector) GetTimeout() time.Duration { return d.voters.timeout }

// GetBackoff returns the time by which recent verdicts have lengthened the detection of a voter's fault.
func (d *Detector) GetBackoff() time.Duration { return d.getBackoff(&d.voters) }

// DescribeEvidence returns the silence and the last report of the member called name, for the log.
func (d *Detector) DescribeEvidence(name string) string {
	m := cmp.Or(d.membersByName[name], d.self)
	return fmt.Sprintf("silence=%dms scheduling=%dms loss_score=%.1f link=%dms replication=%dms sync=%dms apply=%dms cpu_cores=%.1f is_transferring=%t",
		(d.now-m.lastContactAt)/1e6, m.report.GetSchedulingDelay()/1e6, m.report.GetLossScore(), m.report.GetLinkDelay()/1e6, m.report.GetReplicationDelay()/1e6,
		m.report.GetSyncDelay()/1e6, m.report.GetApplyDelay()/1e6, m.report.GetCpuCores(), m.report.GetIsTransferring())
}

// findVerdict returns whether a majority of the voters votes against m. No voter votes against
// itself, so those voters can also elect a leader without m. A cause that most of them name is the median.
func (d *Detector) findVerdict(m *member) (verdict Suspect, found bool) {
	causes, observedCount, majoritySize := make([]Cause, 0, 8), 0, len(d.voters.members)/2+1
	for _, voter := range d.voters.members {
		for _, vote := range voter.report.GetVotes() {
			if vote.Name == m.name && d.isReportCurrent(voter) {
				causes = append(causes, Cause(vote.Cause))
				if vote.IsObserved {
					observedCount++
				}
			}
		}
	}
	if len(causes) < majoritySize {
		return Suspect{}, false
	}
	slices.Sort(causes)
	return Suspect{Name: m.name, Cause: causes[len(causes)/2], IsRecovering: observedCount < majoritySize, IsDisconnected: m.isDisconnected}, true
}

// countVotes updates the suspects. Different majorities may name more members than a group has slots, and the current suspects keep theirs.
func (d *Detector) countVotes() {
	usedSlots := map[*group]int{}
	for _, m := range d.members {
		_, found := d.findVerdict(m)
		m.isSuspected = m.isSuspected && found
		if m.isSuspected {
			usedSlots[m.group]++
		}
	}
	d.suspects = nil
	for _, m := range d.members {
		verdict, found := d.findVerdict(m)
		if !m.isSuspected && found && usedSlots[m.group] < m.group.maxSuspectCount {
			m.isSuspected = true
			usedSlots[m.group]++
		}
		if !m.isSuspected {
			m.hasBeenHealthy = m.hasBeenHealthy || m.report != nil
			continue
		}
		if !verdict.IsRecovering && m.hasBeenHealthy { // A member that starts late needs no hold-down.
			d.recordVerdict(m, verdict.Cause)
		}
		d.suspects = append(d.suspects, verdict)
	}
}

// FindSuspect returns the element of suspects for the member called name.
func FindSuspect(suspects []Suspect, name string) (suspect Suspect, found bool) {
	if index := slices.IndexFunc(suspects, func(s Suspect) bool { return s.Name == name }); index >= 0 {
		return suspects[index], true
	}
	return Suspect{}, false
}
