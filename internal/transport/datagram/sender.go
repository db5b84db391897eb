package datagram

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// repeatedMessageCount is the number of earlier messages that a datagram repeats, as far as they fit.
	repeatedMessageCount = 2
	// A tail loss probe is sent this long after the last urgent message, sooner while packets are being lost.
	tailLossProbeDelay      = 60 * time.Millisecond
	lossyTailLossProbeDelay = 20 * time.Millisecond
	// While urgent messages are sent, all sessions together are asked for one acknowledgement per sampleInterval,
	// so that congestion control reacts as fast in a small fleet. Each is asked at least every maxRequestInterval.
	sampleInterval      = 625 * time.Microsecond
	maxRequestInterval  = 500 * time.Millisecond
	idleRequestInterval = 2 * time.Second
	// requestRetryInterval is the least time between two requests for one acknowledgement.
	requestRetryInterval = 15 * time.Millisecond
	// The path has failed after minRequestCount requests without progress, over pathTimeout plus two round trips.
	minRequestCount = 3
	pathTimeout     = 100 * time.Millisecond
	// congestedPathTimeout applies while the link itself drops packets. TCP would lose as many, and no budget limits its retransmissions.
	congestedPathTimeout = 2 * time.Second
	// After a failure the path is not probed for a time that doubles between these limits.
	minHoldDown = 500 * time.Millisecond
	maxHoldDown = 30 * time.Second

	typicalMessageSize     = 192
	maxSegmentSize         = 128 << 10
	maxRetainedSegmentSize = 16 << 10
)

// Sender is the controller's end of the stream. It reads no clock and starts no
// goroutine. Its methods append the datagrams to send to a Batch.
type Sender struct {
	// writeFrames writes to the TLS connection without blocking, and reports success.
	writeFrames               func([]byte) bool
	localAddress, peerAddress netip.Addr
	// isActive means that the path is confirmed in both directions. It changes under mutex.
	isActive atomic.Bool

	mutex     sync.Mutex
	isStarted bool
	sealer    sealer
	opener    opener
	route     *Route
	// unacknowledged holds the bytes from base on. The earlier ones have arrived, or are on the connection.
	unacknowledged []byte
	base           uint64
	// connectionOffset is the end of the last segment.
	connectionOffset uint64
	// messageOffsets are the starts of the last messages, oldest first.
	messageOffsets [repeatedMessageCount]uint64
	// Tail loss probes are sent until base has reached urgentEnd.
	urgentEnd      uint64
	lossProbeCount int
	// previousSent is lastSent as of the start of the last message.
	lastSent, previousSent time.Time

	request   request
	roundTrip time.Duration
	// highestNumber and lostCount are from the last acknowledgement.
	highestNumber, lostCount uint64
	// repairNumber is the packet number of the last retransmission.
	repairNumber uint64
	// probeNumber is that of the first unanswered path probe to route, or 0.
	probeNumber uint64
	holdDown    time.Duration
	lastFailure time.Time
}

// request is the last request for an acknowledgement. count is 0 once it is answered.
type request struct {
	number, offset      uint64
	firstSent, lastSent time.Time
	count               int
}

// RepairPolicy says how much is spent on repairing a loss before it is reported.
type RepairPolicy struct {
	// TailLossProbeDelay is the time after which the last message is repeated.
	TailLossProbeDelay time.Duration
	// IsRedundant makes each datagram repeat earlier messages. Tail loss
	// probes are then frequent, so the first one requests no acknowledgement.
	IsRedundant bool
	// RequestInterval is the time between two requests for an acknowledgement of urgent messages.
	RequestInterval time.Duration
	// IsCongested means that the sender's own link is overloaded.
	IsCongested bool
	// SamplesHeartbeats applies RequestInterval to all messages, because heartbeats alone may fill the link.
	SamplesHeartbeats bool
}

// NewRepairPolicy returns the policy while messages wait for queueTime before they are sent.
// The delay grows with it, so that probes do not displace changes on a congested link.
func NewRepairPolicy(isRedundant bool, queueTime time.Duration, sessionCount int) RepairPolicy {
	delay := tailLossProbeDelay
	if isRedundant {
		delay = lossyTailLossProbeDelay
	}
	requestInterval := min(max(time.Duration(sessionCount)*sampleInterval, requestRetryInterval), maxRequestInterval)
	return RepairPolicy{TailLossProbeDelay: max(delay, queueTime*3/2), IsRedundant: isRedundant, RequestInterval: requestInterval}
}

// Feedback is what one acknowledgement says about the network.
type Feedback struct {
	// RoundTrip is 0 without a sample.
	RoundTrip time.Duration
	// CoveredCount is the number of packets since those of the previous acknowledgement, and LostCount the number of new losses.
	CoveredCount, LostCount int
	// LostAt is when the packet before the last message was sent. That message has probably revealed the losses.
	LostAt time.Time
}

// NewSender returns a sender for the connection between localAddress and peerAddress.
// It sends datagrams only between those, so an agent cannot direct them at another host.
func NewSender(secrets Secrets, localAddress, peerAddress netip.Addr, writeFrames func([]byte) bool) *Sender {
	return &Sender{
		writeFrames: writeFrames, localAddress: localAddress.Unmap(), peerAddress: peerAddress.Unmap().WithZone(""),
		sealer: sealer{sessionID: secrets.sessionID, secret: secrets.fromController}, opener: opener{secret: secrets.fromAgent},
	}
}

// GetSessionID returns the ID in this session's datagrams.
func (s *Sender) GetSessionID() uint64 { return s.sealer.sessionID }

// IsActive reports whether messages are sent as datagrams.
func (s *Sender) IsActive() bool { return s.isActive.Load() }

// PrefetchState starts loading what Send uses, so that the cache misses of a batch of senders overlap.
func (s *Sender) PrefetchState() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	prefetch.Target(s.sealer.key)
	prefetch.Object(s.route)
	prefetch.Slice(s.unacknowledged[len(s.unacknowledged):min(len(s.unacknowledged)+typicalMessageSize, cap(s.unacknowledged))])
}

// Start begins the stream with an empty segment. Until then, frames go to the connection unchanged.
func (s *Sender) Start() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStarted = true
	s.writeSegments(nil)
}

// WriteReliably sends frames on the connection, and reports success.
func (s *Sender) WriteReliably(frames []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writeSegments(frames)
}

// FlushToConnection sends on the connection what only datagrams have carried and is not acknowledged.
func (s *Sender) FlushToConnection() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if max(s.base, s.connectionOffset) < s.getEnd() {
		s.writeSegments(nil)
	}
}

var segmentBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writeSegments sends frames on the connection, after all bytes that only datagrams have carried.
func (s *Sender) writeSegments(frames []byte) bool {
	if !s.isStarted {
		return s.writeFrames(frames)
	}
	buffer := segmentBuffers.Get().(*[]byte)
	defer segmentBuffers.Put(buffer)
	for {
		start, part := max(s.base, s.connectionOffset), frames[:min(len(frames), maxSegmentSize)]
		pending := s.unacknowledged[start-s.base:]
		*buffer = protocol.AppendHeader((*buffer)[:0], protocol.TypeSegment, offsetSize+len(pending)+len(part))
		*buffer = append(append(binary.BigEndian.AppendUint64(*buffer, start), pending...), part...)
		s.connectionOffset, frames = s.getEnd()+uint64(len(part)), frames[len(part):]
		// Datagrams can repair a short segment long before TCP does, which would hold back all that follows.
		if len(s.unacknowledged)+len(part) <= maxRetainedSegmentSize {
			s.unacknowledged = append(s.unacknowledged, part...)
		} else {
			s.base, s.unacknowledged = s.connectionOffset, s.unacknowledged[:0]
		}
		if isWritten := s.writeFrames(*buffer); !isWritten || len(frames) == 0 {
			return isWritten
		}
	}
}

func (s *Sender) getEnd() uint64 { return s.base + uint64(len(s.unacknowledged)) }

// Delivery says how the loss of a message is repaired.
type Delivery uint8

const (
	// DeliveryDeferred leaves the repair to the next message.
	DeliveryDeferred Delivery = iota
	// DeliveryUrgent adds tail loss probes until the message is acknowledged.
	DeliveryUrgent
	// DeliveryReliable uses the connection, for this message and all unacknowledged ones.
	DeliveryReliable
	// DeliveryLast is DeliveryDeferred for a message that no other will follow soon. It stands in for the first tail loss probe.
	DeliveryLast
)

// Send sends message, or a tail loss probe if message is empty and one is due.
// It must be called again at nextCall, unless that is zero.
func (s *Sender) Send(now time.Time, message []byte, delivery Delivery, policy RepairPolicy, batch *Batch) (nextCall time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	timeout := pathTimeout
	if policy.IsCongested {
		timeout = congestedPathTimeout
	}
	if s.request.count >= minRequestCount && now.Sub(s.request.firstSent) >= timeout+2*s.roundTrip {
		s.deactivatePath(now, batch)
	}
	switch {
	case len(message) > 0 && (!s.IsActive() || delivery == DeliveryReliable || len(s.unacknowledged)+len(message) > maxUnacknowledgedSize):
		s.writeSegments(message)
		s.urgentEnd, s.lossProbeCount, s.lastSent = s.getEnd(), 0, now
	case len(message) > 0:
		s.sendMessage(now, message, delivery, policy, batch)
	case s.needsLossProbe() && now.Sub(s.lastSent) >= policy.TailLossProbeDelay:
		s.lossProbeCount++
		start := s.getRepeatOffset(s.getEnd())
		s.sendRange(now, start, s.getEnd(), !policy.IsRedundant || s.lossProbeCount > 1 || s.request.count > 0, batch)
		batch.addMessage(CauseTailLossProbe, s.getEnd()-start)
	}
	if !s.needsLossProbe() {
		return time.Time{}
	}
	return s.lastSent.Add(policy.TailLossProbeDelay)
}

func (s *Sender) needsLossProbe() bool {
	return s.IsActive() && (s.base < s.urgentEnd || s.request.count > 0)
}

func (s *Sender) sendMessage(now time.Time, message []byte, delivery Delivery, policy RepairPolicy, batch *Batch) {
	start := s.getEnd()
	s.unacknowledged, s.previousSent = append(s.unacknowledged, message...), s.lastSent
	interval := idleRequestInterval
	if delivery == DeliveryUrgent {
		s.urgentEnd, s.lossProbeCount = s.getEnd(), 0
	}
	if delivery == DeliveryUrgent || policy.SamplesHeartbeats {
		interval = policy.RequestInterval
	}
	if s.request.count > 0 || delivery == DeliveryLast && s.base < s.urgentEnd || len(s.unacknowledged) > maxUnacknowledgedSize/4 {
		interval = requestRetryInterval
	}
	repeatStart := start
	if policy.IsRedundant {
		// The datagrams of a long message have room for earlier bytes in the first one.
		repeatStart = min(start, s.getRepeatOffset(start+uint64((len(message)-1)%maxPayloadSize+1)))
		batch.ByCause[CauseRedundancy].Bytes += int(start - repeatStart)
	}
	s.sendRange(now, repeatStart, s.getEnd(), now.Sub(s.request.lastSent) >= interval, batch)
	copy(s.messageOffsets[:], s.messageOffsets[1:])
	s.messageOffsets[repeatedMessageCount-1] = start
}

// getRepeatOffset returns the start of the one datagram that ends at end.
func (s *Sender) getRepeatOffset(end uint64) uint64 {
	return max(s.base, s.messageOffsets[0], end-min(end, maxPayloadSize))
}

// sendRange sends the bytes from start to end, in at least one datagram.
func (s *Sender) sendRange(now time.Time, start, end uint64, requestsAcknowledgement bool, batch *Batch) {
	for ; end-start > maxPayloadSize; start += maxPayloadSize {
		s.appendDatagram(0, start, s.unacknowledged[start-s.base:][:maxPayloadSize], batch)
	}
	var flags byte
	if requestsAcknowledgement {
		flags = flagRequestsAcknowledgement
		s.request.count++
		if s.request.count == 1 {
			s.request.firstSent, s.request.offset = now, end
		}
		s.request.number, s.request.lastSent = s.sealer.lastNumber+1, now
	}
	s.appendDatagram(flags, start, s.unacknowledged[start-s.base:end-s.base], batch)
	s.lastSent = now
}

func (s *Sender) appendDatagram(flags byte, offset uint64, payload []byte, batch *Batch) {
	start := len(batch.buffer)
	buffer := binary.BigEndian.AppendUint64(append(s.sealer.appendHeader(batch.buffer), flags), offset)
	batch.buffer = s.sealer.sealPacket(append(buffer, payload...), start)
	batch.ByCause[CauseHeader].Bytes += len(batch.buffer) - start - len(payload)
	batch.Packets = append(batch.Packets, Packet{slices.Clip(batch.buffer[start:]), s.route, s})
}

func (s *Sender) deactivatePath(now time.Time, batch *Batch) {
	if now.Sub(s.lastFailure) > 2*maxHoldDown {
		s.holdDown = 0
	}
	s.isActive.Store(false)
	s.request, s.lastFailure, s.holdDown = request{}, now, min(max(2*s.holdDown, minHoldDown), maxHoldDown)
	s.writeSegments(nil)
	batch.FallbackCount++
}

// HandleDatagram processes packet, which it overwrites. It ignores one that is not the agent's.
func (s *Sender) HandleDatagram(now time.Time, packet []byte, source netip.AddrPort, batch *Batch) (feedback Feedback) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStarted || source.Addr().Unmap().WithZone("") != s.peerAddress {
		return feedback
	}
	previousNumber := s.opener.highestNumber
	body, _ := s.opener.openPacket(packet)
	received, isValid := parseAcknowledgement(body)
	if !isValid || s.opener.highestNumber == previousNumber ||
		max(received.offset, received.gapEnd) > s.getEnd() || received.highestNumber > s.sealer.lastNumber || received.lostCount > received.highestNumber {
		return feedback
	}
	if !s.IsActive() {
		s.validatePath(now, received, source, batch)
		return feedback
	}
	feedback.LostCount, feedback.LostAt = int(max(received.lostCount, s.lostCount)-s.lostCount), s.previousSent
	feedback.CoveredCount = max(int(max(received.highestNumber, s.highestNumber)-s.highestNumber), feedback.LostCount)
	s.highestNumber, s.lostCount = max(received.highestNumber, s.highestNumber), max(received.lostCount, s.lostCount)
	if s.request.number != 0 && received.highestNumber == s.request.number {
		s.roundTrip, s.request.number = now.Sub(s.request.lastSent), 0
		// Without the agent's own delay, a busy hypervisor does not look like a queue in the network.
		networkRoundTrip := s.roundTrip - time.Duration(min(received.readDelay, uint64(max(0, s.roundTrip))))
		feedback.RoundTrip = max(networkRoundTrip, time.Microsecond)
	}
	// An answer without progress leaves the request open, so a path that drops only large datagrams fails too.
	// An offset below base waits for the connection.
	if received.offset != s.base || received.offset >= s.request.offset {
		s.request.count = 0
	}
	s.discardAcknowledged(received.offset)
	// A report that precedes the last retransmission says nothing about its delivery.
	if received.offset == s.base && received.gapEnd > s.base && received.highestNumber >= s.repairNumber {
		s.sendRange(now, s.base, received.gapEnd, false, batch)
		s.repairNumber = s.sealer.lastNumber
		batch.addMessage(CauseRetransmission, received.gapEnd-s.base)
	}
	return feedback
}

func (s *Sender) discardAcknowledged(offset uint64) {
	if offset > s.base {
		s.unacknowledged, s.base = slices.Delete(s.unacknowledged, 0, int(offset-s.base)), offset
	}
}

// validatePath activates the path once the agent has acknowledged a datagram of MaxSize.
func (s *Sender) validatePath(now time.Time, received acknowledgement, source netip.AddrPort, batch *Batch) {
	switch {
	case s.probeNumber != 0 && received.highestNumber >= s.probeNumber && source == s.route.Remote:
		s.roundTrip, s.probeNumber, s.highestNumber, s.lostCount = now.Sub(s.request.lastSent), 0, received.highestNumber, received.lostCount
		s.discardAcknowledged(received.offset)
		s.isActive.Store(true)
	case now.Sub(s.lastFailure) < s.holdDown:
	default:
		if s.probeNumber == 0 || source != s.route.Remote {
			s.route, s.probeNumber = newRoute(s.localAddress, source), s.sealer.lastNumber+1
		}
		s.request.lastSent = now
		s.appendDatagram(flagPathProbe|flagRequestsAcknowledgement, 0, make([]byte, maxPayloadSize), batch)
		batch.addMessage(CausePathProbe, maxPayloadSize)
	}
}
