package apiserver

import (
	"context"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
)

const (
	// maxResponseBytes bounds the memory of all responses that have been built and not yet sent.
	maxResponseBytes = 192 << 20
	// responseMemoryFactor relates a response's memory, as objects and as JSON, to its binary size.
	responseMemoryFactor = 6
	// maxUncountedResponseBytes is the size up to which a Pool's MaxCalls bounds the responses well enough.
	maxUncountedResponseBytes = 2 << 10
	// blockedStreamBytes estimates the receive buffer and the queued results of a stream whose client does not read.
	blockedStreamBytes = 2 << 20
	writeChunkBytes    = 64 << 10
	// writeTimeout ends a call whose client has not read one chunk, even if no other call needs its memory.
	writeTimeout = time.Minute
	// evictedWriteTimeout is the time in which an evicted call, which no Pool counts any more, may read its refusal or the outcome of its change.
	evictedWriteTimeout = time.Second
)

// boundUnaryCall is the interceptor that ends a request's decoding and reserves its response.
func boundUnaryCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		c := getCall(ctx)
		if !c.route.HoldsDecodeGate {
			c.finishDecoding()
		}
		response, err := next(ctx, request)
		if err != nil || c.route.HasEffect {
			return response, err
		}
		if err := ReserveUnaryResponse(ctx, response.Any().(generatedMessage)); err != nil {
			return nil, err
		}
		return response, nil
	}
}

// ReserveUnaryResponse is ReserveResponse for a message and its encoding. Only a
// procedure with Policy.HasEffect calls it, for a response without an effect.
func ReserveUnaryResponse(ctx context.Context, response interface{ SizeVT() int }) error {
	if size := response.SizeVT(); size > maxUncountedResponseBytes {
		return ReserveResponse(ctx, size*responseMemoryFactor)
	}
	return nil
}

// ReserveStreamResponse replaces what the call of ctx has reserved for its responses by one message of
// messageBytes, and retainedBytes for the later ones. It returns a refusal if the unsent responses leave no room.
func ReserveStreamResponse(ctx context.Context, messageBytes, retainedBytes int) error {
	byteCount := messageBytes*responseMemoryFactor + retainedBytes
	if byteCount <= maxUncountedResponseBytes*responseMemoryFactor {
		byteCount = 0
	}
	if missingBytes := getCall(ctx).responseShare.shrinkTo(int64(byteCount)); missingBytes > 0 {
		return ReserveResponse(ctx, int(missingBytes))
	}
	return nil
}

// responseWriter makes each write a transfer, so that a client that does not read holds nothing that others need.
type responseWriter struct {
	http.ResponseWriter
	call *call
	// needsFlush is set while written bytes may be in the buffer of net/http.
	needsFlush bool
}

func (w *responseWriter) Write(data []byte) (count int, err error) {
	w.needsFlush = true
	w.runTransfer(func(recordProgress func(int)) {
		for chunk := range slices.Chunk(data, writeChunkBytes) {
			if observe := w.call.server.config.OnBulkWrite; observe != nil && len(data)-count > writeChunkBytes {
				observe(len(data) - count)
			}
			var written int
			written, err = w.ResponseWriter.Write(chunk)
			count += written
			if err != nil {
				return
			}
			recordProgress(written)
		}
	})
	return count, err
}

// Flush implements http.Flusher.
func (w *responseWriter) Flush() {
	w.needsFlush = false
	w.runTransfer(func(func(int)) { w.ResponseWriter.(http.Flusher).Flush() })
}

func (w *responseWriter) runTransfer(write func(recordProgress func(byteCount int))) {
	c := w.call
	shares := []*Reservation{c.responseShare, c.requestShare}
	if c.route.Streaming {
		// The handler's goroutine is reading meanwhile, and owns the rest of c.
		blockedShare := &Reservation{pool: &c.server.responsePool, caller: c.caller.Text}
		defer blockedShare.Release()
		defer time.AfterFunc(stallTimeout, func() { c.reserveBlockedStream(blockedShare) }).Stop()
		shares = shares[1:]
	} else {
		c.runReleases()
	}
	// A stall of this process looks like one of the client, and a reset would hide the outcome of a change.
	abort, isOutcome := c.abortResponse, c.route.HasEffect && !c.route.Streaming && c.responseShare.isEmpty()
	if isOutcome {
		abort = func() { time.AfterFunc(evictedWriteTimeout, c.abortResponse) }
	}
	shareCount, duration := len(shares), writeTimeout
	shares = slices.DeleteFunc(shares, func(share *Reservation) bool { return !share.startTransfer(abort) })
	if len(shares) < shareCount {
		duration = evictedWriteTimeout
	}
	timeout := time.AfterFunc(duration, c.abortResponse)
	defer timeout.Stop()
	write(func(byteCount int) {
		timeout.Reset(duration)
		for _, share := range shares {
			share.transferredBytes.Add(int64(byteCount))
		}
	})
	for _, share := range shares {
		if share.endTransfer() != nil && !isOutcome {
			c.abortResponse()
		}
	}
}

func (c *call) reserveBlockedStream(share *Reservation) {
	share.startTransfer(c.abortResponse)
	if share.reserve(usage{byteCount: blockedStreamBytes}) != nil && share.endTransfer() == nil {
		c.abortResponse()
	}
}
