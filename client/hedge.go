package client

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// The hedge delay is four times the mean latency, within these bounds. A hedge cannot
	// succeed before a silent leader is replaced, which takes longer than the upper one.
	minimumHedgeDelay = 25 * time.Millisecond
	maximumHedgeDelay = 200 * time.Millisecond
	// demotionDelay is the silence after which an endpoint gets no new calls, even
	// without evidence. Shorter gaps are common under overload, when relaying makes it worse.
	demotionDelay = 150 * time.Millisecond
	// lostAttemptTimeout is the wait before a hedge if the endpoint completes other calls.
	lostAttemptTimeout = time.Second
	// delayPerOperation extends delays and timeouts for large transactions.
	delayPerOperation = 200 * time.Microsecond
	// unhedgedAttemptTimeout ends an attempt when hedging is disabled.
	unhedgedAttemptTimeout = 2 * time.Second
	// uploadDelayPerByte extends it, for one of four uploads that share 100 kB/s. That extension doubles after each timeout.
	uploadDelayPerByte = 40 * time.Microsecond
	// maximumFirstUploadDelay leaves time for a second attempt.
	maximumFirstUploadDelay = DefaultTimeout / 2

	// All hedges spend the tokens of one bucket. Speculative ones may take only its
	// first speculativeHedgeBurst, so that they cannot use up what a failover needs.
	hedgeBudgetPerSecond  = 100
	hedgeBudgetCapacity   = 4096
	speculativeHedgeBurst = 50
)

func computeUploadDelay(byteCount int) time.Duration {
	return min(time.Duration(byteCount)*uploadDelayPerByte, maximumFirstUploadDelay)
}

// hedgeBudget bounds the load that hedges add.
type hedgeBudget struct {
	mutex   sync.Mutex
	limiter *rate.Limiter
}

func newHedgeBudget() *hedgeBudget {
	return &hedgeBudget{limiter: rate.NewLimiter(hedgeBudgetPerSecond, hedgeBudgetCapacity)}
}

// takeToken reads the clock under the mutex: an earlier time after a later one would mint tokens.
func (b *hedgeBudget) takeToken(hasEvidence bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return (hasEvidence || b.limiter.Tokens() >= hedgeBudgetCapacity-speculativeHedgeBurst+1) && b.limiter.Allow()
}

// startHedge does nothing if target is nil, or the budget is spent.
func (c *call) startHedge(target *endpoint, hasEvidence bool) {
	if target == nil || !c.client.hedgeBudget.takeToken(hasEvidence) {
		return
	}
	if c.isApply() {
		c.client.hedgeCount.Add(1)
	}
	c.startAttempt(target)
}

// followRouting ends the attempts on avoided endpoints, so that the call is retried as after a closed
// connection. That needs no budget: verdicts are damped, and overload causes none. It also hedges
// a read whose endpoints are all unresponsive, and an Apply that waits only for a former leader.
func (c *call) followRouting() {
	if !c.isRepeatable {
		return
	}
	owner := c.client.pool
	for _, pending := range c.pending {
		if owner.isAvoided(pending.target) {
			pending.expire(errSuspected)
		}
	}
	switch first := c.pending[0]; {
	case c.denial != nil || slices.ContainsFunc(c.pending, hasResult):
	case !c.isApply():
		if !slices.ContainsFunc(c.pending, func(a *attempt) bool { return a.target.isResponsive() }) {
			c.startHedge(owner.selectEndpoint(func(e *endpoint) bool { return c.isPendingOrFailed(e) || !e.isResponsive() }), true)
		}
	case len(c.pending) == 1 && !c.client.disableHedging && first.leaderTerm != 0 && first.leaderTerm < owner.leaderTerm.Load() && owner.leader.Load() != first.target:
		c.startHedge(c.selectTarget(), true)
	}
}

// handleTimeout follows attemptTimeout, and returns the time until its next call.
func (c *call) handleTimeout() time.Duration {
	switch {
	case !c.isApply():
		// A read may take long by its nature, so only a probe shows whether its endpoint is stuck.
		age := getMonotonicTime() - c.lastAttemptStart
		for _, pending := range c.pending {
			if age < maximumProbeInterval {
				pending.target.requestProbe()
			}
		}
		return min(max(age, minimumHedgeDelay), maximumProbeInterval)
	case c.denial != nil || slices.ContainsFunc(c.pending, hasResult):
	case c.client.disableHedging:
		c.pending[0].target.demote(healthSilent)
		c.pending[0].expire(fmt.Errorf("no response within %v", c.attemptTimeout))
		c.attemptTimeout, c.uploadDelay = c.attemptTimeout+c.uploadDelay, 2*c.uploadDelay
	default:
		c.startHedge(c.selectHedgeTarget())
	}
	// The interval grows with the age, or the timers of a backlog of calls would take the CPU that ends it.
	return min(max((getMonotonicTime()-c.lastAttemptStart)/4, minimumHedgeDelay), lostAttemptTimeout) + c.sizeDelay
}

// selectHedgeTarget steers new calls away from silent endpoints, and returns the endpoint for an
// additional attempt of an Apply, or nil. An endpoint that completes other calls is only slow.
//
// There is evidence that a hedge helps if another endpoint has served a whole
// call, from request to response, during which this call's endpoints completed
// nothing. Under overload a whole call takes long, so a gap between two batches
// of responses is no evidence. Any other hedge is speculative.
func (c *call) selectHedgeTarget() (target *endpoint, hasEvidence bool) {
	now, silentSince := getMonotonicTime(), c.lastAttemptStart
	for _, pending := range c.pending {
		lastCompletion := pending.target.getLastCompletion()
		if now-max(pending.start, lastCompletion) > max(c.attemptTimeout, demotionDelay) {
			pending.target.demote(healthSilent)
		}
		silentSince = max(silentSince, lastCompletion)
	}
	if now-silentSince >= c.attemptTimeout {
		lacksEvidence := func(e *endpoint) bool {
			return time.Duration(e.lastCompletedStart.Load()) <= silentSince || c.isPending(e)
		}
		if target := c.client.pool.selectEndpoint(lacksEvidence); target != nil {
			for _, pending := range c.pending {
				pending.target.demote(healthSilent)
			}
			return target, true
		}
	} else if now-c.lastAttemptStart < lostAttemptTimeout+c.sizeDelay {
		return nil, false
	}
	return c.selectTarget(), false
}
