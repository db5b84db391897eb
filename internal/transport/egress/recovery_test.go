package egress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// causeOverflow reports the acknowledgements of an overflowing queue.
func (b *bottleneck) causeOverflow() {
	for range minOverflowReportCount {
		b.limiter.DetectOverflow(b.now, 30*time.Millisecond, 4, 2)
	}
}

func TestRateRecoversQuicklyAfterAShortOverflow(t *testing.T) {
	b := newBottleneck()
	b.causeOverflow()
	require.Less(t, b.limiter.GetRate(), 0.1*offeredRate)
	b.run(300 * time.Millisecond)
	require.Greater(t, b.limiter.GetRate(), 0.95*offeredRate)
}

func TestRecoveryEndsOnALinkThatStaysSlow(t *testing.T) {
	b := newBottleneck()
	b.packetRate = 5000
	b.causeOverflow()
	_, _, dropRatio := b.run(3 * time.Second)
	require.Zero(t, dropRatio)
	require.Less(t, b.limiter.targetRate, b.packetRate)
}

func TestLossBeforeAHalvingIsAnswered(t *testing.T) {
	b := newBottleneck()
	sentAt := b.now.Add(-time.Millisecond)
	require.False(t, b.limiter.IsLossAnswered(sentAt))
	b.causeOverflow()
	b.run(time.Second)
	require.True(t, b.limiter.IsLossAnswered(sentAt))
	require.False(t, b.limiter.IsLossAnswered(b.now))
}

// The pacer takes the charged packets from the limit, so a decrease from the deltas' rate alone would halve that rate.
func TestDecreaseCountsChargedPackets(t *testing.T) {
	const limit = 20_000
	l, now := &PacketLimiter{packetRate: limit, baseRoundTrip: time.Millisecond}, time.Unix(1e9, 0)
	l.SetLoad(100, Statistics{})
	l.beginInterval(now)
	for range adjustmentInterval / time.Millisecond {
		now = now.Add(time.Millisecond)
		l.AddSent(now, limit/2/1000)
		l.AddCharged(limit / 2 / 1000)
		l.AddFeedback(now, 20*time.Millisecond, 0)
	}
	require.InEpsilon(t, rateDecrease*limit, l.GetRate(), 0.01)
}

func TestLossBehindAQueueIsAnsweredOnceItHasDrained(t *testing.T) {
	b := newBottleneck()
	b.packetRate, b.queueLimit = 30_000, 5000
	b.run(100 * time.Millisecond)
	sentAt := b.now.Add(-time.Millisecond)
	require.False(t, b.limiter.IsLossAnswered(sentAt))
	b.packetRate = 1e6
	b.run(100 * time.Millisecond)
	require.True(t, b.limiter.IsLossAnswered(sentAt))
}
