package egress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyHeavyLossBehindAQueueIsAnOverflow(t *testing.T) {
	const baseRoundTrip, queuedRoundTrip = time.Millisecond, 30 * time.Millisecond
	for name, c := range map[string]struct {
		roundTrip               time.Duration
		coveredCount, lostCount int
		isOverflow              bool
	}{
		"overflow":                 {queuedRoundTrip, 4, 2, true},
		"stall":                    {queuedRoundTrip, 4, 0, false},
		"loss without a queue":     {baseRoundTrip, 4, 2, false},
		"rare losses in a stall":   {queuedRoundTrip, 20, 1, false},
		"agents that were stopped": {queuedRoundTrip, 300, 200, false},
	} {
		l, now := &PacketLimiter{}, time.Now()
		l.SetLoad(testSessionCount, Statistics{})
		for range minSampleCount {
			l.AddFeedback(now, baseRoundTrip, 0)
		}
		for range minOverflowReportCount {
			require.False(t, l.IsOverloaded(), name)
			now = now.Add(time.Millisecond)
			l.DetectOverflow(now, c.roundTrip, c.coveredCount, c.lostCount)
		}
		require.Equal(t, c.isOverflow, l.IsOverloaded(), name)
		if c.isOverflow {
			require.InEpsilon(t, testSessionCount/OverloadQueueTime.Seconds(), l.GetRate(), 0.01)
			require.True(t, l.MayOverflow(now))
		}
		require.False(t, l.MayOverflow(now.Add(maxOverflowSampleAge)), name)
	}
}

func TestChargedPacketsTakeUpToHalfOfACongestedLink(t *testing.T) {
	const linkRate = 10_000
	for chargedRate, expectedRate := range map[int]int{0: linkRate, 3000: linkRate - 3000, 50_000: linkRate / 2} {
		p, now, sentCount := &Pacer{}, time.Now(), 0
		for range time.Second / RoundInterval {
			now = now.Add(RoundInterval)
			p.ChargePackets(chargedRate / int(time.Second/RoundInterval))
			for p.Refill(now, linkRate, testSessionCount); p.HasBudget(); sentCount++ {
				p.AddPackets(1)
			}
		}
		require.InEpsilon(t, expectedRate, sentCount, 0.01, "%d charged packets/s", chargedRate)
	}
}

func TestChargedPacketsTakeAQuarterOfTheLoadLimitOnAFasterLink(t *testing.T) {
	const loadLimit = 40_000
	for linkRate, expectedRate := range map[float64]int{200_000: 30_000, 50_000: 25_000, 20_000: 10_000} {
		p, now, sentCount := &Pacer{}, time.Now(), 0
		p.SetLoadLimit(loadLimit)
		for p.Refill(now, linkRate, testSessionCount); p.HasBudget(); {
			p.AddPackets(1)
		}
		for range time.Second / RoundInterval {
			now = now.Add(RoundInterval)
			p.ChargePackets(loadLimit / int(time.Second/RoundInterval))
			for p.Refill(now, linkRate, testSessionCount); p.HasBudget(); sentCount++ {
				p.AddPackets(1)
			}
		}
		require.InEpsilon(t, expectedRate, sentCount, 0.01, "a link of %v packets/s", linkRate)
	}
}
