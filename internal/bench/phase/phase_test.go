package phase

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

const origin = 1_000_000_000

func toTime(microseconds int64) history.Time { return history.Time((origin + microseconds) * 1000) }

func (p *Process) record(microseconds int64, kind phasetrace.Kind, name string, version uint64) {
	p.Events = append(p.Events, phasetrace.NewEvent(kind, origin+microseconds-p.ClockOffset.Microseconds(), phasetrace.HashName(name), version))
}

// newProcesses traces version 7 through the leader a, the voter b, which completes the
// majority, and the master m, a non-voter, to hv-1. Phase number n takes n × 100 µs.
func newProcesses() ([]Process, Change) {
	processes := []Process{{Name: "a", IsVoter: true}, {Name: "b", IsVoter: true, ClockOffset: time.Minute}, {Name: "c", IsVoter: true}, {Name: "m"}, {Name: "fleet", ClockOffset: -time.Second}}
	a, b, c, m, fleet := &processes[0], &processes[1], &processes[2], &processes[3], &processes[4]
	getEnd := func(number int64) int64 { return 100 * number * (number + 1) / 2 }
	c.record(150, phasetrace.RequestReceived, "request", 0) // An attempt that c never admitted.
	c.record(160, phasetrace.Proposed, "", 7)               // An earlier leader's entry.
	a.record(getEnd(2), phasetrace.RequestReceived, "request", 0)
	a.record(getEnd(3), phasetrace.RequestAdmitted, "request", 0)
	a.record(getEnd(3), phasetrace.Proposed, "", 6)
	a.record(getEnd(4), phasetrace.Proposed, "", 8)
	a.record(getEnd(5), phasetrace.WriteSynced, "", 8)
	m.record(getEnd(5), phasetrace.WriteSynced, "", 8)
	b.record(getEnd(5), phasetrace.WriteIssued, "", 8)
	b.record(getEnd(6), phasetrace.WriteStarted, "", 8)
	b.record(getEnd(7), phasetrace.WriteSynced, "", 8)
	a.record(getEnd(8), phasetrace.Committed, "", 8)
	c.record(getEnd(9), phasetrace.WriteSynced, "", 8)
	m.record(getEnd(8), phasetrace.Committed, "", 6)
	m.record(getEnd(9), phasetrace.Committed, "", 8)
	m.record(getEnd(10), phasetrace.ApplyStarted, "", 8)
	m.record(getEnd(11), phasetrace.Executed, "", 8)
	m.record(getEnd(12), phasetrace.Published, "", 7)
	c.record(getEnd(12), phasetrace.Encoded, "hv-1", 8) // It never arrives.
	m.record(getEnd(12), phasetrace.Encoded, "hv-2", 9)
	m.record(getEnd(13), phasetrace.Encoded, "hv-1", 9)
	m.record(getEnd(14), phasetrace.Sent, "hv-1", 0)
	fleet.record(getEnd(14), phasetrace.Received, "hv-1", 6)
	fleet.record(getEnd(15), phasetrace.Received, "hv-1", 9)
	return processes, Change{RequestKey: phasetrace.HashName("request"), Version: 7, Scheduled: toTime(0), Sent: toTime(getEnd(1)), Arrived: toTime(getEnd(16)), Hypervisor: "hv-1"}
}

func newExpectedPath() Path {
	expected := Path{Controller: "m", Fleet: "fleet"}
	for index := range expected.Durations {
		expected.Durations[index] = time.Duration(index+1) * 100 * time.Microsecond
	}
	return expected
}

func TestPathFollowsTheMajorityAndTheLastSwitch(t *testing.T) {
	processes, change := newProcesses()
	path, isFound := NewIndex(processes, 3).FindPath(change)
	require.True(t, isFound)
	require.Equal(t, newExpectedPath(), path)
}

func TestMissingStageCountsTowardTheNextPhase(t *testing.T) {
	processes, change := newProcesses()
	processes[1].Events = processes[1].Events[1:] // b's WriteIssued ends the phase with index 4.
	expected := newExpectedPath()
	expected.Durations[4], expected.Durations[5] = 0, expected.Durations[4]+expected.Durations[5]
	path, _ := NewIndex(processes, 3).FindPath(change)
	require.Equal(t, expected, path)
}

func TestPathNotesACollectionOnItsWay(t *testing.T) {
	processes, change := newProcesses()
	processes[3].CollectionEnds = []int64{origin + 200_000, origin - 5000}
	processes[4].CollectionEnds = []int64{origin + 50_000 - processes[4].ClockOffset.Microseconds()}
	path, _ := NewIndex(processes, 3).FindPath(change)
	require.False(t, path.IsControllerCollecting)
	require.True(t, path.IsFleetCollecting)
}

func TestChangeAfterTheEndOfATraceIsNotSampled(t *testing.T) {
	processes, change := newProcesses()
	processes[1].IsTruncated = true
	_, isFound := NewIndex(processes, 3).FindPath(change)
	require.False(t, isFound)
}

func TestMilestonesCountEachControllerAndAgentOnce(t *testing.T) {
	processes := make([]Process, 2)
	controller, fleet := &processes[0], &processes[1]
	controller.record(-5, phasetrace.LeaderElected, "", 1)
	controller.record(1, phasetrace.LeaderLost, "", 10)
	controller.record(2, phasetrace.LeaderElected, "", 10)
	controller.record(3, phasetrace.Committed, "", 10)
	controller.record(4, phasetrace.Committed, "", 11)
	controller.record(5, phasetrace.Committed, "", 12)
	fleet.record(1, phasetrace.SessionEnded, "hv-1", 0)
	fleet.record(2, phasetrace.Received, "hv-1", 9)
	controller.record(6, phasetrace.Granted, "hv-1", 0)
	controller.record(7, phasetrace.Encoded, "hv-1", 12)
	fleet.record(8, phasetrace.Received, "hv-1", 12)
	fleet.record(101, phasetrace.SessionEnded, "hv-2", 0)
	at := func(microseconds time.Duration) []time.Duration {
		return []time.Duration{microseconds * time.Microsecond}
	}
	require.Equal(t, []Milestone{
		{"leader_lost", at(1)}, {"leader_elected", at(2)}, {"first_commit", at(4)},
		{"session_ended", at(1)}, {"granted", at(6)}, {"snapshot_encoded", at(7)}, {"snapshot_verified", at(8)},
	}, NewIndex(processes, 1).FindMilestones(toTime(0), toTime(100)))
}
