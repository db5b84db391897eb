package portstatus

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/controller/switchstate"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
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

func TestFirstBatchIsAllocatedOnlyAfterItsReservation(t *testing.T) {
	const portCount = 100
	state, tenant := intent.NewState(), intenttest.Tenant{Name: "acme", HypervisorCount: 1, GroupCount: 1}
	operations := slices.Concat(intenttest.PutHypervisors(1), tenant.PutTargets(), tenant.PutPorts(0, portCount))
	require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(operations...)).Result.Error)
	snapshot, feed := state.Snapshot(), watch.NewFeed(watch.DefaultRetainedBytes)
	feed.Reset(snapshot)
	refusal, reservedBytes := errors.New("overloaded"), 0
	tables := NewTables(Source{
		Feed: feed, Switches: new(switchstate.Table), ShareSnapshot: func() (*intent.Snapshot, func()) { return snapshot, func() {} },
		WaitForRead: func(context.Context) error { return nil }, RefreshSwitches: func() { time.Sleep(time.Millisecond) },
		ReserveMemory: func(_ context.Context, byteCount int) error {
			reservedBytes = byteCount
			return refusal
		},
	})
	_, err := tables.NewWatcher(t.Context(), intent.Filter{}, nil)
	require.ErrorIs(t, err, refusal)

	refusal = nil
	watcher, err := tables.NewWatcher(t.Context(), intent.Filter{}, nil)
	require.NoError(t, err)
	require.Equal(t, portCount, cap(watcher.batch))
	require.Equal(t, watcher.GetRetainedBytes(), reservedBytes)
	watcher.Close()
	require.Nil(t, watcher.batch)
}
