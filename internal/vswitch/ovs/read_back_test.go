package ovs_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/vswitchtest"
)

// applyChange adds, modifies and deletes one flow each, and returns the table afterwards.
func (f *fixture) applyChange(desired []flow.Flow, step int) []flow.Flow {
	added, modified := vswitchtest.NewNeighborFlow(1000+step, 1), vswitchtest.NewNeighborFlow(2*step+1, 2)
	replaced, deleted := vswitchtest.NewNeighborFlow(2*step+1, 1), vswitchtest.NewNeighborFlow(2*step, 1)
	require.NoError(f.t, f.Apply(&vswitch.Batch{Fence: newFence(1, uint64(2+step)), Puts: []flow.Flow{added, modified}, Deletes: []flow.Key{deleted.Key}, Replaced: []flow.Flow{replaced}}))
	return append(slices.DeleteFunc(slices.Clone(desired), func(other flow.Flow) bool { return other == replaced || other == deleted }), added, modified)
}

func TestReadBackRepairsOnlyWhatNoBatchHasWritten(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		f, desired := newFixture(t), newNeighbors(100)
		f.synchronizeTable(newFence(1, 1), desired)
		// The first of these is also changed by a batch.
		for _, index := range []int{1, 50} {
			match, _, _ := strings.Cut(desired[index].String(), " actions=")
			f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 --strict mod-flows br-int %s,actions=drop", strings.ReplaceAll(match, " ", ""))
		}
		if isRestarted {
			f.reopenSwitch()
		}
		f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 add-flow br-int table=200,actions=drop")
		takeKinds, before := f.startMonitor(), f.GetState()
		running := f.StartReadBack(desired)
		require.NotNil(t, running)
		desired = f.applyChange(desired, 0)
		difference, err := running.Compare()
		require.NoError(t, err)
		require.Equal(t, vswitch.Difference{Modifies: 1, Deletes: 1}, difference)
		desired = f.applyChange(desired, 1)
		require.EqualValues(t, 100, f.GetState().FlowCount)

		difference, isComplete, err := running.Repair()
		running.Close()
		require.NoError(t, err)
		require.True(t, isComplete)
		require.Equal(t, vswitch.Difference{Modifies: 1, Deletes: 1}, difference)
		desired = f.applyChange(desired, 2)
		f.requireTable(desired)
		require.Len(t, takeKinds(), 3*3+2)
		state := f.GetState()
		require.Equal(t, vswitch.Difference{Adds: before.Writes.Adds + 3, Modifies: 4, Deletes: 4}, state.Writes)
		require.Equal(t, [2]uint64{100, 0}, [2]uint64{state.FlowCount, state.IdenticalWrites})
	}
}

func TestTableThatLacksFlowsOrWasWrittenWholeEndsAReadBack(t *testing.T) {
	t.Parallel()
	f, desired := newFixture(t), newNeighbors(100)
	f.synchronizeTable(newFence(1, 1), desired)
	running := f.StartReadBack(desired)
	_, err := running.Compare()
	require.NoError(t, err)
	f.synchronizeTable(newFence(1, 2), desired[1:])
	_, isComplete, err := running.Repair()
	require.NoError(t, err)
	require.False(t, isComplete)
	f.requireTable(desired[1:])

	f.host.MustRun(t, "ovs-ofctl del-flows br-int")
	require.Nil(t, f.StartReadBack(desired[1:]))
	f.reopenSwitch()
	require.Nil(t, f.StartReadBack(desired[1:]))
}

func TestOnlyACommittedTableWithTheSameBindingsIsResumed(t *testing.T) {
	t.Parallel()
	f, desired, bindings := newFixture(t), newNeighbors(100), vswitch.Bindings{entry.HashPortName("a"): 1}
	f.synchronizeTable(newFence(1, 1), desired)
	require.False(t, f.CanResume(bindings))
	f.SetInstalledBindings(bindings)
	f.applyChange(desired, 0)
	f.reopenSwitch()
	require.True(t, f.CanResume(bindings))
	require.False(t, f.CanResume(vswitch.Bindings{entry.HashPortName("a"): 2}))

	// The state is saved before the commit, which a full table makes fail.
	f.host.MustRun(t, "ovs-vsctl -- --id=@limit create Flow_Table flow_limit=100 overflow_policy=refuse -- set Bridge br-int flow_tables:50=@limit")
	require.Error(t, f.Apply(&vswitch.Batch{Fence: newFence(1, 3), Puts: []flow.Flow{vswitchtest.NewNeighborFlow(2000, 1)}}))
	f.reopenSwitch()
	require.EqualValues(t, 2, f.GetState().Fence.Version)
	require.True(t, f.CanResume(bindings))
}

// The unwritten adds of one view and the unwritten deletes of another can cancel, so the flow count shows nothing.
func TestTableWithAPendingViewIsNotResumed(t *testing.T) {
	t.Parallel()
	f, desired, bindings := newFixture(t), newNeighbors(100), vswitch.Bindings{entry.HashPortName("a"): 1}
	requireResumption := func(isExpected bool, batch vswitch.Batch) {
		t.Helper()
		batch.Fence = newFence(1, 1)
		require.NoError(t, f.Apply(&batch))
		f.reopenSwitch()
		require.Equal(t, isExpected, f.CanResume(bindings))
	}
	f.synchronizeTable(newFence(1, 1), desired)
	f.SetInstalledBindings(bindings)
	requireResumption(false, vswitch.Batch{Slicing: vswitch.Slicing{Opened: []vswitch.PendingView{{ID: 1}, {ID: 2}}}})
	requireResumption(false, vswitch.Batch{Slicing: vswitch.Slicing{Closed: []uint32{1}}})
	requireResumption(true, vswitch.Batch{Slicing: vswitch.Slicing{Closed: []uint32{2}}, Deletes: []flow.Key{desired[0].Key}})
	requireResumption(false, vswitch.Batch{Slicing: vswitch.Slicing{Opened: []vswitch.PendingView{{ID: 3}}}, Deletes: []flow.Key{desired[1].Key}})

	f.synchronizeTable(newFence(1, 1), desired)
	f.SetInstalledBindings(bindings)
	requireResumption(true, vswitch.Batch{})
}

func TestWritesPassAListingOfALargeTable(t *testing.T) {
	t.Parallel()
	const maxStepCount, minPassedCount = 400, 4
	// The neighbors that applyChange adds are not in the table yet.
	f, desired := newFixture(t), slices.Delete(newNeighbors(vswitch.MinBackgroundCount+maxStepCount), 1000, 1000+maxStepCount)
	f.synchronizeTable(newFence(1, 1), desired)
	tables := map[uint64][]flow.Flow{1: desired}
	// A listing that blocks writes lets one pass before it, and perhaps a second.
	for step, passedCount := 0, uint64(0); passedCount < minPassedCount; {
		var lines []string
		var version uint64
		listed, startVersion := make(chan error, 1), f.GetState().Fence.Version
		go func() {
			var err error
			lines, version, err = f.ListFlowsWithVersion()
			listed <- err
		}()
		for lastStep := step + 2*minPassedCount; step < lastStep; step++ {
			require.Less(t, step, maxStepCount, "no listing has let %d writes pass", minPassedCount)
			desired = f.applyChange(desired, step)
			tables[uint64(2+step)] = desired
		}
		require.NoError(t, <-listed)
		var expected []string
		for _, current := range tables[version] {
			expected = append(expected, current.String())
		}
		slices.Sort(expected)
		require.True(t, slices.Equal(expected, lines), "the listing differs from the table of its version %d", version)
		passedCount = version - startVersion
	}
}
