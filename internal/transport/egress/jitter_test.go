package egress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newStarvedBottleneck has the round trips of a host that lacks a third of its CPU time: 3 to 10 ms at the second percentile, and twice that at the median.
func newStarvedBottleneck() *bottleneck {
	b := newBottleneck()
	b.maxStall, b.meanJitter = 10*time.Millisecond, 8*time.Millisecond
	return b
}

func TestStarvedHostDoesNotLowerTheRate(t *testing.T) {
	b := newStarvedBottleneck()
	throughput, _, _ := b.run(10 * time.Second)
	require.Greater(t, throughput, 0.99*offeredRate)
}

func TestLimitedLinkOfAStarvedHostKeepsABoundedQueue(t *testing.T) {
	for _, packetRate := range []float64{15_000, 30_000} {
		b := newStarvedBottleneck()
		b.packetRate, b.queueLimit = packetRate, 5000
		b.run(2 * time.Second)
		throughput, delay, dropRatio := b.run(time.Minute)
		require.Greater(t, throughput, 0.9*packetRate)
		require.Less(t, delay, 2*targetDelay)
		require.Zero(t, dropRatio)
	}
}

func TestJitterOfAStarvedHostIsNoQueueForWaitingTransfers(t *testing.T) {
	b := newStarvedBottleneck()
	b.run(time.Second)
	b.waitingCount, b.bulkDelay = 100, targetDelay
	b.run(5 * time.Second)
	require.Zero(t, b.limiter.lastOverload)
}
