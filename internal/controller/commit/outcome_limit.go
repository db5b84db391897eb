package commit

import (
	"time"

	"golang.org/x/time/rate"
)

// outcomeLimits bound the memory of the recorded outcomes through the rate at which they are recorded. A bound on the
// memory alone would admit any rate until it is reached, and none until the first outcomes expire. See journal/sustained-rate.md.
type outcomeLimits struct {
	// Above burstBytes the heavy tenants are slowed while the log records more than sustainedRate outcomes
	// per second, and a controller admits at most a tenth more than that rate.
	burstBytes    int64
	sustainedRate float64
	// Above maxBytes, which takes several controllers at that rate or wrong clocks, a controller admits excessRate.
	maxBytes int64
}

// defaultOutcomeLimits.maxBytes holds burstBytes, and intent.RequestRetention at the admitted rate.
var defaultOutcomeLimits = outcomeLimits{burstBytes: 256 << 20, sustainedRate: 55_000, maxBytes: 1536 << 20}

// excessRate is not 0, because only log entries evict outcomes, 16 each.
const excessRate = 1000

// outcomeLimiter enforces outcomeLimits.
type outcomeLimiter struct {
	limits            outcomeLimits
	sustained, excess *rate.Limiter

	// Only measurePressure uses these fields.
	measuredAt    time.Time
	recordedCount uint32
}

func newOutcomeLimiter(limits outcomeLimits) *outcomeLimiter {
	newLimiter := func(perSecond float64) *rate.Limiter { return rate.NewLimiter(rate.Limit(perSecond), int(perSecond/4)) }
	return &outcomeLimiter{limits: limits, sustained: newLimiter(limits.sustainedRate * 1.1), excess: newLimiter(excessRate)}
}

// admitOutcome reports whether a transaction may add an outcome to those of byteCount bytes.
func (o *outcomeLimiter) admitOutcome(byteCount int64) bool {
	return (byteCount <= o.limits.maxBytes || o.excess.Allow()) && (byteCount <= o.limits.burstBytes || o.sustained.Allow())
}

// measurePressure returns admission.Measurements.OutcomePressure since its last call. recordedCount may wrap around.
func (o *outcomeLimiter) measurePressure(byteCount int64, recordedCount uint32) float64 {
	now := time.Now()
	recordedRate := float64(recordedCount-o.recordedCount) / max(now.Sub(o.measuredAt), time.Millisecond).Seconds()
	o.measuredAt, o.recordedCount = now, recordedCount
	switch {
	case byteCount > o.limits.maxBytes:
		return recordedRate / (excessRate / 2)
	case byteCount > o.limits.burstBytes:
		return recordedRate / o.limits.sustainedRate
	}
	return 0
}
