package egress

import (
	"context"
	"io"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/transport/tcpinfo"
)

// Transfer is one snapshot, large delta or checkpoint. One goroutine alternates WaitForTurn and EndTurn.
type Transfer struct {
	// IsReceiverSilent, unless nil, reports whether the receiver is probably unreachable.
	// It must not block, and is set before the first turn.
	IsReceiverSilent func(now time.Time) bool

	scheduler *Scheduler
	// Transfers are ordered by position, and then by number.
	position, number uint64
	granted          chan struct{}

	// Scheduler.mutex guards the following fields.
	// socket is nil if the transfer's bytes are not counted.
	socket              syscall.RawConn
	isWaiting, isActive bool
	// isStallCounted is set from a stall until the next acknowledgement.
	isStallCounted bool
	// reservedSize stands for the slice of the current turn.
	reservedSize int
	// expectedSize bounds the first reservation, so that many short transfers can prepare their content at once.
	expectedSize int
	// acknowledgedOffset is the kernel's count, and endOffset its value once all turns are acknowledged.
	acknowledgedOffset, endOffset uint64
	segmentSize                   int
	minRoundTrip                  time.Duration
	lastPoll, lastProgress        time.Time
	// Unless timedAt is zero, the slice at timedOffset was sent then.
	timedOffset uint64
	timedAt     time.Time
}

// NewTransfer returns a transfer of about size bytes to socket, which is ordered as if it had weight times as many.
// socket is nil if the connection has none. The transfer then waits for room in the window, but takes none.
func (s *Scheduler) NewTransfer(socket syscall.RawConn, size, weight int) *Transfer {
	t := &Transfer{scheduler: s, expectedSize: size, number: s.transferCount.Add(1), granted: make(chan struct{}, 1)}
	// A transfer as short as a delta, such as the patch of a failover, comes first and ignores the window.
	if size <= MaxShortTransferSize {
		return t
	}
	t.socket, t.position = socket, s.sentBytes.Load()+uint64(size)*uint64(weight)*overtakingFactor
	if socket != nil {
		// A write then blocks behind one unsent slice. These calls fail only on a closed connection, which that write reports.
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, SliceSize)
		})
	}
	return t
}

// getInFlightSize leaves out the last segment, whose acknowledgement the peer may delay by 40 ms.
func (t *Transfer) getInFlightSize() int {
	return max(0, int(t.endOffset-t.acknowledgedOffset)-t.segmentSize)
}

// isSilent is false for a short transfer, which takes nothing of the window.
func (t *Transfer) isSilent(now time.Time) bool {
	return t.position > 0 && t.IsReceiverSilent != nil && t.IsReceiverSilent(now)
}

func (t *Transfer) isStalled(now time.Time) bool {
	return t.reservedSize == 0 && t.getInFlightSize() > 0 && now.Sub(t.lastProgress) > t.scheduler.window.getStallTimeout(t.minRoundTrip)
}

// pollSocket passes the kernel's acknowledgements to the window. They do not depend on the peer's process.
func (t *Transfer) pollSocket(now time.Time) {
	// During a turn, the kernel may acknowledge bytes that endOffset does not cover yet.
	if t.socket == nil || t.reservedSize > 0 {
		return
	}
	info, err := tcpinfo.Get(t.socket)
	if err != nil { // The connection is closed, or is not TCP.
		t.socket, t.endOffset = nil, t.acknowledgedOffset
		return
	}
	t.lastPoll, t.segmentSize, t.minRoundTrip = now, int(info.Snd_mss), time.Duration(min(info.Min_rtt, info.Rtt))*time.Microsecond
	w := &t.scheduler.window
	if byteCount := min(info.Bytes_acked, t.endOffset) - t.acknowledgedOffset; byteCount > 0 {
		w.addAcknowledgement(int(byteCount), t.minRoundTrip, t.isStalled(now))
		t.lastProgress, t.isStallCounted = now, false
	}
	t.acknowledgedOffset, t.endOffset = info.Bytes_acked, max(t.endOffset, info.Bytes_acked)
	// A waiting transfer has written all its bytes, so no miscount can outlast an empty socket.
	if t.isWaiting && info.Unacked == 0 && info.Notsent_bytes == 0 {
		t.endOffset = t.acknowledgedOffset
	}
	if !t.timedAt.IsZero() && t.acknowledgedOffset > t.timedOffset {
		w.addDelay(max(0, now.Sub(t.timedAt)-t.minRoundTrip))
		t.timedAt = time.Time{}
	}
}

// addSlice records that byteCount bytes have been written, or are about to be.
func (t *Transfer) addSlice(now time.Time, byteCount int) {
	if t.socket == nil {
		return
	}
	if t.getInFlightSize() == 0 {
		t.lastProgress, t.timedAt = now, time.Time{}
	}
	start := t.endOffset
	t.endOffset += uint64(byteCount)
	if t.timedAt.IsZero() && t.getInFlightSize() > 0 {
		t.timedOffset, t.timedAt = start, now
	}
}

// NewWriter returns a writer for a checkpoint to destination, which writes to socket.
// A write blocks until the window has room, and fails when ctx ends. socket may be nil.
func (s *Scheduler) NewWriter(ctx context.Context, destination io.Writer, socket syscall.RawConn) io.Writer {
	// A checkpoint restores the cluster's redundancy, so it is ordered like one slice, ahead of a fleet's snapshots.
	return &writer{ctx, destination, s.NewTransfer(socket, SliceSize, 1)}
}

type writer struct {
	ctx         context.Context //nolint:containedctx // io.Writer has no parameter for it.
	destination io.Writer
	transfer    *Transfer
}

func (w *writer) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) {
		if err := w.transfer.WaitForTurn(w.ctx); err != nil {
			return writtenCount, err
		}
		size := min(len(data)-writtenCount, w.transfer.GetSliceSize())
		w.transfer.EndTurn(size)
		count, err := w.destination.Write(data[writtenCount:][:size])
		writtenCount += count
		if err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}
