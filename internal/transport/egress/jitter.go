package egress

import "time"

const (
	// spreadWeight is that of one interval in jitterEstimate.meanSpread.
	spreadWeight = 1.0 / 8
	// From minJitterSpread on, the first delayed interval does not lower the rate.
	minJitterSpread = maxQueueingDelay / 2
	// maxJitterTolerance bounds the queue that jitter can hide.
	maxJitterTolerance = 12 * time.Millisecond
)

// jitterEstimate is the delay that a starved host adds at any rate. A queue shifts all round
// trips and stays until the rate falls, whereas jitter spreads them and ends by itself. See journal/packet-limiter-noise.md.
type jitterEstimate struct {
	// meanSpread is the mean distance from the second percentile of an interval's round trips to their median.
	meanSpread time.Duration
	// deferredDelay is that of the last interval, if it has not lowered the rate. transientDelay is a decaying maximum of those that then ended.
	deferredDelay, transientDelay time.Duration
}

// addSpread begins an adjustment.
func (j *jitterEstimate) addSpread(spread time.Duration) {
	j.meanSpread += time.Duration(spreadWeight * float64(min(spread, maxJitterTolerance)-j.meanSpread))
	j.transientDelay -= time.Duration(meanWeight * float64(j.transientDelay))
}

// getTolerance returns the delay to tolerate in addition to maxQueueingDelay.
func (j *jitterEstimate) getTolerance() time.Duration {
	return min(max(j.meanSpread, j.transientDelay), maxJitterTolerance)
}

// deferDelay reports whether the next interval decides if delay is a queue.
func (j *jitterEstimate) deferDelay(delay time.Duration) bool {
	if j.meanSpread >= minJitterSpread {
		j.deferredDelay = min(delay, 2*maxJitterTolerance)
	}
	return j.deferredDelay > 0
}

// acceptDeferredDelay follows an interval without congestion.
func (j *jitterEstimate) acceptDeferredDelay() {
	j.transientDelay, j.deferredDelay = max(j.transientDelay, j.deferredDelay), 0
}
