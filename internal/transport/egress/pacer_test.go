package egress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testSessionCount = 800

// sendChange returns the time until each session has been sent a delta of packetCount packets, after an idle second.
func sendChange(p *Pacer, linkRate float64, packetCount int) (age time.Duration) {
	deltaCount := testSessionCount
	for start := p.lastRefill.Add(time.Second); ; age += RoundInterval {
		for p.Refill(start.Add(age), linkRate, testSessionCount); deltaCount > 0 && p.HasBudget(); deltaCount-- {
			p.AddPackets(packetCount)
		}
		if deltaCount == 0 {
			return age
		}
	}
}

func TestPacerDelaysAChangeToAllSessionsOnlyOnACongestedLink(t *testing.T) {
	require.Zero(t, sendChange(&Pacer{}, getPeakRate(testSessionCount), 1))
	require.InDelta(t, 38*time.Millisecond, sendChange(&Pacer{}, 20_000, 1), float64(RoundInterval))
}

func TestPacerSpreadsLongDeltasByTheirPackets(t *testing.T) {
	require.InEpsilon(t, 800.0*10/minPeakRate, sendChange(&Pacer{}, minPeakRate, 10).Seconds(), 0.05)
}

func TestPacerLowersTheRateOnlyWhileBatchesStaySlow(t *testing.T) {
	p := &Pacer{}
	for _, step := range []struct {
		batchCount              int
		batchDuration, interval time.Duration
	}{
		{500, time.Millisecond, minQueueTime},
		{1, time.Second, minQueueTime},
		{500, 3 * time.Millisecond, 30 * time.Millisecond},
		{500, time.Second, MaxQueueTime / 2},
		{200, time.Millisecond, minQueueTime},
	} {
		for range step.batchCount {
			p.RecordBatch(step.batchDuration)
		}
		require.Zero(t, sendChange(p, getPeakRate(testSessionCount), 1), "a single change needs little CPU time: %+v", step)
		require.InEpsilon(t, testSessionCount/step.interval.Seconds(), p.GetRate(), 0.01, "%+v", step)
	}
}

func TestPacerKeepsTheRateThroughAShortBacklog(t *testing.T) {
	p, start, peakRate := &Pacer{}, time.Now(), getPeakRate(testSessionCount)
	p.Refill(start, peakRate, testSessionCount)
	for range 100 {
		p.RecordBatch(8 * time.Millisecond)
	}
	p.Refill(start.Add(minSlowDuration), peakRate, testSessionCount)
	require.InEpsilon(t, peakRate, p.GetRate(), 0.01)
	p.Refill(start.Add(minSlowDuration+RoundInterval), peakRate, testSessionCount)
	require.Less(t, p.GetRate(), peakRate/2)
}
