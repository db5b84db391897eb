package simulation

import (
	"net"
	"sync"
	"time"
)

// gate blocks its waiters while at least one fault has closed it.
type gate struct {
	mutex      sync.Mutex
	closeCount int
	opened     chan struct{}
}

func (g *gate) close() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.closeCount++; g.closeCount == 1 {
		g.opened = make(chan struct{})
	}
}

func (g *gate) open() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.closeCount--; g.closeCount == 0 {
		close(g.opened)
		g.opened = nil
	}
}

func (g *gate) getOpened() <-chan struct{} {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.opened
}

func (g *gate) isClosed() bool { return g.getOpened() != nil }

// waitForGates returns false if done is closed first.
func waitForGates(done <-chan struct{}, gates ...*gate) bool {
	for index := 0; index < len(gates); index++ {
		if opened := gates[index].getOpened(); opened != nil {
			select {
			case <-opened:
				index = -1
			case <-done:
				return false
			}
		}
	}
	return true
}

// route is the network between one agent and one controller. As with TCP, a
// lost packet shows as a delay, and nothing arrives out of order.
type route struct {
	up, down gate

	mutex sync.Mutex
	// onDownstream sees the number of bytes that a connection has carried to the
	// agent, before each delivery.
	onDownstream func(total int)
	// lossProbability is the share of writes that wait for a retransmission.
	lossProbability float64
	bytesPerSecond  int
	// blocksDatagrams is a firewall that admits only TCP.
	blocksDatagrams bool
}

func (r *route) configure(change func(*route)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(r)
}

type segment struct {
	data []byte
	due  time.Time
}

// forward carries one direction of a connection, and then its closure.
func (w *world) forward(from, to net.Conn, r *route, downstream bool, stream string, gates ...*gate) {
	const windowSegments = 64
	segments := make(chan segment, windowSegments)
	w.group.Go(func() {
		defer close(segments)
		buffer := make([]byte, 2048)
		for {
			count, err := from.Read(buffer)
			random := w.newRandom(stream)
			delay := 50*time.Microsecond + time.Duration(random.Int64N(int64(time.Millisecond)))
			r.configure(func(r *route) {
				if random.Float64() < r.lossProbability {
					delay += 200 * time.Millisecond
				}
			})
			select {
			case segments <- segment{append([]byte(nil), buffer[:count]...), time.Now().Add(delay)}:
			case <-w.ctx.Done():
				return
			}
			if err != nil {
				return
			}
		}
	})
	w.group.Go(func() {
		defer to.Close()
		total := 0
		for received := range segments {
			time.Sleep(time.Until(received.due))
			total += len(received.data)
			var observe func(int)
			var rate int
			r.configure(func(r *route) { observe, rate = r.onDownstream, r.bytesPerSecond })
			if downstream && observe != nil {
				observe(total)
			}
			if rate > 0 {
				time.Sleep(time.Duration(len(received.data)) * time.Second / time.Duration(rate))
			}
			if !waitForGates(w.ctx.Done(), gates...) {
				return
			}
			if len(received.data) > 0 {
				_, _ = to.Write(received.data) // The opposite direction reports a closed end.
			}
		}
	})
}

type listener struct {
	connections chan net.Conn
	port        *datagramPort
	closed      chan struct{}
	closeOnce   sync.Once
}

func newListener() *listener {
	return &listener{connections: make(chan net.Conn), port: newDatagramPort(), closed: make(chan struct{})}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *listener) Addr() net.Addr { return &net.TCPAddr{} }
