package view_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// BenchmarkRaise times the step to feature version 2 at Nalora's size, on a controller with a fifth of the agents.
func BenchmarkRaise(b *testing.B) {
	profile, err := workload.ParseProfile("nalora")
	require.NoError(b, err)
	initial := intent.NewStateAt(intent.FeatureVersion1)
	for operations := range slices.Chunk(workload.Generate(workload.Options{Profile: profile, Rate: 1, Duration: time.Second}).Initial, 5000) {
		require.Nil(b, intenttest.Apply(initial, intenttest.NewRequest(operations...)).Result.Error)
	}
	snapshot := initial.Snapshot()
	for b.Loop() {
		b.StopTimer()
		state, store := snapshot.Fork(), view.NewStore(1, snapshot.GetVersion(), view.DeriveState(snapshot))
		for index := range 800 {
			store.TakeChanges(store.Subscribe(workload.FormatHypervisor(index), &view.Inventory{}, func() {}), nil)
		}
		b.StartTimer()
		var update view.Update
		view.DeriveUpdate(state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion2)).Changes, &update)
		start := time.Now()
		store.Apply(state.GetVersion(), &update)
		b.ReportMetric(float64(time.Since(start).Milliseconds()), "store-ms")
	}
}
