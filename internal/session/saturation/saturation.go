// Package saturation decides whether a controller has more work than it can do, and whether most
// masters have. It performs no I/O and takes time as an argument. See journal/saturation.md.
//
// Every decision here is a hint, and breaks no promise if it is wrong.
package saturation

import (
	"slices"
	"time"
)

const (
	// SampleInterval is the period of Tracker.Update.
	SampleInterval = 50 * time.Millisecond
	// MaxLag is the lag up to which a controller has spare capacity. It is saturated once
	// confirmationCount samples in a row are above that, until holdDuration after the last of them.
	MaxLag            = 100 * time.Millisecond
	confirmationCount = 4
	holdDuration      = time.Second
	// maxExcessStaleness is the staleness, beyond outlierFactor times the median lag, up to which a controller shares a saturation.
	maxExcessStaleness, outlierFactor = 5 * time.Second, 3
)

// Load is what a controller reports to the others.
type Load struct {
	// Lag is how long a committed change waits until the controller sends it.
	Lag         time.Duration
	IsSaturated bool
	// HasWeight is false if the controller is drained, stopping or without weight. Its lag then says nothing about the masters.
	HasWeight bool
}

// Sample is one measurement of a controller.
type Sample struct {
	// Lag is Load.Lag. LocalLag is the part in which the change has arrived, and waits for this controller's work.
	Lag, LocalLag time.Duration
	HasWeight     bool
	// Others has the controllers that report and have no verdict.
	Others []Load
}

// State is the immutable result of a sample.
type State struct {
	Load
	// IsShared means that most masters with a weight are saturated, and at least two, so a saturation is no reason to avoid one.
	IsShared bool
	// MedianLag is the lower median over the masters with a weight, and MaxLag their highest.
	MedianLag, MaxLag time.Duration
}

// IsSharedAt is IsShared, unless the controller's staleness is far above the masters' lag, as after an outage. Any of them then serves an agent sooner.
func (s *State) IsSharedAt(staleness time.Duration) bool {
	return s.IsShared && staleness < maxExcessStaleness+outlierFactor*s.MedianLag
}

// IsAheadOfMedian reports whether the controller lags no more than the median master, and less than the slowest. An agent that returns to it then evens the load out.
func (s *State) IsAheadOfMedian() bool { return s.Lag <= s.MedianLag && s.Lag < s.MaxLag }

// Tracker is one controller's history, which ends holdDuration after its lag.
type Tracker struct {
	laggingCount int
	saturatedAt  time.Time
}

// Update takes the next sample.
func (t *Tracker) Update(now time.Time, sample Sample) *State {
	if t.laggingCount++; sample.LocalLag <= MaxLag {
		t.laggingCount = 0
	}
	if t.laggingCount >= confirmationCount {
		t.saturatedAt = now
	}
	state := &State{Load: Load{sample.Lag, now.Sub(t.saturatedAt) < holdDuration, sample.HasWeight}}

	var lags []time.Duration
	saturatedCount := 0
	for _, load := range append(sample.Others, state.Load) {
		if load.HasWeight {
			lags = append(lags, load.Lag)
			if load.IsSaturated {
				saturatedCount++
			}
		}
	}
	if len(lags) > 0 {
		slices.Sort(lags)
		state.IsShared, state.MedianLag, state.MaxLag = saturatedCount > max(1, len(lags)/2), lags[(len(lags)-1)/2], lags[len(lags)-1]
	}
	return state
}
