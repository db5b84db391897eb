package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
)

// defaultWaitTimeout is the controller's default of WaitForVersionRequest.timeout_ms.
const defaultWaitTimeout = 5 * time.Second

// Only procedures without an effect are hedged: a delayed copy of any other could undo a later change.
var (
	unaryReads = []string{
		api.IntentServiceGetProcedure, api.IntentServiceBatchGetProcedure, api.IntentServiceListProcedure,
		api.IntentServiceWaitForVersionProcedure, api.IntentServiceWaitForPortProcedure,
		api.ClusterServiceGetStatusProcedure, api.ClusterServiceGetLocalStatusProcedure, api.QuotaServiceListQuotasProcedure,
		api.SwitchServiceListAgentsProcedure, api.SwitchServiceListFlowsProcedure, api.SwitchServiceTraceProcedure, api.SwitchServiceVerifyProcedure,
	}
	streamingReads = []string{api.ClusterServiceBackupProcedure, api.SwitchServiceStreamFlowsProcedure}
)

// failoverTransport sends a request to one controller after another until one gives
// a response other than "unavailable" or "unimplemented". A read also leaves a controller that is stuck, and a maintenance
// call is sent again only after a refusal.
type failoverTransport struct{ client *Client }

// Do implements connect.HTTPClient.
func (t failoverTransport) Do(request *http.Request) (*http.Response, error) {
	if request.URL.Path == api.IntentServiceApplyStreamProcedure {
		return t.openDuplexStream(request)
	}
	outcome, isRecorded := request.Context().Value(transportErrorKey{}).(*atomic.Pointer[error])
	if !isRecorded {
		return t.sendRequest(request)
	}
	outcome.Store(new(newUnknownOutcomeError(errors.New("the response was not read"))))
	response, err := t.sendRequest(request)
	if err != nil {
		outcome.Store(&err)
	}
	return response, err
}

// openDuplexStream sends request to one controller only, while the caller writes it. A repetition would apply its calls again.
func (t failoverTransport) openDuplexStream(request *http.Request) (*http.Response, error) {
	owner := t.client.pool
	if err := cmp.Or(owner.waitUntilStarted(request.Context()), t.client.CheckEndpoints()); err != nil {
		return nil, err
	}
	target := owner.selectEndpoint(func(*endpoint) bool { return false })
	if target == nil {
		return nil, connect.NewError(connect.CodeUnavailable, owner.getConnectError())
	}
	request = request.Clone(request.Context())
	request.URL.Host, request.Host = target.address, target.address
	return target.Do(request)
}

func (t failoverTransport) sendRequest(request *http.Request) (*http.Response, error) {
	body, err := readRequestBody(request)
	if err != nil {
		return nil, err
	}
	if err := t.client.pool.waitUntilStarted(request.Context()); err != nil {
		return nil, err
	}
	path := request.URL.Path
	state := &call{
		client: t.client, ctx: request.Context(), stubRequest: request, payload: body, attemptTimeout: minimumHedgeDelay,
		isRepeatable: slices.Contains(unaryReads, path) || slices.Contains(streamingReads, path),
	}
	if path == api.IntentServiceWaitForVersionProcedure {
		_, timeout := decodeWait(body)
		state.waitDeadline, state.waitIncarnation = getMonotonicTime()+timeout, t.client.pool.lastIncarnation.Load()
	}
	switch result := state.run(); {
	case result != nil:
		return result.stubResponse, result.err
	case state.isUncertain && isSentOnce(path):
		return nil, newUnknownOutcomeError(state.getError())
	case state.lastRefusal != nil:
		return state.lastRefusal, nil
	}
	// Connect would give a reset connection the code "canceled", as if the caller had left.
	err = state.getError()
	if request.Context().Err() == nil && !connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnauthenticated {
		err = connect.NewError(connect.CodeUnavailable, err)
	}
	return nil, err
}

// isUnimplemented accepts nil.
func isUnimplemented(response *http.Response) bool {
	return response != nil && response.StatusCode == http.StatusNotImplemented
}

// sendStubRequest takes the time since the call's first attempt.
func (a *attempt) sendStubRequest(elapsed time.Duration) {
	ctx, cancel := a.newContext()
	request, body := a.call.stubRequest.Clone(ctx), []byte(a.call.payload)
	if elapsed > 0 && request.URL.Path == api.IntentServiceWaitForVersionProcedure {
		body = shortenWait(body, elapsed)
		request.ContentLength = int64(len(body))
	}
	request.URL.Host, request.Host = a.target.address, a.target.address
	request.Body, request.GetBody = io.NopCloser(bytes.NewReader(body)), nil
	if isSentOnce(request.URL.Path) {
		defer cancel()
		a.finish(a.exchangeMaintenanceCall(request))
		return
	}
	switch response, err := a.exchange(request, cancel); { //nolint:bodyclose // Canceling the attempt releases the body.
	case err != nil:
		a.finish(attemptResult{outcome: classifyAttempt(err), err: err})
	case response.StatusCode == http.StatusServiceUnavailable || isUnimplemented(response) || slices.Contains(streamingReads, request.URL.Path) && isRefusedStream(response):
		a.finish(attemptResult{outcome: outcomeRefused, stubResponse: response})
	case a.requiredIncarnation != nil:
		a.finish(a.checkIncarnation(response))
	default:
		a.finish(attemptResult{stubResponse: response})
	}
}

// exchange reads the whole response of a unary read, because an endpoint can get stuck after the header.
// cancel ends the context of request.
func (a *attempt) exchange(request *http.Request, cancel context.CancelFunc) (*http.Response, error) {
	response, err := a.target.Do(request)
	if err != nil {
		cancel()
		return nil, err
	}
	if response.StatusCode != http.StatusServiceUnavailable && !isUnimplemented(response) && !slices.Contains(unaryReads, request.URL.Path) {
		response.Body = cancelingBody{response.Body, cancel}
		return response, nil
	}
	defer cancel()
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, err
}

// isRefusedStream reports whether the stream of response ends with "unavailable" before its first message. Its status is 200 even then.
// It consumes nothing of response.Body.
func isRefusedStream(response *http.Response) bool {
	body := bufio.NewReader(response.Body)
	response.Body = struct {
		io.Reader
		io.Closer
	}{body, response.Body}
	if header, err := body.Peek(envelopeHeaderBytes); err != nil || header[0]&endStreamFlag == 0 {
		return false
	}
	envelope, _ := body.Peek(body.Size()) // The body ends before the buffer does.
	var end struct{ Error struct{ Code connect.Code } }
	return json.Unmarshal(envelope[envelopeHeaderBytes:], &end) == nil && end.Error.Code == connect.CodeUnavailable
}

// cancelingBody releases the context of its request when it is closed.
type cancelingBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b cancelingBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

// shortenWait subtracts elapsed from the timeout of an encoded WaitForVersionRequest, so that a repeated
// call ends when the first one would have. It leaves the controller time for one round, and leaves an invalid request invalid.
func shortenWait(body []byte, elapsed time.Duration) []byte {
	const minTimeout = 250 * time.Millisecond
	request, timeout := decodeWait(body)
	if request == nil {
		return body
	}
	request.TimeoutMs = uint32(max(timeout-elapsed, min(timeout, minTimeout)).Milliseconds())
	shortened, _ := request.MarshalVT() // It has no field that can fail to marshal.
	return shortened
}

// decodeWait returns an encoded WaitForVersionRequest and its timeout, or nil and 0 if it is invalid.
func decodeWait(body []byte) (request *holdfastv1.WaitForVersionRequest, timeout time.Duration) {
	const maxTimeout = 5 * time.Minute
	request = &holdfastv1.WaitForVersionRequest{}
	err := request.UnmarshalVT(body)
	timeout = cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, defaultWaitTimeout)
	if err != nil || timeout > maxTimeout {
		return nil, 0
	}
	return request, timeout
}

func readRequestBody(request *http.Request) ([]byte, error) {
	if request.Body == nil {
		return nil, nil
	}
	defer request.Body.Close()
	return io.ReadAll(request.Body)
}
