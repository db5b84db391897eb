package ovs_test

import (
	"sync"
	"testing"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

func TestFirstWriteOfARestartedAgentKeepsTheZoneOfAMovedPort(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	contexts := []flow.Flow{newPortContext(1, 1, 1), newPortContext(2, 1, 1)}
	f.synchronizeTable(newFence(1, 1), contexts)
	f.commitConnections()

	f.reopenSwitch()
	viewMutex := f.setResidentView()
	// No goroutine of the switch reads the view before the write, as if they all were slow.
	viewMutex.Lock()
	defer viewMutex.Unlock()
	f.synchronizeTable(newFence(2, 2), nil)
	f.requireUsedZones(1, 3, 4)
}

// The kernel keeps its entries while ovs-vswitchd restarts. Here the entries stay because only the connections end.
func TestFirstWriteOfANewConnectionKeepsTheZoneOfAMovedPort(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.synchronizeTable(newFence(1, 1), []flow.Flow{newPortContext(1, 1, 1), newPortContext(2, 1, 1)})
	f.commitConnections()
	viewMutex := f.setResidentView()
	time.Sleep(100 * time.Millisecond) // The bug needs a Relocation that has started.

	viewMutex.Lock()
	defer viewMutex.Unlock()
	f.TakeReadBackRequest()
	f.host.MustRun(t, "ovs-appctl bridge/reconnect br-int")
	ovstest.WaitUntil(t, "the switch has connected again", f.TakeReadBackRequest)
	ovstest.WaitUntil(t, "the write succeeds", func() bool {
		_, err := f.Synchronize(newFence(2, 2), nil, vswitch.Fenced)
		return err == nil
	})
	f.requireUsedZones(1, 3, 4)
}

// setResidentView gives the switch a view with a port in slot 1. Each read takes viewMutex.
func (f *fixture) setResidentView() (viewMutex *sync.Mutex) {
	viewMutex = new(sync.Mutex)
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
	}, nil)
	return viewMutex
}
