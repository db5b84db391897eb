package ovstest

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

// Namespace is an anonymous network namespace. Only a file descriptor refers to
// it, so it does not outlive a test process that crashes.
type Namespace struct {
	file *os.File
}

// NewNamespace creates a namespace with its loopback interface up. It skips the
// test without the privilege to do so, or fails it with CI=true.
func NewNamespace(t testing.TB) *Namespace {
	t.Helper()
	requirePrograms(t, "ip", "ethtool", "ping")
	namespace := &Namespace{}
	err := runOnSwitchedThread(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() (err error) {
		namespace.file, err = os.Open(threadNamespacePath)
		return err
	})
	if err != nil {
		skipOutsideCI(t, fmt.Sprintf("creating a network namespace needs root: %v", err))
	}
	t.Cleanup(func() { _ = namespace.file.Close() })
	namespace.MustRun(t, "ip link set lo up")
	return namespace
}

// GetPath returns a path that `ip link` accepts after `netns`.
func (n *Namespace) GetPath() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd())
}

// Enter calls function in the namespace. Sockets and processes that it creates
// stay there. A nil Namespace is that of this process.
func (n *Namespace) Enter(function func() error) error {
	if n == nil {
		return function()
	}
	return runOnSwitchedThread(func() error { return unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET) }, function)
}

func runOnSwitchedThread(switchNamespace, function func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open(threadNamespacePath)
	if err != nil {
		return err
	}
	defer original.Close()
	if err := switchNamespace(); err != nil {
		return err
	}
	defer func() {
		if err := unix.Setns(int(original.Fd()), unix.CLONE_NEWNET); err != nil {
			panic(fmt.Sprintf("return to the original network namespace: %v", err))
		}
	}()
	return function()
}

// Run runs commandLine, whose words are separated by spaces, in the namespace.
func (n *Namespace) Run(commandLine string, arguments ...any) (output string, err error) {
	words := strings.Fields(fmt.Sprintf(commandLine, arguments...))
	err = n.Enter(func() error {
		output, err = getOutput(exec.Command(words[0], words[1:]...))
		return err
	})
	return output, err
}

// MustRun is Run, and fails the test on error.
func (n *Namespace) MustRun(t testing.TB, commandLine string, arguments ...any) {
	t.Helper()
	if _, err := n.Run(commandLine, arguments...); err != nil {
		t.Fatal(err)
	}
}
