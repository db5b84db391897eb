package session

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
	"github.com/nalora-cloud/holdfast/internal/view"
)

const (
	// tickInterval is the period of the scan for due heartbeats and drained sockets.
	tickInterval = 10 * time.Millisecond
	// A packet costs up to 15 µs in the kernel, so a round has a writer for every outputsPerWriter outputs.
	outputsPerWriter = 48
	maxWriterCount   = 4
)

// sender writes the small deltas and control frames of all connections, in short
// rounds: first control frames and tail loss probes, then the oldest changes.
type sender struct {
	server     *Server
	signal     chan struct{}
	backlogAge atomic.Int64

	// Server.mutex guards these fields.
	connections []*connection
	// scheduled has the connections with changes, and urgent those whose frames are not coalesced.
	scheduled, urgent timedQueue
	// unsentAge is backlogAge without the time that the switches take.
	unsentAge time.Duration

	// The remaining fields belong to the goroutine of run, apart from Pacer.RecordBatch.
	pacer  egress.Pacer
	policy datagram.RepairPolicy
	// lossProbes has the connections that may need a tail loss probe, by the time of their last datagram.
	lossProbes                   timedQueue
	isUnhealthy, announcesHealth bool
	lastHealthChange             time.Time
	nextScan, nextBacklog        time.Time
	backlogAges, unsentAges      []time.Duration
	roundNumber                  uint64

	// The output of one round.
	frames      []byte
	outputs     []output
	chunks      []entry.Chunk
	packetCount int
	// batches has one element per writer.
	batches []datagram.Batch
}

// output is a connection's part of sender.frames. An empty part stands for a tail loss probe.
type output struct {
	connection     *connection
	start, end     int
	delivery       datagram.Delivery
	needsLossProbe bool
}

func newSender(server *Server) *sender {
	s := &sender{server: server, signal: make(chan struct{}, 1), batches: make([]datagram.Batch, min(maxWriterCount, max(1, runtime.GOMAXPROCS(0)/2)))}
	if tuning := server.config.Tuning; !tuning.DisableCoalescing {
		s.pacer.MessageRate = float64(tuning.MessageRate)
	}
	return s
}

func (s *sender) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	signal := s.signal
	for {
		select {
		case <-signal:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		now := time.Now()
		if !now.Before(s.nextScan) {
			s.server.observeLink(now)
		}
		hasBacklog := s.prepareRound(now)
		s.writeRound()

		nextRound := s.nextScan.Sub(now)
		if !s.lossProbes.isEmpty() {
			nextRound = min(nextRound, s.policy.TailLossProbeDelay-s.lossProbes.getWaitTime(now))
		}
		// With a backlog, new changes join it without waking the sender.
		signal = s.signal
		if hasBacklog {
			signal, nextRound = nil, 0
		}
		timer.Reset(max(nextRound, egress.RoundInterval) - time.Since(now))
	}
}

// prepareRound encodes the frames that are due, and reports whether changes remain.
func (s *sender) prepareRound(now time.Time) (hasBacklog bool) {
	packetRate, isRedundant := s.server.packetLimiter.AddSent(now, s.packetCount)
	s.pacer.StartRound(now, packetRate)
	clear(s.outputs)
	s.frames, s.outputs, s.packetCount = s.frames[:0], s.outputs[:0], 0
	srv := s.server
	srv.mutex.LockWithPriority()
	defer srv.mutex.Unlock()
	status := srv.getStatus()
	s.roundNumber++
	s.observeHealth(now, status)
	s.policy = datagram.NewRepairPolicy(isRedundant, s.scheduled.getWaitTime(now), len(srv.sessions))
	for !s.urgent.isEmpty() && len(s.outputs) < maxWriterCount*outputsPerWriter {
		c := s.urgent.pop().connection
		c.isUrgent = false
		s.appendOutput(c, now, status, s.pacer.HasBudget())
	}
	for s.lossProbes.getWaitTime(now) >= s.policy.TailLossProbeDelay && s.pacer.HasBudget() {
		s.appendLossProbe(now, status)
	}
	for !s.scheduled.isEmpty() && s.pacer.IsDue(s.scheduled.getWaitTime(now), len(s.scheduled.items)) {
		if next := s.scheduled.pop(); next.time.Equal(next.connection.scheduledTime) {
			next.connection.scheduledTime = time.Time{}
			s.appendOutput(next.connection, now, status, true)
		}
	}
	if !now.Before(s.nextScan) {
		s.scanConnections(now, status)
	}
	return !s.urgent.isEmpty() || !s.scheduled.isEmpty()
}

// appendLossProbe serves the first entry of lossProbes. A probe takes the connection's queued changes along.
func (s *sender) appendLossProbe(now time.Time, status *protocol.Status) {
	next := s.lossProbes.pop()
	c := next.connection
	if !next.time.Equal(c.lossProbeTime) || c.state == stateEnded {
		return
	}
	s.appendOutput(c, now, status, true)
	if c.roundNumber != s.roundNumber {
		s.pacer.AddPackets(1)
		s.addOutput(c, len(s.frames), datagram.DeliveryDeferred)
	}
}

func (s *sender) scanConnections(now time.Time, status *protocol.Status) {
	srv := s.server
	s.nextScan = now.Add(tickInterval)
	srv.holdDown.observe(now, status.GetStaleness(), status.IsFailing(srv.config.Name))
	srv.packetLimiter.SetLoad(len(srv.sessions), srv.config.Egress.GetStatistics())
	if !now.Before(s.nextBacklog) {
		s.nextBacklog = now.Add(protocol.HeartbeatInterval)
		s.measureBacklog(now)
		srv.isFull.Store(!srv.hasRoom(status))
		srv.isOverloaded.Store(srv.isFull.Load() && (!srv.keepsUp() || srv.packetLimiter.IsOverloaded()))
	}
	for _, c := range s.connections {
		switch {
		case c.state == stateStandby && len(c.frames) == 0:
		case c.scheduledTime.IsZero():
			s.appendOutput(c, now, status, s.pacer.HasBudget())
		case isSilentTooLong(now.Sub(c.scheduledTime), now.Sub(c.lastStatus), c.needsFrequentHeartbeats(status)):
			// The heartbeat takes along changes that cost no further packet.
			c.hasPendingStatus = true
			s.appendOutput(c, now, status, c.subscriber != nil && c.subscriber.GetQueuedSize() < datagram.MaxSize)
		}
	}
}

// appendOutput encodes all that is due for c. Control frames and heartbeats never wait, and
// changes do unless hasBudget is set. The scan retries a connection whose socket is full.
func (s *sender) appendOutput(c *connection, now time.Time, status *protocol.Status, hasBudget bool) {
	// Two outputs of one connection could be written in either order.
	if c.roundNumber == s.roundNumber || c.transport.isCongested() {
		return
	}
	start, delivery, reason := len(s.frames), datagram.DeliveryDeferred, causeHeartbeat
	probedVersion := c.probedVersion
	if s.appendSessionFrames(c, now, status, hasBudget) {
		delivery, reason = datagram.DeliveryUrgent, causeDelta
		s.pacer.AddDelta(countPackets(len(s.frames) - start))
	}
	if c.probedVersion != probedVersion {
		delivery = datagram.DeliveryUrgent
	}
	if len(c.frames) > 0 || c.needsReliableStatus {
		s.frames, c.frames, c.needsReliableStatus = append(s.frames, c.frames...), nil, false
		delivery, reason = datagram.DeliveryReliable, causeControl
	}
	if len(s.frames) > start {
		s.server.traffic.addMessage(reason, len(s.frames)-start)
		s.addOutput(c, start, delivery)
	}
}

func (s *sender) addOutput(c *connection, start int, delivery datagram.Delivery) {
	s.outputs, c.roundNumber = append(s.outputs, output{connection: c, start: start, end: len(s.frames), delivery: delivery}), s.roundNumber
	s.packetCount += countPackets(len(s.frames) - start)
}

func countPackets(byteCount int) int { return 1 + byteCount/datagram.MaxSize }

func (s *sender) writeRound() {
	writerCount := min(len(s.batches), (len(s.outputs)+outputsPerWriter-1)/outputsPerWriter)
	write := func(writer int) {
		// A round trip starts here, after the waits for the lock and for a core.
		batch, now := &s.batches[writer], time.Now()
		for index := len(s.outputs) * writer / writerCount; index < len(s.outputs)*(writer+1)/writerCount; index++ {
			output := &s.outputs[index]
			c := output.connection
			output.needsLossProbe = !c.stream.Send(now, s.frames[output.start:output.end], output.delivery, s.policy, batch).IsZero()
			// Datagrams repair their own stream, and on TCP the next delta reveals the loss of one.
			if output.delivery == datagram.DeliveryReliable && !c.stream.IsActive() {
				c.scheduleTailLossProbe()
			}
		}
		s.server.flushBatch(batch)
		for _, output := range s.outputs[len(s.outputs)*writer/writerCount : len(s.outputs)*(writer+1)/writerCount] {
			phasetrace.RecordSwitch(phasetrace.Sent, output.connection.hypervisor, 0)
		}
	}
	var writers sync.WaitGroup
	for writer := 1; writer < writerCount; writer++ {
		writers.Go(func() { write(writer) })
	}
	if writerCount > 0 {
		write(0)
	}
	writers.Wait()
	now := time.Now()
	for _, output := range s.outputs {
		output.connection.lossProbeTime = now
		if output.needsLossProbe {
			s.lossProbes.push(output.connection, now)
		}
	}
}

// appendSessionFrames appends c's delta and heartbeat, as far as they are due.
func (s *sender) appendSessionFrames(c *connection, now time.Time, status *protocol.Status, hasBudget bool) (hasChanges bool) {
	if c.state == stateStandby || c.state == stateEnded {
		c.scheduledTime = time.Time{}
		return false
	}
	srv := s.server
	statusDue := c.isHeartbeatDue(now, status)
	if !srv.isLeaving() {
		c.leaving = false
	} else if !c.leaving && srv.leaveLimiter.AllowN(now, 1) {
		c.leaving, c.leavingSince, statusDue = true, now, true
	}
	c.announcesLeaving = c.leaving && now.Sub(c.leavingSince) < leavingAnnouncementDuration
	status.RequestsProbe, status.Receipt, status.SessionCount = false, nil, 0
	if c.admitChanges(now, hasBudget) {
		hasChanges = c.subscriber.HasChanges()
		probeDue := c.needsProbe(srv.store.GetVersion())
		// A heartbeat that joins a delta costs no packet, and keeps the agent's receipt current.
		statusDue = statusDue || probeDue || hasChanges && now.Sub(c.lastStatus) >= c.getHeartbeatInterval(status)/2
		if hasChanges || probeDue || statusDue && c.sentVersion < srv.store.GetVersion() {
			s.appendDelta(c)
		}
		if probeDue {
			c.probedVersion, status.RequestsProbe = c.sentVersion, true
		}
		if statusDue {
			c.fillReceipt(status)
		}
	}
	if statusDue {
		status.RequestsProbe = c.startSample(now) || status.RequestsProbe
		s.frames = c.appendStatus(s.frames, status, now)
	}
	return hasChanges
}

// admitChanges reports whether the sender writes c's queued changes, if any, itself and now.
// Otherwise they stay in line, or become a bulk transfer if they are large.
func (c *connection) admitChanges(now time.Time, hasBudget bool) bool {
	switch {
	case c.state != stateStreaming || c.transferring:
	case c.subscriber.IsLarge():
		c.transferring, c.lag.transferStart = true, now
		go c.server.transfer(c, causeLargeDelta, c.subscriber.GetQueuedSize(), 1, c.server.takeLargeDelta)
	case !hasBudget && c.subscriber.HasChanges():
		c.schedule()
		return false
	}
	c.scheduledTime = time.Time{}
	return c.state == stateStreaming && !c.transferring
}

func (s *sender) appendDelta(c *connection) {
	changes := s.server.store.TakeChanges(c.subscriber, s.chunks[:0])
	s.frames, _ = protocol.AppendBlocks(s.frames, changes.Chunks)
	s.frames = c.appendDeltaFrame(s.frames, c.sentVersion, changes)
	c.sentVersion, s.chunks = changes.Version, changes.Chunks
	phasetrace.RecordSwitch(phasetrace.Encoded, c.hypervisor, changes.Version)
}

func (c *connection) appendDeltaFrame(buffer []byte, baseVersion uint64, changes view.Changes) []byte {
	return protocol.AppendDelta(buffer, baseVersion, changes.Version, c.server.getHistoryID(changes.Version), changes.Summary)
}

// timedQueue holds connections in the order of their arrival.
type timedQueue struct{ items []timedConnection }

type timedConnection struct {
	connection *connection
	time       time.Time
}

func (q *timedQueue) isEmpty() bool { return len(q.items) == 0 }

// getWaitTime returns how long the first connection has waited, or 0.
func (q *timedQueue) getWaitTime(now time.Time) time.Duration {
	if q.isEmpty() {
		return 0
	}
	return now.Sub(q.items[0].time)
}

func (q *timedQueue) push(c *connection, at time.Time) {
	q.items = append(q.items, timedConnection{c, at})
}

func (q *timedQueue) pop() timedConnection {
	first := q.items[0]
	q.items[0], q.items = timedConnection{}, q.items[1:]
	return first
}
