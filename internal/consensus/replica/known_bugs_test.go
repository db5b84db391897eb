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

func TestHistoriesThatReuseATermAreToldApartWithoutDigests(t *testing.T) {
	knownbug.ExpectFailure(t, "the other history was not noticed", func(t *testing.T) {
		s := newSimulation(1, 3, 0)
		s.removeDigests()
		checkReusedTermIsNoticed(t, s, 2, true)
	})
}
