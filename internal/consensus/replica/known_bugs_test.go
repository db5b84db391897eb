package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
