package simnet

import (
	"bytes"
	"math"
	"syscall"
	"time"
)

// TCP as in Linux, reduced to what decides how connections share a queue: slow start,
// additive increase, selective acknowledgements, a tail loss probe, and a timeout with backoff.
const (
	segmentSize        = 1448
	initialWindow      = 10
	windowDecrease     = 0.7
	minTimeout         = 200 * time.Millisecond
	maxTimeout         = 120 * time.Second
	minProbeDelay      = 2 * time.Millisecond
	maxOrphanedRetries = 8
)

// segment is shared by both ends.
type segment struct {
	data  []byte
	isFIN bool
	// sentAs is the sender's transmissionCount at the segment's latest transmission.
	sentAs                 int
	isAcknowledged, isLost bool
	// receivedAs is the receiver's arrivalCount at the segment's first arrival, or 0.
	// An acknowledgement carries that count, and so stands for all SACK blocks.
	receivedAs int
	next       *segment
}

type tcpSender struct {
	unsent         bytes.Buffer
	sendBufferSize int
	// outstanding starts at the first unacknowledged segment. lastSegment is the last that was ever sent.
	outstanding                []*segment
	lastSegment                *segment
	inFlightCount, lostCount   int
	window, slowStartThreshold float64
	// The window shrinks at most once until recoveryEnd bytes are acknowledged.
	sentBytes, retransmittedBytes, acknowledgedBytes, recoveryEnd int
	transmissionCount, retransmissionCount, timeoutCount          int
	hasProbed                                                     bool
	smoothedRoundTrip, roundTripVariance, minRoundTrip            time.Duration
	lastSentAt, lastProgressAt                                    time.Duration
	retransmission                                                alarm
}

type tcpReceiver struct {
	unread bytes.Buffer
	// lastDelivered is the last segment in order.
	lastDelivered  *segment
	arrivalCount   int
	hasReceivedFIN bool
	lastReceivedAt time.Duration
}

func (c *conn) establish(peer *conn, roundTrip time.Duration) {
	c.peer, c.window, c.slowStartThreshold = peer, initialWindow, math.Inf(1)
	c.smoothedRoundTrip, c.roundTripVariance, c.minRoundTrip = roundTrip, roundTrip/2, roundTrip
	c.lastSegment, c.lastReceivedAt = &segment{}, c.network.getTime()
	peer.lastDelivered = c.lastSegment
	c.retransmission = alarm{network: c.network, run: c.handleTimeout}
	if c.keepAlive.Enable {
		c.runKeepAlive()
	}
	c.writers.Broadcast()
}

func (c *conn) sendPacket(payloadSize int, deliver func()) {
	c.process.host.sentBytes[Service{Port: min(c.local.Port(), c.remote.Port())}] += int64(tcpHeaderSize + payloadSize)
	c.process.host.sendPacket(c.remoteHost, tcpHeaderSize+payloadSize, deliver)
}

func (c *conn) sendReset() {
	if c.peer != nil {
		c.sendPacket(0, func() { c.peer.fail(syscall.ECONNRESET) })
	}
}

func (c *conn) runKeepAlive() {
	silence := c.network.getTime() - c.lastReceivedAt
	switch {
	case c.err != nil || c.isReleased:
		return
	case silence >= c.keepAlive.Idle+time.Duration(c.keepAlive.Count)*c.keepAlive.Interval:
		c.fail(syscall.ETIMEDOUT)
	case silence >= c.keepAlive.Idle && len(c.outstanding) == 0:
		c.sendPacket(0, func() { c.peer.receiveSegment(&segment{}, 0, 0) })
	}
	c.network.schedule(c.network.getTime()+c.keepAlive.Interval, c.runKeepAlive)
}

// transmit sends what the windows admit, lost segments first.
func (c *conn) transmit() {
	if c.err != nil {
		return
	}
	for _, s := range c.outstanding {
		if c.lostCount == 0 || c.inFlightCount >= int(c.window) {
			break
		}
		if s.isLost {
			s.isLost, c.lostCount, c.inFlightCount = false, c.lostCount-1, c.inFlightCount+1
			c.sendSegment(s)
		}
	}
	for c.inFlightCount < int(c.window) && c.peer.unread.Len() < receiveBufferSize && (c.unsent.Len() > 0 || c.isReleased && !c.lastSegment.isFIN) {
		s := &segment{data: bytes.Clone(c.unsent.Next(segmentSize))}
		s.isFIN = len(s.data) == 0
		if len(c.outstanding) == 0 {
			c.lastProgressAt = c.network.getTime()
		}
		c.lastSegment.next = s
		c.outstanding, c.lastSegment, c.sentBytes, c.inFlightCount = append(c.outstanding, s), s, c.sentBytes+len(s.data), c.inFlightCount+1
		c.sendSegment(s)
		if c.timeoutCount == 0 {
			c.armRetransmission()
		}
	}
}

func (c *conn) sendSegment(s *segment) {
	if s.sentAs != 0 {
		c.retransmissionCount, c.retransmittedBytes = c.retransmissionCount+1, c.retransmittedBytes+len(s.data)
	}
	c.transmissionCount++
	sentAs, sentAt := c.transmissionCount, c.network.getTime()
	s.sentAs, c.lastSentAt = sentAs, sentAt
	c.sendPacket(len(s.data), func() { c.peer.receiveSegment(s, sentAs, sentAt) })
}

// receiveSegment echoes sentAs and sentAt in its acknowledgement. They are 0 for a keepalive.
func (c *conn) receiveSegment(s *segment, sentAs int, sentAt time.Duration) {
	if c.isReleased && len(s.data) > 0 {
		c.fail(syscall.ECONNRESET)
	}
	if c.err != nil {
		c.sendReset()
		return
	}
	c.arrivalCount, c.lastReceivedAt = c.arrivalCount+1, c.network.getTime()
	if s.receivedAs == 0 {
		s.receivedAs = c.arrivalCount
	}
	for next := c.lastDelivered.next; next != nil && next.receivedAs != 0; next = next.next {
		c.unread.Write(next.data)
		c.lastDelivered, c.hasReceivedFIN = next, next.isFIN
		c.readers.Broadcast()
	}
	arrivalCount := c.arrivalCount
	c.sendPacket(0, func() { c.peer.receiveAcknowledgement(arrivalCount, sentAs, sentAt) })
}

func (c *conn) receiveAcknowledgement(arrivalCount, sentAs int, sentAt time.Duration) {
	now := c.network.getTime()
	c.lastReceivedAt = now
	if c.err != nil || sentAs == 0 {
		return
	}
	roundTrip := now - sentAt
	c.roundTripVariance += ((c.smoothedRoundTrip - roundTrip).Abs() - c.roundTripVariance) / 4
	c.smoothedRoundTrip += (roundTrip - c.smoothedRoundTrip) / 8
	c.minRoundTrip = min(c.minRoundTrip, roundTrip)
	isWindowLimited := 2*c.inFlightCount >= int(c.window)
	for _, s := range c.outstanding {
		switch {
		case s.isAcknowledged:
		case s.receivedAs != 0 && s.receivedAs <= arrivalCount:
			c.markAcknowledged(s, isWindowLimited)
		case s.sentAs < sentAs && !s.isLost: // No path reorders, so a later transmission proves the loss.
			c.markLost(s)
		}
	}
	for len(c.outstanding) > 0 && c.outstanding[0].isAcknowledged {
		c.acknowledgedBytes += len(c.outstanding[0].data)
		c.outstanding, c.lastProgressAt, c.timeoutCount, c.hasProbed = c.outstanding[1:], now, 0, false
		c.writers.Broadcast()
	}
	c.transmit()
	c.armRetransmission()
}

func (c *conn) markAcknowledged(s *segment, isWindowLimited bool) {
	if s.isLost {
		c.lostCount--
	} else {
		c.inFlightCount--
	}
	s.isAcknowledged, s.isLost = true, false
	switch {
	case !isWindowLimited:
	case c.window < c.slowStartThreshold:
		c.window++
	case c.acknowledgedBytes >= c.recoveryEnd:
		c.window += 1 / c.window
	}
}

func (c *conn) markLost(s *segment) {
	s.isLost, c.lostCount, c.inFlightCount = true, c.lostCount+1, c.inFlightCount-1
	if c.acknowledgedBytes >= c.recoveryEnd {
		c.slowStartThreshold = max(2, c.window*windowDecrease)
		c.window, c.recoveryEnd = c.slowStartThreshold, c.sentBytes
	}
}

// canProbe is false for a single segment, whose acknowledgement Linux expects to be delayed.
func (c *conn) canProbe() bool {
	return !c.hasProbed && c.inFlightCount > 1 && c.acknowledgedBytes >= c.recoveryEnd
}

func (c *conn) armRetransmission() {
	if len(c.outstanding) == 0 {
		c.retransmission.set(0)
		return
	}
	delay := min(maxTimeout, (c.smoothedRoundTrip+max(minTimeout, 4*c.roundTripVariance))<<min(c.timeoutCount, 10))
	if c.canProbe() {
		delay = 2*c.smoothedRoundTrip + minProbeDelay
	}
	deadline := c.network.getTime() + delay
	if c.userTimeout > 0 {
		deadline = min(deadline, c.lastProgressAt+c.userTimeout)
	}
	c.retransmission.set(deadline)
}

func (c *conn) handleTimeout() {
	switch {
	case c.err != nil:
		return
	case c.userTimeout > 0 && c.network.getTime()-c.lastProgressAt >= c.userTimeout, c.isReleased && c.timeoutCount >= maxOrphanedRetries:
		c.fail(syscall.ETIMEDOUT)
	case c.canProbe():
		c.hasProbed = true
		c.sendSegment(c.outstanding[len(c.outstanding)-1])
	default:
		for _, s := range c.outstanding {
			if !s.isAcknowledged && !s.isLost {
				c.markLost(s)
			}
		}
		c.window, c.timeoutCount = 1, c.timeoutCount+1
		c.transmit()
	}
	c.armRetransmission()
}
