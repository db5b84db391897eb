package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The load has the shape of the profile region, with a burst that starts at the end of the warm-up.
const (
	regionRate, regionBurstRate = 5000, 19_000
	regionBurstDuration         = 3 * time.Second
	// rareTenants is the group of the small tenants that have under 0.1% of the changes each, and busyTenants that of the others.
	rareTenants, busyTenants = lightTenant, lightTenant + 1
	largeTenants, afterBurst = 1, 2
)

type masterTask struct{ committedAt, finishedAt time.Time }

// getMasterLag returns the age of the oldest transaction that the masters have not finished. It requires mutex.
func (c *testCluster) getMasterLag() time.Duration {
	for ; len(c.masterQueue) > 0; c.masterQueue = c.masterQueue[1:] {
		if first := c.masterQueue[0]; first.finishedAt.After(time.Now()) {
			return time.Since(first.committedAt)
		}
	}
	return c.constantMasterLag
}

// runRegion has masters that need perTransaction, and 25 ns for each switch of the cluster that a transaction changes.
func runRegion(t *testing.T, perTransaction time.Duration) *testCluster {
	t.Helper()
	return runCluster(t, 1, regionBurstDuration+5*time.Second, func(c *testCluster) {
		c.getMasterDuration = func(cost Cost) time.Duration { return perTransaction + time.Duration(cost.SwitchCount)*25 }
		burstEnd, random := c.measureFrom.Add(regionBurstDuration), rand.New(rand.NewPCG(1, 2))
		startTransaction := func(group, tenant uint32, switchCount int) {
			if time.Since(burstEnd) > 4*time.Second {
				group = afterBurst
			}
			c.tasks.Go(func() {
				c.recordLatency(group, tenant, Cost{OperationCount: 1, SwitchCount: switchCount, EntryCount: switchCount})
			})
		}
		c.tasks.Go(func() {
			for ticks := time.Tick(time.Millisecond); c.ctx.Err() == nil; <-ticks {
				large := []int{0, 0, 0, 0, 0, 1, 1, 2}[random.IntN(8)]
				startTransaction(largeTenants, uint32(1+large), []int{18_000, 12_600, 7900}[large])
				rate := regionRate
				if now := time.Now(); now.After(c.measureFrom) && now.Before(burstEnd) {
					rate = regionBurstRate
				}
				for range rate / 1000 {
					// The tenant of rank n has a share in proportion to 1/n, and the busier ones are larger.
					rank, group := int(4*math.Pow(5000, random.Float64())), uint32(rareTenants)
					if rank < 120 {
						group = busyTenants
					}
					startTransaction(group, lightTenant+uint32(rank), 5+6000/rank)
				}
			}
		})
	})
}

func (c *testCluster) getLatency(group uint32, percentile int) time.Duration {
	slices.Sort(c.latencies[group])
	return c.latencies[group][len(c.latencies[group])*percentile/100]
}

func TestBurstThatOverloadsTheMastersDelaysTheTenantsWithTheMostWork(t *testing.T) {
	skipLongSimulation(t)
	// Without a limit, the masters fall behind by 1.1 s and 2 s. With 60 µs, the small tenants alone exceed their capacity.
	for perTransaction, maxLag := range map[time.Duration]time.Duration{45 * time.Microsecond: 750 * time.Millisecond, 60 * time.Microsecond: 1600 * time.Millisecond} {
		c := runRegion(t, perTransaction)
		assert.Less(t, c.longestMasterLag, maxLag, perTransaction)
		assert.Less(t, c.maxLatency[rareTenants], 10*time.Millisecond, perTransaction)
		assert.Less(t, c.getLatency(busyTenants, 90), 10*time.Millisecond, perTransaction)
		assert.Less(t, c.maxLatency[afterBurst], 10*time.Millisecond, perTransaction)
	}
}

func TestBurstWithinTheCapacityOfTheMastersDelaysNoTenant(t *testing.T) {
	skipLongSimulation(t)
	c := runRegion(t, 25*time.Microsecond)
	for group, latency := range c.maxLatency {
		assert.Less(t, latency, 10*time.Millisecond, "group %d", group)
	}
}

func TestMasterLagWithAnotherCauseDelaysNoOrdinaryTenantAndStarvesNone(t *testing.T) {
	const seconds = 5
	c := runCluster(t, 1, seconds*time.Second, func(c *testCluster) {
		c.constantMasterLag = 600 * time.Millisecond
		c.startLightLoad()
		// An ordinary tenant on most hypervisors pays more for its deltas than for its changes.
		c.startOpenLoop(2, 50, wideCost)
		c.startFlood(0, 1, 400, wideCost)
	})
	assert.Less(t, c.maxLatency[lightTenant], 10*time.Millisecond)
	assert.Less(t, c.maxLatency[2], 10*time.Millisecond)
	assert.InEpsilon(t, minLogRate*seconds, c.appliedWork[1], 0.3)
}
