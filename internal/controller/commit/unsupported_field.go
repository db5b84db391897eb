package commit

import (
	"errors"

	"google.golang.org/protobuf/types/known/timestamppb"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// unsupportedFieldReason is the reason in the marker of an unsupportedFieldError.
const unsupportedFieldReason = "was rejected for an unknown or blank field"

// unsupportedFieldError rejects a request with an unknown or blank field. Another release may accept a copy
// of that request, so the rejection is recorded under its request_id. See journal/rejection-across-an-upgrade.md.
type unsupportedFieldError struct{ error }

func (e unsupportedFieldError) Unwrap() error { return e.error }

// newMarker returns the transaction that records the rejection of request. Its payload differs from that of every valid request.
func (unsupportedFieldError) newMarker(request *holdfastv1.ApplyRequest) *holdfastv1.ApplyRequest {
	// The copy of issued_at has no unknown field.
	identity := &holdfastv1.ApplyRequest{RequestId: request.RequestId, IssuedAt: &timestamppb.Timestamp{Seconds: request.IssuedAt.Seconds, Nanos: request.IssuedAt.Nanos}}
	return intent.NewRejectionCommand(identity, &intent.Error{Code: intent.Code_FAILED_PRECONDITION, Field: "request_id", Reason: unsupportedFieldReason}).GetTransaction()
}

// restoreCause returns an outcome with e in place of its marker's rejection. The zero value changes nothing.
func (e unsupportedFieldError) restoreCause(version uint64, err error) (uint64, error) {
	if e.error == nil {
		return version, err
	}
	if rejection, _ := errors.AsType[*intent.Error](err); rejection.GetReason() == unsupportedFieldReason || rejection.GetReason() == intent.ReasonCauseNotKept {
		return 0, e.error
	}
	return version, err
}
