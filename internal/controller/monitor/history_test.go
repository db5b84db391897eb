package monitor

import (
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
)

// recordFailover records ten seconds of a cluster whose leader, named
// leaderName, is down in seconds 4 to 6. Each running controller applies 100
// changes per second in 4 ms each, and its switches make 1,000 writes.
func recordFailover(start time.Time, leaderName string) *History {
	newReport := func(name, role string, term uint64, startSecond, second int) *peerapi.Report {
		metrics := NewMetrics(func(Scrape) {})
		for range 100 * (second - startSecond) {
			metrics.ObserveApply(4 * time.Millisecond)
		}
		return &peerapi.Report{
			Status: &holdfastv1.LocalStatus{
				Name: name, Role: role, Term: term, Current: true, SessionCount: 50, StartedAt: timestamppb.New(start.Add(time.Duration(startSecond) * time.Second)),
			},
			TransactionCount: uint64(100 * (second - startSecond)),
			SwitchWrites:     uint64(1000 * (second - startSecond)), ApplyLatencyCounts: metrics.GetApplyLatencyCounts(),
		}
	}
	history := &History{}
	for second := range 10 {
		reports := map[string]*peerapi.Report{leaderName: nil, "survivor": newReport("survivor", "leader", 2, 0, second)}
		if second < 4 {
			reports[leaderName], reports["survivor"] = newReport(leaderName, "leader", 1, 0, second), newReport("survivor", "follower", 1, 0, second)
		} else if second > 6 {
			reports[leaderName] = newReport(leaderName, "follower", 2, 7, second)
		}
		history.Record(start.Add(time.Duration(second)*time.Second), reports)
	}
	return history
}

func TestChangeRateIsTheLeadersWhenNoReplicaIsCurrent(t *testing.T) {
	var history History
	for second := range uint64(2) {
		history.Record(time.Unix(int64(second), 0), map[string]*peerapi.Report{
			"leader":    {Status: &holdfastv1.LocalStatus{Role: "leader"}, TransactionCount: 100 * second},
			"replaying": {Status: &holdfastv1.LocalStatus{Role: "follower"}, TransactionCount: 9000 * second},
		})
	}
	if samples, _ := history.copySeries(); samples[1].ChangesPerSecond != 100 {
		t.Fatalf("change rate is %v, expected 100", samples[1].ChangesPerSecond)
	}
}

func TestHistoryAcrossAFailoverAndACounterReset(t *testing.T) {
	start := time.Unix(1000, 0)
	history := recordFailover(start, "first")
	samples, events := history.copySeries()
	for second, countingControllers := range []float64{0, 2, 2, 2, 1, 1, 1, 1, 2, 2} {
		current := samples[second]
		if current.ChangesPerSecond != 100*min(countingControllers, 1) || current.SwitchWritesPerSecond != 1000*countingControllers ||
			math.Abs(current.P50Milliseconds-4*min(countingControllers, 1)) > 1e-9 {
			t.Errorf("second %d has the unexpected sample %+v", second, current)
		}
	}
	expected := []event{
		{1004_000, "failover", "first stopped answering with 50 agents"},
		{1004_000, "leader", "survivor took over leadership from first in term 2"},
		{1007_000, "return", "first restarted"},
	}
	if !slices.Equal(events, expected) {
		t.Errorf("events are %v, expected %v", events, expected)
	}
	history.Record(start.Add(2*historyDuration), nil)
	if samples, events := history.copySeries(); len(samples) != 1 || len(events) != 0 {
		t.Errorf("%d samples and %d events remain, expected only the last sample", len(samples), len(events))
	}
}

func TestEventsOfTheQuorumVerdictsAndPlannedStops(t *testing.T) {
	var history History
	suspects := []*holdfastv1.Suspect{{Name: "b", Cause: "slow_disk"}}
	for second, statuses := range [][2]*holdfastv1.LocalStatus{
		{{}, {}}, {{Current: true}, {}}, {{Current: true, Suspects: suspects}, {}}, {{Current: true, Suspects: suspects}, {Name: "b", Draining: true}},
		{{Current: true, Suspects: suspects}, nil}, {{}, nil}, {{}, nil}, {{Current: true, Suspects: suspects}, nil},
	} {
		reports := map[string]*peerapi.Report{"a": {Status: statuses[0]}, "b": nil}
		if statuses[1] != nil {
			reports["b"] = &peerapi.Report{Status: statuses[1]}
		}
		if second == 4 {
			history.RecordPlannedStop(time.Unix(4, 0), "b", time.Unix(0, 0))
		}
		history.Record(time.Unix(int64(second), 0), reports)
	}
	expected := []event{
		{2000, "failover", "b is suspected (slow_disk)"}, {4000, "planned", "b was stopped after its handover"},
		{5000, "failover", "The quorum is lost"}, {7000, "return", "The quorum is back"},
	}
	if _, events := history.copySeries(); !slices.Equal(events, expected) {
		t.Errorf("events are %v, expected %v", events, expected)
	}
}
