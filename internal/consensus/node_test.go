package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func useFrequentCheckpoints(config *Config) { config.CheckpointLogBytes = 2048 }

func TestEveryMemberAcceptsProposalsAndReads(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for _, voterCount := range []int{1, 3, 5} {
		c := startTestCluster(t, voterCount, nil)
		for i, member := range c.members {
			c.propose(member, 5)
			reader := c.members[(i+1)%voterCount]
			_, err := reader.WaitForRead(t.Context())
			require.NoError(t, err)
			require.Contains(t, reader.machine.getCommands(), c.acknowledged[len(c.acknowledged)-1])
		}
		c.checkConvergence()
		stopMembers(c.members...)
	}
}

func TestRestartResumesUnderTheSameID(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 3, useFrequentCheckpoints)
	c.propose(c.members[0], 100)
	stopMembers(c.members...)
	startMembers(c.members[:2]...)
	for i, member := range c.members[:2] {
		require.Equal(t, StateProven, member.GetStatus().State)
		require.EqualValues(t, i+1, member.GetStatus().ID)
	}
	c.checkConvergence()
}

func TestOutcomesAreExactAcrossLeaderFailures(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	for _, disableFastElection := range []bool{false, true} {
		c := startTestCluster(t, 5, func(config *Config) { config.DisableFastElection = disableFastElection })
		var refused []string
		for round := range 3 {
			leader, followers := c.waitForLeader()
			var mutex sync.Mutex
			var group sync.WaitGroup
			for i, follower := range followers {
				group.Go(func() {
					for sequence := range 50 {
						command := fmt.Sprint(round, i, sequence)
						_, err := follower.Propose(t.Context(), []byte(command))
						mutex.Lock()
						if err == nil {
							c.acknowledged = append(c.acknowledged, command)
						} else if errors.Is(err, ErrRefused) {
							refused = append(refused, command)
						}
						mutex.Unlock()
					}
				})
			}
			time.Sleep(5 * time.Millisecond)
			leader.stop()
			group.Wait()
			leader.start()
		}
		require.NotEmpty(t, c.acknowledged)
		commands := c.checkConvergence()
		for _, command := range refused {
			require.NotContains(t, commands, command)
		}
		stopMembers(c.members...)
	}
}

func TestMajorityLossRefusesProposals(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 5, nil)
	leader, followers := c.waitForLeader()
	c.propose(leader, 3)
	stopMembers(followers[:3]...)
	waitUntil(t, "the leader steps down", func() bool { return leader.GetStatus().Leader == "" })
	requireRefusals(t, leader, followers[3])
	require.Zero(t, leader.GetReplicaLag().CurrentFor)
	followers[0].start()
	c.propose(followers[3], 3)
	require.NotContains(t, c.checkConvergence(), "refused")
}

func TestLaggingMemberCatchesUpFromACheckpoint(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 3, useFrequentCheckpoints)
	leader, followers := c.waitForLeader()
	lastIndex := followers[0].GetStatus().LastIndex
	followers[0].stop()
	waitUntil(t, "both logs are compacted", func() bool {
		c.propose(leader, 20)
		return min(leader.GetStatus().FirstIndex, followers[1].GetStatus().FirstIndex) > lastIndex+10
	})
	followers[0].start()
	c.checkConvergence()
	require.Positive(t, followers[0].machine.restoreCount)
	waitUntil(t, "old checkpoints are removed", func() bool {
		files, err := os.ReadDir(filepath.Join(leader.config.DataDirectory, checkpointDirectoryName))
		return err == nil && len(files) == 1
	})
}

func TestBlockedCheckpointDoesNotBlockApply(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 1, useFrequentCheckpoints)
	member := c.members[0]
	member.machine.checkpointGate.Lock()
	c.propose(member, 100)
	require.EqualValues(t, 1, member.GetStatus().CheckpointIndex)
	member.machine.checkpointGate.Unlock()
	waitUntil(t, "the checkpoint is recorded", func() bool { return member.GetStatus().CheckpointIndex > 1 })
}

func TestSlowApplyTriggersACheckpoint(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	member := startTestCluster(t, 1, nil).members[0]
	member.machine.applyGate.Lock()
	time.AfterFunc(2*minApplyDuration, member.machine.applyGate.Unlock)
	_, err := member.Propose(t.Context(), []byte("slow"))
	require.NoError(t, err)
	waitUntil(t, "a checkpoint is recorded", func() bool { return member.GetStatus().CheckpointIndex > 1 })
}

func TestBlockedStateMachineDoesNotBlockReplication(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 3, nil)
	leader, followers := c.waitForLeader()
	leader.machine.applyGate.Lock()
	c.propose(followers[0], 20)
	waitUntil(t, "the leader is not current", func() bool { return leader.GetReplicaLag().CurrentFor == 0 })
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := leader.WaitForRead(ctx)
	leader.machine.applyGate.Unlock()
	require.ErrorIs(t, err, context.DeadlineExceeded)
	c.checkConvergence()
}

// prefaultHeap leaves byteCount bytes of free heap whose pages exist. In a virtual machine, the first
// write to a page can be so slow that a few copies of a large command outlast the failure timeout.
func prefaultHeap(byteCount int) {
	buffer := make([]byte, byteCount)
	for offset := 0; offset < byteCount; offset += os.Getpagesize() {
		buffer[offset] = 1
	}
	runtime.KeepAlive(buffer)
	runtime.GC()
}

func TestCommandSizeLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("-short accompanies the race detector, under which one copy of the command outlasts the failure timeout")
	}
	prefaultHeap(48 * MaxCommandSize)
	c := startTestCluster(t, 3, nil)
	_, followers := c.waitForLeader()
	_, err := followers[0].Propose(t.Context(), make([]byte, MaxCommandSize+1))
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorIs(t, err, ErrTooLarge)
	command := bytes.Repeat([]byte{7}, MaxCommandSize)
	term := followers[0].GetStatus().Term
	result, err := followers[0].Propose(t.Context(), command)
	require.NoError(t, err)
	require.True(t, bytes.Equal(command, result.Data))
	require.Equal(t, term, followers[0].GetStatus().Term, "the command caused an election")
}

func TestOverloadIsRefused(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 1, nil)
	member := c.members[0]
	member.machine.applyGate.Lock()
	// Abandoned proposals still hold their slots, so memory stays bounded.
	abandonedContext := &lateCanceledContext{t.Context(), make(chan struct{})}
	close(abandonedContext.done)
	for range maxPendingCount {
		_, _ = member.Propose(abandonedContext, []byte("accepted"))
	}
	_, err := member.Propose(t.Context(), []byte("refused"))
	member.machine.applyGate.Unlock()
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorIs(t, err, ErrOverloaded)
	c.propose(member, 1)
	require.Len(t, member.machine.getCommands(), maxPendingCount+1)
}

// lateCanceledContext passes the check on entry and ends the wait that follows.
type lateCanceledContext struct {
	context.Context
	done chan struct{}
}

func (c *lateCanceledContext) Done() <-chan struct{} { return c.done }

func TestClockJumpsAffectOnlyEntryTime(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	var offset atomic.Int64
	c := startTestCluster(t, 3, func(config *Config) {
		config.GetWallTime = func() time.Time { return time.Now().Round(0).Add(time.Duration(offset.Load())) }
	})
	for _, jump := range []time.Duration{1000 * time.Hour, -1000 * time.Hour, 0} {
		offset.Store(int64(jump))
		c.propose(c.members[0], 1)
		c.checkConvergence()
		for _, member := range c.members {
			require.WithinDuration(t, time.Now().Add(jump), member.machine.lastTime, time.Minute)
			require.True(t, member.machine.lastTime.Equal(c.members[0].machine.lastTime))
			waitUntil(t, "the member is current", func() bool { return member.GetReplicaLag().CurrentFor > 0 })
		}
	}
}

func TestTransferLeadership(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 3, nil)
	leader, followers := c.waitForLeader()
	require.NoError(t, leader.TransferLeadership(t.Context(), ""))
	require.NotEqual(t, leader.config.Name, leader.GetStatus().Leader)
	require.NoError(t, followers[0].TransferLeadership(t.Context(), leader.config.Name))
	require.Equal(t, leader.config.Name, followers[0].GetStatus().Leader)
	waitUntil(t, "GetLeader agrees", func() bool {
		member, isKnown := followers[0].GetLeader()
		return isKnown && member.PeerAddress == leader.address
	})
	require.ErrorIs(t, leader.TransferLeadership(t.Context(), "absent"), ErrInvalidChange)
	c.propose(followers[1], 1)
}

func TestStartRejectsAWrongOrLockedDirectory(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := newTestCluster(t, 2, nil)
	first, second := c.members[0], c.members[1]
	require.ErrorContains(t, Create(first.config.DataDirectory, c.getCreateOptions(first)), "already belongs to cluster")
	config := second.config
	config.DataDirectory, config.StateMachine, config.Listener = first.config.DataDirectory, &listMachine{}, second.duplicateListener()
	_, err := Start(config)
	require.ErrorContains(t, err, `belongs to member "controller-0"`)
	first.start()
	_, forceErr := ForceQuorum(first.config.DataDirectory, ForceOptions{ClusterID: "forced"})
	require.ErrorContains(t, forceErr, "lock data directory")
}
