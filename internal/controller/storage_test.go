package controller_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/consensus/cascade"
	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
)

// The leader finds the damage when an empty member needs its old entries.
func TestControllerRejoinsAfterCorruptionAtRunTime(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 3, NonVoterCount: 1})
	f.apply(putNetwork("shared", "10.0.0.0/24"))
	voters, empty := f.Controllers[:3], f.Controllers[3]
	require.NoError(t, empty.WipeDisk())
	for _, voter := range voters { // A start moves the entries from the WAL to a table.
		voter.Kill()
		require.NoError(t, voter.Start())
	}
	require.NoError(t, f.WaitUntilReady(f.ctx, voters...))
	time.Sleep(8 * cascade.CatchUpTimeout) // Newer entries are sent from memory.
	leader, err := f.WaitForLeader(f.ctx)
	require.NoError(t, err)
	tables, err := filepath.Glob(filepath.Join(leader.DataDirectory, "log", "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tables)
	for _, table := range tables {
		content, err := os.ReadFile(table)
		require.NoError(t, err)
		content[0] ^= 1
		require.NoError(t, os.WriteFile(table, content, 0o600))
	}
	require.NoError(t, empty.Start())

	require.NoError(t, cluster.WaitUntil(f.ctx, func() error {
		if quarantined, _ := filepath.Glob(filepath.Join(leader.DataDirectory, "corrupt-*", "log", "*")); len(quarantined) == 0 {
			return errors.Join(errors.New("the log has not been set aside"), leader.GetCrashError())
		}
		return nil
	}))
	require.NoError(t, f.WaitUntilReady(f.ctx))
}

func TestLeaderKeepsItsLogIfItsCheckpointIsDamaged(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 3, NonVoterCount: 1})
	leader, err := f.WaitForLeader(f.ctx)
	require.NoError(t, err)
	checkpoints, err := filepath.Glob(filepath.Join(leader.DataDirectory, "checkpoints", "*.checkpoint"))
	require.NoError(t, err)
	require.Len(t, checkpoints, 1)
	require.NoError(t, os.Truncate(checkpoints[0], 45))
	require.NoError(t, f.Controllers[3].WipeDisk())
	require.NoError(t, f.Controllers[3].Start())

	require.NoError(t, f.WaitUntilReady(f.ctx))
	quarantined, err := filepath.Glob(filepath.Join(leader.DataDirectory, "corrupt-*"))
	require.NoError(t, err)
	require.Empty(t, quarantined)
}

func TestControllerStopsWhileItsStorageIsStalled(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 1})
	controller := f.Controllers[0]
	controller.Kill()
	// Reading a FIFO blocks like a stalled disk.
	path := filepath.Join(controller.RuntimeDirectory, logstore.RecordFileName)
	require.NoError(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600), controller.Start()))
	require.NoError(t, cluster.WaitUntil(f.ctx, func() error {
		// This open fails until the controller has opened the other end.
		writer, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		if err == nil {
			err = writer.Close()
		}
		return err
	}))
	require.NoError(t, controller.Stop(f.ctx))
}
