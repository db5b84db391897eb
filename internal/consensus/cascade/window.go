package cascade

import "time"

const (
	// growthGain is the least rate of a catch-up, as a multiple of the log's growth.
	growthGain = 1.5
	// excessRate, in bytes per second, is added on a path without a queue. A state machine applies no more.
	excessRate = 16e6
	// The first slice is small, so that its round trip is the path's own.
	minSliceBytes = 4 << 10
	maxSliceBytes = 1 << 20
)

// Window sizes the slices of old entries for one member. The caller sends the next slice once the
// last is acknowledged. A slice has what the log has grown meanwhile, which the link would carry
// anyway, so the member gains on the log whatever else uses the link. The rest of a slice has a fixed
// size, so its rate falls as a queue lengthens the round trip. The zero value starts a catch-up.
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
	growthBytes := logBytes - w.logBytes
	w.minRoundTrip, w.logBytes, w.startedAt = min(w.minRoundTrip, now-w.startedAt), logBytes, now
	// Doubling keeps one slow round trip from allowing a large slice.
	w.excessBytes = max(minSliceBytes, min(2*w.excessBytes, uint64(excessRate*w.minRoundTrip.Seconds()), maxSliceBytes))
	return min(w.excessBytes+uint64(growthGain*float64(growthBytes)), maxSliceBytes)
}
