package egress

import (
	"cmp"
	"time"
)

const (
	// maxRandomLoss is the loss ratio that shows an overload even without a queue, as behind a policer.
	maxRandomLoss = 0.25
	// bulkPacketSize is the payload of a full segment at an MTU of 1,500.
	bulkPacketSize = 1448
	// Without an adjustment for feedbackTimeout, the agents have left or are idle.
	feedbackTimeout = 3 * time.Second
)

// overloadState tells a link that is too slow for the deltas from noise. A stall or a longer path
// causes delay without loss, and a bad cable loss without delay. See journal/congestion-collapse.md.
type overloadState struct {
	// isOverloaded lasts until the rate is at its peak again. It was last there at lastPeak.
	isOverloaded                                           bool
	lastOverload, lastPeak, lastBulkIdle, lastOverflowSign time.Time
	// minRoundTrip is the base round trip without the baselines that may have included a queue.
	minRoundTrip time.Duration
	// growthCount counts the intervals in a row in which the queue has grown.
	growthCount int
	overflow    overflowSample
}

// IsOverloaded reports whether the rate is still lowered after an overload of the link.
func (l *PacketLimiter) IsOverloaded() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isOverloaded
}

// GetRecentOverload reports whether the rate is still lowered after an overload, unless the feedback has ended. isFillingLink means that the link
// also has a queue that the deltas have probably caused. That excludes the start of an overload, which may follow a fault of the link.
func (l *PacketLimiter) GetRecentOverload(now time.Time) (isOverloaded, isFillingLink bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	feedbackAge := now.Sub(l.intervalStart)
	isCongested := (l.congestedCount > 0 || l.hasQueue) && feedbackAge < OverloadQueueTime
	return l.isOverloaded && feedbackAge < feedbackTimeout, l.isOverloaded && isCongested && now.Sub(l.lastPeak) > OverloadQueueTime
}

// detectOverload reports whether the link's queue overflows, grows even at the lowest rate, or has starved bulk
// transfers for as long as a delta may wait. If so, it discards the baselines, which were not noise. It requires mutex.
func (l *PacketLimiter) detectOverload(now time.Time, roundTrip time.Duration, loss, sentRate float64) bool {
	if l.packetRate == 0 && now.Sub(l.lastCongestion) > 2*OverloadQueueTime { // The peak rate adds no queue to this base.
		l.minRoundTrip = l.baseRoundTrip
	}
	l.minRoundTrip = min(cmp.Or(l.minRoundTrip, roundTrip)+baseDrift, roundTrip)
	if l.bulk.WaitingCount == 0 || l.bulk.QueueDelay == 0 {
		l.lastBulkIdle = now
	}
	// Deltas fill any link that limits them, so bulk, which takes what is spare, would get nothing. Its share is a third.
	starvesBulk := now.Sub(l.lastBulkIdle) > OverloadQueueTime && l.bulk.Rate/bulkPacketSize < sentRate/2
	l.growthCount++
	if roundTrip-l.lastRoundTrip < minDrain {
		l.growthCount = 0
	}
	switch {
	case loss > maxRandomLoss:
		l.floorLoss = 0
	case roundTrip-l.minRoundTrip > maxQueueingDelay+l.jitter.meanSpread && (l.isLossExcessive(loss-maxExcessLoss) || starvesBulk):
		// The margin is doubled, because 2% of random loss often exceeds maxExcessLoss in minPacketCount packets.
	case l.floorCount == floorAdjustmentCount && l.growthCount > floorAdjustmentCount:
	default:
		return false
	}
	l.beginOverload(now)
	return true
}

func (l *PacketLimiter) beginOverload(now time.Time) {
	l.isOverloaded, l.lastOverload, l.baseRoundTrip, l.floorDelay = true, now, l.minRoundTrip, 0
}
