// Package connlimit bounds the open connections of a listener, and so its file
// descriptors. A full listener closes its oldest unprotected connection for a new
// one, so connections that are idle or unauthenticated lock no client out.
package connlimit

import (
	"container/list"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// Limits are the bounds of one Listener. Each count is at least 1.
type Limits struct {
	MaxConnections int
	// MaxUnprotected bounds the memory that clients without a certificate can occupy.
	MaxUnprotected int
	// MaxProtectedPerIdentity keeps one identity from filling the listener.
	MaxProtectedPerIdentity int
	// AcceptLimiter, if set, paces Accept, and so the TLS handshakes that any client can cause.
	AcceptLimiter *rate.Limiter
	// ReportFull, if set, is called for each connection that is closed because of MaxConnections.
	ReportFull func()
}

// Listener is a TCP listener with Limits.
type Listener struct {
	net.Listener
	limits       Limits
	droppedCount atomic.Uint64

	mutex       sync.Mutex
	open        map[*conn]struct{}
	isSuspended bool
	// unprotected holds each *conn that may be evicted, oldest first.
	unprotected     list.List
	protectedCounts map[string]int
}

// socket is a *net.TCPConn, or a simulated one.
type socket interface {
	net.Conn
	syscall.Conn
}

// NewListener applies limits to inner, whose connections must implement syscall.Conn.
func NewListener(inner net.Listener, limits Limits) *Listener {
	return &Listener{Listener: inner, limits: limits, open: map[*conn]struct{}{}, protectedCounts: map[string]int{}}
}

// GetDroppedCount returns the number of connections that were closed because of the limits, or on arrival while l was suspended.
func (l *Listener) GetDroppedCount() uint64 { return l.droppedCount.Load() }

// SetSuspended closes all connections if isSuspended, and then each new one until it is called with false.
func (l *Listener) SetSuspended(isSuspended bool) {
	l.mutex.Lock()
	l.isSuspended = isSuspended
	open := slices.Collect(maps.Keys(l.open))
	l.mutex.Unlock()
	if isSuspended {
		for _, connection := range open {
			_ = connection.Close() // Its server may have closed it meanwhile.
		}
	}
}

// Accept returns an unprotected connection. While all connections of a full
// listener are protected, it closes the new ones.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		if limiter := l.limits.AcceptLimiter; limiter != nil {
			time.Sleep(limiter.Reserve().Delay())
		}
		inner, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		accepted := &conn{socket: inner.(socket), listener: l}
		dropped, isFull := l.addConnection(accepted)
		if isFull && l.limits.ReportFull != nil {
			l.limits.ReportFull()
		}
		if dropped != nil {
			l.droppedCount.Add(1)
			_ = dropped.Close() // Its server may have closed it meanwhile.
		}
		if dropped != accepted {
			return accepted, nil
		}
	}
}

// addConnection returns the connection that must be closed to stay within the limits, or nil.
func (l *Listener) addConnection(added *conn) (dropped *conn, isFull bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	added.element = l.unprotected.PushBack(added)
	l.open[added] = struct{}{}
	if l.isSuspended {
		return added, false
	}
	if isFull = len(l.open) > l.limits.MaxConnections; isFull || l.unprotected.Len() > l.limits.MaxUnprotected {
		return l.unprotected.Front().Value.(*conn), isFull
	}
	return nil, false
}

// conn keeps the SyscallConn method of its socket.
type conn struct {
	socket
	listener *Listener

	// Listener.mutex guards the following fields. element is nil if the connection is protected or closed.
	element  *list.Element
	identity string
	isClosed bool
}

func (c *conn) Close() error {
	err := c.socket.Close()
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !c.isClosed {
		c.unprotect()
		l.unprotected.Remove(c.element)
		c.element, c.isClosed = nil, true
		delete(l.open, c)
	}
	return err
}

// unprotect requires Listener.mutex.
func (c *conn) unprotect() {
	if l := c.listener; c.element == nil && !c.isClosed {
		l.protectedCounts[c.identity]--
		if l.protectedCounts[c.identity] == 0 {
			delete(l.protectedCounts, c.identity)
		}
		c.element = l.unprotected.PushBack(c)
	}
}

// Protect exempts connection from eviction, unless identity has its limit of protected connections.
// connection may wrap the accepted one through NetConn methods. One of another listener is ignored.
func Protect(connection net.Conn, identity string) {
	updateConnection(connection, func(c *conn) {
		if l := c.listener; c.element != nil && l.protectedCounts[identity] < l.limits.MaxProtectedPerIdentity {
			l.unprotected.Remove(c.element)
			c.element, c.identity = nil, identity
			l.protectedCounts[identity]++
		}
	})
}

// Unprotect undoes Protect, and makes connection the last to be evicted.
func Unprotect(connection net.Conn) { updateConnection(connection, (*conn).unprotect) }

func updateConnection(connection net.Conn, update func(*conn)) {
	switch typed := connection.(type) {
	case *conn:
		typed.listener.mutex.Lock()
		defer typed.listener.mutex.Unlock()
		update(typed)
	case interface{ NetConn() net.Conn }:
		updateConnection(typed.NetConn(), update)
	}
}
