package reconcile

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const lastTestVersion = 30

// testLog has the blocks and the view of each version from 1 on. Its history ID changes every few versions.
type testLog struct {
	blocks  [lastTestVersion + 1][]entry.Chunk
	views   [lastTestVersion + 1]recordSet
	history *loghistory.Table
}

// newTestLog returns logs that have the same changes for one seed, and that differ in their history from forkVersion on.
func newTestLog(seed, forkVersion uint64) *testLog {
	random, model, log := rand.New(rand.NewPCG(seed, 0)), recordSet{}, &testLog{}
	for version := uint64(1); version <= lastTestVersion; version++ {
		log.blocks[version] = generateBlocks(random, model, false).Finish()
		log.views[version] = maps.Clone(model)
		named := loghistory.Entry{Index: version, Term: 1 + version/4, Stamp: [3]uint64{1}}
		if version >= forkVersion {
			named.Term += 100
		}
		log.history = log.history.Advance(named)
	}
	return log
}

func (l *testLog) newInput(t *testing.T) *Input {
	input, begin := &Input{}, &protocol.SnapshotBegin{Cluster: testCluster, Hypervisor: "hv-0", Epoch: 1}
	frames, _ := protocol.AppendBlocks(protocol.AppendMessage(nil, begin), l.blocks[1])
	require.NoError(t, receiveAll(input, protocol.AppendSnapshotEnd(frames, begin, 1, l.history.GetID(1), l.views[1].summarize()), func(*Change) {}))
	return input
}

func (l *testLog) newDelta(baseVersion, version uint64) *protocol.BackupDelta {
	summary := l.views[version].summarize()
	return &protocol.BackupDelta{
		ClusterHash: protocol.HashClusterID(testCluster), Epoch: 1, Blocks: slices.Concat(slices.Concat(l.blocks[baseVersion+1 : version+1]...)...),
		Delta: &protocol.Delta{
			BaseVersion: baseVersion, Version: version, History: uint64(l.history.GetID(version)), EarlierHistories: protocol.ListEarlierHistories(l.history, 1, version),
			EntryCount: summary.Count, DigestHigh: summary.DigestHigh, DigestLow: summary.DigestLow,
		},
	}
}

func encodeMasterFrames(delta *protocol.BackupDelta) (blocks, end []byte) {
	return protocol.Frame{Type: protocol.TypeBlocks, Payload: delta.Blocks}.AppendTo(nil), protocol.AppendMessage(nil, delta.Delta)
}

func TestDeltasOfTwoSourcesInAnyOrderCommitExactDifferences(t *testing.T) {
	outcomes := map[error]int{}
	for seed := range uint64(50) {
		log, random := newTestLog(seed, lastTestVersion+1), rand.New(rand.NewPCG(seed, 1))
		input := log.newInput(t)
		commit := func(change *Change) {
			before, after := log.views[change.BaseVersion], log.views[input.GetFence().Version]
			require.Greater(t, input.GetFence().Version, change.BaseVersion)
			require.Equal(t, after, collectRecords(input))
			require.ElementsMatch(t, slices.Collect(maps.Keys(before.subtract(after))), change.Removed)
			require.ElementsMatch(t, slices.Collect(maps.Keys(after.subtract(before))), change.Added)
		}
		receiveFromBackup := func(masterVersion uint64) {
			baseVersion := min(masterVersion+random.Uint64N(3), lastTestVersion-1)
			outcomes[input.ReceiveBackupDelta(log.newDelta(baseVersion, min(baseVersion+1+random.Uint64N(3), lastTestVersion)), commit)]++
		}
		for baseVersion := uint64(1); baseVersion < lastTestVersion; {
			version := min(baseVersion+1+random.Uint64N(4), lastTestVersion)
			blocks, end := encodeMasterFrames(log.newDelta(baseVersion, version))
			receiveFromBackup(baseVersion)
			require.NoError(t, receiveAll(input, blocks, commit))
			receiveFromBackup(baseVersion)
			require.NoError(t, receiveAll(input, end, commit))
			require.GreaterOrEqual(t, input.GetFence().Version, version)
			baseVersion = version
		}
	}
	require.ElementsMatch(t, []error{nil, ErrNotYet, ErrObsolete}, slices.Collect(maps.Keys(outcomes)))
}

func TestBackupDeltaNeedsTheEpochTheClusterAndTheSession(t *testing.T) {
	log := newTestLog(1, lastTestVersion+1)
	for name, c := range map[string]struct {
		change   func(*Input, *protocol.BackupDelta)
		expected error
	}{
		"unchanged":     {func(*Input, *protocol.BackupDelta) {}, nil},
		"other_epoch":   {func(_ *Input, delta *protocol.BackupDelta) { delta.Epoch++ }, ErrObsolete},
		"other_cluster": {func(_ *Input, delta *protocol.BackupDelta) { delta.ClusterHash++ }, ErrForked},
		"no_delta":      {func(_ *Input, delta *protocol.BackupDelta) { delta.Delta = nil }, ErrObsolete},
		"ended_session": {func(input *Input, _ *protocol.BackupDelta) { input.Detach() }, ErrObsolete},
	} {
		input, delta := log.newInput(t), log.newDelta(1, 5)
		c.change(input, delta)
		require.ErrorIs(t, input.ReceiveBackupDelta(delta, func(*Change) {}), c.expected, name)
		require.Equal(t, c.expected == nil, input.GetFence().Version == 5, name)
	}
}

// The logs have equal views, so only the history IDs tell them apart.
func TestInputFollowsOnlyOneSideOfAFork(t *testing.T) {
	log, forked := newTestLog(1, lastTestVersion+1), newTestLog(1, 6)
	for _, masterVersion := range []uint64{6, 20} {
		input := log.newInput(t)
		require.NoError(t, input.ReceiveBackupDelta(forked.newDelta(1, 6), func(*Change) {}), "the fork extends version 1")
		require.ErrorIs(t, input.ReceiveBackupDelta(log.newDelta(1, 20), func(*Change) {}), ErrForked)
		blocks, end := encodeMasterFrames(log.newDelta(1, masterVersion))
		require.ErrorIs(t, receiveAll(input, append(blocks, end...), func(*Change) {}), ErrForked)
		require.Equal(t, uint64(6), input.GetFence().Version)
	}
}
