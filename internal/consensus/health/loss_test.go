package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A follower sends few segments to the other followers, so its detection time has a long tail.
func TestLossyFollowerIsDetectedInTimeForMostSeeds(t *testing.T) {
	t.Parallel()
	var durations []time.Duration
	for seed := range uint64(60) {
		s := newSimulation(seed, 5, 0, nil)
		faults["loss_sent"].inject(s.nodes[1])
		durations = append(durations, s.runUntil(5*time.Second, s.nodes[1].isSuspected))
	}
	slices.Sort(durations)
	t.Logf("median %v, p90 %v, worst %v", durations[30], durations[54], durations[59])
	require.Less(t, durations[54], 150*ms)
}

func TestExtraProbesAreRareOnALinkWithUsualLoss(t *testing.T) {
	t.Parallel()
	countProbes := func(lossRate float64) int {
		s := newSimulation(1, 5, 0, func(s *simulation) { s.forEachPath(func(p *path) { p.lossRate = lossRate }) })
		s.runFor(10 * time.Second)
		return s.packetCount
	}
	lossless, lossy := countProbes(0), countProbes(0.005)
	t.Logf("%d probes without loss, %d with", lossless, lossy)
	require.Less(t, lossy, lossless*11/10)
}
