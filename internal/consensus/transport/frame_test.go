package transport

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

func TestCompressedFramesDecodeToTheSameMessages(t *testing.T) {
	var buffer, scratch []byte
	var messages []*raftpb.Message
	for i, size := range []int{10, 5000, 3000, 200_000, maxCompressedSize + 1} {
		entry := schema.NewCommandEntry(schema.EntryHeader{}, bytes.Repeat([]byte{byte(i)}, size))
		entry.Index, entry.Term = new(uint64(1)), new(uint64(1))
		message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: entry.Term, Entries: []*raftpb.Entry{entry}}
		start := len(buffer)
		framed, err := appendFrame(buffer, schema.Message{Raft: message})
		require.NoError(t, err)
		buffer, messages = compressFrame(framed, start, &scratch), append(messages, message)
		require.Equal(t, size >= minCompressedSize && size <= maxCompressedSize, len(buffer)-start < size, "%d bytes", size)
	}
	reader := &frameReader{reader: bytes.NewReader(buffer)}
	var received []schema.Message
	for range messages {
		message, err := reader.readMessage()
		require.NoError(t, err)
		received = append(received, message)
	}
	for i, expected := range messages {
		require.True(t, proto.Equal(expected, received[i].Raft), "message %d", i)
	}
}

func TestInvalidCompressedFramesAreRefused(t *testing.T) {
	oversized := s2.Encode(nil, make([]byte, maxCompressedSize+1))
	for name, payload := range map[string][]byte{"empty": nil, "truncated": s2.Encode(nil, make([]byte, 5000))[:4], "oversized": oversized} {
		frame := append(append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), kindCompressedRaft), payload...)
		_, err := (&frameReader{reader: bytes.NewReader(frame)}).readMessage()
		require.ErrorIs(t, err, errMalformedFrame, name)
	}
}
