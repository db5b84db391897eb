package simnet

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	acceptBacklog      = 4096
	firstSYNRetryDelay = time.Second
)

// Process owns sockets on a host.
type Process struct {
	host     *Host
	sockets  map[interface{ abort() }]bool
	isKilled bool
	// connectionCount includes the dials in progress.
	connectionCount, maxConnectionCount int
}

// StartProcess returns a process without sockets.
func (h *Host) StartProcess() *Process {
	return &Process{host: h, sockets: map[interface{ abort() }]bool{}}
}

// Kill resets the process's connections, closes its other sockets, and makes new ones fail.
func (p *Process) Kill() {
	p.host.network.mutex.Lock()
	defer p.host.network.mutex.Unlock()
	p.isKilled = true
	for socket := range p.sockets {
		socket.abort()
	}
}

// GetMaxConnectionCount returns the largest number of TCP sockets that the process has had open at once.
func (p *Process) GetMaxConnectionCount() int {
	p.host.network.mutex.Lock()
	defer p.host.network.mutex.Unlock()
	return p.maxConnectionCount
}

// waiter blocks the readers, or the writers, of a socket. Unlike a mutex, it lets virtual time pass.
type waiter struct {
	sync.Cond
	deadline time.Time
	alarm    alarm
}

func newWaiter(n *Network) *waiter {
	w := &waiter{}
	w.L, w.alarm = &n.mutex, alarm{network: n, run: w.Broadcast}
	return w
}

func (w *waiter) setDeadline(deadline time.Time) error {
	w.L.Lock()
	defer w.L.Unlock()
	w.deadline = deadline
	w.Broadcast()
	return nil
}

// waitUntil requires the network's mutex.
func (w *waiter) waitUntil(isReady func() bool) error {
	for ; ; w.Wait() {
		switch {
		case !w.deadline.IsZero() && !time.Now().Before(w.deadline):
			return os.ErrDeadlineExceeded
		case isReady():
			return nil
		case !w.deadline.IsZero():
			w.alarm.set(w.deadline.Sub(w.alarm.network.startedAt))
		}
	}
}

type listener struct {
	process   *Process
	address   netip.AddrPort
	backlog   []*conn
	acceptors *waiter
	isClosed  bool
}

// Listen has the signature of net.Listen. Of address, it uses only the port, where 0 selects a free one.
func (p *Process) Listen(_, address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n := p.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	port := parsed.Port()
	if port == 0 {
		port = p.host.allocatePort()
	}
	if p.isKilled || p.host.listeners[port] != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.EADDRINUSE)
	}
	l := &listener{process: p, address: netip.AddrPortFrom(p.host.Address, port), acceptors: newWaiter(n)}
	p.host.listeners[port], p.sockets[l] = l, true
	return l, nil
}

func (l *listener) Accept() (net.Conn, error) {
	l.acceptors.L.Lock()
	defer l.acceptors.L.Unlock()
	_ = l.acceptors.waitUntil(func() bool { return l.isClosed || len(l.backlog) > 0 }) // It has no deadline.
	if l.isClosed {
		return nil, net.ErrClosed
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.acceptors.L.Lock()
	defer l.acceptors.L.Unlock()
	l.abort()
	return nil
}

func (l *listener) abort() {
	if l.isClosed {
		return
	}
	l.isClosed = true
	delete(l.process.host.listeners, l.address.Port())
	delete(l.process.sockets, l)
	for _, queued := range l.backlog {
		queued.abort()
	}
	l.acceptors.Broadcast()
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

// Dialer connects a process with the timeout, the keepalive and the TCP_USER_TIMEOUT of a net.Dialer.
type Dialer struct {
	process  *Process
	settings *net.Dialer
}

// NewDialer returns a Dialer with the settings of a net.Dialer.
func (p *Process) NewDialer(settings *net.Dialer) Dialer { return Dialer{p, settings} }

// readUserTimeout applies settings.Control to a socket that is never connected, and reads the option back.
func readUserTimeout(settings *net.Dialer) (time.Duration, error) {
	if settings.Control == nil {
		return 0, nil
	}
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	file := os.NewFile(uintptr(descriptor), "socket")
	defer file.Close()
	socket, _ := file.SyscallConn() // It fails only for a nil file.
	if err := settings.Control("tcp4", "", socket); err != nil {
		return 0, err
	}
	milliseconds, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	return time.Duration(milliseconds) * time.Millisecond, err
}

// DialContext connects to the IP address and port of address.
func (d Dialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	remote, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	userTimeout, err := readUserTimeout(d.settings)
	if err != nil {
		return nil, err
	}
	if d.settings.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.settings.Timeout)
		defer cancel()
	}
	n := d.process.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	c := newConn(d.process, d.process.host.allocatePort(), remote)
	defer context.AfterFunc(ctx, func() { _ = c.writers.setDeadline(time.Time{}) })() // That wakes the wait below.
	c.userTimeout, c.keepAlive = userTimeout, d.settings.KeepAliveConfig
	if d.process.isKilled {
		c.abort()
	}
	c.sendSYN(firstSYNRetryDelay)
	_ = c.writers.waitUntil(func() bool { return c.peer != nil || c.err != nil || ctx.Err() != nil }) // It has no deadline.
	if c.peer != nil && c.err == nil {
		return c, nil
	}
	c.fail(ctx.Err())
	c.release()
	return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: c.RemoteAddr(), Err: c.err}
}

// sendSYN repeats the handshake's first packet with exponential backoff.
func (c *conn) sendSYN(retryDelay time.Duration) {
	if c.peer != nil || c.err != nil {
		return
	}
	n, sentAt := c.network, c.network.getTime()
	n.schedule(sentAt+retryDelay, func() { c.sendSYN(2 * retryDelay) })
	c.sendPacket(0, func() {
		l := c.remoteHost.listeners[c.remote.Port()]
		if l != nil && len(l.backlog) >= acceptBacklog {
			return
		}
		c.remoteHost.sendPacket(c.process.host, tcpHeaderSize, func() {
			switch {
			case c.peer != nil || c.err != nil:
			case l == nil || l.isClosed:
				c.fail(syscall.ECONNREFUSED)
			default: // The handshake's third packet is never lost.
				accepted := newConn(l.process, c.remote.Port(), c.local)
				c.establish(accepted, n.getTime()-sentAt)
				accepted.establish(c, n.getTime()-sentAt)
				l.backlog = append(l.backlog, accepted)
				l.acceptors.Signal()
			}
		})
	})
}
