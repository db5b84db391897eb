// Package tcpinfo reads the kernel's state of a TCP connection, or that of a simulated one.
package tcpinfo

import (
	"cmp"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Simulated is a socket without a descriptor.
type Simulated interface{ GetTCPInfo() (*unix.TCPInfo, error) }

// Get returns TCP_INFO. It fails unless socket is an open TCP socket.
func Get(socket syscall.RawConn) (info *unix.TCPInfo, err error) {
	if socket == nil {
		return nil, unix.ENOTSOCK
	}
	if simulated, isSimulated := socket.(Simulated); isSimulated {
		return simulated.GetTCPInfo()
	}
	controlErr := socket.Control(func(descriptor uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	return info, cmp.Or(controlErr, err)
}

// HasUnreadBytes reports whether the kernel holds received bytes of connection. It is false unless that is an open socket.
func HasUnreadBytes(connection net.Conn) bool {
	socket, isSocket := connection.(*net.TCPConn)
	if !isSocket {
		return false
	}
	byteCount := 0
	if raw, err := socket.SyscallConn(); err == nil {
		// Both calls fail only on a closed socket.
		_ = raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	}
	return byteCount > 0
}
