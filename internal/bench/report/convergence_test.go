package report

import (
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
)

// newPartitionTimeline describes 60 s of 100 changes/s. The agents are cut off from
// 5 s to 25 s, and the changes until catchUpMs all arrive then.
func newPartitionTimeline(catchUpMs int64) *Timeline {
	timeline := &Timeline{
		Load: fault.Interval{Start: toTime(0), End: toTime(60_000)}, VoterCount: 5,
		Events: []fault.Event{{
			Action: fault.PartitionAgents, Hypervisors: []string{"hv-0"},
			Start: toTime(5_000), End: toTime(25_000), Available: toTime(25_000), Recovered: toTime(25_000),
		}},
		Snapshots: []Snapshot{
			{Hypervisor: "hv-0", SweptAt: toTime(-1_000), Master: "a"},
			{Hypervisor: "hv-0", SweptAt: toTime(catchUpMs), PreviousMaster: "a", Master: "b"},
		},
		Elections: []time.Time{toTime(26_000), toTime(59_000)},
	}
	for at := int64(0); at < 60_000; at += 10 {
		change := Change{Scheduled: toTime(at), Latency: 2 * time.Millisecond, Acknowledgement: time.Millisecond}
		if at >= 5_000 && at < catchUpMs {
			change.Latency, change.Acknowledgement = time.Duration(catchUpMs-at)*time.Millisecond, 7*time.Millisecond
		}
		timeline.Changes = append(timeline.Changes, change)
	}
	return timeline
}

func TestConvergence(t *testing.T) {
	relapse := newPartitionTimeline(32_000)
	relapse.Changes[4_000].Latency = 1500 * time.Millisecond
	nextFault := newPartitionTimeline(32_000)
	nextFault.Changes[4_000].Latency = 1500 * time.Millisecond
	nextFault.Events = append(nextFault.Events, fault.Event{Action: fault.Kill, Controller: "a", Start: toTime(40_001), End: toTime(46_000)})
	lateFirstTable := newPartitionTimeline(32_000)
	lateFirstTable.Events[0].Action = fault.ColdStart
	lateFirstTable.Snapshots = append(lateFirstTable.Snapshots, Snapshot{Hypervisor: "hv-1", SweptAt: toTime(34_000), Master: "a"})

	for name, test := range map[string]struct {
		timeline              *Timeline
		expectedMs            float64
		expectedUnderLoad     bool
		expectedElectionCount int
	}{
		"catch-up":             {newPartitionTimeline(32_000), 7_000, true, 1},
		"relapse":              {relapse, 16_500, true, 1},
		"delay by a new fault": {nextFault, 7_000, true, 1},
		"late first table":     {lateFirstTable, 9_000, true, 1},
		"after the load":       {newPartitionTimeline(70_000), 45_000, false, 2},
	} {
		var result Report
		result.AddTimeline(test.timeline)
		partition := result.Faults[0]
		if result.ConvergenceMs != test.expectedMs || partition.ConvergedUnderLoad != test.expectedUnderLoad || partition.ConvergenceElections != test.expectedElectionCount {
			t.Errorf("%s: convergence is %v ms, under load %v, with %d elections; expected %v, %v and %d", name, result.ConvergenceMs,
				partition.ConvergedUnderLoad, partition.ConvergenceElections, test.expectedMs, test.expectedUnderLoad, test.expectedElectionCount)
		}
		if partition.ConvergenceAcknowledgementMs.P99 != 7 || result.LatencyMs.Steady.P99 != 2 || result.FalseFailovers != 0 {
			t.Errorf("%s: acknowledgement p99 %v, steady p99 %v and %d false failovers; expected 7, 2 and 0", name,
				partition.ConvergenceAcknowledgementMs.P99, result.LatencyMs.Steady.P99, result.FalseFailovers)
		}
	}
}

func TestFindLongestGap(t *testing.T) {
	interval := fault.Interval{Start: toTime(0), End: toTime(100)}
	for expectedMs, instants := range map[int][]time.Time{
		100: nil,
		70:  {toTime(70), toTime(-50)},
		60:  {toTime(80), toTime(20)},
		90:  {toTime(10), toTime(500)},
	} {
		if gap := FindLongestGap(instants, interval); gap != time.Duration(expectedMs)*time.Millisecond {
			t.Errorf("the longest gap in %v is %v, expected %d ms", instants, gap, expectedMs)
		}
	}
}
