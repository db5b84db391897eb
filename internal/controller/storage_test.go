package controller_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/logstore"
	"github.com/nalora-cloud/holdfast/internal/testbed/cluster"
)

// The leader finds the damage when an empty member needs its checkpoint.
func TestControllerRejoinsAfterCorruptionAtRunTime(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 3, NonVoterCount: 1})
	leader, err := f.WaitForLeader(f.ctx)
	require.NoError(t, err)
	checkpoints, err := filepath.Glob(filepath.Join(leader.DataDirectory, "checkpoints", "*.checkpoint"))
	require.NoError(t, err)
	require.Len(t, checkpoints, 1)
	require.NoError(t, os.Truncate(checkpoints[0], 45))
	require.NoError(t, f.Controllers[3].WipeDisk())
	require.NoError(t, f.Controllers[3].Start())

	require.NoError(t, cluster.WaitUntil(f.ctx, func() error {
		if quarantined, _ := filepath.Glob(filepath.Join(leader.DataDirectory, "corrupt-*", "checkpoints", "*")); len(quarantined) == 0 {
			return errors.Join(errors.New("the checkpoint has not been set aside"), leader.GetCrashError())
		}
		return nil
	}))
	require.NoError(t, f.WaitUntilReady(f.ctx))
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
