// Package egress divides a controller's outgoing link, so that replication never
// waits behind deltas, nor deltas behind snapshots and checkpoints.
//
// Thousands of connections that each have a packet in flight do not back off
// together, so a Budget limits their sum. It knows no link rate. Each class
// slows down when round trips show a queue or packets are lost, and bulk does so
// at a shorter queue than deltas, as LEDBAT (RFC 6817) yields to TCP. Replication
// is not limited, and meets only the queue that the classes tolerate.
// See journal/egress-budget.md.
package egress

import (
	"sync"
	"time"
)

// Class is a kind of traffic with its own rate.
type Class uint8

const (
	// ClassDelta has small deltas, and the control frames, which are charged but never wait.
	ClassDelta Class = iota
	// ClassBulk has snapshots, large deltas and checkpoints.
	ClassBulk
)

const (
	// packetCost is added to a packet's bytes. It lies between the sizes of a delta and of a full
	// packet, so that one rate is within a factor of three for a bit-rate and for a packet-rate limit.
	packetCost = 512
	// segmentSize is the payload of a full packet at an MTU of 1,500.
	segmentSize = 1400
	// targetDelay is the queueing delay that bulk tolerates. Deltas tolerate twice as much.
	targetDelay = 4 * time.Millisecond

	// sessionRate is one packet per session in 12 ms, about the peak of its deltas. A link that suits
	// the sessions carries that, so all initial and minimum rates are multiples of it.
	sessionRate = packetCost / 0.012
	// minSessionCount gives a controller with few sessions an initial rate of 100 Mbit/s.
	minSessionCount = 400

	// The network counts as lossy for lossyDuration after minLossCount losses with shorter gaps.
	minLossCount  = 3
	lossyDuration = 10 * time.Second
)

// Sample is one measured round trip.
type Sample struct {
	RoundTrip time.Duration
	// MinRoundTrip is that of the same path without queues, or 0 if it is unknown.
	MinRoundTrip time.Duration
}

// Budget has the rates of one controller. It performs no I/O and reads no clock. Any goroutine may call it.
type Budget struct {
	mutex    sync.Mutex
	limiters [2]limiter

	randomLossCount int
	lastRandomLoss  time.Time
}

// NewBudget returns the budget of a controller without sessions.
func NewBudget() *Budget {
	b := &Budget{}
	// A queue on this controller's link delays every sample, and a slow agent or a burst only some.
	getCommonDelay := func(sorted []time.Duration) time.Duration { return sorted[len(sorted)/16] }
	b.limiters[ClassDelta].policy = policy{targetDelay: 2 * targetDelay, minSampleCount: 24, maxIncrease: 0.03, getDelay: getCommonDelay}
	// Bulk also yields to a long queue on half of the paths, such as those to another site. The threshold is above the 40 ms of a delayed acknowledgement.
	b.limiters[ClassBulk].policy = policy{targetDelay: targetDelay, minSampleCount: 4, maxIncrease: 0.25, getDelay: func(sorted []time.Duration) time.Duration {
		return max(getCommonDelay(sorted), sorted[len(sorted)/2]/16)
	}}
	b.limiters[ClassBulk].uncongestedCount = 1 / increaseStep
	b.SetSessionCount(0)
	return b
}

// SetSessionCount sets the number of sessions, which scales the initial and the minimum rates.
func (b *Budget) SetSessionCount(sessionCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	deltas, bulk := &b.limiters[ClassDelta], &b.limiters[ClassBulk]
	initialRate := sessionRate * float64(max(sessionCount, minSessionCount))
	minRate := sessionRate * float64(max(sessionCount, minSessionCount/16)) / 8
	deltas.setRates(4*initialRate, minRate)
	// Deltas expand to fill a link that limits packets, so bulk is guaranteed a fifth of the sum.
	bulk.setRates(initialRate, max(minRate/4, min(deltas.sentRate, deltas.rate)/4))
}

// GetWaitTime returns the time until class may send. It is negative while the class has unused rate.
func (b *Budget) GetWaitTime(now time.Time, class Class) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(b.limiters[class].readyTime.Sub(now), -burstDuration)
}

// Charge records byteCount bytes in packetCount packets. Negative counts correct an earlier estimate.
func (b *Budget) Charge(now time.Time, class Class, byteCount, packetCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.limiters[class].charge(now, float64(byteCount+packetCost*packetCount))
	for index := range b.limiters {
		b.limiters[index].interval.sentCount += packetCount
	}
}

// CountPackets returns the number of packets that a write of byteCount bytes takes.
func CountPackets(byteCount int) int { return (byteCount + segmentSize - 1) / segmentSize }

// AddSample records a round trip that ended at now.
func (b *Budget) AddSample(now time.Time, sample Sample) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.limiters[ClassDelta].addSample(now, sample, !b.limiters[ClassBulk].canSlowDown())
	// Bulk has the lower threshold, so it tells best whether a queue explains a loss.
	lostCount := b.limiters[ClassBulk].addSample(now, sample, true)
	if lostCount > 0 {
		if now.Sub(b.lastRandomLoss) > lossyDuration {
			b.randomLossCount = 0
		}
		b.randomLossCount, b.lastRandomLoss = b.randomLossCount+lostCount, now
	}
}

// AddLoss records lostCount lost packets of one path.
func (b *Budget) AddLoss(lostCount int) {
	// maxLostCount keeps one agent, whose own link or socket buffer may be full, from slowing the others.
	const maxLostCount = 3
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index := range b.limiters {
		b.limiters[index].interval.lostCount += min(lostCount, maxLostCount)
	}
}

// ShouldSendRedundancy reports whether packets are lost without congestion, and deltas have rate to spare.
// Redundancy on a full link would cause the loss that it repairs.
func (b *Budget) ShouldSendRedundancy(now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	deltas := &b.limiters[ClassDelta]
	isLimited := now.Sub(deltas.lastDecrease) < memoryDuration && deltas.rate < deltas.initialRate/4
	return b.randomLossCount >= minLossCount && now.Sub(b.lastRandomLoss) < lossyDuration && !isLimited
}

// GetRate returns the limit of class in bytes per second, each packet counting for 512 more.
func (b *Budget) GetRate(class Class) float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.limiters[class].rate
}

// GetSlowdown returns the factor, at least 1, by which congestion keeps deltas below one packet per session in 12 ms.
func (b *Budget) GetSlowdown() float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	deltas := &b.limiters[ClassDelta]
	return max(1, deltas.initialRate/4/deltas.rate)
}
