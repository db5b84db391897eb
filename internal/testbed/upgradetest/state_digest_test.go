package upgradetest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/controller/backup"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

func readBackupDigest(t *testing.T, path string) uint64 {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	_, checkpoint, err := backup.Open(content)
	require.NoError(t, err)
	state, err := intent.ReadCheckpoint(checkpoint)
	require.NoError(t, err)
	return state.GetDigest()
}

// A replica may have executed any part of its log under any release, so their stored forms must be equal to the byte.
func TestReplayHasTheDigestOfTheReleaseThatExecutedTheLog(t *testing.T) {
	t.Parallel()
	for commit, featureVersion := range map[string]uint32{release.SecondCommit: 2, release.ThirdCommit: 3, release.FourthCommit: 4, release.Commit: release.FeatureVersion} {
		t.Run(commit[:7], func(t *testing.T) {
			clustertest.RunInParallel(t)
			d := startDeploymentOf(t, release.GetBinaryAt(t, commit), cluster.Options{VoterCount: 1})
			d.applyRandomHistory(featureVersion, 600)
			executedPath, replayedPath := filepath.Join(t.TempDir(), "executed"), filepath.Join(t.TempDir(), "replayed")
			d.runCommand(d.Binary, "backup", executedPath)
			d.Controllers[0].Kill()
			d.startController(d.current)
			d.runCommand(d.current, "backup", replayedPath)
			require.Equal(t, readBackupDigest(t, executedPath), readBackupDigest(t, replayedPath))
		})
	}
}

// A controller compares its digest with one that the release before it has stored, and with those of that release's controllers.
func TestDigestOfAStateNeverChanges(t *testing.T) {
	require.Equal(t, uint64(0x4965c822b3b09e09), readBackupDigest(t, fixture{buildVersion: "b605e35"}.getPath("intent.backup")))
}
