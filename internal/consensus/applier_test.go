package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

var errLaterRelease = errors.New("the entry is of a later release")

// outdatedMachine interprets no entry.
type outdatedMachine struct{ StateMachine }

func (outdatedMachine) Apply([]Entry) [][]byte { panic(ApplyError{errLaterRelease}) }

func TestMemberThatCannotApplyAnEntryStopsAndKeepsItsLog(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 3, nil)
	leader, followers := c.waitForLeader()
	outdated := followers[0]
	c.propose(leader, 5)
	outdated.stop()
	outdated.config.StateMachine = outdatedMachine{}
	outdated.start()
	waitUntil(t, "the member stops", func() bool { return outdated.Err() != nil })
	require.ErrorIs(t, outdated.Err(), errLaterRelease)
	require.NoError(t, outdated.Close())

	outdated.Node, outdated.config.StateMachine = nil, nil
	outdated.start()
	c.checkConvergence()
}

func TestPrepareStopWritesACheckpointOnlyAfterALongReplay(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 3, nil)
	leader, followers := c.waitForLeader()
	member := followers[0]
	c.propose(leader, 5)
	c.checkConvergence()
	initialIndex := member.GetStatus().CheckpointIndex
	member.PrepareStop(t.Context())
	require.Equal(t, initialIndex, member.GetStatus().CheckpointIndex)

	member.machine.applyGate.Lock()
	c.propose(leader, 5)
	waitUntil(t, "the member applies an entry", func() bool { return member.GetStatus().CommitIndex == leader.GetStatus().CommitIndex })
	time.Sleep(minStopApplyDuration + 200*time.Millisecond)
	member.machine.applyGate.Unlock()
	c.checkConvergence()
	member.PrepareStop(t.Context())
	require.Greater(t, member.GetStatus().CheckpointIndex, initialIndex)
	member.stop()
	member.start()
	c.checkConvergence()
	require.Equal(t, 1, member.machine.restoreCount)
}
