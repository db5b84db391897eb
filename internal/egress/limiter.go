package egress

import (
	"math"
	"time"
)

const (
	// An adjustment of the rate needs the samples of minInterval.
	minInterval = 10 * time.Millisecond
	// maxPause bounds the wait of a class, and stays below the 2 s that agents wait for progress.
	maxPause = time.Second
	// maxExcessLoss is the loss ratio, above twice the baseline, that counts as congestion.
	maxExcessLoss = 0.03
	// maxBaseLoss keeps a link that drops a third of the packets from ever counting as uncongested.
	maxBaseLoss = 0.15
	// The Nth interval in a row without congestion raises the rate by N times increaseStep, up to policy.maxIncrease.
	// The rate thus stays near a capacity that it has just found, and finds a far higher one in a few steps.
	increaseStep = 0.01
	// Congestion multiplies the rate by the root of the ratio of the tolerated to the observed delay,
	// or by the ratio of delivered to sent packets, within these limits.
	minDecreaseFactor, maxDecreaseFactor = 0.2, 0.9
	// burstDuration is the time for which an unused rate accumulates. It covers a timer that fires late.
	burstDuration = 2 * time.Millisecond
	// memoryDuration is the time constant with which an unused rate returns to the initial one,
	// and the time after which a signal that no decrease has ended becomes the baseline.
	memoryDuration = 2 * time.Second
)

// limiter is a token bucket whose rate follows the congestion signals. Rates are in cost units per second.
type limiter struct {
	policy
	rate, initialRate, minRate float64
	// readyTime is when all that was charged will have been sent at rate.
	readyTime time.Time

	// interval has the observations since the last adjustment.
	interval                   interval
	uncongestedCount           int
	lastDecrease, lastIncrease time.Time
	sentRate                   float64
	baseDelay, baseLoss        windowedMinimum
}

// policy distinguishes the classes.
type policy struct {
	targetDelay    time.Duration
	minSampleCount int
	maxIncrease    float64
	// getDelay reduces the sorted queueing delays of an interval to one.
	getDelay func(sorted []time.Duration) time.Duration
}

func (l *limiter) charge(now time.Time, cost float64) {
	// Unlimited control traffic must not build a debt without end.
	debt := min(max(l.readyTime.Sub(now), -burstDuration), maxPause)
	l.readyTime = now.Add(debt + time.Duration(cost/l.rate*float64(time.Second)))
	l.interval.cost += cost
}

// addSample adjusts the rate if sample completes an interval. It then returns the packets that were lost
// without congestion. canDecrease is false while a lower class has rate to give up.
func (l *limiter) addSample(now time.Time, sample Sample, canDecrease bool) (randomLossCount int) {
	// A packet that preceded the last decrease says nothing about the new rate.
	if now.Add(-sample.RoundTrip).Before(l.lastDecrease) {
		if len(l.interval.delays) == 0 {
			l.interval.lostCount = 0
		}
		return 0
	}
	if !l.interval.addSample(now, sample, l.minSampleCount) {
		return 0
	}
	elapsed := now.Sub(l.interval.start).Seconds()
	// A slice may take longer than an interval, so what has not left yet counts towards the next one.
	unsentCost := min(l.interval.cost, max(0, l.readyTime.Sub(now).Seconds())*l.rate)
	l.sentRate = (l.interval.cost - unsentCost) / elapsed
	delay, loss := l.getDelay(l.interval.sortDelays()), l.interval.getLossRatio()
	// Only a signal that this class cannot end may raise a baseline. Otherwise its own queue would, without limit.
	isCause := l.canSlowDown()
	baseDelay, baseLoss := l.baseDelay.update(now, delay.Seconds(), !isCause), l.baseLoss.update(now, min(loss, maxBaseLoss), !isCause)
	delayRatio := (delay.Seconds() - baseDelay) / l.targetDelay.Seconds()
	isCongested := delayRatio > 1 || loss > 2*baseLoss+maxExcessLoss
	nextStart := now
	switch {
	case isCongested && isCause && canDecrease:
		nextStart = l.decreaseRate(now, min(1/math.Sqrt(max(delayRatio, 1)), (1-loss)/(1-baseLoss)*maxDecreaseFactor), delay)
	case isCongested:
		l.uncongestedCount = 0
	default:
		l.increaseRate(now, elapsed)
		if l.uncongestedCount > 1 {
			randomLossCount = l.interval.lostCount
		}
	}
	l.interval = interval{start: nextStart, cost: unsentCost, delays: l.interval.delays[:0]}
	return randomLossCount
}

// canSlowDown reports whether the class sends clearly more than its minimum, which moves with the load.
func (l *limiter) canSlowDown() bool { return min(l.rate, l.sentRate)*maxDecreaseFactor > l.minRate }

// decreaseRate also pauses for delay, which empties the queue and so keeps the baseline true. It returns the end of the pause.
func (l *limiter) decreaseRate(now time.Time, factor float64, delay time.Duration) time.Time {
	delay = min(delay, maxPause)
	l.uncongestedCount, l.lastDecrease, l.readyTime = 0, now.Add(delay), now.Add(max(l.readyTime.Sub(now), 0)+delay)
	// A weak signal only halves a rate that was not in use, so one false signal costs nothing.
	usedRate := min(l.rate, max(l.sentRate, l.rate*factor/2))
	l.rate = max(l.minRate, usedRate*min(max(factor, minDecreaseFactor), maxDecreaseFactor))
	return l.lastDecrease
}

// increaseRate takes at most one step per round trip, because the effect of a step shows no sooner.
func (l *limiter) increaseRate(now time.Time, elapsed float64) {
	switch {
	case l.sentRate < l.rate/2:
		l.rate *= math.Pow(l.initialRate/l.rate, min(1, elapsed/memoryDuration.Seconds()))
	case l.interval.lastSendTime.Before(l.lastIncrease):
		return
	default:
		l.rate, l.lastIncrease = l.rate*(1+min(float64(l.uncongestedCount+1)*increaseStep, l.maxIncrease)), now
	}
	l.uncongestedCount++
}

// setRates follows a change in the number of sessions.
func (l *limiter) setRates(initialRate, minRate float64) {
	if l.lastDecrease.IsZero() {
		l.rate = max(l.rate, initialRate)
	}
	l.rate, l.initialRate, l.minRate = max(l.rate, minRate), initialRate, minRate
}

// windowedMinimum is the least value of the last half to whole memoryDuration in which it was allowed to rise.
type windowedMinimum struct {
	current, previous float64
	start             time.Time
}

func (w *windowedMinimum) update(now time.Time, value float64, canRise bool) float64 {
	if canRise && now.Sub(w.start) >= memoryDuration/2 {
		w.previous, w.current, w.start = w.current, value, now
	}
	w.current = min(w.current, value)
	return min(w.current, w.previous)
}
