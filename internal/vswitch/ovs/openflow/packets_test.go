package openflow

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/flow"
)

// encodePacketIn lets both lengths wrap, as Open vSwitch does.
func encodePacketIn(frame []byte) []byte {
	body := wire.AppendUint16(wire.AppendUint32(nil, noBuffer), uint16(len(frame)))
	body = appendMatch(append(body, make([]byte, 10)...), flow.Rule{Matches: []flow.Match{{Field: flow.RegisterSlot, Value: flow.Bits{Low: 1}, Mask: flow.RegisterSlot.FullMask()}}}.AppendMatch(nil))
	body = slices.Concat(body, make([]byte, 2), frame)
	return append(appendHeader(nil, typePacketIn, len(body), 0), body...)
}

// readFrames returns the frames that a connection passes on from stream, and the error that ends it.
func readFrames(stream ...[]byte) (frames []string, err error) {
	local, remote := net.Pipe()
	defer local.Close()
	go func() {
		defer remote.Close()
		_, _ = remote.Write(slices.Concat(stream...)) // It fails if the reader stops early.
	}()
	connection := &Connection{socket: local, onPacket: func(packet *PacketIn) { frames = append(frames, string(packet.Frame)) }}
	err = connection.readMessages()
	return frames, err
}

func TestOversizedPacketInIsDiscarded(t *testing.T) {
	const maxFrameLength, nextFrame = 14 + 65535, "the frame after the large one"
	hello, forged := appendHeader(nil, typeHello, 0, 0), encodePacketIn([]byte("a frame inside a payload"))
	for frameLength := 65400; frameLength <= maxFrameLength; frameLength++ {
		frame := slices.Concat(bytes.Repeat(hello, 64), bytes.Repeat(forged, maxFrameLength/len(forged)))[:frameLength]
		message, expectedCount := encodePacketIn(frame), 1
		if len(message) <= wholePacket {
			expectedCount++
		}
		frames, err := readFrames(hello, message, encodePacketIn([]byte(nextFrame)))
		require.ErrorIs(t, err, io.EOF, "frameLength %d", frameLength)
		require.Equal(t, expectedCount, len(frames), "frameLength %d", frameLength)
		require.Equal(t, nextFrame, frames[len(frames)-1])
	}
}

func TestReaderNeverResynchronizes(t *testing.T) {
	hello, valid := appendHeader(nil, typeHello, 0, 0), encodePacketIn(make([]byte, 60))
	inconsistent := slices.Clone(valid)
	wire.PutUint16(inconsistent[2:], uint16(len(valid)-8))
	for expected, message := range map[string][]byte{"not its first message": hello, "contradicts": inconsistent} {
		frames, err := readFrames(hello, message, valid)
		require.ErrorContains(t, err, expected)
		require.Empty(t, frames)
	}
}
