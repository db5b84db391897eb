package consensus

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// A former single voter that knows no seed, member or agent cannot tell that its disk was rolled back to a snapshot.
func TestForkWithdrawsAndRejoinsAfterARestart(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := newTestCluster(t, 1, nil)
	first := c.members[0]
	restoreOldDisk := saveDirectory(t, first.config.DataDirectory)
	others := []*testMember{c.newMember(), c.newMember()}
	startMembers(c.members...)
	c.propose(first, 1)
	for _, member := range others {
		require.NoError(t, first.AddMember(t.Context(), member.describe(true)))
	}
	c.waitForVoters(c.members...)
	c.propose(first, 5)
	c.checkConvergence()
	stopMembers(c.members...)

	restoreOldDisk()
	first.hideCopy()
	first.removeRuntimeDirectory()
	first.start()
	waitUntil(t, "the fork acknowledges a write", func() bool {
		_, err := first.Propose(t.Context(), []byte("fork"))
		return err == nil
	})
	startMembers(others...)
	waitUntil(t, "the fork reports that it has diverged", func() bool { return strings.Contains(first.GetStatus().Detail, "diverged") })
	requireRefusals(t, first)
	c.propose(others[0], 1)

	first.stop()
	first.start()
	require.False(t, slices.Contains(c.checkConvergence(), "fork"))
	setAside, err := filepath.Glob(filepath.Join(first.config.DataDirectory, "corrupt-*", logDirectoryName))
	require.NoError(t, err)
	require.Len(t, setAside, 1)
}

func TestRecordInTheDataDirectoryIsUsedOnce(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := newTestCluster(t, 3, nil)
	for _, member := range c.members {
		member.removeDataDirectory()
		member.removeRuntimeDirectory()
		options := c.getCreateOptions(member)
		options.RuntimeDirectory = ""
		require.NoError(t, Create(member.config.DataDirectory, options))
	}
	// Two of three elect a leader only if both are proven.
	startMembers(c.members[:2]...)
	c.propose(c.members[0], 1)
	stopMembers(c.members...)
	c.members[0].removeRuntimeDirectory()
	c.members[0].start()
	require.Equal(t, StateUnproven, c.members[0].GetStatus().State)
}
