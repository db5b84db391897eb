package process

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncDelayAppliesToChildren(t *testing.T) {
	// DelaySyncs cannot be undone or repeated, so the test runs in a process of its own.
	const isolationVariable = "HOLDFAST_TEST_SYNC_DELAY"
	if os.Getenv(isolationVariable) == "" {
		t.Setenv(isolationVariable, "1")
		output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$").CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "--- PASS: "+t.Name())
		return
	}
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
