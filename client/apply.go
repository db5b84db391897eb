package client

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	leaderHeader = "Holdfast-Leader"
	// The pause between rounds of attempts doubles within these bounds.
	minimumRetryBackoff = 10 * time.Millisecond
	maximumRetryBackoff = 200 * time.Millisecond
	// maximumThrottleBackoff bounds the pause of a call whose tenant is above its share.
	maximumThrottleBackoff = 2 * time.Second
)

// NewApplyRequest returns a request with a new request_id and issued_at, which
// can be passed to Apply again after ErrOutcomeUnknown.
func NewApplyRequest(operations ...*holdfastv1.Operation) *holdfastv1.ApplyRequest {
	return &holdfastv1.ApplyRequest{RequestId: rand.Text(), IssuedAt: timestamppb.Now(), Operations: operations}
}

// Apply commits one atomic transaction and returns the intent version that it
// created. It generates request_id and issued_at if they are unset, and does
// not modify request. If the transaction's tenant is above its share of the
// cluster, it backs off and retries until ctx ends. The error is one of:
//
//   - ErrRefused, by errors.Is: this call has no effect.
//   - ErrOutcomeUnknown, by errors.Is: ctx ended, or DefaultTimeout passed if it
//     has no deadline, after an attempt that may take effect.
//   - A *connect.Error that rejects the transaction or the caller, such as
//     invalid_argument or permission_denied: this call has no effect.
func (c *Client) Apply(ctx context.Context, request *holdfastv1.ApplyRequest) (version uint64, err error) {
	response, err := c.ApplyWithResponse(ctx, request)
	return response.GetVersion(), err
}

// ApplyWithResponse is Apply with the whole response, which lists the changes of a dry run.
func (c *Client) ApplyWithResponse(ctx context.Context, request *holdfastv1.ApplyRequest) (*holdfastv1.ApplyResponse, error) {
	c.callCount.Add(1)
	complete := holdfastv1.ApplyRequest{
		RequestId: request.GetRequestId(), IssuedAt: request.GetIssuedAt(),
		Operations: request.GetOperations(), DryRun: request.GetDryRun(),
	}
	if complete.RequestId == "" {
		complete.RequestId = rand.Text()
	}
	if complete.IssuedAt == nil {
		complete.IssuedAt = timestamppb.Now()
	}
	payload, err := complete.MarshalVT()
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, DefaultTimeout)
		defer cancel()
	}
	if err := c.pool.waitUntilStarted(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	state := &call{
		client: c, ctx: ctx, requestID: complete.RequestId, payload: payload, isDryRun: complete.DryRun,
		sizeDelay: time.Duration(len(complete.Operations)) * delayPerOperation, resultSignal: make(chan struct{}, 1),
	}
	state.attemptTimeout = c.pool.latency.getHedgeDelay() + state.sizeDelay
	if c.disableHedging {
		state.attemptTimeout = unhedgedAttemptTimeout + state.sizeDelay
	}
	return state.run()
}

// call is the state of one Apply. Its attempts form rounds, in each of which
// an endpoint fails at most once.
type call struct {
	client    *Client
	ctx       context.Context
	requestID string
	payload   encodedMessage
	isDryRun  bool
	sizeDelay time.Duration
	// attemptTimeout is the wait before a hedge or, if hedging is disabled, before a retry.
	attemptTimeout time.Duration
	resultSignal   chan struct{}

	pending []*attempt
	failed  []*endpoint // have failed in this round
	// isUncertain is set once an attempt has ended with an unknown outcome.
	isUncertain      bool
	lastAttemptStart time.Duration
	lastError        error
	// isThrottled is set if an attempt of this round was refused with retry_after_ms.
	isThrottled     bool
	throttleBackoff time.Duration
	// denialError is set once an attempt has been denied. No attempt starts after that.
	denialError error
}

func (c *call) isPending(e *endpoint) bool {
	return slices.ContainsFunc(c.pending, func(a *attempt) bool { return a.target == e })
}

func (c *call) isPendingOrFailed(e *endpoint) bool {
	return c.isPending(e) || slices.Contains(c.failed, e)
}

func (c *call) run() (*holdfastv1.ApplyResponse, error) {
	timer := time.NewTimer(c.attemptTimeout)
	defer timer.Stop()
	defer c.abandonAttempts()
	backoff := minimumRetryBackoff
	for c.ctx.Err() == nil {
		changed := c.client.pool.getChangeSignal()
		if len(c.pending) == 0 {
			if c.isThrottled && c.client.pool.ctx.Err() == nil {
				_ = wait.Sleep(c.ctx, c.throttleBackoff+mathrand.N(c.throttleBackoff))
				c.isThrottled, c.failed = false, nil
				continue
			}
			if !c.startNextAttempt() {
				if !c.isUncertain || c.client.pool.ctx.Err() != nil {
					return nil, c.newError(nil)
				}
				_ = wait.Sleep(c.ctx, backoff/2+mathrand.N(backoff/2))
				backoff, c.failed = min(2*backoff, maximumRetryBackoff), nil
				continue
			}
			timer.Reset(c.attemptTimeout)
		}
		c.followRouting()
		select {
		case <-c.resultSignal:
		case <-changed:
		case <-timer.C:
			c.handleTimeout()
			timer.Reset(minimumHedgeDelay + c.sizeDelay)
		case <-c.ctx.Done():
		}
		for finished := c.takeFinishedAttempt(); finished != nil; finished = c.takeFinishedAttempt() {
			result := finished.result.Load()
			if isDone, err := c.recordResult(finished.target, result); isDone {
				return result.response, err
			}
		}
	}
	return nil, c.newError(c.ctx.Err())
}

// handleTimeout hedges, or ends the only attempt if hedging is disabled.
func (c *call) handleTimeout() {
	if c.denialError != nil || slices.ContainsFunc(c.pending, hasResult) {
		return
	}
	if c.client.disableHedging {
		expired := c.pending[0]
		expired.target.demote(healthSilent)
		expired.expire(fmt.Errorf("no response within %v", c.attemptTimeout))
	} else if target := c.selectHedgeTarget(); target != nil {
		c.client.hedgeCount.Add(1)
		c.startAttempt(target)
	}
}

func hasResult(a *attempt) bool { return a.result.Load() != nil }

// takeFinishedAttempt removes an attempt that has a result from pending, or returns nil.
func (c *call) takeFinishedAttempt() *attempt {
	index := slices.IndexFunc(c.pending, hasResult)
	if index < 0 {
		return nil
	}
	finished := c.pending[index]
	c.pending = slices.Delete(c.pending, index, index+1)
	return finished
}

func (c *call) abandonAttempts() {
	for _, pending := range c.pending {
		pending.abandon()
	}
}

// startNextAttempt reports false if the round has no endpoint left.
func (c *call) startNextAttempt() bool {
	target := c.client.pool.selectEndpoint(c.isPendingOrFailed)
	if target == nil {
		if len(c.failed) == 0 {
			c.lastError = c.client.pool.getConnectError()
		}
		return false
	}
	if c.lastError != nil {
		c.client.retryCount.Add(1)
	}
	c.startAttempt(target)
	return true
}

func (c *call) startAttempt(target *endpoint) {
	started := &attempt{call: c, target: target, start: getMonotonicTime()}
	if owner := c.client.pool; owner.leader.Load() == target {
		started.leaderTerm = owner.leaderTerm.Load()
	}
	c.pending, c.lastAttemptStart = append(c.pending, started), started.start
	started.send()
}

// recordResult reports whether the call is done, and with which error.
func (c *call) recordResult(source *endpoint, result *attemptResult) (isDone bool, err error) {
	if result.outcome == outcomeFinal {
		return true, result.err
	}
	c.failed = append(c.failed, source)
	if result.outcome != outcomeNotSent || c.lastError == nil {
		c.lastError = fmt.Errorf("%s: %w", source.address, result.err)
	}
	switch result.outcome {
	case outcomeUnknown:
		c.isUncertain = true
	case outcomeExpired: // An earlier call with this request_id may have been applied.
		c.isUncertain = true
		return true, c.newError(nil)
	case outcomeDenied:
		c.denialError = result.err
	case outcomeOverloaded: // Every controller relays to the same leader, so the round ends.
		c.failed = slices.Clone(c.client.pool.getEndpoints())
		if delay := time.Duration(holdfastv1.FindRefusal(result.err).GetRetryAfterMs()) * time.Millisecond; delay > 0 {
			c.isThrottled, c.throttleBackoff = true, min(max(2*c.throttleBackoff, delay), maximumThrottleBackoff/2)
		}
	}
	// After a denial, the pending attempts decide whether the outcome is known.
	if c.denialError == nil || len(c.pending) > 0 {
		return false, nil
	}
	if c.isUncertain {
		return true, c.newError(nil)
	}
	return true, c.denialError
}

// newError describes a call that ends without a final result. contextError may be nil.
func (c *call) newError(contextError error) error {
	cause := c.lastError
	if cause == nil {
		cause = contextError
	} else if contextError != nil {
		cause = fmt.Errorf("%w; last error: %w", contextError, cause)
	}
	if c.isUncertain || len(c.pending) > 0 {
		return fmt.Errorf("%w (request_id %q): %w", ErrOutcomeUnknown, c.requestID, cause)
	}
	return fmt.Errorf("%w: %w", ErrRefused, cause)
}
