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

// interactivePriority is TC_PRIO_INTERACTIVE, the highest that needs no capability. It selects the first band of pfifo_fast and prio.
const interactivePriority = 6

// prioritizeLane lets the packets of socket, which may be nil, pass those to the agents in the host's queue, if that has bands.
// The bulk lane stays behind, because a catch-up is paced by the delay of that queue. See journal/packet-budget.md.
func prioritizeLane(socket syscall.RawConn, lane uint32) {
	if socket != nil && lane != bulkLane {
		// After a failure, the stream works with the default priority.
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY, interactivePriority)
		})
	}
}
