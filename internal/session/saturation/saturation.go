// Package saturation decides whether a controller has more work than it can do, and which share of its
// agents it keeps. It performs no I/O and takes time as an argument. See journal/saturation.md.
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
	// MaxLag is the lag up to which a controller takes more agents. It is saturated once
	// confirmationCount samples in a row are above that, until holdDuration after the last of them.
	MaxLag            = 100 * time.Millisecond
	confirmationCount = 4
	holdDuration      = time.Second
	// A replica that has applied nothing of its backlog for progressTimeout is stuck.
	progressTimeout = 2 * time.Second

	// FullShare is the Share of a controller that keeps all of its agents.
	FullShare = 8
	// A controller is an outlier if its lag is above minSheddingLag plus outlierFactor times the others' median, and at most
	// 1/saturatedDivisor of them are saturated. That median is the highest of the last medianMemory.
	minSheddingLag, medianMemory    = 250 * time.Millisecond, 2 * time.Second
	outlierFactor, saturatedDivisor = 3, 4
	// An outlier lowers its share by one in each sheddingInterval, unless the lag falls by 1/drainDivisor of the elapsed time.
	sheddingInterval, drainDivisor = 250 * time.Millisecond, 8
	// If only its sender lags, by less than senderSheddingDelay, it waits that long and is half as fast. On shared hosts, most such lags end by themselves.
	senderSheddingDelay = 1500 * time.Millisecond
	// A lag that begins above minCatchUpLag is from a pause, a partition or a restart, and says nothing about the capacity.
	minCatchUpLag = time.Second
	// maxExcessStaleness is the staleness, beyond outlierFactor times the median lag, up to which a controller shares a saturation.
	maxExcessStaleness = 5 * time.Second
	// The share rises by one in each recovery interval in which the lag stays within MaxLag of that median. The interval grows
	// by relapseFactor, up to maxRecoveryInterval, if the controller has to shed again after a rise, within relapseDuration.
	minRecoveryInterval, maxRecoveryInterval = 2 * time.Second, time.Minute
	relapseDuration, relapseFactor           = 30 * time.Second, 4
)

// Load is what a controller reports to the others.
type Load struct {
	// Lag is how long a committed change waits until the controller sends it.
	Lag         time.Duration
	IsSaturated bool
	// HasWeight is false if the controller is drained, stopping or without weight, or serves at most
	// half of its weight. Its lag then says nothing about the masters that could take agents.
	HasWeight bool
}

// Sample is one measurement of a controller.
type Sample struct {
	// Lag is Load.Lag. LocalLag is the part in which the change has arrived, and waits for this controller's work.
	Lag, LocalLag time.Duration
	// ApplyLag is the part of LocalLag in the apply loop.
	ApplyLag time.Duration
	// StuckDuration is the time for which the controller has had entries to apply, and has applied none.
	StuckDuration time.Duration
	HasWeight     bool
	// HasArrivals means that many sessions have just started. Their snapshots are work that ends, and that a move would repeat.
	HasArrivals bool
	// Others has the controllers that report and have no verdict.
	Others []Load
}

// State is the immutable result of a sample.
type State struct {
	Load
	// IsShared means that most masters with a weight are saturated, and at least two, so moving agents cannot help.
	IsShared bool
	// IsStuck means that its agents should leave although it is saturated. A transaction that all masters execute for seconds is no such case.
	IsStuck bool
	// Share, from 0 to FullShare, is the part of its weight that the controller can serve.
	Share int
	// MedianLag is the lower median over the masters with a weight, and MaxLag their highest.
	MedianLag, MaxLag time.Duration
}

// Keeps reports whether the agent whose uniform hash is agentHash is within the share.
func (s *State) Keeps(agentHash uint64) bool { return int(agentHash%FullShare) < s.Share }

// IsSharedAt is IsShared, unless the controller's staleness is far above the masters' lag, as after an outage. Any of them then serves an agent sooner.
func (s *State) IsSharedAt(staleness time.Duration) bool {
	return s.IsShared && staleness < maxExcessStaleness+outlierFactor*s.MedianLag
}

// IsAheadOfMedian reports whether the controller lags no more than the median master, and less than the slowest. An agent that returns to it then evens the load out.
func (s *State) IsAheadOfMedian() bool { return s.Lag <= s.MedianLag && s.Lag < s.MaxLag }

// Tracker is one controller's history. The zero value has the full share.
type Tracker struct {
	// isCatchingUp means that the present lag has begun with an outage.
	isCatchingUp                        bool
	laggingCount                        int
	laggingSince, laggedAt, saturatedAt time.Time
	// peakMedian is the others' median lag at peakMedianAt.
	peakMedian   time.Duration
	peakMedianAt time.Time

	lostShare int
	// peakLag is a maximum of the local lag that falls at the least rate of draining. The lag itself falls in steps, one for each batch.
	peakLag                     time.Duration
	sampledAt, shedAt, raisedAt time.Time
	recoveryInterval            time.Duration
}

// Update takes the next sample.
func (t *Tracker) Update(now time.Time, sample Sample) *State {
	if t.laggingCount++; sample.LocalLag <= MaxLag {
		t.laggingCount = 0
	}
	if t.laggingCount <= 1 || sample.HasArrivals {
		t.laggingSince = now
	}
	if t.laggingCount == 1 {
		t.isCatchingUp = sample.Lag > minCatchUpLag
	}
	if t.laggingCount >= confirmationCount {
		t.saturatedAt = now
	}
	state := &State{Load: Load{sample.Lag, now.Sub(t.saturatedAt) < holdDuration, sample.HasWeight && t.lostShare < FullShare/2}}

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
	otherLags := slices.Clone(lags)
	saturatedOtherCount := saturatedCount
	if state.HasWeight {
		otherLags = otherLags[:len(lags)-1]
		if state.IsSaturated {
			saturatedOtherCount--
		}
	}
	state.IsShared, state.MedianLag = saturatedCount > max(1, len(lags)/2), computeLowerMedian(lags)
	state.IsStuck = sample.StuckDuration > progressTimeout && !state.IsShared
	if len(lags) > 0 {
		state.MaxLag = slices.Max(lags)
	}
	if median := computeLowerMedian(otherLags); median >= t.peakMedian || now.Sub(t.peakMedianAt) > medianMemory {
		t.peakMedian, t.peakMedianAt = median, now
	}
	canOthersHelp := len(otherLags) > 0 && saturatedOtherCount <= len(otherLags)/saturatedDivisor
	isOutlier := canOthersHelp && !t.isCatchingUp && sample.LocalLag > minSheddingLag+outlierFactor*t.peakMedian
	if sample.LocalLag > MaxLag+t.peakMedian {
		t.laggedAt = now
	}
	t.updateShare(now, sample, isOutlier)
	state.Share = FullShare - t.lostShare
	return state
}

// computeLowerMedian sorts lags, and returns 0 if there are none.
func computeLowerMedian(lags []time.Duration) time.Duration {
	if len(lags) == 0 {
		return 0
	}
	slices.Sort(lags)
	return lags[(len(lags)-1)/2]
}

func (t *Tracker) updateShare(now time.Time, sample Sample, isOutlier bool) {
	lag := sample.LocalLag
	t.peakLag, t.sampledAt = max(lag, t.peakLag-now.Sub(t.sampledAt)/drainDivisor), now
	delay, interval := sheddingInterval, sheddingInterval
	if sample.ApplyLag <= minSheddingLag && lag < senderSheddingDelay {
		delay, interval = senderSheddingDelay, 2*sheddingInterval
	}
	if isDraining := lag < t.peakLag; isOutlier && !isDraining && now.Sub(t.laggingSince) >= delay && now.Sub(t.shedAt) >= interval {
		t.lowerShare(now)
	}
	if t.lostShare > 0 && now.Sub(t.laggedAt) >= t.recoveryInterval && now.Sub(t.raisedAt) >= t.recoveryInterval {
		t.lostShare, t.raisedAt = t.lostShare-1, now
	}
}

func (t *Tracker) lowerShare(now time.Time) {
	switch {
	case t.lostShare == 0 && now.Sub(t.raisedAt) > relapseDuration:
		t.recoveryInterval = minRecoveryInterval
	case t.raisedAt.After(t.shedAt):
		t.recoveryInterval = min(relapseFactor*t.recoveryInterval, maxRecoveryInterval)
	}
	t.lostShare, t.shedAt = min(t.lostShare+1, FullShare), now
}
