package replica

import (
	"runtime"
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

func TestLogWithoutACommandIsToldApartWithoutDigests(t *testing.T) {
	knownbug.ExpectFailure(t, "the other history was not noticed", func(t *testing.T) { checkLogWithoutACommand(t, true, false) })
}

// The leader stalls in proportion to the memory that its Raft loop allocates for a command.
func TestLargestCommandCausesNoElectionWithSlowFirstWritesToMemory(t *testing.T) {
	knownbug.ExpectFailure(t, "a command of 33554432 bytes caused an election", func(t *testing.T) {
		const firstWriteTimePerByte = 7 * time.Nanosecond // 32 MiB take 235 ms.
		for _, size := range []int{1 << 20, schema.MaxCommandSize} {
			s := newSimulation(1, 3, 0)
			s.startAll()
			requireResumed(t, s, s.nodes[0])
			s.runFor(5 * time.Second)
			leader := s.findLeader()
			term := leader.replica.term
			proposal := &Proposal{Command: make([]byte, size), Finish: func([]byte, error) {}}

			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			leader.runStep(func() { leader.replica.Propose(proposal) })
			runtime.ReadMemStats(&after)
			leader.pause(time.Duration(after.TotalAlloc-before.TotalAlloc) * firstWriteTimePerByte)
			s.runFor(5 * time.Second)
			require.Equal(t, term, s.findLeader().replica.term, "a command of %d bytes caused an election", size)
		}
	})
}
