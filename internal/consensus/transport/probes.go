package transport

import (
	"syscall"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/transport/lossrepair"
)

const (
	// maxRecordSize is the limit of TLS, and exceeds every Ethernet MTU. No probe can fill
	// a larger segment, as on loopback, so it then has the size of a common jumbo frame.
	maxRecordSize    = 16 << 10
	jumboSegmentSize = 8960
	// paddedProbeOverhead is a TLS record's 22 bytes, the frame header, and the protobuf encoding.
	paddedProbeOverhead = 22 + frameHeaderSize + 15
)

var padding [maxRecordSize]byte

// socketInfo is the kernel's description of a TCP connection.
type socketInfo struct {
	segmentSize int
	// counts are cumulative.
	counts health.SegmentCounts
}

// segmentCounter tracks the current connection of a sender. The sender's mutex guards it.
type segmentCounter struct {
	socket     syscall.RawConn
	lastCounts health.SegmentCounts
}

func chooseLane(message schema.Message) uint32 {
	switch {
	case message.Control.GetPaddedProbe() != nil:
		return paddedLane
	case message.IsBulk():
		return bulkLane
	}
	return controlLane
}

// getPadding returns the padding with which a probe fills a segment of segmentSize bytes.
func getPadding(segmentSize int) []byte {
	if segmentSize > maxRecordSize {
		segmentSize = jumboSegmentSize
	}
	return padding[:max(0, segmentSize-paddedProbeOverhead)]
}

// watchSocket makes conn the subject of TakeSegmentCounts, and returns the padding that fills one of its segments.
func (s *sender) watchSocket(conn connection) (segmentPadding []byte) {
	socket := lossrepair.Find(conn).GetSocket()
	info, _ := getSocketInfo(socket)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counter = segmentCounter{socket, info.counts}
	return getPadding(info.segmentSize)
}

// TakeSegmentCounts returns the segments sent to the member called name since the last call.
func (t *Transport) TakeSegmentCounts(name string) (total health.SegmentCounts) {
	var senders [laneCount]*sender
	t.mutex.Lock()
	for lane := range senders {
		senders[lane] = t.senders[streamKey{name, uint32(lane)}]
	}
	t.mutex.Unlock()
	for _, s := range senders {
		if s != nil {
			counts := s.takeSegmentCounts()
			total.Sent, total.Lost = total.Sent+counts.Sent, total.Lost+counts.Lost
		}
	}
	return total
}

func (s *sender) takeSegmentCounts() health.SegmentCounts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isConnected || s.counter.socket == nil {
		return health.SegmentCounts{}
	}
	info, err := getSocketInfo(s.counter.socket)
	if err != nil {
		return health.SegmentCounts{}
	}
	previous := s.counter.lastCounts
	s.counter.lastCounts = info.counts
	// The kernel's counters have 32 bits, and wrap.
	return health.SegmentCounts{Sent: int(int32(info.counts.Sent - previous.Sent)), Lost: int(int32(info.counts.Lost - previous.Lost))}
}
