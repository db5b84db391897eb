package apiserver

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"
)

// envelopeBytes is the size of the flags and the length before a message of gRPC or of a stream.
const envelopeBytes = 5

type decodeClass struct{ maxBytes, maxConcurrent int }

// decodeClasses describes Server.decodeGates. Thousands of runnable decoders would delay
// Raft's goroutines, however small each request. No request waits behind far larger ones.
var decodeClasses = [...]decodeClass{{1 << 10, 2}, {8 << 10, 2}, {64 << 10, 2}, {MaxStreamMessageBytes, 1}, {MaxRequestBytes, 1}}

// requestBody gives Connect a request only once it has arrived whole, is within
// the limits and has its turn to be decoded. A stream's messages pass one by one.
type requestBody struct {
	io.ReadCloser
	ctx  context.Context
	call *call
	// contentLength is -1 if it is unknown.
	contentLength       int64
	isJSON, isEnveloped bool
	// messageShare counts the current message of a stream.
	messageShare *Reservation
	unread       []byte
	// err is returned after unread.
	err error
}

func newRequestBody(ctx context.Context, c *call, request *http.Request) *requestBody {
	mediaType, _, _ := strings.Cut(strings.ToLower(request.Header.Get("Content-Type")), ";")
	mediaType = strings.TrimSpace(mediaType)
	return &requestBody{
		ReadCloser: request.Body, ctx: ctx, call: c, contentLength: request.ContentLength, isJSON: strings.HasSuffix(mediaType, "json"),
		isEnveloped: strings.HasPrefix(mediaType, "application/grpc") || strings.HasPrefix(mediaType, "application/connect+"),
	}
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if len(b.unread) == 0 && b.err == nil {
		if b.call.route.Streaming {
			b.unread, b.err = b.receiveStreamMessage()
		} else {
			b.unread, b.err = b.receiveRequest()
			b.err = cmp.Or(b.err, io.EOF)
		}
		if failure, isRejected := errors.AsType[*connect.Error](b.err); isRejected {
			b.call.server.config.OnRejected(b.call.caller, b.call.procedure, failure)
			b.call.finishDecoding()
			b.call.server.paceRejection()
		}
	}
	if len(b.unread) == 0 {
		// Connect looks for a second message after it has decoded the first. No interceptor runs before a stream of responses.
		if b.isEnveloped && !b.call.route.HoldsDecodeGate {
			b.call.finishDecoding()
		}
		return 0, b.err
	}
	count := copy(buffer, b.unread)
	b.unread = b.unread[count:]
	if len(b.unread) == 0 {
		b.unread = nil // The buffer may be collected while the call waits.
	}
	return count, nil
}

func (b *requestBody) receiveRequest() ([]byte, error) {
	limit, envelopeLength := b.call.route.MaxRequestBytes, 0
	if b.isEnveloped {
		envelopeLength = envelopeBytes
	}
	maxLength := int64(limit + envelopeLength)
	if b.contentLength > maxLength {
		return nil, newLimitError("the request has %d bytes, but at most %d are allowed", b.contentLength, limit)
	} else if b.contentLength >= 0 {
		maxLength = b.contentLength
	}
	data, err := b.receiveBytes(b.call.requestShare, nil, int(maxLength)+1)
	switch {
	case err == nil:
		return nil, newLimitError("the request has more than the %d bytes that are allowed", limit)
	case !errors.Is(err, io.EOF):
		return nil, err
	case b.isEnveloped && len(data) > envelopeBytes && getEnvelopedLength(data) < len(data)-envelopeBytes:
		// Connect would decode the second message, which admitMessage does not check.
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("the request has several messages, expected one"))
	}
	if err := b.admitMessage(b.call.requestShare, data[min(envelopeLength, len(data)):]); err != nil {
		return nil, err
	}
	return data, nil
}

func (b *requestBody) receiveStreamMessage() ([]byte, error) {
	b.call.finishDecoding()
	b.messageShare.Release()
	// A stream may be idle between two messages, so this read is no transfer.
	envelope := make([]byte, envelopeBytes)
	if _, err := io.ReadFull(b.ReadCloser, envelope); err != nil {
		return nil, err
	}
	b.call.transport.waitIfPaced()
	length, limit := getEnvelopedLength(envelope), b.call.route.MaxRequestBytes
	if length > limit {
		return nil, newLimitError("the message has %d bytes, but at most %d are allowed", length, limit)
	}
	b.messageShare = &Reservation{pool: b.call.route.Pool, caller: b.call.caller.Text}
	data, err := b.receiveBytes(b.messageShare, envelope, envelopeBytes+length)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	} else if err == nil {
		err = b.admitMessage(b.messageShare, data[envelopeBytes:])
	}
	if err != nil {
		return nil, err
	}
	return data, nil
}

func getEnvelopedLength(envelope []byte) int { return int(binary.BigEndian.Uint32(envelope[1:])) }

// receiveBytes extends data to length, or returns io.EOF with less. Memory is
// reserved as the bytes arrive: a length that a client only claims costs nothing.
func (b *requestBody) receiveBytes(share *Reservation, data []byte, length int) (_ []byte, err error) {
	const initialBytes = 1 << 10
	share.startTransfer(b.call.abortUpload)
	for len(data) < length && err == nil {
		if len(data) == cap(data) {
			growth := min(max(len(data), initialBytes), length-len(data))
			if err = share.reserve(usage{byteCount: int64(growth)}); err != nil {
				break
			}
			data = append(make([]byte, 0, len(data)+growth), data...)
		}
		var count int
		count, err = b.ReadCloser.Read(data[len(data):cap(data)])
		data = data[:len(data)+count]
		share.transferredBytes.Add(int64(count))
	}
	if refusal := share.endTransfer(); refusal != nil {
		return nil, refusal
	}
	if len(data) == length && errors.Is(err, io.EOF) {
		err = nil
	}
	return data, err
}

// admitMessage waits for the turn of an encoded message, checks its elements and reserves its decoded form.
func (b *requestBody) admitMessage(share *Reservation, message []byte) (err error) {
	gateIndex := slices.IndexFunc(decodeClasses[:], func(class decodeClass) bool { return len(message) <= class.maxBytes })
	// A small read costs little, and its Pool paces it. It must not wait for a write that holds the gate.
	if gateIndex == 0 && !b.call.route.HoldsDecodeGate {
		return nil
	}
	b.call.leaveDecodeGate, err = b.call.server.decodeGates[gateIndex].Enter(b.ctx, 1)
	if err != nil {
		return err
	}
	var counter elementCounter
	if b.isJSON {
		err = counter.scanJSON(message)
	} else {
		err = counter.scanBinary(message, b.call.route.method.Input())
	}
	if err != nil {
		return err
	}
	return share.reserve(usage{byteCount: int64(counter.decodedBytes)})
}

func newLimitError(format string, arguments ...any) error {
	return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf(format, arguments...))
}
