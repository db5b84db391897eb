package client

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// The hedge delay is four times the mean latency, within these bounds. A hedge cannot
	// succeed before a silent leader is replaced, which takes longer than the upper one.
	minimumHedgeDelay = 25 * time.Millisecond
	maximumHedgeDelay = 200 * time.Millisecond
	// hedgeRetryInterval bounds the time between a call's later decisions to hedge.
	hedgeRetryInterval = 50 * time.Millisecond
	// delayPerOperation extends delays and timeouts for large transactions.
	delayPerOperation = 200 * time.Microsecond
	// unhedgedAttemptTimeout ends an attempt when hedging is disabled.
	unhedgedAttemptTimeout = 2 * time.Second

	// The budget of speculative hedges; see call.selectHedgeTarget.
	hedgeBudgetPerSecond = 100
	hedgeBudgetBurst     = 50
	// Hedges with evidence spend credit, of which callsPerCredit calls earn one unit.
	callsPerCredit     = 10
	initialHedgeCredit = 512
	maximumHedgeCredit = 4096
)

// hedgeBudget bounds the load that hedges add. Its mutex also serializes limiter: Allow reads
// the clock before it locks, so concurrent callers move its time backward and mint extra tokens.
type hedgeBudget struct {
	mutex   sync.Mutex
	limiter *rate.Limiter
	credit  uint64
	// creditedCalls is the number of calls that credit accounts for.
	creditedCalls uint64
}

func newHedgeBudget() *hedgeBudget {
	return &hedgeBudget{limiter: rate.NewLimiter(hedgeBudgetPerSecond, hedgeBudgetBurst), credit: initialHedgeCredit}
}

func (b *hedgeBudget) takeToken() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.limiter.Allow()
}

// takeCredit reports whether a client that has made callCount calls may send another hedge with evidence.
func (b *hedgeBudget) takeCredit(callCount uint64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	earned := (max(callCount, b.creditedCalls) - b.creditedCalls) / callsPerCredit
	b.creditedCalls += earned * callsPerCredit
	if b.credit = min(b.credit+earned, maximumHedgeCredit); b.credit == 0 {
		return false
	}
	b.credit--
	return true
}

// selectHedgeTarget runs each time the hedge delay passes without a result. It
// steers new calls away from silent endpoints, and returns the endpoint for an
// additional attempt, or nil.
//
// There is evidence that a hedge helps if another endpoint has served a whole
// call, from request to response, during which this call's endpoints completed
// nothing. Under overload a whole call takes long, so a gap between two batches
// of responses is no evidence. Any other hedge is speculative. Each kind has its
// own budget, so that speculation cannot use up what a failover needs.
func (c *call) selectHedgeTarget() *endpoint {
	threshold := getMonotonicTime() - c.attemptTimeout
	silentSince := c.lastAttemptStart
	for _, pending := range c.pending {
		if pending.target.getLastCompletion() < threshold {
			pending.target.demote(healthSilent)
		}
		silentSince = max(silentSince, pending.target.getLastCompletion())
	}
	if silentSince < threshold {
		lacksEvidence := func(e *endpoint) bool {
			return time.Duration(e.lastCompletedStart.Load()) <= silentSince || c.isPending(e)
		}
		if target := c.client.pool.selectEndpoint(lacksEvidence); target != nil && c.client.hedgeBudget.takeCredit(c.client.callCount.Load()) {
			return target
		}
	}
	if target := c.client.pool.selectEndpoint(c.isPendingOrFailed); target != nil && c.client.hedgeBudget.takeToken() {
		return target
	}
	return nil
}
