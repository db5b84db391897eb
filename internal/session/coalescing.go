package session

import "time"

// DefaultMessageRate is the number of deltas per second up to which a change
// is sent at once. A message costs far more than its bytes, so above this rate
// a change waits for others to the same agent. See journal/datagrams.md.
const DefaultMessageRate = 20_000

const (
	// holdTime is how long the last delivery of a change waits above the message rate.
	holdTime = 14 * time.Millisecond
	// roundInterval is the time between two rounds while changes wait.
	roundInterval = time.Millisecond
	// minRoundSize is the number of messages that a round may always send, which is one system call.
	minRoundSize = 64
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
	// roundSize is the number of messages per roundInterval.
	roundSize int
	lastRound time.Time
}

// startRound returns the number of messages that the round may send. A late round makes up for one other.
func (c *coalescer) startRound(now time.Time, sessionCount int) (messageCount int) {
	elapsed := now.Sub(c.lastRound)
	c.messageTokens = min(c.messageTokens+elapsed.Seconds()*c.messageRate, messageBurst)
	c.lastRound, c.roundSize = now, max(minRoundSize, sessionCount/int(holdTime/roundInterval))
	return int(time.Duration(c.roundSize) * min(elapsed, 2*roundInterval) / roundInterval)
}

// isDue reports whether a change that has waited for age is sent now. A long queue starts early, so that its end is in time.
func (c *coalescer) isDue(age time.Duration, queueLength int) bool {
	drainTime := roundInterval * time.Duration(queueLength) / time.Duration(c.roundSize)
	return c.messageRate == 0 || c.messageTokens >= 1 || age+drainTime >= holdTime
}

func (c *coalescer) addDelta() { c.messageTokens = max(0, c.messageTokens-1) }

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
