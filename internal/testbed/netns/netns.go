// Package netns creates and enters anonymous network namespaces. Only a file
// descriptor refers to one, so it does not outlive a process that crashes.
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

// New creates a namespace, which needs root.
func New() (*Namespace, error) {
	namespace := &Namespace{}
	return namespace, runOnSwitchedThread(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() (err error) {
		namespace.file, err = os.Open(threadNamespacePath)
		return err
	})
}

// Close releases the namespace, which ends with its last process and socket.
func (n *Namespace) Close() error { return n.file.Close() }

// GetPath returns a path that `ip link` accepts after `netns`.
func (n *Namespace) GetPath() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd())
}

// Enter calls function in the namespace. Sockets and processes that it creates stay there.
func (n *Namespace) Enter(function func() error) error {
	if n == nil {
		return function()
	}
	return runOnSwitchedThread(n.MoveThread, function)
}

// MoveThread moves the calling thread, which the caller has locked, into the namespace.
func (n *Namespace) MoveThread() error { return unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET) }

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
