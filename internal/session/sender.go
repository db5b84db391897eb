package session

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/datagram"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/view"
)

const (
	// tickInterval is the period of the scan for due heartbeats and ended congestion.
	tickInterval = 10 * time.Millisecond
	// maxInlineSize is the size of the largest delta that the sender writes itself.
	maxInlineSize = view.MaxSmallQueueSize
	// A packet costs up to 15 µs in the kernel, so a round has a writer for every outputsPerWriter outputs.
	outputsPerWriter = 48
	maxWriterCount   = 4
)

// sender writes the deltas and control frames of all connections, in short
// rounds: first control frames and follow-ups, then the oldest changes.
type sender struct {
	hub    *Hub
	signal chan struct{}

	// Hub.mutex guards these fields.
	connections []*connection
	// scheduled has the connections with changes, and urgent those whose frames are not coalesced.
	scheduled, urgent timedQueue
	// lateness is that of the entry that is being published.
	lateness time.Duration

	// The remaining fields belong to the goroutine of run.
	pacer     pacer
	followUps timedQueue
	nextScan  time.Time
	// queueTime is how long the oldest queued change had waited at the start of the round.
	queueTime    time.Duration
	sessionCount int
	roundNumber  uint64

	// The output of one round.
	frames  []byte
	outputs []output
	chunks  []entry.Chunk
	// batches has one element per writer.
	batches []datagram.Batch
}

// output is a connection's part of sender.frames. An empty part stands for a follow-up.
type output struct {
	connection *connection
	start, end int
	delivery   datagram.Delivery
	// followUpTime is the result of writing it.
	followUpTime time.Time
}

func newSender(hub *Hub) *sender {
	s := &sender{hub: hub, signal: make(chan struct{}, 1), batches: make([]datagram.Batch, min(maxWriterCount, max(1, runtime.GOMAXPROCS(0)/2)))}
	if tuning := hub.config.Tuning; !tuning.DisableCoalescing {
		s.pacer.messageRate = float64(tuning.MessageRate)
	}
	return s
}

func (s *sender) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	signal, packetCount := s.signal, 0
	for {
		select {
		case <-signal:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		now := time.Now()
		unpacedCount := int(s.hub.datagrams.unpacedCount.Swap(0))
		packetRate, isLossy := s.hub.congestion.addSent(now, packetCount+unpacedCount, s.sessionCount)
		s.pacer.refillTokens(now, packetRate)
		s.pacer.addPackets(unpacedCount)
		hasBacklog := s.prepareRound(now)
		packetCount = s.writeRound(now, datagram.Timing{FollowUpDelay: getFollowUpDelay(isLossy, s.queueTime), IsLossy: isLossy})
		s.pacer.addPackets(packetCount - len(s.outputs))

		nextRound := s.nextScan
		if !s.followUps.isEmpty() && s.followUps.getFirstTime().Before(nextRound) {
			nextRound = s.followUps.getFirstTime()
		}
		// With a backlog, new changes join it without waking the sender.
		if signal = s.signal; hasBacklog {
			signal, nextRound = nil, now
		}
		timer.Reset(max(nextRound.Sub(now), pacingInterval) - time.Since(now))
	}
}

// prepareRound encodes the frames that the pacer admits, and reports whether others wait.
func (s *sender) prepareRound(now time.Time) (hasBacklog bool) {
	clear(s.outputs)
	s.frames, s.outputs = s.frames[:0], s.outputs[:0]
	h := s.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	status := h.getStatus()
	s.roundNumber++
	if s.sessionCount, s.queueTime = len(h.sessions), 0; !s.scheduled.isEmpty() {
		s.queueTime = now.Sub(s.scheduled.getFirstTime())
	}
	for !s.urgent.isEmpty() && s.pacer.hasPacketToken() {
		c := s.urgent.pop().connection
		c.isUrgent = false
		s.appendOutput(c, now, status, false)
	}
	// A follow-up takes the connection's queued changes along.
	for !s.followUps.isEmpty() && !s.followUps.getFirstTime().After(now) && s.pacer.hasPacketToken() {
		if due := s.followUps.pop(); due.time.Equal(due.connection.followUpTime) {
			due.connection.followUpTime = time.Time{}
			s.appendOutput(due.connection, now, status, true)
		}
	}
	for !s.scheduled.isEmpty() && s.pacer.admitsChange(now.Sub(s.scheduled.getFirstTime()), len(s.scheduled.items)) {
		if next := s.scheduled.pop(); next.time.Equal(next.connection.scheduledTime) {
			s.appendOutput(next.connection, now, status, false)
		}
	}
	if !now.Before(s.nextScan) {
		s.nextScan = now.Add(tickInterval)
		h.holdDown.observe(now, status.GetStaleness(), status.IsFailing(h.config.Name))
		for _, c := range s.connections {
			if c.state == stateStandby && len(c.frames) == 0 {
				continue
			}
			// A queued connection keeps its position, unless that would delay its heartbeat too long.
			if c.scheduledTime.IsZero() || mustLeaveQueue(now.Sub(c.scheduledTime), now.Sub(c.lastStatus), c.needsFrequentHeartbeats(status)) {
				s.appendOutput(c, now, status, false)
			}
		}
	}
	h.statistics.BytesSent += uint64(len(s.frames))
	return !s.urgent.isEmpty() || !s.scheduled.isEmpty()
}

// appendOutput encodes all that is due for c. The scan retries a connection that is congested.
func (s *sender) appendOutput(c *connection, now time.Time, status *protocol.Status, isFollowUp bool) {
	h := s.hub
	// Two outputs of one connection could be written in either order.
	if c.roundNumber == s.roundNumber {
		return
	}
	c.scheduledTime = time.Time{}
	start, delivery, cause := len(s.frames), datagram.DeliveryDeferred, causeHeartbeat
	if !c.transport.isCongested() {
		probedVersion := c.probedVersion
		if s.appendSessionFrames(c, now, status) {
			delivery, cause = datagram.DeliveryUrgent, causeDelta
			s.pacer.addDelta(len(s.frames) - start)
		}
		if c.probedVersion != probedVersion {
			delivery = datagram.DeliveryUrgent
		}
		if len(c.frames) > 0 || c.needsReliableStatus {
			s.frames, c.frames, c.needsReliableStatus = append(s.frames, c.frames...), nil, false
			delivery, cause = datagram.DeliveryReliable, causeControl
		}
	}
	if len(s.frames) > start {
		h.messages.byCause[cause].Add(1)
	} else if !isFollowUp || c.state == stateEnded {
		return
	}
	s.outputs = append(s.outputs, output{connection: c, start: start, end: len(s.frames), delivery: delivery})
	c.roundNumber = s.roundNumber
	s.pacer.addPackets(1)
}

// writeRound returns the number of packets that it has sent.
func (s *sender) writeRound(now time.Time, timing datagram.Timing) (packetCount int) {
	writerCount := min(len(s.batches), (len(s.outputs)+outputsPerWriter-1)/outputsPerWriter)
	write := func(writer int) {
		batch := &s.batches[writer]
		for index := len(s.outputs) * writer / writerCount; index < len(s.outputs)*(writer+1)/writerCount; index++ {
			output := &s.outputs[index]
			output.followUpTime = output.connection.stream.Send(now, s.frames[output.start:output.end], output.delivery, timing, batch)
			output.connection.protectRoundOutput(output.delivery)
		}
		if len(batch.Packets) > 0 {
			s.hub.datagrams.socket.WritePackets(batch.Packets)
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

	for _, output := range s.outputs {
		c := output.connection
		if !output.followUpTime.IsZero() && !output.followUpTime.Equal(c.followUpTime) {
			s.followUps.push(c, output.followUpTime)
		}
		c.followUpTime = output.followUpTime
	}
	for writer := range writerCount {
		batch := &s.batches[writer]
		s.hub.messages.addBatch(batch)
		packetCount += len(batch.Packets) + int(batch.Counts.Segments)
		batch.Reset()
	}
	return packetCount
}

// appendSessionFrames appends c's delta and heartbeat, as far as they are due.
func (s *sender) appendSessionFrames(c *connection, now time.Time, status *protocol.Status) (hasChanges bool) {
	if c.state == stateStandby || c.state == stateEnded {
		return false
	}
	h := s.hub
	statusAge := now.Sub(c.lastStatus)
	statusDue := c.isHeartbeatDue(now, status)
	if !c.shouldLeave(status) {
		c.leaving = false
	} else if !c.leaving && h.leaveLimiter.AllowN(now, 1) {
		c.leaving, statusDue = true, true
	}
	status.RequestsProbe, status.Receipt, status.SessionCount = false, nil, 0
	if c.state == stateStreaming && !c.transferring {
		hasChanges = c.subscriber.HasChanges()
		probeDue := c.needsProbe(h.store.GetVersion())
		if hasChanges || probeDue || statusDue && c.sentVersion < h.store.GetVersion() {
			s.appendDelta(c)
		}
		if probeDue && !c.transferring {
			c.probedVersion, status.RequestsProbe, statusDue = c.sentVersion, true, true
		}
	}
	// A heartbeat that joins a delta costs no packet, and keeps the agent's receipt current.
	if statusDue || hasChanges && statusAge >= protocol.HeartbeatInterval/2 {
		if c.state == stateStreaming && !c.transferring {
			status.RequestsProbe = c.startSample(now) || status.RequestsProbe
			c.fillReceipt(status)
		}
		c.lastStatus, c.hasPendingStatus, status.Nonce, status.Leaving = now, false, c.probe.Nonce, c.leaving
		s.frames = protocol.AppendMessage(s.frames, status)
	}
	return hasChanges
}

// appendDelta appends all of c's queued changes, or starts their transfer if they are large.
func (s *sender) appendDelta(c *connection) {
	changes := s.hub.store.TakeChanges(c.subscriber, s.chunks[:0])
	baseVersion := c.sentVersion
	c.sentVersion = changes.Version
	if changes.Size > maxInlineSize {
		c.transferring, s.chunks = true, nil
		go s.hub.sendLargeDelta(c, baseVersion, changes)
		return
	}
	s.frames, _ = protocol.AppendBlocks(s.frames, changes.Chunks)
	s.frames = protocol.AppendDelta(s.frames, baseVersion, changes.Version, s.hub.getHistoryID(changes.Version), changes.Summary)
	s.chunks = changes.Chunks
}
