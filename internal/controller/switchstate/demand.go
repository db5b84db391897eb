package switchstate

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// A table is cold after idleInterval without a round. It may then lack the last report of an agent that is changing masters.
	idleInterval = time.Second
	// A cold table waits this long for such an agent, or for failoverWaitTimeout if its recorded master does not answer.
	moveWaitTimeout     = 500 * time.Millisecond
	failoverWaitTimeout = 2 * time.Second
)

// demand has what the callers need of the next round of requests.
type demand struct {
	awaited   map[string]uint64
	awaitsAll bool
	// activeSince is the time of the first round after the table was last cold.
	activeSince, lastRound time.Time
}

// Await makes the next round read the switch of hypervisor from its master. Unless version is 0,
// the master first asks the agent for a report of it, which that would otherwise send within a second.
func (t *Table) Await(hypervisor string, version uint64) {
	t.lock()
	defer t.mutex.Unlock()
	if t.awaited == nil {
		t.awaited = map[string]uint64{}
	}
	t.awaited[hypervisor] = max(t.awaited[hypervisor], version)
}

// AwaitAllMasters makes the next round call every master.
func (t *Table) AwaitAllMasters() {
	t.lock()
	defer t.mutex.Unlock()
	t.awaitsAll = true
}

// StartRound returns the effect of the calls of Await and AwaitAllMasters since the last round.
func (t *Table) StartRound(now time.Time) (awaited map[string]uint64, awaitsAllMasters bool) {
	t.lock()
	defer t.mutex.Unlock()
	if now.Sub(t.lastRound) > idleInterval {
		t.activeSince = now
	}
	awaited, awaitsAllMasters = t.awaited, t.awaitsAll
	t.awaited, t.awaitsAll, t.lastRound = nil, false, now
	return awaited, awaitsAllMasters
}

// IsWarm reports whether MayBeMoving is false for every hypervisor.
func (t *Table) IsWarm(now time.Time) bool {
	t.lock()
	defer t.mutex.Unlock()
	return now.Sub(t.activeSince) >= failoverWaitTimeout
}

// ListUnreported returns the hypervisors of snapshot that have no valid report.
func (t *Table) ListUnreported(now time.Time, snapshot *intent.Snapshot) (hypervisors []string) {
	t.lock()
	defer t.mutex.Unlock()
	t.followHypervisors(snapshot)
	t.removeExpired(now)
	for r := range t.detached {
		if r.isRegistered && r.getSwitch(now).Condition == nil {
			hypervisors = append(hypervisors, r.hypervisor)
		}
	}
	return hypervisors
}

// MayBeMoving reports whether it is too early to conclude that a hypervisor without a report has no agent.
func (t *Table) MayBeMoving(now time.Time, hypervisor, recordedMaster string) bool {
	t.lock()
	defer t.mutex.Unlock()
	if t.rows[hypervisor].getSwitch(now).Condition != nil {
		return false
	}
	if m := t.masters[recordedMaster]; m != nil && now.Sub(m.lastResponse) < moveWaitTimeout {
		return now.Sub(t.activeSince) < moveWaitTimeout
	}
	return now.Sub(t.activeSince) < failoverWaitTimeout
}
