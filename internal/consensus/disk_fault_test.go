package consensus

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// diskFault makes the operations of one kind fail on the paths that match pattern.
type diskFault struct {
	pattern string
	kind    errorfs.OpReadWrite
	err     error
}

// injectFaults returns a configuration with frequent checkpoints, whose file system has the fault in current.
func injectFaults(current *atomic.Pointer[diskFault]) func(*Config) {
	return func(config *Config) {
		useFrequentCheckpoints(config)
		config.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			fault := current.Load()
			if fault == nil || operation.Kind.ReadOrWrite() != fault.kind {
				return nil
			}
			if isMatch, _ := filepath.Match(fault.pattern, operation.Path); isMatch {
				return fault.err
			}
			return nil
		}))
	}
}

func (m *testMember) getCheckpointPattern(name string) string {
	return filepath.Join(m.config.DataDirectory, checkpointDirectoryName, name)
}

func (m *testMember) countQuarantines() int {
	paths, err := filepath.Glob(filepath.Join(m.config.DataDirectory, "corrupt-*"))
	require.NoError(m.t, err)
	return len(paths)
}

// waitForOneCheckpoint returns its path once no checkpoint is being written or pruned.
func (m *testMember) waitForOneCheckpoint() (path string) {
	waitUntil(m.t, "one checkpoint remains", func() bool {
		paths, _ := filepath.Glob(m.getCheckpointPattern("*"))
		path = strings.Join(paths, "")
		return !m.applier.isWritingCheckpoint.Load() && len(paths) == 1 && strings.HasSuffix(path, ".checkpoint")
	})
	return path
}

func TestLeaderReplacesAnUnusableCheckpoint(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for _, name := range []string{"damaged", "unreadable", "damaged_on_a_single_voter", "all_unreadable"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var fault atomic.Pointer[diskFault]
			voterCount := 3
			if name == "damaged_on_a_single_voter" {
				voterCount = 1
			}
			c := startTestCluster(t, voterCount, injectFaults(&fault))
			leader, _ := c.waitForLeader()
			joiner := c.newMember()
			c.propose(leader, 60)
			require.NoError(t, leader.AddMember(t.Context(), joiner.describe(false)))
			path := leader.waitForOneCheckpoint()
			switch name {
			case "unreadable":
				fault.Store(&diskFault{path, errorfs.OpIsRead, syscall.EIO})
			case "all_unreadable":
				fault.Store(&diskFault{leader.getCheckpointPattern("*.checkpoint"), errorfs.OpIsRead, syscall.EIO})
			default:
				flipBit(t, leader.getCheckpointPattern("*.checkpoint"), "holdfast")
			}
			joiner.start()
			c.checkConvergence()
			require.NoError(t, leader.Err())
			fault.Store(nil)
		})
	}
}

func TestFullDiskDuringACheckpointStopsTheMember(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for name, isTransfer := range map[string]bool{"transfer": true, "write": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var fault atomic.Pointer[diskFault]
			c := startTestCluster(t, 3, injectFaults(&fault))
			leader, followers := c.waitForLeader()
			member := followers[0]
			if isTransfer {
				member.stop()
				member.removeDataDirectory()
			}
			fault.Store(&diskFault{member.getCheckpointPattern("*.tmp"), errorfs.OpIsWrite, syscall.ENOSPC})
			c.propose(leader, 60)
			if isTransfer {
				member.start()
			}
			select {
			case <-member.Done():
			case <-time.After(testTimeout):
				require.Fail(t, "the member kept running")
			}
			require.ErrorIs(t, member.Err(), syscall.ENOSPC)
			fault.Store(nil)
			require.NoError(t, member.Close())
			member.Node = nil
			member.start()
			c.checkConvergence()
		})
	}
}

func TestUnreadableDirectoryIsSetAsideOnlyBesideAQuorum(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for name, pattern := range map[string]string{"log": filepath.Join(logDirectoryName, "*.log"), "checkpoint": filepath.Join(checkpointDirectoryName, "*.checkpoint")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var fault atomic.Pointer[diskFault]
			c := startTestCluster(t, 3, injectFaults(&fault))
			member := c.members[2]
			c.propose(member, 5)
			stopMembers(c.members...)
			paths, err := filepath.Glob(filepath.Join(member.config.DataDirectory, pattern))
			require.NoError(t, err)
			fault.Store(&diskFault{paths[len(paths)-1], errorfs.OpIsRead, syscall.EIO})
			config := member.config
			config.Listener, config.StateMachine = member.duplicateListener(), &listMachine{t: t}
			_, err = Start(config)
			require.ErrorIs(t, err, syscall.EIO)
			require.Zero(t, member.countQuarantines())

			startMembers(c.members[:2]...)
			c.propose(c.members[0], 60)
			member.start()
			fault.Store(nil)
			require.Equal(t, 1, member.countQuarantines())
			c.checkConvergence()
		})
	}
}

// The leader has not noticed yet that its quorum needs this member.
func TestUnreadableDirectoryIsKeptAfterAQuickRestart(t *testing.T) {
	if !virtualtime.Delegate(t) {
		checkUnreadableDirectoryIsKept(t, 0)
	}
}

// A leader's timeouts omit its stalls, so it still claims to lead when it answers.
func TestUnreadableDirectoryIsKeptWhileTheLeaderStalls(t *testing.T) {
	if !virtualtime.Delegate(t) {
		checkUnreadableDirectoryIsKept(t, quorumLossDelay+500*time.Millisecond)
	}
}

func checkUnreadableDirectoryIsKept(t *testing.T, leaderStall time.Duration) {
	var fault atomic.Pointer[diskFault]
	c := startTestCluster(t, 2, injectFaults(&fault))
	leader, followers := c.waitForLeader()
	member := followers[0]
	member.stop()
	leader.submit(func() { time.Sleep(leaderStall) })
	fault.Store(&diskFault{member.getWALPattern(), errorfs.OpIsRead, syscall.EIO})
	config := member.config
	config.Listener, config.StateMachine, config.Seeds = member.duplicateListener(), &listMachine{t: t}, []string{leader.address}
	node, err := Start(config)
	if err == nil {
		require.NoError(t, node.Close())
	}
	require.Zero(t, member.countQuarantines(), "the log was set aside")
	require.ErrorIs(t, err, syscall.EIO)
}

func TestWriteErrorAtAStartSetsNothingAside(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	var fault atomic.Pointer[diskFault]
	c := startTestCluster(t, 3, injectFaults(&fault))
	leader, followers := c.waitForLeader()
	member := followers[0]
	member.stop()
	fault.Store(&diskFault{member.getWALPattern(), errorfs.OpIsWrite, syscall.EIO})
	config := member.config
	config.Listener, config.StateMachine, config.Seeds = member.duplicateListener(), &listMachine{t: t}, []string{leader.address}
	_, err := Start(config)
	require.Zero(t, member.countQuarantines(), "the log was set aside")
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, ErrCorrupt)
}
