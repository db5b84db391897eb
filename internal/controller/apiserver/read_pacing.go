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
	// A connection with minPacedCallCount calls in progress is paced during a flood, while all connections have minFloodCallCount.
	minPacedCallCount = 4
	minFloodCallCount = 2048
	// A flood lasts until floodHoldDuration after floodBacklogPerThread goroutines have last waited for each thread
	// or for a turn. A controller that is merely busy has shorter bursts, and turns would only delay its clients.
	floodBacklogPerThread = 64
	floodHoldDuration     = time.Second
	// pacedReadBytes holds about 30 small requests.
	pacedReadBytes = 4 << 10
	// A turn lasts until fewer than maxRunnablePerThread goroutines wait for each thread, at most maxPollCount times pollInterval.
	maxRunnablePerThread = 4
	maxPollCount         = 20
	pollInterval         = time.Millisecond
	// Once a connection's reads have waited for maxReadWait in all, they take no turns for as long. A client
	// closes a connection that does not answer a PING within 2 s, and that may be queued behind any amount of data.
	maxReadWait = 250 * time.Millisecond
)

// readPacer lets the reads, calls and stream messages of the connections with many calls take turns, at the rate at which the process can serve them.
type readPacer struct {
	callCount atomic.Int64
	// turn has an element during a turn, and waitingCount counts the goroutines that wait for one.
	turn         chan struct{}
	waitingCount atomic.Int64
	// nextSample and floodEnd are durations since startedAt.
	startedAt            time.Time
	nextSample, floodEnd atomic.Int64
	readScheduler        func() (runnableCount, threadCount int64)
}

func newReadPacer(readScheduler func() (runnableCount, threadCount int64)) *readPacer {
	return &readPacer{turn: make(chan struct{}, 1), startedAt: time.Now(), readScheduler: readScheduler}
}

func readSchedulerMetrics() (runnableCount, threadCount int64) {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
}

// isFlooded samples the scheduler at most once per pollInterval.
func (p *readPacer) isFlooded() bool {
	now := int64(time.Since(p.startedAt))
	if next := p.nextSample.Load(); now >= next && p.nextSample.CompareAndSwap(next, now+int64(pollInterval)) {
		if runnableCount, threadCount := p.readScheduler(); runnableCount+p.waitingCount.Load() >= floodBacklogPerThread*threadCount {
			p.floodEnd.Store(now + int64(floodHoldDuration))
		}
	}
	return now < p.floodEnd.Load()
}

// waitForTurn returns without a turn if timeout, which may be nil, is ready first.
func (p *readPacer) waitForTurn(timeout <-chan time.Time) {
	p.waitingCount.Add(1)
	select {
	case p.turn <- struct{}{}:
		p.waitingCount.Add(-1)
	case <-timeout:
		p.waitingCount.Add(-1)
		return
	}
	defer func() { <-p.turn }()
	// In a saturated process, each sleep takes far longer than pollInterval.
	for startedAt := time.Now(); time.Since(startedAt) < maxPollCount*pollInterval; time.Sleep(pollInterval) {
		if runnableCount, threadCount := p.readScheduler(); runnableCount < maxRunnablePerThread*threadCount {
			return
		}
	}
}

// pacedConn is a connection below TLS.
type pacedConn struct {
	net.Conn
	pacer     *readPacer
	callCount atomic.Int64
	// readWait is the time.Duration that counts towards maxReadWait. exemptionEnd is one since pacer.startedAt.
	readWait, exemptionEnd atomic.Int64
	// processedBytes is readBytes at the start of the last Read. TLS and HTTP/2 read only when they have processed every complete frame.
	readBytes, processedBytes atomic.Uint64
}

// NetConn returns the wrapped connection.
func (c *pacedConn) NetConn() net.Conn { return c.Conn }

func (c *pacedConn) addCalls(count int64) {
	c.callCount.Add(count)
	c.pacer.callCount.Add(count)
}

func (c *pacedConn) isPaced() bool {
	return c.callCount.Load() >= minPacedCallCount && c.pacer.callCount.Load() >= minFloodCallCount && c.pacer.isFlooded()
}

// Read waits after the bytes have arrived, so an idle connection takes no turn.
func (c *pacedConn) Read(buffer []byte) (int, error) {
	c.processedBytes.Store(c.readBytes.Load())
	if c.isReadPaced() {
		buffer = buffer[:min(len(buffer), pacedReadBytes)]
	}
	count, err := c.Conn.Read(buffer)
	c.readBytes.Add(uint64(count))
	if c.isReadPaced() {
		startedAt := time.Now()
		c.pacer.waitForTurn(time.After(maxReadWait - time.Duration(c.readWait.Load())))
		if c.readWait.Add(int64(time.Since(startedAt))) >= int64(maxReadWait) {
			c.readWait.Store(0)
			c.exemptionEnd.Store(int64(time.Since(c.pacer.startedAt) + maxReadWait))
		}
	}
	return count, err
}

func (c *pacedConn) isReadPaced() bool {
	return c.isPaced() && int64(time.Since(c.pacer.startedAt)) >= c.exemptionEnd.Load()
}

func (c *pacedConn) waitIfPaced() {
	if c.isPaced() {
		c.pacer.waitForTurn(nil)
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
