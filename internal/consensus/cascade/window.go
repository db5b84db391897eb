package cascade

import "time"

const (
	// growthGain is the least rate of a catch-up, as a multiple of the log's growth.
	growthGain = 1.5
	// excessRate, in bytes per second, is added on a path without a queue.
	excessRate = 16e6
	// A slice may have more while the last one took at most maxSliceDelay longer than the quickest. That leaves time to read, send and sync it.
	maxSliceDelay = 8 * time.Millisecond
	// The first slice is small, so that its round trip is the path's own.
	minSliceBytes = 4 << 10
	maxSliceBytes = 1 << 20
)

// Window sizes the slices of old entries for one member. The caller sends the next slice once the
// last is acknowledged. A slice has what the log has grown meanwhile, which the link would carry
// anyway, so the member gains on the log whatever else uses the link. The rest of a slice shrinks
// to a fixed size once a queue lengthens the round trip, so its rate then falls. The zero value starts a catch-up.
type Window struct {
	excessBytes, logBytes   uint64
	startedAt, minRoundTrip time.Duration
}

// IsActive reports whether a slice has been started.
func (w *Window) IsActive() bool { return w.excessBytes > 0 }

// StartSlice returns the size of the next slice. logBytes counts all the bytes ever appended to the log.
func (w *Window) StartSlice(now time.Duration, logBytes uint64) (maxBytes uint64) {
	if !w.IsActive() {
		*w = Window{excessBytes: minSliceBytes, logBytes: logBytes, startedAt: now, minRoundTrip: time.Hour}
		return minSliceBytes
	}
	growthBytes, roundTrip := logBytes-w.logBytes, now-w.startedAt
	w.minRoundTrip, w.logBytes, w.startedAt = min(w.minRoundTrip, roundTrip), logBytes, now
	limit := uint64(excessRate * w.minRoundTrip.Seconds())
	if roundTrip <= w.minRoundTrip+maxSliceDelay {
		limit = max(limit, w.excessBytes+w.excessBytes/4)
	} else {
		limit = max(limit, w.excessBytes-w.excessBytes/4)
	}
	// Doubling keeps one slow round trip from allowing a large slice.
	w.excessBytes = max(minSliceBytes, min(2*w.excessBytes, limit, maxSliceBytes))
	return min(w.excessBytes+uint64(growthGain*float64(growthBytes)), maxSliceBytes)
}
