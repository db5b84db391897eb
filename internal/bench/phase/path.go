package phase

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

// Activity says what a phase mostly consists of.
type Activity string

// The activities.
const (
	Computing Activity = "computing"
	Sending   Activity = "sending"
	Disk      Activity = "disk"
	Waiting   Activity = "waiting"
)

// Definition describes a phase. docs/benchmark.md says where each begins and ends.
type Definition struct {
	Name     string
	Activity Activity
}

// All lists the phases in the order in which a change passes them.
var All = [...]Definition{
	{"schedule", Waiting}, {"client", Sending}, {"admit", Computing}, {"propose", Waiting},
	{"append", Sending}, {"disk_queue", Disk}, {"sync", Disk}, {"commit", Sending}, {"notify", Sending},
	{"apply_queue", Waiting}, {"execute", Computing}, {"publish", Computing},
	{"hold", Waiting}, {"send", Sending}, {"receive", Sending}, {"write", Computing},
}

// Change is an acknowledged call that has reached its switches.
type Change struct {
	// RequestKey is phasetrace.HashName of the request ID.
	RequestKey               uint32
	Version                  uint64
	Scheduled, Sent, Arrived history.Time
	// Hypervisor has the last switch.
	Hypervisor string
}

// Path is the way of a change to its last switch.
type Path struct {
	// Durations is parallel to All, and sums to the change's latency.
	Durations [len(All)]time.Duration
	// Controller sent the change to the last switch, which is in Fleet.
	Controller, Fleet string
	// These say that the process was probably collecting garbage while the change was on its way.
	IsControllerCollecting, IsFleetCollecting bool
}

// FindPath returns false if the traces do not cover change. A stage without an event counts toward the next phase.
func (x *Index) FindPath(change Change) (path Path, isFound bool) {
	// Times are rounded to microseconds, and the clocks of separate machines differ slightly.
	const slack = time.Millisecond
	version, hypervisor := uint32(change.Version), phasetrace.HashName(change.Hypervisor)
	period := interval{change.Sent.Add(-slack), change.Arrived.Add(slack)}
	if period.end > x.end {
		return path, false
	}
	commits := x.listFirstPerProcess(phasetrace.Committed, version, period)
	received := x.selectEvents(phasetrace.Received, hypervisor, period).findVersion(version)
	encodings := x.selectEvents(phasetrace.Encoded, hypervisor, period)
	// Of several controllers, or of an interrupted transfer and its successor, the delivered version tells which one counted.
	encoded := cmp.Or(encodings.findFirst(func(e event) bool { return e.version == received.version }), encodings.findVersion(version))
	if len(commits) == 0 || received.time == 0 || encoded.time == 0 {
		return path, false
	}
	// An earlier leader may have proposed another entry at this index.
	proposed := x.listFirstPerProcess(phasetrace.Proposed, version, interval{period.start, commits[0].time}).getLast()
	beforeProposal := interval{period.start, cmp.Or(proposed.time, commits[0].time).Add(slack)}
	afterProposal := interval{cmp.Or(proposed.time, change.Sent).Add(-slack), period.end}
	admissions := x.selectEvents(phasetrace.RequestAdmitted, change.RequestKey, beforeProposal)
	entrance := admissions.getLast().process
	synced := x.findMajoritySync(version, afterProposal)
	findLogTime := func(kind phasetrace.Kind, process int32) history.Time {
		return x.selectEvents(kind, uint32(process), afterProposal).findVersion(version).time
	}
	master := encoded.process
	// Each element is the end of the phase with its index.
	ends := [len(All)]history.Time{
		change.Sent, x.selectEvents(phasetrace.RequestReceived, change.RequestKey, beforeProposal).findProcess(entrance).time, admissions.findProcess(entrance).time, proposed.time,
		findLogTime(phasetrace.WriteIssued, synced.process), findLogTime(phasetrace.WriteStarted, synced.process), synced.time, commits[0].time, commits.findProcess(master).time,
		findLogTime(phasetrace.ApplyStarted, master), findLogTime(phasetrace.Executed, master), findLogTime(phasetrace.Published, master),
		// A bulk transfer has no Sent, and a packet can be received before the call that sends its batch returns.
		encoded.time, cmp.Or(x.selectEvents(phasetrace.Sent, hypervisor, interval{encoded.time, received.time}).findProcess(master).time, received.time), received.time, change.Arrived,
	}
	controller, fleet := &x.processes[master], &x.processes[received.process]
	return Path{
		Durations: computeDurations(change.Scheduled, ends), Controller: controller.Name, Fleet: fleet.Name,
		IsControllerCollecting: controller.isCollecting(period), IsFleetCollecting: fleet.isCollecting(period),
	}, true
}

// isCollecting reports whether a collection ended during period or soon after it. The runtime does not say when one began.
func (p *Process) isCollecting(period interval) bool {
	const assumedDuration = 100 * time.Millisecond
	return slices.ContainsFunc(p.CollectionEnds, func(unixMicroseconds int64) bool {
		end := p.toDriverTime(unixMicroseconds)
		return end >= period.start && end <= period.end.Add(assumedDuration)
	})
}

// findMajoritySync returns the sync with which a majority of the voters had version, or the last one that was recorded.
func (x *Index) findMajoritySync(version uint32, period interval) event {
	syncs := slices.DeleteFunc(x.listFirstPerProcess(phasetrace.WriteSynced, version, period), func(e event) bool { return !x.processes[e.process].IsVoter })
	return syncs[:min(len(syncs), x.voterCount/2+1)].getLast()
}

// computeDurations ends each phase no later than its successor. An end of 0 is unknown.
func computeDurations(start history.Time, ends [len(All)]history.Time) (durations [len(All)]time.Duration) {
	limit := ends[len(ends)-1]
	for index := len(ends) - 1; index >= 0; index-- {
		if ends[index] != 0 {
			limit = min(limit, ends[index])
			ends[index] = limit
		}
	}
	for index, end := range ends {
		if end > start {
			durations[index], start = end.Sub(start), end
		}
	}
	return durations
}
