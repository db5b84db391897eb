package egress

import (
	"context"
	"io"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/tcpinfo"
)

// Path reads the congestion signals of one TCP connection. With a nil socket it reports none.
type Path struct {
	socket    syscall.RawConn
	lostCount int
}

// NewPath also keeps the kernel from accepting more than one slice that it cannot send yet.
// Otherwise a socket would hide megabytes from the budget, and send them when it pleases.
func NewPath(socket syscall.RawConn) *Path {
	if socket != nil {
		// These fail only on a closed connection, which its next write reports.
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, SliceSize)
		})
	}
	path := &Path{socket: socket}
	path.Measure() // Earlier losses say nothing about the present.
	return path
}

// Measure returns the kernel's smoothed and minimum round trip, and the segments lost since the last call.
// The smoothed one includes the peer's delay of acknowledgements.
func (p *Path) Measure() (sample Sample, lostCount int) {
	if p.socket == nil {
		return sample, 0
	}
	info, err := tcpinfo.Get(p.socket)
	if err != nil { // The connection is closed.
		return sample, 0
	}
	lostCount = max(0, int(info.Total_retrans)-int(info.Dsack_dups)-p.lostCount)
	p.lostCount += lostCount
	return Sample{time.Duration(info.Rtt) * time.Microsecond, time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond}, lostCount
}

// NewWriter returns a writer for a replication transfer to destination, which writes to socket.
// A write blocks until the budget admits it, and fails when ctx ends. socket may be nil.
func (s *Scheduler) NewWriter(ctx context.Context, destination io.Writer, socket syscall.RawConn) io.Writer {
	transfer, path := s.NewReplicationTransfer(), NewPath(socket)
	return &writer{ctx, destination, transfer, path}
}

type writer struct {
	ctx         context.Context //nolint:containedctx // io.Writer has no parameter for it.
	destination io.Writer
	transfer    *Transfer
	path        *Path
}

func (w *writer) Write(data []byte) (writtenCount int, err error) {
	for slice := range slices.Chunk(data, SliceSize) {
		if err := w.transfer.WaitForTurn(w.ctx); err != nil {
			return writtenCount, err
		}
		w.transfer.EndTurn(len(slice))
		count, err := w.destination.Write(slice)
		writtenCount += count
		if err != nil {
			return writtenCount, err
		}
		sample, lostCount := w.path.Measure()
		if sample.RoundTrip > 0 {
			w.transfer.scheduler.AddLoss(lostCount)
			w.transfer.scheduler.AddSample(time.Now(), sample)
		}
	}
	return writtenCount, nil
}
