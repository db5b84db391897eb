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

func roundToThousandths(value float64) float64 { return math.Round(value*1000) / 1000 }

// Percentiles is a Distribution with the 90th percentile.
type Percentiles struct {
	Distribution
	P90 float64 `json:"p90"`
}

// newPercentiles sorts durations and returns their nearest-rank percentiles.
func newPercentiles(durations []time.Duration) Percentiles {
	if len(durations) == 0 {
		return Percentiles{}
	}
	slices.Sort(durations)
	getPercentile := func(percent int) float64 {
		return ToMilliseconds(durations[(len(durations)*percent+99)/100-1])
	}
	return Percentiles{Distribution{Count: len(durations), P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}, getPercentile(90)}
}

// NewDistribution sorts durations and returns their nearest-rank percentiles.
func NewDistribution(durations []time.Duration) Distribution {
	return newPercentiles(durations).Distribution
}

// computeMean returns the mean of durations, which must not be empty, in milliseconds.
func computeMean(durations []time.Duration) float64 {
	var sum time.Duration
	for _, duration := range durations {
		sum += duration
	}
	return ToMilliseconds(sum / time.Duration(len(durations)))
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
	return Spread{Median: roundToThousandths(median), Worst: values[len(values)-1]}
}
