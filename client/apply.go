package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

const leaderHeader = "Holdfast-Leader"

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
//     has no deadline, after an attempt that may take effect. Or issued_at is
//     out_of_range, so that an earlier call's outcome cannot be detected.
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
		client: c, ctx: ctx, payload: payload, isRepeatable: true, isDryRun: complete.DryRun,
		sizeDelay: time.Duration(len(complete.Operations)) * delayPerOperation,
	}
	state.attemptTimeout = c.pool.latency.getHedgeDelay() + state.sizeDelay
	if c.disableHedging {
		state.uploadDelay = computeUploadDelay(len(payload))
		state.attemptTimeout = unhedgedAttemptTimeout + state.sizeDelay + state.uploadDelay
	}
	switch result := state.run(); {
	case result != nil:
		return result.response, result.err
	case state.isUncertain:
		return nil, fmt.Errorf("%w (request_id %q): %w", ErrOutcomeUnknown, complete.RequestId, state.getError())
	}
	return nil, fmt.Errorf("%w: %w", ErrRefused, state.getError())
}

// sendApply prefers the endpoint's stream. It does not block.
func (a *attempt) sendApply() {
	if stream := a.target.stream.Load(); stream == nil || a.call.isDryRun || !stream.enqueue(a) {
		go a.sendUnary()
	}
}

func (a *attempt) sendUnary() {
	ctx, cancel := a.newContext()
	defer cancel()
	response, err := a.target.applyStub.CallUnary(ctx, connect.NewRequest(&a.call.payload))
	if err != nil {
		a.finishApply(attemptResult{outcome: classifyAttempt(err), err: err}, "")
		return
	}
	a.finishApply(attemptResult{response: response.Msg}, response.Header().Get(leaderHeader))
}

// finishApply is finish, after recording what result shows about the endpoint, the leader and the latency.
func (a *attempt) finishApply(result attemptResult, leaderAddress string) {
	now, owner := getMonotonicTime(), a.call.client.pool
	if result.outcome == outcomeFinal {
		a.target.lastCompletedStart.Store(int64(a.start))
		a.target.lastCompletion.Store(int64(now))
	}
	switch {
	case a.isAbandoned.Load():
	case result.outcome == outcomeFinal:
		owner.latency.addSample(a.start, now)
		if result.err == nil {
			owner.recordSuccess(a.target, leaderAddress)
		}
	case result.outcome == outcomeRefused:
		a.target.demote(healthDegraded)
	}
	a.finish(result)
}
