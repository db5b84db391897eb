package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/phase"
)

// Phases says where the time went.
type Phases struct {
	Steady    PhaseTable `json:"steady,omitzero"`
	Fault     PhaseTable `json:"fault,omitzero"`
	Takeovers []Takeover `json:"takeovers,omitempty"`
}

// PhaseTable covers the sampled changes of one window.
type PhaseTable struct {
	Phases []PhaseRow `json:"phases"`
	Total  PhaseRow   `json:"total"`
	// Activities sums the phases' FastMean by their Activity.
	Activities map[phase.Activity]float64 `json:"activities"`
	Slowest    SlowestChanges             `json:"slowest"`
	Wide       WideProgress               `json:"wide,omitzero"`
}

// PhaseRow describes the durations of one phase.
type PhaseRow struct {
	Name     string         `json:"name"`
	Activity phase.Activity `json:"activity,omitempty"`
	Percentiles
	// FastMean is the mean over the fastest 90% of the changes, and SlowMean over the slowest 1%. Each sums to that of the total.
	FastMean float64 `json:"fastest_90_percent_mean"`
	SlowMean float64 `json:"slowest_1_percent_mean"`
}

// SlowestChanges counts the slowest 1% of the changes by their longest phase, and by the controller and the fleet of their last switch.
type SlowestChanges struct {
	Count       int            `json:"count"`
	WideCount   int            `json:"wide_count"`
	Phases      map[string]int `json:"phases"`
	Controllers map[string]int `json:"controllers"`
	Fleets      map[string]int `json:"fleets"`
	// These count those whose controller or fleet was probably collecting garbage.
	ControllerCollectionCount int `json:"controller_collection_count"`
	FleetCollectionCount      int `json:"fleet_collection_count"`
}

// WideProgress says when half, 90% and all of their switches had the changes with a fan-out above 1,000.
type WideProgress struct {
	Half Distribution `json:"half"`
	Most Distribution `json:"ninety_percent"`
	All  Distribution `json:"all"`
}

// Takeover holds the milestones of the fault at AtMs.
type Takeover struct {
	AtMs       float64     `json:"at_ms"`
	Milestones []Milestone `json:"milestones"`
}

// Milestone describes the times from a fault until each controller or agent had passed a step.
type Milestone struct {
	Name string `json:"name"`
	Percentiles
}

// TracedChange is a Change with its path.
type TracedChange struct {
	Change
	phase.Path
	// HalfLatency and MostLatency end when half and 90% of the switches had the change.
	HalfLatency, MostLatency time.Duration
}

// AddPhases sets PhasesMs. findMilestones returns those within its interval.
func (r *Report) AddPhases(t *Timeline, changes []TracedChange, findMilestones func(fault.Interval) []phase.Milestone) {
	windows := t.findWindows()
	var byWindow [windowCount][]TracedChange
	for _, change := range changes {
		window := windows.classify(change.Scheduled)
		byWindow[window] = append(byWindow[window], change)
	}
	r.PhasesMs = &Phases{Steady: newPhaseTable(byWindow[inSteady]), Fault: newPhaseTable(byWindow[inFault])}
	for _, events := range groupEvents(t.Events) {
		first := events[0]
		if first.Controller == "" {
			continue
		}
		takeover := Takeover{AtMs: ToMilliseconds(first.Start.Sub(t.Load.Start))}
		// After the fault's end, agents return to the controller.
		for _, milestone := range findMilestones(fault.Interval{Start: first.Start, End: first.Start.Add(min(faultWindow, first.End.Sub(first.Start)))}) {
			takeover.Milestones = append(takeover.Milestones, Milestone{milestone.Name, newPercentiles(milestone.Offsets)})
		}
		if len(takeover.Milestones) > 0 {
			r.PhasesMs.Takeovers = append(r.PhasesMs.Takeovers, takeover)
		}
	}
}

func newPhaseTable(changes []TracedChange) (table PhaseTable) {
	if len(changes) == 0 {
		return table
	}
	slices.SortFunc(changes, func(a, b TracedChange) int { return cmp.Compare(a.Latency, b.Latency) })
	fastCount, slowStart := (len(changes)*90+99)/100, len(changes)*99/100
	newRow := func(definition phase.Definition, getDuration func(*TracedChange) time.Duration) PhaseRow {
		durations := make([]time.Duration, len(changes))
		for index := range changes {
			durations[index] = getDuration(&changes[index])
		}
		row := PhaseRow{Name: definition.Name, Activity: definition.Activity, FastMean: computeMean(durations[:fastCount]), SlowMean: computeMean(durations[slowStart:])}
		row.Percentiles = newPercentiles(durations)
		return row
	}
	table.Activities = map[phase.Activity]float64{}
	for index, definition := range phase.All {
		row := newRow(definition, func(change *TracedChange) time.Duration { return change.Durations[index] })
		table.Phases = append(table.Phases, row)
		table.Activities[row.Activity] = roundToThousandths(table.Activities[row.Activity] + row.FastMean)
	}
	table.Total = newRow(phase.Definition{Name: "total"}, func(change *TracedChange) time.Duration { return change.Latency })
	table.Slowest, table.Wide = countSlowest(changes[slowStart:]), newWideProgress(changes)
	return table
}

func countSlowest(changes []TracedChange) SlowestChanges {
	slowest := SlowestChanges{Count: len(changes), Phases: map[string]int{}, Controllers: map[string]int{}, Fleets: map[string]int{}}
	for _, change := range changes {
		slowest.Phases[phase.All[slices.Index(change.Durations[:], slices.Max(change.Durations[:]))].Name]++
		slowest.Controllers[change.Controller]++
		slowest.Fleets[change.Fleet]++
		if change.FanOut > wideFanOut {
			slowest.WideCount++
		}
		if change.IsControllerCollecting {
			slowest.ControllerCollectionCount++
		}
		if change.IsFleetCollecting {
			slowest.FleetCollectionCount++
		}
	}
	return slowest
}

func newWideProgress(changes []TracedChange) WideProgress {
	var half, most, all []time.Duration
	for _, change := range changes {
		if change.FanOut > wideFanOut {
			half, most, all = append(half, change.HalfLatency), append(most, change.MostLatency), append(all, change.Latency)
		}
	}
	return WideProgress{NewDistribution(half), NewDistribution(most), NewDistribution(all)}
}
