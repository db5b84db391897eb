package admission

import (
	"cmp"
	"context"
	"slices"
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
	logCapacity = 250_000
	lightTenant = 1000
	// lightWorkRate is that of startLightLoad.
	lightWorkRate  = 9000
	warmUpDuration = 2 * time.Second
)

var (
	smallCost, largeCost = Cost{OperationCount: 1}, Cost{OperationCount: 2000}
	// wideCost is that of a port of a tenant that is on every hypervisor.
	wideCost = Cost{OperationCount: 1, SwitchCount: 4000, EntryCount: 4000}
)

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
	// backlog is a delivery delay that no load causes.
	backlog, tailBacklog, constantMasterLag time.Duration
	senderPressure                          float64
	// switchCapacity, unless it is 0, is the entries per second that all switches write, in order.
	switchCapacity float64
	latency        time.Duration
	// getMasterDuration, unless nil, returns the time that each master needs for a transaction, after the log.
	getMasterDuration func(Cost) time.Duration

	mutex                                 sync.Mutex
	idleAt, switchesIdleAt, mastersIdleAt time.Time
	// masterQueue has the transactions that the masters have not finished, and longestMasterLag the longest that one has waited.
	masterQueue      []masterTask
	longestMasterLag time.Duration
	// busyDuration is the time that the log needs for all that it has been given.
	busyDuration time.Duration
	appliedWork  map[uint32]int
	maxLatency   map[uint32]time.Duration
	// latencies has what maxLatency is the maximum of.
	latencies map[uint32][]time.Duration
	// deliveryDelays has the queue of the switches at the end of each recordLatency.
	deliveryDelays []time.Duration
}

// runCluster runs the callers that start adds for warmUpDuration, and measures them for duration.
func runCluster(t *testing.T, controllerCount int, duration time.Duration, start func(*testCluster)) (c *testCluster) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), warmUpDuration+duration)
		defer cancel()
		c = &testCluster{ctx: ctx, latency: commitLatency, measureFrom: time.Now().Add(warmUpDuration), appliedWork: map[uint32]int{}, maxLatency: map[uint32]time.Duration{}}
		c.latencies = map[uint32][]time.Duration{}
		for index := range controllerCount {
			c.schedulers = append(c.schedulers, NewScheduler(Config[outcome]{
				MaxQueuedCalls: 2048, GetMeasurements: c.newMeasurer(),
				Refuse: func(request *Request[outcome]) { request.Item <- false },
				Start: func(requests []*Request[outcome]) {
					for _, request := range requests {
						c.commitRequest(request, func() { c.schedulers[index].FinishQueued(request, true) })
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

// skipLongSimulation leaves the race detector the shorter simulations, which make the same calls.
func skipLongSimulation(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("it simulates hundreds of thousands of transactions")
	}
	t.Parallel()
}

func (c *testCluster) newMeasurer() func() Measurements {
	var measuredDuration time.Duration
	return func() Measurements {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		queued := max(0, time.Until(c.idleAt))
		busyDuration := c.busyDuration - queued - measuredDuration
		measuredDuration += busyDuration
		return Measurements{
			BatchSeconds: busyDuration.Seconds(), SquaredBatchSeconds: queued.Seconds() * sampleInterval.Seconds(),
			DeliveryDelay: max(c.backlog, time.Until(c.switchesIdleAt)), TailDeliveryDelay: c.tailBacklog, SenderPressure: c.senderPressure,
			MasterLag: c.getMasterLag(),
		}
	}
}

func (c *testCluster) commitRequest(request *Request[outcome], finish func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); c.idleAt.Before(now) {
		c.idleAt = now
	}
	cost := cmp.Or(c.executedCosts[request.Key.Tenant], request.Cost)
	duration := convertToDuration(float64(cost.getLogWork()), logCapacity)
	c.idleAt, c.busyDuration = c.idleAt.Add(duration), c.busyDuration+duration
	if c.idleAt.After(c.measureFrom) && c.ctx.Err() == nil {
		c.appliedWork[request.Key.Tenant] += cost.getWork()
	}
	if c.switchCapacity > 0 {
		c.switchesIdleAt = time.Now().Add(max(0, time.Until(c.switchesIdleAt)) + convertToDuration(float64(cost.EntryCount), c.switchCapacity))
	}
	if c.getMasterDuration != nil {
		lag := max(0, time.Until(c.mastersIdleAt)) + c.getMasterDuration(cost)
		c.mastersIdleAt, c.longestMasterLag = time.Now().Add(lag), max(c.longestMasterLag, lag)
		c.masterQueue = append(c.masterQueue, masterTask{time.Now(), c.mastersIdleAt})
	}
	time.AfterFunc(time.Until(c.idleAt)+c.latency, func() {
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
		c.maxLatency[group], c.latencies[group] = max(c.maxLatency[group], latency), append(c.latencies[group], latency)
		c.deliveryDelays = append(c.deliveryDelays, max(0, time.Until(c.switchesIdleAt)))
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

// startOpenLoop sends the transactions of tenant at a constant rate, and records their latency.
func (c *testCluster) startOpenLoop(tenant uint32, perSecond int, cost Cost) {
	c.tasks.Go(func() {
		for ticks := time.Tick(time.Second / time.Duration(perSecond)); c.ctx.Err() == nil; <-ticks {
			c.tasks.Go(func() { c.recordLatency(tenant, tenant, cost) })
		}
	})
}

func (c *testCluster) getDeliveryDelay(percentile int) time.Duration {
	slices.Sort(c.deliveryDelays)
	return c.deliveryDelays[len(c.deliveryDelays)*percentile/100]
}

// checkLargeTenantIsNotDelayed measures from extraWarmUp after the usual warm-up.
func checkLargeTenantIsNotDelayed(t *testing.T, perSecond int, extraWarmUp time.Duration) {
	for _, latency := range []time.Duration{commitLatency, 60 * time.Millisecond} {
		c := runCluster(t, 1, 2*time.Second, func(c *testCluster) {
			c.latency, c.switchCapacity, c.measureFrom = latency, 100e6, c.measureFrom.Add(extraWarmUp)
			c.startLightLoad()
			c.startOpenLoop(1, perSecond, wideCost)
		})
		assert.Less(t, c.maxLatency[1], latency+5*time.Millisecond, "the tenant is delayed at %d per second, latency %v", perSecond, latency)
	}
}

func TestLargeTenantIsNotDelayedWhileNoResourceIsShort(t *testing.T) {
	checkLargeTenantIsNotDelayed(t, 1000, 0)
	checkLargeTenantIsNotDelayed(t, 10_000, time.Second)
}

func TestFastLargeTenantIsNotDelayedAtItsStart(t *testing.T) {
	checkLargeTenantIsNotDelayed(t, 10_000, 0)
}

func TestLargeTenantDoesNotWaitForTheLargeTransactionsOfAnother(t *testing.T) {
	c := runCluster(t, 1, 5*time.Second, func(c *testCluster) {
		c.startLightLoad()
		c.startOpenLoop(1, 1000, wideCost)
		c.startOpenLoop(2, 1, Cost{OperationCount: 2500, EntryCount: 20_000 * entriesPerWork})
	})
	assert.Less(t, c.maxLatency[1], c.maxLatency[lightTenant]+5*time.Millisecond)
}

func TestShortageOfAFailoverDoesNotDelayALargeTenant(t *testing.T) {
	c := runCluster(t, 1, 3*time.Second, func(c *testCluster) {
		c.startLightLoad()
		c.startOpenLoop(1, 1000, wideCost)
		for _, step := range []struct{ at, backlog time.Duration }{{2500 * time.Millisecond, 60 * time.Millisecond}, {3 * time.Second, 0}} {
			time.AfterFunc(step.at, func() {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.backlog = step.backlog
			})
		}
	})
	assert.Less(t, c.maxLatency[1], 10*time.Millisecond)
}

func TestFewSlowSwitchesHoldAWideFloodAtTheInitialRate(t *testing.T) {
	const seconds = 3
	for _, switchCount := range []int{4000, 40_000} {
		cost := Cost{OperationCount: 1, SwitchCount: switchCount, EntryCount: switchCount}
		c := runCluster(t, 1, seconds*time.Second, func(c *testCluster) {
			c.tailBacklog = time.Second
			c.startLightLoad()
			c.startFlood(0, 1, 400, cost)
		})
		assert.Less(t, c.appliedWork[1], initialHeavyRate*seconds*11/10)
		assert.Greater(t, c.appliedWork[1], 1500*cost.getWork()*seconds)
	}
}

func TestSenderNearItsCPULimitHoldsAWideFloodAtTheInitialRate(t *testing.T) {
	const seconds = 3
	c := runCluster(t, 1, seconds*time.Second, func(c *testCluster) {
		c.senderPressure = 0.9
		c.startLightLoad()
		c.startFlood(0, 1, 400, wideCost)
	})
	assert.Less(t, c.appliedWork[1], initialHeavyRate*seconds*11/10)
	assert.Greater(t, c.appliedWork[1], 1500*wideCost.getWork()*seconds)
}

func TestDistantSwitchesAreNoShortage(t *testing.T) {
	c := runCluster(t, 1, 2*time.Second, func(c *testCluster) {
		c.backlog = 45 * time.Millisecond
		c.startLightLoad()
		c.startOpenLoop(1, 1000, wideCost)
	})
	assert.Less(t, c.maxLatency[1], 10*time.Millisecond)
}

func TestDelayWithAnotherCauseDoesNotHoldALargeTenantForGood(t *testing.T) {
	skipLongSimulation(t)
	c := runCluster(t, 1, 14*time.Second, func(c *testCluster) {
		c.measureFrom = c.measureFrom.Add(10 * time.Second)
		c.startLightLoad()
		c.startOpenLoop(1, 1000, wideCost)
		c.tasks.Go(func() {
			time.Sleep(time.Second)
			for count, ticks := 0, time.Tick(300*time.Millisecond); c.ctx.Err() == nil; <-ticks {
				c.mutex.Lock()
				c.backlog, count = time.Duration(45+10*(count%3))*time.Millisecond, count+1
				c.mutex.Unlock()
			}
		})
	})
	assert.Less(t, c.maxLatency[1], 10*time.Millisecond)
}

func TestControllerWithoutSessionsAdmitsByTheMedianBacklog(t *testing.T) {
	const small, large = 60 * time.Millisecond, 300 * time.Millisecond
	for median, ages := range map[time.Duration][]time.Duration{small: {small, time.Minute, 0}, large: {large, large, 0}} {
		c := runCluster(t, 1, 2*time.Second, func(c *testCluster) {
			c.startLightLoad()
			c.startOpenLoop(1, 1000, wideCost)
			time.AfterFunc(time.Second, func() { c.schedulers[0].SetClusterBacklogs(ages) })
		})
		assert.Equal(t, median == large, c.maxLatency[1] > 10*time.Millisecond, "median %v", median)
	}
}

func TestManyMediumTenantsThatOverloadTheSwitchesAreSlowed(t *testing.T) {
	const seconds, tenantCount = 5, 40
	c := runCluster(t, 1, seconds*time.Second, func(c *testCluster) {
		c.switchCapacity, c.measureFrom = 150_000*entriesPerWork, c.measureFrom.Add(2*time.Second)
		c.startLightLoad()
		for tenant := range uint32(tenantCount) {
			c.tasks.Go(func() {
				// Each is within baseAllowance.
				for ticks := time.Tick(20 * time.Millisecond); c.ctx.Err() == nil; <-ticks {
					c.tasks.Go(func() { c.applyTransaction(0, 1+tenant, Cost{OperationCount: 1, EntryCount: 125 * entriesPerWork}) })
				}
			})
		}
	})
	assert.Less(t, c.maxLatency[lightTenant], 10*time.Millisecond)
	assert.Less(t, c.getDeliveryDelay(99), severePressure*maxDeliveryDelay*2)
}

func TestLoneTenantGetsTheWholeLog(t *testing.T) {
	for name, cost := range map[string]Cost{"small": smallCost, "large": largeCost} {
		c := runCluster(t, 1, time.Second, func(c *testCluster) { c.startFlood(0, 1, 250, cost) })
		assert.Greater(t, c.appliedWork[1], logCapacity*3/4, name)
	}
}

func TestFloodThroughEveryControllerLeavesOthersTheirLatency(t *testing.T) {
	skipLongSimulation(t)
	const controllerCount, seconds = 5, 10
	for name, cost := range map[string]Cost{"small": smallCost, "large": {OperationCount: 500}} {
		c := runCluster(t, controllerCount, seconds*time.Second, func(c *testCluster) {
			c.startLightLoad()
			for controller := range controllerCount {
				c.startFlood(controller, 1, 400, cost)
			}
		})
		assert.Less(t, c.maxLatency[lightTenant], 20*time.Millisecond, name)
		assert.Greater(t, c.appliedWork[1], logCapacity*seconds/2, name)
	}
}

func TestFloodOnAnotherControllerGetsTheCapacityOfTheSwitches(t *testing.T) {
	skipLongSimulation(t)
	const seconds = 20
	for _, perSecond := range []int{1000, 8000} {
		c := runCluster(t, 2, seconds*time.Second, func(c *testCluster) {
			c.switchCapacity, c.measureFrom = float64(perSecond*wideCost.EntryCount), c.measureFrom.Add(seconds*time.Second/2)
			c.startLightLoad()
			c.startFlood(1, 1, 400, wideCost)
		})
		assert.Greater(t, c.appliedWork[1], wideCost.getWork()*perSecond*seconds/2/2, "%d per second", perSecond)
		assert.Less(t, c.getDeliveryDelay(99), 3*maxDeliveryDelay, "%d per second", perSecond)
	}
}

func TestFloodOnAnotherControllerLeavesOthersTheirLatency(t *testing.T) {
	skipLongSimulation(t)
	c := runCluster(t, 2, 10*time.Second, func(c *testCluster) {
		c.startLightLoad()
		c.startFlood(1, 1, 400, smallCost)
	})
	assert.Less(t, c.maxLatency[lightTenant], 10*time.Millisecond)
}

func TestHeavyTenantsShareByWork(t *testing.T) {
	skipLongSimulation(t)
	c := runCluster(t, 1, 20*time.Second, func(c *testCluster) {
		c.startLightLoad()
		c.startFlood(0, 1, 500, smallCost)
		c.startFlood(0, 2, 4, largeCost)
		c.startFlood(0, 3, 50, Cost{OperationCount: 1, EntryCount: 125 * entriesPerWork})
	})
	assert.InEpsilon(t, c.appliedWork[1], c.appliedWork[2], 0.15)
	assert.InEpsilon(t, c.appliedWork[1], c.appliedWork[3], 0.15)
}

func TestTenantPaysForItsExecutedCostAndNotItsEstimate(t *testing.T) {
	const seconds = 20
	for name, executed := range map[string]Cost{"operations": {OperationCount: 500}, "entries": {OperationCount: 1, EntryCount: 390 * entriesPerWork}} {
		c := runCluster(t, 3, seconds*time.Second, func(c *testCluster) {
			c.executedCosts, c.backlog = map[uint32]Cost{1: executed}, time.Second
			c.startLightLoad()
			c.startFlood(1, 1, 8, smallCost)
		})
		assert.InEpsilon(t, lightWorkRate/2*seconds, c.appliedWork[1], 0.3, name)
	}
}

func TestFloodWithALowEstimateLeavesOthersTheirLatency(t *testing.T) {
	for name, executed := range map[string]Cost{"operations": {OperationCount: 500}, "entries": {OperationCount: 1, EntryCount: 390 * entriesPerWork}} {
		c := runCluster(t, 3, 20*time.Second, func(c *testCluster) {
			c.executedCosts = map[uint32]Cost{1: executed}
			c.startLightLoad()
			c.startFlood(1, 1, 8, smallCost)
		})
		assert.Less(t, c.maxLatency[lightTenant], 20*time.Millisecond, name)
	}
}

func TestFloodsOfSeveralTenantsShareOneRate(t *testing.T) {
	skipLongSimulation(t)
	const seconds = 10
	for _, tenantCount := range []uint32{4, 12} {
		c := runCluster(t, 1, seconds*time.Second, func(c *testCluster) {
			c.startLightLoad()
			for tenant := range tenantCount {
				c.startFlood(0, 1+tenant, 100, smallCost)
			}
		})
		assert.Less(t, c.maxLatency[lightTenant], 10*time.Millisecond, "%d tenants", tenantCount)
		assert.Greater(t, c.appliedWork[1], logCapacity/2*seconds/int(tenantCount), "%d tenants", tenantCount)
		for tenant := range tenantCount {
			assert.InEpsilon(t, c.appliedWork[1], c.appliedWork[1+tenant], 0.3, "%d tenants", tenantCount)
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
		assert.Greater(t, float64(c.appliedWork[1]), minLogRate*minRateFactor*seconds/2)
		assert.Less(t, float64(c.appliedWork[1]), initialHeavyRate*minRateFactor*seconds*1.1)
	}
}

func TestLargeTransactionWaitsForTheBacklogOfThePreviousOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogStart, backlogEnd = 350 * time.Millisecond, 2 * time.Second
		createdAt, startTimes := time.Now(), make(chan time.Duration, 1)
		scheduler := NewScheduler(Config[int]{
			MaxQueuedCalls: 2, Start: func([]*Request[int]) { startTimes <- time.Since(createdAt) },
			GetMeasurements: func() Measurements {
				if elapsed := time.Since(createdAt); elapsed > backlogStart && elapsed < backlogEnd {
					return Measurements{DeliveryDelay: elapsed}
				}
				return Measurements{}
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
			MaxQueuedCalls: 2, GetMeasurements: func() Measurements { return Measurements{} }, Start: func([]*Request[string]) {},
			Refuse: func(request *Request[string]) { refused <- request.Item },
		})
		go scheduler.Run(t.Context())
		submit := func(name string, done <-chan struct{}) Decision {
			defer synctest.Wait()
			return scheduler.Submit(Request[string]{Item: name, Key: Key{Tenant: 1}, Cost: Cost{OperationCount: maxWindow}, Done: done})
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
	wideCost := Cost{OperationCount: 1, EntryCount: 125 * entriesPerWork}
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

func TestBusyClusterRegainsItsRateAfterAStall(t *testing.T) {
	skipLongSimulation(t)
	const tenantCount, perSecond, seconds = 22, 1000, 2
	c := runCluster(t, 1, (8+seconds)*time.Second, func(c *testCluster) {
		c.measureFrom = c.measureFrom.Add(8 * time.Second)
		c.startLightLoad()
		// Each is within its allowance, and together they keep the log busy for 83% of the time.
		for tenant := range uint32(tenantCount) {
			c.startOpenLoop(1+tenant, perSecond, smallCost)
		}
		for _, step := range []struct{ at, backlog time.Duration }{{time.Second, time.Second}, {1500 * time.Millisecond, 0}} {
			time.AfterFunc(step.at, func() {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.backlog = step.backlog
			})
		}
	})
	for tenant := range uint32(tenantCount) {
		assert.Less(t, c.maxLatency[1+tenant], 20*time.Millisecond, "tenant %d", 1+tenant)
	}
}

func TestSlowTailDelaysALargeTenantOnlyBriefly(t *testing.T) {
	for _, test := range []struct{ tailDuration, recoveryDuration time.Duration }{{sampleInterval, 0}, {500 * time.Millisecond, 4 * time.Second}} {
		c := runCluster(t, 1, test.recoveryDuration+2*time.Second, func(c *testCluster) {
			c.measureFrom = c.measureFrom.Add(test.recoveryDuration)
			c.startLightLoad()
			c.startOpenLoop(1, 4000, wideCost)
			start := warmUpDuration + sampleInterval/2
			for _, step := range []struct{ at, backlog time.Duration }{{start, time.Second}, {start + test.tailDuration, 0}} {
				time.AfterFunc(step.at, func() {
					c.mutex.Lock()
					defer c.mutex.Unlock()
					c.tailBacklog = step.backlog
				})
			}
		})
		assert.Less(t, c.maxLatency[1], 10*time.Millisecond, "after a slow tail of %v", test.tailDuration)
	}
}
