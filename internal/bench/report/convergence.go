package report

import (
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
)

// convergenceLag is how far behind the intent a converged switch may be.
const convergenceLag = time.Second

// measureConvergence returns the time from the end of ended until every
// switch is within convergenceLag of the intent and stays there until the next fault.
// A switch is behind from a change's scheduled time, so a stalled cluster has not converged.
func (t *Timeline) measureConvergence(ended fault.Event) time.Duration {
	end := ended.End
	nextStart := t.Load.End.Add(convergenceLag)
	if next := slices.IndexFunc(t.Events, func(event fault.Event) bool { return event.Start.After(end) }); next >= 0 {
		nextStart = t.Events[next].Start
	}
	var convergence time.Duration
	for _, change := range slices.Concat(t.Changes, t.UnreachableChanges) {
		if change.Latency > convergenceLag && change.Scheduled.Add(convergenceLag).Before(nextStart) {
			convergence = max(convergence, change.Scheduled.Add(change.Latency).Sub(end))
		}
	}
	// A switch that no change affects is behind until it has its first table.
	for _, snapshot := range t.Snapshots {
		if ended.Action == fault.ColdStart && snapshot.isFirst() {
			convergence = max(convergence, snapshot.SweptAt.Sub(end))
		}
	}
	return convergence
}

// describeConvergence sets the figures of the time after last, the event of described that ended last.
func (t *Timeline) describeConvergence(described *Fault, last fault.Event) {
	end, convergence := last.End, t.measureConvergence(last)
	window := fault.Interval{Start: end, End: end.Add(max(convergence, convergenceLag))}
	var acknowledgements []time.Duration
	for _, change := range t.Changes {
		if window.Contains(change.Scheduled) {
			acknowledgements = append(acknowledgements, change.Acknowledgement)
		}
	}
	described.ConvergenceMs, described.ConvergenceAcknowledgementMs = ToMilliseconds(convergence), NewDistribution(acknowledgements)
	described.ConvergedUnderLoad = len(t.Changes) == 0 || end.Add(convergence).Before(t.Changes[len(t.Changes)-1].Scheduled)
	for _, election := range t.Elections {
		if window.Contains(election) {
			described.ConvergenceElections++
		}
	}
}

// FindLongestGap returns the longest part of interval without any of instants, which it sorts.
func FindLongestGap(instants []time.Time, interval fault.Interval) (longest time.Duration) {
	slices.SortFunc(instants, time.Time.Compare)
	previous := interval.Start
	for _, instant := range instants {
		if interval.Contains(instant) {
			longest, previous = max(longest, instant.Sub(previous)), instant
		}
	}
	return max(longest, interval.End.Sub(previous))
}
