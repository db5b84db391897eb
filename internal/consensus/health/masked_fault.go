package health

import "time"

// maskedFaultDuration outlasts the confirmation of every signal, so a verdict that is possible comes first.
const maskedFaultDuration = 2 * time.Second

// FindMaskedFault returns why this voter is slow by its own measurements, while the faults of other voters rule out a verdict
// on it: they take the slots, and a voter behind a cut link sends it no vote. It returns "" otherwise, or if its load explains the delay.
func (d *Detector) FindMaskedFault() Cause {
	faultyCount := 0
	for _, m := range d.voters.members {
		if m != d.self && (m.isSuspected || m.observedFault.cause != "") {
			faultyCount++
		}
	}
	if !d.self.isVoter || faultyCount < max(1, d.voters.maxFaultyCount) {
		return ""
	}
	for index, signal := range delaySignals {
		if d.now-d.self.signals[index].normalAt >= maskedFaultDuration && (signal.isExplained == nil || !signal.isExplained(d.self)) {
			return signal.cause
		}
	}
	return ""
}

// IsHealthy reports whether this voter observes no fault in the member called name, and no verdict is against it.
func (d *Detector) IsHealthy(name string) bool {
	m := d.membersByName[name]
	return m != nil && d.isReportCurrent(m) && !m.isSuspected && m.observedFault.cause == ""
}
