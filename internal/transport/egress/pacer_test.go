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
		batchDuration, expected time.Duration
	}{
		{500, time.Millisecond / 2, 0},
		{1, time.Second, 0},
		{500, 3 * time.Millisecond, 28 * time.Millisecond},
		{500, time.Second, MaxQueueTime/2 - 2*RoundInterval},
		{300, time.Millisecond / 2, 0},
	} {
		for range step.batchCount {
			p.RecordBatch(step.batchDuration)
		}
		require.InDelta(t, step.expected, sendChange(p, getPeakRate(testSessionCount), 1), float64(RoundInterval), "%+v", step)
	}
}
