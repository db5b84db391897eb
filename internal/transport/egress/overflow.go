package egress

import "time"

const (
	// An overflow takes minOverflowReportCount acknowledgements with a loss, and half as many with a long round trip, within maxOverflowSampleAge.
	minOverflowReportCount = 6
	maxOverflowSampleAge   = 200 * time.Millisecond
	// minSuspectedReportCount of each make an overflow likely.
	minSuspectedReportCount = 2
	// maxOverflowLostCount keeps one agent, whose socket buffer may have overflowed, from deciding the ratio.
	maxOverflowLostCount = 8
)

// overflowSample sums the acknowledgements since one that reported a loss.
type overflowSample struct {
	start                                    time.Time
	roundTripCount, queuedCount              int
	lossReportCount, coveredCount, lostCount int
}

// DetectOverflow takes an acknowledgement that covers coveredCount further packets, of which lostCount were lost, and roundTrip unless that is 0.
// If most packets meet a queue that drops a quarter of them, the link is overloaded at once, and the rate starts from its floor. An adjustment
// would wait for more samples than such a link returns, while the agents' reactions to their losses fill it. See journal/packet-budget.md.
func (l *PacketLimiter) DetectOverflow(now time.Time, roundTrip time.Duration, coveredCount, lostCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s := &l.overflow
	if now.Sub(s.start) > maxOverflowSampleAge {
		if lostCount == 0 {
			return
		}
		*s = overflowSample{start: now}
	}
	if roundTrip != 0 {
		s.roundTripCount++
	}
	if roundTrip-l.minRoundTrip > 2*maxQueueingDelay && l.minRoundTrip != 0 {
		s.queuedCount++
	}
	counted := min(lostCount, maxOverflowLostCount)
	s.lossReportCount, s.coveredCount, s.lostCount = s.lossReportCount+min(lostCount, 1), s.coveredCount+coveredCount-lostCount+counted, s.lostCount+counted
	if min(s.queuedCount, s.lossReportCount) >= minSuspectedReportCount {
		l.lastOverflowSign = now
	}
	hasQueue := 2*s.queuedCount >= max(s.roundTripCount, minOverflowReportCount)
	if !l.isOverloaded && hasQueue && s.lossReportCount >= minOverflowReportCount && float64(s.lostCount) > maxRandomLoss*float64(s.coveredCount) {
		l.beginOverload(now)
		l.recordCongestion(now)
		l.packetRate, l.lastHalving, l.congestedCount = l.getFloorRate(), now, 1
		l.beginInterval(now)
	}
}

// MayOverflow reports whether recent losses have met a queue. An unanswered datagram then says nothing about its path.
func (l *PacketLimiter) MayOverflow(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return now.Sub(l.lastOverflowSign) < maxOverflowSampleAge
}
