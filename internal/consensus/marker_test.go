package consensus

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
	"github.com/nalora-cloud/holdfast/internal/consensus/logstore/logstoretest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// hideCopy makes a restored data directory pass for a snapshot of its block device.
func (m *testMember) hideCopy() {
	require.NoError(m.t, logstoretest.HideCopy(filepath.Join(m.config.DataDirectory, logDirectoryName)))
}

func (m *testMember) waitForDetail(expected string) {
	m.t.Helper()
	waitUntil(m.t, m.config.Name+" reports "+expected, func() bool { return strings.Contains(m.GetStatus().Detail, expected) })
}

func (m *testMember) getWALPattern() string {
	return filepath.Join(m.config.DataDirectory, logDirectoryName, "*.log")
}

// isLogFile reports whether path is a file in which a write of the log becomes durable.
func isLogFile(path string) bool {
	return filepath.Ext(path) == ".log" || strings.HasPrefix(filepath.Base(path), logstore.MarkerFileName)
}

func useFeatureVersion4(config *Config) { config.IsFeatureVersion5 = func() bool { return false } }

// damageLog flips a bit of text in each copy that the stopped member has: the WAL's, and from feature version 5 those of the ring and its mirror.
func (m *testMember) damageLog(text string) {
	flipBit(m.t, m.getWALPattern(), text)
	if m.config.IsFeatureVersion5 == nil {
		flipBit(m.t, filepath.Join(m.config.DataDirectory, logDirectoryName, logstore.MarkerFileName), text)
		flipBit(m.t, filepath.Join(m.config.DataDirectory, logDirectoryName, logstore.MirrorFileName), text)
	}
}

func TestDamagedLogTailIsRepairedFromTheRing(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 1, nil)
	member := c.members[0]
	c.propose(member, 20)
	member.stop()
	member.removeRuntimeDirectory()
	flipBit(t, member.getWALPattern(), "command-19-")
	member.start()
	c.checkConvergence()
}

func TestDamagedLogTailIsDetected(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	t.Run("feature_version_4", func(t *testing.T) { checkDamagedLogTail(t, useFeatureVersion4) })
	t.Run("feature_version_5", func(t *testing.T) { checkDamagedLogTail(t, nil) })
}

func checkDamagedLogTail(t *testing.T, configure func(*Config)) {
	c := startTestCluster(t, 1, configure)
	member := c.members[0]
	c.propose(member, 20)
	member.stop()
	member.removeRuntimeDirectory()
	member.damageLog("command-19-")
	member.start()
	member.waitForDetail("the end of its log is damaged")
	member.waitForDetail("force-quorum")
	requireRefusals(t, member)

	// The intact part remains for an operator who accepts the loss.
	member.stop()
	_, err := ForceQuorum(member.config.DataDirectory, ForceOptions{ClusterID: "forced"})
	require.NoError(t, err)
	member.start()
	c.acknowledged = c.acknowledged[:19]
	c.checkConvergence()
}

func TestDamagedMarkerDoesNotHideADamagedLogTail(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for name, marker := range map[string][]byte{
		"overwritten": []byte("twenty damaged bytes"), "zeroed": make([]byte, 20), "truncated": {1}, "emptied": {}, "deleted": nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 1, nil)
			member := c.members[0]
			damageMarker := func() {
				member.stop()
				path := filepath.Join(member.config.DataDirectory, logDirectoryName, logstore.MarkerFileName)
				if marker == nil {
					require.NoError(t, os.Remove(path))
				} else {
					require.NoError(t, os.WriteFile(path, marker, 0o600))
				}
			}
			// The runtime record shows that the log is whole, and the marker is repaired.
			c.propose(member, 5)
			damageMarker()
			member.start()
			c.checkConvergence()
			member.stop()
			member.removeRuntimeDirectory()
			member.start()
			c.propose(member, 15)

			damageMarker()
			member.removeRuntimeDirectory()
			flipBit(t, member.getWALPattern(), "command-19-")
			member.start()
			member.waitForDetail("its sync marker is damaged")
			requireRefusals(t, member)
			member.stop()
			member.start()
			member.waitForDetail("force-quorum")
			requireRefusals(t, member)
		})
	}
}

func TestLossOfBothMarkerFilesDoesNotHideADamagedLogTail(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for name, configure := range map[string]func(*Config){"feature_version_4": useFeatureVersion4, "feature_version_5": nil} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, configure)
			member := c.members[0]
			c.propose(member, 20)
			member.stop()
			member.removeRuntimeDirectory()
			for _, name := range []string{logstore.MarkerFileName, logstore.MirrorFileName, logstore.MarkerFlagFileName} {
				require.NoError(t, os.Remove(filepath.Join(member.config.DataDirectory, logDirectoryName, name)))
			}
			flipBit(t, member.getWALPattern(), "command-19-")
			member.start()
			waitUntil(t, "the controller waits for an operator", func() bool {
				_, err := member.WaitForRead(t.Context())
				require.Error(t, err, "it has resumed without its last write")
				return strings.Contains(member.GetStatus().Detail, "sync marker is damaged")
			})
		})
	}
}

func TestDamagedLogTailDoesNotCountForResume(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := newTestCluster(t, 3, nil)
	damaged, holder, lagging := c.members[0], c.members[1], c.members[2]
	startMembers(damaged, holder)
	c.propose(damaged, 20)
	stopMembers(damaged, holder)
	damaged.removeRuntimeDirectory()
	damaged.damageLog("command-19-")
	startMembers(damaged, lagging)
	damaged.waitForDetail("1 answered; missing: controller-0, controller-1")
	holder.start()
	c.checkConvergence()
}

func TestTornWriteRecoversUnaided(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 1, nil)
	member := c.members[0]
	c.propose(member, 20)
	markerPath := filepath.Join(member.config.DataDirectory, logDirectoryName, logstore.MarkerFileName)
	marker, err := os.ReadFile(markerPath)
	require.NoError(t, err)
	mirrorPath := filepath.Join(filepath.Dir(markerPath), logstore.MirrorFileName)
	mirror, err := os.ReadFile(mirrorPath)
	require.NoError(t, err)
	c.propose(member, 1)
	member.stop()

	// The last write is as a power cut before the end of its sync leaves it.
	c.acknowledged = c.acknowledged[:20]
	require.NoError(t, os.WriteFile(markerPath, marker, 0o600))
	require.NoError(t, os.WriteFile(mirrorPath, mirror, 0o600))
	flipBit(t, member.getWALPattern(), "command-20-")
	member.removeRuntimeDirectory()
	member.start()
	c.checkConvergence()
}

// saveForOverwrite returns a function that writes the present content of path into its existing files, as cp and rsync --inplace do.
func saveForOverwrite(t *testing.T, path string, deletesOtherFiles bool) (restore func()) {
	saved := t.TempDir()
	require.NoError(t, os.CopyFS(saved, os.DirFS(path)))
	return func() {
		for _, directory := range []string{logDirectoryName, checkpointDirectoryName} {
			existing, err := os.ReadDir(filepath.Join(path, directory))
			require.NoError(t, err)
			for _, file := range existing {
				if _, err := os.Stat(filepath.Join(saved, directory, file.Name())); err != nil && deletesOtherFiles {
					require.NoError(t, os.Remove(filepath.Join(path, directory, file.Name())))
				}
			}
			files, err := os.ReadDir(filepath.Join(saved, directory))
			require.NoError(t, err)
			for _, file := range files {
				content, err := os.ReadFile(filepath.Join(saved, directory, file.Name()))
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(filepath.Join(path, directory, file.Name()), content, 0o600))
			}
		}
	}
}

func TestCopyOverTheExistingFilesOfAFormerSingleVoterDoesNotFork(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for name, test := range map[string]struct{ isRunning, deletesOtherFiles bool }{
		"stopped_with_deletion": {false, true}, "running_with_deletion": {true, true}, "running": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, nil)
			first := c.members[0]
			c.propose(first, 1)
			time.Sleep(time.Second) // No file changes during the copy.
			if !test.isRunning {
				first.stop()
			}
			restoreOldDisk := saveForOverwrite(t, first.config.DataDirectory, test.deletesOtherFiles)
			if !test.isRunning {
				first.start()
			}
			added := c.newMember()
			added.start()
			c.propose(first, 1)
			require.NoError(t, first.AddMember(t.Context(), added.describe(true)))
			c.waitForVoters(c.members...)
			c.propose(first, 5)
			stopMembers(c.members...)

			restoreOldDisk()
			for range 2 { // The second start shows that the first has not made the copy an original.
				first.stop()
				first.removeRuntimeDirectory()
				first.start()
				first.waitForDetail("is a copy")
				requireRefusals(t, first)
			}
		})
	}
}

func TestCopyOfTheSameStartOverTheExistingFilesIsNoticed(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	voter := restoreCopyOfTheSameStart(t, time.Minute)
	voter.waitForDetail("is a copy")
	requireRefusals(t, voter)
}

func TestRecentCopyOverTheExistingFilesIsNoticed(t *testing.T) {
	knownbug.ExpectFailure(t, "the copy has resumed", func(t *testing.T) {
		voter := restoreCopyOfTheSameStart(t, 0)
		waitUntil(t, "a verdict on the disk", func() bool {
			status := voter.GetStatus()
			return status.Leader != "" || strings.Contains(status.Detail, "is a copy")
		})
		require.Empty(t, voter.GetStatus().Leader, "the copy has resumed")
	})
}

// restoreCopyOfTheSameStart reboots a single voter from a copy that lacks its last writes, which it has outlived by delay.
func restoreCopyOfTheSameStart(t *testing.T, delay time.Duration) *testMember {
	c := startTestCluster(t, 1, nil)
	voter := c.members[0]
	c.propose(voter, 1)
	time.Sleep(time.Second) // No file changes during the copy.
	restoreOldDisk := saveForOverwrite(t, voter.config.DataDirectory, true)
	c.propose(voter, 5)
	time.Sleep(delay)
	voter.stop()
	restoreOldDisk()
	voter.removeRuntimeDirectory()
	voter.start()
	return voter
}

func TestCopyOfAFormerSingleVoterDoesNotFork(t *testing.T) {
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
	for range 2 { // The second start shows that the first has not made the copy an original.
		first.stop()
		first.removeRuntimeDirectory()
		first.start()
		first.waitForDetail("is a copy")
		requireRefusals(t, first)
	}
	startMembers(others...)
	c.checkConvergence()
}

func TestMovedDirectoryNeedsResumeOnce(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 1, nil)
	member := c.members[0]
	c.propose(member, 5)
	member.stop()
	saveDirectory(t, member.config.DataDirectory)()
	member.removeRuntimeDirectory()
	member.start()
	member.waitForDetail("holdfast resume")
	require.NoError(t, member.Resume(t.Context()))
	member.stop()
	member.removeRuntimeDirectory()
	member.start()
	c.checkConvergence()
}
