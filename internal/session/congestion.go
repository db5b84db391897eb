package session

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Thousands of sessions that each have one packet in flight do not back off
// together, so the controller limits their sum. It lowers the packet rate while
// nearly all round trips show a queue, or many packets are lost. A signal that
// persists at the lowest rate is not caused by this controller, and becomes the
// new baseline. See journal/datagrams.md.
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
	// minPeakRate is the packet rate without congestion. It spreads the burst of one change.
	minPeakRate = 56_000
	// The rate is between one packet per session and maxQueueTime, and one per minQueueTime.
	// maxQueueTime keeps a stall of 150 ms within the master timeout of agents with frequent heartbeats.
	minQueueTime = 20 * time.Millisecond
	maxQueueTime = 80 * time.Millisecond
	// minPacketRate applies to few sessions, which cannot congest a link.
	minPacketRate = 2_000
	// floorAdjustmentCount is the number of adjustments for which the lowest rate is tried.
	floorAdjustmentCount = 3

	// After minLossCount losses with gaps of at most lossyDuration, the network counts as lossy for lossyDuration.
	minLossCount  = 3
	lossyDuration = 10 * time.Second

	// sampleInterval is the mean time between two round-trip samples of a session on TCP.
	// TCP's own estimate is of no use, because it includes delayed acknowledgements.
	sampleInterval = time.Second
)

// congestionControl limits the packets per second to all agents. The zero value is ready for use.
type congestionControl struct {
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

	recentLossCount int
	lastLoss        time.Time
}

// addSent records packetCount packets, and returns the current limit and whether packets are being lost.
func (c *congestionControl) addSent(now time.Time, packetCount, sessionCount int) (packetRate float64, isLossy bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sentCount, c.sessionCount = c.sentCount+packetCount, sessionCount
	return c.getRate(), c.recentLossCount >= minLossCount && now.Sub(c.lastLoss) < lossyDuration
}

func (c *congestionControl) getPeakRate() float64 {
	return max(minPeakRate, float64(c.sessionCount)/minQueueTime.Seconds())
}

func (c *congestionControl) getFloorRate() float64 {
	return max(minPacketRate, float64(c.sessionCount)/maxQueueTime.Seconds())
}

func (c *congestionControl) getRate() float64 {
	if c.packetRate == 0 {
		return c.getPeakRate()
	}
	return max(c.packetRate, c.getFloorRate())
}

// getSlowdown returns the ratio of the peak rate to the current limit.
func (c *congestionControl) getSlowdown() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(1, c.getPeakRate()/c.getRate())
}

// addFeedback records lostCount losses, and roundTrip unless it is 0.
func (c *congestionControl) addFeedback(now time.Time, roundTrip time.Duration, lostCount int) {
	// maxLostCount keeps one agent, whose socket buffer may have overflowed, from slowing the others.
	const maxLostCount = 2
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if lostCount > 0 {
		if now.Sub(c.lastLoss) > lossyDuration {
			c.recentLossCount = 0
		}
		c.recentLossCount, c.lastLoss, c.lostCount = c.recentLossCount+1, now, c.lostCount+min(lostCount, maxLostCount)
	}
	if roundTrip == 0 {
		return
	}
	if c.roundTrips = append(c.roundTrips, roundTrip); len(c.roundTrips) >= minSampleCount && now.Sub(c.intervalStart) >= adjustmentInterval {
		c.adjustRate(now.Sub(c.intervalStart))
		c.intervalStart, c.roundTrips, c.sentCount, c.lostCount = now, c.roundTrips[:0], 0, 0
	}
}

func (c *congestionControl) adjustRate(elapsed time.Duration) {
	slices.Sort(c.roundTrips)
	roundTrip, loss := c.roundTrips[len(c.roundTrips)/50], float64(c.lostCount)/float64(max(c.sentCount, minPacketCount))
	if c.baseRoundTrip == 0 {
		c.baseRoundTrip = roundTrip
	}
	isDraining := c.lastRoundTrip-roundTrip >= minDrain
	c.baseRoundTrip, c.lastRoundTrip = min(c.baseRoundTrip+baseDrift, roundTrip), roundTrip
	c.meanLoss += meanWeight * (loss - c.meanLoss)
	delay := roundTrip - c.baseRoundTrip
	c.meanDelay += time.Duration(meanWeight * float64(delay-c.meanDelay))
	rate, floor := c.getRate(), c.getFloorRate()
	sentRate := float64(c.sentCount) / elapsed.Seconds()
	toleratedDelay := maxQueueingDelay + time.Duration(float64(c.sessionCount)/rate*float64(time.Second))/queueTimeDivisor
	c.congestedCount++
	switch {
	case delay <= 2*min(c.floorDelay, c.meanDelay)+toleratedDelay && loss <= 2*min(c.floorLoss, c.meanLoss)+maxExcessLoss:
		c.packetRate, c.congestedCount = rate*rateIncrease, 0
		if rate > 2*floor {
			c.floorCount = 0
		}
	case isDraining, c.packetRate == 0 && c.congestedCount < onsetCount:
	case sentRate < floor/2: // An idle controller causes no congestion.
	case rate > floor:
		c.packetRate = max(floor, min(rate, max(sentRate, rate/2))*rateDecrease)
	case c.floorCount < floorAdjustmentCount:
		c.floorCount++
	default:
		c.baseRoundTrip, c.floorLoss, c.meanLoss, c.floorDelay, c.meanDelay = roundTrip, loss, loss, delay, delay
		c.packetRate, c.congestedCount, c.floorCount = 0, 0, 0
	}
	if c.packetRate >= c.getPeakRate() {
		c.packetRate = 0
	}
}

// startSample reports whether c's round trip is to be measured from now, by a
// probe. Datagrams have their own samples. The caller holds Hub.mutex.
func (c *connection) startSample(now time.Time) bool {
	if now.Before(c.nextSample) || !c.sampleStart.IsZero() {
		return false
	}
	c.nextSample = now.Add(sampleInterval/2 + rand.N(sampleInterval))
	if c.stream.IsActive() {
		return false
	}
	c.sampleStart = now
	return true
}

// finishSample is called for each probe. The caller holds Hub.mutex.
func (c *connection) finishSample(now time.Time) {
	if !c.sampleStart.IsZero() {
		lostCount := max(c.lostCount, c.transport.getLostCount())
		c.hub.congestion.addFeedback(now, now.Sub(c.sampleStart), lostCount-c.lostCount)
		c.sampleStart, c.lostCount = time.Time{}, lostCount
	}
}
