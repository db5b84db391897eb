package client

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// maxStreamedRequestBytes keeps large transactions from delaying the others; they use unary calls.
	maxStreamedRequestBytes = 32 << 10
	// A request message is complete at either bound; both are within the controller's limits.
	maxCallsPerMessage = 1024
	targetMessageBytes = 256 << 10
	// maxQueuedBytes bounds the requests that wait for a blocked connection.
	maxQueuedBytes   = 16 << 20
	maxResponseBytes = 16 << 20

	// A message costs both ends about 60 µs, so a stream is busy above busyCallRate calls per second, beyond
	// a burst. It is also busy while busyCallCount results are outstanding. See journal/api-batching.md.
	busyCallRate  = 4000
	busyCallCount = 128
	// backlogHoldDown is how long it stays busy after that. Single calls would refill the controller's queue of messages at once.
	backlogHoldDown = 10 * time.Second
	// maxCallRateDebt is how long a stream stays busy after its rate has fallen.
	maxCallRateDebt = 2 * callBurstDuration
	// callBurstDuration is the burst, as the time that its calls take at busyCallRate.
	callBurstDuration = 25 * time.Millisecond

	// A stream whose calls have only been refused, or lost their leader, for outageDuration sends one message per outageSendInterval.
	// Each costs the controller a packet, which an overloaded link needs for the election. See journal/packet-budget.md.
	outageDuration, outageSendInterval = 100 * time.Millisecond, 50 * time.Millisecond

	// A Connect envelope is one byte of flags, a 32-bit length and a message.
	envelopeHeaderBytes = 5
	endStreamFlag       = 2
)

// applyStream carries attempts to one controller in an ApplyStream call, on a
// connection of its own. It sends each attempt at once unless it is busy, and
// then at most one message per send interval.
//
// It is the body of the HTTP request, and writes the envelopes itself: Connect's
// client would add a goroutine, a pipe and a second frame per message.
type applyStream struct {
	connection *http.ClientConn
	latency    *latencyEstimator
	// sendSignal wakes Read.
	sendSignal chan struct{}

	mutex       sync.Mutex
	queued      []*attempt
	queuedBytes int
	sent        map[uint64]*attempt
	isClosed    bool
	// unservedSince is the time of the first result after the last one that showed a leader, or 0.
	unservedSince time.Duration

	// Only Read uses the remaining fields.
	lastCallID                 uint64
	lastSendTime, nextSendTime time.Duration
	backlogEndTime             time.Duration
	// callsPaidAt is when the calls that were sent would have been sent at busyCallRate.
	callsPaidAt     time.Duration
	sendTimer       *time.Timer
	message, unread []byte
}

// openApplyStream returns once the controller has accepted the stream. The stream
// owns connection, and runs in owner.workers until it fails, is closed or ctx ends.
func openApplyStream(ctx context.Context, owner *pool, connection *http.ClientConn, address string) (*applyStream, error) {
	s := &applyStream{
		connection: connection, latency: &owner.latency, sendSignal: make(chan struct{}, 1),
		sent: map[uint64]*attempt{}, sendTimer: time.NewTimer(0),
	}
	timeout := time.AfterFunc(probeTimeout, s.disconnect)
	defer timeout.Stop()
	responses, err := s.sendRequest(ctx, "https://"+address+holdfastv1connect.IntentServiceApplyStreamProcedure)
	if err == nil {
		_, err = responses.readMessage()
	}
	if err != nil {
		s.disconnect()
		return nil, err
	}
	owner.workers.Go(func() { s.failAttempts(s.receiveResults(responses)) })
	return s, nil
}

func (s *applyStream) sendRequest(ctx context.Context, url string) (*responseReader, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, s)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/connect+proto")
	request.Header.Set(holdfastv1.SchemaVersionHeader, schemaVersionText)
	response, err := s.connection.RoundTrip(request) //nolint:bodyclose // disconnect closes the connection.
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status is %s", response.Status)
	}
	return &responseReader{body: bufio.NewReader(response.Body)}, nil
}

// disconnect makes receiveResults fail.
func (s *applyStream) disconnect() {
	_ = s.Close()
	_ = s.connection.Close()
}

// Close ends the request body. It always returns nil.
func (s *applyStream) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	wait.Signal(s.sendSignal)
	return nil
}

func (s *applyStream) isOpen() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isClosed
}

// enqueue returns false if the stream cannot take added. Otherwise it calls added.finishApply later.
func (s *applyStream) enqueue(added *attempt) bool {
	size := len(added.call.payload)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || size > maxStreamedRequestBytes || s.queuedBytes+size > maxQueuedBytes {
		return false
	}
	s.queued, s.queuedBytes = append(s.queued, added), s.queuedBytes+size
	if len(s.queued) == 1 {
		wait.Signal(s.sendSignal)
	}
	return true
}

// Read implements the request body. It blocks until a message is due.
func (s *applyStream) Read(buffer []byte) (int, error) {
	for len(s.unread) == 0 {
		delay, isClosed := s.encodeDueMessage()
		switch {
		case isClosed:
			return 0, io.EOF
		case len(s.unread) > 0:
		case delay > 0:
			s.sendTimer.Reset(delay)
			select {
			case <-s.sendSignal:
				s.sendTimer.Stop()
			case <-s.sendTimer.C:
			}
		default:
			<-s.sendSignal
		}
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

// encodeDueMessage sets unread if a message is due. It returns the delay until one is, or 0 if none is queued.
func (s *applyStream) encodeDueMessage() (delay time.Duration, isClosed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || len(s.queued) == 0 {
		return 0, s.isClosed
	}
	now := getMonotonicTime()
	if len(s.sent) >= busyCallCount {
		s.backlogEndTime = now + backlogHoldDown
	}
	if now < s.nextSendTime && s.isBusy(now) {
		return s.nextSendTime - now, false
	}
	if delay := s.lastSendTime + outageSendInterval - now; delay > 0 && s.unservedSince != 0 && now-s.unservedSince > outageDuration {
		return delay, false
	}
	message := append(s.message[:0], make([]byte, envelopeHeaderBytes)...)
	takenCount := 0
	for ; takenCount < min(len(s.queued), maxCallsPerMessage) && len(message) < targetMessageBytes; takenCount++ {
		taken := s.queued[takenCount]
		s.queuedBytes -= len(taken.call.payload)
		if !taken.isAbandoned.Load() {
			s.lastCallID++
			s.sent[s.lastCallID] = taken
			message = appendCall(message, s.lastCallID, taken.call.payload)
		}
	}
	remainingCount := copy(s.queued, s.queued[takenCount:])
	clear(s.queued[remainingCount:])
	s.queued = s.queued[:remainingCount]
	s.callsPaidAt = min(max(s.callsPaidAt, now)+time.Duration(takenCount)*time.Second/busyCallRate, now+maxCallRateDebt)
	if remainingCount == 0 {
		s.lastSendTime, s.nextSendTime = now, now+s.latency.getSendInterval()
	}
	binary.BigEndian.PutUint32(message[1:], uint32(len(message)-envelopeHeaderBytes))
	s.message, s.unread = message, message
	return 0, false
}

// isBusy requires mutex. It is false without an outstanding result, so a sequential caller never waits.
func (s *applyStream) isBusy(now time.Duration) bool {
	return len(s.sent) > 0 && (now < s.backlogEndTime || s.callsPaidAt-now > callBurstDuration)
}

// appendCall appends an element of ApplyStreamRequest.calls whose request is already encoded.
func appendCall(message []byte, callID uint64, request []byte) []byte {
	const callsField, callIDField, requestField = 1, 1, 2
	size := protowire.SizeTag(callIDField) + protowire.SizeVarint(callID) + protowire.SizeTag(requestField) + protowire.SizeBytes(len(request))
	message = protowire.AppendVarint(protowire.AppendTag(message, callsField, protowire.BytesType), uint64(size))
	message = protowire.AppendVarint(protowire.AppendTag(message, callIDField, protowire.VarintType), callID)
	return protowire.AppendBytes(protowire.AppendTag(message, requestField, protowire.BytesType), request)
}

// receiveResults returns why the stream ended.
func (s *applyStream) receiveResults(responses *responseReader) error {
	for {
		response, err := responses.readMessage()
		if err != nil {
			return err
		}
		for _, result := range response.Results {
			converted := convertResult(result)
			answered := s.takeSentAttempt(result.CallId, converted.outcome != outcomeRefused && converted.outcome != outcomeUnknown)
			if answered == nil {
				return fmt.Errorf("call_id %d has no outstanding call", result.CallId)
			}
			answered.finishApply(converted, response.LeaderAddress)
		}
	}
}

func (s *applyStream) takeSentAttempt(callID uint64, isServed bool) *attempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken := s.sent[callID]
	delete(s.sent, callID)
	endsOutage := isServed && s.unservedSince != 0 && s.lastSendTime+outageSendInterval-s.unservedSince > outageDuration
	if isServed {
		s.unservedSince = 0
	} else if s.unservedSince == 0 {
		s.unservedSince = getMonotonicTime()
	}
	if (len(s.sent) == 0 || endsOutage) && len(s.queued) > 0 {
		wait.Signal(s.sendSignal)
	}
	return taken
}

// failAttempts gives the sent attempts an unknown outcome, whatever cause is.
// The queued ones have not left this process, and continue as unary calls.
func (s *applyStream) failAttempts(cause error) {
	s.disconnect()
	s.mutex.Lock()
	sent, queued := s.sent, s.queued
	s.sent, s.queued = nil, nil
	s.mutex.Unlock()
	for _, failed := range sent {
		failed.finishApply(attemptResult{outcome: outcomeUnknown, err: fmt.Errorf("ApplyStream ended: %w", cause)}, "")
	}
	for _, unsent := range queued {
		go unsent.sendUnary()
	}
}

// responseReader decodes the envelopes of a response body.
type responseReader struct {
	body   *bufio.Reader
	buffer []byte
}

func (r *responseReader) readMessage() (*holdfastv1.ApplyStreamResponse, error) {
	var header [envelopeHeaderBytes]byte
	if _, err := io.ReadFull(r.body, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header[1:]))
	if size > maxResponseBytes {
		return nil, fmt.Errorf("response of %d bytes exceeds %d", size, maxResponseBytes)
	}
	r.buffer = append(r.buffer[:0], make([]byte, size)...)
	if _, err := io.ReadFull(r.body, r.buffer); err != nil {
		return nil, err
	}
	if header[0]&endStreamFlag != 0 {
		return nil, errors.New("status is " + string(r.buffer))
	}
	if header[0] != 0 {
		return nil, fmt.Errorf("envelope has flags %#x, expected an uncompressed message", header[0])
	}
	response := &holdfastv1.ApplyStreamResponse{}
	return response, response.UnmarshalVT(r.buffer)
}
