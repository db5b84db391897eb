package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// encodeIncompleteSnapshot returns a snapshot of cluster without its end marker. It has one partition of entryCount entries.
func encodeIncompleteSnapshot(cluster string, network uint32, entryCount int) []byte {
	entries := make([]entry.Entry, entryCount)
	for index := range entries {
		entries[index] = entry.Neighbor{IP: entry.IP(index)}.Encode()
	}
	var encoder entry.Encoder
	encoder.Replace(entry.NewPartitionID(entry.PartitionNetwork, network), entries)
	return appendBlocks(protocol.AppendMessage(nil, &protocol.SnapshotBegin{Cluster: cluster, Hypervisor: "hv-0", Epoch: 1}), &encoder)
}

func listHelloNetworks(input *Input) (networks []uint32) {
	var hello protocol.Hello
	input.Detach()
	input.FillHello(&hello)
	for _, id := range hello.Partitions {
		networks = append(networks, entry.PartitionID(id).Number())
	}
	return networks
}

func TestStageIsDroppedOnAnotherClusterOrAFailedVerification(t *testing.T) {
	for name, test := range map[string]struct {
		frames           []byte
		expectedError    error
		expectedNetworks []uint32
		isWasted         bool
	}{
		"same cluster":        {encodeIncompleteSnapshot(testCluster, 2, 10), nil, []uint32{1, 2}, false},
		"another cluster":     {encodeIncompleteSnapshot("other", 2, 10), nil, []uint32{2}, true},
		"failed verification": {encodeSnapshot(1, 1, &entry.Encoder{}, entry.Summary{Count: 1}), ErrIncomplete, nil, true},
	} {
		input, rejectCommit := &Input{}, func(*Change) { t.Errorf("%s: a change was committed", name) }
		require.NoError(t, receiveAll(input, encodeIncompleteSnapshot(testCluster, 1, 10), rejectCommit))
		require.Equal(t, []uint32{1}, listHelloNetworks(input))
		require.ErrorIs(t, receiveAll(input, test.frames, rejectCommit), test.expectedError, name)
		require.Equal(t, test.expectedNetworks, listHelloNetworks(input), name)
		require.Equal(t, test.isWasted, input.TakeWastedSize() > 10*entry.EncodedSize, name)
		require.Empty(t, collectRecords(input), name)
	}
}

func TestSweepOmitsStagedPartitionsThatTheSnapshotDoesNotMention(t *testing.T) {
	input := &Input{}
	require.NoError(t, receiveAll(input, encodeIncompleteSnapshot(testCluster, 1, 10), nil))
	input.Detach()
	require.NoError(t, receiveAll(input, encodeSnapshot(2, 2, &entry.Encoder{}, entry.Summary{}), func(change *Change) { require.Empty(t, change.Added) }))
	require.True(t, input.IsStreaming())
	require.Empty(t, listHelloNetworks(input))
}

func TestStageOfManyInterruptedSnapshotsIsBounded(t *testing.T) {
	input := &Input{}
	for network := range uint32(6) {
		require.NoError(t, receiveAll(input, encodeIncompleteSnapshot(testCluster, network+1, maxInheritedCount/4), nil))
		networks := listHelloNetworks(input)
		require.Contains(t, networks, network+1)
		require.LessOrEqual(t, len(networks), 4)
	}
}
