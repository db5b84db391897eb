package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The Go runtime stops all goroutines before it writes a crash report, and exits only after that. If the report fills
// the sink, only a thread that needs no scheduler can end the process. See journal/crash-report-fills-sink.md.

const (
	heartbeatInterval = 250 * time.Millisecond
	// crashIntervalCount is the timeout once a crash report has begun. The watchdog counts
	// its own intervals, so a pause of the whole process adds at most one.
	crashIntervalCount = 8
	// stallIntervalCount is the timeout before that, for a sink that does not take the report's
	// first bytes. It is long because a live process on an overloaded host can stall for seconds.
	stallIntervalCount = 80
	// exitCrash is the Go runtime's exit code for a crash.
	exitCrash = 2
)

// openCrashPipe returns a descriptor that is readable once the runtime has written a part of a crash report to standard error.
func openCrashPipe() (int, error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return 0, os.NewSyscallError("pipe2", err)
	}
	writer := os.NewFile(uintptr(pipe[1]), "crash pipe")
	defer writer.Close()
	if err := debug.SetCrashOutput(writer, debug.CrashOptions{}); err != nil {
		return 0, err
	}
	return pipe[0], os.NewSyscallError("fcntl", unix.SetNonblock(pipe[1], true)) // Nothing reads the pipe.
}

// startCrashWatchdog ends the process once no goroutine has run, and sinkDescriptor has not been writable, for a timeout.
func startCrashWatchdog(sinkDescriptor int) error {
	crashPipe, err := openCrashPipe()
	if err != nil {
		return err
	}
	heartbeats, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return os.NewSyscallError("eventfd", err)
	}
	go func() {
		increment := [8]byte{1}
		for range time.Tick(heartbeatInterval) {
			_, _ = unix.Write(heartbeats, increment[:]) // It fails only if the counter is full, and so readable.
		}
	}()
	maskResult := make(chan error)
	go func() {
		// A signal handler on this thread could be the one that writes the report.
		runtime.LockOSThread()
		var allSignals unix.Sigset_t
		for index := range allSignals.Val {
			allSignals.Val[index] = ^allSignals.Val[index]
		}
		err := unix.PthreadSigmask(unix.SIG_SETMASK, &allSignals, nil)
		if maskResult <- err; err == nil {
			polled := [2]unix.PollFd{{Fd: int32(sinkDescriptor), Events: unix.POLLOUT}, {Fd: int32(crashPipe), Events: unix.POLLIN}}
			runCrashWatchdog(heartbeats, &polled, new(unix.NsecToTimespec(int64(heartbeatInterval))), new(unix.Timespec), new(uint64), new(uint64(1)<<(unix.SIGQUIT-1)), new(signalInfo), os.Getpid())
		}
	}()
	return os.NewSyscallError("block signals", <-maskResult)
}

// signalInfo is the siginfo_t of a signal that a process has sent.
type signalInfo struct {
	_        [3]int32
	_        [0]uintptr // This aligns the union.
	senderID int32
	_        [112]byte
}

// entersyscall releases the caller's processor, as each system call does. The runtime keeps it linkable: go.dev/issue/67401.
//
//go:linkname entersyscall runtime.entersyscall
func entersyscall()

// runCrashWatchdog never returns. To the runtime it is one system call, so it must not allocate or grow its stack.
//
//go:nosplit
//go:norace
func runCrashWatchdog(heartbeats int, polled *[2]unix.PollFd, interval, zeroTimeout *unix.Timespec, counter, quitMask *uint64, signal *signalInfo, processID int) {
	sink, crashPipe := &polled[0], &polled[1]
	entersyscall()
	for missedCount := 0; missedCount < crashIntervalCount || missedCount < stallIntervalCount && crashPipe.Revents&unix.POLLIN == 0; {
		_, _, _ = syscall.RawSyscall6(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(interval)), 0, 0, 0, 0, 0)
		_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(polled)), uintptr(len(polled)), uintptr(unsafe.Pointer(zeroTimeout)), 0, 0, 0)
		_, _, errno := syscall.RawSyscall6(unix.SYS_READ, uintptr(heartbeats), uintptr(unsafe.Pointer(counter)), unsafe.Sizeof(*counter), 0, 0, 0)
		if missedCount++; sink.Revents != 0 || errno != syscall.EAGAIN {
			missedCount = 0
		}
		// With GOTRACEBACK=crash, the runtime ends its report by passing SIGQUIT to each thread, and waits 10 s for one that blocks it.
		// The handler never returns, so this thread takes no signal while the sink is full, nor one of another process, which can arrive during the report.
		if crashPipe.Revents&unix.POLLIN == 0 || sink.Revents == 0 {
			continue
		}
		_, _, errno = syscall.RawSyscall6(unix.SYS_RT_SIGTIMEDWAIT,
			uintptr(unsafe.Pointer(quitMask)), uintptr(unsafe.Pointer(signal)), uintptr(unsafe.Pointer(zeroTimeout)), unsafe.Sizeof(*quitMask), 0, 0)
		if errno == 0 && int(signal.senderID) == processID {
			_, _, _ = syscall.RawSyscall6(unix.SYS_KILL, uintptr(processID), uintptr(unix.SIGQUIT), 0, 0, 0, 0)
			_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGPROCMASK, unix.SIG_UNBLOCK, uintptr(unsafe.Pointer(quitMask)), 0, unsafe.Sizeof(*quitMask), 0, 0)
			_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGPROCMASK, unix.SIG_BLOCK, uintptr(unsafe.Pointer(quitMask)), 0, unsafe.Sizeof(*quitMask), 0, 0)
		}
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_EXIT_GROUP, exitCrash, 0, 0, 0, 0, 0)
}
