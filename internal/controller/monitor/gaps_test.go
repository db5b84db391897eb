package monitor

import (
	"context"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
	"github.com/nalora-cloud/holdfast/internal/testbed/browsertest"
)

// newRound returns the reports of the members a, b and c, of which those in answering answer. leader is "" without a quorum.
func newRound(answering, leader string, term uint64) map[string]*peerapi.Report {
	reports := map[string]*peerapi.Report{"a": nil, "b": nil, "c": nil}
	for name := range strings.SplitSeq(answering, "") {
		reports[name] = &peerapi.Report{Status: &holdfastv1.LocalStatus{Name: name, Current: leader != "", Term: term, Draining: name == "c"}}
	}
	if leader != "" {
		reports[leader].Status.Role = "leader"
	}
	return reports
}

func requireEvents(t *testing.T, history *History, expected ...event) {
	t.Helper()
	_, events := history.copySeries()
	require.Equal(t, expected, events)
}

func TestHistoryThatStartsInAnOutageHasItsElections(t *testing.T) {
	var history History
	for second := range int64(6) {
		history.Record(time.Unix(second, 0), newRound("a", "", 1))
	}
	history.Record(time.Unix(6, 0), newRound("ab", "b", 2))
	history.Record(time.Unix(7, 0), newRound("ab", "b", 3))
	requireEvents(t, &history,
		event{0, "failover", "There is no quorum at the start of this record"},
		event{6000, "return", "b answers"}, event{6000, "leader", "b was elected in term 2, at some time in the last 6 s"},
		event{6000, "return", "The quorum is back"}, event{7000, "leader", "b was elected in term 3"})
}

func TestCrashOfADrainedControllerIsAFault(t *testing.T) {
	var history History
	history.Record(time.Unix(0, 0), newRound("abc", "a", 1))
	history.RecordPlannedStop(time.Unix(0, 0), "c", time.Unix(-1, 0)) // An earlier process.
	history.Record(time.Unix(1, 0), newRound("ab", "a", 1))
	requireEvents(t, &history, event{0, "planned", "c was stopped after its handover"}, event{1000, "failover", "c stopped answering with 0 agents"})
}

// recordPause records a controller that is paused from second 3 to 23, and whose first calls then fail.
func recordPause(start time.Time) *History {
	var history History
	for second := range time.Duration(4) {
		history.Record(start.Add(second*time.Second), newRound("abc", "a", 1))
	}
	history.Record(start.Add(23*time.Second), newRound("a", "a", 1))
	for second := range time.Duration(4) {
		history.Record(start.Add((24+second)*time.Second), newRound("abc", "b", 2))
	}
	return &history
}

func TestPauseIsAGapThatDatesNoEvent(t *testing.T) {
	requireEvents(t, recordPause(time.Unix(0, 0)),
		event{24_000, "gap", "No record of the last 21 s: this controller was paused, overloaded or no member"},
		event{24_000, "leader", "b took over leadership from a in term 2, at some time in the last 21 s"})
}

func TestPageDrawsNothingAcrossAGap(t *testing.T) {
	renderHistory := func(history *History) string {
		status := &holdfastv1.GetStatusResponse{ReportedBy: "b", HasQuorum: true, Agents: &holdfastv1.AgentSummary{}}
		server := httptest.NewServer(NewHandler(Config{
			Name: "a", Metrics: NewMetrics(func(Scrape) {}), History: history, GetStatus: func(context.Context) *holdfastv1.GetStatusResponse { return status },
		}))
		defer server.Close()
		document, log := browsertest.RenderPage(t, server.URL)
		require.NotContains(t, log, "CONSOLE")
		require.NotContains(t, document, "NaN")
		return document
	}
	// The samples lie in the future, so that a slow browser cannot miss the first ones.
	document := renderHistory(recordPause(time.Now().Add(time.Minute)))
	paths := regexp.MustCompile(`<path[^>]* d="([^"]+)"`).FindAllStringSubmatch(document, -1)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.Equal(t, 2, strings.Count(path[1], "M"), path[0])
	}
	require.Contains(t, document, "No record of the last 21 s")

	document = renderHistory(new(History))
	require.Contains(t, document, "a has no record yet")
	require.NotContains(t, document, "No event")
	require.Contains(t, renderHistory(recordPause(time.Now().Add(-time.Minute))), "a has no earlier or later record")
}

func TestVerdictOnAStoppedProcessIsNoFaultOfItsSuccessor(t *testing.T) {
	var history History
	history.Record(time.Unix(0, 0), newRound("abc", "a", 1))
	history.RecordPlannedStop(time.Unix(0, 0), "c", time.Unix(0, 0))
	for second, isSuspected := range []bool{true, false, true} {
		reports := newRound("abc", "a", 1)
		reports["c"].Status.StartedAt = timestamppb.New(time.Unix(1, 0))
		if isSuspected {
			reports["a"].Status.Suspects = []*holdfastv1.Suspect{{Name: "c", Cause: "silent"}}
		}
		history.Record(time.Unix(int64(second+1), 0), reports)
	}
	requireEvents(t, &history, event{0, "planned", "c was stopped after its handover"}, event{1000, "return", "c restarted"}, event{3000, "failover", "c is suspected (silent)"})
}
