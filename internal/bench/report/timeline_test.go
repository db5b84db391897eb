package report

import (
	"bytes"
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
)

func toTime(milliseconds int64) time.Time { return time.UnixMilli(1_000_000 + milliseconds) }

// newCrashReport describes 30 s of 100 changes/s. Leader a is down from 10 s
// to 16 s, and its last agent returns at 23 s.
func newCrashReport() *Report {
	timeline := &Timeline{
		Load: fault.Interval{Start: toTime(0), End: toTime(30_000)}, VoterCount: 5,
		Events: []fault.Event{{
			Action: fault.Kill, Controller: "a", Voter: true, WasLeader: true,
			Start: toTime(10_000), Injected: toTime(10_001), End: toTime(16_000), Available: toTime(16_300), Recovered: toTime(16_400),
		}},
		Snapshots: []Snapshot{
			{Hypervisor: "hv-3", SweptAt: toTime(2_000), PreviousMaster: "d", Master: "d", ByteCount: 1},
			{Hypervisor: "hv-0", SweptAt: toTime(10_020), PreviousMaster: "a", Master: "b", EntryCount: 10, ByteCount: 100},
			{Hypervisor: "hv-1", SweptAt: toTime(10_080), PreviousMaster: "a", Master: "c", EntryCount: 30, ByteCount: 300},
			{Hypervisor: "hv-2", SweptAt: toTime(10_300), PreviousMaster: "b", Master: "c", ByteCount: 1000},
			{Hypervisor: "hv-2", SweptAt: toTime(15_300), PreviousMaster: "c", Master: "b", Upgrade: true},
			{Hypervisor: "hv-0", SweptAt: toTime(22_000), PreviousMaster: "b", Master: "a", Upgrade: true},
			{Hypervisor: "hv-1", SweptAt: toTime(23_000), PreviousMaster: "c", Master: "a", Upgrade: true},
		},
		Elections: []time.Time{toTime(-500), toTime(10_030), toTime(28_000)},
	}
	for at := int64(0); at < 30_000; at += 10 {
		change := Change{Scheduled: toTime(at), Latency: 2 * time.Millisecond, FanOut: wideFanOut}
		if at >= 10_000 && at < 10_060 {
			change.Latency, change.FanOut = 80*time.Millisecond, wideFanOut+1
		}
		timeline.Changes = append(timeline.Changes, change)
	}
	result := &Report{DurationMs: 30_000, Scenario: "a<b"}
	result.AddTimeline(timeline)
	return result
}

func TestWindows(t *testing.T) {
	result := newCrashReport()
	expected := Windows{
		Steady: Distribution{1800, 2, 2, 2}, Fault: Distribution{500, 2, 80, 80},
		Recovery: Distribution{700, 2, 2, 2}, All: Distribution{3000, 2, 2, 80},
	}
	if result.LatencyMs != expected {
		t.Errorf("latency is %+v, expected %+v", result.LatencyMs, expected)
	}
	if wide := (Distribution{6, 80, 80, 80}); result.WideLatencyMs != (Windows{Fault: wide, All: wide}) {
		t.Errorf("wide latency is %+v, expected %+v in the fault window only", result.WideLatencyMs, wide)
	}
	if point := (SeriesPoint{10_000, Distribution{10, 80, 80, 80}}); len(result.LatencySeries) != 300 || result.LatencySeries[100] != point {
		t.Errorf("the series has %d points and %+v at index 100; expected 300 and %+v", len(result.LatencySeries), result.LatencySeries[100], point)
	}
}

func TestOnlyAReturnExemptsAMoveToAPreferredController(t *testing.T) {
	for reason, expected := range map[string]bool{"returning": false, "": false, "stale": true, "suspected": true} {
		move := Snapshot{SweptAt: toTime(1000), PreviousMaster: "b", Master: "a", Upgrade: true, Reason: reason}
		if isFalse := (&Timeline{}).isFalseFailover(move, toTime(0)); isFalse != expected {
			t.Errorf("isFalseFailover is %t for reason %q, expected %t", isFalse, reason, expected)
		}
	}
}

func TestFailedReturnIsFalseUnlessItsTargetHadAFault(t *testing.T) {
	timeline := &Timeline{Events: []fault.Event{{Controller: "a", Start: toTime(900), End: toTime(2000), Recovered: toTime(2000)}}}
	for target, expected := range map[string]bool{"a": false, "c": true} {
		move := Snapshot{SweptAt: toTime(1000), PreviousMaster: "b", Abandoned: target, Master: "b", Reason: "returning"}
		if isFalse := timeline.isFalseFailover(move, toTime(0)); isFalse != expected {
			t.Errorf("isFalseFailover is %t for a return to %q, expected %t", isFalse, target, expected)
		}
	}
}

func TestFailoverFigures(t *testing.T) {
	result := newCrashReport()
	crash := result.Faults[0]
	for name, values := range map[string][2]float64{
		"agents_moved":                       {float64(result.AgentsMoved), 3},
		"false_failovers":                    {float64(result.FalseFailovers), 2},
		"elections":                          {float64(result.Elections), 2},
		"false_elections":                    {float64(result.FalseElections), 1},
		"resync_ms_max":                      {result.ResyncMsMax, 80},
		"snapshot_bytes":                     {float64(result.SnapshotBytes), 1400},
		"faults[0].agents_moved":             {float64(crash.AgentsMoved), 2},
		"faults[0].snapshot_bytes_per_agent": {crash.SnapshotBytesPerAgent, 200},
		"faults[0].worst_change_ms":          {crash.WorstChangeMs, 80},
		"faults[0].catch_up_ms":              {crash.CatchUpMs, 400},
		"faults[0].rebalance_ms":             {crash.RebalanceMs, 7000},
	} {
		if values[0] != values[1] {
			t.Errorf("%s is %v, expected %v", name, values[0], values[1])
		}
	}
}

func TestTableAndPlotShowTheFault(t *testing.T) {
	result := newCrashReport()
	var table, plot bytes.Buffer
	if err := result.WriteTable(&table); err != nil || !strings.Contains(table.String(), "kill a (leader)") {
		t.Errorf("WriteTable returned %v and wrote:\n%s", err, &table)
	}
	if err := result.WritePlot(&plot); err != nil {
		t.Fatal(err)
	}
	var svg struct {
		Lines  []struct{} `xml:"polyline"`
		Faults []string   `xml:"rect>title"`
	}
	if err := xml.Unmarshal(plot.Bytes(), &svg); err != nil || len(svg.Lines) != 3 || len(svg.Faults) != 1 {
		t.Errorf("the plot has %d lines and faults %q (error %v); expected 3 lines and one fault", len(svg.Lines), svg.Faults, err)
	}
}
