package process

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncDelayAppliesToChildren(t *testing.T) {
	const delay = 300 * time.Millisecond
	require.NoError(t, DelaySyncs(delay))
	logFile := filepath.Join(t.TempDir(), "log")
	for _, command := range [][]string{{"sync", logFile}, {"sync", "--data", logFile}} {
		start := time.Now()
		child, err := Start(command, logFile)
		require.NoError(t, err)
		<-child.Done()
		require.True(t, child.command.ProcessState.Success(), child.GetExitError())
		require.GreaterOrEqual(t, time.Since(start), delay)
	}
}
