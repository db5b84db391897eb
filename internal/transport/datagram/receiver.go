package datagram

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"
	"unsafe"

	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// maxReadySize is the number of unread bytes at which the connection is no longer read.
	maxReadySize = 64 << 10
	// While the stream arrives over the connection, the agent offers the datagram path again, with exponential backoff.
	minOfferInterval = 20 * time.Millisecond
	maxOfferInterval = 4 * time.Second
)

// Receiver is the agent's end of the stream. The goroutine that calls Read
// reads the socket itself, so a delta costs one wake-up.
type Receiver struct {
	socket net.Conn
	// PrefetchList is loaded after each read of socket. Only the goroutine that calls Read may change it.
	PrefetchList prefetch.List

	mutex sync.Mutex
	// drained is signaled when stream.ready has become empty, and by Close.
	drained  sync.Cond
	opener   opener
	sealer   sealer
	stream   reassembly
	deadline time.Time
	// err ends the stream after the ready bytes.
	err           error
	nextOffer     time.Time
	offerInterval time.Duration
	output        []byte
	packet        [MaxSize]byte
}

// NewReceiver returns a receiver that owns socket, which is connected to the controller's UDP port.
func NewReceiver(secrets Secrets, socket net.Conn) *Receiver {
	r := &Receiver{
		socket: socket,
		opener: opener{secret: secrets.fromController}, sealer: sealer{sessionID: secrets.sessionID, secret: secrets.fromAgent},
	}
	r.drained.L = &r.mutex
	// The first key serves for hours.
	r.opener.key = deriveKey(r.opener.secret, 0)
	r.PrefetchList.AddObjects(r.opener.key, socket)
	return r
}

// disconnectedSocket is one end of a pipe whose other end is never used.
type disconnectedSocket struct{ net.Conn }

// NewDisconnectedSocket returns a socket for NewReceiver that loses all datagrams. The stream then stays on the connection.
func NewDisconnectedSocket() net.Conn {
	socket, _ := net.Pipe()
	return disconnectedSocket{socket}
}

func (disconnectedSocket) Write(packet []byte) (int, error) { return len(packet), nil }

// ReadSegments adds first and the connection's later frames to the stream. It returns when
// reader fails or r is closed, and the reason is then the error of Read.
func (r *Receiver) ReadSegments(first protocol.Frame, reader *protocol.Reader) {
	err := r.insertSegment(first, time.Now())
	for err == nil {
		var frame protocol.Frame
		frame, err = reader.ReadFrame()
		if err == nil {
			err = r.insertSegment(frame, time.Now())
		}
	}
	r.endStream(err)
}

func (r *Receiver) insertSegment(frame protocol.Frame, now time.Time) error {
	if frame.Type != protocol.TypeSegment || len(frame.Payload) < offsetSize {
		return fmt.Errorf("received frame type %d with %d bytes, expected a segment", frame.Type, len(frame.Payload))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.stream.ready.Len() >= maxReadySize && r.err == nil {
		r.drained.Wait()
	}
	offset := binary.BigEndian.Uint64(frame.Payload)
	if offset > r.stream.offset {
		return fmt.Errorf("received a segment at offset %d, expected at most %d", offset, r.stream.offset)
	}
	r.stream.insertBytes(offset, frame.Payload[offsetSize:])
	if !now.Before(r.nextOffer) {
		r.offerInterval = min(max(2*r.offerInterval, minOfferInterval), maxOfferInterval)
		r.nextOffer = now.Add(r.offerInterval)
		r.sendAcknowledgement()
	}
	r.interruptRead()
	return r.err
}

func (r *Receiver) endStream(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = err
	}
	r.interruptRead()
	r.drained.Signal()
}

// interruptRead requires mutex.
func (r *Receiver) interruptRead() {
	_ = r.socket.SetReadDeadline(time.Unix(1, 0)) // It fails only on a closed socket.
}

// IsLossFree reports whether datagrams have arrived, and no earlier one is missing.
func (r *Receiver) IsLossFree() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.opener.acceptedCount > 0 && r.opener.getLostCount() == 0
}

// Stop ends Read, and leaves the socket open.
func (r *Receiver) Stop() { r.endStream(net.ErrClosed) }

// Close ends Read and closes the socket. The caller closes the connection.
func (r *Receiver) Close() {
	r.Stop()
	r.socket.Close()
}

// SetReadDeadline is net.Conn.SetReadDeadline. Any goroutine may call it.
func (r *Receiver) SetReadDeadline(deadline time.Time) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deadline = deadline
	if r.stream.ready.Len() > 0 || r.err != nil {
		return nil // A pending interruption stays in effect.
	}
	return r.socket.SetReadDeadline(deadline)
}

// Read returns the next bytes of the stream. One goroutine calls it.
func (r *Receiver) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.stream.ready.Len() == 0 {
		if r.err != nil {
			return 0, r.err
		}
		if err := r.readDatagram(); err != nil {
			return 0, err
		}
	}
	count, _ := r.stream.ready.Read(buffer)
	if r.stream.ready.Len() == 0 {
		r.stream.ready.Reset() // The next bytes then use the same cache lines.
		if r.stream.ready.Cap() > 4*maxReadySize {
			r.stream.ready = bytes.Buffer{}
		}
		r.drained.Signal()
	}
	return count, nil
}

// readDatagram releases mutex while it waits. Its only error is the timeout of the caller's deadline.
func (r *Receiver) readDatagram() error {
	r.mutex.Unlock()
	size, err := r.socket.Read(r.packet[:])
	prefetch.Lines(r, int(unsafe.Offsetof(r.packet)/prefetch.LineSize)+1)
	r.PrefetchList.Prefetch()
	r.mutex.Lock()
	prefetch.Slice(r.stream.ready.AvailableBuffer()[:min(size, r.stream.ready.Available())])
	switch {
	case err == nil:
		r.handleDatagram(r.packet[:size])
	case errors.Is(err, net.ErrClosed):
		r.err = err
	case !errors.Is(err, os.ErrDeadlineExceeded):
		// An ICMP error is not authenticated, so only the connection ends a session.
	case r.stream.ready.Len() > 0 || r.err != nil:
	case r.deadline.IsZero() || time.Now().Before(r.deadline):
		_ = r.socket.SetReadDeadline(r.deadline) // The interruption is over.
	default:
		return err
	}
	return nil
}

// handleDatagram requires mutex.
func (r *Receiver) handleDatagram(packet []byte) {
	lostCount := r.opener.getLostCount()
	body, isAccepted := r.opener.openPacket(packet)
	if !isAccepted || len(body) < 1+offsetSize {
		return
	}
	flags := body[0]
	if flags&flagPathProbe == 0 {
		r.stream.insertBytes(binary.BigEndian.Uint64(body[1:]), body[1+offsetSize:])
		r.offerInterval = 0
	}
	// A loss is reported even if the repeated bytes have repaired it, because congestion control needs it.
	if flags&flagRequestsAcknowledgement != 0 || len(r.stream.fragments) > 0 || r.opener.getLostCount() > lostCount {
		r.sendAcknowledgement()
	}
}

// sendAcknowledgement requires mutex.
func (r *Receiver) sendAcknowledgement() {
	state := acknowledgement{r.stream.offset, r.stream.getGapEnd(), r.opener.highestNumber, r.opener.getLostCount(), uint64(GetReadDelay(r.socket, time.Now()))}
	r.output = r.sealer.sealPacket(state.appendTo(r.sealer.appendHeader(r.output[:0])), 0)
	_, _ = r.socket.Write(r.output) // An error is a lost datagram.
}
