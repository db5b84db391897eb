package controller

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/commit"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
)

// maxCallsPerMessage bounds the calls or results in one message, and the unsent
// results above which a stream is not read.
const maxCallsPerMessage = 1024

type applyStream = connect.BidiStream[holdfastv1.ApplyStreamRequest, holdfastv1.ApplyStreamResponse]

// ApplyStream returns once every call that it has read has a result.
func (s intentService) ApplyStream(ctx context.Context, stream *applyStream) error {
	schemaVersion, err := apiserver.ParseSchemaVersion(stream.RequestHeader())
	if err != nil {
		return err
	}
	if err := stream.Send(&holdfastv1.ApplyStreamResponse{LeaderAddress: s.getLeaderHint()}); err != nil {
		return err
	}
	queue := newResultQueue()
	var sender sync.WaitGroup
	sender.Go(func() { s.sendResults(stream, queue) })
	err = s.receiveCalls(ctx, stream, schemaVersion, queue)
	apiserver.FinishDecoding(ctx)
	queue.close()
	sender.Wait()
	return err
}

// receiveCalls never returns a refusal, because an error of the stream says nothing about its calls.
func (s intentService) receiveCalls(ctx context.Context, stream *applyStream, schemaVersion uint32, queue *resultQueue) error {
	caller := apiserver.GetCaller(ctx)
	for {
		queue.waitForRoom()
		message, err := stream.Receive()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil && s.closed.Load():
			return newError(connect.CodeUnavailable, "the controller is shutting down")
		case holdfastv1.FindRefusal(err) != nil:
			return newError(connect.CodeUnavailable, "the controller is overloaded: %v", err)
		case err != nil:
			return err
		case ctx.Err() != nil: // The message was buffered before the client left.
			return ctx.Err()
		case len(message.Calls) > maxCallsPerMessage:
			return newError(connect.CodeResourceExhausted, "calls has %d elements, but at most %d are allowed", len(message.Calls), maxCallsPerMessage)
		case hasUnknownFields(message):
			return newError(connect.CodeInvalidArgument, "ApplyStreamRequest has an unknown field")
		}
		queue.reserveResults(len(message.Calls))
		requests, commits := make([]*holdfastv1.ApplyRequest, len(message.Calls)), make([]*commit.Transaction, 0, len(message.Calls))
		for index, call := range message.Calls {
			phasetrace.RecordRequest(phasetrace.RequestReceived, call.Request.GetRequestId())
			requests[index] = call.Request
		}
		charges := s.writes.EstimateCharges(caller.Text, requests...)
		for index, call := range message.Calls {
			transaction, err := s.admitCall(ctx, caller, call, schemaVersion, charges[index], queue)
			if err != nil {
				queue.addResult(call.CallId, 0, err)
			} else {
				commits = append(commits, transaction)
			}
		}
		apiserver.FinishDecoding(ctx)
		s.writes.SubmitTransactions(commits...)
	}
}

// admitCall authorizes, limits and counts call as a call of Apply. Its commit adds the result to queue.
func (s intentService) admitCall(ctx context.Context, caller *apiserver.Caller, call *holdfastv1.ApplyCall, schemaVersion uint32, charge commit.Charge, queue *resultQueue) (transaction *commit.Transaction, err error) {
	share, err := s.api.Admit(caller, api.IntentServiceApplyProcedure, int64(call.Request.SizeVT()))
	if err != nil {
		return nil, err
	}
	endCall := func(err error) {
		share.Release()
		s.metrics.CountCall(api.IntentServiceApplyProcedure, commit.GetOutcome(err))
	}
	switch callID := call.CallId; {
	case hasUnknownFields(call):
		err = apiserver.CheckCall(call)
	case call.Request == nil:
		err = newError(connect.CodeInvalidArgument, "request is not set")
	case call.Request.DryRun:
		err = newError(connect.CodeInvalidArgument, "dry_run is not supported by ApplyStream: call Apply")
	default:
		transaction, err = s.prepareTransaction(ctx, call.Request, schemaVersion, charge, func(version uint64, err error) {
			endCall(err)
			queue.addResult(callID, version, err)
		})
	}
	if err != nil {
		endCall(err)
	}
	return transaction, err
}

func (s intentService) sendResults(stream *applyStream, queue *resultQueue) {
	for results := queue.takeResults(); results != nil; results = queue.takeResults() {
		s.flushAuditLog()
		for chunk := range slices.Chunk(results, maxCallsPerMessage) {
			// If the client is gone, Receive fails too, and the remaining results are discarded.
			_ = stream.Send(&holdfastv1.ApplyStreamResponse{Results: chunk, LeaderAddress: s.getLeaderHint()})
		}
	}
}

// resultQueue holds the results of one stream until they are sent, so that a
// client that does not read delays only its own calls.
type resultQueue struct {
	mutex   sync.Mutex
	results []*holdfastv1.ApplyResult
	// reservedCount is the number of calls without a result.
	reservedCount     int
	isClosed          bool
	canTake, wasTaken sync.Cond
}

func newResultQueue() *resultQueue {
	queue := &resultQueue{}
	queue.canTake.L, queue.wasTaken.L = &queue.mutex, &queue.mutex
	return queue
}

// waitForRoom blocks while too many results are unsent.
func (q *resultQueue) waitForRoom() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.results) > maxCallsPerMessage {
		q.wasTaken.Wait()
	}
}

// reserveResults announces count calls of addResult.
func (q *resultQueue) reserveResults(count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reservedCount += count
}

// addResult does not block.
func (q *resultQueue) addResult(callID, version uint64, err error) {
	result := &holdfastv1.ApplyResult{CallId: callID, Version: version}
	if throttled, isThrottled := errors.AsType[*commit.ThrottleError](err); isThrottled {
		result.Error = throttled.Streamed
	} else if err != nil {
		result.Error = apiserver.NewApplyError(err)
	}
	q.mutex.Lock()
	q.results = append(q.results, result)
	q.reservedCount--
	q.mutex.Unlock()
	q.canTake.Signal()
}

// close announces that reserveResults is not called again.
func (q *resultQueue) close() {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	q.canTake.Signal()
}

// takeResults waits for at least one result. It returns nil after the last one.
func (q *resultQueue) takeResults() []*holdfastv1.ApplyResult {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.results) == 0 && (!q.isClosed || q.reservedCount > 0) {
		q.canTake.Wait()
	}
	results := q.results
	q.results = nil
	q.wasTaken.Signal()
	return results
}

// hasUnknownFields ignores the nested messages of message.
func hasUnknownFields(message protoreflect.ProtoMessage) bool {
	return len(message.ProtoReflect().GetUnknown()) > 0
}
