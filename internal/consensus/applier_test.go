package consensus

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

// delayedMachine executes each batch in executionTime, and finishes it finishDelay later.
type delayedMachine struct {
	*listMachine
	executionTime, finishDelay time.Duration
	previousFinished           chan struct{}
	unfinishedCount            atomic.Int32
}

func (m *delayedMachine) StartApply(entries []Entry, finish func([][]byte)) {
	time.Sleep(m.executionTime)
	results, previousFinished, finished := m.Apply(entries), m.previousFinished, make(chan struct{})
	m.previousFinished = finished
	m.unfinishedCount.Add(1)
	time.AfterFunc(m.finishDelay, func() {
		defer close(finished)
		if previousFinished != nil {
			<-previousFinished
		}
		m.unfinishedCount.Add(-1)
		finish(results)
	})
}

func (m *delayedMachine) Checkpoint() (io.WriterTo, func()) {
	assert.Zero(m.t, m.unfinishedCount.Load(), "unfinished batches at a checkpoint")
	return m.listMachine.Checkpoint()
}

func TestEntryWaitsForAtMostOneEarlierBatch(t *testing.T) {
	virtualtime.Run(t, func() { testEntryWaitsForAtMostOneEarlierBatch(t) })
}

func testEntryWaitsForAtMostOneEarlierBatch(t *testing.T) {
	const executionTime, finishDelay = 20 * time.Millisecond, 40 * time.Millisecond
	c := newTestCluster(t, 1, nil)
	member := c.members[0]
	member.config.StateMachine = &delayedMachine{listMachine: &listMachine{t: t, lastIndex: 1}, executionTime: executionTime, finishDelay: finishDelay}
	member.start()
	t.Cleanup(member.stop)
	c.propose(member, 1)

	var proposers sync.WaitGroup
	for range 100 {
		proposers.Go(func() {
			startedAt := time.Now()
			_, err := member.Propose(t.Context(), []byte("command"))
			assert.NoError(t, err)
			assert.Less(t, time.Since(startedAt), 2*executionTime+finishDelay+10*time.Millisecond)
		})
		time.Sleep(3 * time.Millisecond)
	}
	checkpointIndex := member.applier.startCheckpointIf(t.Context(), func() bool { return true })
	require.NotZero(t, checkpointIndex)
	proposers.Wait()
}
