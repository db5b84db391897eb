package transport

import (
	"syscall"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
	"github.com/nalora-cloud/holdfast/internal/lossrepair"
)

const (
	// maxPaddedSegmentSize is that of a jumbo frame. Loopback allows far more.
	maxPaddedSegmentSize = 8960
	// paddedProbeOverhead is a TLS record's 22 bytes, the frame header, and the protobuf encoding.
	paddedProbeOverhead = 22 + frameHeaderSize + 15
)

var padding [maxPaddedSegmentSize]byte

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

// chooseLane returns false for a health probe or a subscription to a peer of the first release, which
// would close the connection. The mutex must be held.
func (t *Transport) chooseLane(name string, message schema.Message) (lane uint32, isAccepted bool) {
	switch {
	case message.Control.GetPaddedProbe() != nil:
		return paddedLane, t.acceptsProbes[name]
	case message.Control.GetHealthProbe() != nil || message.Control.GetSubscription() != nil:
		return controlLane, t.acceptsProbes[name]
	case message.IsBulk():
		return bulkLane, true
	}
	return controlLane, true
}

// watchSocket makes conn the subject of TakeSegmentCounts, and returns the padding that fills one of its segments.
func (s *sender) watchSocket(conn connection) (segmentPadding []byte) {
	socket := lossrepair.Find(conn).GetSocket()
	info, _ := getSocketInfo(socket)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counter = segmentCounter{socket, info.counts}
	return padding[:max(0, min(info.segmentSize, maxPaddedSegmentSize)-paddedProbeOverhead)]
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
