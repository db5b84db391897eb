package admission

import (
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

var smallCost, largeCost = Cost{OperationCount: 1, ByteCount: 100}, Cost{OperationCount: 2000, ByteCount: 200_000}

// outcome receives whether a transaction was applied.
type outcome = chan bool

// testCluster is a sequential log behind several schedulers, in virtual time.
type testCluster struct {
	ctx         context.Context
	tasks       sync.WaitGroup
	schedulers  []*Scheduler[outcome]
	measureFrom time.Time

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
				MaxQueuedCalls: 256, Traffic: &Traffic{}, Refuse: func(request *Request[outcome]) { request.Item <- false },
				Start: func(requests []*Request[outcome]) {
					for _, request := range requests {
						c.commitRequest(request, func() { c.schedulers[index].Finish(request, true) })
					}
				},
			}))
		}
		for _, scheduler := range c.schedulers {
			c.tasks.Go(func() { scheduler.Run(ctx) })
		}
		start(c)
		c.tasks.Wait()
		for _, scheduler := range c.schedulers {
			require.Zero(t, scheduler.GetQueuedCount())
			require.Zero(t, scheduler.startedWork)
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
	c.idleAt = c.idleAt.Add(convertToDuration(request.Cost.getWork(), logCapacity))
	if c.idleAt.After(c.measureFrom) && c.ctx.Err() == nil {
		c.appliedWork[request.Key.Tenant] += request.Cost.getWork()
	}
	time.AfterFunc(time.Until(c.idleAt)+commitLatency, func() {
		for _, scheduler := range c.schedulers {
			scheduler.config.Traffic.CountTransaction(request.Key.Tenant, request.Cost.OperationCount)
		}
		finish()
		request.Item <- true
	})
}

func (c *testCluster) applyTransaction(controller int, tenant uint32, cost Cost) bool {
	request := Request[outcome]{Item: make(outcome, 1), Key: Key{Tenant: tenant}, Cost: cost}
	switch c.schedulers[controller].Submit(request) {
	case Refused:
		return false
	case Admitted:
		c.commitRequest(&request, func() {})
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

// startLightLoad sends 1,000 transactions per second from 100 tenants, and records their latency.
func (c *testCluster) startLightLoad() {
	for offset := range uint32(100) {
		c.tasks.Go(func() {
			time.Sleep(time.Duration(offset) * time.Millisecond)
			for ticks := time.Tick(100 * time.Millisecond); c.ctx.Err() == nil; <-ticks {
				sent := time.Now()
				latency := time.Hour
				if c.applyTransaction(0, lightTenant+offset, smallCost) {
					latency = time.Since(sent)
				}
				c.mutex.Lock()
				if sent.After(c.measureFrom) && c.ctx.Err() == nil {
					c.maxLatency[lightTenant] = max(c.maxLatency[lightTenant], latency)
				}
				c.mutex.Unlock()
			}
		})
	}
}

func TestLoneTenantGetsTheWholeLog(t *testing.T) {
	for name, cost := range map[string]Cost{"small": smallCost, "large": largeCost} {
		c := runCluster(t, 1, 4*time.Second, func(c *testCluster) { c.startFlood(0, 1, 250, cost) })
		assert.Greater(t, c.appliedWork[1], 4*logCapacity*3/4, name)
	}
}

func TestFloodThroughEveryControllerLeavesOthersTheirLatency(t *testing.T) {
	const controllerCount, seconds = 5, 10
	for name, cost := range map[string]Cost{"small": smallCost, "large": {OperationCount: 500, ByteCount: 50_000}} {
		c := runCluster(t, controllerCount, seconds*time.Second, func(c *testCluster) {
			c.startLightLoad()
			for controller := range controllerCount {
				c.startFlood(controller, 1, 400, cost)
			}
		})
		assert.Less(t, c.maxLatency[lightTenant], 20*time.Millisecond, name)
		assert.InEpsilon(t, minHeavyRate*seconds, c.appliedWork[1], 0.3, name)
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
		c.startFlood(0, 3, 50, Cost{OperationCount: 1, FanOut: 4000})
	})
	assert.InEpsilon(t, c.appliedWork[1], c.appliedWork[2], 0.15)
	assert.InEpsilon(t, c.appliedWork[1], c.appliedWork[3], 0.15)
}

func TestQueuedRequestIsRefusedAtItsDeadlineOrWhenItsCallerLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started, refused := time.Now(), make(chan string, 2)
		scheduler := NewScheduler(Config[string]{
			MaxQueuedCalls: 2, Traffic: &Traffic{}, Start: func([]*Request[string]) {},
			Refuse: func(request *Request[string]) { refused <- request.Item },
		})
		go scheduler.Run(t.Context())
		submit := func(name string, done <-chan struct{}) Verdict {
			defer synctest.Wait()
			return scheduler.Submit(Request[string]{Item: name, Key: Key{Tenant: 1}, Cost: Cost{OperationCount: idleWindow}, Done: done})
		}
		left := make(chan struct{})
		require.Equal(t, []Verdict{Admitted, Queued, Queued, Queued, Refused},
			[]Verdict{submit("light", nil), submit("unfinished", nil), submit("expired", nil), submit("left", left), submit("excess", nil)})
		require.True(t, scheduler.IsFull(Key{Tenant: 1}))
		require.False(t, scheduler.IsFull(Key{Tenant: 2}))
		close(left)
		require.Equal(t, "left", <-refused)
		require.Equal(t, "expired", <-refused)
		require.Equal(t, MaxQueueDuration, time.Since(started))
	})
}
