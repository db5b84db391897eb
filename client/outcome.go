package client

import (
	"cmp"
	"errors"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

var (
	// ErrRefused means that every attempt of an Apply call was explicitly
	// refused or never sent. The call can never take effect.
	ErrRefused = errors.New("transaction refused")
	// ErrOutcomeUnknown means that the transaction may have been applied, or may
	// still be. Repeating a request from NewApplyRequest resolves it, unless the error
	// has the code out_of_range: then read the resources. A maintenance call
	// of a stub returns it too; that cannot take effect after a later one.
	ErrOutcomeUnknown = errors.New("transaction outcome unknown")
)

// attemptOutcome classifies the result of one attempt.
type attemptOutcome int

const (
	// outcomeFinal is a success or a rejection of the transaction itself. Every
	// other attempt with the same request_id gets the same result.
	outcomeFinal attemptOutcome = iota
	// outcomeDenied is a rejection of the caller, which says nothing about other attempts.
	outcomeDenied
	// outcomeExpired means that issued_at is too old for deduplication.
	outcomeExpired
	outcomeRefused
	outcomeOverloaded
	outcomeNotSent
	outcomeUnknown
)

// convertResult returns what a unary call with the same outcome would give.
func convertResult(result *holdfastv1.ApplyResult) attemptResult {
	if result.Error == nil && result.Version != 0 {
		return attemptResult{response: &holdfastv1.ApplyResponse{Version: result.Version}}
	}
	failure := connect.NewWireError(cmp.Or(connect.Code(result.Error.GetCode()), connect.CodeUnknown), errors.New(result.Error.GetMessage()))
	if refused := result.Error.GetRefused(); refused != nil {
		if detail, err := connect.NewErrorDetail(refused); err == nil {
			failure.AddDetail(detail)
		}
	}
	return attemptResult{outcome: classifyAttempt(failure), err: failure}
}

func classifyAttempt(err error) attemptOutcome {
	if err == nil {
		return outcomeFinal
	}
	if errors.Is(err, errNotSent) {
		return outcomeNotSent
	}
	// Connect also derives codes from local errors; only the server's count.
	var wireError *connect.Error
	if !connect.IsWireError(err) || !errors.As(err, &wireError) {
		return outcomeUnknown
	}
	// A refusal concerns one attempt, whatever its code.
	if refused := holdfastv1.FindRefusal(err); refused.GetReason() == "overloaded" {
		return outcomeOverloaded
	} else if refused != nil {
		return outcomeRefused
	}
	switch wireError.Code() {
	case connect.CodeInvalidArgument, connect.CodeFailedPrecondition, connect.CodeResourceExhausted:
		return outcomeFinal
	case connect.CodePermissionDenied, connect.CodeUnauthenticated:
		return outcomeDenied
	case connect.CodeOutOfRange:
		return outcomeExpired
	}
	return outcomeUnknown
}
