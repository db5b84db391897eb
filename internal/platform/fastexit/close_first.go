package fastexit

import (
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxDescriptorCount bounds the descriptor table that CloseFirst makes the kernel allocate.
	maxDescriptorCount = 1 << 16
	// priorityDescriptorCount descriptors at the end of that range are enough for 50 members.
	priorityDescriptorCount = 256
)

// CloseFirst makes socket close before the process's other sockets when the process dies.
// Linux closes them in descending order of descriptor, which takes about 25 µs each, so
// CloseFirst holds a duplicate with a high number, if one is free. socket stays open until release is called.
func CloseFirst(socket syscall.RawConn) (release func()) {
	release = func() {}
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return release
	}
	_ = socket.Control(func(descriptor uintptr) { // It fails only on a closed socket.
		if duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, maxDescriptorCount))-priorityDescriptorCount); err == nil {
			release = func() { unix.Close(duplicate) }
		}
	})
	return release
}
