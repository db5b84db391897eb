package view_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/reconcile"
	"github.com/nalora-cloud/holdfast/internal/view"
)

func TestChangingPartitionEntersManyViewsFromFewImages(t *testing.T) {
	const largest, entryCount = networkCount - 1, 100
	log, input := newMixedTestLog(3, true), &reconcile.Input{}
	store := log.newStore(log.getVersion())
	x := transfer{store: store, hypervisor: testHypervisor, input: input}
	x.complete(t, &transferCost{})
	subscriber := store.Subscribe(testHypervisor, view.NewInventory(nil, nil, true), func() {})
	store.TakeChanges(subscriber, nil)
	// An image is identified by the memory of its largest chunk.
	images := map[*byte]bool{}
	for step := range 2 * entryCount {
		log.changeEntries(largest, 3)
		log.toggleDependency(largest)
		log.advanceStore(store, log.getVersion())
		changes := store.TakeChanges(subscriber, nil)
		if step%4 == 1 {
			changes = changes.Compact()
		} else if log.isInView[largest] {
			images[&slices.MaxFunc(changes.Chunks, func(a, b entry.Chunk) int { return len(a) - len(b) })[0]] = true
		}
		var frames []protocol.Frame
		for _, chunk := range changes.Chunks {
			frames = append(frames, protocol.Frame{Type: protocol.TypeBlocks, Payload: chunk})
		}
		const headerSize = 5
		end := protocol.AppendDelta(nil, input.GetFence().Version, changes.Version, 0, changes.Summary)
		before := slices.Collect(input.All())
		requireExactChange(t, store, before, x.receiveFrames(t, append(frames, protocol.Frame{Type: protocol.TypeDelta, Payload: end[headerSize:]})), input)
	}
	require.Less(t, len(images), entryCount/4)
	require.Greater(t, len(images), 1, "a tail is bounded")
}
