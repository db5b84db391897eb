package agent

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// countedSwitch has only a write counter.
type countedSwitch struct {
	vswitch.Switch
	writeCount uint64
}

func (s *countedSwitch) GetState() vswitch.State {
	return vswitch.State{Writes: vswitch.Difference{Adds: s.writeCount}}
}

func TestEachWriteIsAssignedOnceAcrossRestarts(t *testing.T) {
	target := &countedSwitch{writeCount: 100}
	config := Config{Switch: target, RuntimeDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	tracker := newWriteCountTracker(config)
	tracker.assignWrites("a", 1, 110)
	tracker.assignWrites("b", 2, 0) // A new session has confirmed nothing yet.
	tracker.assignWrites("b", 2, 113)
	trackerID := tracker.getReport("a", 1).LedgerId

	// The agent restarts with 7 writes that it had not assigned.
	target.writeCount = 120
	tracker = newWriteCountTracker(config)
	tracker.assignWrites("a", 1, 120)
	require.Equal(t, trackerID, tracker.getReport("a", 1).LedgerId)
	require.EqualValues(t, 17, tracker.getReport("a", 1).WriteCount)
	require.EqualValues(t, 3, tracker.getReport("b", 2).WriteCount)

	// Controller a has restarted.
	require.Zero(t, tracker.getReport("a", 3).WriteCount)
	tracker.assignWrites("a", 3, 125)
	require.EqualValues(t, 5, tracker.getReport("a", 3).WriteCount)

	// The switch's counter restarts with the agent.
	target.writeCount = 0
	tracker = newWriteCountTracker(config)
	tracker.assignWrites("b", 2, 4)
	require.EqualValues(t, 7, tracker.getReport("b", 2).WriteCount)
}

func TestSavedAssignmentsMayGrowAndShrink(t *testing.T) {
	config := Config{Switch: &countedSwitch{}, RuntimeDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	tracker := newWriteCountTracker(config)
	defer tracker.close()
	for index, processID := range []uint64{1, 1, 1 << 60, 1 << 60, 2, 2} {
		tracker.assignWrites("a", processID, uint64(index+1))
		require.EqualValues(t, 1+index%2, newWriteCountTracker(config).getReport("a", processID).WriteCount, "save %d", index)
	}
}
