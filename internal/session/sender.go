package session

import (
	"context"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// DefaultMessageRate is the number of deltas per second that a controller
// sends at most. A message costs far more than its bytes, so above this rate
// several changes share one delta. See journal/fan-out.md.
const DefaultMessageRate = 80_000

const (
	maxSenderCount = 4
	// tickInterval is the period of the scan for due heartbeats and ended congestion.
	tickInterval = 10 * time.Millisecond
	// maxRoundInterval bounds the delay that coalescing adds to a change, unless the network is congested.
	maxRoundInterval = 40 * time.Millisecond
	// bytesPerMessage is the size of the changes that cost an agent as much as
	// one more message. Counting them widens the rounds as the load grows.
	bytesPerMessage = 384
	// maxInlineSize is the size of the largest delta that a sender writes itself.
	maxInlineSize = 16 << 10
)

// sender writes the deltas and control frames of a share of the connections,
// in rounds. A round starts at once when the sender is idle; under load the
// rounds are spaced to keep the message rate.
type sender struct {
	hub    *Hub
	signal chan struct{}

	// Hub.mutex guards these fields.
	connections []*connection
	scheduled   []*connection

	// roundInterval is the time that the previous round asked for.
	roundInterval time.Duration

	// The output of one round.
	frames  []byte
	outputs []output
	chunks  []entry.Chunk
}

// output is the end of a connection's part of sender.frames.
type output struct {
	connection *connection
	end        int
}

func newSender(hub *Hub) *sender { return &sender{hub: hub, signal: make(chan struct{}, 1)} }

func (s *sender) run(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	tuning := s.hub.config.Tuning
	messageInterval := time.Second * time.Duration(len(s.hub.senders)) / time.Duration(tuning.MessageRate)
	var nextRound, nextScan time.Time
	for {
		select {
		case <-s.signal:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		start := time.Now()
		scan := start.After(nextScan)
		if scan {
			nextScan = start.Add(tickInterval / 2)
		}
		messageCount, slowdown := s.prepareRound(start, scan)
		s.writeRound()

		if nextRound.Before(start) {
			nextRound = start
		}
		s.roundInterval = computeRoundInterval(time.Duration(messageCount*float64(messageInterval)), slowdown)
		nextRound = nextRound.Add(s.roundInterval)
		// A shorter delay carries over to the next round, since timers are no more precise.
		if delay := time.Until(nextRound); delay > time.Millisecond && !tuning.DisableCoalescing {
			time.Sleep(delay)
		}
	}
}

// prepareRound encodes the frames of the scheduled connections, or of all if
// scan is set. It returns the cost of the deltas with changes, in messages,
// and the factor by which congestion widens the round.
func (s *sender) prepareRound(now time.Time, scan bool) (messageCount, slowdown float64) {
	h := s.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	connections, status := s.scheduled, h.getStatus()
	if scan {
		h.holdDown.observe(now, status.GetStaleness(), status.IsFailing(h.config.Name))
		connections = s.connections
	}
	for _, c := range connections {
		if c.state == stateStreaming && !c.transferring && c.subscriber.HasOverflowed() {
			h.statistics.QueueOverflows++
			c.end(&protocol.Refusal{Reason: protocol.Refusal_REASON_RESYNCHRONIZE, Detail: "the session's queue overflowed"})
		}
		if c.transport.isCongested() {
			continue
		}
		start := len(s.frames)
		if s.appendSessionFrames(c, now, status) {
			messageCount += 1 + min(3, float64(len(s.frames)-start)/bytesPerMessage)
		}
		if len(c.frames) > 0 {
			s.frames, c.frames = append(s.frames, c.frames...), nil
		}
		if len(s.frames) > start {
			s.outputs = append(s.outputs, output{c, len(s.frames)})
		}
	}
	for _, c := range s.scheduled {
		c.scheduled = false
	}
	clear(s.scheduled)
	s.scheduled = s.scheduled[:0]
	h.statistics.MessagesSent += uint64(len(s.outputs))
	h.statistics.BytesSent += uint64(len(s.frames))
	return messageCount, h.congestion.getSlowdown()
}

// appendSessionFrames appends c's delta and heartbeat, as far as they are due.
func (s *sender) appendSessionFrames(c *connection, now time.Time, status *protocol.Status) (hasChanges bool) {
	if c.state == stateStandby || c.state == stateEnded {
		return false
	}
	h := s.hub
	statusAge := now.Sub(c.lastStatus)
	statusDue := c.isHeartbeatDue(now, status, s.roundInterval)
	if !c.shouldLeave(status) {
		c.leaving = false
	} else if !c.leaving && h.leaveLimiter.AllowN(now, 1) {
		c.leaving, statusDue = true, true
	}
	status.RequestsProbe, status.Receipt = false, nil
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
			status.RequestsProbe, status.Receipt = c.startSample(now) || status.RequestsProbe, c.getReceipt()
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

func (s *sender) writeRound() {
	start := 0
	for _, output := range s.outputs {
		output.connection.write(s.frames[start:output.end])
		start = output.end
	}
	clear(s.outputs)
	s.frames, s.outputs = s.frames[:0], s.outputs[:0]
}
