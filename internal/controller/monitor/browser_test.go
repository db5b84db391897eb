package monitor

import (
	"context"
	"html"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// renderPage returns the DOM of url after its scripts have run, and the browser's log.
func renderPage(t *testing.T, url string) (document, log string) {
	browser, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip("chromium is not installed")
	}
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(),
		"--enable-logging=stderr", "--virtual-time-budget=2500", "--dump-dom", url,
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium's sandbox does not run as root.
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var logOutput strings.Builder
	command := exec.CommandContext(ctx, browser, arguments...)
	command.Stderr = &logOutput
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %s", err, &logOutput)
	}
	return string(output), logOutput.String()
}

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

	document, log := renderPage(t, server.URL)
	escaped := html.EscapeString(markup)
	for text, expectedCount := range map[string]int{
		">Degraded<": 1, ">12,345<": 1, ">99 of 100<": 1, ">unreachable<": 1,
		"Unconnected: " + escaped: 1,
		`class="event failover"`:  4, // One in each chart.
		`class="line"`:            4,
		"<em>":                    0,
		"NaN":                     0,
	} {
		if count := strings.Count(document, text); count != expectedCount {
			t.Errorf("%q occurs %d times, expected %d", text, count, expectedCount)
		}
	}
	if strings.Contains(log, "CONSOLE") || t.Failed() {
		t.Errorf("document:\n%s\nbrowser log:\n%s", document, log)
	}
}
