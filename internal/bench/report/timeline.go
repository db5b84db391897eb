package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
)

const (
	faultWindow       = 5 * time.Second
	minRecoveryWindow = 5 * time.Second
	// wideFanOut is the fan-out above which a change is also reported separately.
	wideFanOut = 1000
	// simultaneity is the longest time between the starts of events that count as one fault.
	simultaneity = 500 * time.Millisecond
	// detectionSlack allows for a detected fault's start being later than its first effect.
	detectionSlack  = 50 * time.Millisecond
	maxSeriesPoints = 1200
	// detectionWindow is how long a fault may take to be detected and failed over.
	detectionWindow = time.Second
	// stallEffectDuration is how long after its end a controller's stall explains a move or an election.
	stallEffectDuration = 250 * time.Millisecond
)

// Timeline is what happened during the load.
type Timeline struct {
	Load       fault.Interval
	VoterCount int
	// Changes is in order of Scheduled, Events of Start and Snapshots of SweptAt.
	Changes   []Change
	Events    []fault.Event
	Snapshots []Snapshot
	Elections []time.Time
	// OpenVSwitchChanges end at the last real Open vSwitch, and Changes at the last other switch.
	OpenVSwitchChanges []Change
	// UnreachableChanges end at the last switch whose agent was stopped or cut off meanwhile. Changes leave those switches out.
	UnreachableChanges []Change
	// Stalls are too short and too many to have windows. Only that of a controller explains a failover.
	Stalls []fault.Event

	windows *windowIntervals
}

// Change is one latency sample.
type Change struct {
	Scheduled time.Time
	// Latency ends at the last switch, and Acknowledgement when the call returned.
	Latency, Acknowledgement time.Duration
	FanOut                   int
}

// Snapshot is a verified snapshot of one agent. PreviousMaster is empty for a switch's first.
type Snapshot struct {
	Hypervisor             string
	SweptAt                time.Time
	PreviousMaster, Master string
	// Abandoned is the last controller that the agent tried without success between the two.
	Reason, Abandoned string
	// Upgrade says that the agent prefers Master to PreviousMaster.
	Upgrade               bool
	EntryCount, ByteCount uint64
}

func (s Snapshot) isFirst() bool { return s.PreviousMaster == "" }

func (s Snapshot) isMove() bool { return !s.isFirst() && s.PreviousMaster != s.Master }

// AddTimeline sets the latency and failover figures.
func (r *Report) AddTimeline(t *Timeline) {
	r.Faults = []Fault{}
	for _, events := range groupEvents(t.Events) {
		described := t.describeFault(events)
		r.ConvergenceMs = max(r.ConvergenceMs, described.ConvergenceMs)
		r.Faults = append(r.Faults, described)
		r.ResyncMsMax = max(r.ResyncMsMax, described.ResyncMs)
	}
	r.LatencyMs, r.OpenVSwitchLatencyMs, r.UnreachableLatencyMs = t.SplitWindows(t.Changes), t.SplitWindows(t.OpenVSwitchChanges), t.SplitWindows(t.UnreachableChanges)
	r.WideLatencyMs = t.SplitWindows(slices.DeleteFunc(slices.Clone(t.Changes), func(change Change) bool { return change.FanOut <= wideFanOut }))
	r.LatencySeries = t.buildSeries()
	r.FaultSummary = FaultSummary{
		Count:                           len(r.Faults),
		FaultP99Ms:                      newSpread(r.Faults, func(f Fault) float64 { return f.LatencyMs.P99 }),
		SettledP99Ms:                    newSpread(r.Faults, func(f Fault) float64 { return f.SettledLatencyMs.P99 }),
		WorstChangeMs:                   newSpread(r.Faults, func(f Fault) float64 { return f.WorstChangeMs }),
		RecoveryP99Ms:                   newSpread(r.Faults, func(f Fault) float64 { return f.RecoveryLatencyMs.P99 }),
		ResyncMs:                        newSpread(r.Faults, func(f Fault) float64 { return f.ResyncMs }),
		SnapshotBytesPerAgent:           newSpread(r.Faults, func(f Fault) float64 { return f.SnapshotBytesPerAgent }),
		ConvergenceMs:                   newSpread(r.Faults, func(f Fault) float64 { return f.ConvergenceMs }),
		ConvergenceAcknowledgementP99Ms: newSpread(r.Faults, func(f Fault) float64 { return f.ConvergenceAcknowledgementMs.P99 }),
		CatchUpMs:                       newSpread(r.Faults, func(f Fault) float64 { return f.CatchUpMs }),
	}
	var stallDurations []time.Duration
	for _, stall := range t.Stalls {
		stallDurations = append(stallDurations, stall.End.Sub(stall.Start))
	}
	r.StallMs = NewDistribution(stallDurations)
	r.countFailovers(t)
}

// groupEvents puts consecutive events into one group if they are one fault of several controllers.
func groupEvents(events []fault.Event) (groups [][]fault.Event) {
	for _, event := range events {
		if last := len(groups) - 1; last >= 0 && isOneFault(groups[last][0], event) {
			groups[last] = append(groups[last], event)
		} else {
			groups = append(groups, []fault.Event{event})
		}
	}
	return groups
}

func isOneFault(first, later fault.Event) bool {
	return first.InZoneLoss && later.InZoneLoss || first.Action == later.Action && later.Start.Sub(first.Start) < simultaneity
}

// getFaultWindow covers all of a fault of agents alone, whose changes wait for its end.
func getFaultWindow(event fault.Event) fault.Interval {
	if event.Controller == "" && !event.InZoneLoss && event.End.Sub(event.Start) > faultWindow {
		return fault.Interval{Start: event.Start, End: event.End}
	}
	return fault.Interval{Start: event.Start, End: event.Start.Add(faultWindow)}
}

func (t *Timeline) getRecoveryWindow(event fault.Event) fault.Interval {
	return fault.Interval{Start: event.End, End: event.End.Add(max(minRecoveryWindow, t.measureRebalancing(event), t.measureConvergence(event)))}
}

// selectSnapshots returns each agent's first snapshot that satisfies accept,
// from since until the next fault of event's controller.
func (t *Timeline) selectSnapshots(event fault.Event, since time.Time, accept func(Snapshot) bool) (selected []Snapshot) {
	next := slices.IndexFunc(t.Events, func(other fault.Event) bool {
		return other.Controller == event.Controller && other.Start.After(event.Start)
	})
	seen := make(map[string]bool)
	for _, snapshot := range t.Snapshots {
		if next >= 0 && snapshot.SweptAt.After(t.Events[next].Start) {
			break
		}
		if snapshot.SweptAt.After(since) && !seen[snapshot.Hypervisor] && accept(snapshot) {
			seen[snapshot.Hypervisor] = true
			selected = append(selected, snapshot)
		}
	}
	return selected
}

// measureRebalancing returns the time from the end of event until the last
// agent that left its controller during it is back.
func (t *Timeline) measureRebalancing(event fault.Event) time.Duration {
	departed := make(map[string]bool)
	for _, snapshot := range t.selectDepartures(event) {
		departed[snapshot.Hypervisor] = snapshot.isMove()
	}
	returns := t.selectSnapshots(event, event.End, func(s Snapshot) bool {
		return departed[s.Hypervisor] && s.Master == event.Controller && s.Upgrade
	})
	if len(returns) == 0 {
		return 0
	}
	return returns[len(returns)-1].SweptAt.Sub(event.End)
}

// getEffectPeriod returns the time in which event explains a move or an election.
func getEffectPeriod(event fault.Event) fault.Interval {
	return fault.Interval{Start: event.Start.Add(-detectionSlack), End: event.Recovered.Add(faultWindow)}
}

// selectDepartures returns the snapshots of the agents that event took their master from.
func (t *Timeline) selectDepartures(event fault.Event) []Snapshot {
	period := getEffectPeriod(event)
	// An agent of a lost zone has lost every controller, and sweeps only after the zone's return.
	isInLostZone := map[string]bool{}
	for _, other := range t.Events {
		if other.InZoneLoss && event.InZoneLoss {
			for _, hypervisor := range other.Hypervisors {
				isInLostZone[hypervisor] = true
			}
		}
	}
	return t.selectSnapshots(event, period.Start, func(s Snapshot) bool {
		return !isInLostZone[s.Hypervisor] && s.PreviousMaster == event.Controller && period.Contains(s.SweptAt) && (!s.Upgrade || s.SweptAt.Before(event.End))
	})
}

func (t *Timeline) describeFault(events []fault.Event) (described Fault) {
	var recoveryWindows []fault.Interval
	first := events[0]
	described = Fault{Action: first.Action, AtMs: ToMilliseconds(first.Start.Sub(t.Load.Start))}
	if first.InZoneLoss {
		described.Action = fault.ZoneLoss
	}
	last := slices.MaxFunc(events, func(a, b fault.Event) int { return a.End.Compare(b.End) })
	described.EndMs = ToMilliseconds(last.End.Sub(t.Load.Start))
	t.describeConvergence(&described, last)
	var snapshotCount, byteCount uint64
	for _, event := range events {
		recoveryWindows = append(recoveryWindows, t.getRecoveryWindow(event))
		if event.Controller == "" {
			described.Targets = append(described.Targets, fmt.Sprintf("%d agents", len(event.Hypervisors)))
			continue
		}
		described.Targets = append(described.Targets, event.Controller)
		described.HitLeader = described.HitLeader || event.WasLeader
		described.CatchUpMs = max(described.CatchUpMs, ToMilliseconds(event.Recovered.Sub(event.End)))
		described.RebalanceMs = max(described.RebalanceMs, ToMilliseconds(t.measureRebalancing(event)))
		for _, snapshot := range t.selectDepartures(event) {
			if snapshot.isMove() {
				described.AgentsMoved++
			}
			described.ResyncMs = max(described.ResyncMs, ToMilliseconds(snapshot.SweptAt.Sub(first.Start)))
			described.SnapshotEntries += snapshot.EntryCount
			snapshotCount, byteCount = snapshotCount+1, byteCount+snapshot.ByteCount
		}
	}
	described.SnapshotBytesPerAgent = float64(byteCount / max(1, snapshotCount))
	window := getFaultWindow(first)
	described.LatencyMs = t.summarizeChanges(func(c Change) bool { return window.Contains(c.Scheduled) })
	afterDetection := fault.Interval{Start: first.Start.Add(detectionWindow), End: first.End}
	described.SettledLatencyMs = t.summarizeChanges(func(c Change) bool { return afterDetection.Contains(c.Scheduled) })
	described.RecoveryLatencyMs = t.summarizeChanges(func(c Change) bool {
		return !window.Contains(c.Scheduled) && isInAny(recoveryWindows, c.Scheduled)
	})
	// A change that was in flight when the fault began is in neither window, but often waits longest.
	described.WorstChangeMs = t.summarizeChanges(func(c Change) bool {
		return c.Scheduled.Add(c.Latency).After(first.Start) &&
			slices.ContainsFunc(recoveryWindows, func(recovery fault.Interval) bool { return c.Scheduled.Before(recovery.End) })
	}).Max
	return described
}

func isInAny(intervals []fault.Interval, instant time.Time) bool {
	return slices.ContainsFunc(intervals, func(interval fault.Interval) bool { return interval.Contains(instant) })
}

func (t *Timeline) summarizeChanges(accept func(Change) bool) Distribution {
	var latencies []time.Duration
	for _, change := range t.Changes {
		if accept(change) {
			latencies = append(latencies, change.Latency)
		}
	}
	return NewDistribution(latencies)
}

func (t *Timeline) buildSeries() []SeriesPoint {
	const resolution = 100 * time.Millisecond
	step := resolution * (1 + t.Load.End.Sub(t.Load.Start)/(resolution*maxSeriesPoints))
	series := []SeriesPoint{}
	for remaining := t.Changes; len(remaining) > 0; {
		offset := remaining[0].Scheduled.Sub(t.Load.Start).Truncate(step)
		var latencies []time.Duration
		for len(remaining) > 0 && remaining[0].Scheduled.Sub(t.Load.Start) < offset+step {
			latencies, remaining = append(latencies, remaining[0].Latency), remaining[1:]
		}
		series = append(series, SeriesPoint{AtMs: ToMilliseconds(offset), Distribution: NewDistribution(latencies)})
	}
	return series
}

// countFailovers sets the totals of snapshots, moves and elections.
func (r *Report) countFailovers(t *Timeline) {
	var quorumLossWindows []fault.Interval
	for _, loss := range fault.FindPossibleMajorityLoss(t.Events, t.VoterCount) {
		r.NoMajorityMs += ToMilliseconds(loss.End.Sub(loss.Start))
		quorumLossWindows = append(quorumLossWindows, fault.Interval{Start: loss.Start, End: loss.End.Add(faultWindow)})
	}
	since := t.Load.Start
	if len(t.Events) > 0 {
		since = getEffectPeriod(t.Events[0]).Start
	}
	moved, lastSweeps := make(map[string]bool), make(map[string]time.Time)
	r.MoveReasons, r.FalseFailoverReasons = map[string]int{}, map[string]int{}
	for _, snapshot := range t.Snapshots {
		if snapshot.SweptAt.After(since) {
			r.SnapshotEntries += snapshot.EntryCount
			r.SnapshotBytes += snapshot.ByteCount
			if snapshot.isMove() {
				moved[snapshot.Hypervisor] = true
			}
		}
		previousSweep := lastSweeps[snapshot.Hypervisor]
		lastSweeps[snapshot.Hypervisor] = snapshot.SweptAt
		if !snapshot.SweptAt.After(t.Load.Start) || snapshot.isFirst() {
			continue
		}
		reason := cmp.Or(snapshot.Reason, "unknown")
		r.MoveReasons[reason]++
		if !isInAny(quorumLossWindows, snapshot.SweptAt) && t.isFalseFailover(snapshot, previousSweep) {
			r.FalseFailovers++
			r.FalseFailoverReasons[reason]++
		}
	}
	r.AgentsMoved = len(moved)

	for _, election := range t.Elections {
		if election.Before(t.Load.Start) {
			continue
		}
		r.Elections++
		isCause := func(event fault.Event) bool { return event.WasLeader && getEffectPeriod(event).Contains(election) }
		if !isInAny(quorumLossWindows, election) && !slices.ContainsFunc(t.Events, isCause) && !t.hasStall(election, func(stall fault.Event) bool { return stall.WasLeader }) {
			r.FalseElections++
		}
	}
}

// isFalseFailover reports whether a healthy agent left a healthy master,
// other than to rebalance. Leaving and returning to the same master counts too.
// A fault of the agent also explains the first sweep after its start, however long that took.
func (t *Timeline) isFalseFailover(snapshot Snapshot, previousSweep time.Time) bool {
	if snapshot.Reason == "returning" && snapshot.Abandoned != "" {
		snapshot.PreviousMaster = snapshot.Abandoned // The return has failed, so its target must have had the fault.
	}
	hasStalledMaster := t.hasStall(snapshot.SweptAt, func(stall fault.Event) bool {
		return stall.Controller != "" && stall.Controller == snapshot.PreviousMaster
	})
	// An agent that leaves for a fault may also reach a controller that it prefers. The first release gives no reason.
	isRebalancing := snapshot.Upgrade && (snapshot.Reason == "returning" || snapshot.Reason == "")
	return !isRebalancing && !hasStalledMaster && !slices.ContainsFunc(t.Events, func(event fault.Event) bool {
		isFirstAfter := event.Controller == "" && fault.Interval{Start: previousSweep, End: snapshot.SweptAt}.Contains(event.Start)
		return (isFirstAfter || getEffectPeriod(event).Contains(snapshot.SweptAt)) &&
			(event.Controller == snapshot.PreviousMaster || slices.Contains(event.Hypervisors, snapshot.Hypervisor))
	})
}

// hasStall reports whether a stall that satisfies accept was in progress at instant, or had just ended.
func (t *Timeline) hasStall(instant time.Time, accept func(fault.Event) bool) bool {
	return slices.ContainsFunc(t.Stalls, func(stall fault.Event) bool {
		return fault.Interval{Start: stall.Start, End: stall.End.Add(stallEffectDuration)}.Contains(instant) && accept(stall)
	})
}
