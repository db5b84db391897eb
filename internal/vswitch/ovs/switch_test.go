package ovs_test

import (
	"context"
	"maps"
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
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs"
	"github.com/nalora-cloud/holdfast/internal/vswitch/vswitchtest"
)

func TestConformance(t *testing.T) {
	vswitchtest.RunSuite(t, func(t *testing.T) vswitch.Switch { return newFixture(t).Switch })
}

func TestEncodingMatchesOfctlText(t *testing.T) {
	f := newFixture(t)
	for _, flows := range vswitchtest.ListSampleTables() {
		f.synchronizeTable(newFence(1, 1), flows)
		f.requireTable(flows)
	}
}

func TestAgentRestartKeepsStateAndWritesNothing(t *testing.T) {
	f, flows := newFixture(t), newNeighbors(30000)
	f.synchronizeTable(newFence(5, 7), flows)
	require.NoError(t, f.Apply(&vswitch.Batch{Fence: newFence(8, 9)}))
	require.Empty(t, f.Invalidated(), "the switch's own writes must not invalidate the table")
	expected, takeKinds := f.GetState(), f.startMonitor()

	f.reopenSwitch()
	require.Equal(t, expected, f.GetState())
	require.Zero(t, f.synchronizeTable(newFence(8, 9), flows))
	require.ErrorIs(t, f.Apply(&vswitch.Batch{Fence: newFence(8, 8)}), vswitch.ErrFenced)
	require.Empty(t, takeKinds())
}

func TestPinAndRoleFenceWithoutStateFile(t *testing.T) {
	f := newFixture(t)
	f.synchronizeTable(newFence(5, 7), newNeighbors(2))
	require.NoError(t, os.WriteFile(filepath.Join(f.config.RuntimeDirectory, "switch-br-int.json"), []byte("{damaged"), 0o600))
	f.reopenSwitch()
	require.Equal(t, newFence(0, 0), f.GetState().Fence)

	for _, fence := range []vswitch.Fence{newFence(4, 9), {Cluster: "cluster-b", Hypervisor: "hv-0", Epoch: 9}} {
		_, err := f.Synchronize(fence, nil, vswitch.Fenced)
		require.ErrorIs(t, err, vswitch.ErrFenced)
	}
	f.requireTable(newNeighbors(2))
	require.Zero(t, f.synchronizeTable(newFence(6, 9), newNeighbors(2)))
}

func TestLaterAgentFencesEarlierAgent(t *testing.T) {
	first := newFixture(t)
	first.synchronizeTable(newFence(5, 5), newNeighbors(1))
	second := &fixture{t: t, host: first.host, config: first.config}
	_, err := ovs.Open(t.Context(), second.config)
	require.ErrorContains(t, err, "another agent holds the lock")

	second.config.RuntimeDirectory = t.TempDir()
	second.reopenSwitch()
	second.synchronizeTable(newFence(6, 6), newNeighbors(1))
	for range 2 {
		require.ErrorIs(t, first.Apply(&vswitch.Batch{Fence: newFence(5, 7), Puts: newNeighbors(3)}), vswitch.ErrFenced)
	}
	first.requireTable(newNeighbors(1))
}

func TestAdoptionOfLowerEpochSurvivesRestart(t *testing.T) {
	f := newFixture(t)
	f.synchronizeTable(newFence(1000, 1000), newNeighbors(1))
	restored := vswitch.Fence{Cluster: "cluster-b", Hypervisor: "hv-0", Epoch: 3, Version: 3}
	_, err := f.Synchronize(restored, newNeighbors(2), vswitch.Adopt)
	require.NoError(t, err)

	f.config.RuntimeDirectory = t.TempDir()
	f.reopenSwitch()
	restored.Epoch++
	require.Equal(t, vswitch.Difference{Adds: 1}, f.synchronizeTable(restored, newNeighbors(3)))
}

func TestRejectedFlowDiscardsBundle(t *testing.T) {
	const invalidPort = 0xff00 // Above OFPP_MAX in Open vSwitch.
	f := newFixture(t)
	f.synchronizeTable(newFence(1, 1), newNeighbors(1))
	err := f.Apply(&vswitch.Batch{Fence: newFence(1, 2), Deletes: []flow.Key{newNeighbors(1)[0].Key},
		Puts: []flow.Flow{flow.NewPortOutput(1, 1), flow.NewPortOutput(2, invalidPort), flow.NewPortOutput(3, 3)}})
	require.ErrorContains(t, err, flow.NewPortOutput(2, invalidPort).String())
	f.requireTable(newNeighbors(1))
	require.Equal(t, vswitch.State{Fence: newFence(1, 1), FlowCount: 1, Writes: vswitch.Difference{Adds: 1}, RejectedBatches: 1}, f.GetState())

	require.NoError(t, f.Apply(&vswitch.Batch{Fence: newFence(1, 2), Puts: newNeighbors(2)[1:]}))
	f.requireTable(newNeighbors(2))
}

func TestFullTableRejectsCommit(t *testing.T) {
	f := newFixture(t)
	f.host.MustRun(t, "ovs-vsctl -- --id=@limit create Flow_Table flow_limit=2 overflow_policy=refuse -- set Bridge br-int flow_tables:%d=@limit", flow.TableNeighbors)
	f.synchronizeTable(newFence(1, 1), newNeighbors(1))
	require.ErrorContains(t, f.Apply(&vswitch.Batch{Fence: newFence(1, 2), Puts: newNeighbors(4)[1:]}), "FLOW_MOD_FAILED")
	f.requireTable(newNeighbors(1))
	f.reopenSwitch()
	require.Equal(t, newFence(1, 1), f.GetState().Fence)
}

func TestForeignWriteIsRepairedAlone(t *testing.T) {
	f, flows := newFixture(t), newNeighbors(100)
	f.synchronizeTable(newFence(1, 1), flows)
	takeKinds := f.startMonitor()
	match, _, _ := strings.Cut(strings.ReplaceAll(flows[7].String(), ", ", ","), " ")
	for command, expected := range map[string]vswitch.Difference{
		"del-flows br-int " + match:                                      {Adds: 1},
		"mod-flows br-int " + match + ",actions=drop":                    {Modifies: 1},
		"add-flow br-int table=3,tcp6,tcp_flags=+syn,actions=controller": {Deletes: 1},
	} {
		f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 --strict %s", command)
		f.waitForDisturbance()
		require.Len(t, takeKinds(), 1)
		require.Equal(t, expected, f.synchronizeTable(newFence(1, 1), flows), command)
		require.Len(t, takeKinds(), 1, command)
		f.requireTable(flows)
	}
}

func TestForeignFlushIsSignaled(t *testing.T) {
	f := newFixture(t)
	f.synchronizeTable(newFence(1, 1), newNeighbors(10))
	f.host.MustRun(t, "ovs-ofctl del-flows br-int")
	f.waitForDisturbance()
	require.Equal(t, vswitch.Difference{Adds: 10}, f.synchronizeTable(newFence(1, 1), newNeighbors(10)))
}

func TestSwitchRestartNeedsSynchronize(t *testing.T) {
	f, flows := newFixture(t), newNeighbors(10)
	f.synchronizeTable(newFence(2, 5), flows)
	f.host.KillSwitch()
	require.Error(t, f.Apply(&vswitch.Batch{Fence: newFence(2, 5), Puts: flows[:1]}))
	require.NoError(t, f.host.StartSwitch())
	f.waitForDisturbance()

	require.ErrorContains(t, f.Apply(&vswitch.Batch{Fence: newFence(2, 6), Puts: flows[:1]}), "must be synchronized")
	_, err := f.Synchronize(newFence(2, 4), flows, vswitch.Fenced)
	require.ErrorIs(t, err, vswitch.ErrFenced)
	require.Equal(t, vswitch.Difference{Adds: 10}, f.synchronizeTable(newFence(2, 5), flows))
	f.requireTable(flows)
}

func TestBridgeAndPinAreRestored(t *testing.T) {
	f := newFixture(t)
	f.synchronizeTable(newFence(2, 5), newNeighbors(3))
	// The flows survive del-br if the bridge is back before ovs-vswitchd notices.
	for _, command := range []string{"br-set-external-id br-int holdfast-cluster", "del-br br-int"} {
		f.host.MustRun(t, "ovs-vsctl %s", command)
		ovstest.WaitUntil(t, "the bridge is pinned after "+command, func() bool {
			_, err := f.Synchronize(newFence(2, 5), newNeighbors(3), vswitch.Fenced)
			pinned, _ := f.host.Run("ovs-vsctl", "br-get-external-id", "br-int", "holdfast-cluster")
			return err == nil && pinned == "cluster-a\n"
		})
		f.requireTable(newNeighbors(3))
	}
}

func TestBindingsFollowDatabase(t *testing.T) {
	f := newFixture(t)
	addInterface := func(portID string, number int) {
		f.host.MustRun(t, "ovs-vsctl add-port br-int vif%[2]d -- set Interface vif%[2]d type=dummy ofport_request=%[2]d external_ids:iface-id=%[1]s", portID, number)
	}
	waitForBindings := func(expected vswitch.Bindings) {
		for f.waitForDisturbance(); !maps.Equal(expected, f.GetBindings()); {
			f.waitForDisturbance()
		}
	}
	require.Equal(t, vswitch.Bindings{}, f.GetBindings())
	addInterface("port-a", 4)
	expected := vswitch.Bindings{entry.HashPortName("port-a"): 4}
	waitForBindings(expected)
	f.reopenSwitch()
	require.Equal(t, expected, f.GetBindings())

	f.host.KillDatabase()
	f.host.KillSwitch()
	require.NoError(t, f.host.StartDatabase())
	require.Equal(t, expected, f.GetBindings())
	require.NoError(t, f.host.StartSwitch())
	addInterface("port-b", 9)
	expected[entry.HashPortName("port-b")] = 9
	waitForBindings(expected)

	f.host.MustRun(t, "ovs-vsctl del-port vif4")
	waitForBindings(vswitch.Bindings{entry.HashPortName("port-b"): 9})
}

func TestOpenLeavesExistingFlows(t *testing.T) {
	f := newClosedFixture(t)
	f.host.MustRun(t, "ovs-vsctl add-br br-int -- set Bridge br-int datapath_type=dummy fail_mode=secure")
	f.host.MustRun(t, "ovs-ofctl add-flow br-int priority=0,actions=NORMAL")
	f.host.MustRun(t, "ovs-ofctl add-flow br-int cookie=0x99,priority=7,tcp,tp_dst=1,actions=flood")
	f.reopenSwitch()
	require.Equal(t, vswitch.State{FlowCount: 2}, f.GetState())
	takeKinds := f.startMonitor()
	listed, err := f.ListFlows()
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(listed, func(line string) bool { return strings.Contains(line, "priority=7, cookie=0x99") }), listed)

	expected := vswitch.Difference{Adds: 3, Deletes: 2}
	difference, err := f.Synchronize(newFence(1, 1), newNeighbors(3), vswitch.DryRun)
	require.NoError(t, err)
	require.Equal(t, expected, difference)
	require.Empty(t, takeKinds())

	difference, err = f.Synchronize(newFence(1, 1), newNeighbors(3), vswitch.Adopt)
	require.NoError(t, err)
	require.Equal(t, expected, difference)
	f.requireTable(newNeighbors(3))
}

func TestUnpinnedSwitchCountsLaterForeignFlows(t *testing.T) {
	f := newFixture(t)
	f.host.MustRun(t, "ovs-ofctl add-flow br-int actions=drop")
	f.waitForDisturbance()
	require.Equal(t, vswitch.State{FlowCount: 1}, f.GetState())
}

func TestOpenWaitsForDaemonsUntilCanceled(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := ovs.Open(ctx, ovs.Config{Bridge: "br-int", RunDirectory: t.TempDir(), RuntimeDirectory: t.TempDir()})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
