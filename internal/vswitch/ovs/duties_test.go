package ovs_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
	"github.com/nalora-cloud/holdfast/internal/testbed/qemutest"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
)

// These tests cover the work that accompanies a write, and that must neither fail nor delay it.

func TestUnwritableRuntimeFilesFailNoWrite(t *testing.T) {
	t.Parallel()
	f := newClosedFixture(t)
	obstacle := filepath.Join(f.config.RuntimeDirectory, "zones-br-int.json.tmp")
	require.NoError(t, os.Mkdir(obstacle, 0o700))
	f.reopenSwitch()
	// The state file has room for 2,048 bytes.
	fence := vswitch.Fence{Cluster: strings.Repeat("c", 3000), Hypervisor: "hv-0", Epoch: 1, Version: 1}
	flows := []flow.Flow{newPortContext(1, 1, 1), newPortContext(2, 1, 1)}
	f.synchronizeTable(fence, flows[:1])
	require.NoError(t, f.Apply(&vswitch.Batch{Fence: fence, Puts: flows[1:], Deletes: []flow.Key{flows[0].Key}}))
	f.requireTable(flows[1:])
	f.waitForProblem(vswitch.ScopeSetup, "cannot save the owners of the conntrack zones")
	f.waitForProblem(vswitch.ScopeSetup, "cannot save the switch's epoch and version")

	require.NoError(t, os.RemoveAll(f.config.RuntimeDirectory))
	_, err := f.Synchronize(newFence(2, 2), flows[1:], vswitch.Adopt)
	require.NoError(t, err)
	f.waitUntilHealthy()
	require.FileExists(t, strings.TrimSuffix(obstacle, ".tmp"))
}

func newMeteredPort(slot uint16) []flow.Flow {
	return flow.AppendPortZone(nil, entry.PortZone{Slot: slot, HasMeter: true})
}

func TestChangedMeterIsRepaired(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.synchronizeTable(newFence(1, 1), newMeteredPort(1))
	f.reopenSwitch()
	f.synchronizeTable(newFence(1, 1), newMeteredPort(1))
	f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 mod-meter br-int meter=1,pktps,band=type=drop,rate=1000000")
	f.waitForOutput("ovs-ofctl -O OpenFlow14 dump-meters br-int", "rate=50 burst_size=100")
}

func TestRefusedMeterFailsNoWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.synchronizeTable(newFence(1, 1), nil)
	// The bridges of a datapath share its meters, and another one takes all.
	f.host.MustRun(t, "ovs-vsctl add-br other -- set Bridge other datapath_type=dummy")
	exhaustMeters(t, filepath.Join(f.host.Directory, "other.mgmt"))
	desired := append(newMeteredPort(1), newNeighbors(3)...)
	require.EqualValues(t, len(desired), f.synchronizeTable(newFence(1, 2), desired).Adds)
	require.Zero(t, f.synchronizeTable(newFence(1, 2), desired))
	require.Contains(t, f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 dump-flows br-int table=%d", flow.TableAgent), "CONTROLLER")
	f.waitForProblem(vswitch.ScopeSetup, "the datapath refuses meters")

	f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 del-meter other meter=1")
	ovstest.WaitUntil(t, "the meter is released", func() bool { return len(f.Inspect(vswitch.Requirements{}).Problems) == 0 })
	f.waitForDisturbance()
	f.synchronizeTable(newFence(1, 2), desired)
	f.requireTable(desired)
}

func exhaustMeters(t *testing.T, socket string) {
	connection, err := openflow.Dial(t.Context(), socket, time.Minute, func() {})
	require.NoError(t, err)
	defer connection.Close()
	capacity, err := connection.GetMeterCapacity()
	require.NoError(t, err)
	meters := make([]flow.MeterConfig, capacity)
	for index := range meters {
		meters[index].ID = uint32(index + 1)
	}
	for part := range slices.Chunk(meters, 1<<16) {
		_, err = connection.AddMeters(part)
		require.NoError(t, err)
	}
}

const (
	busyPortCount = 100
	// zoneEntryCount entries in each busy zone make the walks for all of them expensive.
	zoneEntryCount = 12
)

func newPortContexts(firstSlot, count uint16, tenant uint32) (flows []flow.Flow) {
	for slot := firstSlot; slot < firstSlot+count; slot++ {
		flows = append(flows, newPortContext(slot, tenant, tenant))
	}
	return flows
}

// newBusyFixture has ports of tenant 1 with connections. takeWalkCount returns the flushes since its last call.
func newBusyFixture(t *testing.T, namespace *ovstest.Namespace) (f *fixture, takeWalkCount func() int) {
	f = newClosedFixtureInNamespace(t, namespace)
	f.reopenSwitch()
	if namespace != nil {
		namespace.MustRun(t, "sysctl net.netfilter.nf_conntrack_udp_timeout=3600")
	}
	f.synchronizeTable(newFence(1, 1), newPortContexts(1, busyPortCount, 1))
	for port := range zoneEntryCount {
		var actions []string
		for zone := range busyPortCount {
			actions = append(actions, fmt.Sprintf("ct(commit,zone=%d)", zone+1))
		}
		const header = "020000000002020000000001" + "0800" + "4500001c00000000401166cf0a0000010a000002"
		f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 packet-out br-int in_port=controller,packet=%s%04x000200080000,actions=%s", header, port+1, strings.Join(actions, ","))
	}
	require.Equal(t, busyPortCount*zoneEntryCount, f.countConnections())
	f.host.MustRun(t, "ovs-appctl vlog/set vconn:file:dbg")
	f.host.MustRun(t, "ovs-appctl vlog/disable-rate-limit vconn")
	previousCount := 0
	return f, func() int {
		log, err := os.ReadFile(filepath.Join(f.host.Directory, "ovs-vswitchd.log"))
		require.NoError(t, err)
		count := strings.Count(string(log), "NXT_CT_FLUSH_ZONE") - previousCount
		previousCount += count
		return count
	}
}

func (f *fixture) countConnections() int {
	return strings.Count(f.host.MustRun(f.t, "ovs-appctl dpctl/dump-conntrack"), "\n")
}

func TestEmptyZonesCostNoWalkOfALargeTable(t *testing.T) {
	t.Parallel()
	f, takeWalkCount := newBusyFixture(t, nil)
	for tenant := range uint32(2) {
		require.NoError(t, f.Apply(&vswitch.Batch{Fence: newFence(1, 1), Puts: newPortContexts(busyPortCount+1, 200, tenant+2)}))
	}
	f.synchronizeTable(newFence(1, 1), newPortContexts(1, busyPortCount, 1))
	require.Zero(t, takeWalkCount())
	require.Equal(t, busyPortCount*zoneEntryCount, f.countConnections())
}

func TestZonesOfDeletedPortsAreFlushedLaterButBeforeTheirReuse(t *testing.T) {
	t.Parallel()
	f, takeWalkCount := newBusyFixture(t, nil)
	f.synchronizeTable(newFence(1, 2), nil)
	require.Less(t, takeWalkCount(), busyPortCount/2)
	ovstest.WaitUntil(t, "a zone is flushed", func() bool { return f.countConnections() < busyPortCount*zoneEntryCount })
	f.reopenSwitch()
	f.synchronizeTable(newFence(1, 3), newPortContexts(1, busyPortCount, 1))
	require.Zero(t, f.countConnections())
}

// The userspace datapath can flush only one zone in a walk, and a zone must be empty before another tenant gets it.
func TestReuseOfManyBusyZonesCostsFewWalks(t *testing.T) {
	knownbug.ExpectFailure(t, "the write waited for a walk per zone", func(t *testing.T) {
		f, takeWalkCount := newBusyFixture(t, nil)
		f.synchronizeTable(newFence(1, 2), newPortContexts(1, busyPortCount, 2))
		require.Less(t, takeWalkCount(), busyPortCount/2, "the write waited for a walk per zone")
	})
}

func TestLargeKernelTableIsFlushedInOneWalk(t *testing.T) {
	t.Parallel()
	qemutest.Run(t, func(t *testing.T) {
		f, takeWalkCount := newBusyFixture(t, ovstest.NewNamespace(t))
		// The first port stays, the second is deleted, and the others get another tenant.
		f.synchronizeTable(newFence(1, 2), append(newPortContexts(1, 1, 1), newPortContexts(3, busyPortCount-2, 2)...))
		require.LessOrEqual(t, f.countConnections(), 2*zoneEntryCount)
		require.Positive(t, f.countConnections())
		// Only the flushes after the write go through the switch, because the table is small by then.
		require.Less(t, takeWalkCount(), busyPortCount)
	})
}

func TestRestartAfterAFailedSaveOfTheOwnersFlushesNoZoneInUse(t *testing.T) {
	t.Parallel()
	f, flows := newFixture(t), newPortContexts(1, 4, 1)
	f.synchronizeTable(newFence(1, 1), flows[:1])
	require.NoError(t, os.Mkdir(filepath.Join(f.config.RuntimeDirectory, "zones-br-int.json.tmp"), 0o700))
	f.synchronizeTable(newFence(1, 2), flows)
	f.commitConnections()
	f.reopenSwitch()
	f.synchronizeTable(newFence(1, 2), flows)
	f.requireUsedZones(1, 2, 3, 4)
}
