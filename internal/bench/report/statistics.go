package report

import (
	"math"
	"slices"
	"time"
)

// ToMilliseconds returns duration in milliseconds, rounded to microseconds.
func ToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Round(time.Microsecond).Microseconds()) / 1000
}

// NewDistribution sorts durations and returns their nearest-rank percentiles.
func NewDistribution(durations []time.Duration) Distribution {
	if len(durations) == 0 {
		return Distribution{}
	}
	slices.Sort(durations)
	getPercentile := func(percent int) float64 {
		return ToMilliseconds(durations[(len(durations)*percent+99)/100-1])
	}
	return Distribution{Count: len(durations), P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}

// newSpread ignores the faults for which getValue returns 0: the figure does not apply to them.
func newSpread(faults []Fault, getValue func(Fault) float64) Spread {
	var values []float64
	for _, fault := range faults {
		if value := getValue(fault); value != 0 {
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return Spread{}
	}
	slices.Sort(values)
	median := (values[(len(values)-1)/2] + values[len(values)/2]) / 2
	return Spread{Median: math.Round(median*1000) / 1000, Worst: values[len(values)-1]}
}
