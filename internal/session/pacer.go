package session

import (
	"time"
)

// DefaultMessageRate is the number of deltas per second up to which a change
// is sent at once. A message costs far more than its bytes, so above this rate
// a change waits for others to the same agent. See journal/datagrams.md.
const DefaultMessageRate = 20_000

const (
	// baseHoldTime is how long the last delivery of a change waits above the message rate.
	baseHoldTime = 14 * time.Millisecond
	// pacingInterval is the time between two rounds while changes wait.
	pacingInterval = time.Millisecond
	// maxHoldTime bounds the delay that coalescing adds to a change, unless the network is congested.
	maxHoldTime = 40 * time.Millisecond
	// bytesPerMessage is the size of the changes that cost an agent as much as one
	// more message. The hold time grows with the mean size of a delta above it.
	bytesPerMessage = 384
	// messageBurst lets a controller with little load send one change to all its agents at once.
	messageBurst = 1000
	// packetBurstTime is the time for which unused packet rate accumulates.
	packetBurstTime = 2 * time.Millisecond
	// minPacketBurst lets a sender that wakes late still reach a low packet rate.
	minPacketBurst = 64
	// A follow-up is sent this long after a session's last delta, sooner while packets are being lost.
	followUpDelay      = 60 * time.Millisecond
	lossyFollowUpDelay = 20 * time.Millisecond
)

// pacer decides when the oldest queued change is sent. It reads no clock.
//
// The slowest of a change's hundreds of deliveries is its latency, so for a
// given number of packets it is best that all wait equally long.
type pacer struct {
	// messageRate is 0 without coalescing.
	messageRate                 float64
	messageTokens, packetTokens float64
	packetRate                  float64
	meanDeltaSize               float64
	lastRefill                  time.Time
}

func (p *pacer) refillTokens(now time.Time, packetRate float64) {
	elapsed := now.Sub(p.lastRefill).Seconds()
	p.messageTokens = min(p.messageTokens+elapsed*p.messageRate, messageBurst)
	p.packetTokens = min(p.packetTokens+elapsed*packetRate, max(packetBurstTime.Seconds()*packetRate, minPacketBurst))
	p.lastRefill, p.packetRate = now, packetRate
}

func (p *pacer) hasPacketToken() bool { return p.packetTokens > 0 }

// admitsChange reports whether a change that has waited for age is sent now. A long
// queue starts early, so that its end is in time without exceeding the packet rate.
func (p *pacer) admitsChange(age time.Duration, queueLength int) bool {
	drainTime := time.Duration(float64(queueLength) / p.packetRate * float64(time.Second))
	return p.hasPacketToken() && (p.messageRate == 0 || p.messageTokens >= 1 || age+drainTime >= p.getHoldTime())
}

func (p *pacer) getHoldTime() time.Duration {
	return min(time.Duration(float64(baseHoldTime)*max(1, p.meanDeltaSize/bytesPerMessage)), maxHoldTime)
}

func (p *pacer) addPackets(count int) { p.packetTokens -= float64(count) }

func (p *pacer) addDelta(size int) {
	const (
		weight = 1.0 / 4096
		// maxCountedSize keeps a few large deltas from delaying all others.
		maxCountedSize = 8 * bytesPerMessage
	)
	p.messageTokens = max(0, p.messageTokens-1)
	p.meanDeltaSize += weight * (float64(min(size, maxCountedSize)) - p.meanDeltaSize)
}

// maxLateness bounds the part of the hold time that a slow commit replaces.
const maxLateness = 6 * time.Millisecond

// commitDelay is the mean time from an entry's timestamp to its publication. It includes the offset between the two clocks.
type commitDelay struct{ mean time.Duration }

// measureLateness returns by how much an entry took longer than the mean. It counts
// as time in the queue, so that a slow commit and the hold time do not add up.
func (d *commitDelay) measureLateness(now, entryTime time.Time) time.Duration {
	const smoothing, clockStep = 256, time.Second
	if entryTime.IsZero() {
		return 0
	}
	excess := now.Sub(entryTime) - d.mean
	if excess.Abs() > clockStep {
		d.mean += excess
		return 0
	}
	d.mean += excess / smoothing
	return min(max(excess, -maxLateness/3), maxLateness)
}

// getFollowUpDelay grows with queueTime, so that follow-ups do not displace changes on a congested link.
func getFollowUpDelay(isLossy bool, queueTime time.Duration) time.Duration {
	if isLossy {
		return max(lossyFollowUpDelay, queueTime*3/2)
	}
	return max(followUpDelay, queueTime*3/2)
}

// timedQueue holds connections in the order of their arrival.
type timedQueue struct{ items []timedConnection }

type timedConnection struct {
	connection *connection
	time       time.Time
}

func (q *timedQueue) isEmpty() bool           { return len(q.items) == 0 }
func (q *timedQueue) getFirstTime() time.Time { return q.items[0].time }

func (q *timedQueue) push(c *connection, at time.Time) {
	q.items = append(q.items, timedConnection{c, at})
}

func (q *timedQueue) pop() timedConnection {
	first := q.items[0]
	q.items[0], q.items = timedConnection{}, q.items[1:]
	return first
}
