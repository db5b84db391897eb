package consensus

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// manualChecker is a StateChecker without digests, whose verdict a test sets.
type manualChecker struct{ isDifferent atomic.Bool }

func (*manualChecker) GetDigest(uint64) (index, digest uint64)       { return 0, 0 }
func (*manualChecker) CompareWithLeader(string, uint64, uint64) bool { return true }

func (c *manualChecker) CheckState() error {
	if c.isDifferent.Load() {
		return ErrStateDiffers
	}
	return nil
}

func useManualChecker(config *Config) {
	useFrequentCheckpoints(config)
	config.StateChecker = new(manualChecker)
}

func (m *testMember) setDifferent(isDifferent bool) {
	m.config.StateChecker.(*manualChecker).isDifferent.Store(isDifferent)
}

func TestLeaderWhoseStateDiffersCommitsButNeitherAnswersNorPassesOnItsState(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 3, useManualChecker)
	leader, followers := c.waitForLeader()
	followers[1].stop()
	followers[1].removeDataDirectory()
	c.propose(leader, 100)
	time.Sleep(time.Second)
	leader.setDifferent(true)
	checkpointIndex := leader.GetStatus().CheckpointIndex

	_, err := leader.Propose(t.Context(), []byte("refused"))
	require.ErrorIs(t, err, ErrRefused)
	_, err = leader.WaitForRead(t.Context())
	require.ErrorIs(t, err, ErrStateDiffers)
	require.Zero(t, leader.GetReplicaLag().CurrentFor)
	c.propose(followers[0], 100)
	followers[1].start()
	time.Sleep(5 * time.Second)
	leader.PrepareStop(t.Context())
	require.Equal(t, leader.config.Name, leader.GetStatus().Leader)
	require.Equal(t, checkpointIndex, leader.GetStatus().CheckpointIndex)
	require.Empty(t, followers[1].machine.getCommands())

	leader.setDifferent(false)
	c.checkConvergence()
}

func TestReplacedStateIsLoadedUnderTheSameID(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 3, useManualChecker)
	leader, followers := c.waitForLeader()
	c.propose(leader, 100)
	c.checkConvergence()
	replaced := followers[0]
	replaced.setDifferent(true)
	id, index := replaced.GetStatus().ID, leader.GetStatus().AppliedIndex
	payload, _ := leader.machine.Checkpoint()
	require.ErrorContains(t, replaced.ReplaceState(t.Context(), 2, payload), "older than the local checkpoint")
	c.propose(leader, 10)
	require.NoError(t, replaced.ReplaceState(t.Context(), index, payload))
	replaced.stop()
	replaced.setDifferent(false)
	replaced.start()
	require.Equal(t, []uint64{id, index}, []uint64{replaced.GetStatus().ID, replaced.GetStatus().CheckpointIndex})
	c.checkConvergence()
}
