package client

import (
	"context"
	"net/http"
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
	// requiredIncarnation is set if the cluster may have been restored since the call started, and its version would then be another.
	requiredIncarnation *holdfastv1.LocalStatus
	// isAbandoned is set once the call no longer waits for the result.
	isAbandoned atomic.Bool
	// cancelRequest is nil while the attempt has no HTTP request of its own.
	cancelRequest atomic.Pointer[context.CancelFunc]
	// result is set once, before call.resultSignal.
	result atomic.Pointer[attemptResult]
}

type attemptResult struct {
	// An Apply has response, and a stub's call has stubResponse.
	response     *holdfastv1.ApplyResponse
	stubResponse *http.Response
	outcome      attemptOutcome
	err          error
}

// newContext returns the context of the attempt's own HTTP request, which abandon cancels.
func (a *attempt) newContext() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(a.call.ctx)
	a.cancelRequest.Store(&cancel)
	if a.isAbandoned.Load() {
		cancel()
	}
	return ctx, cancel
}

// abandon prevents the transmission if it can. An attempt that was sent may still take effect.
func (a *attempt) abandon() {
	a.isAbandoned.Store(true)
	if cancel := a.cancelRequest.Load(); cancel != nil {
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
func (a *attempt) finish(result attemptResult) {
	switch {
	case a.isAbandoned.Load():
		return
	case a.call.ctx.Err() != nil: // The call has ended, which says nothing about the endpoint.
	case result.outcome == outcomeNotSent:
		a.target.demote(healthDisconnected)
	case result.outcome == outcomeUnknown && !connect.IsWireError(result.err):
		a.target.demote(healthSilent)
	}
	a.result.Store(&result)
	wait.Signal(a.call.resultSignal)
}
