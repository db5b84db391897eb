package monitor

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
)

// historyDuration is how far back the status page can look.
const historyDuration = 15 * time.Minute

// sample is the whole cluster's activity in one polling interval.
type sample struct {
	TimeMilliseconds int64 `json:"time_ms"`
	// The percentiles are 0 in an interval without writes.
	P50Milliseconds       float64           `json:"p50_ms"`
	P99Milliseconds       float64           `json:"p99_ms"`
	ChangesPerSecond      float64           `json:"changes_per_second"`
	SwitchWritesPerSecond float64           `json:"switch_writes_per_second"`
	AgentCounts           map[string]uint32 `json:"agents"`
}

// event is a change of a controller's availability, of the leader or of the quorum.
type event struct {
	TimeMilliseconds int64 `json:"time_ms"`
	// Kind is "failover" for a fault, "return" for its end, "leader" or "planned".
	Kind string `json:"kind"`
	Text string `json:"text"`
}

// observation is the last report of one controller.
type observation struct {
	report    *peerapi.Report
	time      time.Time
	reachable bool
}

// History turns the controllers' counters into time series. Every controller
// keeps its own, so that any survivor can show a failover.
type History struct {
	mutex        sync.Mutex
	samples      []sample
	events       []event
	observations map[string]observation
	leader       string
	term         uint64
	// start is the time of the first round. hasHadQuorum and lacksQuorum spare a starting cluster an event.
	start                     time.Time
	hasHadQuorum, lacksQuorum bool
	// suspects has the cause of each current verdict.
	suspects map[string]string
}

// Record adds one polling round. reports has every member's name as a key, and
// nil for a member that did not answer.
func (h *History) Record(now time.Time, reports map[string]*peerapi.Report) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current := sample{TimeMilliseconds: now.UnixMilli(), AgentCounts: map[string]uint32{}}
	latencyCounts := make([]uint64, len(latencyBounds)+1)
	observations := map[string]observation{}
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		report, previous := reports[name], h.observations[name]
		if report == nil {
			switch {
			case !previous.reachable:
			case previous.report.Status.Draining && previous.report.Status.SessionCount == 0:
				h.addEvent(now, "planned", name+" stopped while it was drained")
			default:
				h.addEvent(now, "failover", fmt.Sprintf("%s stopped answering with %d agents", name, previous.report.Status.SessionCount))
			}
			observations[name] = observation{report: previous.report, time: previous.time}
			continue
		}
		observations[name] = observation{report, now, true}
		current.AgentCounts[name] = report.Status.SessionCount
		switch {
		case previous.report == nil:
		case !previous.report.Status.StartedAt.AsTime().Equal(report.Status.StartedAt.AsTime()):
			h.addEvent(now, "return", name+" restarted")
		default:
			if !previous.reachable {
				h.addEvent(now, "return", name+" answers again")
			}
			current.addIncrease(previous.report, report, now.Sub(previous.time), latencyCounts)
		}
	}
	h.observations = observations
	h.recordLeader(now, reports)
	h.recordQuorum(now, reports)
	if h.start.IsZero() {
		h.start = now
	}
	current.P50Milliseconds = 1000 * estimateQuantile(latencyCounts, 0.5)
	current.P99Milliseconds = 1000 * estimateQuantile(latencyCounts, 0.99)
	oldest := now.Add(-historyDuration).UnixMilli()
	h.samples = append(slices.DeleteFunc(h.samples, func(s sample) bool { return s.TimeMilliseconds < oldest }), current)
	h.events = slices.DeleteFunc(h.events, func(e event) bool { return e.TimeMilliseconds < oldest })
}

// addIncrease adds what one process counted between two of its reports.
func (s *sample) addIncrease(before, after *peerapi.Report, elapsed time.Duration, latencyCounts []uint64) {
	s.SwitchWritesPerSecond += float64(after.SwitchWrites-before.SwitchWrites) / elapsed.Seconds()
	// Every replica applies every transaction; one that is catching up applies them faster than they arrive.
	// The leader counts even when it is not current, because under overload no replica is.
	if before.Status.Current && after.Status.Current || before.Status.Role == "leader" {
		s.ChangesPerSecond = max(s.ChangesPerSecond, float64(after.TransactionCount-before.TransactionCount)/elapsed.Seconds())
	}
	if len(before.ApplyLatencyCounts) != len(latencyCounts) || len(after.ApplyLatencyCounts) != len(latencyCounts) {
		return
	}
	for index := range latencyCounts {
		latencyCounts[index] += after.ApplyLatencyCounts[index] - before.ApplyLatencyCounts[index]
	}
}

func (h *History) recordLeader(now time.Time, reports map[string]*peerapi.Report) {
	for _, report := range reports {
		if status := report.GetStatus(); status.GetRole() == "leader" && status.Term > h.term {
			if h.leader != "" && h.leader != status.Name {
				h.addEvent(now, "leader", fmt.Sprintf("%s took over leadership from %s in term %d", status.Name, h.leader, status.Term))
			}
			h.leader, h.term = status.Name, status.Term
		}
	}
}

// recordQuorum also records the verdicts, which only a controller with a majority knows.
func (h *History) recordQuorum(now time.Time, reports map[string]*peerapi.Report) {
	hasQuorum, suspects := false, map[string]string{}
	for _, report := range reports {
		if report.GetStatus().HasMajority() {
			hasQuorum = true
			for _, suspect := range report.Status.Suspects {
				suspects[suspect.Name] = suspect.Cause
			}
		}
	}
	if h.hasHadQuorum && len(reports) > 0 && hasQuorum == h.lacksQuorum {
		h.lacksQuorum = !hasQuorum
		if hasQuorum {
			h.addEvent(now, "return", "The quorum is back")
		} else {
			h.addEvent(now, "failover", "The quorum is lost")
		}
	}
	if !hasQuorum {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(suspects)) {
		// A controller that does not answer has an event already.
		if h.suspects[name] == "" && reports[name] != nil && h.hasHadQuorum {
			h.addEvent(now, "failover", fmt.Sprintf("%s is suspected (%s)", name, suspects[name]))
		}
	}
	h.hasHadQuorum, h.suspects = true, suspects
}

// getStart returns the time since which the events are complete.
func (h *History) getStart(now time.Time) time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.start.IsZero() {
		return now
	}
	return now.Add(-min(now.Sub(h.start), historyDuration))
}

func (h *History) addEvent(now time.Time, kind, text string) {
	h.events = append(h.events, event{now.UnixMilli(), kind, text})
}

// copySeries returns the history, oldest first. Neither slice is nil.
func (h *History) copySeries() ([]sample, []event) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return append([]sample{}, h.samples...), append([]event{}, h.events...)
}

// estimateQuantile interpolates within a bucket of cumulativeCounts, as
// Prometheus's histogram_quantile does. It returns 0 for an empty histogram.
func estimateQuantile(cumulativeCounts []uint64, quantile float64) float64 {
	rank := quantile * float64(cumulativeCounts[len(latencyBounds)])
	if rank == 0 {
		return 0
	}
	var lowerBound, lowerCount float64
	for index, bound := range latencyBounds {
		count := float64(cumulativeCounts[index])
		if count >= rank {
			return lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount)
		}
		lowerBound, lowerCount = bound, count
	}
	return lowerBound
}
