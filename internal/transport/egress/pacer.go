package egress

import (
	"sync/atomic"
	"time"
)

const (
	// RoundInterval is the time between two rounds of deltas while changes wait.
	RoundInterval = time.Millisecond
	// messageBurst lets a controller with little load send one change to all its agents without a hold.
	messageBurst = 1000
	// A change is held for holdBatchCount batches of the log, from minQueueTime to half of MaxQueueTime.
	holdBatchCount = 10
)

// Pacer decides when the oldest queued change is sent. It reads no clock, and belongs to one goroutine, apart from RecordBatch.
//
// Above MessageRate, a change is held so that others to the same agent join it. The slowest of a change's
// hundreds of deliveries is its latency, so for a given number of packets it is best that all wait equally long.
// A change to all sessions is spread over that time, so that its packets do not queue in front of replication.
type Pacer struct {
	// MessageRate is in deltas per second. With 0, no change is held.
	MessageRate float64

	// packetTokens is negative after a delta of more packets than the round had left.
	messageTokens, packetRate, packetTokens float64
	lastRound                               time.Time
	// batchDuration is the mean of the arguments of RecordBatch.
	batchDuration atomic.Int64
}

// RecordBatch takes the time that the replica needed to apply one batch of its log. That grows when the controller is
// short of CPU time, and a longer hold then leaves more of it to commits. One goroutine may call it, concurrently with the other methods.
func (p *Pacer) RecordBatch(duration time.Duration) {
	// With this bound, a single large transaction has no effect.
	sample, mean := min(duration, MaxQueueTime/holdBatchCount), time.Duration(p.batchDuration.Load())
	p.batchDuration.Store(int64(mean + time.Duration(meanWeight*float64(sample-mean))))
}

func (p *Pacer) getHoldTime() time.Duration {
	return min(max(holdBatchCount*time.Duration(p.batchDuration.Load()), minQueueTime), MaxQueueTime/2)
}

// StartRound adds the tokens since the last round, at the rate of a PacketLimiter. A late round makes up for one other.
func (p *Pacer) StartRound(now time.Time, packetRate float64) {
	elapsed := now.Sub(p.lastRound).Seconds()
	p.messageTokens = min(p.messageTokens+elapsed*p.MessageRate, messageBurst)
	p.packetTokens = min(p.packetTokens+elapsed*packetRate, 2*RoundInterval.Seconds()*packetRate)
	p.lastRound, p.packetRate = now, packetRate
}

// HasBudget reports whether the round may send another delta or tail loss probe.
func (p *Pacer) HasBudget() bool { return p.packetTokens > 0 }

// IsDue reports whether a change that has waited for age is sent now. A long queue starts early, so that its end is in time.
func (p *Pacer) IsDue(age time.Duration, queueLength int) bool {
	drainTime := time.Duration(float64(queueLength) / p.packetRate * float64(time.Second))
	return p.HasBudget() && (p.MessageRate == 0 || p.messageTokens >= 1 || age+drainTime >= p.getHoldTime())
}

// AddDelta charges a delta of packetCount packets.
func (p *Pacer) AddDelta(packetCount int) {
	p.messageTokens = max(0, p.messageTokens-1)
	p.AddPackets(packetCount)
}

// AddPackets bounds the debt, because a delta that has waited for MaxQueueTime is sent regardless of it.
func (p *Pacer) AddPackets(packetCount int) {
	p.packetTokens = max(p.packetTokens-float64(packetCount), -p.packetRate*minQueueTime.Seconds())
}
