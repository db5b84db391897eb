package consensus

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// incrementalList is a listMachine whose increments are its latest commands.
type incrementalList struct {
	*listMachine
	// storedCount is the number of commands at the last increment or restore, or -1.
	storedCount int
	// restoredIncrementCount and appliedCount count from the start. listMachine.mutex guards them.
	restoredIncrementCount, appliedCount int
	preparationCount                     atomic.Int32
	// refusesIncrements plays a decoder that fails although the checksums are right.
	refusesIncrements bool
}

func (m *incrementalList) Apply(entries []Entry) [][]byte {
	time.Sleep(time.Millisecond)
	results := m.listMachine.Apply(entries)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.appliedCount += len(entries)
	return results
}

func (m *incrementalList) TakeIncrement() io.WriterTo {
	commands, start := m.getCommands(), m.storedCount
	if m.storedCount = len(commands); start < 0 {
		return nil
	}
	return listCheckpoint{&m.checkpointGate, commands[start:]}
}

func (m *incrementalList) Restore(index uint64, reader io.Reader) error {
	return m.restoreIncrements(index, reader, nil)
}

func (m *incrementalList) PrepareRestore(index uint64, reader io.Reader, increments [][]byte) (install func(), err error) {
	if m.preparationCount.Add(1); m.refusesIncrements && len(increments) > 0 {
		return nil, errors.New("an increment is malformed")
	}
	payload, err := io.ReadAll(reader)
	return func() { assert.NoError(m.t, m.restoreIncrements(index, bytes.NewReader(payload), increments)) }, err
}

func (m *incrementalList) restoreIncrements(index uint64, reader io.Reader, increments [][]byte) error {
	err := m.listMachine.Restore(index, reader)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, increment := range increments {
		var commands []string
		if err := gob.NewDecoder(bytes.NewReader(increment)).Decode(&commands); err != nil {
			return err
		}
		m.commands = append(m.commands, commands...)
	}
	m.storedCount, m.restoredIncrementCount = len(m.commands), m.restoredIncrementCount+len(increments)
	return err
}

func startIncremental(member *testMember) *incrementalList {
	machine := &incrementalList{listMachine: &listMachine{t: member.t, lastIndex: 1}, storedCount: -1}
	member.config.StateMachine = machine
	member.start()
	member.machine = machine.listMachine
	return machine
}

func listIncrements(t *testing.T, member *testMember) []string {
	paths, err := filepath.Glob(filepath.Join(member.config.DataDirectory, checkpointDirectoryName, "*.increment"))
	require.NoError(t, err)
	return paths
}

// newClusterWithIncrements returns a stopped member with one checkpoint, and increments for about 100 later commands, all of which its log confirms.
func newClusterWithIncrements(t *testing.T, isFeatureVersion5 bool) (*testCluster, *testMember) {
	const incrementApplyDuration = 10 * time.Millisecond
	c := newTestCluster(t, 1, func(config *Config) {
		config.CheckpointLogBytes, config.IncrementApplyDuration = 20_000, incrementApplyDuration
		config.IsFeatureVersion5 = func() bool { return isFeatureVersion5 }
	})
	member := c.members[0]
	startIncremental(member)
	for member.GetStatus().CheckpointIndex <= 1 {
		c.propose(member, 1)
	}
	c.propose(member, 100)
	member.stop()
	member.config.CheckpointLogBytes = 1 << 30

	// The log stores an entry's commit with the next entry, so a start discards an increment that ends at the last one.
	member.config.IncrementApplyDuration = time.Hour
	startIncremental(member)
	c.propose(member, 2)
	member.stop()
	member.config.IncrementApplyDuration = incrementApplyDuration
	return c, member
}

func TestRestartReplaysOnlyTheLogAfterTheIntactIncrements(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c, member := newClusterWithIncrements(t, true)
	restart := func() (incrementCount, replayedCount int) {
		machine := startIncremental(member)
		c.checkConvergence()
		member.stop()
		return machine.restoredIncrementCount, machine.appliedCount
	}
	paths := listIncrements(t, member)
	require.GreaterOrEqual(t, len(paths), 4)
	incrementCount, replayedCount := restart()
	require.GreaterOrEqual(t, incrementCount, 3)
	require.Less(t, replayedCount, 50)

	data, err := os.ReadFile(paths[len(paths)-3])
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, os.WriteFile(paths[len(paths)-3], data, 0o600))
	countAfterDamage, replayedAfterDamage := restart()
	require.Less(t, countAfterDamage, incrementCount)
	require.Positive(t, countAfterDamage)
	require.Greater(t, replayedAfterDamage, replayedCount)
}

func TestIncrementThatDoesNotDecodeIsReplacedByTheLog(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c, member := newClusterWithIncrements(t, true)
	expected := member.machine.getCommands()
	machine := &incrementalList{listMachine: &listMachine{t: t, lastIndex: 1}, storedCount: -1, refusesIncrements: true}
	member.config.StateMachine = machine
	member.start()
	member.machine = machine.listMachine
	c.checkConvergence()
	require.Equal(t, expected, machine.getCommands())

	// The increments that it writes later must not be taken for successors of the checkpoint.
	c.propose(member, 50)
	expected = machine.getCommands()
	member.stop()
	restarted := startIncremental(member)
	c.checkConvergence()
	require.Equal(t, expected, restarted.getCommands())
}

func TestIncrementsBeyondTheLogAreRemoved(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c, member := newClusterWithIncrements(t, true)
	restoreLog := saveDirectory(t, filepath.Join(member.config.DataDirectory, logDirectoryName))
	earlierPaths := listIncrements(t, member)
	startIncremental(member)
	c.propose(member, 100)
	member.stop()
	require.Greater(t, len(listIncrements(t, member)), len(earlierPaths)+2)

	restoreLog()
	directory, err := openDataDirectory(member.config.DataDirectory, logstore.Options{FileSystem: vfs.Default, Logger: slog.Default(), OnFailure: func(err error) { t.Error(err) }}, nil, nil)
	require.NoError(t, err)
	defer directory.close()
	directory.selectIncrements()
	require.Positive(t, directory.disk.IncrementIndex)
	require.LessOrEqual(t, directory.disk.IncrementIndex, directory.disk.State.CommitIndex)
	require.False(t, slices.ContainsFunc(listIncrements(t, member), func(path string) bool { return !slices.Contains(earlierPaths, path) }))
}

func TestNoIncrementIsWrittenWhileADowngradeIsPossible(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	_, member := newClusterWithIncrements(t, false)
	require.Empty(t, listIncrements(t, member))
}

func TestMemberThatNeedsACheckpointGetsAFreshOne(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 3, func(config *Config) { config.CheckpointLogBytes = 20_000 })
	leader, followers := c.waitForLeader()
	absent := followers[0]
	absent.stop()
	for leader.GetStatus().FirstIndex < 100 {
		c.propose(leader, 1)
	}
	c.propose(leader, 100) // These are over half of CheckpointLogBytes, and less than all of it.
	before := leader.GetStatus()
	require.Less(t, before.CheckpointIndex, before.LastIndex-90)

	absent.start()
	c.checkConvergence()
	require.GreaterOrEqual(t, absent.GetStatus().CheckpointIndex, before.LastIndex)
}

func TestRestoreIsPreparedOnceBeforeTheNodeChangesTheStateMachine(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c, member := newClusterWithIncrements(t, true)
	ready := make(chan struct{})
	member.config.StateMachineReady = ready
	machine := startIncremental(member)
	waitUntil(t, "the restore is prepared", func() bool { return machine.preparationCount.Load() == 1 })
	time.Sleep(time.Second)
	require.Empty(t, machine.getCommands())
	close(ready)
	c.checkConvergence()
	require.EqualValues(t, 1, machine.preparationCount.Load())
}

// A decoder may size an allocation by a corrupt length, and no recover handles the exhaustion of memory.
func TestCorruptCheckpointIsNotPassedToTheStateMachine(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	_, member := newClusterWithIncrements(t, true)
	paths, err := filepath.Glob(filepath.Join(member.config.DataDirectory, checkpointDirectoryName, "*.checkpoint"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[len(data)/2] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	machine := &incrementalList{}
	options := logstore.Options{FileSystem: vfs.Default, Logger: slog.Default(), OnFailure: func(err error) { t.Error(err) }}
	_, err = openDataDirectory(member.config.DataDirectory, options, nil, machine)
	require.ErrorIs(t, err, ErrCorrupt)
	require.Zero(t, machine.preparationCount.Load())
}
