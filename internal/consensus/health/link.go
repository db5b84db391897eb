package health

import (
	"math"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// connectTimeout is the time in which a live member connects. A longer gap between probes is an outage, not jitter.
	connectTimeout = time.Second
	// averageTimeConstant is that of the moving averages in a probe.
	averageTimeConstant = 100 * time.Millisecond
	// baselineTimeConstant is how slowly a longer round trip becomes the link's normal one.
	baselineTimeConstant = time.Hour
	// maxSchedulingSample keeps one stall, however long, from looking like starvation.
	maxSchedulingSample = 25 * time.Millisecond
	// maxUsableSyncDelay is the age of an unfinished write at which a voter no longer counts towards a commit.
	maxUsableSyncDelay = time.Second

	// A link's loss score rises by 1 for each lost segment and falls by toleratedLossRate
	// for each segment sent: a CUSUM test that tells 10% from 0.5% in about 100 segments.
	toleratedLossRate = 0.035
	// maxLinkLossScore is the most that one link adds to a member's score.
	maxLinkLossScore = 4
	// maxLossScoreStep is the most that one sample adds to a link's or a member's score. A queue
	// that overflows drops many segments at once, and only losses that continue are a fault.
	maxLossScoreStep = 1.5
)

// link is what this member measures about its path to another.
type link struct {
	// receivedAt is the time of the last probe. lastContactAt is the same, moved forward by stalls of this process.
	receivedAt, lastContactAt time.Duration
	isDisconnected            bool
	paddedTimestamp           uint64
	paddedReceivedAt          time.Duration
	// echoedAt and paddedEchoedAt are when the latest probes that the member has echoed were sent.
	echoedAt, paddedEchoedAt time.Duration
	// paddedAnsweredAt is when the latest new echo of a padded probe arrived.
	paddedAnsweredAt time.Duration
	// baseline is the link's normal round trip: distance is not a fault. It is 0 until measured.
	roundTrip, baseline time.Duration
	distance            recentMinimum
	jitter              peak
	// shortJitter is a decaying maximum of the lateness up to maxShortJitter. stalledShare is the share of the time in longer gaps.
	shortJitter  time.Duration
	stalledShare float32
	// A probe that arrives before mayThrottleUntil may be followed by a throttled interval.
	mayThrottleUntil time.Duration
	// This member throttles its own probes before throttledUntil.
	throttledUntil time.Duration

	lossScore float32
	// stalledAt is the last time at which either end had stalled.
	stalledAt time.Duration
	// wasLoaded is set if a transfer of either end could delay or displace packets at the last tick.
	wasLoaded bool
}

// peak is a maximum that halves every second.
type peak struct {
	value float64
	at    time.Duration
}

func (p peak) getValue(now time.Duration) float64 { return p.value * math.Exp2((p.at - now).Seconds()) }

func (p *peak) add(now time.Duration, sample float64) { *p = peak{max(p.getValue(now), sample), now} }

// updateAverage returns an exponential moving average after sample has held for elapsed.
func updateAverage[T ~int64 | ~float32](average, sample T, elapsed, timeConstant time.Duration) T {
	return average + T(float64(sample-average)*-math.Expm1(-float64(elapsed)/float64(timeConstant)))
}

// measureSelf updates this member's own report.
func (d *Detector) measureSelf(progress Progress) {
	report, elapsed, lateness, cpuTime := d.self.report, max(1, d.now-d.tickedAt), d.now-d.nextTickAt, d.Host.GetCPUTime()
	report.SyncDelay = updateAverage(report.SyncDelay, int64(max(0, progress.SyncDelay)), elapsed, averageTimeConstant)
	report.ApplyDelay = updateAverage(report.ApplyDelay, int64(progress.ApplyDelay), elapsed, averageTimeConstant)
	report.SchedulingDelay = updateAverage(report.SchedulingDelay, int64(min(lateness, maxSchedulingSample)),
		min(elapsed, probeInterval+maxSchedulingSample), averageTimeConstant)
	report.CpuCores = updateAverage(report.CpuCores, float32(cpuTime-d.cpuTime)/float32(elapsed), elapsed, averageTimeConstant)
	d.cpuTime, d.canVote, report.IsTransferring, report.IsOverloaded = cpuTime, progress.CanVote, progress.IsTransferring, progress.IsOverloaded
	d.compareDisks(progress.SyncDurations[:])

	maxLossScore := report.LossScore
	if d.hasNewLoss {
		maxLossScore += maxLossScoreStep
	}
	report.ReplicationDelay, report.LinkDelay, report.LossScore, d.hasNewLoss = int64(progress.ReplicationDelay), -1, 0, false
	for _, m := range d.members {
		if lateness > probeInterval {
			m.subtractLocalStall(d.now, lateness)
		}
		isLoaded := m.report.GetIsTransferring() || report.IsTransferring
		if m.wasLoaded && !isLoaded {
			m.lossScore = 0 // The transfer caused those losses.
		}
		m.wasLoaded = isLoaded
		if !m.isVoter || m == d.self || m.report == nil {
			continue
		}
		// The best link counts. A member with one fast link is behind a slow link between sites, which a move would not avoid.
		if delay := int64(d.getLinkDelay(m)); report.LinkDelay < 0 || delay < report.LinkDelay {
			report.LinkDelay = delay
		}
		if !m.isSuspected {
			report.LossScore = min(report.LossScore+min(m.lossScore, maxLinkLossScore), maxLossScore)
		}
	}
	report.IsIsolated = !d.reachesMajority(d.isReached)
}

// subtractLocalStall keeps a stall of this process from making the member appear silent or slow.
func (l *link) subtractLocalStall(now, duration time.Duration) {
	for _, at := range []*time.Duration{&l.lastContactAt, &l.echoedAt, &l.paddedEchoedAt, &l.paddedReceivedAt, &l.paddedAnsweredAt} {
		*at = max(*at, min(*at+duration, now))
	}
	l.stalledAt = now
}

func (d *Detector) measureLink(m *member, probe *schema.HealthProbe) {
	gap := d.now - m.receivedAt
	switch {
	case m.report == nil:
		// The padded probes have a connection of their own. Until the jitter has been observed, it is assumed to be high.
		m.echoedAt, m.paddedEchoedAt, m.paddedReceivedAt, m.paddedAnsweredAt = d.now, d.now+connectTimeout, d.now+connectTimeout, d.now+connectTimeout
		m.jitter.add(d.now, float64(maxJitter))
		m.shortJitter, m.stalledShare = maxShortJitter, 1
	case m.isDisconnected || gap > connectTimeout:
		m.echoedAt, m.paddedEchoedAt, m.paddedReceivedAt = d.now, max(m.paddedEchoedAt, d.now), d.now
	default:
		m.jitter.add(d.now, float64(min(gap-d.getProbeInterval(m), maxJitter)))
		m.recordLateness(gap)
	}
	m.receivedAt, m.lastContactAt, m.isDisconnected = d.now, d.now, false

	if sentAt, isValid := d.decodeTime(probe.EchoedTimestamp); isValid {
		m.echoedAt, m.roundTrip = max(m.echoedAt, sentAt), max(1, d.now-sentAt-time.Duration(probe.EchoDelay))
		m.distance.add(d.now, m.roundTrip)
		if m.baseline == 0 || m.roundTrip < m.baseline {
			m.baseline = m.roundTrip
		}
		m.baseline = updateAverage(m.baseline, m.roundTrip, min(gap, probeInterval), baselineTimeConstant)
		// The member throttles by its own round trip, half of which has delayed this probe or the echoed one.
		// The allowance lasts until the member has measured a short one and has sent a padded probe.
		if interval := d.getProbeInterval(m); d.now-sentAt-m.baseline > max(throttlingDelay/2, 2*interval) {
			m.mayThrottleUntil = d.now + throttlingDuration + 2*paddedProbeRatio*throttlingFactor*interval
		}
	}
	if sentAt, isValid := d.decodeTime(probe.EchoedPaddedTimestamp); isValid {
		if probe.EchoedPaddedTimestamp != m.report.GetEchoedPaddedTimestamp() {
			m.paddedAnsweredAt = max(m.paddedAnsweredAt, d.now)
		}
		m.paddedEchoedAt = max(m.paddedEchoedAt, sentAt)
	}
}

// scaleForThrottling multiplies duration by throttlingFactor if the member may be throttling its probes.
func (l *link) scaleForThrottling(duration time.Duration) time.Duration {
	if l.receivedAt < l.mayThrottleUntil {
		return throttlingFactor * duration
	}
	return duration
}

// countLosses ignores the retransmissions during and just after a stall of either host. A stalled
// kernel acknowledges nothing and its queues overflow, so every connection retransmits on a good link.
func (d *Detector) countLosses(m *member, counts SegmentCounts) {
	interval := d.getProbeInterval(m)
	if d.now-m.receivedAt > interval+probeInterval {
		m.stalledAt = d.now
	}
	if d.now-m.stalledAt > paddedProbeRatio*interval {
		step := min(float32(counts.Lost)-toleratedLossRate*float32(counts.Sent), maxLossScoreStep)
		m.lossScore, d.hasNewLoss = min(max(m.lossScore+step, 0), 2*maxLinkLossScore), d.hasNewLoss || m.isVoter && step > 0
	}
}

// getLinkDelay returns by how much the round trip to m exceeds its baseline. An
// overdue echo counts at once, which covers a member that sends but does not receive.
func (d *Detector) getLinkDelay(m *member) time.Duration {
	return max(0, max(m.roundTrip, d.now-m.echoedAt-2*m.scaleForThrottling(d.getProbeInterval(m)))-m.baseline)
}

// isReached reports whether full-size probes pass to and from m, however long their round trip is.
func (d *Detector) isReached(m *member) bool {
	age := d.now - min(m.paddedAnsweredAt, m.paddedReceivedAt)
	return !d.isSilent(m) && (m.report == nil || age <= m.scaleForThrottling(m.group.timeout+(paddedProbeRatio+1)*d.getProbeInterval(m)))
}

// isReportCurrent is false for old probes, which a member reads after a pause or behind a delayed link.
func (d *Detector) isReportCurrent(m *member) bool {
	return m == d.self || (m.report != nil && !m.isDisconnected && d.now-m.lastContactAt < connectTimeout && m.roundTrip-m.baseline < connectTimeout/2)
}

// GetRoundTrips returns the latest round trip to each member that answers probes.
func (d *Detector) GetRoundTrips() map[string]time.Duration {
	roundTrips := map[string]time.Duration{}
	for _, m := range d.members {
		if m.roundTrip > 0 && d.now-m.lastContactAt < connectTimeout {
			roundTrips[m.name] = m.roundTrip
		}
	}
	return roundTrips
}

// ListUnreachableVoters returns the other voters with which this member could not commit
// full-size entries now. Unlike a verdict, it describes single links, needs no majority, and
// has no exemptions or limits: only a recent exchange of padded probes counts as proof.
func (d *Detector) ListUnreachableVoters() (names []string) {
	for _, m := range d.voters.members {
		sentAt, isEchoed := d.decodeTime(m.report.GetEchoedPaddedTimestamp())
		// A leader steps down after MaxFailureTimeout without a majority.
		maxAge := MaxFailureTimeout + m.baseline + paddedProbeRatio*d.getProbeInterval(m)
		isReached := isEchoed && m.paddedTimestamp != 0 && d.now-min(sentAt, m.paddedReceivedAt) <= maxAge && !m.isDisconnected
		if m != d.self && (!isReached || time.Duration(m.report.SyncDelay) >= maxUsableSyncDelay) {
			names = append(names, m.name)
		}
	}
	return names
}
