package netns

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func startProcess(t *testing.T, namespace *Namespace) int {
	command := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, namespace.Enter(command.Start))
	t.Cleanup(func() { _ = command.Wait() })
	return command.Process.Pid
}

// runWithoutCapability calls function on a thread that lacks capability, and that ends afterwards.
func runWithoutCapability(capability uint, function func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
		err := unix.Capget(&header, &sets[0])
		sets[0].Effective &^= 1 << capability
		if err == nil {
			err = unix.Capset(&header, &sets[0])
		}
		if err == nil {
			err = function()
		}
		result <- err
	}()
	return <-result
}

func TestOnlyAnotherNamespaceNeedsCapabilities(t *testing.T) {
	other, err := New()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("creating a network namespace needs root: %v", err)
	}
	require.NoError(t, err)
	defer other.Close()
	neighborID, otherID := startProcess(t, nil), startProcess(t, other)
	var entered string
	recordNamespace := func() (err error) {
		entered, err = os.Readlink(threadNamespacePath)
		return err
	}
	for name, capability := range map[string]uint{"CAP_SYS_PTRACE": unix.CAP_SYS_PTRACE, "CAP_SYS_ADMIN": unix.CAP_SYS_ADMIN} {
		require.NoError(t, runWithoutCapability(capability, func() error { return RunInProcessNamespace(neighborID, recordNamespace) }))
		require.ErrorContains(t, runWithoutCapability(capability, func() error { return RunInProcessNamespace(otherID, recordNamespace) }), name)
	}
	require.NoError(t, RunInProcessNamespace(otherID, recordNamespace))
	expected, err := os.Readlink(other.GetPath())
	require.NoError(t, err)
	require.Equal(t, expected, entered)
}
