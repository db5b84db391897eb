package consensus

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// flipBit damages the last file that matches pattern, at the first occurrence of marker.
func flipBit(t testing.TB, pattern, marker string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range slices.Backward(paths) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(data, []byte(marker)); offset >= 0 {
			data[offset] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o600))
			return
		}
	}
	require.Fail(t, "no file contains the marker", "%s in %s", marker, pattern)
}

func TestMemberRejoinsUnderANewID(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for name, damage := range map[string]func(member *testMember, restoreOldDisk func()){
		"reboot":     func(m *testMember, _ func()) { m.removeRuntimeDirectory() },
		"empty_disk": func(m *testMember, _ func()) { m.removeDataDirectory() },
		"old_disk":   func(_ *testMember, restoreOldDisk func()) { restoreOldDisk() },
		"old_disk_and_reboot": func(m *testMember, restoreOldDisk func()) {
			restoreOldDisk()
			m.removeRuntimeDirectory()
		},
		"corrupt_log": func(m *testMember, _ func()) {
			m.damageLog("command-20-")
		},
		"corrupt_checkpoint": func(m *testMember, _ func()) {
			flipBit(m.t, filepath.Join(m.config.DataDirectory, checkpointDirectoryName, "*"), "holdfast")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3, nil)
			member := c.members[0]
			restoreOldDisk := saveDirectory(t, member.config.DataDirectory)
			startMembers(c.members...)
			c.propose(member, 60)
			member.stop()
			damage(member, restoreOldDisk)
			c.waitForLeader()
			member.start()
			require.NotEqual(t, StateProven, member.GetStatus().State)
			c.checkConvergence()
			require.NotEqualValues(t, 1, member.GetStatus().ID)

			// The new ID must count towards a majority.
			c.propose(member, 1)
			c.members[1].stop()
			c.propose(member, 1)
			c.checkConvergence()
		})
	}
}

func TestOldDiskWithAnOldRuntimeDirectoryIsDetected(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 3, nil)
	leader, followers := c.waitForLeader()
	member, id := followers[0], followers[0].GetStatus().ID
	member.stop()
	restoreData, restoreRuntime := saveDirectory(t, member.config.DataDirectory), saveDirectory(t, member.config.RuntimeDirectory)
	member.start()
	c.propose(member, 10)
	member.stop()
	restoreData()
	restoreRuntime()
	term := leader.GetStatus().Term
	member.start()
	c.checkConvergence()
	// Only the leader that counted the acknowledgements can expose their loss.
	require.True(t, member.GetStatus().ID != id || leader.GetStatus().Term != term)
}

func TestTwoWipedAndThreeRebootedInTurn(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 5, useFrequentCheckpoints)
	c.propose(c.members[0], 60)
	stopMembers(c.members[:2]...)
	for _, member := range c.members[:2] {
		member.removeDataDirectory()
		member.start()
	}
	c.checkConvergence()
	c.propose(c.members[0], 1)
	stopMembers(c.members[1:4]...)
	for _, member := range c.members[1:4] {
		member.removeRuntimeDirectory()
		member.start()
	}
	c.propose(c.members[0], 5)
	c.checkConvergence()
}

func TestPowerLossNeedsFourOfFiveAndTheAgents(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 5, func(config *Config) { config.ResumeOnReceipts = true })
	c.propose(c.members[0], 10)
	committedIndex := c.members[0].GetStatus().CommitIndex
	for _, member := range c.members {
		member.stop()
		member.removeRuntimeDirectory()
	}
	startMembers(c.members[:3]...)
	requireRefusals(t, c.members[:3]...)
	waitUntil(t, "the status names the missing voters", func() bool {
		return strings.Contains(c.members[0].GetStatus().Detail, "4 of 5 voters with an intact disk (3 answered; missing: controller-3, controller-4)")
	})
	c.members[3].start()
	waitUntil(t, "the status names the absent voter", func() bool {
		return strings.Contains(c.members[0].GetStatus().Detail, "waiting for controller-4, which may hold later writes")
	})
	requireRefusals(t, c.members[:4]...)
	waitUntil(t, "the agents' receipts stand in for the absent voter", func() bool {
		for _, member := range c.members[:4] {
			member.ReportAgentVersions(AgentVersions{ExpectedCount: 3, PresentedCount: 2, HighestIndex: committedIndex, ClaimedIndex: committedIndex})
		}
		return c.members[0].GetReplicaLag().CurrentFor > 0
	})
	c.checkConvergence()
	c.members[4].start()
	c.checkConvergence()
}

func TestOldDiskWithTwoLaggingVoters(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for name, keepsRuntimeDirectory := range map[string]bool{"with_runtime_directory": true, "without_runtime_directory": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 5, nil)
			old, current, lagging := c.members[0], c.members[1:3], c.members[3:]
			restoreOldDisk := saveDirectory(t, old.config.DataDirectory)
			startMembers(c.members[:3]...)
			c.propose(old, 10)
			stopMembers(c.members...)
			restoreOldDisk()
			if !keepsRuntimeDirectory {
				old.removeRuntimeDirectory()
			}
			// These three are a majority, and none of them has the acknowledged commands.
			startMembers(old, lagging[0], lagging[1])
			for range 2 {
				requireRefusals(t, old, lagging[0], lagging[1])
			}
			require.Equal(t, StateUnproven, old.GetStatus().State)
			current[0].start()
			c.checkConvergence()
		})
	}
}

func TestForceQuorumCreatesANewIncarnation(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 3, nil)
	survivor := c.members[1]
	c.propose(survivor, 10)
	// A proposal is acknowledged once a majority has synced it, which need not include its proposer.
	waitUntil(t, "the survivor has synced every committed entry", func() bool {
		status := survivor.GetStatus()
		return status.LastIndex >= status.CommitIndex
	})
	stopMembers(c.members...)
	_, err := ForceQuorum(survivor.config.DataDirectory, ForceOptions{ClusterID: "test"})
	require.ErrorContains(t, err, "must differ")
	_, err = ForceQuorum(survivor.config.DataDirectory, ForceOptions{ClusterID: "forced", Command: []byte("first of the incarnation")})
	require.NoError(t, err)
	c.acknowledged = append(c.acknowledged, "first of the incarnation")
	startMembers(survivor, c.members[0])
	c.propose(survivor, 1)
	requireRefusals(t, c.members[0])
	require.Equal(t, "test", c.members[0].GetClusterID())

	c.members[0].stop()
	for _, member := range []*testMember{c.members[0], c.members[2]} {
		member.removeDataDirectory()
		member.start()
	}
	c.waitForVoters(c.members...)
	c.checkConvergence()
	require.Equal(t, "forced", c.members[0].GetClusterID())
}

func TestCreateFromABackup(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := newTestCluster(t, 1, nil)
	member := c.members[0]
	member.removeDataDirectory()
	c.acknowledged = []string{"from the backup"}
	var backup bytes.Buffer
	_, err := listCheckpoint{&sync.Mutex{}, c.acknowledged}.WriteTo(&backup)
	require.NoError(t, err)
	options := c.getCreateOptions(member)
	options.Checkpoint, options.CheckpointIndex = &backup, 500
	require.NoError(t, Create(member.config.DataDirectory, options))
	member.start()
	c.propose(member, 1)
	require.Equal(t, c.acknowledged, c.checkConvergence())
	require.Greater(t, member.GetStatus().AppliedIndex, uint64(500))
}

// startClusterWithFaultyDisks returns the leader, whose syncs call onSync from then on.
func startClusterWithFaultyDisks(t *testing.T, onSync func() error) (c *testCluster, leader *testMember, followers []*testMember) {
	var faultyName atomic.Value
	c = startTestCluster(t, 3, func(config *Config) {
		name := config.Name
		config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if faultyName.Load() == name && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && isLogFile(operation.Path) {
				return onSync()
			}
			return nil
		}))
	})
	leader, followers = c.waitForLeader()
	faultyName.Store(leader.config.Name)
	return c, leader, followers
}

func TestLeaderWhoseDiskStallsStepsDown(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	resumed := make(chan struct{})
	c, leader, followers := startClusterWithFaultyDisks(t, func() error { <-resumed; return nil })
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	c.propose(followers[0], 1)
	waitUntil(t, "another member leads", func() bool {
		name := followers[0].GetStatus().Leader
		return name != "" && name != leader.config.Name
	})
	c.propose(followers[0], 5)
	resume()
	c.checkConvergence()
}

func TestLeaderWhoseDiskFillsStops(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	var isFull atomic.Bool
	isFull.Store(true)
	c, leader, followers := startClusterWithFaultyDisks(t, func() error {
		if isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	c.propose(followers[0], 5)
	select {
	case <-leader.Done():
	case <-time.After(testTimeout):
		require.Fail(t, "the leader kept running")
	}
	require.ErrorIs(t, leader.Err(), syscall.ENOSPC)
	isFull.Store(false)
	require.ErrorIs(t, leader.Close(), syscall.ENOSPC)
	leader.Node = nil
	leader.start()
	c.checkConvergence()
}
