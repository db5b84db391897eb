package process

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncDelayAppliesToChildren(t *testing.T) {
	const delay = 300 * time.Millisecond
	var syncDelay SyncDelay
	syncDelay.Add(delay)
	logFile := filepath.Join(t.TempDir(), "log")
	for _, command := range [][]string{{"sync", logFile}, {"sync", "--data", logFile}} {
		start := time.Now()
		child, err := StartPrepared([]func() error{syncDelay.Install}, command, logFile)
		require.NoError(t, err)
		<-child.Done()
		require.True(t, child.waitErr == nil, child.GetExitError())
		require.GreaterOrEqual(t, time.Since(start), delay)
	}
}

func TestThrottleLimitsCPUTime(t *testing.T) {
	child, err := Start([]string{"sh", "-c", "while :; do :; done"}, filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer child.Kill()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.NoError(t, child.Throttle(ctx, 0.05))
	child.Pause()
	used, err := child.GetCPUTime()
	require.NoError(t, err)
	require.Positive(t, used)
	require.Less(t, used, 500*time.Millisecond)
}
