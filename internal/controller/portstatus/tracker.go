package portstatus

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/controller/peerapi"
)

const (
	// A tracker is cold after idleInterval without a response: it lacks the last report of an agent that is changing masters.
	idleInterval = time.Second
	// A cold tracker waits this long for such an agent, or for failoverWaitTimeout if its recorded master does not answer.
	moveWaitTimeout     = 500 * time.Millisecond
	failoverWaitTimeout = 2 * time.Second
)

// Tracker merges the Publishers of all masters. The zero value is ready, and it is safe for concurrent use.
type Tracker struct {
	mutex   sync.Mutex
	masters map[string]*trackedMaster
	// activeSince is the time of the first response after the tracker was last cold.
	activeSince, lastResponse time.Time
	// awaited and awaitedVersion are for the next requests.
	awaited        map[string]bool
	awaitedVersion uint64
	// departed has the last report of each agent that has left its master within reportLifetime.
	departed map[string]trackedSwitch
}

type trackedMaster struct {
	processID, sequence uint64
	lastResponse        time.Time
	switches            map[string]trackedSwitch
}

type trackedSwitch struct {
	Switch
	epoch uint64
	// lastReportAt is set only in Tracker.departed.
	lastReportAt time.Time
}

// Await makes the next requests ask hypervisor for a report of version, which it would otherwise send within a second.
func (t *Tracker) Await(hypervisor string, version uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.awaited == nil {
		t.awaited = map[string]bool{}
	}
	t.awaited[hypervisor], t.awaitedVersion = true, max(t.awaitedVersion, version)
}

// TakeRequests returns the next request for each of masters, and forgets the other masters.
func (t *Tracker) TakeRequests(masters []string) map[string]*peerapi.ListSwitchStatesRequest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	requests, awaited := map[string]*peerapi.ListSwitchStatesRequest{}, slices.Collect(maps.Keys(t.awaited))
	for _, name := range masters {
		requests[name] = &peerapi.ListSwitchStatesRequest{AwaitedHypervisors: awaited, AwaitedVersion: t.awaitedVersion}
		if master := t.masters[name]; master != nil {
			requests[name].ProcessId, requests[name].Sequence = master.processID, master.sequence
		}
	}
	for name, master := range t.masters {
		if requests[name] == nil {
			t.forgetMaster(name, master)
		}
	}
	t.awaited, t.awaitedVersion = nil, 0
	return requests
}

// RecordResponse takes the responses of one master in any order.
func (t *Tracker) RecordResponse(now time.Time, name string, request *peerapi.ListSwitchStatesRequest, response *peerapi.ListSwitchStatesResponse) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.masters == nil {
		t.masters, t.departed = map[string]*trackedMaster{}, map[string]trackedSwitch{}
	}
	if now.Sub(t.lastResponse) > idleInterval {
		t.activeSince = now
	}
	t.lastResponse = now
	master := t.masters[name]
	if master == nil || master.processID != response.ProcessId {
		if request.ProcessId == response.ProcessId {
			return // These changes are relative to a state that has been replaced.
		}
		if master != nil {
			t.forgetMaster(name, master)
		}
		master = &trackedMaster{processID: response.ProcessId, switches: map[string]trackedSwitch{}}
		t.masters[name] = master
	}
	if response.Sequence < master.sequence {
		return
	}
	for _, state := range response.States {
		if state.Epoch == 0 {
			t.recordDeparture(master, state.Hypervisor, now.Add(-time.Duration(state.ReportAgeMs)*time.Millisecond))
			continue
		}
		tracked := master.switches[state.Hypervisor]
		tracked.epoch, tracked.Version = state.Epoch, state.Version
		if state.Condition != nil {
			tracked.Condition = state.Condition
		}
		master.switches[state.Hypervisor] = tracked
	}
	master.sequence, master.lastResponse = response.Sequence, now
	maps.DeleteFunc(t.departed, func(_ string, tracked trackedSwitch) bool { return now.Sub(tracked.lastReportAt) >= reportLifetime })
}

// forgetMaster keeps the reports of a removed or restarted master until they expire, because its agents are moving.
func (t *Tracker) forgetMaster(name string, master *trackedMaster) {
	for hypervisor := range master.switches {
		t.recordDeparture(master, hypervisor, master.lastResponse)
	}
	delete(t.masters, name)
}

// recordDeparture dates the tracked report to lastReport, or to the master's last response if that is earlier.
func (t *Tracker) recordDeparture(master *trackedMaster, hypervisor string, lastReport time.Time) {
	if tracked, found := master.switches[hypervisor]; found && tracked.epoch >= t.departed[hypervisor].epoch {
		tracked.lastReportAt = slices.MinFunc([]time.Time{master.lastResponse, lastReport}, time.Time.Compare)
		t.departed[hypervisor] = tracked
	}
	delete(master.switches, hypervisor)
}

// GetSwitch returns the valid report with the highest epoch, or the zero Switch.
func (t *Tracker) GetSwitch(now time.Time, hypervisor string) Switch {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var latest trackedSwitch
	if departed := t.departed[hypervisor]; now.Sub(departed.lastReportAt) < reportLifetime {
		latest = departed
	}
	for _, master := range t.masters {
		if tracked, found := master.switches[hypervisor]; found && tracked.epoch >= latest.epoch && now.Sub(master.lastResponse) < reportLifetime {
			latest = tracked
		}
	}
	return latest.Switch
}

// IsWarm reports whether MayBeMoving is false for every hypervisor.
func (t *Tracker) IsWarm(now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return now.Sub(t.activeSince) >= failoverWaitTimeout
}

// MayBeMoving reports whether it is too early to conclude that a hypervisor without a report has no agent.
func (t *Tracker) MayBeMoving(now time.Time, hypervisor, recordedMaster string) bool {
	if t.GetSwitch(now, hypervisor).Condition != nil {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if master := t.masters[recordedMaster]; master != nil && now.Sub(master.lastResponse) < moveWaitTimeout {
		return now.Sub(t.activeSince) < moveWaitTimeout
	}
	return now.Sub(t.activeSince) < failoverWaitTimeout
}
