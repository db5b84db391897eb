package health

import "time"

const (
	// The timeout is at least jitterFactor times the cluster's jitter, plus two probe intervals.
	jitterFactor = 2
	// maxAdaptedTimeout outlasts a stall of maxJitter.
	maxAdaptedTimeout = 220 * time.Millisecond

	// A delay is a symptom if it exceeds its limit plus outlierFactor times the other voters' recent median.
	outlierFactor      = 3
	maxSyncDelay       = 20 * time.Millisecond
	maxApplyDelay      = 50 * time.Millisecond
	maxSchedulingDelay = 6 * time.Millisecond
	maxLinkDelay       = 20 * time.Millisecond
	// maxLossScore is out of reach for one link, and for a uniform loss of 0.5%.
	maxLossScore = 7.5

	// A member that uses busyFactor times the others' CPU time, and at least
	// minBusyCores, is slow from its load, which would follow it to a successor.
	busyFactor   = 1.25
	minBusyCores = 0.75
)

// getConfirmationTime returns how long a symptom must last to become an opinion.
// A slow disk can wait, because a member applies what a majority has synced.
func getConfirmationTime(cause Cause) time.Duration {
	switch cause {
	case CauseSlowDisk:
		return time.Second
	case CauseSlowApply:
		return 250 * time.Millisecond
	case CauseStarved:
		return 100 * time.Millisecond
	case CauseSlowLink:
		return 60 * time.Millisecond
	default:
		return 0
	}
}

// diagnoseMembers adapts the timeout and updates this voter's view of every member.
func (d *Detector) diagnoseMembers() {
	jitter := getMedian(d, d.self, func(m *member) time.Duration { return m.getJitter(d.now) })
	d.timeout = max(d.FailureTimeout, min(jitterFactor*jitter+2*probeInterval, maxAdaptedTimeout).Round(time.Millisecond))

	// A voter that is cut off from a majority is itself the likelier fault.
	reachedCount, paddedReachedCount := 0, 0
	for _, m := range d.members {
		if m.isVoter && (m == d.self || !d.isSilent(m)) {
			reachedCount++
			if m == d.self || !d.isBulkStalled(m, paddedProbeRatio*probeInterval+probeInterval) {
				paddedReachedCount++
			}
		}
	}
	for _, m := range d.members {
		var symptom Cause
		switch {
		case m == d.self || m.report == nil || !d.self.isVoter || reachedCount < d.getMajoritySize():
		case d.isSilent(m):
			symptom = CauseSilent
		case paddedReachedCount >= d.getMajoritySize() && d.isBulkStalled(m, 0):
			symptom = CauseBulkStalled
		default:
			symptom = d.diagnoseDegradation(m)
		}
		if m.symptom == "" {
			m.symptomSince = d.now
		}
		if m.symptom != symptom {
			m.symptom, m.causeSince = symptom, d.now
		}
	}
}

// isSilent is false for a member without probes, which may well be up.
func (d *Detector) isSilent(m *member) bool {
	timeout := d.timeout
	if d.isLinkLoaded(m) {
		timeout = max(timeout, maxAdaptedTimeout) // Copying a large entry may stall a process.
	}
	return m.report != nil && (m.isDisconnected || d.getSilence(m) > timeout)
}

// isBulkStalled reports whether the padded probes of m are overdue, or will be within margin.
// A stall of all links appears on each at a slightly different time.
func (d *Detector) isBulkStalled(m *member, margin time.Duration) bool {
	limit := d.timeout + probeInterval - margin
	if d.isLinkLoaded(m) {
		limit += time.Second // A full link loses packets, and retransmits them late.
	}
	return m.report != nil && d.getPaddedDelay(m) > limit
}

// diagnoseDegradation compares m with the other voters, so that a condition that they share is no symptom.
func (d *Detector) diagnoseDegradation(m *member) Cause {
	report, own := m.report, d.self.report
	isOutlier := func(delay int64, limit time.Duration, getPeak func(*member) peak) bool {
		return time.Duration(delay) > limit &&
			time.Duration(delay) > limit+outlierFactor*getMedian(d, m, func(other *member) time.Duration { return getPeak(other).getValue(d.now) })
	}
	isBusy := report.CpuCores > minBusyCores && report.CpuCores > busyFactor*getMedian(d, m, func(other *member) float32 { return other.report.CpuCores })
	switch {
	case d.isLossy(m):
		return CauseLossyLink
	case !isBusy && isOutlier(report.SchedulingDelay, maxSchedulingDelay, func(other *member) peak { return other.peaks.scheduling }):
		return CauseStarved
	// A member with one fast link is behind a slow link between sites, which a move would not avoid.
	case !isBusy && !d.isLinkLoaded(m) && min(d.getLinkDelay(m), time.Duration(report.LinkDelay)) > maxLinkDelay+outlierFactor*time.Duration(own.LinkDelay):
		return CauseSlowLink
	case isOutlier(report.SyncDelay, maxSyncDelay, func(other *member) peak { return other.peaks.sync }):
		return CauseSlowDisk
	case !isBusy && isOutlier(report.ApplyDelay, maxApplyDelay, func(other *member) peak { return other.peaks.apply }):
		return CauseSlowApply
	}
	return ""
}

// isLossy reports whether m loses much of what it sends, or of what this voter sends to it.
func (d *Detector) isLossy(m *member) bool {
	if m.report.LossScore >= maxLossScore {
		return m.report.LossScore > outlierFactor*getMedian(d, m, func(other *member) float32 { return other.report.LossScore })
	}
	return m.lossScore >= maxLossScorePerLink && d.self.report.LossScore < maxLossScorePerLink+2
}
