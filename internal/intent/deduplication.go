package intent

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/types/known/timestamppb"
)

const (
	// RequestRetention is how long the outcome of a request_id is kept at
	// least, and the greatest age of an issued_at that is accepted.
	RequestRetention = 3 * time.Minute
	// MaxClientClockLead is how far issued_at may be ahead of the log time.
	MaxClientClockLead = time.Minute

	// FieldIssuedAt is the Error.Field of an attempt that is rejected because of
	// its issued_at. An attempt before the retention period may have been applied.
	FieldIssuedAt = "issued_at"

	// From FeatureVersion4 on, a failure is recorded with only its code while the recorded ones exceed maxFailureBytes.
	maxFailureBytes = 32 << 20
	// requestRecordBytes estimates the memory of a record without a failure, in tableRequests and in the requestIndex.
	requestRecordBytes = 100
)

// requestStatus says how the first attempt of a request ended. The values are
// part of the checkpoint format.
type requestStatus uint8

const (
	statusApplied requestStatus = iota
	statusFailed
	statusTooOld
	statusInEvictedRange
	statusInFuture
)

// requestRecord is a value of tableRequests.
type requestRecord struct {
	digest requestDigest
	status requestStatus
	// recordedAt is the elapsed log time in seconds.
	recordedAt  int64
	hasIssuedAt bool
	// issuedAt is in Unix seconds.
	issuedAt    int64
	payloadHash uint64
	version     uint64
	// failure is the encoded Error of statusFailed.
	failure []byte
}

func (r *requestRecord) encode(e *encoder) {
	e.writeFixed64(r.digest[0])
	e.writeFixed64(r.digest[1])
	e.writeVarint(uint64(r.status))
	e.writeVarint(uint64(r.recordedAt))
	e.writeBool(r.hasIssuedAt)
	e.writeVarint(uint64(r.issuedAt))
	e.writeFixed64(r.payloadHash)
	e.writeVarint(r.version)
	e.buffer = append(e.buffer, r.failure...)
}

func decodeRequestRecord(stored []byte) requestRecord {
	d := decoder{remaining: stored}
	record := requestRecord{
		digest:      d.readDigest(),
		status:      requestStatus(d.readBounded(int(statusInFuture))),
		recordedAt:  int64(d.readVarint()),
		hasIssuedAt: d.readBool(),
		issuedAt:    int64(d.readVarint()),
		payloadHash: d.readFixedWidth(8),
		version:     d.readVarint(),
	}
	record.failure = d.remaining
	return record
}

// requestIdentity is what deduplication knows of a request.
type requestIdentity struct {
	id string
	// digest is zero, which the requestIndex never contains, if id is "".
	digest      requestDigest
	hasIssuedAt bool
	issuedAt    int64
	payloadHash uint64
	// callerPayloadHash is payloadHash, or for a rejection marker that of the request that it rejects.
	callerPayloadHash uint64
	// caller and expiresAtMs are those of the Command.
	caller      string
	expiresAtMs int64
}

// newRequestIdentity takes the canonical form of the request's payload.
func newRequestIdentity(id string, issuedAt *timestamppb.Timestamp, payload []byte) requestIdentity {
	identity := requestIdentity{id: id, hasIssuedAt: issuedAt != nil, issuedAt: issuedAt.GetSeconds(), payloadHash: xxh3.Hash(payload)}
	identity.callerPayloadHash = identity.payloadHash
	if id != "" {
		identity.digest = hashRequestID(id)
	}
	return identity
}

// executeOnce calls execute unless request has a recorded outcome or its
// issuedAt is unacceptable, and records the outcome.
func (s *State) executeOnce(request requestIdentity, execute func() *Error) *Result {
	retention := &s.current.retention
	record := requestRecord{
		digest:      request.digest,
		recordedAt:  retention.getElapsedSeconds(),
		hasIssuedAt: request.hasIssuedAt,
		issuedAt:    request.issuedAt,
		payloadHash: request.payloadHash,
	}
	if record.hasIssuedAt {
		record.status = retention.classifyIssuedAt(record.issuedAt)
	}
	if key, recorded, found := s.findRequest(request.digest); found {
		result := s.repeatOutcome(request, recorded)
		// If the client sets issued_at on each attempt, keep the record until this attempt is too old as well.
		if record.hasIssuedAt && record.status == statusApplied && record.issuedAt > recorded.issuedAt {
			recorded.hasIssuedAt, recorded.issuedAt = true, record.issuedAt
			s.storeRequest(key, &recorded)
		} else if request.expiresAtMs != 0 {
			recorded.recordedAt = record.recordedAt
			s.storeRequest(key, &recorded)
		}
		return result
	}
	if err := s.checkAttempt(request); err != nil {
		return &Result{Error: err}
	}

	var result *Result
	if record.status != statusApplied {
		result = &Result{Error: retention.newIssuedAtError(record)}
	} else {
		result = s.newResult(execute())
	}
	if record.status == statusApplied && result.Error != nil {
		record.status = statusFailed
		record.failure, _ = result.Error.MarshalVT() // It fails only for a buffer that is too small.
		if marker, isMarker := findMarkerInFailure(result.Error); isMarker {
			result.Error = marker.rejection
		}
		if s.current.GetFeatureVersion() >= FeatureVersion4 && s.failureBytes > maxFailureBytes {
			record.payloadHash = request.callerPayloadHash
			record.failure, _ = (&Error{Code: result.Error.Code, OperationIndex: result.Error.OperationIndex}).MarshalVT()
		}
	}
	if request.id != "" {
		record.version = result.Version
		s.addRequest(&record)
	}
	return result
}

// checkAttempt rejects one attempt of a request without an outcome. That is not recorded, because another attempt may pass.
func (s *State) checkAttempt(request requestIdentity) *Error {
	switch {
	case request.caller != "" && s.current.settings.IsRevoked(request.caller):
		return newError(Code_PERMISSION_DENIED, "identity", request.caller, "is revoked")
	case request.expiresAtMs != 0 && s.current.retention.elapsedMs >= request.expiresAtMs:
		return newError(Code_UNAVAILABLE, "request_id", request.id, "was delayed for %v, so the outcome of its other attempts is unknown", RequestRetention)
	}
	return nil
}

// ReasonCauseNotKept is the reason of a repeated rejection of which only the code was recorded.
const ReasonCauseNotKept = "was rejected before, when too many rejections were recorded to keep the cause; a dry run shows it"

// repeatOutcome returns the outcome in recorded for request, which has the same request_id.
func (s *State) repeatOutcome(request requestIdentity, recorded requestRecord) *Result {
	result := &Result{Version: recorded.version, Duplicate: true}
	isSameRequest := recorded.payloadHash == request.callerPayloadHash
	switch recorded.status {
	case statusApplied:
	case statusFailed:
		result.Error = &Error{}
		_ = result.Error.UnmarshalVT(recorded.failure) // The bytes come from MarshalVT.
		if marker, isMarker := findMarkerInFailure(result.Error); isMarker {
			result.Error, isSameRequest = marker.rejection, marker.payloadHash == request.callerPayloadHash
		} else if result.Error.Field == "" && result.Error.Reason == "" {
			result.Error.Field, result.Error.Value = "request_id", truncateValue(request.id)
			result.Error.Reason = ReasonCauseNotKept
		}
	default:
		result.Error = s.current.retention.newIssuedAtError(recorded)
		// The record may be that of a rejection marker, which was not executed and so has no failure to decode.
		isSameRequest = isSameRequest || request.hasIssuedAt && request.issuedAt == recorded.issuedAt
	}
	if !isSameRequest {
		outcome := "rejected"
		if recorded.status == statusApplied {
			outcome = fmt.Sprint("applied at version ", recorded.version)
		}
		// The command line parses this text.
		return &Result{Error: newError(Code_INVALID_ARGUMENT, "request_id", request.id,
			"was already used for a request with a different payload, which was %s", outcome)}
	}
	return result
}

func (r *retentionState) newIssuedAtError(record requestRecord) *Error {
	issuedAt := time.Unix(record.issuedAt, 0).UTC().Format(time.RFC3339)
	logTime := time.UnixMilli(r.logTimeMs).UTC().Format(time.RFC3339)
	const undecidable = "so an earlier attempt of this request can no longer be detected"
	switch record.status {
	case statusInFuture:
		caveat := ""
		if record.issuedAt > r.logTimeMs/1000+maxFinalLeadSeconds {
			caveat = "; this is not final, because a copy of the request that arrives near that time can be applied"
		}
		return newConflict(FieldIssuedAt, issuedAt,
			"was more than %v ahead of the leader's clock, which now reads %s%s", MaxClientClockLead, logTime, caveat)
	case statusInEvictedRange:
		return newConflict(FieldIssuedAt, issuedAt,
			"is in a period that expired before the leader's clock moved backward to %s, "+undecidable, logTime)
	}
	return newConflict(FieldIssuedAt, issuedAt,
		"was more than %v behind the leader's clock, which now reads %s, "+undecidable, RequestRetention, logTime)
}

// EstimateRequestBytes returns the memory of the recorded outcomes.
func (s *State) EstimateRequestBytes() int {
	return s.current.tables[tableRequests].Len()*requestRecordBytes + s.failureBytes
}

// GetRecordedRequestCount counts the outcomes that have been recorded for RequestRetention. It wraps around.
func (s *State) GetRecordedRequestCount() uint32 { return s.current.retention.sequence }

// GetAttemptExpiry returns the Command.expires_at_ms of an attempt that starts now.
func (s *State) GetAttemptExpiry() int64 {
	return s.current.retention.elapsedMs + RequestRetention.Milliseconds()
}
