package transport

import (
	"syscall"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/transport/tcpinfo"
)

func getSocketInfo(socket syscall.RawConn) (socketInfo, error) {
	info, err := tcpinfo.Get(socket)
	if err != nil {
		return socketInfo{}, err
	}
	// A retransmission that the receiver reports as a duplicate was not a loss.
	counts := health.SegmentCounts{Sent: int(info.Data_segs_out), Lost: int(info.Total_retrans) - int(info.Dsack_dups)}
	return socketInfo{segmentSize: int(info.Snd_mss), counts: counts}, nil
}
