package apiserver

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// The values of Refused.reason.
const (
	ReasonNoMajority   = "no_majority"
	ReasonOverloaded   = "overloaded"
	ReasonNotReady     = "not_ready"
	ReasonShuttingDown = "shutting_down"
)

// NewRefusal returns the error of an attempt that can never take effect.
func NewRefusal(reason string, cause error) *connect.Error {
	refusal := connect.NewError(connect.CodeUnavailable, cause)
	detail, _ := connect.NewErrorDetail(&holdfastv1.Refused{Reason: reason}) // A constant ASCII string always marshals.
	refusal.AddDetail(detail)
	return refusal
}

// GetOutcome returns "ok", the reason of a refusal, or the code of any other error.
func GetOutcome(err error) string {
	if err == nil {
		return "ok"
	}
	if refused := FindRefusal(err); refused != nil {
		return refused.Reason
	}
	return connect.CodeOf(err).String()
}

// FindRefusal returns the Refused detail of err, or nil.
func FindRefusal(err error) *holdfastv1.Refused {
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range failure.Details() {
			value, _ := detail.Value() // A detail that does not decode is not a refusal.
			if refused, ok := value.(*holdfastv1.Refused); ok {
				return refused
			}
		}
	}
	return nil
}

// Pool bounds the calls that are in progress, and the bytes of their requests.
// A call above either limit is refused without waiting.
type Pool struct {
	MaxCalls, MaxBytes int64

	callCount, byteCount atomic.Int64
}

// GetCallCount returns the number of calls in progress.
func (p *Pool) GetCallCount() int64 { return p.callCount.Load() }

// Reservation is one call's share of a Pool.
type Reservation struct {
	pool      *Pool
	byteCount int64
}

// acquire must be followed by Release, even if it fails.
func (r *Reservation) acquire(byteCount int64) error {
	if r.pool.callCount.Add(1) > r.pool.MaxCalls {
		return NewRefusal(ReasonOverloaded, fmt.Errorf("the limit of %d concurrent calls is reached", r.pool.MaxCalls))
	}
	return r.addBytes(byteCount)
}

func (r *Reservation) addBytes(byteCount int64) error {
	r.byteCount += byteCount
	if r.pool.byteCount.Add(byteCount) > r.pool.MaxBytes {
		return NewRefusal(ReasonOverloaded, fmt.Errorf("the limit of %d bytes of concurrent requests is reached", r.pool.MaxBytes))
	}
	return nil
}

// Release returns the share. It does nothing for the zero value.
func (r *Reservation) Release() {
	if r.pool == nil {
		return
	}
	r.pool.callCount.Add(-1)
	r.pool.byteCount.Add(-r.byteCount)
}

// meteredBody reserves a request of unknown length while it is read.
type meteredBody struct {
	io.ReadCloser
	reservation *Reservation
}

func (b meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if refusal := b.reservation.addBytes(int64(count)); refusal != nil {
		return 0, refusal
	}
	return count, err
}
