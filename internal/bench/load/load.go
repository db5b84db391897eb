// Package load sends a workload through the public client and records each
// call. It checks nothing, so that checking cannot delay the schedule.
package load

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/platform/precisetimer"
)

const (
	// importOperationCount is the size of the transactions that build the initial intent.
	importOperationCount = 5000
	// maxAttemptsInFlight bounds the client's memory above capacity. A change
	// that waits for its turn is still timed from its scheduled time.
	maxAttemptsInFlight = 4096
	// After a refusal, at most maxRetriesInFlight changes are retried at a
	// time, each every retryInterval, so that the backlog of a long outage does
	// not become a load of its own.
	maxRetriesInFlight = 256
	retryInterval      = 50 * time.Millisecond
)

// Applier is the part of client.Client that the load needs.
type Applier interface {
	Apply(ctx context.Context, request *holdfastv1.ApplyRequest) (version uint64, err error)
}

// Generator sends transactions, each until its outcome is definite.
type Generator struct {
	// ConflictTimeout is how long a transaction that fails a precondition is sent
	// again. It may depend on one with another ordering key that a fault has delayed.
	ConflictTimeout time.Duration
	// Sleep waits for the last milliseconds before a change is due. Default: time.Sleep.
	Sleep func(time.Duration)

	applier Applier
	// The changes of large tenants have slots of their own. Otherwise their queue in the controllers would hold up the others here.
	smallSlots, largeSlots callSlots
	sentCount              atomic.Int64
	resolvedCount          atomic.Int64
}

// callSlots has an element for each call in flight.
type callSlots struct{ attempts, retries chan struct{} }

func newCallSlots() callSlots {
	return callSlots{make(chan struct{}, maxAttemptsInFlight), make(chan struct{}, maxRetriesInFlight)}
}

// NewGenerator returns a generator that sends through applier.
func NewGenerator(applier Applier) *Generator {
	return &Generator{Sleep: time.Sleep, applier: applier, smallSlots: newCallSlots(), largeSlots: newCallSlots()}
}

// GetCounts returns how many transactions have become due, and how many of those have returned.
func (g *Generator) GetCounts() (sentCount, resolvedCount int64) {
	resolvedCount = g.resolvedCount.Load()
	return g.sentCount.Load(), resolvedCount
}

// Import applies operations in order, in large transactions. It halves one that exceeds a budget.
func (g *Generator) Import(ctx context.Context, operations []*holdfastv1.Operation) (calls []history.Call, err error) {
	for start, count := 0, importOperationCount; start < len(operations); {
		call := history.Call{Operations: operations[start:min(start+count, len(operations))], Setup: true, Scheduled: history.Now()}
		g.sentCount.Add(1)
		code := g.sendCall(ctx, &call, g.smallSlots)
		switch {
		case call.Outcome == history.Acknowledged:
			calls, start, count = append(calls, call), start+len(call.Operations), min(2*count, importOperationCount)
		case len(call.Operations) > 1 && code == connect.CodeResourceExhausted:
			count = len(call.Operations) / 2
		default:
			return nil, fmt.Errorf("the transaction that starts at initial operation %d is %s: %s", start+1, call.Outcome, call.Error)
		}
	}
	return calls, nil
}

// Schedule holds the changes of one Run, and the records of their calls.
type Schedule struct {
	changes []workload.Change
	calls   []history.Call
}

// NewSchedule writes every record once. For a million changes that takes up to
// a second, which would otherwise count as latency.
func NewSchedule(changes []workload.Change) Schedule {
	calls := make([]history.Call, len(changes))
	for index := range changes {
		calls[index].Operations = changes[index].Operations
	}
	return Schedule{changes, calls}
}

// Run sends each change at start plus its offset, whether or not earlier ones
// have returned, until stop is closed. It returns the calls of the changes
// that became due, once all have returned. Ending ctx abandons them.
func (g *Generator) Run(ctx context.Context, schedule Schedule, start history.Time, stop <-chan struct{}) []history.Call {
	changes, calls := schedule.changes, schedule.calls
	// returned maps an ordering key to a channel that is closed when its latest change returns.
	returned := make(map[string]chan struct{})
	senders := newWorkerPool()
	defer senders.close()
	for index, change := range changes {
		scheduled := start.Add(change.At)
		if !g.waitUntilDue(ctx, scheduled, stop) {
			return calls[:index]
		}
		call := &calls[index]
		call.Scheduled = scheduled
		predecessor, done := returned[change.OrderingKey], make(chan struct{})
		if change.OrderingKey != "" {
			returned[change.OrderingKey] = done
		}
		g.sentCount.Add(1)
		senders.startTask(func() {
			defer close(done)
			if predecessor != nil {
				<-predecessor
			}
			if change.Bulk || change.IsOfLargeTenant {
				g.sendCall(ctx, call, g.largeSlots)
			} else {
				g.sendCall(ctx, call, g.smallSlots)
			}
		})
	}
	return calls
}

// waitUntilDue returns false if stop is closed or ctx ends before scheduled.
func (g *Generator) waitUntilDue(ctx context.Context, scheduled history.Time, stop <-chan struct{}) bool {
	if delay := scheduled.Sub(history.Now()) - precisetimer.RuntimeTimerError; delay > 0 {
		select {
		case <-time.After(delay):
		case <-stop:
		case <-ctx.Done():
		}
	}
	delay := scheduled.Sub(history.Now())
	if delay <= 0 {
		return true
	}
	select {
	case <-stop:
		return false
	case <-ctx.Done():
		return false
	default:
		g.Sleep(delay)
		return true
	}
}

// sendCall sends a transaction until it is acknowledged or rejected, or ctx ends. It returns the code of a rejection.
func (g *Generator) sendCall(ctx context.Context, call *history.Call, slots callSlots) connect.Code {
	defer g.resolvedCount.Add(1)
	// The outcome of a request ID is final, so a conflict needs a new request.
	for deadline := time.Now().Add(g.ConflictTimeout); ; time.Sleep(retryInterval) {
		code := connect.CodeOf(g.sendRequest(ctx, call, slots))
		if code != connect.CodeFailedPrecondition || time.Now().After(deadline) {
			return code
		}
	}
}

// sendRequest repeats one request until its outcome is definite, and returns its last error.
func (g *Generator) sendRequest(ctx context.Context, call *history.Call, slots callSlots) error {
	slots.attempts <- struct{}{}
	request := client.NewApplyRequest(call.Operations...)
	call.RequestKey, call.Sent = phasetrace.HashName(request.RequestId), history.Now()
	isResolved, err := g.sendAttempt(ctx, request, call)
	<-slots.attempts
	if isResolved {
		return err
	}
	slots.retries <- struct{}{}
	defer func() { <-slots.retries }()
	for {
		if isResolved, err := g.sendAttempt(ctx, request, call); isResolved {
			return err
		}
		time.Sleep(retryInterval)
	}
}

func (g *Generator) sendAttempt(ctx context.Context, request *holdfastv1.ApplyRequest, call *history.Call) (isResolved bool, err error) {
	version, err := g.applier.Apply(ctx, request)
	call.Returned = history.Now()
	call.Outcome, call.Version, call.Error = workload.ClassifyOutcome(err), version, ""
	if err != nil {
		call.Error = err.Error()
	}
	switch {
	case call.Outcome == history.Acknowledged:
	case ctx.Err() != nil:
		call.Outcome = history.Unknown // An earlier attempt may still take effect.
	case call.Outcome == history.Refused:
		call.RefusedAttempts++
		return false, err
	case call.Outcome == history.Unknown:
		call.UnknownAttempts++
		return false, err
	}
	return true, err
}
