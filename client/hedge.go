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
	// demotionDelay is the silence after which an endpoint gets no new calls, even
	// without evidence. Shorter gaps are common under overload, when relaying makes it worse.
	demotionDelay = 150 * time.Millisecond
	// lostAttemptTimeout is the wait before a hedge if the endpoint completes other calls.
	lostAttemptTimeout = time.Second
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

// selectHedgeTarget runs after the hedge delay, and then every minimumHedgeDelay. It
// steers new calls away from silent endpoints, and returns the endpoint for an
// additional attempt, or nil. An endpoint that completes other calls is only slow.
//
// There is evidence that a hedge helps if another endpoint has served a whole
// call, from request to response, during which this call's endpoints completed
// nothing. Under overload a whole call takes long, so a gap between two batches
// of responses is no evidence. Any other hedge is speculative. Each kind has its
// own budget, so that speculation cannot use up what a failover needs.
func (c *call) selectHedgeTarget() *endpoint {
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
			if c.client.hedgeBudget.takeCredit(c.client.callCount.Load()) {
				return target
			}
		}
	} else if now-c.lastAttemptStart < lostAttemptTimeout+c.sizeDelay {
		return nil
	}
	if target := c.client.pool.selectEndpoint(c.isPendingOrFailed); target != nil && c.client.hedgeBudget.takeToken() {
		return target
	}
	return nil
}
