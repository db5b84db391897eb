package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// conflictRetryMilliseconds is about the duration of a commit.
const conflictRetryMilliseconds = 5

// ConvertError returns the API form of an error of package intent or consensus.
func ConvertError(err error) error {
	if rejection, ok := errors.AsType[*intent.Error](err); ok {
		return connect.NewError(connect.Code(rejection.Code), rejection)
	}
	switch {
	case errors.Is(err, consensus.ErrTooLarge):
		return connect.NewError(connect.CodeResourceExhausted, err)
	case errors.Is(err, consensus.ErrInvalidChange):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, consensus.ErrRefused):
		return connect.NewError(connect.CodeDeadlineExceeded, err)
	case !errors.Is(err, consensus.ErrRefused):
		return connect.NewError(connect.CodeUnavailable, err)
	case errors.Is(err, consensus.ErrOverloaded):
		return NewRefusal(ReasonOverloaded, err)
	case errors.Is(err, consensus.ErrStalePrecondition):
		return NewDetailedRefusal(connect.CodeUnavailable, err, &holdfastv1.Refused{Reason: ReasonConflict, RetryAfterMs: conflictRetryMilliseconds})
	case errors.Is(err, consensus.ErrStateDiffers):
		return NewRefusal(ReasonNotReady, err)
	case errors.Is(err, consensus.ErrClosed):
		return NewRefusal(ReasonShuttingDown, err)
	}
	return NewRefusal(ReasonNoMajority, err)
}

// NewRevocationError denies a call of identity.
func NewRevocationError(identity string) error {
	return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("identity %s is revoked", identity))
}

// NewApplyError returns err as the result of a call in ApplyStream.
func NewApplyError(err error) *holdfastv1.ApplyError {
	failure, _ := errors.AsType[*connect.Error](err)
	failure = cmp.Or(failure, connect.NewError(connect.CodeUnknown, err))
	return &holdfastv1.ApplyError{Code: uint32(failure.Code()), Message: strings.ToValidUTF8(failure.Message(), "\uFFFD"), Refused: holdfastv1.FindRefusal(err)}
}
