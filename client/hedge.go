package client

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	minimumHedgeDelay = 25 * time.Millisecond
	maximumHedgeDelay = 50 * time.Millisecond
	// delayPerOperation extends delays and timeouts for large transactions.
	delayPerOperation = 200 * time.Microsecond
	// unhedgedAttemptTimeout ends an attempt when hedging is disabled.
	unhedgedAttemptTimeout = 2 * time.Second
	// The budget bounds speculative hedges; see call.selectHedgeTarget.
	hedgeBudgetPerSecond = 100
	hedgeBudgetBurst     = 50
)

// hedgeBudget serializes a rate.Limiter. Allow reads the clock before it locks,
// so concurrent callers move the limiter's time backward and mint extra tokens.
type hedgeBudget struct {
	mutex   sync.Mutex
	limiter *rate.Limiter
}

func (b *hedgeBudget) takeToken() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.limiter.Allow()
}

// latencyEstimator is an exponentially weighted mean of attempt latencies.
// Concurrent updates may lose a sample, which is harmless.
type latencyEstimator struct{ mean atomic.Int64 }

func (l *latencyEstimator) addSample(latency time.Duration) {
	mean := l.mean.Load()
	l.mean.Store(mean + (int64(min(latency, maximumHedgeDelay))-mean)/32)
}

func (l *latencyEstimator) getHedgeDelay() time.Duration {
	return min(max(4*time.Duration(l.mean.Load()), minimumHedgeDelay), maximumHedgeDelay)
}

// selectHedgeTarget runs each time the hedge delay passes without a result. It
// steers new calls away from silent endpoints, and returns the endpoint for an
// additional attempt, or nil.
//
// A hedge is free if there is evidence that it helps: another endpoint has
// served a whole call, from request to response, during which this call's
// endpoints completed nothing. Under overload a whole call takes long, so a gap
// between two batches of responses is no evidence. Any other hedge is
// speculative and needs budget.
func (c *call) selectHedgeTarget() *endpoint {
	threshold := getMonotonicTime() - c.hedgeDelay
	silentSince := c.lastAttemptStart
	for _, pending := range c.pending {
		if pending.getLastCompletion() < threshold {
			pending.demote(healthSilent)
		}
		silentSince = max(silentSince, pending.getLastCompletion())
	}
	if silentSince < threshold {
		lacksEvidence := func(e *endpoint) bool {
			return time.Duration(e.lastCompletedStart.Load()) <= silentSince || c.isPending(e)
		}
		if target := c.client.pool.selectEndpoint(lacksEvidence); target != nil {
			return target
		}
	}
	if target := c.client.pool.selectEndpoint(c.isPendingOrFailed); target != nil && c.client.hedgeBudget.takeToken() {
		return target
	}
	return nil
}
