// Package datagram carries what a controller sends in a session as one ordered
// byte stream, over UDP while that works and otherwise over the TLS connection.
//
// TCP costs an acknowledgement for every second delta, and repairs the loss of
// a lone segment only after 200 ms. Here a gap is reported at once, a tail loss probe
// covers the last message, and acknowledgements are rare. While the network loses
// packets, each datagram also repeats the previous messages.
// See journal/datagrams.md.
//
// All integers are big-endian. A datagram is
//
//	session ID (8), packet number (8), AES-GCM of the body with both as additional data
//
// and its body is
//
//	from the controller: flags (1), offset (8), bytes of the stream
//	from the agent:      an acknowledgement
//
// On the TLS connection, the stream travels in frames of protocol.TypeSegment:
// offset (8), bytes of the stream. Those never leave a gap, so the stream
// continues whichever datagrams were lost.
package datagram

import "encoding/binary"

const (
	// MaxSize is the largest UDP payload. It fits the minimum MTU of IPv6.
	MaxSize = 1200

	headerSize     = 16
	offsetSize     = 8
	maxPayloadSize = MaxSize - headerSize - 1 - offsetSize - tagSize
	// maxUnacknowledgedSize bounds what a Sender retains. Above it, the connection takes over and applies backpressure.
	maxUnacknowledgedSize = 64 << 10
)

const (
	flagRequestsAcknowledgement = 1 << iota
	// flagPathProbe marks a datagram of MaxSize whose payload is padding.
	flagPathProbe
)

// GetSessionID returns the ID in a datagram's header, which is not yet authenticated, or 0.
func GetSessionID(packet []byte) uint64 {
	if len(packet) < headerSize {
		return 0
	}
	return binary.BigEndian.Uint64(packet)
}

// acknowledgement is the state of a Receiver. All its fields are cumulative, so any one may be lost.
type acknowledgement struct {
	// All bytes before offset have arrived. If gapEnd is above it, so has the byte at gapEnd.
	offset, gapEnd uint64
	highestNumber  uint64
	lostCount      uint64
	// readDelay is the time in nanoseconds for which the last datagram waited in the agent's socket. An agent of protocol version 2 omits it.
	readDelay uint64
}

func (a acknowledgement) appendTo(buffer []byte) []byte {
	for _, field := range [...]uint64{a.offset, a.gapEnd, a.highestNumber, a.lostCount, a.readDelay} {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	return buffer
}

func parseAcknowledgement(body []byte) (parsed acknowledgement, isValid bool) {
	if len(body) < 32 {
		return parsed, false
	}
	getField := func(index int) uint64 { return binary.BigEndian.Uint64(body[8*index:]) }
	parsed = acknowledgement{offset: getField(0), gapEnd: getField(1), highestNumber: getField(2), lostCount: getField(3)}
	if len(body) >= 40 {
		parsed.readDelay = getField(4)
	}
	return parsed, true
}
