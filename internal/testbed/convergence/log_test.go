package convergence

import (
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/simnet"
)

var logDirectory = flag.String("logs", "", "`directory` that receives a log of all processes for each case")

// electionTracker learns the leader from the log, which, unlike a status call, needs no link.
type electionTracker struct {
	mutex  sync.Mutex
	term   uint64
	leader string
	count  int
}

// Write takes one line of a slog.TextHandler.
func (e *electionTracker) Write(line []byte) (int, error) {
	_, attributes, isElection := strings.Cut(string(line), `msg="leader elected" `)
	if !isElection {
		return len(line), nil
	}
	var node, leader string
	var term uint64
	if _, err := fmt.Sscanf(attributes, "node=%s leader=%s term=%d", &node, &leader, &term); err != nil {
		return 0, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if term > e.term {
		e.term, e.leader, e.count = term, leader, e.count+1
	}
	return len(line), nil
}

func (e *electionTracker) getLatest() (electionCount int, leader string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.count, e.leader
}

func createLogger(t *testing.T, elections *electionTracker) *slog.Logger {
	var output io.Writer = elections
	if *logDirectory != "" {
		require.NoError(t, os.MkdirAll(*logDirectory, 0o755))
		file, err := os.Create(filepath.Join(*logDirectory, strings.ReplaceAll(t.Name(), "/", "-")+".log"))
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		output = io.MultiWriter(file, elections)
	}
	return slog.New(slog.NewTextHandler(output, nil))
}

func (w *world) logf(format string, arguments ...any) {
	w.t.Helper()
	w.t.Log(time.Now().UTC().Format("04:05.00"), fmt.Sprintf(format, arguments...))
	w.logger.Info("simulation: " + fmt.Sprintf(format, arguments...))
}

// trafficMeter shows what fills the controllers' links.
type trafficMeter struct {
	*world
	since     time.Time
	sentBytes map[*controllerNode]map[simnet.Service]int64
}

func (w *world) newTrafficMeter() *trafficMeter {
	m := &trafficMeter{world: w, sentBytes: map[*controllerNode]map[simnet.Service]int64{}}
	m.takeReport()
	return m
}

// takeReport returns the rates that each controller has offered to its link since the last call.
func (m *trafficMeter) takeReport() string {
	report := "Mbit/s of peers+API+sessions+datagrams:"
	for _, c := range m.controllers {
		sentBytes, rates := c.host.GetSentBytes(), []string{}
		for _, service := range []simnet.Service{{Port: peerPort}, {Port: apiPort}, {Port: agentPort}, {Port: agentPort, IsUDP: true}} {
			rates = append(rates, fmt.Sprintf("%.1f", float64(sentBytes[service]-m.sentBytes[c][service])*8/1e6/time.Since(m.since).Seconds()))
		}
		report, m.sentBytes[c] = report+" "+strings.Join(rates, "+"), sentBytes
	}
	m.since = time.Now()
	return report
}
