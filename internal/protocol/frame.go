// Package protocol defines the messages between agents and controllers, and their framing.
package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
)

// Limits on the payload of one frame.
const (
	MaxControllerFrameSize = 1 << 20
	MaxAgentFrameSize      = 64 << 20 // A Reply may list a whole table.
)

// A frame is one byte of FrameType, a big-endian 32-bit length and the payload.
const headerSize = 5

// FrameType says what a frame's payload is.
type FrameType uint8

// The frame types. The values are part of the wire format. The payload of
// TypeBlocks is an entry.Chunk; the others carry the message of the same name.
const (
	TypeWelcome FrameType = iota + 1
	TypeProbe
	TypeStatus
	TypeHello
	TypeRefusal
	TypeSnapshotBegin
	TypeBlocks
	TypeSnapshotEnd
	TypeDelta
	TypeQuery
	TypeReply
	// TypeSegment follows a snapshot if Hello.accepts_datagrams is set, and is from
	// then on the controller's only frame type. Package datagram defines its payload.
	TypeSegment
	TypeSketchRequest
	TypeSketches
	TypeBackupDelta
)

// Message is a message that can be framed.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	getFrameType() FrameType
}

func (*Welcome) getFrameType() FrameType       { return TypeWelcome }
func (*Probe) getFrameType() FrameType         { return TypeProbe }
func (*Status) getFrameType() FrameType        { return TypeStatus }
func (*Hello) getFrameType() FrameType         { return TypeHello }
func (*Refusal) getFrameType() FrameType       { return TypeRefusal }
func (*SnapshotBegin) getFrameType() FrameType { return TypeSnapshotBegin }
func (*SnapshotEnd) getFrameType() FrameType   { return TypeSnapshotEnd }
func (*Delta) getFrameType() FrameType         { return TypeDelta }
func (*Query) getFrameType() FrameType         { return TypeQuery }
func (*Reply) getFrameType() FrameType         { return TypeReply }
func (*SketchRequest) getFrameType() FrameType { return TypeSketchRequest }
func (*Sketches) getFrameType() FrameType      { return TypeSketches }
func (*BackupDelta) getFrameType() FrameType   { return TypeBackupDelta }

// AppendHeader starts a frame with a payload of size bytes.
func AppendHeader(buffer []byte, frameType FrameType, size int) []byte {
	buffer = slices.Grow(buffer, headerSize+size)
	return binary.BigEndian.AppendUint32(append(buffer, byte(frameType)), uint32(size))
}

// appendFrame appends a frame whose payload the caller fills in.
func appendFrame(buffer []byte, frameType FrameType, size int) []byte {
	buffer = AppendHeader(buffer, frameType, size)
	return buffer[:len(buffer)+size]
}

// AppendMessage appends message to buffer as one frame.
func AppendMessage(buffer []byte, message Message) []byte {
	buffer = appendFrame(buffer, message.getFrameType(), message.SizeVT())
	// Encoding these messages into a buffer of their size cannot fail.
	_, _ = message.MarshalToSizedBufferVT(buffer)
	return buffer
}

// AppendDelta appends the Delta that leads to a view with summary. It does not allocate a message.
func AppendDelta(buffer []byte, baseVersion, version uint64, history loghistory.ID, summary entry.Summary) []byte {
	delta := Delta{
		BaseVersion: baseVersion, Version: version, History: uint64(history),
		EntryCount: summary.Count, DigestHigh: summary.DigestHigh, DigestLow: summary.DigestLow,
	}
	buffer = appendFrame(buffer, TypeDelta, delta.SizeVT())
	_, _ = delta.MarshalToSizedBufferVT(buffer)
	return buffer
}

// AppendSnapshotEnd appends the SnapshotEnd of a view with summary.
func AppendSnapshotEnd(buffer []byte, begin *SnapshotBegin, version uint64, history loghistory.ID, summary entry.Summary) []byte {
	return AppendMessage(buffer, &SnapshotEnd{
		Cluster: begin.Cluster, Epoch: begin.Epoch, Version: version, History: uint64(history),
		EntryCount: summary.Count, DigestHigh: summary.DigestHigh, DigestLow: summary.DigestLow,
	})
}

// AppendBlocks appends one frame with as many of chunks as fit into about
// 64 KiB, and returns the others. It appends nothing if there are no chunks.
func AppendBlocks(buffer []byte, chunks []entry.Chunk) ([]byte, []entry.Chunk) {
	const targetSize = 48 << 10
	size, count := 0, 0
	for ; count < len(chunks) && size < targetSize; count++ {
		size += len(chunks[count])
	}
	if count > 0 {
		buffer = AppendHeader(buffer, TypeBlocks, size)
	}
	for _, chunk := range chunks[:count] {
		buffer = append(buffer, chunk...)
	}
	return buffer, chunks[count:]
}

// Frame is one received frame.
type Frame struct {
	Type    FrameType
	Payload []byte
}

// GetSize returns the number of bytes that the frame took on the wire.
func (f Frame) GetSize() int { return headerSize + len(f.Payload) }

// AppendTo appends the frame to buffer.
func (f Frame) AppendTo(buffer []byte) []byte {
	return append(AppendHeader(buffer, f.Type, len(f.Payload)), f.Payload...)
}

// ErrFrameTooLarge reports a frame above the reader's limit.
var ErrFrameTooLarge = errors.New("frame too large")

// Reader splits a stream into frames. Unlike a bufio.Reader with io.ReadFull,
// it can continue after a timeout in the middle of a frame.
type Reader struct {
	source  io.Reader
	limit   int
	buffer  []byte
	pending []byte // The received bytes that no returned frame covers; a part of buffer.
}

const (
	initialBufferSize  = 2 << 10
	retainedBufferSize = 128 << 10
)

// NewReader returns a reader that refuses payloads of more than limit bytes.
func NewReader(source io.Reader, limit int) *Reader { return &Reader{source: source, limit: limit} }

// AddToPrefetchList adds the start of the buffer, which is all that small frames use.
func (r *Reader) AddToPrefetchList(list *prefetch.List) {
	if r.buffer == nil {
		r.buffer = make([]byte, initialBufferSize)
	}
	list.AddObjects((*[4 * prefetch.LineSize]byte)(r.buffer))
}

// GetBufferedFrame returns the next frame if it has been received whole. The
// payload is valid until the next call of Fill or ReadFrame.
func (r *Reader) GetBufferedFrame() (frame Frame, found bool, err error) {
	if len(r.pending) < headerSize {
		return Frame{}, false, nil
	}
	size := uint64(binary.BigEndian.Uint32(r.pending[1:]))
	if size > uint64(r.limit) {
		return Frame{}, false, fmt.Errorf("%w: %d bytes, limit %d", ErrFrameTooLarge, size, r.limit)
	}
	end := headerSize + int(size)
	if len(r.pending) < end {
		return Frame{}, false, nil
	}
	frame = Frame{FrameType(r.pending[0]), r.pending[headerSize:end]}
	r.pending = r.pending[end:]
	return frame, true, nil
}

// Fill reads from the source once. The buffer grows with the bytes that
// arrive, not with the size that a header claims.
func (r *Reader) Fill() error {
	switch {
	case len(r.pending) == len(r.buffer):
		r.buffer = make([]byte, max(initialBufferSize, 2*len(r.buffer)))
	case len(r.pending) == 0 && len(r.buffer) > retainedBufferSize:
		r.buffer = make([]byte, initialBufferSize)
	}
	length := len(r.pending)
	if length > 0 && &r.pending[0] != &r.buffer[0] {
		copy(r.buffer, r.pending)
	}
	count, err := r.source.Read(r.buffer[length:])
	r.pending = r.buffer[:length+count]
	if count > 0 {
		return nil
	}
	return err
}

// ReadFrame waits for the next frame.
func (r *Reader) ReadFrame() (Frame, error) {
	for {
		frame, found, err := r.GetBufferedFrame()
		if found || err != nil {
			return frame, err
		}
		if err := r.Fill(); err != nil {
			return Frame{}, err
		}
	}
}
