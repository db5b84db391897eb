package apiserver

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"
)

type callKey struct{}

// call holds the resources of one HTTP request. Only the handler's goroutine may
// pass its context to the functions of this file.
type call struct {
	server    *Server
	caller    *Caller
	procedure string
	route     route
	transport *pacedConn
	// isMultiplexed is set for HTTP/2.
	isMultiplexed bool
	// requestShare is of route.Pool, and responseShare of Server.responsePool.
	requestShare, responseShare *Reservation
	// leaveDecodeGate is nil unless the call is in one of Server.decodeGates.
	leaveDecodeGate func()
	releases        []func()

	// mutex guards controller, which is nil once the handler has returned and must not be used then.
	mutex      sync.Mutex
	controller *http.ResponseController
}

func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// ReleaseOnResponse calls release when the first response of the call of ctx has
// been encoded, or the call ends. The resource thus covers the encoding, but not
// the transfer, whose duration the client controls.
func ReleaseOnResponse(ctx context.Context, release func()) {
	c := getCall(ctx)
	c.releases = append(c.releases, release)
}

// ReleaseEarly runs the functions of ReleaseOnResponse now, for a handler that is about to wait.
func ReleaseEarly(ctx context.Context) { getCall(ctx).runReleases() }

// FinishDecoding lets the next request be decoded. A handler whose policy
// has HoldsDecodeGate must call it before it waits.
func FinishDecoding(ctx context.Context) { getCall(ctx).finishDecoding() }

// ReserveMemory adds byteCount to the call's share of its Pool, or returns a refusal.
func ReserveMemory(ctx context.Context, byteCount int) error {
	return getCall(ctx).requestShare.reserve(usage{byteCount: int64(byteCount)})
}

// ReserveResponse counts byteCount against the memory of all unsent responses until the call ends, or returns a refusal.
func ReserveResponse(ctx context.Context, byteCount int) error {
	return getCall(ctx).responseShare.reserve(usage{byteCount: int64(byteCount)})
}

// DelayRefusal slows a client that repeats a refused request at once, and the refusal of a request
// above smallReservationBytes in any case. The call must not hold its request any more: it releases
// its share of the Pool, which other calls of the same identity need.
func DelayRefusal(ctx context.Context, requestBytes int) {
	c := getCall(ctx)
	c.finishDecoding()
	defer c.server.pendingRejectionCount.Add(-1)
	if c.server.pendingRejectionCount.Add(1) > maxPendingRejections {
		return
	}
	c.requestShare.Release()
	if requestBytes > smallReservationBytes {
		time.Sleep(rejectionDelay)
	} else {
		c.server.paceRejection()
	}
}

func (c *call) finishDecoding() {
	if c.leaveDecodeGate != nil {
		c.leaveDecodeGate()
		c.leaveDecodeGate = nil
	}
}

func (c *call) runReleases() {
	c.finishDecoding()
	for _, release := range slices.Backward(c.releases) {
		release()
	}
	c.releases = nil
}

func (c *call) finish() {
	c.mutex.Lock()
	c.controller = nil
	c.mutex.Unlock()
	c.runReleases()
	c.requestShare.Release()
	c.responseShare.Release()
}

// abortUpload fails the current read of the request. An error can still be sent.
func (c *call) abortUpload() { c.expireDeadline((*http.ResponseController).SetReadDeadline) }

// abortResponse resets the stream, so that the client cannot take a part of the response for the whole.
func (c *call) abortResponse() { c.expireDeadline((*http.ResponseController).SetWriteDeadline) }

func (c *call) expireDeadline(setDeadline func(*http.ResponseController, time.Time) error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.controller != nil {
		_ = setDeadline(c.controller, time.Unix(1, 0)) // It fails only if the client is gone.
	}
}
