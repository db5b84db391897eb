package apiserver

import (
	"net"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// The Go scheduler has no priorities, so Raft's goroutines wait behind every runnable handler. A Pool
// sees a call only after its frames have been parsed and its goroutine has run. The bound on
// all classes together is therefore at the connections. See journal/combined-floods.md.
const (
	// A connection with minPacedCallCount calls in progress is paced while all connections have minFloodCallCount.
	minPacedCallCount = 4
	minFloodCallCount = 256
	// pacedReadBytes holds about 30 small requests.
	pacedReadBytes = 4 << 10
	// A turn lasts until fewer than maxRunnablePerThread goroutines wait for each thread, at most maxPollCount times pollInterval.
	maxRunnablePerThread = 4
	maxPollCount         = 20
	pollInterval         = time.Millisecond
)

// readPacer lets the reads, calls and stream messages of the connections with many calls take turns, at the rate at which the process can serve them.
type readPacer struct {
	callCount atomic.Int64
	// turn has an element during a turn.
	turn        chan struct{}
	isSaturated func() bool
}

func newReadPacer(isSaturated func() bool) *readPacer {
	return &readPacer{turn: make(chan struct{}, 1), isSaturated: isSaturated}
}

func isSchedulerSaturated() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() >= maxRunnablePerThread*samples[1].Value.Uint64()
}

func (p *readPacer) waitForTurn() {
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	for pollCount := 0; pollCount < maxPollCount && p.isSaturated(); pollCount++ {
		time.Sleep(pollInterval)
	}
}

// pacedConn is a connection below TLS.
type pacedConn struct {
	net.Conn
	pacer     *readPacer
	callCount atomic.Int64
}

// NetConn returns the wrapped connection.
func (c *pacedConn) NetConn() net.Conn { return c.Conn }

func (c *pacedConn) addCalls(count int64) {
	c.callCount.Add(count)
	c.pacer.callCount.Add(count)
}

func (c *pacedConn) isPaced() bool {
	return c.callCount.Load() >= minPacedCallCount && c.pacer.callCount.Load() >= minFloodCallCount
}

// Read waits after the bytes have arrived, so an idle connection takes no turn.
func (c *pacedConn) Read(buffer []byte) (int, error) {
	if c.isPaced() {
		buffer = buffer[:min(len(buffer), pacedReadBytes)]
	}
	count, err := c.Conn.Read(buffer)
	c.waitIfPaced()
	return count, err
}

func (c *pacedConn) waitIfPaced() {
	if c.isPaced() {
		c.pacer.waitForTurn()
	}
}

type pacedListener struct {
	net.Listener
	pacer *readPacer
}

func (l pacedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &pacedConn{Conn: accepted, pacer: l.pacer}, nil
}
