package consensus

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
