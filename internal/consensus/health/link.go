package health

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const (
	// maxJitterSample is the gap between probes beyond which it is a failure, not jitter.
	maxJitterSample = time.Second
	// maxJitter bounds the adaptation of the timeout.
	maxJitter = 150 * time.Millisecond
	// typicalJitterTimeConstant is the memory of the average of each second's worst jitter.
	typicalJitterTimeConstant = time.Minute
	// baselineTimeConstant is how slowly a longer round trip becomes the link's normal one.
	baselineTimeConstant = time.Hour
	// connectAllowance lets the connection for padded probes follow the one for probes.
	connectAllowance = time.Second

	// A link's loss score rises by 1 for each lost segment and falls by toleratedLossRate
	// for each segment sent: a CUSUM test that tells 10% from 0.5% in about 100 segments.
	toleratedLossRate = 0.035
	// maxBurstLossRate keeps one burst of retransmissions from counting as many losses.
	maxBurstLossRate = 0.15
	maxLinkLossScore = 6
)

// link is what this member measures about its path to another.
type link struct {
	// receivedAt is the time of the last probe. heardAt is the same, moved forward by stalls of this process.
	receivedAt, heardAt time.Duration
	isDisconnected      bool
	paddedTimestamp     uint64
	paddedReceivedAt    time.Duration
	// echoedAt and paddedEchoedAt are when the latest probes that the member has echoed were sent.
	echoedAt, paddedEchoedAt time.Duration
	// baseline is the link's normal round trip: distance is not a fault. It is 0 until measured.
	roundTrip, baseline time.Duration

	jitter peak
	// worstJitter is the maximum since jitterSampledAt.
	typicalJitter, worstJitter, jitterSampledAt time.Duration
	lossScore                                   float32
}

func (d *Detector) measureLink(m *member, probe *schema.HealthProbe) {
	gap := d.now - m.receivedAt
	if m.report == nil || m.isDisconnected || gap > maxJitterSample {
		m.echoedAt, m.paddedEchoedAt, m.paddedReceivedAt = d.now, max(m.paddedEchoedAt, d.now), d.now
	} else {
		m.addJitter(d.now, min(gap-d.getProbeInterval(m), maxJitter))
	}
	if m.report == nil {
		// Until the jitter has been observed, it is assumed to be high.
		m.jitter.add(d.now, maxJitter)
		m.paddedEchoedAt, m.paddedReceivedAt = d.now+connectAllowance, d.now+connectAllowance
	}
	m.receivedAt, m.heardAt, m.isDisconnected = d.now, d.now, false

	if sentAt, isValid := d.decodeTime(probe.EchoedTimestamp); isValid {
		m.echoedAt, m.roundTrip = max(m.echoedAt, sentAt), max(1, d.now-sentAt-time.Duration(probe.EchoDelay))
		if m.baseline == 0 || m.roundTrip < m.baseline {
			m.baseline = m.roundTrip
		}
		m.baseline = updateAverage(m.baseline, m.roundTrip, min(gap, probeInterval), baselineTimeConstant)
	}
	if sentAt, isValid := d.decodeTime(probe.EchoedPaddedTimestamp); isValid {
		m.paddedEchoedAt = max(m.paddedEchoedAt, sentAt)
	}
}

func (l *link) addJitter(now, sample time.Duration) {
	l.jitter.add(now, sample)
	l.worstJitter = max(l.worstJitter, sample)
	if now-l.jitterSampledAt >= time.Second {
		l.typicalJitter = updateAverage(l.typicalJitter, l.worstJitter, time.Second, typicalJitterTimeConstant)
		l.worstJitter, l.jitterSampledAt = 0, now
	}
}

// getJitter follows both a burst of delays and a machine on which they recur.
func (l *link) getJitter(now time.Duration) time.Duration {
	return min(max(l.jitter.getValue(now), 2*l.typicalJitter), maxJitter)
}

// excuseStall keeps a stall of this process from making the member appear silent or slow.
func (l *link) excuseStall(now, duration time.Duration) {
	for _, at := range []*time.Duration{&l.heardAt, &l.echoedAt, &l.paddedEchoedAt, &l.paddedReceivedAt} {
		*at = max(*at, min(*at+duration, now))
	}
}

// isLinkLoaded reports whether large entries or a checkpoint may delay or displace the packets to m.
func (d *Detector) isLinkLoaded(m *member) bool {
	return m.report.GetIsTransferring() || d.self.report.IsTransferring
}

func (l *link) countLosses(counts SegmentCounts, isLoaded bool) {
	if isLoaded {
		l.lossScore = 0
		return
	}
	sent := float32(counts.Sent)
	l.lossScore = min(max(l.lossScore+min(float32(counts.Lost), 1+maxBurstLossRate*sent)-toleratedLossRate*sent, 0), maxLinkLossScore)
}

// getLinkDelay returns by how much the round trip to m exceeds its baseline. An
// overdue echo counts at once, which covers a member that sends but does not receive.
func (d *Detector) getLinkDelay(m *member) time.Duration {
	return max(0, max(m.roundTrip, d.now-m.echoedAt-2*d.getProbeInterval(m))-m.baseline)
}

// getPaddedDelay returns by how much the padded probes to or from m are later than the others.
func (d *Detector) getPaddedDelay(m *member) time.Duration {
	delay := max(m.echoedAt-m.paddedEchoedAt, m.receivedAt-m.paddedReceivedAt)
	return delay - paddedProbeRatio*d.getProbeInterval(m)
}

// getSilence returns the time since m was heard, as if it were probed as often as a voter.
func (d *Detector) getSilence(m *member) time.Duration {
	return d.now - m.heardAt - 2*(d.getProbeInterval(m)-probeInterval)
}

// isLongSilent reports whether the last report of m is too old to count.
func (d *Detector) isLongSilent(m *member) bool {
	return m != d.self && (m.isDisconnected || d.now-m.heardAt > maxJitterSample)
}
