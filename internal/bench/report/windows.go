package report

import (
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
)

// The results of windowIntervals.classify.
const (
	inSteady = iota
	inFault
	inRecovery
	windowCount
)

// windowIntervals holds the fault and recovery windows of a Timeline.
type windowIntervals struct{ faults, recoveries []fault.Interval }

// findWindows computes the windows once, so Timeline must not change after its first call.
func (t *Timeline) findWindows() *windowIntervals {
	if t.windows == nil {
		t.windows = new(windowIntervals)
		for _, events := range groupEvents(t.Events) {
			t.windows.faults = append(t.windows.faults, getFaultWindow(events[0]))
		}
		for _, event := range t.Events {
			t.windows.recoveries = append(t.windows.recoveries, t.getRecoveryWindow(event))
		}
	}
	return t.windows
}

// classify gives a fault window precedence over a recovery window.
func (w *windowIntervals) classify(scheduled time.Time) int {
	switch {
	case isInAny(w.faults, scheduled):
		return inFault
	case isInAny(w.recoveries, scheduled):
		return inRecovery
	}
	return inSteady
}

// SplitWindows summarizes the latencies of changes, which need not be those of t, by t's windows.
func (t *Timeline) SplitWindows(changes []Change) Windows {
	windows := t.findWindows()
	var latencies [windowCount][]time.Duration
	for _, change := range changes {
		window := windows.classify(change.Scheduled)
		latencies[window] = append(latencies[window], change.Latency)
	}
	return Windows{
		Steady: NewDistribution(latencies[inSteady]), Fault: NewDistribution(latencies[inFault]), Recovery: NewDistribution(latencies[inRecovery]),
		All: NewDistribution(slices.Concat(latencies[:]...)),
	}
}
