package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// A frame is a 32-bit payload length, a kind byte and a protobuf payload.
const (
	protocolVersion = 1
	frameHeaderSize = 5
	// maxFrameSize admits the largest command behind a full batch of small ones.
	maxFrameSize = schema.MaxCommandSize + 8<<20
	// bufferSize is the capacity that a connection keeps between frames.
	bufferSize = 64 << 10

	kindRaft    = 1
	kindControl = 2
)

var errMalformedFrame = errors.New("malformed frame")

func appendFrame(buffer []byte, message schema.Message) ([]byte, error) {
	kind, body := byte(kindControl), proto.Message(message.Control)
	if message.Raft != nil {
		kind, body = kindRaft, message.Raft
	}
	start := len(buffer)
	buffer, err := proto.MarshalOptions{}.MarshalAppend(append(buffer, 0, 0, 0, 0, kind), body)
	if err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameHeaderSize))
	return buffer, nil
}

func writeFrames(writer io.Writer, messages ...schema.Message) (err error) {
	var buffer []byte
	for _, message := range messages {
		if buffer, err = appendFrame(buffer, message); err != nil {
			return err
		}
	}
	_, err = writer.Write(buffer)
	return err
}

type frameReader struct {
	reader io.Reader
	header [frameHeaderSize]byte
	buffer []byte
}

// readMessage returns the next message, validated. It does not alias the reader's buffer.
func (r *frameReader) readMessage() (message schema.Message, err error) {
	if _, err := io.ReadFull(r.reader, r.header[:]); err != nil {
		return message, err
	}
	size, kind := binary.LittleEndian.Uint32(r.header[:]), r.header[4]
	if size > maxFrameSize || (kind != kindRaft && kind != kindControl) {
		return message, fmt.Errorf("%w: kind %d with %d bytes; the limit is %d", errMalformedFrame, kind, size, maxFrameSize)
	}
	payload := r.buffer
	if int(size) > len(payload) {
		payload = make([]byte, size)
		if size <= bufferSize {
			r.buffer = payload
		}
	}
	payload = payload[:size]
	if _, err := io.ReadFull(r.reader, payload); err != nil {
		return message, err
	}
	if kind == kindRaft {
		message.Raft = &raftpb.Message{}
		err = proto.Unmarshal(payload, message.Raft)
	} else {
		message.Control = &schema.Control{}
		err = proto.Unmarshal(payload, message.Control) // UnmarshalVT accepts invalid UTF-8.
	}
	if err == nil {
		err = message.Validate()
	}
	if err != nil {
		return schema.Message{}, fmt.Errorf("%w: %w", errMalformedFrame, err)
	}
	return message, nil
}
