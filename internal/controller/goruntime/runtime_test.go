package goruntime

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCPercentKeepsTheHeapGoalAndAMinimumHeadroom(t *testing.T) {
	const residentBytes = 8 * largeHeapBytes
	for liveBytes, expected := range map[uint64]int{
		0: maxGCPercent, heapGoalBytes / 4: 300, heapGoalBytes / 2: 100, heapGoalBytes: minGCPercent, largeHeapBytes: minGCPercent,
		residentBytes / 4: 200, residentBytes / 2: 100, residentBytes: minGCPercent, 2 * residentBytes: minGCPercent,
	} {
		require.Equal(t, expected, computeGCPercent(liveBytes, residentBytes), "%d live bytes", liveBytes)
	}
	require.Equal(t, minGCPercent, computeGCPercent(2*largeHeapBytes, 0))
}

func TestControllersCollectTogetherAndWithinTheirHeadroom(t *testing.T) {
	const controllerCount, tickCount, headroomBytes, minBytesPerTick = 40, 10_000, 5 << 30, 20 << 20
	collectionTicks := map[int]bool{}
	for seed := range uint64(controllerCount) {
		random, start := rand.New(rand.NewPCG(seed, 0)), time.Unix(1.8e9, 0)
		firstTick, meanBytes := random.IntN(200), minBytesPerTick+random.Uint64N(minBytesPerTick)
		cycle, allocatedBytes := collectionCycle{endedAt: start.Add(time.Duration(firstTick) * gcInterval)}, uint64(0)
		for tick := firstTick + 1; tick < tickCount; tick++ {
			now := start.Add(time.Duration(tick)*gcInterval + time.Duration(random.IntN(20))*time.Millisecond)
			allocatedBytes += random.Uint64N(2 * meanBytes)
			require.Less(t, allocatedBytes-cycle.allocatedBytes, uint64(headroomBytes), "seed %d", seed)
			if cycle.isDue(now, allocatedBytes, headroomBytes) {
				cycle, collectionTicks[tick] = collectionCycle{endedAt: now, allocatedBytes: allocatedBytes}, true
			}
		}
	}
	// The busiest controller alone needs a collection every 128 ticks.
	require.LessOrEqual(t, len(collectionTicks), tickCount/60)
}
