package egress

import (
	"slices"
	"sync"
	"time"
)

const (
	// An adjustment needs this much time and this many round-trip samples.
	adjustmentInterval = 25 * time.Millisecond
	minSampleCount     = 24
	// maxQueueingDelay applies to the second percentile of the round trips: a standing
	// queue delays all of them, and a slow agent or a burst does not.
	maxQueueingDelay = 4 * time.Millisecond
	// A lower rate makes changes wait here instead, so 1/queueTimeDivisor of that wait is tolerated in addition.
	queueTimeDivisor = 16
	// baseDrift lets the base round trip follow a path that has become longer.
	baseDrift = 2 * time.Microsecond
	// maxExcessLoss is the loss ratio, above the baseline, that counts as congestion.
	maxExcessLoss = 0.03
	// meanWeight is that of one interval in the mean loss ratio and the mean delay.
	meanWeight     = 1.0 / 64
	minPacketCount = 200

	// The peak rate is left after onsetCount congested intervals in a row, since a stall of this host causes one or two.
	onsetCount = 4
	// A queue that shrinks by minDrain in an interval needs no further decrease.
	minDrain     = time.Millisecond
	rateDecrease = 0.9
	rateIncrease = 1.02
	// The rate is between one packet per session in MaxQueueTime, and one in minQueueTime.
	// An agent takes a master for silent after 100 ms.
	minQueueTime = 14 * time.Millisecond
	MaxQueueTime = 80 * time.Millisecond
	// minPeakRate is one system call per millisecond.
	minPeakRate = 64_000
	// minPacketRate applies to few sessions. It is about 1 Mbit/s.
	minPacketRate = 400
	// floorAdjustmentCount is the number of adjustments for which the lowest rate is tried.
	floorAdjustmentCount = 3

	// After minLossCount losses with gaps of at most lossyDuration, the network counts as lossy for lossyDuration.
	minLossCount  = 3
	lossyDuration = 10 * time.Second
)

// PacketLimiter limits the packets per second of the deltas to all agents. It lowers the rate while nearly all
// round trips show a queue, or many packets are lost. A signal that persists at the lowest rate is not caused by
// the deltas, and becomes the new baseline. It reads no clock. The zero value is ready for use.
type PacketLimiter struct {
	mutex sync.Mutex
	// packetRate is 0 at the peak rate.
	packetRate   float64
	sessionCount int
	// congestedCount counts the congested intervals in a row, and floorCount those at the lowest rate since the rate was last twice that.
	congestedCount, floorCount int

	baseRoundTrip, lastRoundTrip time.Duration
	// floorLoss and floorDelay are what the lowest rate did not end. They are tolerated for as long as the means show them.
	floorLoss, meanLoss   float64
	floorDelay, meanDelay time.Duration
	// The observations since intervalStart.
	intervalStart        time.Time
	roundTrips           []time.Duration
	sentCount, lostCount int
	bulkDelay            time.Duration

	recentLossCount int
	lastLoss        time.Time
	// hasQueue means that most round trips of the last interval were as long as behind bulk transfers.
	hasQueue bool
}

// SetLoad sets the number of sessions, and the queue of bulk transfers, for which deltas do not slow down.
func (l *PacketLimiter) SetLoad(sessionCount int, bulkDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sessionCount, l.bulkDelay = sessionCount, max(l.bulkDelay, bulkDelay)
}

// AddSent records packetCount packets, and returns the current limit and whether datagrams should repeat earlier messages.
// They should while packets are lost, unless the link is full: redundancy would then cause the loss that it repairs.
func (l *PacketLimiter) AddSent(now time.Time, packetCount int) (packetRate float64, isRedundant bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sentCount += packetCount
	isLossy := l.recentLossCount >= minLossCount && now.Sub(l.lastLoss) < lossyDuration
	return l.getRate(), isLossy && !l.hasQueue && l.getRate() > l.getPeakRate()/2
}

func (l *PacketLimiter) getPeakRate() float64 {
	return max(minPeakRate, float64(l.sessionCount)/minQueueTime.Seconds())
}

func (l *PacketLimiter) getFloorRate() float64 {
	return max(minPacketRate, float64(l.sessionCount)/MaxQueueTime.Seconds())
}

func (l *PacketLimiter) getRate() float64 {
	if l.packetRate == 0 {
		return l.getPeakRate()
	}
	return max(l.packetRate, l.getFloorRate())
}

// GetSlowdown returns the ratio of the peak rate to the current limit.
func (l *PacketLimiter) GetSlowdown() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(1, l.getPeakRate()/l.getRate())
}

// AddFeedback records lostCount losses, and roundTrip unless it is 0.
func (l *PacketLimiter) AddFeedback(now time.Time, roundTrip time.Duration, lostCount int) {
	// maxLostCount keeps one agent, whose socket buffer may have overflowed, from slowing the others.
	const maxLostCount = 2
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if lostCount > 0 {
		if now.Sub(l.lastLoss) > lossyDuration {
			l.recentLossCount = 0
		}
		l.recentLossCount, l.lastLoss, l.lostCount = l.recentLossCount+1, now, l.lostCount+min(lostCount, maxLostCount)
	}
	if roundTrip == 0 {
		return
	}
	l.roundTrips = append(l.roundTrips, roundTrip)
	if len(l.roundTrips) >= minSampleCount && now.Sub(l.intervalStart) >= adjustmentInterval {
		l.adjustRate(now.Sub(l.intervalStart))
		l.intervalStart, l.roundTrips, l.sentCount, l.lostCount, l.bulkDelay = now, l.roundTrips[:0], 0, 0, 0
	}
}

func (l *PacketLimiter) adjustRate(elapsed time.Duration) {
	slices.Sort(l.roundTrips)
	roundTrip, loss := l.roundTrips[len(l.roundTrips)/50], float64(l.lostCount)/float64(max(l.sentCount, minPacketCount))
	if l.baseRoundTrip == 0 {
		l.baseRoundTrip = roundTrip
	}
	isDraining := l.lastRoundTrip-roundTrip >= minDrain
	l.baseRoundTrip, l.lastRoundTrip = min(l.baseRoundTrip+baseDrift, roundTrip), roundTrip
	l.meanLoss += meanWeight * (loss - l.meanLoss)
	delay := roundTrip - l.baseRoundTrip
	l.hasQueue = l.roundTrips[len(l.roundTrips)/2]-l.baseRoundTrip > targetDelay
	l.meanDelay += time.Duration(meanWeight * float64(delay-l.meanDelay))
	rate, floor := l.getRate(), l.getFloorRate()
	sentRate := float64(l.sentCount) / elapsed.Seconds()
	toleratedDelay := maxQueueingDelay + l.bulkDelay + time.Duration(float64(l.sessionCount)/rate*float64(time.Second))/queueTimeDivisor
	l.congestedCount++
	switch {
	case delay <= 2*min(l.floorDelay, l.meanDelay)+toleratedDelay && loss <= 2*min(l.floorLoss, l.meanLoss)+maxExcessLoss:
		l.packetRate, l.congestedCount = rate*rateIncrease, 0
		if rate > 2*floor {
			l.floorCount = 0
		}
	case isDraining, l.packetRate == 0 && l.congestedCount < onsetCount:
	case sentRate < floor/2: // An idle controller causes no congestion.
	case rate > floor:
		l.packetRate = max(floor, min(rate, max(sentRate, min(rate/2, 2*sentRate)))*rateDecrease)
	case l.floorCount < floorAdjustmentCount:
		l.floorCount++
	default:
		l.baseRoundTrip, l.floorLoss, l.meanLoss, l.floorDelay, l.meanDelay = roundTrip, loss, loss, delay, delay
		l.packetRate, l.congestedCount, l.floorCount = 0, 0, 0
	}
	if l.packetRate >= l.getPeakRate() {
		l.packetRate = 0
	}
}
