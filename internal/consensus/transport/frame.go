package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"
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
	// kindCompressedRaft is kindRaft as one S2 block.
	kindCompressedRaft = 3
	// A smaller payload fits in a packet. A larger one would delay the messages behind it.
	minCompressedSize, maxCompressedSize = 1 << 10, 2 << 20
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

// compressFrame compresses the frame at the end of buffer, which begins at start, if that gains. It reuses scratch.
func compressFrame(buffer []byte, start int, scratch *[]byte) []byte {
	payload := buffer[start+frameHeaderSize:]
	if buffer[start+frameHeaderSize-1] != kindRaft || len(payload) < minCompressedSize || len(payload) > maxCompressedSize {
		return buffer
	}
	*scratch = s2.Encode(*scratch, payload)
	if len(*scratch) >= len(payload) {
		return buffer
	}
	buffer = binary.LittleEndian.AppendUint32(buffer[:start], uint32(len(*scratch)))
	return append(append(buffer, kindCompressedRaft), *scratch...)
}

func writeFrames(writer io.Writer, messages ...schema.Message) (err error) {
	var buffer []byte
	for _, message := range messages {
		buffer, err = appendFrame(buffer, message)
		if err != nil {
			return err
		}
	}
	_, err = writer.Write(buffer)
	return err
}

type frameReader struct {
	reader               io.Reader
	header               [frameHeaderSize]byte
	buffer, decompressed []byte
}

func (r *frameReader) decompress(payload []byte) ([]byte, error) {
	size, err := s2.DecodedLen(payload)
	if err != nil {
		return nil, err
	}
	if size > maxCompressedSize {
		return nil, fmt.Errorf("compressed payload has %d bytes; the limit is %d", size, maxCompressedSize)
	}
	payload, err = s2.Decode(r.decompressed, payload)
	if size <= bufferSize {
		r.decompressed = payload
	}
	return payload, err
}

// readMessage returns the next message, validated. It does not alias the reader's buffer.
func (r *frameReader) readMessage() (message schema.Message, err error) {
	if _, err := io.ReadFull(r.reader, r.header[:]); err != nil {
		return message, err
	}
	size, kind := binary.LittleEndian.Uint32(r.header[:]), r.header[4]
	if size > maxFrameSize || kind < kindRaft || kind > kindCompressedRaft {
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
	if kind == kindCompressedRaft {
		payload, err = r.decompress(payload)
		if err != nil {
			return message, fmt.Errorf("%w: %w", errMalformedFrame, err)
		}
	}
	if kind != kindControl {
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
