package lossrepair

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/transport/tcpinfo"
)

// Control fails only on a closed connection, which the next read or write reports.

const (
	// optionMinRetransmissionTimeout is TCP_RTO_MIN_US.
	optionMinRetransmissionTimeout = 45
	// congestionStateOpen is TCP_CA_Open.
	congestionStateOpen = 0
)

// getSocketState returns the zero value unless socket is an open TCP socket.
func getSocketState(socket syscall.RawConn) socketState {
	info, err := tcpinfo.Get(socket)
	if err != nil {
		return socketState{}
	}
	inFlight := int(info.Unacked) - int(info.Sacked) - int(info.Lost) + int(info.Retrans)
	return socketState{
		hasUnacknowledged: info.Unacked > 0 || info.Notsent_bytes > 0, hasUnsent: info.Notsent_bytes > 0,
		hasLoss: info.Ca_state != congestionStateOpen, freeWindow: int(info.Snd_cwnd) - inFlight,
		sendAge:      time.Duration(info.Last_data_sent) * time.Millisecond,
		minRoundTrip: time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond,
	}
}

// sendAcknowledgement sends an acknowledgement that the kernel has delayed, if there is one.
func sendAcknowledgement(socket syscall.RawConn) { setOption(socket, unix.TCP_QUICKACK, 1) }

// setMinRetransmissionTimeout returns false before Linux 6.15.
func setMinRetransmissionTimeout(socket syscall.RawConn, timeout time.Duration) bool {
	return setOption(socket, optionMinRetransmissionTimeout, int(timeout.Microseconds()))
}

func setOption(socket syscall.RawConn, option, value int) (isSet bool) {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value)
	})
	return err == nil && optionErr == nil
}
