package egress

import (
	"math"
	"slices"
	"time"
)

// interval collects the observations between two adjustments of a rate.
type interval struct {
	start time.Time
	// cost is that of the limiter's class. The packet counts are of all classes.
	cost                 float64
	sentCount, lostCount int
	delays               []time.Duration
	// lastSendTime is that of the latest packet among the samples.
	lastSendTime time.Time
}

// addSample reports whether the interval is complete.
func (i *interval) addSample(now time.Time, sample Sample, minSampleCount int) (isComplete bool) {
	if i.start.IsZero() {
		i.start = now.Add(-sample.RoundTrip)
	}
	elapsed := now.Sub(i.start)
	i.delays = append(i.delays, max(0, sample.RoundTrip-sample.MinRoundTrip))
	if sendTime := now.Add(-sample.RoundTrip); sendTime.After(i.lastSendTime) {
		i.lastSendTime = sendTime
	}
	return elapsed >= minInterval && len(i.delays) >= minSampleCount
}

func (i *interval) sortDelays() []time.Duration {
	slices.Sort(i.delays)
	return i.delays
}

// getLossRatio subtracts two standard deviations, so that chance among few packets does not look like congestion.
func (i *interval) getLossRatio() float64 {
	lostCount := float64(i.lostCount)
	return max(0, lostCount-2*math.Sqrt(lostCount)) / max(float64(i.sentCount), lostCount, 1)
}
