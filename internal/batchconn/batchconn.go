// Package batchconn merges the small writes of a busy connection.
//
// net/http flushes every HTTP/2 frame, so one API call costs four system calls
// and four packets. At 20,000 calls per second, that saturates a network
// interface's queue before it saturates a core. See journal/scaling.md.
package batchconn

import (
	"net"
	"sync"
	"time"
)

const (
	// flushDelay is the longest time for which a write is held.
	flushDelay = time.Millisecond
	// Writes are held while more than busyWriteCount arrive per rateWindow. At
	// a lower rate, too few of them would share a packet to justify flushDelay.
	rateWindow     = 20 * time.Millisecond
	busyWriteCount = 40
	// maxHeldBytes is the size at which held writes are flushed at once.
	maxHeldBytes = 8 << 10
	// closeTimeout bounds the flush in Close.
	closeTimeout = 100 * time.Millisecond
)

type conn struct {
	net.Conn

	mutex sync.Mutex
	held  []byte
	timer *time.Timer
	// err is the error of a failed write. It fails all later ones.
	err                            error
	windowStart                    time.Time
	writeCount, previousWriteCount int
}

// wrapConnection returns a connection that writes through to inner unless it is busy.
// The error of a held write is returned by the next one.
func wrapConnection(inner net.Conn) net.Conn {
	c := &conn{Conn: inner}
	c.timer = time.AfterFunc(flushDelay, c.flush)
	return c
}

func (c *conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil && c.countWrite() > busyWriteCount && len(c.held)+len(data) < maxHeldBytes {
		if len(c.held) == 0 {
			c.timer.Reset(flushDelay)
		}
		c.held = append(c.held, data...)
		return len(data), nil
	}
	if c.writeHeld(); c.err != nil {
		return 0, c.err
	}
	return c.Conn.Write(data)
}

// NetConn returns the wrapped connection.
func (c *conn) NetConn() net.Conn { return c.Conn }

// countWrite returns the number of writes in the current or the previous window, whichever is higher.
func (c *conn) countWrite() int {
	if age := time.Since(c.windowStart); age >= rateWindow {
		c.windowStart, c.previousWriteCount, c.writeCount = time.Now(), c.writeCount, 0
		if age >= 2*rateWindow {
			c.previousWriteCount = 0
		}
	}
	c.writeCount++
	return max(c.writeCount, c.previousWriteCount)
}

// writeHeld requires mutex.
func (c *conn) writeHeld() {
	if len(c.held) > 0 {
		_, c.err = c.Conn.Write(c.held)
		c.held = c.held[:0]
	}
}

func (c *conn) flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeHeld()
}

// Close flushes the held writes, for at most closeTimeout.
func (c *conn) Close() error {
	timeout := time.AfterFunc(closeTimeout, func() { _ = c.Conn.Close() }) // The second Close below reports it.
	defer timeout.Stop()
	// crypto/tls sets an expired deadline before it closes a connection.
	if c.SetWriteDeadline(time.Time{}) == nil {
		c.flush()
	}
	return c.Conn.Close()
}

type listener struct{ net.Listener }

// WrapListener applies wrapConnection to each connection that inner accepts.
func WrapListener(inner net.Listener) net.Listener { return listener{inner} }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return wrapConnection(accepted), nil
}
