package egress

import "time"

// carriedRateWeight is that of one interval in recoveryState.carriedRate.
const carriedRateWeight = 1.0 / 8

// recoveryState returns the limit to a rate that the link has carried. Most congestion has a short
// cause, such as a stall or a failover, and the usual increase would take seconds to undo it. See journal/packet-limiter-noise.md.
type recoveryState struct {
	// carriedRate is the mean use of the limit in the intervals without congestion.
	carriedRate float64
	// The limit rises quickly up to targetRate.
	targetRate float64
	// isRecovering means that the last increase was such a step.
	isRecovering bool
	// isDelayed describes the last interval. lastDrain is the end of the first one after a delayed one.
	isDelayed bool
	lastDrain time.Time
}

func (r *recoveryState) recordDelay(now time.Time, isDelayed bool) {
	if r.isDelayed && !isDelayed {
		r.lastDrain = now
	}
	r.isDelayed = isDelayed
}

// recordClearInterval requires mutex.
func (l *PacketLimiter) recordClearInterval(usedRate float64) {
	l.carriedRate += carriedRateWeight * (usedRate - l.carriedRate)
}

// recordCongestion sets the target at the start of a congestion, and halves it if the congestion
// returns as soon as on a full link. Such a link therefore has no target for long. It requires mutex.
func (l *PacketLimiter) recordCongestion(now time.Time) {
	switch {
	case l.clearCount > clearAdjustmentCount:
		l.targetRate = l.carriedRate
	case l.clearCount > 0:
		l.targetRate /= 2
	}
	l.clearCount, l.lastCongestion = 0, now
}

// recoverRate follows the usual increase, after an interval of intervalDuration without congestion at rate.
// If the link carries only rate, the next such interval adds a queue of targetDelay. It requires mutex.
func (l *PacketLimiter) recoverRate(rate float64, intervalDuration time.Duration) {
	recoveredRate := min(l.targetRate, rate*(1+float64(targetDelay)/float64(intervalDuration)))
	l.packetRate, l.isRecovering = max(l.packetRate, recoveredRate), recoveredRate > l.packetRate
}

// IsLossAnswered reports whether the rate has been halved, or a queue has drained, since sentAt, the time of a lost packet.
// A loss shows only when the session's next packet arrives, which may be after the recovery.
func (l *PacketLimiter) IsLossAnswered(sentAt time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return sentAt.Before(l.lastHalving) || !l.isDelayed && sentAt.Before(l.lastDrain)
}
