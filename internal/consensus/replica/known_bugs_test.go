package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// Neither membership has an origin, because an earlier release wrote both.
func TestMemberThatAnEarlierReleaseInitializedAgainDoesNotLead(t *testing.T) {
	knownbug.ExpectFailure(t, "took its log for a fork", func(t *testing.T) {
		s := newSimulation(1, 3, 0)
		s.startAll()
		requireResumed(t, s, s.nodes[0])
		foreign := s.nodes[2]
		foreign.crash(true)
		membership := foreign.foundingDisk.membership.CloneVT()
		membership.Members[0].Voter, membership.Members[1].Voter = false, false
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

// A snapshot that includes the memory brings back the runtime record with the disk.
func TestVoterThatIsRestoredWithItsMemoryLosesNoWrite(t *testing.T) {
	knownbug.ExpectFailure(t, "is lost", func(t *testing.T) {
		s := newSimulation(1, 3, 0)
		restored, holder, lagging := s.nodes[0], s.nodes[1], s.nodes[2]
		oldDisk, oldRecord := restored.disk, restored.record
		startNodes(restored, holder)
		requireResumed(t, s, restored)
		restored.crash(true)
		holder.crash(true)
		restored.disk, restored.record = oldDisk, oldRecord
		startNodes(restored, lagging)
		require.NoError(t, catchPanic(func() error {
			s.runFor(time.Second)
			s.propose(restored, nil)
			s.runFor(time.Second)
			return nil
		}))
	})
}

func TestHistoriesThatReuseATermAreToldApart(t *testing.T) {
	knownbug.ExpectFailure(t, "the other history was not noticed", func(t *testing.T) {
		s := newSimulation(1, 3, 0)
		restored, holder, lagging := s.nodes[0], s.nodes[1], s.nodes[2]
		restored.isForked, holder.isForked = true, true
		oldDisk, oldRecord := restored.disk, restored.record
		startNodes(restored, holder)
		s.runFor(time.Second)
		holder.writeToFork(2)
		restored.crash(true)
		holder.crash(true)
		restored.disk, restored.record, restored.isForked = oldDisk, oldRecord, false
		startNodes(restored, lagging)
		for range 3 {
			requireResumed(t, s, restored)
		}
		holder.start()
		s.runFor(recoveryTimeout)
		require.True(t, holder.disk.state.IsDiverged, "the other history was not noticed")
	})
}
