package view_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/view"
)

func TestOnlyAHistoryThatShouldHaveThePatchReportsAMiss(t *testing.T) {
	root, network := entry.NewPartitionID(entry.PartitionLocalPorts, 1), entry.NewPartitionID(entry.PartitionNetwork, 1)
	newRecords := func(partition entry.PartitionID, first, end uint64) (records []entry.Record) {
		for key := first; key < end; key++ {
			records = append(records, entry.Record{Partition: partition, Entry: entry.Entry{Key: key}})
		}
		return records
	}
	store := view.NewStoreFromUpdates(1, 1, &view.Update{
		Added:             append(newRecords(network, 1, 100), newRecords(root, 1, 2)...),
		AddedDependencies: []view.Dependency{{Parent: root, Child: network}}, AddedRoots: []view.Root{{Hypervisor: "hv", Partition: root}},
	})
	store.Apply(2, nil)
	held := store.GetRecords("hv")
	store.Apply(3, &view.Update{Added: newRecords(network, 100, 101)})
	hasMissedPatch := func(records []entry.Record, version uint64) bool {
		inventory := newInventory(records)
		inventory.Version = version
		store.Unsubscribe(store.Subscribe("hv", inventory, func() {}))
		return inventory.HasMissedPatch()
	}
	require.False(t, hasMissedPatch(held, 2))
	unknown := append(newRecords(network, 1, 50), newRecords(root, 1, 2)...)
	require.True(t, hasMissedPatch(unknown, 2))
	require.False(t, hasMissedPatch(unknown, 1), "the version is older than the history")
	require.False(t, hasMissedPatch(unknown, 4), "the version is newer than the store")

	store.Apply(4, &view.Update{Removed: newRecords(network, 1, 100)})
	require.False(t, hasMissedPatch(held, 2), "the patch is larger than the partition")
	require.True(t, hasMissedPatch(unknown, 4), "the agent has the large change")
}
