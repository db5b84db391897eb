package session

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/egress"
)

// DefaultMessageRate is the number of deltas per second up to which a change
// is sent at once. A message costs far more than its bytes, so above this rate
// a change waits for others to the same agent. See journal/datagrams.md.
const DefaultMessageRate = 20_000

const (
	// holdTime is how long the last delivery of a change waits above the message rate.
	holdTime = egress.MinQueueTime
	// roundInterval is the time between two rounds while changes wait.
	roundInterval = time.Millisecond
	// messageBurst lets a controller with little load send one change to all its agents without a hold.
	messageBurst = 1000
)

// coalescer decides when the oldest queued change is due. It reads no clock.
//
// The slowest of a change's hundreds of deliveries is its latency, so for a given number of
// packets it is best that all wait equally long. A change to all sessions is spread over
// holdTime, so that its packets do not queue in front of replication.
type coalescer struct {
	// messageRate is 0 without coalescing.
	messageRate, messageTokens float64
	// packetTokens is negative after a delta of more packets than the round had left.
	packetRate, packetTokens float64
	lastRound                time.Time
}

// startRound adds the tokens since the last round. A late round makes up for one other.
func (c *coalescer) startRound(now time.Time, packetRate float64) {
	elapsed := now.Sub(c.lastRound).Seconds()
	c.messageTokens = min(c.messageTokens+elapsed*c.messageRate, messageBurst)
	c.packetTokens = min(c.packetTokens+elapsed*packetRate, 2*roundInterval.Seconds()*packetRate)
	c.lastRound, c.packetRate = now, packetRate
}

func (c *coalescer) hasBudget() bool { return c.packetTokens > 0 }

// isDue reports whether a change that has waited for age is sent now. A long queue starts early, so that its end is in time.
func (c *coalescer) isDue(age time.Duration, queueLength int) bool {
	drainTime := time.Duration(float64(queueLength) / c.packetRate * float64(time.Second))
	return c.messageRate == 0 || c.messageTokens >= 1 || age+drainTime >= holdTime
}

// addDelta bounds the debt, because deltas that have waited for egress.MaxQueueTime are sent regardless of it.
func (c *coalescer) addDelta(packetCount int) {
	c.messageTokens = max(0, c.messageTokens-1)
	c.packetTokens = max(c.packetTokens-float64(packetCount), -c.packetRate*holdTime.Seconds())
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
