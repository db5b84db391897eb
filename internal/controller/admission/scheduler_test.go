package admission

import (
	"cmp"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	commitLatency = 3 * time.Millisecond
	// logCapacity is the work per second that the simulated log executes.
	logCapacity    = 250_000
	lightTenant    = 1000
	warmUpDuration = 2 * time.Second
)

var smallCost, largeCost = Cost{OperationCount: 1}, Cost{OperationCount: 2000}

// outcome receives whether a transaction was applied.
type outcome = chan bool

// testCluster is a sequential log behind several schedulers, in virtual time.
type testCluster struct {
	ctx         context.Context
	tasks       sync.WaitGroup
	schedulers  []*Scheduler[outcome]
	measureFrom time.Time
	// executedCosts has the tenants whose transactions cost other than their estimates.
	executedCosts map[uint32]Cost
	backlog       time.Duration

	mutex       sync.Mutex
	idleAt      time.Time
	appliedWork map[uint32]int
	maxLatency  map[uint32]time.Duration
}

// runCluster runs the callers that start adds for warmUpDuration, and measures them for duration.
func runCluster(t *testing.T, controllerCount int, duration time.Duration, start func(*testCluster)) (c *testCluster) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), warmUpDuration+duration)
		defer cancel()
		c = &testCluster{ctx: ctx, measureFrom: time.Now().Add(warmUpDuration), appliedWork: map[uint32]int{}, maxLatency: map[uint32]time.Duration{}}
		for index := range controllerCount {
			c.schedulers = append(c.schedulers, NewScheduler(Config[outcome]{
				MaxQueuedCalls: 256, GetBacklog: func() time.Duration { return c.backlog },
				Refuse: func(request *Request[outcome]) { request.Item <- false },
				Start: func(requests []*Request[outcome]) {
					for _, request := range requests {
						c.commitRequest(request, func() { c.schedulers[index].FinishQueued(request.Cost) })
					}
				},
			}))
		}
		start(c)
		for _, scheduler := range c.schedulers {
			c.tasks.Go(func() { scheduler.Run(ctx) })
		}
		c.tasks.Wait()
		for _, scheduler := range c.schedulers {
			require.Zero(t, scheduler.GetQueuedCount())
			require.Zero(t, scheduler.startedWork)
			require.Zero(t, scheduler.admittedOperationCount)
		}
	})
	return c
}

func (c *testCluster) commitRequest(request *Request[outcome], finish func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); c.idleAt.Before(now) {
		c.idleAt = now
	}
	cost := cmp.Or(c.executedCosts[request.Key.Tenant], request.Cost)
	c.idleAt = c.idleAt.Add(convertToDuration(float64(transactionWork+cost.OperationCount), logCapacity))
	if c.idleAt.After(c.measureFrom) && c.ctx.Err() == nil {
		c.appliedWork[request.Key.Tenant] += cost.getWork()
	}
	time.AfterFunc(time.Until(c.idleAt)+commitLatency, func() {
		for _, scheduler := range c.schedulers {
			scheduler.RecordExecutions(Execution{Key: request.Key, Cost: cost})
		}
		finish()
		request.Item <- true
	})
}

func (c *testCluster) applyTransaction(controller int, tenant uint32, cost Cost) bool {
	request := Request[outcome]{Item: make(outcome, 1), Key: Key{Tenant: tenant}, Cost: cost, ByteCount: 100 * cost.OperationCount}
	switch c.schedulers[controller].Submit(request) {
	case Refused:
		return false
	case Admitted:
		c.commitRequest(&request, func() {})
	case AdmittedToWindow:
		c.commitRequest(&request, func() { c.schedulers[controller].FinishAdmitted(cost) })
	case Queued:
	}
	return <-request.Item
}

func (c *testCluster) startFlood(controller int, tenant uint32, callerCount int, cost Cost) {
	for range callerCount {
		c.tasks.Go(func() {
			for c.ctx.Err() == nil {
				if !c.applyTransaction(controller, tenant, cost) {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
}

// recordLatency applies a transaction of tenant, and adds its latency to maxLatency[group].
func (c *testCluster) recordLatency(group, tenant uint32, cost Cost) {
	sent, latency := time.Now(), time.Hour
	if c.applyTransaction(0, tenant, cost) {
		latency = time.Since(sent)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sent.After(c.measureFrom) && c.ctx.Err() == nil {
		c.maxLatency[group] = max(c.maxLatency[group], latency)
	}
}

// startLightLoad sends 1,000 transactions per second from 100 tenants, and records their latency.
func (c *testCluster) startLightLoad() {
	for offset := range uint32(100) {
		c.tasks.Go(func() {
			time.Sleep(time.Duration(offset) * time.Millisecond)
			for ticks := time.Tick(100 * time.Millisecond); c.ctx.Err() == nil; <-ticks {
				c.recordLatency(lightTenant, lightTenant+offset, smallCost)
			}
		})
	}
}

func TestLoneTenantGetsTheWholeLog(t *testing.T) {
	for name, cost := range map[string]Cost{"small": smallCost, "large": largeCost} {
		c := runCluster(t, 1, time.Second, func(c *testCluster) { c.startFlood(0, 1, 250, cost) })
		assert.Greater(t, c.appliedWork[1], logCapacity*3/4, name)
	}
}

func TestFloodThroughEveryControllerLeavesOthersTheirLatency(t *testing.T) {
	const controllerCount, seconds = 5, 10
	for name, cost := range map[string]Cost{"small": smallCost, "large": {OperationCount: 500}} {
		c := runCluster(t, controllerCount, seconds*time.Second, func(c *testCluster) {
			c.startLightLoad()
			for controller := range controllerCount {
				c.startFlood(controller, 1, 400, cost)
			}
		})
		assert.Less(t, c.maxLatency[lightTenant], 20*time.Millisecond, name)
		assert.InDelta(t, minHeavyRate*seconds, c.appliedWork[1], 0.3*minHeavyRate*seconds, name)
	}
}

func TestFloodOnAnotherControllerIsLimited(t *testing.T) {
	c := runCluster(t, 2, 10*time.Second, func(c *testCluster) {
		c.startLightLoad()
		c.startFlood(1, 1, 400, smallCost)
	})
	assert.InEpsilon(t, minHeavyRate*10, c.appliedWork[1], 0.3)
}

func TestHeavyTenantsShareByWork(t *testing.T) {
	c := runCluster(t, 1, 20*time.Second, func(c *testCluster) {
		c.startLightLoad()
		c.startFlood(0, 1, 500, smallCost)
		c.startFlood(0, 2, 4, largeCost)
		c.startFlood(0, 3, 50, Cost{OperationCount: 1, SwitchCount: 4000})
	})
	assert.InEpsilon(t, c.appliedWork[1], c.appliedWork[2], 0.15)
	assert.InEpsilon(t, c.appliedWork[1], c.appliedWork[3], 0.15)
}

func TestTenantPaysForItsExecutedCostAndNotItsEstimate(t *testing.T) {
	const seconds = 20
	for name, executed := range map[string]Cost{"operations": {OperationCount: 500}, "entries": {OperationCount: 1, EntryCount: 200_000}} {
		c := runCluster(t, 3, seconds*time.Second, func(c *testCluster) {
			c.executedCosts = map[uint32]Cost{1: executed}
			c.startLightLoad()
			c.startFlood(1, 1, 8, smallCost)
		})
		assert.InDelta(t, minHeavyRate*seconds, c.appliedWork[1], 0.3*minHeavyRate*seconds, name)
	}
}

func TestFloodsOfSeveralTenantsShareOneRate(t *testing.T) {
	const seconds = 10
	for _, tenantCount := range []uint32{4, 12} {
		c := runCluster(t, 1, seconds*time.Second, func(c *testCluster) {
			c.startLightLoad()
			for tenant := range tenantCount {
				c.startFlood(0, 1+tenant, 100, smallCost)
			}
		})
		assert.Less(t, c.maxLatency[lightTenant], 10*time.Millisecond, "%d tenants", tenantCount)
		for tenant := range tenantCount {
			assert.InEpsilon(t, minHeavyRate*seconds/tenantCount, c.appliedWork[1+tenant], 0.3, "%d tenants", tenantCount)
		}
	}
}

func TestBacklogSlowsHeavyTenantsOnlyAndStarvesNone(t *testing.T) {
	const seconds = 20
	for _, hasLightLoad := range []bool{true, false} {
		c := runCluster(t, 1, seconds*time.Second, func(c *testCluster) {
			c.backlog = 2 * time.Second
			if hasLightLoad {
				c.startLightLoad()
			}
			c.startFlood(0, 1, 400, smallCost)
		})
		assert.Less(t, c.maxLatency[lightTenant], 10*time.Millisecond)
		assert.Greater(t, float64(c.appliedWork[1]), minHeavyRate*minRateFactor*seconds/2)
		assert.Less(t, float64(c.appliedWork[1]), maxHeavyRate*minRateFactor*seconds*1.1)
	}
}

func TestLargeTransactionWaitsForTheBacklogOfThePreviousOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogStart, backlogEnd = 350 * time.Millisecond, 2 * time.Second
		createdAt, startTimes := time.Now(), make(chan time.Duration, 1)
		scheduler := NewScheduler(Config[int]{
			MaxQueuedCalls: 2, Start: func([]*Request[int]) { startTimes <- time.Since(createdAt) },
			GetBacklog: func() time.Duration {
				if elapsed := time.Since(createdAt); elapsed > backlogStart && elapsed < backlogEnd {
					return elapsed
				}
				return 0
			},
		})
		go scheduler.Run(t.Context())
		request := Request[int]{Key: Key{Tenant: 1}, Cost: Cost{OperationCount: 5000, EntryCount: 20_000_000}}
		scheduler.RecordExecutions(Execution{Key: request.Key, Cost: request.Cost})
		require.Equal(t, Queued, scheduler.Submit(request))
		startTime := <-startTimes
		require.GreaterOrEqual(t, startTime, backlogEnd)
		require.Less(t, startTime, backlogEnd+time.Second)
	})
}

func TestQueuedRequestIsRefusedAtItsDeadlineOrWhenItsCallerLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started, refused := time.Now(), make(chan string, 2)
		scheduler := NewScheduler(Config[string]{
			MaxQueuedCalls: 2, GetBacklog: func() time.Duration { return 0 }, Start: func([]*Request[string]) {},
			Refuse: func(request *Request[string]) { refused <- request.Item },
		})
		go scheduler.Run(t.Context())
		submit := func(name string, done <-chan struct{}) Decision {
			defer synctest.Wait()
			return scheduler.Submit(Request[string]{Item: name, Key: Key{Tenant: 1}, Cost: Cost{OperationCount: idleLimits.window}, Done: done})
		}
		left := make(chan struct{})
		require.Equal(t, []Decision{Queued, Queued, Queued, Refused},
			[]Decision{submit("unfinished", nil), submit("expired", nil), submit("left", left), submit("excess", nil)})
		require.True(t, scheduler.IsFull(Key{Tenant: 1}))
		require.False(t, scheduler.IsFull(Key{Tenant: 2}))
		close(left)
		require.Equal(t, "left", <-refused)
		require.Equal(t, "expired", <-refused)
		require.Equal(t, MaxQueueDuration, time.Since(started))
	})
}

func TestTenantWithinItsAllowanceRecoversFromABurstDuringABacklog(t *testing.T) {
	wideCost := Cost{OperationCount: 1, SwitchCount: 4000}
	c := runCluster(t, 1, 10*time.Second, func(c *testCluster) {
		c.backlog, c.measureFrom = time.Second, c.measureFrom.Add(5*time.Second)
		c.startLightLoad()
		c.tasks.Go(func() {
			time.Sleep(warmUpDuration / 4)
			for range 40 {
				c.tasks.Go(func() { c.applyTransaction(0, 1, wideCost) })
			}
			// This is a third of the light tenants' work.
			for ticks := time.Tick(45 * time.Millisecond); c.ctx.Err() == nil; <-ticks {
				c.tasks.Go(func() { c.recordLatency(1, 1, wideCost) })
			}
		})
	})
	assert.Less(t, c.maxLatency[1], 10*time.Millisecond)
}
