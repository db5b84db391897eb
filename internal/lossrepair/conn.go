// Package lossrepair makes TCP repair a lost segment in about one round trip.
//
// The kernel retransmits as soon as a later segment is selectively acknowledged.
// The last segment of a burst has no later one, and waits for a timeout of 200 ms.
// A Conn therefore sends a follow-up if a write stays unacknowledged.
//
// A follow-up adds nothing to the stream. Every encrypted record of TLS 1.3 starts
// with the same three bytes (RFC 8446, section 5.2), so a Conn sends those of the
// next record early, and omits them from the next write. Any peer accepts that.
// See journal/tcp-loss-repair.md.
package lossrepair

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// PromptDelay is the least delay of a follow-up for a write that something waits for.
	PromptDelay = 2 * time.Millisecond
	// delayedAcknowledgementTimeout is above the 40 ms for which Linux holds an acknowledgement.
	delayedAcknowledgementTimeout = 50 * time.Millisecond
	// minStallDuration is two ticks of Debian's kernel.
	minStallDuration = 8 * time.Millisecond
	// minRetransmissionTimeout replaces the kernel's 200 ms on Linux 6.15 and later.
	minRetransmissionTimeout = 20 * time.Millisecond

	recordPrefix     = "\x17\x03\x03"
	recordHeaderSize = len(recordPrefix) + 2
)

var errUnexpectedRecord = errors.New("write does not start with the header of an encrypted TLS 1.3 record")

// socketState is the kernel's view of the sending side of a connection.
type socketState struct {
	hasUnacknowledged bool
	// hasUnsent is set if written bytes still wait for a window. They serve as a follow-up.
	hasUnsent bool
	// hasLoss is set while the kernel repairs or suspects a loss.
	hasLoss bool
	// freeWindow is the number of segments that the congestion window admits now.
	freeWindow  int
	segmentSize int
	// sendAge is the time since the last transmission of data, in whole kernel ticks.
	sendAge time.Duration
	// minRoundTrip excludes delayed acknowledgements, unlike the smoothed round-trip time.
	minRoundTrip time.Duration
}

// Queue is implemented by a wrapped connection that queues what its socket does not take.
type Queue interface {
	// HasQueuedBytes may change to true only during a Write.
	HasQueuedBytes() bool
}

// Conn lies between a tls.Conn of version 1.3 and its socket. It sends no follow-up
// until EnableRepair or ScheduleFollowUp is called.
type Conn struct {
	net.Conn
	socket    syscall.RawConn // nil if the connection is not a socket.
	isEnabled atomic.Bool

	mutex sync.Mutex
	// canFollowUp is set if the last write ended with a complete encrypted record.
	canFollowUp bool
	// sentPrefixSize is the number of bytes of the next record that follow-ups have sent.
	sentPrefixSize int
	lastWrite      time.Time
	// minDelay is 0 unless a follow-up is scheduled. timer then fires at timerDeadline.
	minDelay      time.Duration
	timer         *time.Timer
	timerDeadline time.Time
}

// Wrap returns a Conn that writes to inner, which is a socket or wraps one through NetConn
// methods. If inner defers writes, it must be a Queue.
func Wrap(inner net.Conn) *Conn {
	c := &Conn{Conn: inner}
	if source, isFound := find[syscall.Conn](inner); isFound {
		c.socket, _ = source.SyscallConn() // It fails only on a closed connection.
	}
	return c
}

// Find returns the Conn that connection wraps through NetConn methods, or nil.
func Find(connection net.Conn) *Conn {
	found, _ := find[*Conn](connection)
	return found
}

func find[Target any](connection net.Conn) (Target, bool) {
	target, isFound := connection.(Target)
	if wrapper, isWrapper := connection.(interface{ NetConn() net.Conn }); isWrapper && !isFound {
		return find[Target](wrapper.NetConn())
	}
	return target, isFound
}

// NetConn returns the wrapped connection.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// GetSocket returns nil if the wrapped connection is not a socket.
func (c *Conn) GetSocket() syscall.RawConn { return c.socket }

// EnableRepair protects every later write, for one more system call per read and write.
// It also acknowledges each read at once, so that the peer sends follow-ups only after a loss.
func (c *Conn) EnableRepair() {
	if !c.isEnabled.Swap(true) {
		c.LowerRetransmissionTimeout()
	}
}

// LowerRetransmissionTimeout suits a connection whose peer acknowledges at once. It returns false before Linux 6.15.
func (c *Conn) LowerRetransmissionTimeout() (isLowered bool) {
	return c.socket != nil && setMinRetransmissionTimeout(c.socket, minRetransmissionTimeout)
}

// SendAcknowledgement ends the kernel's delay of an acknowledgement. Losses leave the
// peer a congestion window of two or three segments, which that delay would close for 40 ms.
func (c *Conn) SendAcknowledgement() {
	if c.socket != nil {
		sendAcknowledgement(c.socket)
	}
}

// ScheduleFollowUp protects what has been written so far. The follow-up is sent once
// the last write is older than minDelay plus a round trip, unless all is acknowledged.
// A peer that delays its acknowledgements receives it without a loss too.
func (c *Conn) ScheduleFollowUp(minDelay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.schedule(minDelay)
}

// IsStalled reports whether a loss or an overdue acknowledgement holds back written bytes.
// After a second loss, that lasts until the kernel's timeout, and only another connection is faster.
func (c *Conn) IsStalled() bool {
	if c.socket == nil {
		return false
	}
	state := getSocketState(c.socket)
	return state.hasUnsent && (state.hasLoss || state.freeWindow <= 0 && state.sendAge >= minStallDuration+2*state.minRoundTrip)
}

func (c *Conn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 && c.isEnabled.Load() {
		c.SendAcknowledgement()
	}
	return count, err
}

// Write takes whole TLS records, as crypto/tls writes them.
func (c *Conn) Write(records []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !bytes.HasPrefix(records, []byte(recordPrefix[:c.sentPrefixSize])) {
		return 0, errUnexpectedRecord
	}
	now, offset, isEnabled := time.Now(), c.sentPrefixSize, c.isEnabled.Load()
	if isEnabled && c.shouldSplit(now, len(records)-offset) {
		offset += holdSegment(c.socket, records[offset:offset+1])
	}
	count, err := c.Conn.Write(records[offset:])
	c.sentPrefixSize, c.lastWrite, c.canFollowUp = 0, now, err == nil && endsWithEncryptedRecord(records)
	if isEnabled {
		c.schedule(PromptDelay)
	}
	return offset + count, err
}

// shouldSplit reports whether a write of size bytes may reveal a loss, and so should be two segments.
// In recovery, the kernel sends one segment for each that is acknowledged. With only one, it could
// send nothing after the retransmission, and a loss of that would wait for the timeout.
func (c *Conn) shouldSplit(now time.Time, size int) bool {
	if c.minDelay == 0 { // There is no socket, or the timer has seen everything acknowledged.
		return false
	}
	state := c.getState()
	return state.hasUnacknowledged && !state.hasUnsent && !state.hasLoss && state.freeWindow >= 2 &&
		size > 1 && size <= state.segmentSize && now.Sub(c.lastWrite) > state.minRoundTrip/2
}

// getState counts queued bytes as unsent, so that holdSegment never overtakes them.
func (c *Conn) getState() socketState {
	if queue, isQueue := c.Conn.(Queue); isQueue && queue.HasQueuedBytes() {
		return socketState{hasUnacknowledged: true, hasUnsent: true}
	}
	return getSocketState(c.socket)
}

func endsWithEncryptedRecord(records []byte) bool {
	for len(records) >= recordHeaderSize {
		size := recordHeaderSize + int(binary.BigEndian.Uint16(records[len(recordPrefix):]))
		if size >= len(records) {
			return size == len(records) && bytes.HasPrefix(records, []byte(recordPrefix))
		}
		records = records[size:]
	}
	return false
}

// schedule requires mutex. It leaves an earlier timer alone, so that a busy connection rarely resets it.
func (c *Conn) schedule(minDelay time.Duration) {
	if c.socket == nil || !c.canFollowUp {
		return
	}
	deadline := c.lastWrite.Add(minDelay)
	if c.minDelay == 0 || deadline.Before(c.timerDeadline) {
		c.setTimer(deadline)
	}
	if c.minDelay == 0 || minDelay < c.minDelay {
		c.minDelay = minDelay
	}
}

func (c *Conn) setTimer(deadline time.Time) {
	if c.timerDeadline = deadline; c.timer == nil {
		c.timer = time.AfterFunc(time.Until(deadline), c.handleTimer)
	} else {
		c.timer.Reset(time.Until(deadline))
	}
}

func (c *Conn) handleTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.getState()
	if c.minDelay == 0 || !c.canFollowUp || !state.hasUnacknowledged || c.sentPrefixSize == len(recordPrefix) {
		c.minDelay = 0
		return
	}
	now := time.Now()
	age, delay := now.Sub(c.lastWrite), c.minDelay+state.minRoundTrip*5/4
	switch {
	case age < delay:
		c.setTimer(c.lastWrite.Add(delay))
		return
	case state.hasUnsent:
	case c.sentPrefixSize == 0 && state.freeWindow >= 2:
		// Two segments, for the reason given at shouldSplit.
		c.sentPrefixSize = holdSegment(c.socket, []byte(recordPrefix[:1]))
		c.sendFollowUp()
	case c.sentPrefixSize == 0 || state.hasLoss || age > delayedAcknowledgementTimeout+delay:
		c.sendFollowUp()
	}
	c.setTimer(now.Add(age)) // The intervals double.
}

// sendFollowUp requires mutex. The next Write reports a broken connection.
func (c *Conn) sendFollowUp() {
	count, err := c.Conn.Write([]byte{recordPrefix[c.sentPrefixSize]})
	c.sentPrefixSize, c.canFollowUp = c.sentPrefixSize+count, err == nil
}

type listener struct{ net.Listener }

// WrapListener applies Wrap to each connection that inner accepts.
func WrapListener(inner net.Listener) net.Listener { return listener{inner} }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(accepted), nil
}
