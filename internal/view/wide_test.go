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

func TestWideEntriesTravelInEachFormOfSnapshot(t *testing.T) {
	for _, isPlain := range []bool{false, true} {
		log, input := newMixedTestLog(1, true), &reconcile.Input{}
		sendSnapshot := func(store *view.Store) (cost transferCost) {
			before := slices.Collect(input.All())
			change := transfer{store: store, hypervisor: testHypervisor, input: input, isPlain: isPlain}.complete(t, &cost)
			requireExactChange(t, store, before, change, input)
			require.True(t, slices.ContainsFunc(change.Added, entry.Record.IsWide))
			require.True(t, len(before) == 0 || slices.ContainsFunc(change.Removed, entry.Record.IsWide))
			return cost
		}
		store := log.newStore(log.getVersion())
		whole := sendSnapshot(store)

		log.changeEntries(networkCount-1, 30)
		log.advanceStore(store, log.getVersion())
		patch := sendSnapshot(store)
		require.Zero(t, patch.sketchCount)
		require.Less(t, patch.downstreamSize, whole.downstreamSize/20)

		log.changeEntries(networkCount-1, 30)
		sketched := sendSnapshot(log.newStore(log.getVersion()))
		require.Equal(t, 1, sketched.sketchCount)
		require.Less(t, sketched.downstreamSize, whole.downstreamSize/20)
	}
}

func TestWideEntriesTravelInDeltasAndLeaveNothingBehind(t *testing.T) {
	log, input := newMixedTestLog(2, true), &reconcile.Input{}
	store := log.newStore(log.getVersion())
	x := transfer{store: store, hypervisor: testHypervisor, input: input}
	x.complete(t, &transferCost{})
	subscriber := store.Subscribe(testHypervisor, view.NewInventory(nil, nil, true), func() {})
	store.TakeChanges(subscriber, nil)
	for step := range 60 {
		if step == 30 {
			store.ForceConcurrency()
		}
		log.appendChanges(1 << (step % 7))
		log.advanceStore(store, log.getVersion())
		changes := store.TakeChanges(subscriber, nil)
		if step%2 == 0 {
			changes = changes.Compact()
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

	require.Positive(t, store.CountInterned())
	for network, entries := range log.networks {
		update := &view.Update{}
		for _, present := range entries {
			update.Removed = append(update.Removed, entry.Record{Partition: getNetworkID(network), Entry: present})
		}
		slices.SortFunc(update.Removed, func(a, b entry.Record) int { return a.CompareKey(b.Entry) })
		store.Apply(store.GetVersion()+1, update)
	}
	require.Zero(t, store.CountInterned())
}
