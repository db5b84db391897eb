package report

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/phase"
)

// newPhaseReport has 200 changes in each window, which spend 1 ms in every phase. The last two wait 10 ms longer for the sync.
func newPhaseReport(t *testing.T) *Report {
	timeline := &Timeline{
		Load:   fault.Interval{Start: toTime(0), End: toTime(10_000)},
		Events: []fault.Event{{Action: fault.Kill, Controller: "a", Start: toTime(1000), End: toTime(3000)}},
	}
	var changes []TracedChange
	for index := range 400 {
		change := TracedChange{Change: Change{Scheduled: toTime(int64(index) * 5), Latency: 16 * time.Millisecond}, Path: phase.Path{Controller: "b", Fleet: "f"}}
		for number := range change.Durations {
			change.Durations[number] = time.Millisecond
		}
		if index%200 >= 198 {
			change.Durations[6], change.Latency, change.Controller = 11*time.Millisecond, 26*time.Millisecond, "c"
			change.IsFleetCollecting = index%2 == 0
			change.FanOut, change.HalfLatency, change.MostLatency = wideFanOut+1, 20*time.Millisecond, 24*time.Millisecond
		}
		changes = append(changes, change)
	}
	result := new(Report)
	result.AddPhases(timeline, changes, func(period fault.Interval) []phase.Milestone {
		require.Equal(t, fault.Interval{Start: toTime(1000), End: toTime(3000)}, period)
		return []phase.Milestone{{Name: "granted", Offsets: []time.Duration{3 * time.Millisecond, time.Millisecond}}}
	})
	return result
}

func TestPhasesNameWhatWasLast(t *testing.T) {
	phases := newPhaseReport(t).PhasesMs
	require.Equal(t, phases.Steady, phases.Fault)
	require.Equal(t, PhaseRow{"sync", phase.Disk, Percentiles{Distribution{200, 1, 1, 11}, 1}, 1, 11}, phases.Steady.Phases[6])
	require.Equal(t, PhaseRow{"total", "", Percentiles{Distribution{200, 16, 16, 26}, 16}, 16, 26}, phases.Steady.Total)
	require.Equal(t, map[phase.Activity]float64{phase.Waiting: 4, phase.Sending: 6, phase.Computing: 4, phase.Disk: 2}, phases.Steady.Activities)
	require.Equal(t, SlowestChanges{2, 2, map[string]int{"sync": 2}, map[string]int{"c": 2}, map[string]int{"f": 2}, 0, 1}, phases.Steady.Slowest)
	require.Equal(t, WideProgress{Distribution{2, 20, 20, 20}, Distribution{2, 24, 24, 24}, Distribution{2, 26, 26, 26}}, phases.Steady.Wide)
	require.Equal(t, []Takeover{{1000, []Milestone{{"granted", Percentiles{Distribution{2, 1, 3, 3}, 3}}}}}, phases.Takeovers)
}

func TestBriefHasThePhases(t *testing.T) {
	var brief strings.Builder
	require.NoError(t, newPhaseReport(t).WriteBrief(&brief))
	for _, expected := range []string{" sync 1.0/1.0/11.0 ", "of the slowest 2: sync 2, c 2, f 2, wide 2", "20.0/24.0/26.0", "granted 1.0/3.0/3.0"} {
		require.Contains(t, brief.String(), expected)
	}
	require.Equal(t, "0/.05/1.0/12.3/100", formatFigures(0.001, 0.049, 0.999, 12.34, 99.99))
}
