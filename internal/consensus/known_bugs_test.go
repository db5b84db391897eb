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

func TestEmptiedMarkerDoesNotHideADamagedLogTail(t *testing.T) {
	knownbug.ExpectFailure(t, "it has resumed without its last write", func(t *testing.T) {
		c := startTestCluster(t, 1, nil)
		member := c.members[0]
		c.propose(member, 20)
		member.stop()
		member.removeRuntimeDirectory()
		require.NoError(t, os.Truncate(filepath.Join(member.config.DataDirectory, logDirectoryName, logstore.MarkerFileName), 0))
		flipBit(t, member.getWALPattern(), "command-19-")
		member.start()
		waitUntil(t, "the controller waits for an operator", func() bool {
			_, err := member.WaitForRead(t.Context())
			require.Error(t, err, "it has resumed without its last write")
			return strings.Contains(member.GetStatus().Detail, "sync marker is damaged")
		})
	})
}
