package intent

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// A controller must not propose some requests that it rejects: the state machine
// of the active feature version would accept them, or they are needlessly large.
// If the rejection depends on the state, another attempt could still be applied.
// The controller therefore commits a rejection marker under the request_id.
//
// A marker is an ordinary transaction that fails in every state, so each release
// records it alike. Its resource ID encodes the hash of the rejected payload and the
// rejection. Only the Result for the proposer, which is not replicated, decodes them.
// See journal/one-outcome-per-request.md.

// markerVersion is the expected_version of a rejection marker. No resource has it.
const markerVersion uint64 = math.MaxUint64 - 1

// rejectionMarker is the content of the resource ID.
type rejectionMarker struct {
	payloadHash uint64
	rejection   *Error
}

// NewRejectionCommand returns the command that records rejection as the outcome of request,
// which must pass CheckRequest. If request_id already has an outcome, the command returns that.
func NewRejectionCommand(request *holdfastv1.ApplyRequest, rejection *Error) *Command {
	var p parser
	p.parseRequest(request, nil)
	marker := rejectionMarker{xxh3.Hash(p.canonical.buffer), rejection}
	return NewTransactionCommand(&holdfastv1.ApplyRequest{
		RequestId: request.RequestId, IssuedAt: request.IssuedAt,
		Operations: []*holdfastv1.Operation{{
			Action:          &holdfastv1.Operation_Delete{Delete: &holdfastv1.ResourceReference{Kind: KindPort.String(), Id: marker.encode()}},
			ExpectedVersion: new(markerVersion),
		}},
	})
}

// encode shortens the rejection until the result fits MaxNameLength. It keeps
// the reason whole if it can, because the operation index identifies the resource too.
func (m rejectionMarker) encode() string {
	const hashBytes, minTextBytes, ellipsis = 8, 16, "..."
	rejection := m.rejection.CloneVT()
	for _, text := range []*string{&rejection.Id, &rejection.Value, &rejection.Reason, &rejection.Field} {
		excessBytes := hashBytes + rejection.SizeVT() - base64.RawURLEncoding.DecodedLen(MaxNameLength)
		if excessBytes > 0 && len(*text) > minTextBytes+len(ellipsis) {
			*text = strings.ToValidUTF8((*text)[:max(minTextBytes, len(*text)-excessBytes-len(ellipsis))], "") + ellipsis
		}
	}
	encoded, _ := rejection.MarshalVT() // It has no field that can fail to marshal.
	return base64.RawURLEncoding.EncodeToString(append(binary.BigEndian.AppendUint64(nil, m.payloadHash), encoded...))
}

func decodeRejectionMarker(resourceID string) (marker rejectionMarker, isMarker bool) {
	const hashBytes = 8
	encoded, err := base64.RawURLEncoding.DecodeString(resourceID)
	if err != nil || len(encoded) < hashBytes {
		return marker, false
	}
	marker = rejectionMarker{binary.BigEndian.Uint64(encoded), &Error{}}
	err = marker.rejection.UnmarshalVT(encoded[hashBytes:])
	// A caller can submit a marker too, and must not get a code or a message that the API cannot carry.
	isRejection := marker.rejection.Code == Code_RESOURCE_EXHAUSTED || marker.rejection.Code == Code_FAILED_PRECONDITION
	return marker, err == nil && isRejection && utf8.ValidString(marker.rejection.Error())
}

// findMarkerInOperations returns the marker that a parsed transaction consists of.
func findMarkerInOperations(operations []operation) (marker rejectionMarker, isMarker bool) {
	if len(operations) != 1 || operations[0].expectedVersion == nil || *operations[0].expectedVersion != markerVersion {
		return marker, false
	}
	return decodeRejectionMarker(operations[0].id)
}

// findMarkerInFailure returns the marker whose execution ended with failure, which may be nil.
func findMarkerInFailure(failure *Error) (marker rejectionMarker, isMarker bool) {
	if failure.GetField() != "expected_version" || failure.Value != strconv.FormatUint(markerVersion, 10) {
		return marker, false
	}
	return decodeRejectionMarker(failure.Id)
}
