// Package netns creates and enters network namespaces.
package netns

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

// Namespace is a network namespace. Nil is that of this process.
type Namespace struct {
	file *os.File
}

// New creates a namespace, which needs root. Only a file descriptor refers to
// it, so it does not outlive a process that crashes.
func New() (*Namespace, error) {
	namespace := &Namespace{}
	return namespace, runOnSwitchedThread(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() (err error) {
		namespace.file, err = os.Open(threadNamespacePath)
		return err
	})
}

// RunInProcessNamespace calls function in the namespace of the process with
// processID. If that is the caller's own, it needs no capability.
func RunInProcessNamespace(processID int, function func() error) error {
	// Each namespace has its own inodes under net/, which any user may read, unlike the links under ns/.
	target, err := os.Stat(fmt.Sprintf("/proc/%d/net/dev", processID))
	if err != nil {
		return err
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	own, err := os.Stat("/proc/thread-self/net/dev")
	if err != nil {
		return err
	}
	if os.SameFile(target, own) {
		return function()
	}
	file, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", processID))
	if err != nil {
		return fmt.Errorf("open the other network namespace of process %d, which needs CAP_SYS_PTRACE: %w", processID, err)
	}
	defer file.Close()
	return (&Namespace{file}).Enter(function)
}

// Close releases the namespace, which ends with its last process and socket.
func (n *Namespace) Close() error { return n.file.Close() }

// GetPath returns a path that `ip link` accepts after `netns`.
func (n *Namespace) GetPath() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd())
}

// GetDescriptor returns the file descriptor, which is valid until Close.
func (n *Namespace) GetDescriptor() int { return int(n.file.Fd()) }

// Enter calls function in the namespace. Sockets and processes that it creates stay there.
func (n *Namespace) Enter(function func() error) error {
	if n == nil {
		return function()
	}
	return runOnSwitchedThread(n.MoveThread, function)
}

// MoveThread moves the calling thread, which the caller has locked, into the namespace.
func (n *Namespace) MoveThread() error {
	if err := unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("enter another network namespace, which needs CAP_SYS_ADMIN: %w", err)
	}
	return nil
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
