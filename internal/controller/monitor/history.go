package monitor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
)

const (
	// historyDuration is how far back the status page can look.
	historyDuration = 15 * time.Minute
	// maxRoundInterval is the time between two polling rounds above which the history has a gap.
	maxRoundInterval = 3 * time.Second
)

// sample is the whole cluster's activity in one polling interval.
type sample struct {
	TimeMilliseconds int64 `json:"time_ms"`
	// The percentiles are 0 in an interval without writes.
	P50Milliseconds       float64           `json:"p50_ms"`
	P99Milliseconds       float64           `json:"p99_ms"`
	ChangesPerSecond      float64           `json:"changes_per_second"`
	SwitchWritesPerSecond float64           `json:"switch_writes_per_second"`
	AgentCounts           map[string]uint32 `json:"agents"`
	// IsUnknown is set if the round has no rates of the whole cluster: it follows a gap, or too few members answered.
	IsUnknown bool `json:"unknown,omitzero"`
}

// event is a change of a controller's availability, of the leader or of the quorum.
type event struct {
	TimeMilliseconds int64 `json:"time_ms"`
	// Kind is "failover" for a fault, "return" for its end, "leader", "planned" or "gap".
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
	// start and end are the times of the first and the last round, and lastMajority that of the last one that
	// could see the leader. They have no monotonic reading, which would omit the suspension of a machine.
	start, end, lastMajority time.Time
	// hasSkippedRound is set if the round before this one was discarded.
	hasSkippedRound bool
	// hasHadQuorum and lacksQuorum spare a starting cluster an event.
	hasHadQuorum, lacksQuorum bool
	// plannedStops has the start time of each member's last process that has announced its stop, until its successor is not suspected.
	plannedStops map[string]time.Time
	// suspects has the cause of each current verdict.
	suspects map[string]string
}

// Record adds one polling round. reports has every member's name as a key, and
// nil for a member that did not answer.
func (h *History) Record(now time.Time, reports map[string]*peerapi.Report) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now = now.Round(0)
	hasGap := len(reports) > 0 && !h.end.IsZero() && now.Sub(h.end) > maxRoundInterval
	// After a pause, this process's own connections may have expired, so one failed call is no evidence.
	h.hasSkippedRound = hasGap && !h.hasSkippedRound && slices.Contains(slices.Collect(maps.Values(reports)), nil)
	if h.hasSkippedRound {
		return
	}
	if hasGap {
		h.addEvent(now, "gap", fmt.Sprintf("No record of the last %.0f s: this controller was paused, overloaded or no member", now.Sub(h.end).Seconds()))
	}
	current := sample{TimeMilliseconds: now.UnixMilli(), AgentCounts: map[string]uint32{}, IsUnknown: hasGap || h.start.IsZero() || !seesMajority(reports)}
	latencyCounts := make([]uint64, len(latencyBounds)+1)
	observations := map[string]observation{}
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		report := reports[name]
		previous, wasMember := h.observations[name]
		if report == nil {
			if previous.reachable && !h.isStopPlanned(previous.report) {
				h.addEvent(now, "failover", fmt.Sprintf("%s stopped answering with %d agents%s", name, previous.report.Status.SessionCount, describeDelay(now, previous.time)))
			}
			observations[name] = observation{report: previous.report, time: previous.time}
			continue
		}
		observations[name] = observation{report, now, true}
		current.AgentCounts[name] = report.Status.SessionCount
		switch {
		case previous.report == nil && wasMember:
			h.addEvent(now, "return", name+" answers"+describeDelay(now, h.end))
		case previous.report == nil:
		case !previous.report.Status.StartedAt.AsTime().Equal(report.Status.StartedAt.AsTime()):
			if previous.reachable && !h.isStopPlanned(previous.report) {
				h.addEvent(now, "failover", name+" stopped without notice"+describeDelay(now, h.end))
			}
			h.addEvent(now, "return", name+" restarted"+describeDelay(now, h.lastMajority))
		default:
			if !previous.reachable {
				h.addEvent(now, "return", name+" answers again"+describeDelay(now, h.end))
			}
			current.addIncrease(previous.report, report, now.Sub(previous.time), latencyCounts)
		}
	}
	h.observations = observations
	h.recordLeader(now, reports)
	h.recordQuorum(now, reports)
	if len(reports) > 0 {
		if h.start.IsZero() {
			h.start, h.lastMajority = now, now
		}
		h.end = now
	}
	if seesMajority(reports) {
		h.lastMajority = now
	}
	current.P50Milliseconds = 1000 * estimateQuantile(latencyCounts, 0.5)
	current.P99Milliseconds = 1000 * estimateQuantile(latencyCounts, 0.99)
	oldest := now.Add(-historyDuration).UnixMilli()
	h.samples = append(slices.DeleteFunc(h.samples, func(s sample) bool { return s.TimeMilliseconds < oldest }), current)
	h.events = slices.DeleteFunc(h.events, func(e event) bool { return e.TimeMilliseconds < oldest })
}

// seesMajority reports whether a member with a majority has answered, or most members have. Otherwise the others may work without this controller.
func seesMajority(reports map[string]*peerapi.Report) bool {
	answerCount := 0
	for _, report := range reports {
		if report.GetStatus().HasMajority() {
			return true
		} else if report != nil {
			answerCount++
		}
	}
	return 2*answerCount > len(reports)
}

// describeDelay returns the end of the text of an event that was not visible between since and now, or "" if that time is short.
func describeDelay(now, since time.Time) string {
	if since.IsZero() || now.Sub(since) <= maxRoundInterval {
		return ""
	}
	return fmt.Sprintf(", at some time in the last %.0f s", now.Sub(since).Seconds())
}

// RecordPlannedStop notes that the process of the member called name, which started at startedAt, has handed over and is about to exit.
func (h *History) RecordPlannedStop(now time.Time, name string, startedAt time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.plannedStops == nil {
		h.plannedStops = map[string]time.Time{}
	}
	if !h.plannedStops[name].Equal(startedAt) {
		h.plannedStops[name] = startedAt
		h.addEvent(now, "planned", name+" was stopped after its handover")
	}
}

func (h *History) isStopPlanned(report *peerapi.Report) bool {
	startedAt, found := h.plannedStops[report.Status.Name]
	return found && startedAt.Equal(report.Status.StartedAt.AsTime())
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
			switch delay := describeDelay(now, h.lastMajority); {
			case h.start.IsZero(): // The election precedes the history.
			case h.leader == "" || h.leader == status.Name:
				h.addEvent(now, "leader", fmt.Sprintf("%s was elected in term %d%s", status.Name, status.Term, delay))
			default:
				h.addEvent(now, "leader", fmt.Sprintf("%s took over leadership from %s in term %d%s", status.Name, h.leader, status.Term, delay))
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
		// A cluster that is starting has its quorum by then.
		if !h.hasHadQuorum && len(reports) > 0 && !h.start.IsZero() && now.Sub(h.start) > maxRoundInterval {
			h.hasHadQuorum, h.lacksQuorum = true, true
			h.addEvent(h.start, "failover", "There is no quorum at the start of this record")
			slices.SortStableFunc(h.events, func(a, b event) int { return cmp.Compare(a.TimeMilliseconds, b.TimeMilliseconds) })
		}
		return
	}
	for _, name := range slices.Sorted(maps.Keys(suspects)) {
		// A controller that does not answer has an event already.
		// The verdict on a process that was stopped also meets its successor.
		_, wasStopped := h.plannedStops[name]
		if h.suspects[name] == "" && reports[name] != nil && h.hasHadQuorum && (!wasStopped || suspects[name] != string(health.CauseSilent)) {
			h.addEvent(now, "failover", fmt.Sprintf("%s is suspected (%s)", name, suspects[name]))
		}
	}
	maps.DeleteFunc(h.plannedStops, func(name string, _ time.Time) bool {
		return reports[name] != nil && !h.isStopPlanned(reports[name]) && suspects[name] == ""
	})
	h.hasHadQuorum, h.suspects = true, suspects
}

// getCoverage returns the period whose events have been recorded, in Unix milliseconds. Both are 0 if there is none.
func (h *History) getCoverage() (start, end int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.start.IsZero() {
		return 0, 0
	}
	return max(h.start.UnixMilli(), h.end.Add(-historyDuration).UnixMilli()), h.end.UnixMilli()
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
