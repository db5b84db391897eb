package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
)

// maintenanceCalls change state and have no request_id, so a second attempt could take effect a second time.
var maintenanceCalls = []string{
	api.ClusterServiceDrainProcedure, api.ClusterServiceSetWeightProcedure, api.ClusterServiceRevokeProcedure, api.ClusterServiceRaiseFeatureVersionProcedure,
	api.ClusterServiceAddMemberProcedure, api.ClusterServicePromoteMemberProcedure, api.ClusterServiceRemoveMemberProcedure, api.ClusterServiceReplaceMemberProcedure,
	api.QuotaServiceSetQuotaProcedure, api.SwitchServiceSetMaintenanceProcedure, api.SwitchServiceAdoptProcedure,
}

// isSentOnce reports whether a stub repeats procedure only after a refusal. A stub's Apply may have no request_id either.
func isSentOnce(procedure string) bool {
	return procedure == api.IntentServiceApplyProcedure || slices.Contains(maintenanceCalls, procedure)
}

// transportErrorKey has the error that a call ends with if its context ends before it returns.
type transportErrorKey struct{}

// restoreOutcome is an interceptor. Once the context has ended, Connect replaces the
// result of the transport by the context's error, which does not say whether the call was sent.
func restoreOutcome(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if !isSentOnce(request.Spec().Procedure) {
			return next(ctx, request)
		}
		var transportError atomic.Pointer[error]
		response, err := next(context.WithValue(ctx, transportErrorKey{}, &transportError), request)
		cause := transportError.Load()
		if err == nil || ctx.Err() == nil || cause == nil {
			return response, err
		}
		switch coded, _ := errors.AsType[*connect.Error](*cause); {
		case !errors.Is(*cause, ctx.Err()):
			return nil, connect.NewError(connect.CodeOf(err), fmt.Errorf("%w: %w", ctx.Err(), *cause))
		case errors.Is(*cause, ErrOutcomeUnknown):
			return nil, coded
		}
		return nil, connect.NewError(connect.CodeOf(err), *cause)
	}
}

// exchangeMaintenanceCall sends request with a fence that it has just read. Any result other than a refusal ends the call.
func (a *attempt) exchangeMaintenanceCall(request *http.Request) attemptResult {
	a.target.maintenanceCallCount.Add(1)
	defer a.target.maintenanceCallCount.Add(-1)
	ctx := request.Context()
	// A controller that rejects this read gives the call its own error.
	status, err := a.target.clusterStub.GetLocalStatus(ctx, connect.NewRequest(&holdfastv1.GetLocalStatusRequest{}))
	fence := uint64(0)
	switch {
	case err == nil:
		fence = status.Msg.CommitIndex
	case errors.Is(err, errNotSent):
		return attemptResult{outcome: outcomeNotSent, err: err}
	case !connect.IsWireError(err):
		return attemptResult{outcome: outcomeRefused, err: err}
	}
	fenced := connect.NewRequest(&a.call.payload)
	maps.Copy(fenced.Header(), request.Header)
	fenced.Header().Set(holdfastv1.FenceHeader, strconv.FormatUint(fence, 10))
	response, err := connect.NewClient[encodedMessage, encodedMessage](a.target, request.URL.String(), connectOptions).CallUnary(ctx, fenced)
	switch code, refusal := connect.CodeOf(err), holdfastv1.FindRefusal(err); {
	case err == nil:
		return attemptResult{stubResponse: &http.Response{StatusCode: http.StatusOK, Header: response.Header(), Body: io.NopCloser(bytes.NewReader(*response.Msg))}}
	case errors.Is(err, errNotSent):
		return attemptResult{outcome: outcomeNotSent, err: err}
	case refusal.GetRetryAfterMs() > 0:
		return attemptResult{outcome: outcomeOverloaded, err: err}
	case refusal != nil:
		return attemptResult{outcome: outcomeRefused, err: err}
	case !connect.IsWireError(err), code == connect.CodeUnavailable, code == connect.CodeDeadlineExceeded, code == connect.CodeCanceled:
		return attemptResult{err: newUnknownOutcomeError(err)}
	}
	return attemptResult{err: err}
}

func newUnknownOutcomeError(cause error) error {
	code := connect.CodeUnavailable
	switch {
	case errors.Is(cause, context.DeadlineExceeded), connect.CodeOf(cause) == connect.CodeDeadlineExceeded:
		code = connect.CodeDeadlineExceeded
	case errors.Is(cause, context.Canceled):
		code = connect.CodeCanceled
	}
	return connect.NewError(code, fmt.Errorf("%w; the call was not sent again: %w", ErrOutcomeUnknown, cause))
}
