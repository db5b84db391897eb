package commit

import (
	"errors"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
)

// throttleRetryDelay is Refused.retry_after_ms.
const throttleRetryDelay = 250 * time.Millisecond

// ThrottleError refuses a transaction that has not entered the log. It is encoded
// once, because a flood's refusals must cost less than its requests.
type ThrottleError struct {
	code connect.Code
	// Streamed is the error of a call in ApplyStream. It must not be modified.
	Streamed *holdfastv1.ApplyError
}

// Clients take resource_exhausted for the outcome of every attempt with that request_id, and
// one may be in the log already. So only a request without a request_id gets that code.
var (
	errThrottledWithID    = newThrottleError(connect.CodeUnavailable)
	errThrottledWithoutID = newThrottleError(connect.CodeResourceExhausted)
)

func newThrottleError(code connect.Code) *ThrottleError {
	e := &ThrottleError{code: code}
	e.Streamed = apiserver.NewApplyError(e.NewRefusal())
	return e
}

func (e *ThrottleError) Error() string { return "the tenant is above its share of the cluster" }

// NewRefusal returns the error of a unary call, which Connect may modify.
func (e *ThrottleError) NewRefusal() error {
	return apiserver.NewDetailedRefusal(e.code, errors.New(e.Error()),
		&holdfastv1.Refused{Reason: apiserver.ReasonOverloaded, RetryAfterMs: uint32(throttleRetryDelay.Milliseconds())})
}

// GetOutcome is apiserver.GetOutcome for an error that may be a *ThrottleError.
func GetOutcome(err error) string {
	if _, isThrottled := errors.AsType[*ThrottleError](err); isThrottled {
		return apiserver.ReasonOverloaded
	}
	return apiserver.GetOutcome(err)
}
