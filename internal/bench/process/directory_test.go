package process

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTemporaryDirectoryIsRemovedAfterSIGKILL(t *testing.T) {
	const parentVariable = "HOLDFAST_TEST_PARENT_DIRECTORY"
	if parent := os.Getenv(parentVariable); parent != "" {
		directory, _, err := CreateTemporaryDirectory(parent, "runtime")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "input"), nil, 0o600))
		require.NoError(t, syscall.Kill(-os.Getpid(), syscall.SIGKILL))
	}
	parent := t.TempDir()
	child, err := Start([]string{os.Args[0], "-test.run", t.Name()}, filepath.Join(t.TempDir(), "log"), parentVariable+"="+parent)
	require.NoError(t, err)
	<-child.Done()
	require.ErrorContains(t, child.GetExitError(), "signal: killed")
	require.Eventually(t, func() bool { return os.Remove(parent) == nil }, time.Minute, 10*time.Millisecond)
}
