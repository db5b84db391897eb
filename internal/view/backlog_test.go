package view_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
)

func TestLaggingSubscriberCostsAboutOneView(t *testing.T) {
	t.Parallel()
	profile, err := workload.ParseProfile("small")
	require.NoError(t, err)
	generated := workload.Generate(workload.Options{Profile: profile, Seed: 1, Rate: 1000, Duration: 80 * time.Second})
	state, store := intent.NewState(), view.NewStore(1, 0, nil)
	var update view.Update
	apply := func(operations []*holdfastv1.Operation) {
		view.DeriveUpdate(intenttest.Apply(state, intenttest.NewRequest(operations...)).Changes, &update)
		store.Apply(state.GetVersion(), &update)
	}
	for operations := range slices.Chunk(generated.Initial, 1000) {
		apply(operations)
	}
	hypervisor := generated.ListHypervisors()[0]
	current, lagging, waiting := &modelAgent{hypervisor: hypervisor}, &modelAgent{hypervisor: hypervisor}, &modelAgent{hypervisor: hypervisor}
	for _, agent := range []*modelAgent{current, lagging} {
		agent.subscribe(store)
		agent.takeSnapshot(t, store)
	}
	waiting.subscribe(store)

	currentSize, maxViewSize := 0, 0
	for _, change := range generated.Changes {
		apply(change.Operations)
		changes := store.TakeChanges(current.subscriber, nil)
		currentSize, maxViewSize = currentSize+changes.Size, max(maxViewSize, int(changes.Summary.Count)*entry.EncodedSize)
		require.LessOrEqual(t, lagging.subscriber.GetQueuedSize(), view.MaxSmallQueueSize+2*maxViewSize)
	}
	require.Greater(t, currentSize, 5*maxViewSize, "the changes exceed the view")

	changes := store.TakeChanges(lagging.subscriber, nil).Compact()
	unpackedSize := 0
	for block := range entry.DecodeBlocks(changes.Chunks) {
		const headerSize = 4
		unpackedSize += headerSize + block.Count*map[entry.Operation]int{entry.OperationPut: entry.EncodedSize, entry.OperationDelete: entry.EncodedSize / 2}[block.Operation]
	}
	require.Less(t, unpackedSize, maxViewSize*5/4)
	lagging.applyChanges(t, changes, nil)
	require.Less(t, waiting.subscriber.GetQueuedSize(), maxViewSize*5/4)
	waiting.takeSnapshot(t, store)
	for _, agent := range []*modelAgent{lagging, waiting} {
		requireComputedView(t, view.Compute(state.Snapshot(), hypervisor), agent.getRecords())
	}
}
