package egress

import (
	"cmp"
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
	// A full link is congested again within clearAdjustmentCount increases. After more, the cause has ended, and the rate rises faster.
	clearAdjustmentCount = 20
	fastRateIncrease     = 1.15
	// The rate is between one packet per session in MaxQueueTime, and one in minQueueTime. A busy agent asks a
	// silent master after 100 ms, and any other after 600 ms, which leaves OverloadQueueTime for an overloaded link.
	minQueueTime      = 8 * time.Millisecond
	MaxQueueTime      = 80 * time.Millisecond
	OverloadQueueTime = 400 * time.Millisecond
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
// the deltas, and becomes the new baseline. Noise must cost little, so that rate is low only while
// the link is overloaded: see overload.go. It reads no clock. The zero value is ready for use.
type PacketLimiter struct {
	mutex sync.Mutex
	// packetRate is 0 at the peak rate.
	packetRate   float64
	sessionCount int
	// congestedCount counts the congested intervals in a row, and floorCount those at the lowest rate since the rate was last twice that.
	congestedCount, floorCount int
	// clearCount counts the intervals since the last congested one.
	clearCount int
	// floorStart is the time of floorCount's last increase.
	floorStart, lastCongestion, lastHalving time.Time
	overloadState
	recoveryState

	baseRoundTrip, lastRoundTrip time.Duration
	jitter                       jitterEstimate
	// floorLoss and floorDelay are what the lowest rate did not end. They are tolerated for as long as the means show them.
	floorLoss, meanLoss   float64
	floorDelay, meanDelay time.Duration
	// The observations since intervalStart.
	intervalStart        time.Time
	roundTrips           []time.Duration
	sentCount, lostCount int
	chargedCount         int
	bulkDelay            time.Duration
	bulk                 Statistics

	recentLossCount int
	lastLoss        time.Time
	// hasQueue means that most round trips of the last interval were as long as behind bulk transfers.
	hasQueue bool
}

// SetLoad sets the number of sessions, and the state of the bulk transfers, for whose own queue deltas do not slow down.
func (l *PacketLimiter) SetLoad(sessionCount int, bulk Statistics) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sessionCount, l.bulk, l.bulkDelay = sessionCount, bulk, max(l.bulkDelay, bulk.QueueDelay)
}

// AddSent records packetCount packets, and returns the current limit and whether datagrams should repeat earlier messages.
// They should while packets are lost, unless the link is full: redundancy would then cause the loss that it repairs.
func (l *PacketLimiter) AddSent(now time.Time, packetCount int) (packetRate float64, isRedundant bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sentCount += packetCount
	return l.getRate(), l.isLossy(now) && l.hasRoomForRedundancy()
}

// AddCharged records packetCount packets that take a part of the limit without waiting for it. See Pacer.ChargePackets.
func (l *PacketLimiter) AddCharged(packetCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.chargedCount += packetCount
}

func (l *PacketLimiter) isLossy(now time.Time) bool {
	return l.recentLossCount >= minLossCount && now.Sub(l.lastLoss) < lossyDuration
}

// IsLossFree reports whether the network is not lossy, and is busy enough for a loss to have shown.
func (l *PacketLimiter) IsLossFree(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return now.Sub(l.intervalStart) < 4*adjustmentInterval && !l.isLossy(now)
}

// HasRoomForRedundancy reports whether the datagrams of a lossy path may repeat earlier messages.
func (l *PacketLimiter) HasRoomForRedundancy() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hasRoomForRedundancy()
}

func (l *PacketLimiter) hasRoomForRedundancy() bool {
	return !l.hasQueue && l.getRate() > getPeakRate(l.sessionCount)/2
}

func getPeakRate(sessionCount int) float64 {
	return max(minPeakRate, float64(sessionCount)/minQueueTime.Seconds())
}

func (l *PacketLimiter) getFloorRate() float64 {
	if l.isOverloaded { // A session whose transfer waits gets no deltas.
		return max(minPacketRate, float64(l.sessionCount-l.bulk.WaitingCount)/OverloadQueueTime.Seconds())
	}
	return max(minPacketRate, float64(l.sessionCount)/MaxQueueTime.Seconds())
}

func (l *PacketLimiter) getRate() float64 {
	if l.packetRate == 0 {
		return getPeakRate(l.sessionCount)
	}
	return max(l.packetRate, l.getFloorRate())
}

// GetRate returns the current limit in packets per second.
func (l *PacketLimiter) GetRate() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getRate()
}

// GetSlowdown returns the ratio of the peak rate to the current limit.
func (l *PacketLimiter) GetSlowdown() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(1, getPeakRate(l.sessionCount)/l.getRate())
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
	duration := adjustmentInterval
	if l.isOverloaded && l.lostCount > 0 && l.sentCount < minPacketCount {
		duration = OverloadQueueTime // Random loss would otherwise seem to fall with the rate.
	}
	if len(l.roundTrips) >= minSampleCount && now.Sub(l.intervalStart) >= duration {
		l.adjustRate(now)
		l.beginInterval(now)
	}
}

func (l *PacketLimiter) beginInterval(now time.Time) {
	l.intervalStart, l.roundTrips, l.sentCount, l.chargedCount, l.lostCount, l.bulkDelay = now, l.roundTrips[:0], 0, 0, 0, 0
}

func (l *PacketLimiter) isLossExcessive(loss float64) bool {
	return loss > 2*min(l.floorLoss, l.meanLoss)+maxExcessLoss
}

func (l *PacketLimiter) adjustRate(now time.Time) {
	slices.Sort(l.roundTrips)
	roundTrip, loss := l.roundTrips[len(l.roundTrips)/50], float64(l.lostCount)/float64(max(l.sentCount, minPacketCount))
	median, duration := l.roundTrips[len(l.roundTrips)/2], now.Sub(l.intervalStart)
	// usedRate is the part of the limit that the interval has used.
	sentRate, usedRate := float64(l.sentCount)/duration.Seconds(), float64(l.sentCount+min(l.chargedCount, l.sentCount))/duration.Seconds()
	l.jitter.addSpread(median - roundTrip)
	queueTime := time.Duration(float64(l.sessionCount) / l.getRate() * float64(time.Second))
	// An agent reports a loss when its next packet arrives, so these losses precede the halving.
	if now.Sub(l.lastHalving) < queueTime {
		loss = 0
	}
	l.meanLoss += meanWeight * (loss - l.meanLoss)
	showsOverload := l.detectOverload(now, roundTrip, loss, sentRate)
	// Noise alone may be holding the rate down. The rate then stops rising, so that
	// either the signals end, which confirms the overload, or they persist at the floor.
	isConfirmed := now.Sub(l.lastOverload) < lossyDuration
	isDraining := l.lastRoundTrip-roundTrip >= minDrain
	l.baseRoundTrip, l.lastRoundTrip = min(cmp.Or(l.baseRoundTrip, roundTrip)+baseDrift, roundTrip), roundTrip
	delay := roundTrip - l.baseRoundTrip
	l.hasQueue = median-l.baseRoundTrip > targetDelay
	l.meanDelay += time.Duration(meanWeight * float64(delay-l.meanDelay))
	rate, floor := l.getRate(), l.getFloorRate()
	if l.isOverloaded { // Bulk takes the deltas' queue for part of its path, so each would tolerate more of the other's.
		l.bulkDelay = min(l.bulkDelay, targetDelay)
	}
	toleratedDelay := maxQueueingDelay + l.bulkDelay + l.jitter.getTolerance() + min(queueTime, MaxQueueTime)/queueTimeDivisor
	isDelayed, isLosing := delay > 2*min(l.floorDelay, l.meanDelay)+toleratedDelay, l.isLossExcessive(loss) || showsOverload
	l.recordDelay(now, isDelayed)
	if l.congestedCount++; !isDelayed && !isLosing {
		l.congestedCount, l.clearCount = 0, l.clearCount+1
		l.recordClearInterval(usedRate)
		l.jitter.acceptDeferredDelay()
	} else if l.jitter.deferredDelay = 0; l.congestedCount == 1 && !isLosing && rate > floor && l.jitter.deferDelay(delay) {
		return
	} else {
		l.recordCongestion(now)
	}
	switch {
	case l.congestedCount == 0 && l.isOverloaded && !isConfirmed:
		if now.Sub(l.lastCongestion) > 2*OverloadQueueTime {
			l.lastOverload = now
		}
	case l.congestedCount == 0:
		l.packetRate = rate * rateIncrease
		if l.clearCount > clearAdjustmentCount && !l.isOverloaded {
			l.packetRate = rate * fastRateIncrease
		}
		if l.isOverloaded {
			l.packetRate += floor * (1 - rateDecrease) // Growth by a factor alone would take seconds to leave that floor.
		}
		l.recoverRate(rate, duration)
		if rate > 2*floor {
			l.floorCount = 0
		}
	case sentRate < floor/2: // An idle controller causes no congestion.
	case rate > floor && showsOverload && l.isLossExcessive(loss):
		l.packetRate, l.lastHalving, l.isRecovering = max(floor, min(rate, sentRate)/2), now, false
	case l.isRecovering: // It has overshot by up to two steps.
		l.packetRate, l.isRecovering = max(floor, rate/2), false
	case isDraining, l.packetRate == 0 && l.congestedCount < onsetCount:
	case rate > floor:
		l.packetRate = max(floor, min(rate, max(usedRate, min(rate/2, 2*usedRate)))*rateDecrease)
	case l.floorCount < floorAdjustmentCount:
		l.floorCount, l.floorStart = l.floorCount+1, now
	case showsOverload && now.Sub(l.floorStart) < lossyDuration: // Handshakes and retransmissions may fill the link for a while.
	default:
		delay = max(delay, l.meanDelay) // An interval with losses may fall between two stalls.
		l.baseRoundTrip, l.floorLoss, l.meanLoss, l.floorDelay, l.meanDelay = roundTrip, loss, loss, delay, delay
		l.congestedCount, l.floorCount = 0, 0
		if showsOverload {
			l.minRoundTrip = roundTrip
		}
		if !l.isOverloaded || !isConfirmed {
			l.packetRate = 0
		}
	}
	if l.packetRate >= getPeakRate(l.sessionCount) {
		l.packetRate = 0
	}
	if l.packetRate == 0 {
		l.isOverloaded, l.lastPeak = false, now
	}
}
