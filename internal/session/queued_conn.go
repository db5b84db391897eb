package session

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// queuedConn is a net.Conn whose Write never blocks: what the socket does not
// take at once is queued and written by a temporary goroutine. It lies below
// TLS, so that one goroutine can write to thousands of agents although some of
// them are blocked. Writers bound the queue by checking isCongested.
type queuedConn struct {
	net.Conn
	socket    syscall.RawConn // nil if the connection is not a socket.
	congested atomic.Bool

	mutex   sync.Mutex
	queue   []byte
	drained chan struct{} // Closed when the congestion ends.
}

func newQueuedConn(conn net.Conn) *queuedConn {
	queued := &queuedConn{Conn: conn}
	if source, isSocket := conn.(syscall.Conn); isSocket {
		queued.socket, _ = source.SyscallConn()
	}
	return queued
}

func (q *queuedConn) Write(data []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	writtenCount := 0
	if !q.congested.Load() && q.socket != nil {
		// After a write error, the queue's goroutine meets it again and closes the connection.
		if err := q.socket.Control(func(descriptor uintptr) { writtenCount, _ = syscall.Write(int(descriptor), data) }); err != nil {
			return 0, err
		}
	}
	if writtenCount == len(data) {
		return len(data), nil
	}
	q.queue = append(q.queue, data[max(0, writtenCount):]...)
	if !q.congested.Swap(true) {
		q.drained = make(chan struct{})
		go q.drainQueue()
	}
	return len(data), nil
}

func (q *queuedConn) drainQueue() {
	for {
		q.mutex.Lock()
		data := q.queue
		q.queue = nil
		if len(data) == 0 {
			q.congested.Store(false)
			close(q.drained)
			q.mutex.Unlock()
			return
		}
		q.mutex.Unlock()
		deadlineErr := q.SetWriteDeadline(time.Now().Add(agentTimeout))
		if _, err := q.Conn.Write(data); errors.Join(deadlineErr, err) != nil {
			q.Close()
		}
	}
}

func (q *queuedConn) isCongested() bool { return q.congested.Load() }

// NetConn returns the wrapped connection.
func (q *queuedConn) NetConn() net.Conn { return q.Conn }

// waitUntilDrained returns when the queue is empty or the connection has failed.
func (q *queuedConn) waitUntilDrained() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		<-drained
	}
}
