package upgradetest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

func TestDowngradeAfterAPowerCutKeepsEveryWrite(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{release.FourthCommit, release.Commit} {
		d := startDeploymentAt(t, commit, cluster.Options{VoterCount: 1, Disk: cluster.DiskOptions{LosesUnsyncedWrites: true}})
		d.replaceController(0, d.current)
		d.applyRandomHistory(4, 20)
		expected := d.runCommand(d.current, "get", "all", "-o", "yaml")
		require.NoError(t, d.Controllers[0].PowerOff())
		d.startController(d.previous)
		require.Equal(t, expected, d.runCommand(d.current, "get", "all", "-o", "yaml"), commit)
	}
}

func TestRelease4RefusesALogWhoseRingIsInUse(t *testing.T) {
	t.Parallel()
	d := startDeploymentAt(t, release.FourthCommit, cluster.Options{VoterCount: 1, Disk: cluster.DiskOptions{LosesUnsyncedWrites: true}})
	d.replaceController(0, d.current)
	d.runCommand(d.current, "feature-version", "raise", "5")
	d.applyRandomHistory(4, 20)
	expected := d.runCommand(d.current, "get", "all", "-o", "yaml")
	controller := d.Controllers[0]
	require.NoError(t, controller.PowerOff())

	controller.Command[0] = d.previous
	require.NoError(t, controller.Start())
	select {
	case <-controller.GetProcess().Done():
	case <-d.ctx.Done():
		require.FailNow(t, "the previous release kept running")
	}
	output, err := os.ReadFile(controller.LogFile)
	require.NoError(t, err)
	require.Contains(t, string(output), "is not in format version 1")
	quarantined, err := filepath.Glob(filepath.Join(controller.DataDirectory, "corrupt-*"))
	require.NoError(t, err)
	require.Empty(t, quarantined)

	controller.Kill()
	d.startController(d.current)
	require.Equal(t, expected, d.runCommand(d.current, "get", "all", "-o", "yaml"))
}

// Each release to which a cluster can return binds the marker to the moved files, once it has proven them.
func TestDirectoryThatWasMovedAndRunDuringADowngradeIsNoCopy(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{release.FourthCommit, release.Commit} {
		d := startDeploymentAt(t, commit, cluster.Options{VoterCount: 1})
		d.replaceController(0, d.current)
		d.applyRandomHistory(4, 20)
		expected := d.runCommand(d.current, "get", "all", "-o", "yaml")
		controller, saved := d.Controllers[0], t.TempDir()
		controller.Kill()
		require.NoError(t, os.CopyFS(saved, os.DirFS(controller.DataDirectory)))
		require.NoError(t, controller.WipeDisk())
		require.NoError(t, os.CopyFS(controller.DataDirectory, os.DirFS(saved)))
		d.startController(d.previous)
		require.NoError(t, controller.PowerOff())
		d.startController(d.current)
		require.Equal(t, expected, d.runCommand(d.current, "get", "all", "-o", "yaml"), commit)
	}
}
