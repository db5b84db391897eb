package client

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	api "github.com/nalora-cloud/holdfast/api/holdfast/v1/holdfastv1connect"
)

// defaultWaitTimeout is the controller's default of WaitForVersionRequest.timeout_ms.
const defaultWaitTimeout = 5 * time.Second

// Only procedures without an effect are hedged: a delayed copy of any other could undo a later change.
var (
	unaryReads = []string{
		api.IntentServiceGetProcedure, api.IntentServiceListProcedure, api.IntentServiceWaitForVersionProcedure,
		api.ClusterServiceGetStatusProcedure, api.ClusterServiceGetLocalStatusProcedure, api.QuotaServiceListQuotasProcedure,
		api.SwitchServiceListAgentsProcedure, api.SwitchServiceListFlowsProcedure, api.SwitchServiceTraceProcedure, api.SwitchServiceVerifyProcedure,
	}
	streamingReads = []string{api.ClusterServiceBackupProcedure, api.SwitchServiceStreamFlowsProcedure}
)

// failoverTransport sends a request to one controller after another until one gives
// a response other than "unavailable". A read also leaves a controller that is stuck.
type failoverTransport struct{ client *Client }

// stubCall is the state of one call through a failoverTransport.
type stubCall struct {
	client  *Client
	request *http.Request
	body    []byte
	start   time.Time
	results chan *stubAttempt
	// done is closed when nothing receives from results any more.
	done chan struct{}

	tried   []*endpoint
	pending []*stubAttempt
}

// stubAttempt has response or err once it has been sent to stubCall.results.
type stubAttempt struct {
	target   *endpoint
	cancel   context.CancelFunc
	response *http.Response
	err      error
}

// Do implements connect.HTTPClient.
func (t failoverTransport) Do(request *http.Request) (*http.Response, error) {
	body, err := readRequestBody(request)
	if err != nil {
		return nil, err
	}
	if err := t.client.pool.waitUntilStarted(request.Context()); err != nil {
		return nil, err
	}
	state := &stubCall{client: t.client, request: request, body: body, start: time.Now(), results: make(chan *stubAttempt), done: make(chan struct{})}
	defer state.abandonAttempts()
	return state.run()
}

func (c *stubCall) run() (unavailable *http.Response, err error) {
	ctx, owner, interval := c.request.Context(), c.client.pool, minimumHedgeDelay
	isRead := slices.Contains(unaryReads, c.request.URL.Path) || slices.Contains(streamingReads, c.request.URL.Path)
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for ctx.Err() == nil {
		changed := owner.getChangeSignal()
		isStuck := !slices.ContainsFunc(c.pending, func(a *stubAttempt) bool { return !isRead || !owner.isAvoided(a.target) })
		target := c.selectTarget()
		if target != nil && (isStuck || isRead && c.shouldHedge(target)) {
			c.startAttempt(target)
		} else if isStuck && (len(c.pending) == 0 || unavailable != nil) {
			break
		}
		select {
		case finished := <-c.results:
			c.pending = slices.DeleteFunc(c.pending, func(a *stubAttempt) bool { return a == finished })
			if err = finished.err; err != nil {
				if ctx.Err() == nil {
					finished.target.demote(healthDisconnected)
				}
			} else if finished.response.StatusCode == http.StatusServiceUnavailable {
				unavailable = finished.response
			} else {
				return finished.response, nil
			}
		case <-timer.C: // A call may take long by its nature, so only a probe shows whether its endpoint is stuck.
			if interval = min(2*interval, maximumProbeInterval); interval < maximumProbeInterval {
				for _, pending := range c.pending {
					pending.target.requestProbe()
				}
			}
			timer.Reset(interval)
		case <-changed:
		case <-ctx.Done():
		}
	}
	if unavailable != nil {
		return unavailable, nil
	}
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return nil, err
	}
	return nil, owner.getConnectError()
}

// selectTarget prefers the endpoints that answer their probes in time.
func (c *stubCall) selectTarget() *endpoint {
	isTried := func(e *endpoint) bool { return slices.Contains(c.tried, e) }
	if target := c.client.pool.selectEndpoint(func(e *endpoint) bool { return isTried(e) || !e.isResponsive() }); target != nil {
		return target
	}
	return c.client.pool.selectEndpoint(isTried)
}

// shouldHedge reports whether target is responsive while no pending endpoint is, within the budget of speculative hedges.
func (c *stubCall) shouldHedge(target *endpoint) bool {
	return target.isResponsive() && !slices.ContainsFunc(c.pending, func(a *stubAttempt) bool { return a.target.isResponsive() }) &&
		c.client.hedgeBudget.takeToken()
}

func (c *stubCall) startAttempt(target *endpoint) {
	ctx, cancel := context.WithCancel(c.request.Context())
	request, body := c.request.Clone(ctx), c.body
	if len(c.tried) > 0 && request.URL.Path == api.IntentServiceWaitForVersionProcedure {
		body = shortenWait(body, time.Since(c.start))
		request.ContentLength = int64(len(body))
	}
	request.URL.Host, request.Host = target.address, target.address
	request.Body, request.GetBody = io.NopCloser(bytes.NewReader(body)), nil
	started := &stubAttempt{target: target, cancel: cancel}
	c.tried, c.pending = append(c.tried, target), append(c.pending, started)
	go func() {
		started.response, started.err = started.send(request) //nolint:bodyclose // Canceling the attempt releases the body.
		select {
		case c.results <- started:
		case <-c.done:
		}
	}()
}

// send reads the whole response of a unary read, because an endpoint can get stuck after the header.
func (a *stubAttempt) send(request *http.Request) (*http.Response, error) {
	response, err := a.target.Do(request)
	if err != nil {
		a.cancel()
		return nil, err
	}
	if response.StatusCode != http.StatusServiceUnavailable && !slices.Contains(unaryReads, request.URL.Path) {
		response.Body = cancelingBody{response.Body, a.cancel}
		return response, nil
	}
	defer a.cancel()
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, err
}

func (c *stubCall) abandonAttempts() {
	close(c.done)
	for _, pending := range c.pending {
		pending.cancel()
	}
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
	const minTimeout, maxTimeout = 250 * time.Millisecond, 5 * time.Minute
	request := &holdfastv1.WaitForVersionRequest{}
	err := request.UnmarshalVT(body)
	timeout := cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, defaultWaitTimeout)
	if err != nil || timeout > maxTimeout {
		return body
	}
	request.TimeoutMs = uint32(max(timeout-elapsed, min(timeout, minTimeout)).Milliseconds())
	shortened, _ := request.MarshalVT() // It has no field that can fail to marshal.
	return shortened
}

func readRequestBody(request *http.Request) ([]byte, error) {
	if request.Body == nil {
		return nil, nil
	}
	defer request.Body.Close()
	return io.ReadAll(request.Body)
}
