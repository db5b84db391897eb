package portstatus

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/switchstate"
	"github.com/nalora-cloud/holdfast/internal/controller/watch"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// Each round creates a port after it has read the intent, so the feed is always ahead of the table.
func TestResumedWatcherReportsOnlyDeletedPortsAsRemoved(t *testing.T) {
	state, source := intent.NewState(), Source{Feed: watch.NewFeed(watch.DefaultRetainedBytes), Switches: new(switchstate.Table)}
	// mutex keeps the table's goroutine from state.
	var mutex sync.Mutex
	applyOperation := func(operation *holdfastv1.Operation) uint64 {
		mutex.Lock()
		defer mutex.Unlock()
		outcome := intenttest.Apply(state, intenttest.NewRequest(operation))
		source.Feed.Append(state.GetVersion(), slices.Clone(outcome.Changes))
		return state.GetVersion()
	}
	portCount := 0
	createPort := func() uint64 {
		portCount++
		return applyOperation(intenttest.Put(&holdfastv1.Port{Id: fmt.Sprint("p", portCount), Network: "n", Mac: fmt.Sprintf("02:00:00:00:%02x:%02x", portCount>>8, portCount&255)}))
	}
	applyOperation(intenttest.Put(&holdfastv1.Network{Id: "n", Tenant: "acme"}))
	fromVersion := createPort()
	applyOperation(intenttest.Delete(intent.KindPort, "p1"))
	source.ShareSnapshot = func() (*intent.Snapshot, func()) { mutex.Lock(); return state.Peek(), mutex.Unlock }
	source.WaitForRead, source.RefreshSwitches = func(context.Context) error { return nil }, func() { createPort() }
	watcher, err := NewTables(source).NewWatcher(t.Context(), intent.Filter{}, &fromVersion)
	require.NoError(t, err)
	mutex.Lock() // It stops the table.
	var removed []string
	for isIncomplete := true; isIncomplete; {
		response, _, err := watcher.Read()
		require.NoError(t, err)
		for _, status := range response.Statuses {
			if status.State == StateRemoved {
				removed = append(removed, status.Id)
			}
		}
		isIncomplete = response.IsIncomplete
	}
	require.Equal(t, []string{"p1"}, removed)
}
