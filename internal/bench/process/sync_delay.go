package process

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/platform/precisetimer"
)

// notification is the kernel's struct seccomp_notif.
type notification struct {
	id        uint64
	threadID  uint32
	_         [20]byte
	arguments [6]uint64
}

// response is the kernel's struct seccomp_notif_resp.
type response struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// SyncDelay makes the disk of a child slow. It needs Linux 5.19. Other system
// calls than fsync and fdatasync do not leave the kernel, as they would under ptrace.
type SyncDelay struct {
	// OnSync, if set, is called concurrently, after the delay and before the sync proceeds.
	OnSync      func(SyncCall)
	nanoseconds atomic.Int64
}

// SyncCall is an fsync or fdatasync that a child is about to perform.
type SyncCall struct{ ThreadID, Descriptor int }

// Add adds delay to every later sync, until undo is called.
func (d *SyncDelay) Add(delay time.Duration) (undo func()) {
	d.nanoseconds.Add(int64(delay))
	return func() { d.nanoseconds.Add(-int64(delay)) }
}

// Install is a preparation for StartPrepared.
func (d *SyncDelay) Install() error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The system call's number is at offset 0.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	// The thread that installs a filter must have given up new privileges.
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("delay syncs: %w", err)
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("delay syncs: install a seccomp filter: %w", errno)
	}
	go d.serveListener(listener)
	return nil
}

// serveListener returns when no thread uses the filter any more.
func (d *SyncDelay) serveListener(listener uintptr) {
	var responses sync.WaitGroup
	defer unix.Close(int(listener))
	defer responses.Wait()
	for {
		descriptors := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		_, _ = unix.Poll(descriptors, -1) // An interrupted call reports no event.
		if descriptors[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var call notification
		if descriptors[0].Revents&unix.POLLIN != 0 && callListener(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) {
			responses.Go(func() {
				precisetimer.Sleep(time.Duration(d.nanoseconds.Load()))
				if d.OnSync != nil {
					d.OnSync(SyncCall{ThreadID: int(call.threadID), Descriptor: int(call.arguments[0])})
				}
				callListener(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}))
			})
		}
	}
}

// callListener returns false if the notified call no longer waits, because its process was killed or interrupted.
func callListener(listener, request uintptr, argument unsafe.Pointer) bool {
	for {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, request, uintptr(argument))
		if errors.Is(errno, unix.EINTR) {
			continue
		}
		if errno != 0 && !errors.Is(errno, unix.ENOENT) {
			slog.Error("cannot delay a sync", "error", errno)
		}
		return errno == 0
	}
}
