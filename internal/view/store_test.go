package view

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// newTenantResources returns a hypervisor and resources that give it a partition of every kind, all with number.
func newTenantResources(number uint32) []intent.Resource {
	metadata, group := intent.Metadata{ID: "id", Number: number}, intent.GroupReference{Number: number, Index: 1}
	port := &intent.Port{Network: number, Binding: intent.Binding{Hypervisor: number, Slot: 1}, IPs: []entry.IP{1}, Groups: []intent.GroupReference{group}}
	return []intent.Resource{
		&intent.Hypervisor{Metadata: metadata}, &intent.Network{Metadata: metadata}, &intent.SecurityGroup{Metadata: metadata},
		&intent.Router{Metadata: metadata, Interfaces: []intent.Interface{{Network: number, IP: 2}}},
		&intent.SecurityRule{Group: number, RemoteGroup: group}, port, port, // The second port makes duplicate contributions.
	}
}

func TestDeletedResourcesAndExpiredHistoryReleaseTheirMemory(t *testing.T) {
	store := NewStore(1, 0, nil)
	store.SetMaxHistorySize(20 * recordSize)
	subscriber := store.Subscribe("id", &Inventory{}, func() {})
	var update Update
	applyChange := func(change intent.Change) {
		DeriveUpdate([]intent.Change{change}, &update)
		store.Apply(store.GetVersion()+1, &update)
	}
	for number := range uint32(2000) {
		resources := newTenantResources(number + 1)
		for _, resource := range resources {
			applyChange(intent.Change{New: resource})
		}
		require.NotZero(t, store.TakeChanges(subscriber, nil).Summary.Count)
		for index := range resources { // Each number has another order.
			applyChange(intent.Change{Old: resources[(index+int(number))%len(resources)]})
		}
		require.Zero(t, store.TakeChanges(subscriber, nil).Summary)
	}
	store.Unsubscribe(subscriber)
	require.EqualValues(t, entry.PartitionAttachment, store.partitions.lastIndex, "one partition of each kind is reused")
	require.Zero(t, store.partitions.shards)
	for shard := range store.duplicates {
		require.Zero(t, store.duplicates[shard].Len())
	}
	require.Empty(t, store.subscribers.byHypervisor)
	require.LessOrEqual(t, len(store.history.segments), 2)
	_, known := store.GetAffectedHypervisors(store.GetVersion() - 20)
	require.False(t, known)
}
