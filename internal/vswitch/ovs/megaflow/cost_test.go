package megaflow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

func TestCacheStatusSumsTheDatapaths(t *testing.T) {
	const output = `system@ovs-system:
  flows         : (current 13000) (avg 12000) (max 14000) (limit 200000)
  offloaded flows : 0
  dump duration : 100ms
  ufid enabled : true

  4: (keys 6500)
  5: (keys 6500)
netdev@ovs-netdev:
  flows         : (current 7) (avg 7) (max 9) (limit 10000)
  dump duration : 1ms
  ufid enabled : true

  6: (keys 7)
`
	require.Equal(t, Status{megaflowCount: 13007, threadCount: 2, roundCost: 201 * time.Millisecond}, ParseStatus(output))
	for cost, expected := range map[time.Duration]time.Duration{0: 0, time.Millisecond: 201 * time.Millisecond / 2, time.Second: time.Second / 2} {
		require.Equal(t, expected, ParseStatus(output).GetDuration(cost))
	}
}

func TestCostFollowsTheRoundsAfterWrites(t *testing.T) {
	estimator, writes := NewCostEstimator(), vswitch.Difference{}
	poll := func(count, megaflowCount int, roundCost time.Duration, isWriting bool) (cost time.Duration) {
		for index := range count {
			status := Status{megaflowCount: megaflowCount, roundCost: roundCost / 10} // A round that only collects statistics.
			if index%4 == 0 {
				status.roundCost = roundCost
			}
			if isWriting {
				writes.Adds++
			}
			cost = estimator.AddPoll(status, writes)
		}
		return cost
	}
	require.Zero(t, poll(100, minPacedMegaflowCount-1, time.Second, true))
	require.Equal(t, 150*time.Millisecond, poll(100, 10000, 80*time.Millisecond, false))
	require.InDelta(t, 80*time.Millisecond, poll(200, 10000, 80*time.Millisecond, true), float64(time.Millisecond))
	require.InDelta(t, 400*time.Millisecond, poll(200, 10000, 400*time.Millisecond, true), float64(time.Millisecond))
	require.Greater(t, poll(2, 0, 0, true), 300*time.Millisecond, "a flush")
	require.Zero(t, poll(40, 0, 0, true))
}
