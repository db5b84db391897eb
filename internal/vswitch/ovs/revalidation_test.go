package ovs

import (
	"testing"
	"time"

	"github.com/ovn-org/libovsdb/ovsdb"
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
	require.Equal(t, cacheStatus{megaflowCount: 13007, threadCount: 2, roundCost: 201 * time.Millisecond}, parseCacheStatus(output))
}

func TestCostFollowsTheRoundsAfterWrites(t *testing.T) {
	estimator, writes := costEstimator{megaflowCost: initialMegaflowCost}, vswitch.Difference{}
	poll := func(count, megaflowCount int, roundCost time.Duration, isWriting bool) (cost time.Duration) {
		for index := range count {
			status := cacheStatus{megaflowCount: megaflowCount, roundCost: roundCost / 10} // A round that only collects statistics.
			if index%4 == 0 {
				status.roundCost = roundCost
			}
			if isWriting {
				writes.Adds++
			}
			cost = estimator.addPoll(status, writes)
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

func TestMaxRevalidatorIsRaisedOnlyForSlowRevalidations(t *testing.T) {
	var guard evictionGuard
	now, root := time.Now(), &rootRow{OtherConfig: map[string]string{}}
	plan := func(delay, duration time.Duration) ovsdb.Mutator {
		now = now.Add(delay)
		if changes := guard.planSetting(now, root, duration); changes != nil {
			return changes[0].operations[0].Mutations[0].Mutator
		}
		return ""
	}
	require.Empty(t, plan(0, slowRevalidation-1))
	require.Equal(t, ovsdb.MutateOperationInsert, plan(0, slowRevalidation))
	root.OtherConfig[maxRevalidatorKey] = raisedMaxRevalidator
	require.Empty(t, plan(time.Hour, slowRevalidation/2))
	require.Empty(t, plan(restoreDelay-1, 0))
	require.Equal(t, ovsdb.MutateOperationDelete, plan(1, 0))
	root.OtherConfig[maxRevalidatorKey] = "500"
	require.Empty(t, plan(0, time.Second))
	require.Empty(t, plan(time.Hour, 0))
}
