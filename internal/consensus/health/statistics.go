package health

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// averageTimeConstant is that of the moving averages in a probe.
	averageTimeConstant = 100 * time.Millisecond
	peakHalfLife        = time.Second
)

// updateAverage returns an exponential moving average after sample has held for elapsed.
func updateAverage[T ~int64 | ~float32](average, sample T, elapsed, timeConstant time.Duration) T {
	return average + T(float64(sample-average)*-math.Expm1(-float64(elapsed)/float64(timeConstant)))
}

// peak is a maximum that decays with peakHalfLife.
type peak struct{ value, at time.Duration }

func (p peak) getValue(now time.Duration) time.Duration {
	return time.Duration(float64(p.value) * math.Exp2(-float64(now-p.at)/float64(peakHalfLife)))
}

func (p *peak) add(now, sample time.Duration) { p.value, p.at = max(p.getValue(now), sample), now }

// getMedian returns the lower median of getValue over the voters that send
// probes, except excluded. A faulty minority cannot raise it.
func getMedian[T cmp.Ordered](d *Detector, excluded *member, getValue func(*member) T) (median T) {
	values := make([]T, 0, 8)
	for _, m := range d.members {
		if m.isVoter && m != excluded && m.report != nil && !d.isLongSilent(m) {
			values = append(values, getValue(m))
		}
	}
	if len(values) == 0 {
		return median
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
