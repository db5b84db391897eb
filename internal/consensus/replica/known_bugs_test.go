package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// The cluster's membership has no origin, as if an earlier release had founded it and its feature version were below 4.
func TestMemberThatWasInitializedAgainDoesNotLead(t *testing.T) {
	knownbug.ExpectFailure(t, "took its log for a fork", func(t *testing.T) {
		s := newSimulation(1, 3, 0)
		s.startAll()
		requireResumed(t, s, s.nodes[0])
		foreign := s.nodes[2]
		foreign.crash(true)
		membership := foreign.foundingDisk.membership.CloneVT()
		membership.Members[0].Voter, membership.Members[1].Voter = false, false
		membership.SetOrigin()
		foreign.disk = simulatedDisk{state: NewFoundingState("simulated", membership.Members[2], 1, 1), membership: membership}
		foreign.disk.state.Term, foreign.isForked = 50, true
		record, _ := NewRecord(foreign.disk.state)
		foreign.record = &record
		s.partition(foreign)
		foreign.start()
		s.runFor(recoveryTimeout)
		foreign.writeToFork(1)
		foreign.crash(true)
		s.partition()
		foreign.start()
		s.runFor(recoveryTimeout)
		for _, n := range s.nodes[:2] {
			require.False(t, n.disk.state.IsDiverged, "%s took its log for a fork", n.name)
		}
	})
}
