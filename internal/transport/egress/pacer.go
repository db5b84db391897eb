package egress

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// RoundInterval is the time between two rounds of deltas while the budget is spent.
	RoundInterval = time.Millisecond
	// peakBurstTime lets six changes to all sessions leave at once unless the link is congested.
	// A load of three quarters of the peak rate would empty a bucket of two about 1% of the time.
	peakBurstTime = 6 * minQueueTime
	// A replica whose batches of the log take more than slowBatchDuration, for minSlowDuration, is short of CPU time.
	// It then sends one packet per session in cpuBatchCount batches, but at least one in half of MaxQueueTime, and minCPURate in all.
	slowBatchDuration = 1400 * time.Microsecond
	cpuBatchCount     = 10
	minCPURate        = 20_000
	// minSlowDuration exceeds a garbage collection or a takeover. A lower rate would only prolong their backlog.
	minSlowDuration = 250 * time.Millisecond
	// maxDebtTime bounds the debt of a delta that has more packets than the budget.
	maxDebtTime = 14 * time.Millisecond
	// Charged packets take at most maxChargedShare of a congested link's budget, so changes advance whatever the agents send.
	maxChargedShare = 0.5
	// They take less of the load limit, which is below the link's rate. The deltas' bytes hardly fall with their number, so half of it would hold them for 500 ms.
	maxChargedLoadShare = 0.25
	maxUnpaidTime       = 100 * time.Millisecond
)

// Pacer is the token bucket of the deltas' packets. It delays nothing while the link and the CPU keep up.
// Otherwise it lowers the rate, and the changes to a waiting session share a packet.
// It reads no clock. Apart from RecordBatch and GetCPUPressure, it is not safe for concurrent use. See journal/send-at-once.md.
type Pacer struct {
	// tokens is negative after a delta of more packets than were left.
	packetRate, tokens float64
	loadLimit          float64
	// lastFastBatch is the last Refill at which the batches were not slow.
	lastRefill, lastFastBatch time.Time
	// batchDuration is the mean of the arguments of RecordBatch.
	batchDuration atomic.Int64
	// chargedCount sums the arguments of ChargePackets since the last Refill, and unpaidCount what earlier ones have left.
	chargedCount atomic.Int64
	unpaidCount  float64
}

// ChargePackets records packets that could not wait for the budget, or that the kernel sends in answer to an agent. Any goroutine may call it.
func (p *Pacer) ChargePackets(packetCount int) { p.chargedCount.Add(int64(packetCount)) }

// RecordBatch takes the time that the replica needed to apply one batch of its log. That grows when the controller is
// short of CPU time, and fewer packets then leave more of it to commits. One goroutine may call it, concurrently with the other methods.
func (p *Pacer) RecordBatch(duration time.Duration) {
	// With this bound, a single large transaction has no effect.
	sample, mean := min(duration, MaxQueueTime/cpuBatchCount), time.Duration(p.batchDuration.Load())
	p.batchDuration.Store(int64(mean + time.Duration(meanWeight*float64(sample-mean))))
}

// GetCPUPressure is above 1 while slow batches lower the rate. Any goroutine may call it.
func (p *Pacer) GetCPUPressure() float64 {
	return float64(p.batchDuration.Load()) / float64(slowBatchDuration)
}

// SetLoadLimit bounds the mean rate from the next Refill on, whatever the link allows. A packetRate of 0 ends that.
func (p *Pacer) SetLoadLimit(packetRate float64) { p.loadLimit = packetRate }

// Refill adds the tokens since its last call. linkRate is that of a PacketLimiter. It returns the number of packets charged in that time.
func (p *Pacer) Refill(now time.Time, linkRate float64, sessionCount int) (chargedCount int) {
	p.packetRate = linkRate
	burst := peakBurstTime.Seconds() * linkRate
	if batchDuration := time.Duration(p.batchDuration.Load()); batchDuration <= slowBatchDuration {
		p.lastFastBatch = now
	} else if now.Sub(p.lastFastBatch) > minSlowDuration {
		p.packetRate = min(linkRate, max(minCPURate, float64(sessionCount)/min(cpuBatchCount*batchDuration, MaxQueueTime/2).Seconds()))
	}
	if p.loadLimit > 0 {
		p.packetRate = min(p.packetRate, p.loadLimit)
	}
	added, paid := now.Sub(p.lastRefill).Seconds()*p.packetRate, 0.0
	chargedCount = int(p.chargedCount.Swap(0))
	p.unpaidCount = min(p.unpaidCount+float64(chargedCount), maxUnpaidTime.Seconds()*p.packetRate)
	if linkRate < getPeakRate(sessionCount) {
		burst = 2 * RoundInterval.Seconds() * p.packetRate // A late round makes up for one other.
	}
	if p.loadLimit > 0 { // One change to all sessions may still leave at once.
		burst = min(burst, float64(sessionCount)+2*RoundInterval.Seconds()*p.packetRate)
	}
	if linkRate < getPeakRate(sessionCount) || p.loadLimit > 0 {
		paid = min(math.Floor(p.unpaidCount), p.getChargedShare(linkRate)*added)
		p.unpaidCount -= paid
	} else {
		p.unpaidCount = 0
	}
	p.tokens, p.lastRefill = min(p.tokens+added-paid, burst), now
	return chargedCount
}

// getChargedShare leaves the deltas no more than they would have of linkRate without the load limit.
func (p *Pacer) getChargedShare(linkRate float64) float64 {
	if p.loadLimit == 0 {
		return maxChargedShare
	}
	return max(maxChargedLoadShare, 1-(1-maxChargedShare)*linkRate/p.packetRate)
}

// GetRate returns the packets per second as of the last Refill.
func (p *Pacer) GetRate() float64 { return max(p.packetRate, minPacketRate) }

// HasBudget reports whether another delta or tail loss probe may be sent.
func (p *Pacer) HasBudget() bool { return p.tokens > 0 }

// AddPackets charges packetCount packets.
func (p *Pacer) AddPackets(packetCount int) {
	p.tokens = max(p.tokens-float64(packetCount), -p.packetRate*maxDebtTime.Seconds())
}
