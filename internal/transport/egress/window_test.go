package egress

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const megabit = 1e6 / 8

// runOnLink calls check with a link that a fleet's snapshots keep busy.
func runOnLink(t *testing.T, name string, config linkConfig, check func(*testing.T, *link)) {
	t.Helper()
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) { check(t, newLink(t.Context(), config, 400, 100<<10)) })
	})
}

func newLinkConfig() linkConfig {
	return linkConfig{byteRate: 400 * megabit, usedShare: 0.25, roundTrips: []time.Duration{2 * time.Millisecond}}
}

func TestBulkTakesTheSpareCapacityAndKeepsTheQueueShort(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 1))
		drawLogarithmic := func(low, high float64) float64 { return low * math.Pow(high/low, random.Float64()) }
		roundTrip := time.Duration(drawLogarithmic(0.1, 30) * float64(time.Millisecond))
		config := linkConfig{
			byteRate: drawLogarithmic(100, 2000) * megabit, usedShare: 0.8 * random.Float64(), roundTrips: []time.Duration{roundTrip},
			lossRatio: []float64{0, 0, 0.005, 0.02}[random.IntN(4)], maxJitter: time.Duration(random.IntN(2)) * 4 * time.Millisecond,
		}
		runOnLink(t, fmt.Sprint(seed), config, func(t *testing.T, l *link) {
			start, steady := l.measure(time.Second, nil), l.measure(2*time.Second, nil)
			t.Logf("link %+v\nstart %+v\nsteady %+v", config, start, steady)
			require.Greater(t, start.utilization, 0.33)
			require.Greater(t, steady.utilization, 0.9)
			require.Less(t, steady.medianQueueDelay, 2*targetDelay+roundTrip/2)
			require.Less(t, max(start.p99QueueDelay, steady.p99QueueDelay), 4*targetDelay+roundTrip)
		})
	}
}

func TestOtherCausesDoNotCloseTheWindow(t *testing.T) {
	for name, test := range map[string]struct {
		change         func(*linkConfig)
		minUtilization float64
	}{
		"0.5% random loss": {func(c *linkConfig) { c.lossRatio = 0.005 }, 0.97},
		"10% random loss":  {func(c *linkConfig) { c.lossRatio = 0.1 }, 0.97},
		"jitter of 8 ms":   {func(c *linkConfig) { c.maxJitter = 8 * time.Millisecond }, 0.8},
		"jitter of 20 ms":  {func(c *linkConfig) { c.maxJitter = 20 * time.Millisecond }, 0.8},
		// The link is usable for three quarters of the time.
		"stalls of 100 ms": {func(c *linkConfig) { c.stallDuration = 100 * time.Millisecond }, 0.75},
		"a longer path":    {func(c *linkConfig) { c.extraDelay = 80 * time.Millisecond }, 0.97},
		"two sites":        {func(c *linkConfig) { c.roundTrips = append(c.roundTrips, 60*time.Millisecond) }, 0.97},
		"slow receivers":   {func(c *linkConfig) { c.slowShare = 0.5 }, 0.8},
		"a busy CPU":       {func(c *linkConfig) { c.maxTurnDuration = 4 * time.Millisecond }, 0.9},
		"dead receivers":   {func(c *linkConfig) { c.deadShare = 0.2 }, 0.97},
	} {
		runOnLink(t, name, newLinkConfig(), func(t *testing.T, l *link) {
			l.measure(time.Second, nil)
			l.measure(5*time.Second, test.change)
			steady := l.measure(5*time.Second, nil)
			t.Logf("%+v", steady)
			require.Greater(t, steady.utilization, test.minUtilization)
			require.Less(t, steady.p99QueueDelay, 60*time.Millisecond)
		})
	}
}

// The acknowledgements of a slice then arrive before its turn has ended.
func TestTransfersCompleteAlthoughTheirTurnsOutlastTheRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newLinkConfig()
		config.maxTurnDuration = 40 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		l := newLink(ctx, config, 0, 0)
		var transfers sync.WaitGroup
		for range 100 {
			transfers.Go(func() { l.runTransfer(ctx, 100<<10) })
		}
		transfers.Wait()
		require.NoError(t, ctx.Err())
	})
}

func TestWindowGrowsWhileTheLinkHasNoQueue(t *testing.T) {
	config := newLinkConfig()
	config.socketDelay = 2 * targetDelay
	runOnLink(t, "bytes wait in their sockets", config, func(t *testing.T, l *link) {
		l.measure(500*time.Millisecond, nil)
		steady := l.measure(2*time.Second, nil)
		t.Logf("%+v", steady)
		require.Greater(t, steady.utilization, 0.9)
		require.Less(t, steady.p99QueueDelay, 4*targetDelay)
	})
}

func TestWindowFollowsAChangeOfTheLink(t *testing.T) {
	runOnLink(t, "ten times slower and back", newLinkConfig(), func(t *testing.T, l *link) {
		l.measure(time.Second, func(c *linkConfig) { c.byteRate = 2000 * megabit })
		change := l.measure(2*time.Second, func(c *linkConfig) { c.byteRate = 200 * megabit })
		slower := l.measure(time.Second, nil)
		faster := l.measure(time.Second, func(c *linkConfig) { c.byteRate = 2000 * megabit })
		t.Logf("change %+v\nslower %+v\nfaster %+v", change, slower, faster)
		require.Less(t, change.p99QueueDelay, 500*time.Millisecond, "followers do not become stale")
		require.Less(t, slower.p99QueueDelay, 20*time.Millisecond)
		require.Greater(t, min(slower.utilization, faster.utilization), 0.9)
	})
}

func TestQueueStaysBoundedWhereTheMinimumWindowFillsTheLink(t *testing.T) {
	config := newLinkConfig()
	config.byteRate, config.usedShare = 10*megabit, 0.8
	runOnLink(t, "2 Mbit/s to spare", config, func(t *testing.T, l *link) {
		l.measure(20*time.Second, nil)
		steady := l.measure(10*time.Second, nil)
		t.Logf("%+v", steady)
		require.Greater(t, steady.utilization, 0.9)
		require.Less(t, steady.p99QueueDelay.Seconds(), 4*minWindow/config.getSpareRate())
	})
}
