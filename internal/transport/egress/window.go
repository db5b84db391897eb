package egress

import (
	"math"
	"time"
)

const (
	// targetDelay is the queue that bulk may keep on the link.
	targetDelay = 10 * time.Millisecond
	// roundTripGain lets the window grow on a path whose round trip is far above targetDelay.
	roundTripGain = 1.25
	// maxDelay bounds a measured delay. A longer one is that of a receiver, or of a link that no window can help.
	maxDelay = 100 * time.Millisecond
	// maxHeadroom bounds window.headroom.
	maxHeadroom = 3 * targetDelay
	// minWindow is the number of bytes that may always be in flight.
	minWindow = 16 << 10
	// Each stallsPerMinWindow stalls in a row admit another minWindow, up to maxMinWindowCount in all.
	stallsPerMinWindow = 16
	maxMinWindowCount  = 4
	// The rate halves in rateHalfLife samples that the window has limited, and otherwise in idleHalfLife.
	rateHalfLife = 16
	idleHalfLife = time.Second
)

// window bounds the unacknowledged bytes of all transfers. It performs no I/O and reads no clock.
//
// A path may hold bytes for its flight time: its round trip without queues, plus targetDelay. The bytes in
// flight, each divided by that time, must not exceed the highest recent rate of acknowledgements. Without a
// queue, acknowledgements return sooner and the rate rises. A stall or a loss only gives a low sample,
// which a maximum ignores. Other traffic lowers every sample, so bulk yields to it.
type window struct {
	// rate is a decaying maximum of the samples, in bytes per second.
	rate float64
	// headroom lengthens the flight time while the link has no standing queue. Bytes also spend
	// time in a turn, in a socket's slow start and at a busy receiver, and would otherwise leave the link idle.
	headroom time.Duration
	// baseDelay is the part of the round trips, above their paths' minimum, that even minWindow does not end.
	baseDelay time.Duration
	// queueDelay is the least such delay of the last sample, with the queue. It halves in a sample without any.
	queueDelay time.Duration
	// stallCount counts the stalls since the last sign of a queue. Bytes that a black hole has
	// dropped stay in flight for a stall timeout and raise no rate, so minWindow alone would pass few receivers.
	stallCount int
	sample     rateSample
}

// rateSample collects the acknowledgements of two flight times, so a burst of them adds at most half to the rate.
type rateSample struct {
	start                    time.Time
	byteCount, lateByteCount int
	maxFlightTime, minDelay  time.Duration
	hasDelay, isLimited      bool
}

// load is what is in flight. rate is the sum of each path's bytes divided by its flight time.
type load struct {
	byteCount int
	rate      float64
}

func (w *window) getFlightTime(minRoundTrip time.Duration) time.Duration {
	return time.Duration(roundTripGain*float64(minRoundTrip+w.baseDelay)) + targetDelay + w.headroom
}

// getStallTimeout returns the time without an acknowledgement after which a path's bytes are in no shared queue.
func (w *window) getStallTimeout(minRoundTrip time.Duration) time.Duration {
	return 2*(w.getFlightTime(minRoundTrip)+max(0, w.queueDelay-w.baseDelay)) - w.headroom
}

// getSize returns the window in bytes, if all paths are short.
func (w *window) getSize() int { return max(minWindow, int(w.rate*w.getFlightTime(0).Seconds())) }

func (w *window) hasRoom(inFlight load) bool {
	return inFlight.byteCount < minWindow*(1+w.stallCount/stallsPerMinWindow) || inFlight.rate < w.rate
}

func (w *window) addStall() {
	w.stallCount = min(w.stallCount+1, (maxMinWindowCount-1)*stallsPerMinWindow)
}

// addAcknowledgement counts at most half a window of late bytes per sample.
// They had left the window, so after a stall several windows of them arrive at once.
func (w *window) addAcknowledgement(byteCount int, minRoundTrip time.Duration, isLate bool) {
	s := &w.sample
	if isLate {
		w.stallCount = 0
		byteCount = max(0, min(byteCount, w.getSize()/2-s.lateByteCount))
		s.lateByteCount += byteCount
	}
	s.byteCount, s.maxFlightTime = s.byteCount+byteCount, max(s.maxFlightTime, w.getFlightTime(minRoundTrip))
}

// addDelay records by how much a round trip exceeded its path's minimum.
func (w *window) addDelay(delay time.Duration) {
	delay = min(delay, maxDelay)
	w.baseDelay = min(w.baseDelay, delay)
	if delay > targetDelay {
		w.stallCount = 0
	}
	if s := &w.sample; !s.hasDelay || delay < s.minDelay {
		s.minDelay, s.hasDelay = delay, true
	}
}

// updateRate follows the acknowledgements up to now.
func (w *window) updateRate(now time.Time) {
	s := &w.sample
	elapsed, duration := now.Sub(s.start), 2*max(s.maxFlightTime, w.getFlightTime(0))
	sampleRate := float64(s.byteCount) / max(elapsed, duration).Seconds()
	if elapsed < duration {
		w.rate = max(w.rate, sampleRate)
		return
	}
	halvingCount := elapsed.Seconds() / idleHalfLife.Seconds()
	if s.isLimited {
		halvingCount = max(halvingCount, 1.0/rateHalfLife)
	}
	if elapsed > idleHalfLife || !s.isLimited {
		w.stallCount = 0
	}
	w.queueDelay /= 2
	if s.hasDelay {
		w.queueDelay = s.minDelay
	}
	w.rate = max(w.rate*math.Exp2(-halvingCount), sampleRate)
	switch {
	case !s.isLimited || !s.hasDelay || s.minDelay > targetDelay:
		w.headroom = 0
	case s.minDelay < targetDelay/2:
		w.headroom = min(w.headroom+targetDelay/2, maxHeadroom)
	}
	// Above minWindow, the window's own queue would raise baseDelay without limit.
	if s.isLimited && s.hasDelay && w.getSize() == minWindow {
		w.baseDelay = s.minDelay
	}
	*s = rateSample{start: now}
}
