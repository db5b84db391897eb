package portstatus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWatcherIsNotChargedForTheTablesEvents(t *testing.T) {
	shared := &table{events: make([]event, 15_000)}
	watcher := &Watcher{table: shared, batch: make([]event, 10), batchCapacity: 10}
	require.Positive(t, watcher.GetRetainedBytes())
	_, _, err := watcher.Read()
	require.NoError(t, err)
	require.Len(t, watcher.batch, len(shared.events))
	require.Zero(t, watcher.GetRetainedBytes())

	shared.events, shared.droppedEventCount = shared.events[1:], 1
	_, _, err = watcher.Read()
	require.ErrorIs(t, err, ErrWatcherTooSlow)
}
