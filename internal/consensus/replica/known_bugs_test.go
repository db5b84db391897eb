package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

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

// The holder's log is as after it has installed a checkpoint, so it has no command that a leader could repeat.
func TestLogWithoutACommandIsToldApartWithoutDigests(t *testing.T) {
	knownbug.ExpectFailure(t, "the other history was not noticed", func(t *testing.T) {
		s := newSimulation(1, 3, 0)
		s.removeDigests()
		holder := reuseTerm(t, s, 2, 3, true)
		state := holder.disk.state.CloneVT()
		state.CommitIndex, state.CheckpointIndex, state.CompactedIndex = state.LastIndex, state.LastIndex, state.LastIndex
		state.CheckpointTerm, state.CompactedTerm = state.Term, state.Term
		holder.disk = holder.disk.withWrite(&Write{State: state})
		checkReusedTermIsNoticed(t, s, holder)
	})
}

func TestPowerCutWhileAFormerMemberIsAddedRecoversUnaided(t *testing.T) {
	knownbug.ExpectFailure(t, "waiting for node-03, which may hold later writes", func(t *testing.T) {
		s := newSimulation(1, 3, 1)
		voters, former := s.nodes[:3], s.nodes[3]
		s.startAll()
		requireResumed(t, s, former)
		former.crash(true)
		require.NoError(t, s.waitForOutcome(s.propose(voters[0], &schema.Change{Action: &schema.Change_Remove{Remove: former.name}})))
		requireResumed(t, s, voters[0])

		// Only the leader's log gets the entry.
		leader := s.findLeader()
		s.partition(leader)
		s.propose(leader, &schema.Change{Action: &schema.Change_Add{Add: &schema.Member{Name: former.name, PeerAddress: former.getPeerAddress()}}})
		require.True(t, s.runUntil(time.Second, func() bool { return len(leader.replica.BuildReport().PendingMemberships) > 0 }))
		for _, n := range s.nodes {
			n.powerOff()
		}
		s.partition()
		s.startAll()
		s.runFor(recoveryTimeout)
		for _, n := range voters {
			require.True(t, n.isHealthy() || n == leader, n.replica.GetStatus().Detail)
		}
		requireResumed(t, s, leader)
	})
}
