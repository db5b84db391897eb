package consensus

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func TestSnapshotOfAFormerSingleVoterAcknowledgesNoWrite(t *testing.T) {
	knownbug.ExpectFailure(t, "the fork acknowledged a write", func(t *testing.T) {
		c := newTestCluster(t, 1, nil)
		first := c.members[0]
		restoreOldDisk := saveDirectory(t, first.config.DataDirectory)
		added := c.newMember()
		startMembers(c.members...)
		c.propose(first, 1)
		require.NoError(t, first.AddMember(t.Context(), added.describe(true)))
		c.waitForVoters(c.members...)
		c.propose(first, 1)
		stopMembers(c.members...)

		restoreOldDisk()
		first.hideCopy()
		first.removeRuntimeDirectory()
		first.start()
		waitUntil(t, "the controller waits for an operator", func() bool {
			_, err := first.Propose(t.Context(), []byte("fork"))
			require.Error(t, err, "the fork acknowledged a write")
			return strings.Contains(first.GetStatus().Detail, "holdfast resume")
		})
	})
}

// With several voters, the marker is synced up to 250 ms after the write.
func TestDamageAfterTheLastSyncOfTheMarkerIsDetected(t *testing.T) {
	knownbug.ExpectFailure(t, "does not contain \"damaged\"", func(t *testing.T) {
		c := newTestCluster(t, 3, nil)
		member := c.members[0]
		startMembers(c.members[:2]...)
		c.propose(member, 5)
		markerPath := filepath.Join(member.config.DataDirectory, logDirectoryName, logstore.MarkerFileName)
		marker, err := os.ReadFile(markerPath)
		require.NoError(t, err)
		c.propose(member, 5)
		stopMembers(c.members...)
		require.NoError(t, os.WriteFile(markerPath, marker, 0o600))
		flipBit(t, member.getWALPattern(), "command-9-")
		member.removeRuntimeDirectory()
		member.start()
		require.Contains(t, member.GetStatus().Detail, "damaged")
	})
}

func TestAnotherSpellingOfAnAddressIsRefused(t *testing.T) {
	knownbug.ExpectFailure(t, "the duplicate address was accepted", func(t *testing.T) {
		members := []Member{{Name: "a", PeerAddress: "127.0.0.1:1", AgentAddress: "127.0.0.1:3"}, {Name: "b", PeerAddress: "127.0.0.1:2", AgentAddress: "localhost:3"}}
		require.Error(t, Create(t.TempDir(), CreateOptions{ClusterID: "test", Name: "a", Members: members}), "the duplicate address was accepted")
	})
}
