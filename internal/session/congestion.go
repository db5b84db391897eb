package session

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Thousands of connections that each have one packet in flight do not back off
// together: TCP's congestion control never limits any of them. If the
// controller's network path takes fewer packets than it sends, the queue
// overflows, retransmission timeouts look like silence, and agents move to the
// other controllers and overload those. The senders therefore widen their rounds
// while most agents answer probes late and packets are being lost. Without loss,
// late answers mean busy agents, which wider rounds would only delay. See journal/separate-machines.md.
const (
	// sampleInterval is the mean time between two round-trip samples of a session.
	// TCP's own estimate is of no use, because it includes delayed acknowledgements.
	sampleInterval = time.Second
	// An adjustment needs this much time and this many samples.
	adjustmentInterval = 100 * time.Millisecond
	minSampleCount     = 16
	// maxQueueingDelay is above the delay that one round's own burst causes.
	maxQueueingDelay = 6 * time.Millisecond
	// baseDrift lets the base round trip follow a path that has become longer.
	baseDrift = 5 * time.Microsecond

	// After minLossCount losses with gaps of at most maxLossGap, the path counts as
	// lossy for lossyDuration. Wider rounds end the losses, but not the path's limit.
	minLossCount  = 8
	maxLossGap    = 10 * time.Second
	lossyDuration = 10 * time.Minute

	slowdownIncrease = 1.15
	slowdownDecrease = 0.98
	maxSlowdown      = 6
	// maxCongestedRoundInterval also bounds the gap between two heartbeats, so that a
	// stall of 150 ms stays within an agent's master timeout.
	maxCongestedRoundInterval = 80 * time.Millisecond
)

// congestionControl scales the senders' round intervals. The zero value leaves them unchanged.
type congestionControl struct {
	// excess is the slowdown factor minus 1.
	excess         float64
	baseRoundTrip  time.Duration
	roundTrips     []time.Duration
	nextAdjustment time.Time
	lossCount      int
	lastLoss       time.Time
	lossyUntil     time.Time
}

func (c *congestionControl) addLoss(now time.Time) {
	if now.Sub(c.lastLoss) > maxLossGap {
		c.lossCount = 0
	}
	c.lossCount, c.lastLoss = c.lossCount+1, now
	if c.lossCount >= minLossCount {
		c.lossyUntil = now.Add(lossyDuration)
	}
}

func (c *congestionControl) isLossy(now time.Time) bool {
	return now.Before(c.lossyUntil)
}

func (c *congestionControl) getSlowdown() float64 { return 1 + c.excess }

// addSample judges by the lower quartile, so that slow agents do not slow the others.
func (c *congestionControl) addSample(now time.Time, roundTrip time.Duration) {
	if c.roundTrips = append(c.roundTrips, roundTrip); len(c.roundTrips) < minSampleCount || now.Before(c.nextAdjustment) {
		return
	}
	slices.Sort(c.roundTrips)
	quartile := c.roundTrips[len(c.roundTrips)/4]
	c.roundTrips, c.nextAdjustment = c.roundTrips[:0], now.Add(adjustmentInterval)
	if c.baseRoundTrip == 0 {
		c.baseRoundTrip = quartile
	}
	c.baseRoundTrip = min(c.baseRoundTrip+baseDrift, quartile)
	factor := slowdownDecrease
	if quartile-c.baseRoundTrip > maxQueueingDelay && c.isLossy(now) {
		factor = slowdownIncrease
	}
	c.excess = min(max(c.getSlowdown()*factor, 1), maxSlowdown) - 1
}

// computeRoundInterval returns the time from one round to the next, given the time that the message rate requires.
func computeRoundInterval(required time.Duration, slowdown float64) time.Duration {
	return min(time.Duration(float64(min(required, maxRoundInterval))*slowdown), maxCongestedRoundInterval)
}

// startSample reports whether c's round trip is to be measured from now. The caller holds Hub.mutex.
func (c *connection) startSample(now time.Time) bool {
	if now.Before(c.nextSample) || !c.sampleStart.IsZero() {
		return false
	}
	c.sampleStart, c.nextSample = now, now.Add(sampleInterval/2+rand.N(sampleInterval))
	return true
}

// finishSample is called for each probe. The caller holds Hub.mutex.
func (c *connection) finishSample(now time.Time) {
	if !c.sampleStart.IsZero() {
		if lostCount := c.transport.getLostCount(); lostCount > c.lostCount {
			c.lostCount = lostCount
			c.hub.congestion.addLoss(now)
		}
		c.hub.congestion.addSample(now, now.Sub(c.sampleStart))
		c.sampleStart = time.Time{}
	}
}
