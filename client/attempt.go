package client

import (
	"context"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// attempt is one transmission of a call to one endpoint. Its methods run
// concurrently with call.run, so they read only the immutable fields of call.
type attempt struct {
	call   *call
	target *endpoint
	start  time.Duration
	// leaderTerm is 0 unless target was the leader at start.
	leaderTerm uint64
	// isAbandoned is set once the call no longer waits for the result.
	isAbandoned atomic.Bool
	// cancelUnary is set while a unary call is in progress.
	cancelUnary atomic.Pointer[context.CancelFunc]
	// result is set once, before call.resultSignal.
	result atomic.Pointer[attemptResult]
}

type attemptResult struct {
	response *holdfastv1.ApplyResponse
	outcome  attemptOutcome
	err      error
}

// send prefers the endpoint's stream. It does not block.
func (a *attempt) send() {
	if stream := a.target.stream.Load(); stream == nil || a.call.isDryRun || !stream.enqueue(a) {
		go a.sendUnary()
	}
}

func (a *attempt) sendUnary() {
	ctx, cancel := context.WithCancel(a.call.ctx)
	defer cancel()
	if a.cancelUnary.Store(&cancel); a.isAbandoned.Load() {
		return
	}
	response, err := a.target.applyStub.CallUnary(ctx, connect.NewRequest(&a.call.payload))
	if err != nil {
		a.finish(attemptResult{outcome: classifyAttempt(err), err: err}, "")
		return
	}
	a.finish(attemptResult{response: response.Msg}, response.Header().Get(leaderHeader))
}

// abandon prevents the transmission if it can. An attempt that was sent may still take effect.
func (a *attempt) abandon() {
	a.isAbandoned.Store(true)
	if cancel := a.cancelUnary.Load(); cancel != nil {
		(*cancel)()
	}
}

// expire abandons the attempt, and gives it an unknown outcome unless it has a result.
func (a *attempt) expire(cause error) {
	a.abandon()
	a.result.CompareAndSwap(nil, &attemptResult{outcome: outcomeUnknown, err: cause})
	wait.Signal(a.call.resultSignal)
}

// finish updates the endpoint's health and passes result to the call. It does not block.
func (a *attempt) finish(result attemptResult, leaderAddress string) {
	now, owner := getMonotonicTime(), a.call.client.pool
	if result.outcome == outcomeFinal {
		a.target.lastCompletedStart.Store(int64(a.start))
		a.target.lastCompletion.Store(int64(now))
	}
	switch {
	case a.isAbandoned.Load():
		return
	case result.outcome == outcomeFinal:
		owner.latency.addSample(a.start, now)
		if result.err == nil {
			owner.recordSuccess(a.target, leaderAddress)
		}
	case a.call.ctx.Err() != nil: // The call has ended, which says nothing about the endpoint.
	case result.outcome == outcomeRefused:
		a.target.demote(healthDegraded)
	case result.outcome == outcomeNotSent:
		a.target.demote(healthDisconnected)
	case result.outcome == outcomeUnknown && !connect.IsWireError(result.err):
		a.target.demote(healthSilent)
	}
	a.result.Store(&result)
	wait.Signal(a.call.resultSignal)
}
