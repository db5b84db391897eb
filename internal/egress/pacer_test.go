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
