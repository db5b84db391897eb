package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

func setUnacknowledgedTimeout(socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
