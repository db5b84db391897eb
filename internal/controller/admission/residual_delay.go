package admission

import "time"

const (
	// residualSampleCount samples at the least heavy rate give the residual delay, if their mean is at most maxResidualDelay.
	residualSampleCount = 10
	maxResidualDelay    = 100 * time.Millisecond
	// It is forgotten after residualTimeoutCount consecutive samples that do not need it.
	residualTimeoutCount = 30
)

// residualDelay is the delivery delay that has remained while the heavy tenants had their least rate, as on busy hosts.
// They do not cause it, and counting it would hold them at that rate for good. See journal/work-conserving-admission.md.
type residualDelay struct {
	delay time.Duration
	// sum and first are of the last sampleCount samples, which had the least rate.
	sum, first             time.Duration
	sampleCount, idleCount int
}

// subtractFrom takes one sample, and returns the part of it that the heavy tenants may have caused.
func (r *residualDelay) subtractFrom(sample time.Duration, isAtMinRate bool) time.Duration {
	// A delay that falls is the rest of their own backlog.
	if !isAtMinRate || r.sampleCount == 0 || sample < r.first-maxDeliveryDelay {
		r.sum, r.first, r.sampleCount = 0, sample, 0
	}
	if isAtMinRate {
		r.sum, r.sampleCount = r.sum+sample, r.sampleCount+1
	}
	if r.sampleCount == residualSampleCount {
		if mean := r.sum / residualSampleCount; mean <= maxResidualDelay {
			r.delay = mean
		}
		r.sampleCount = 0
	}
	if r.idleCount++; sample > maxDeliveryDelay {
		r.idleCount = 0
	} else if r.idleCount >= residualTimeoutCount {
		r.delay = 0
	}
	return sample - r.delay
}
