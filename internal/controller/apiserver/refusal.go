package apiserver

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// The values of Refused.reason.
const (
	ReasonNoMajority   = "no_majority"
	ReasonOverloaded   = "overloaded"
	ReasonNotReady     = "not_ready"
	ReasonShuttingDown = "shutting_down"
	ReasonConflict     = "conflict"
)

// NewRefusal returns the error of an attempt that can never take effect.
func NewRefusal(reason string, cause error) *connect.Error {
	return NewDetailedRefusal(connect.CodeUnavailable, cause, &holdfastv1.Refused{Reason: reason})
}

// NewDetailedRefusal is NewRefusal with any code and detail.
func NewDetailedRefusal(code connect.Code, cause error, refused *holdfastv1.Refused) *connect.Error {
	refusal := connect.NewError(code, cause)
	detail, _ := connect.NewErrorDetail(refused) // A constant ASCII string always marshals.
	refusal.AddDetail(detail)
	return refusal
}

// GetOutcome returns "ok", the reason of a refusal, or the code of any other error.
func GetOutcome(err error) string {
	if err == nil {
		return "ok"
	}
	if refused := holdfastv1.FindRefusal(err); refused != nil {
		return refused.Reason
	}
	switch code := connect.CodeOf(err); {
	case code == connect.CodeUnknown && errors.Is(err, context.DeadlineExceeded):
		return connect.CodeDeadlineExceeded.String()
	case code == connect.CodeUnknown && errors.Is(err, context.Canceled):
		return connect.CodeCanceled.String()
	default:
		return code.String()
	}
}

func newOverloadRefusal(format string, arguments ...any) error {
	return NewRefusal(ReasonOverloaded, fmt.Errorf(format, arguments...))
}
