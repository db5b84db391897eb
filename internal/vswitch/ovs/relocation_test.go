package ovs_test

import (
	"sync"
	"testing"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
)

func TestFirstWriteOfARestartedAgentKeepsTheZoneOfAMovedPort(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	contexts := []flow.Flow{newPortContext(1, 1, 1), newPortContext(2, 1, 1)}
	f.synchronizeTable(newFence(1, 1), contexts)
	f.commitConnections()

	f.reopenSwitch()
	var viewMutex sync.Mutex
	f.SetViewReader(func(isSelected func(entry.PartitionID) bool, visit func(entry.Record)) {
		viewMutex.Lock()
		defer viewMutex.Unlock()
		if partition := entry.NewPartitionID(entry.PartitionLocalPorts, 1); isSelected(partition) {
			visit(entry.Record{Partition: partition, Entry: entry.Host{TunnelIP: 1, HasServices: true}.Encode()})
			visit(entry.Record{Partition: partition, Entry: entry.PortMAC{Slot: 1, Network: 1, MAC: 2}.Encode()})
		}
		if partition := entry.NewPartitionID(entry.PartitionNetwork, 1); isSelected(partition) {
			visit(entry.Record{Partition: partition, Entry: entry.Neighbor{IP: 3, MAC: 2, Owner: 4}.Encode()})
		}
	})
	// No goroutine of the switch reads the view before the write, as if they all were slow.
	viewMutex.Lock()
	defer viewMutex.Unlock()
	f.synchronizeTable(newFence(2, 2), nil)
	f.requireUsedZones(1, 3, 4)
}
