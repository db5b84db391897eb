package phase

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

// Milestone holds, for each controller or agent that passed a step of a takeover, the time since the fault.
type Milestone struct {
	Name    string
	Offsets []time.Duration
}

// FindMilestones returns the steps that were passed between the start of a fault and end, in their order.
func (x *Index) FindMilestones(start, end history.Time) (milestones []Milestone) {
	if end > x.end {
		return nil
	}
	offsets := map[string][]time.Duration{}
	// findStep records the first event that follows previous and covers version.
	findStep := func(name string, kind phasetrace.Kind, key uint32, previous event, version uint32) event {
		found := x.selectEvents(kind, key, interval{max(start, previous.time), end}).findVersion(version)
		if found.time == 0 {
			return previous
		}
		offsets[name] = append(offsets[name], found.time.Sub(start))
		return found
	}
	for process := range uint32(len(x.processes)) {
		findStep("leader_lost", phasetrace.LeaderLost, process, event{}, 0)
		if elected := findStep("leader_elected", phasetrace.LeaderElected, process, event{}, 0); elected.time != 0 {
			findStep("first_commit", phasetrace.Committed, process, elected, elected.version+1)
		}
	}
	for _, key := range x.hypervisorKeys {
		// An agent may send its Hello before it closes the old session.
		findStep("session_ended", phasetrace.SessionEnded, key, event{}, 0)
		findStep("hello_sent", phasetrace.HelloSent, key, event{}, 0)
		findStep("hello_received", phasetrace.HelloReceived, key, event{}, 0)
		if granted := findStep("granted", phasetrace.Granted, key, event{}, 0); granted.time != 0 {
			encoded := findStep("snapshot_encoded", phasetrace.Encoded, key, granted, 0)
			findStep("snapshot_verified", phasetrace.Received, key, encoded, encoded.version)
		}
	}
	for _, name := range []string{"leader_lost", "leader_elected", "first_commit", "session_ended", "hello_sent", "hello_received", "granted", "snapshot_encoded", "snapshot_verified"} {
		if len(offsets[name]) > 0 {
			milestones = append(milestones, Milestone{name, offsets[name]})
		}
	}
	return milestones
}
