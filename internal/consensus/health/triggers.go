package health

import (
	"cmp"
	"slices"
	"time"
)

// A voter finds a fault by one of two triggers. A member is unresponsive if its probes, small or
// full-size, are overdue. It is slow if one of delaySignals is an outlier among its peers.
// The cause only names the evidence.
const (
	// outlierFactor is the margin over the peers' median delay, and over their usual jitter.
	outlierFactor = 3
	// maxJitter bounds the adaptation of the timeout, at 220 ms.
	maxJitter = 150 * time.Millisecond
	// usualJitterTimeConstant is the memory for a machine on which stalls recur.
	usualJitterTimeConstant = time.Minute
	// A member that uses more than minBusyCores may be slow from its load.
	minBusyCores = 0.75
	signalCount  = 6
)

// delaySignal is a wait that a change meets at a member.
type delaySignal struct {
	cause Cause
	// The signal is an outlier above limit plus outlierFactor times the peers' median.
	limit float64
	// confirmationTime is the longer the less the fault delays changes.
	confirmationTime time.Duration
	getValue         func(*member) float64
	// isExplained reports whether the member's own load may cause the delay.
	isExplained func(*member) bool
}

// signalHistory is one member's record of a delaySignal. It was no outlier at normalAt, and has been falling since risenAt.
type signalHistory struct {
	peak
	lastValue         float64
	normalAt, risenAt time.Duration
}

// delaySignals is in the order of precedence: a member without a CPU also measures long round trips.
var delaySignals = [signalCount]delaySignal{
	{CauseStarved, float64(6 * time.Millisecond), 100 * time.Millisecond, func(m *member) float64 { return float64(m.report.GetSchedulingDelay()) }, isBusiest},
	// One lossy link of m scores 0. What m does not receive shows only on this member's link to it.
	{CauseLossyLink, 3.5, 0, func(m *member) float64 {
		return float64(max(m.report.GetLossScore(), m.lossScore*1.25) - maxLinkLossScore)
	}, isTransferring},
	{CauseSlowLink, float64(20 * time.Millisecond), 60 * time.Millisecond, func(m *member) float64 { return float64(m.report.GetLinkDelay()) }, isTransferring},
	{CauseSlowApply, float64(100 * time.Millisecond), 100 * time.Millisecond, func(m *member) float64 { return float64(m.report.GetReplicationDelay()) }, isTransferring},
	// A member applies what a majority has synced, without waiting for its own disk.
	// A write has two syncs before feature version 5, and one from then on.
	{CauseSlowDisk, float64(2 * 20 * time.Millisecond), time.Second, func(m *member) float64 { return float64(m.report.GetSyncDelay()) }, nil},
	{CauseSlowApply, float64(50 * time.Millisecond), 250 * time.Millisecond, func(m *member) float64 { return float64(m.report.GetApplyDelay()) }, isExecuting},
}

func isTransferring(m *member) bool { return m.wasLoaded }

// isBusiest tells an overloaded process from a starved one.
func isBusiest(m *member) bool { return m.report.CpuCores > max(minBusyCores, m.group.medianCores) }

// isExecuting tells a state machine that works from one that is blocked. It does not compare with the peers:
// they execute the same transaction, and those that have finished it are busy sending its changes.
func isExecuting(m *member) bool { return m.report.CpuCores > minBusyCores || m.wasLoaded }

// group is the voters or the non-voters. Each has its own limits, so that no number of
// faulty non-voters can keep the voters from replacing their leader.
type group struct {
	// peers set the standard for members.
	members, peers []*member
	// A member is suspected for being slow only while at most maxFaultyCount have a fault.
	maxSuspectCount, maxFaultyCount int
	verdictCount                    decayingCount

	// timeout is FailureTimeout, or more if the peers' jitter requires it.
	timeout, usualJitter time.Duration
	medians              [signalCount]float64
	medianCores          float32
}

// fault is what this voter observes in a member. Its cause is empty for a healthy one.
type fault struct {
	cause                          Cause
	isUnresponsive, beganUnderLoad bool
	// The member has had some fault since startedAt, and this cause since causeStartedAt.
	startedAt, causeStartedAt time.Duration
	// explainedAt is the last time at which the member's own load could explain the fault.
	explainedAt, confirmedAt time.Duration
	// backoff is the group's at startedAt.
	backoff time.Duration
}

func (d *Detector) measureGroups() {
	for _, g := range []*group{&d.voters, &d.nonVoters} {
		for index := range delaySignals {
			g.medians[index] = d.getMedian(g, func(m *member) float64 { return m.signals[index].getValue(d.now) })
		}
		g.medianCores = float32(d.getMedian(g, func(m *member) float64 { return float64(m.report.CpuCores) }))
		jitter := time.Duration(d.getMedian(g, func(m *member) float64 { return m.jitter.getValue(d.now) }))
		g.usualJitter = updateAverage(g.usualJitter, jitter, probeInterval, usualJitterTimeConstant)
		adapted := 2 * (max(jitter, outlierFactor*g.usualJitter) + probeInterval)
		g.timeout = max(d.FailureTimeout, min(adapted, maxJitter+DefaultFailureTimeout+probeInterval).Round(time.Millisecond))
	}
}

// getMedian returns the lower median of getValue over the live peers of g, or over its members if that
// is higher: the non-voters may share a load that voters without agents lack. A faulty minority cannot raise it.
func (d *Detector) getMedian(g *group, getValue func(*member) float64) float64 {
	median := d.computeMedian(g.peers, 1, getValue)
	if len(g.members) < len(g.peers) {
		median = max(median, d.computeMedian(g.members, 2, getValue))
	}
	return median
}

// computeMedian returns 0 if fewer than minCount of members are live.
func (d *Detector) computeMedian(members []*member, minCount int, getValue func(*member) float64) float64 {
	values := make([]float64, 0, 64)
	for _, m := range members {
		if d.isReportCurrent(m) {
			values = append(values, getValue(m))
		}
	}
	if len(values) < minCount {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// reachesMajority reports whether isReached holds for a majority of the voters. It holds for this member.
func (d *Detector) reachesMajority(isReached func(*member) bool) bool {
	reachedCount := 0
	for _, m := range d.voters.members {
		if m == d.self || isReached(m) {
			reachedCount++
		}
	}
	return reachedCount > len(d.voters.members)/2
}

// isSilent allows a member with a longer probe interval to lose as many probes as a voter.
func (d *Detector) isSilent(m *member) bool {
	return m.isDisconnected || d.now-m.lastContactAt > m.group.timeout+2*(m.scaleForThrottling(d.getProbeInterval(m))-probeInterval)
}

// isBulkStalled reports whether the padded probes to or from m are later than the others by the timeout, less margin.
func (d *Detector) isBulkStalled(m *member, margin time.Duration) bool {
	delay := max(m.echoedAt-m.paddedEchoedAt, m.receivedAt-m.paddedReceivedAt)
	return delay > m.scaleForThrottling(paddedProbeRatio*d.getProbeInterval(m)+m.group.timeout+probeInterval-margin)
}

// diagnoseMembers updates the observedFault of every member.
func (d *Detector) diagnoseMembers() {
	// A voter that is cut off from a majority is itself the likelier fault. A black hole
	// on all links appears on each at another time, up to one padded probe apart.
	hasMajority := d.self.isVoter && d.reachesMajority(func(m *member) bool { return !d.isSilent(m) })
	hasBulkMajority := d.reachesMajority(func(m *member) bool { return !d.isSilent(m) && !d.isBulkStalled(m, (paddedProbeRatio+1)*probeInterval) })
	for _, m := range d.members {
		switch signal, h := d.findOutlier(m); {
		case !hasMajority && m.isSuspected && m.observedFault.cause == CauseSilent && d.isSilent(m):
			// After the loss of a site, each stall of a survivor ends the majority. The site has not returned by that.
		case m == d.self || !hasMajority:
			m.observedFault = fault{}
		case d.isSilent(m) && signal.cause == CauseStarved && d.now-m.lastContactAt < connectTimeout && !m.isDisconnected:
			d.recordFault(m, delaySignal{cause: CauseStarved}, signalHistory{}) // A CPU quota stops a process for most of each period.
		case d.isSilent(m):
			d.recordFault(m, delaySignal{cause: CauseSilent}, signalHistory{})
		case hasBulkMajority && d.isBulkStalled(m, 0):
			d.recordFault(m, delaySignal{cause: CauseBulkStalled}, signalHistory{})
		case hasBulkMajority && m.report.GetIsIsolated():
			// This voter may be the only one that m reaches, and its vote is then needed for a majority.
			d.recordFault(m, delaySignal{cause: cmp.Or(signal.cause, CauseSlowLink), confirmationTime: DefaultFailureTimeout}, signalHistory{})
		default:
			d.recordFault(m, signal, h)
		}
	}
}

// findOutlier updates the histories of m. It returns the first signal in which m is an outlier, or zero values.
func (d *Detector) findOutlier(m *member) (first delaySignal, firstHistory signalHistory) {
	for index, signal := range delaySignals {
		h, value := &m.signals[index], signal.getValue(m)
		h.add(d.now, value)
		if value > h.lastValue || value == h.value {
			h.risenAt = d.now
		}
		h.lastValue = value
		if value <= signal.limit+outlierFactor*m.group.medians[index] {
			h.normalAt = d.now
		} else if first.cause == "" {
			first, firstHistory = signal, *h
		}
	}
	return first, firstHistory
}

// recordFault computes when the fault of m is confirmed. signal has no getValue if m is unresponsive. The confirmation begins
// with the outlier, but not while the member's own load explains the fault, because that load would follow a move. That wait is bounded.
func (d *Detector) recordFault(m *member, signal delaySignal, h signalHistory) {
	f, maxDelay := &m.observedFault, 2*d.HoldDown
	if f.cause == "" {
		f.startedAt, f.explainedAt, f.backoff, f.beganUnderLoad = d.now, d.now, d.getBackoff(m.group), m.wasLoaded
	}
	if f.cause != signal.cause {
		f.cause, f.causeStartedAt = signal.cause, d.now
	}
	f.isUnresponsive = signal.getValue == nil
	isExplained := signal.isExplained != nil && signal.isExplained(m)
	if f.isUnresponsive { // No transfer explains a fault that precedes it, or that another member shares.
		isExplained, maxDelay = f.beganUnderLoad && m.wasLoaded && m.group.verdictCount.at < f.startedAt-probeInterval, persistenceTime
	}
	if isExplained {
		f.explainedAt = d.now + probeInterval
	}
	f.confirmedAt = max(h.normalAt, min(f.explainedAt, f.startedAt+maxDelay))
	if signal.confirmationTime > 0 { // What delays probes also delays reports.
		f.confirmedAt += signal.confirmationTime + max(0, m.group.timeout-DefaultFailureTimeout)
	}
	if m.isDisconnected {
		f.confirmedAt, f.backoff = d.now-persistenceTime, 0 // A closed connection needs no confirmation.
	} else if !f.isUnresponsive && h.risenAt < f.confirmedAt {
		f.confirmedAt = max(f.confirmedAt, d.now+1) // An average outlasts a stall that has ended.
	}
}

// isConfirmed reports whether m has a fault that was confirmed at least duration ago.
func (d *Detector) isConfirmed(m *member, duration time.Duration) bool {
	return m.observedFault.cause != "" && d.now-m.observedFault.confirmedAt >= duration
}
