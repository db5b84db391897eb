package egress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sendChange returns the time until the last of deltaCount deltas of packetCount packets each is sent.
func sendChange(p *Pacer, deltaCount, packetCount int) (age time.Duration) {
	for start := p.lastRound.Add(RoundInterval); ; age += RoundInterval {
		for p.StartRound(start.Add(age), minPeakRate); deltaCount > 0 && p.IsDue(age, deltaCount); deltaCount-- {
			p.AddDelta(packetCount)
		}
		if deltaCount == 0 {
			return age
		}
	}
}

func TestPacerHoldsChangesOnlyAboveTheMessageRate(t *testing.T) {
	p := &Pacer{MessageRate: 1, lastRound: time.Unix(1e9, 0), messageTokens: 10}
	require.Zero(t, sendChange(p, 10, 1))
	require.Equal(t, minQueueTime, sendChange(p, 10, 1))
	require.InDelta(t, minQueueTime, sendChange(p, 800, 1), float64(RoundInterval), "a long queue starts early")
}

func TestPacerSpreadsLongDeltasByTheirPackets(t *testing.T) {
	p := &Pacer{lastRound: time.Unix(1e9, 0)}
	require.InEpsilon(t, 800.0*10/minPeakRate, sendChange(p, 800, 10).Seconds(), 0.05)
}

func TestPacerHoldsChangesLongerOnlyWhileBatchesStaySlow(t *testing.T) {
	p := &Pacer{MessageRate: 1, lastRound: time.Unix(1e9, 0)}
	for _, step := range []struct {
		batchCount              int
		batchDuration, expected time.Duration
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
		require.InDelta(t, step.expected, sendChange(p, 10, 1), float64(RoundInterval), "%+v", step)
	}
}
