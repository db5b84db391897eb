package egress

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pathFixture has 800 sessions on equal hosts. Each is sent a packet every 10 ms.
type pathFixture struct {
	table    PathTable
	limiter  PacketLimiter
	sessions []*Path
	states   []PathState
	now      time.Time
	random   *rand.Rand
}

func newPathFixture(hostCount int) *pathFixture {
	f := &pathFixture{now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 2)), states: make([]PathState, testSessionCount)}
	for index := range testSessionCount {
		host := index * hostCount / testSessionCount
		f.sessions = append(f.sessions, f.table.AddSession(netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)})))
	}
	f.limiter.SetLoad(testSessionCount, Statistics{})
	return f
}

// run lets the first host lose firstLoss of its packets, and the others otherLoss. It returns the highest slowdown.
func (f *pathFixture) run(duration time.Duration, firstLoss, otherLoss float64) (slowdown float64, isRedundant bool) {
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(10 * time.Millisecond) {
		_, isRedundant = f.limiter.AddSent(f.now, testSessionCount)
		for index, path := range f.sessions {
			loss, lostCount := otherLoss, 0
			if path == f.sessions[0] {
				loss = firstLoss
			}
			if f.random.Float64() < loss {
				lostCount = 1
			}
			lostCount, f.states[index] = f.table.AddFeedback(f.now, path, lostCount)
			f.limiter.AddFeedback(f.now, time.Millisecond, lostCount)
		}
		slowdown = max(slowdown, f.limiter.GetSlowdown())
	}
	return slowdown, isRedundant
}

func TestOneStarvedHostAffectsNoOtherSession(t *testing.T) {
	for _, hostCount := range []int{2, 4, 10, 800} {
		f := newPathFixture(hostCount)
		slowdown, isRedundant := f.run(3*time.Second, 0.8, 0)
		require.InDelta(t, 1, slowdown, 0, "%d hosts", hostCount)
		require.False(t, isRedundant, "%d hosts", hostCount)
		require.Equal(t, PathState{IsLossy: true, Interval: maxPathInterval}, f.states[0])
		require.Zero(t, f.states[testSessionCount-1])

		f.run(lossyDuration, 0, 0)
		require.Zero(t, f.states[0], "the host has recovered")
	}
}

func TestStarvedHostOnALossyNetworkLowersNoOtherRate(t *testing.T) {
	f := newPathFixture(10)
	slowdown, isRedundant := f.run(3*time.Second, 0.8, 0.005)
	require.InDelta(t, 1, slowdown, 0)
	require.True(t, isRedundant)
	require.Zero(t, f.states[testSessionCount-1].Interval)
}

func TestLossOnAllPathsCountsForTheLink(t *testing.T) {
	for _, hostCount := range []int{1, 2, 10, 800} {
		f := newPathFixture(hostCount)
		_, isRedundant := f.run(200*time.Millisecond, 0.005, 0.005)
		require.True(t, isRedundant, "%d hosts", hostCount)
		f.run(200*time.Millisecond, 0.4, 0.4)
		require.True(t, f.limiter.IsOverloaded(), "%d hosts", hostCount)
	}
}

func TestPathIsForgottenWithItsLastSession(t *testing.T) {
	f := newPathFixture(10)
	f.run(time.Second, 0.5, 0.5)
	for _, path := range f.sessions {
		f.table.RemoveSession(path)
	}
	sharedLostCount, _ := f.table.AddFeedback(f.now, f.sessions[0], 1)
	require.Zero(t, sharedLostCount)
	require.Empty(t, f.table.paths)
}
