package simnet

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The buffers have the defaults of Linux. The send buffer grows to twice the congestion window.
const minSendBufferSize, receiveBufferSize = 64 << 10, 6 << 20

// conn is one end of a TCP connection, as its process sees it. tcp.go has the protocol.
type conn struct {
	network       *Network
	process       *Process
	remoteHost    *Host
	local, remote netip.AddrPort
	// peer is nil until the connection is established.
	peer             *conn
	readers, writers *waiter
	userTimeout      time.Duration
	keepAlive        net.KeepAliveConfig
	// isReleased is set once the process has closed the socket, which still sends what was written. err ends that too.
	isReleased bool
	err        error

	tcpSender
	tcpReceiver
}

func newConn(p *Process, port uint16, remote netip.AddrPort) *conn {
	n := p.host.network
	c := &conn{
		network: n, process: p, remoteHost: n.hosts[remote.Addr()], local: netip.AddrPortFrom(p.host.Address, port), remote: remote,
		readers: newWaiter(n), writers: newWaiter(n),
	}
	p.sockets[c] = true
	p.connectionCount++
	p.maxConnectionCount = max(p.maxConnectionCount, p.connectionCount)
	return c
}

func (c *conn) wrapError(operation string, waitErr error) error {
	err := cmp.Or(c.err, waitErr)
	if c.isReleased {
		err = net.ErrClosed
	}
	if err == nil {
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Read(buffer []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	err := c.readers.waitUntil(func() bool { return c.unread.Len() > 0 || c.hasReceivedFIN || c.isReleased || c.err != nil })
	switch {
	case err != nil || c.isReleased:
	case c.unread.Len() > 0:
		defer c.peer.transmit() // The window update is never lost.
		return c.unread.Read(buffer)
	case c.hasReceivedFIN:
		return 0, io.EOF
	}
	return 0, c.wrapError("read", err)
}

func (c *conn) Write(data []byte) (count int, err error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for count < len(data) {
		waitErr := c.writers.waitUntil(func() bool { return c.getFreeBufferSize() > 0 || c.isReleased || c.err != nil })
		if err := c.wrapError("write", waitErr); err != nil {
			return count, err
		}
		accepted := data[count:min(len(data), count+c.getFreeBufferSize())]
		c.unsent.Write(accepted)
		count += len(accepted)
		c.transmit()
	}
	return count, nil
}

func (c *conn) getFreeBufferSize() int {
	c.sendBufferSize = max(c.sendBufferSize, minSendBufferSize, 2*int(c.window)*segmentSize)
	return c.sendBufferSize - c.unsent.Len() - (c.sentBytes - c.acknowledgedBytes)
}

// SetNoDelay changes nothing. Like that of a net.TCPConn, it fails after Close.
func (c *conn) SetNoDelay(bool) error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if c.isReleased {
		return net.ErrClosed
	}
	return nil
}

func (c *conn) Close() error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if c.unread.Len() > 0 { // As in Linux.
		c.abort()
	}
	c.release()
	c.transmit()
	return nil
}

func (c *conn) release() {
	if !c.isReleased {
		c.isReleased = true
		c.process.connectionCount--
		delete(c.process.sockets, c)
		c.readers.Broadcast()
		c.writers.Broadcast()
	}
}

func (c *conn) abort() {
	c.fail(net.ErrClosed)
	c.sendReset()
	c.release()
}

// fail ends the connection without a packet.
func (c *conn) fail(err error) {
	c.err, c.unsent, c.outstanding = cmp.Or(c.err, err), bytes.Buffer{}, nil
	c.readers.Broadcast()
	c.writers.Broadcast()
}

func (c *conn) LocalAddr() net.Addr                       { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr                      { return net.TCPAddrFromAddrPort(c.remote) }
func (c *conn) SetReadDeadline(deadline time.Time) error  { return c.readers.setDeadline(deadline) }
func (c *conn) SetWriteDeadline(deadline time.Time) error { return c.writers.setDeadline(deadline) }
func (c *conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}
func (c *conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c}, nil }

// rawConn has no descriptor, so it runs no system call.
type rawConn struct{ conn *conn }

func (rawConn) Control(func(uintptr)) error    { return nil }
func (rawConn) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (rawConn) Write(func(uintptr) bool) error { return errors.ErrUnsupported }

// GetTCPInfo implements tcpinfo.Simulated.
func (r rawConn) GetTCPInfo() (*unix.TCPInfo, error) {
	const congestionStateRecovery = 3
	c := r.conn
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if c.isReleased {
		return nil, net.ErrClosed
	}
	info := &unix.TCPInfo{
		Snd_mss: segmentSize, Snd_cwnd: uint32(c.window), Unacked: uint32(len(c.outstanding)), Notsent_bytes: uint32(c.unsent.Len()),
		Rtt: uint32(c.smoothedRoundTrip.Microseconds()), Rttvar: uint32(c.roundTripVariance.Microseconds()), Min_rtt: uint32(c.minRoundTrip.Microseconds()),
		Data_segs_out: uint32(c.transmissionCount), Total_retrans: uint32(c.retransmissionCount), Backoff: uint8(c.timeoutCount),
		Bytes_sent: uint64(c.sentBytes + c.retransmittedBytes), Bytes_retrans: uint64(c.retransmittedBytes), Bytes_acked: uint64(c.acknowledgedBytes),
		Last_data_sent: uint32((c.network.getTime() - c.lastSentAt).Milliseconds()),
		Last_ack_recv:  uint32((c.network.getTime() - c.lastReceivedAt).Milliseconds()),
	}
	for _, s := range c.outstanding {
		if s.isAcknowledged {
			info.Sacked++
		} else if s.isLost {
			info.Lost++
		}
	}
	if c.acknowledgedBytes < c.recoveryEnd {
		info.Ca_state = congestionStateRecovery
	}
	return info, nil
}
