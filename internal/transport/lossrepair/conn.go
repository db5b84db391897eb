// Package lossrepair makes TCP repair a lost segment in about one round trip.
//
// The kernel retransmits as soon as a later segment is selectively acknowledged.
// The last segment of a burst has no later one, and waits for a timeout of 200 ms.
// A Conn therefore sends a tail loss probe if a write stays unacknowledged.
//
// A tail loss probe adds nothing to the stream. Every encrypted record of TLS 1.3 starts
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
	// MinTailLossProbeDelay is the least delay of a tail loss probe for a write that something waits for.
	MinTailLossProbeDelay = 2 * time.Millisecond
	// lossFreeTailLossProbeDelay outlasts most of a failover, in which every write would otherwise get a probe.
	lossFreeTailLossProbeDelay = 20 * time.Millisecond
	// delayedAcknowledgementTimeout is above the 40 ms for which Linux holds an acknowledgement.
	delayedAcknowledgementTimeout = 50 * time.Millisecond
	// minStallDuration is two ticks of Debian's kernel.
	minStallDuration = 8 * time.Millisecond
	// minRetransmissionTimeout replaces the kernel's 200 ms on Linux 6.15 and later.
	minRetransmissionTimeout = 20 * time.Millisecond

	recordPrefix     = "\x17\x03\x03"
	recordHeaderSize = len(recordPrefix) + 2
)

// GetTailLossProbeDelay returns the argument of ScheduleTailLossProbe for a peer that delays its acknowledgements.
// Such a peer receives a probe without a loss too, so that is early only if isLossExpected. See journal/cheaper-takeover.md.
func GetTailLossProbeDelay(isLossExpected bool) time.Duration {
	if isLossExpected {
		return MinTailLossProbeDelay
	}
	return lossFreeTailLossProbeDelay
}

var errUnexpectedRecord = errors.New("write does not start with the header of an encrypted TLS 1.3 record")

// socketState is the kernel's view of the sending side of a connection.
type socketState struct {
	hasUnacknowledged bool
	// hasUnsent is set if written bytes still wait for a window. They serve as a tail loss probe.
	hasUnsent bool
	// hasLoss is set while the kernel repairs or suspects a loss.
	hasLoss bool
	// freeWindow is the number of segments that the congestion window admits now.
	freeWindow int
	// sendAge is the time since the last transmission of data, in whole kernel ticks.
	sendAge time.Duration
	// minRoundTrip excludes delayed acknowledgements, unlike the smoothed round-trip time.
	minRoundTrip time.Duration
}

// Conn lies between a tls.Conn of version 1.3 and its socket. It sends no tail loss probe
// until EnableRepair or ScheduleTailLossProbe is called.
type Conn struct {
	net.Conn
	socket    syscall.RawConn // nil if the connection is not a socket.
	isEnabled atomic.Bool

	mutex sync.Mutex
	// canProbe is set if the last write ended with a complete encrypted record.
	canProbe bool
	// sentPrefixSize is the number of bytes of the next record that tail loss probes have sent.
	sentPrefixSize int
	lastWrite      time.Time
	// minDelay is 0 unless a tail loss probe is scheduled. timer then fires at timerDeadline.
	minDelay      time.Duration
	timer         *time.Timer
	timerDeadline time.Time
}

// Wrap returns a Conn that writes to inner, which is a socket or wraps one through NetConn methods.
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
// It also acknowledges each read at once, so that the peer sends tail loss probes only after a loss.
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

// ScheduleTailLossProbe protects what has been written so far. The tail loss probe is sent once
// the last write is older than minDelay plus a round trip, unless all is acknowledged.
// A peer that delays its acknowledgements receives it without a loss too.
func (c *Conn) ScheduleTailLossProbe(minDelay time.Duration) {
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
	now, offset := time.Now(), c.sentPrefixSize
	count, err := c.Conn.Write(records[offset:])
	c.sentPrefixSize, c.lastWrite, c.canProbe = 0, now, err == nil && endsWithEncryptedRecord(records)
	if c.isEnabled.Load() {
		c.schedule(MinTailLossProbeDelay)
	}
	return offset + count, err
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
	if c.socket == nil || !c.canProbe {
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
	c.timerDeadline = deadline
	if c.timer == nil {
		c.timer = time.AfterFunc(time.Until(deadline), c.handleTimer)
	} else {
		c.timer.Reset(time.Until(deadline))
	}
}

func (c *Conn) handleTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := getSocketState(c.socket)
	if c.minDelay == 0 || !c.canProbe || !state.hasUnacknowledged || c.sentPrefixSize == len(recordPrefix) {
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
	case c.sentPrefixSize == 0 || state.hasLoss || age > delayedAcknowledgementTimeout+delay:
		c.sendTailLossProbe()
	}
	c.setTimer(now.Add(age)) // The intervals double.
}

// sendTailLossProbe requires mutex. The next Write reports a broken connection.
func (c *Conn) sendTailLossProbe() {
	count, err := c.Conn.Write([]byte{recordPrefix[c.sentPrefixSize]})
	c.sentPrefixSize, c.canProbe = c.sentPrefixSize+count, err == nil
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
