package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
)

func getSocketInfo(socket syscall.RawConn) (socketInfo, error) {
	var info *unix.TCPInfo
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		info, optionErr = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err != nil || optionErr != nil {
		return socketInfo{}, errors.Join(err, optionErr)
	}
	// A retransmission that the receiver reports as a duplicate was not a loss.
	counts := health.SegmentCounts{Sent: int(info.Data_segs_out), Lost: int(info.Total_retrans) - int(info.Dsack_dups)}
	return socketInfo{segmentSize: int(info.Snd_mss), counts: counts}, nil
}
