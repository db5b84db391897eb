package session

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// tickInterval is the period of the scan for due heartbeats and drained sockets.
	tickInterval = 10 * time.Millisecond
	// A packet costs up to 15 µs in the kernel, so a new change waits half a millisecond at most for a writer.
	maxRoundSize   = 32
	maxWriterCount = 4
	// Writers compete with the apply loop for the lock, so each one beyond minWriterCount needs backlogPerWriter queued connections.
	minWriterCount   = 3
	backlogPerWriter = 512
	// maxScanStep is the number of connections that one round scans.
	maxScanStep = 256
)

// sender writes the small deltas and control frames of all connections. Each of its writers alternates between
// encoding a short round under Server.mutex and writing it. See journal/send-at-once.md.
type sender struct {
	server *Server
	// signal and timer each wake one idle writer.
	signal                                chan struct{}
	timer                                 *time.Timer
	backlogAge, tailBacklogAge, sendDelay atomic.Int64
	// hasSessions means at least minLoadSessionCount, as of backlogAge.
	hasSessions atomic.Bool
	// hasHeavyLoad is heavyLoad.isLimiting, as of the last scan.
	hasHeavyLoad atomic.Bool

	// Server.mutex guards the following fields.
	connections []*connection
	// changed has the connections that the version in progress has changed.
	changed []*connection
	changes changeQueue
	// urgent has the connections whose frames need no budget.
	urgent timedQueue
	// lossProbes has the connections that may need a tail loss probe, by the time of their last datagram.
	// It is indexed by repairClass.
	lossProbes [repairClassCount]timedQueue
	// unsentAge is backlogAge without the time that the switches take.
	unsentAge time.Duration
	// transferAge is the median age of the snapshots and large deltas that wait for their first turn.
	transferAge time.Duration
	pacer       egress.Pacer
	tenants     egress.TenantTable
	heavyLoad   heavyLoad
	// activeWriterCount counts the writers that have a round.
	activeWriterCount int
	// isThrottled means that changes wait for the budget, and that timer is set. New ones then wake no writer.
	isThrottled bool
	// wakeTime is that of timer.
	wakeTime time.Time
	// unscannedCount is the number of first connections that the scan in progress has yet to visit.
	unscannedCount               int
	isUnhealthy, announcesHealth bool
	// mayOverflow means that the link is overloaded, or shows the first signs of that.
	mayOverflow                           bool
	lastHealthChange                      time.Time
	nextScan, nextBacklog                 time.Time
	backlogAges, unsentAges, transferAges []time.Duration
}

func newSender(server *Server) *sender {
	s := &sender{server: server, signal: make(chan struct{}, 1), timer: time.NewTimer(0)}
	if tuning := server.config.Tuning; !tuning.DisableCoalescing {
		s.tenants.DeliveryRate = float64(tuning.MessageRate)
	}
	return s
}

func (s *sender) run(ctx context.Context) {
	var writers sync.WaitGroup
	for range min(maxWriterCount, max(1, runtime.GOMAXPROCS(0)/2)) {
		writers.Go(func() { s.runWriter(ctx) })
	}
	writers.Wait()
}

func (s *sender) runWriter(ctx context.Context) {
	r := &round{sender: s}
	for {
		select {
		case <-s.signal:
		case <-s.timer.C:
		case <-ctx.Done():
			return
		}
		for r.prepare() && ctx.Err() == nil {
			r.write()
		}
	}
}

// wakeForChanges requires Server.mutex.
func (s *sender) wakeForChanges() {
	if !s.isThrottled {
		s.wakeWriter()
	}
}

// wakeWriter does nothing while enough writers are active, since each looks for work after its round. It requires Server.mutex.
func (s *sender) wakeWriter() {
	if s.needsWriter() {
		wait.Signal(s.signal)
	}
}

// needsWriter reports whether the backlog justifies one more writer. A control frame takes a system call of its own. It requires Server.mutex.
func (s *sender) needsWriter() bool {
	const controlFrameCost = 8
	return s.activeWriterCount < minWriterCount+(s.changes.connectionCount+controlFrameCost*s.urgent.getLength())/backlogPerWriter
}

// wakeAt makes a writer start a round at wakeTime or sooner. It requires Server.mutex.
func (s *sender) wakeAt(now, wakeTime time.Time) {
	if wakeTime.Before(s.wakeTime) || !s.wakeTime.After(now) {
		s.wakeTime = wakeTime
		s.timer.Reset(wakeTime.Sub(now))
	}
}

// startScan requires Server.mutex.
func (s *sender) startScan(now time.Time, status *protocol.Status) {
	srv := s.server
	s.nextScan, s.unscannedCount = now.Add(tickInterval), len(s.connections)
	s.hasHeavyLoad.Store(s.heavyLoad.isLimiting(now))
	s.sendDelay.Store(int64(s.changes.getDelay(now)))
	srv.holdDown.observe(now, status.GetStaleness(), status.IsFailing(srv.config.Name))
	srv.packetLimiter.SetLoad(len(srv.sessions), srv.config.Egress.GetStatistics())
	if !now.Before(s.nextBacklog) {
		s.nextBacklog = now.Add(protocol.HeartbeatInterval)
		s.measureBacklog(now)
		srv.recordScan(now, s.unsentAge)
		srv.isFull.Store(!srv.hasRoom(status))
		srv.isOverloaded.Store(srv.isFull.Load() && (!srv.keepsUp() || srv.packetLimiter.IsOverloaded()))
	}
}

// getFirstLossProbe returns the time of the first valid entry of probes, or false. It requires Server.mutex.
func getFirstLossProbe(probes *timedQueue) (time.Time, bool) {
	for ; !probes.isEmpty(); probes.pop() {
		if first := probes.items[probes.firstIndex]; first.time.Equal(first.connection.lossProbeTime) && first.connection.state != stateEnded {
			return first.time, true
		}
	}
	return time.Time{}, false
}
