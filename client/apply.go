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
)

// NewApplyRequest returns a request with a new request_id and issued_at, which
// can be passed to Apply again after ErrOutcomeUnknown.
func NewApplyRequest(operations ...*holdfastv1.Operation) *holdfastv1.ApplyRequest {
	return &holdfastv1.ApplyRequest{RequestId: rand.Text(), IssuedAt: timestamppb.Now(), Operations: operations}
}

// Apply commits one atomic transaction and returns the intent version that it
// created. It generates request_id and issued_at if they are unset, and does
// not modify request. The error is one of:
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
	var cancel context.CancelFunc // also ends the attempts that lose
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		ctx, cancel = context.WithCancel(ctx)
	} else {
		ctx, cancel = context.WithTimeout(ctx, DefaultTimeout)
	}
	defer cancel()
	if err := c.pool.waitUntilStarted(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	sizeDelay := time.Duration(len(complete.Operations)) * delayPerOperation
	state := &call{
		client: c, requestID: complete.RequestId, payload: payload,
		hedgeDelay:     c.latency.getHedgeDelay() + sizeDelay,
		attemptTimeout: unhedgedAttemptTimeout + sizeDelay,
		results:        make(chan attemptResult, 1),
	}
	return state.run(ctx)
}

// call is the state of one Apply. Its attempts form rounds, in each of which
// an endpoint fails at most once.
type call struct {
	client         *Client
	requestID      string
	payload        encodedMessage
	hedgeDelay     time.Duration
	attemptTimeout time.Duration
	results        chan attemptResult

	pending []*endpoint // have an attempt in progress
	failed  []*endpoint // have failed in this round
	// isUncertain is set once an attempt has ended with an unknown outcome.
	isUncertain      bool
	lastAttemptStart time.Duration
	lastError        error
	// denialError is set once an attempt has been denied. No attempt starts after that.
	denialError error
}

type attemptResult struct {
	source   *endpoint
	response *holdfastv1.ApplyResponse
	outcome  attemptOutcome
	err      error
}

func (c *call) isPending(e *endpoint) bool { return slices.Contains(c.pending, e) }

func (c *call) isPendingOrFailed(e *endpoint) bool {
	return c.isPending(e) || slices.Contains(c.failed, e)
}

func (c *call) run(ctx context.Context) (*holdfastv1.ApplyResponse, error) {
	hedgeTimer := time.NewTimer(c.hedgeDelay)
	defer hedgeTimer.Stop()
	backoff := minimumRetryBackoff
	for ctx.Err() == nil {
		if len(c.pending) == 0 {
			if !c.startNextAttempt(ctx) {
				if !c.isUncertain || c.client.pool.ctx.Err() != nil {
					return nil, c.newError(nil)
				}
				_ = wait.Sleep(ctx, backoff/2+mathrand.N(backoff/2))
				backoff, c.failed = min(2*backoff, maximumRetryBackoff), nil
				continue
			}
			hedgeTimer.Reset(c.hedgeDelay)
		}
		select {
		case result := <-c.results:
			if isDone, err := c.recordResult(result); isDone {
				return result.response, err
			}
		case <-hedgeTimer.C:
			if c.client.disableHedging || c.denialError != nil {
				continue
			}
			if target := c.selectHedgeTarget(); target != nil {
				c.client.hedgeCount.Add(1)
				c.startAttempt(ctx, target)
			}
			hedgeTimer.Reset(c.hedgeDelay)
		case <-ctx.Done():
		}
	}
	return nil, c.newError(ctx.Err())
}

// startNextAttempt reports false if the round has no endpoint left.
func (c *call) startNextAttempt(ctx context.Context) bool {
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
	c.startAttempt(ctx, target)
	return true
}

func (c *call) startAttempt(ctx context.Context, target *endpoint) {
	c.pending, c.lastAttemptStart = append(c.pending, target), getMonotonicTime()
	go func() {
		result := c.sendAttempt(ctx, target)
		select {
		case c.results <- result:
		case <-ctx.Done():
		}
	}()
}

// sendAttempt performs one request and updates the endpoint's health. It runs
// concurrently with run, so it reads only the immutable fields of c.
func (c *call) sendAttempt(ctx context.Context, target *endpoint) attemptResult {
	attemptContext := ctx
	if c.client.disableHedging {
		var cancel context.CancelFunc
		attemptContext, cancel = context.WithTimeout(ctx, c.attemptTimeout)
		defer cancel()
	}
	start := getMonotonicTime()
	response, err := target.applyStub.CallUnary(attemptContext, connect.NewRequest(&c.payload))
	result := attemptResult{source: target, outcome: classifyAttempt(err), err: err}
	switch {
	case result.outcome == outcomeFinal:
		now := getMonotonicTime()
		target.lastCompletedStart.Store(int64(start))
		target.lastCompletion.Store(int64(now))
		c.client.latency.addSample(now - start)
		if err == nil {
			result.response = response.Msg
			c.client.pool.recordLeader(target, response.Header().Get(leaderHeader))
		}
	case ctx.Err() != nil: // The call has ended, which says nothing about the endpoint.
	case result.outcome == outcomeRefused:
		target.demote(healthDegraded)
	case result.outcome == outcomeNotSent:
		target.demote(healthDisconnected)
	case result.outcome == outcomeUnknown && !connect.IsWireError(err):
		target.demote(healthSilent)
	}
	return result
}

// recordResult reports whether the call is done, and with which error.
func (c *call) recordResult(result attemptResult) (isDone bool, err error) {
	if result.outcome == outcomeFinal {
		return true, result.err
	}
	c.pending = slices.DeleteFunc(c.pending, func(e *endpoint) bool { return e == result.source })
	c.failed = append(c.failed, result.source)
	if result.outcome != outcomeNotSent || c.lastError == nil {
		c.lastError = fmt.Errorf("%s: %w", result.source.address, result.err)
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
