package monitor

import (
	"context"
	"encoding/json"
	"fmt"
	"html"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/testbed/browsertest"
)

func TestStatusPageShowsAFailoverAndKeepsNamesAsText(t *testing.T) {
	const markup = `<em>name</em>`
	status := &holdfastv1.GetStatusResponse{
		ClusterId: markup, ReportedBy: "survivor", Leader: "survivor", HasQuorum: true, Version: 12345,
		Controllers: []*holdfastv1.ControllerStatus{
			{Member: &holdfastv1.Member{Name: markup, Voter: true}, Error: "connection refused", SafeToStop: true},
			{Member: &holdfastv1.Member{Name: "survivor", Voter: true}, Status: &holdfastv1.LocalStatus{Role: "leader", Current: true, Ready: true, SessionCount: 99}},
		},
		Agents:   &holdfastv1.AgentSummary{RegisteredCount: 100, ConnectedCount: 99, UnconnectedCount: 1, Unconnected: []string{markup}},
		Warnings: []string{markup + " does not answer."},
	}
	server := httptest.NewServer(NewHandler(Config{
		Metrics: NewMetrics(func(Scrape) {}), History: recordFailover(time.Now().Add(-10*time.Second), markup),
		GetStatus: func(context.Context) *holdfastv1.GetStatusResponse { return status },
	}))
	defer server.Close()

	document, log := browsertest.RenderPage(t, server.URL)
	escaped := html.EscapeString(markup)
	for text, expectedCount := range map[string]int{
		">1 warning<": 1, ">12,345<": 1, ">99<": 2, `registered</dt><dd class="">100<`: 1, ">unreachable<": 1,
		"unconnected (1): " + escaped: 1,
		`class="event failover"`:      4, // One in each chart.
		`class="line"`:                4,
		"<em>":                        0,
		"NaN":                         0,
	} {
		if count := strings.Count(document, text); count != expectedCount {
			t.Errorf("%q occurs %d times, expected %d", text, count, expectedCount)
		}
	}
	if strings.Contains(log, "CONSOLE") || t.Failed() {
		t.Errorf("document:\n%s\nbrowser log:\n%s", document, log)
	}
}

// userScript selects text, opens a list and presses a key after the first update, and reports the effects after a later one.
const userScript = `
const observer = new MutationObserver(() => {
  observer.disconnect();
  getSelection().selectAllChildren(document.querySelector("#summary dd"));
  document.querySelector("details").open = true;
  document.querySelector("#changes-chart svg").dispatchEvent(new KeyboardEvent("keydown", { key: "ArrowLeft" }));
  setTimeout(() => {
    const labels = [...document.querySelectorAll("#changes-chart .time")].map((label) => label.getBoundingClientRect());
    document.title = [
      "selected " + getSelection(), "open " + document.querySelector("details")?.open,
      "overlap " + labels.some((label, index) => index > 0 && label.left < labels[index - 1].right),
    ].join(", ");
  }, 1500);
});
document.body.style.width = "390px";
observer.observe(document.querySelector("#summary"), { childList: true });`

// renderWithUser serves the page with userScript. Its status.json fails after answerCount requests.
func renderWithUser(t *testing.T, answerCount int32) (document string) {
	status := &holdfastv1.GetStatusResponse{
		ReportedBy: "survivor", Leader: "survivor", HasQuorum: true, Agents: &holdfastv1.AgentSummary{ConnectedCount: 77},
		Controllers: []*holdfastv1.ControllerStatus{{Member: &holdfastv1.Member{Name: "survivor"}, Status: &holdfastv1.LocalStatus{Current: true}, SafeToStop: true}},
	}
	for index := range 150 {
		status.Agents.Maintenance = append(status.Agents.Maintenance, fmt.Sprint("hv-", index))
	}
	now := time.Now()
	handler := NewHandler(Config{
		Metrics: NewMetrics(func(Scrape) {}), History: recordFailover(now.Add(-10*time.Second), "first"),
		GetStatus: func(context.Context) *holdfastv1.GetStatusResponse { return status },
	})
	// The history does not advance, so a document from after the browser's start, which can take seconds, would show a gap.
	recorded := httptest.NewRecorder()
	handler.ServeHTTP(recorded, httptest.NewRequest(http.MethodGet, "http://127.0.0.1/status.json", nil))
	require.Equal(t, http.StatusOK, recorded.Code)
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/status.json" {
			if requestCount.Add(1) > answerCount {
				panic(http.ErrAbortHandler)
			}
			maps.Copy(response.Header(), recorded.Header())
			_, _ = response.Write(recorded.Body.Bytes()) // The test shows a failure.
			return
		}
		if request.URL.Path == "/status.json" { // The history does not grow, so the clock must not advance while the browser starts.
			recorder, fields := httptest.NewRecorder(), map[string]json.RawMessage{}
			handler.ServeHTTP(recorder, request)
			assert.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &fields))
			fields["time_ms"] = strconv.AppendInt(nil, now.UnixMilli(), 10)
			_ = json.NewEncoder(response).Encode(fields) // It fails only if the browser is gone.
			return
		}
		if request.URL.Path != "/status.js" {
			handler.ServeHTTP(response, request)
			return
		}
		script, _ := embeddedFiles.ReadFile("page/status.js")
		response.Header().Set("Content-Type", "text/javascript")
		fmt.Fprint(response, string(script), userScript)
	}))
	defer server.Close()
	document, _ = browsertest.RenderPage(t, server.URL)
	return document
}

func TestUpdatesKeepWhatTheUserHasDone(t *testing.T) {
	document := renderWithUser(t, 100)
	require.Contains(t, document, "<title>selected survivor, open true, overlap false</title>")
	require.Contains(t, document, "hv-149")
	require.Contains(t, document, `class="cursor"`)
	require.Contains(t, document, "survivor has no earlier record")
}

func TestPageOfADeadControllerShowsNoFigure(t *testing.T) {
	document := renderWithUser(t, 1)
	require.Regexp(t, `survivor does not answer. Its last report is from [\d:]+, \d+ s ago`, document)
	for _, outdated := range []string{">Healthy<", ">77<", ">yes<", ">current<"} {
		require.NotContains(t, document, outdated)
	}
}
