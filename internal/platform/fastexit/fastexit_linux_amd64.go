package fastexit

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// cloneWaiter starts the child, which closes every descriptor but pipeDescriptor,
// takes name, and exits when the pipe closes. It returns a process ID or a negated errno.
func cloneWaiter(pipeDescriptor int, name *byte) int

// waiterName is global because the child reads it after Enable has returned.
var waiterName = []byte("holdfast-exit\x00")

// Enable starts the child. Call it once. Tools such as ps show the shared memory under both processes.
func Enable() error {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return fmt.Errorf("create a pipe: %w", err)
	}
	defer unix.Close(pipe[0])

	// The child has no stack of its own, so it must never run a signal handler.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, previous unix.Sigset_t
	all.Val[0] = ^uint64(0)
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &all, &previous); err != nil {
		unix.Close(pipe[1])
		return fmt.Errorf("block signals: %w", err)
	}
	result := cloneWaiter(pipe[0], &waiterName[0])
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil); err != nil {
		return fmt.Errorf("unblock signals: %w", err)
	}
	if result < 0 {
		unix.Close(pipe[1])
		return fmt.Errorf("clone: %w", unix.Errno(-result))
	}
	// The pipe's write end stays open for the life of this process.
	return nil
}
