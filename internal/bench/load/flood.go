package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
)

const (
	// floodDelay lets a flood meet a load that is running, on the streams that its clients have opened.
	floodDelay = time.Second
	// floodStartRate is the callers that start per second: ten times a cluster's capacity.
	floodStartRate = 250_000
	// callerStackBytes covers a call of the client.
	callerStackBytes = 10 << 10
)

// PrepareFlood creates the callers of flood, and returns once their stacks are resident. Creating them
// during the load would stall this process, and the stall would count as the other tenants' latency.
//
// run, which must be called, has each caller send one transaction after another, until loadContext
// ends. It returns the calls once all have returned. Ending ctx abandons them. Calls that
// were only refused are left out, so any effect of theirs differs from the checker's model.
func PrepareFlood(ctx, loadContext context.Context, applier Applier, flood *workload.Flood, seed uint64) (run func() []history.Call) {
	g := NewGenerator(applier)
	calls := make([][]history.Call, flood.CallerCount)
	var callers sync.WaitGroup
	startSignals := make([]chan struct{}, flood.CallerCount)
	for index := range calls {
		startSignals[index] = make(chan struct{})
		callers.Go(func() {
			growStack(index)
			startSignals[index] <- struct{}{}
			<-startSignals[index]
			random := rand.New(rand.NewPCG(seed, uint64(index)))
			for loadContext.Err() == nil {
				if call := g.sendFloodCall(ctx, loadContext, flood.GenerateOperations(random)); call.Outcome != history.Refused {
					calls[index] = append(calls[index], call)
				}
			}
		})
		<-startSignals[index]
	}
	return func() []history.Call {
		start := time.Now().Add(floodDelay)
		for index, signal := range startSignals {
			time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / floodStartRate)))
			close(signal)
		}
		callers.Wait()
		return slices.Concat(calls...)
	}
}

// growStack writes callerStackBytes of the stack. Its argument and result keep the compiler from omitting that.
//
//go:noinline
func growStack(index int) byte {
	var frame [callerStackBytes]byte
	frame[index%len(frame)]++
	return frame[0]
}

// sendFloodCall outlasts loadContext only to resolve an unknown outcome.
func (g *Generator) sendFloodCall(ctx, loadContext context.Context, operations []*holdfastv1.Operation) history.Call {
	request, now := client.NewApplyRequest(operations...), history.Now()
	call := history.Call{Operations: operations, Scheduled: now, Sent: now}
	isResolved, err := g.sendAttempt(loadContext, request, &call)
	if workload.ClassifyOutcome(err) == history.Refused {
		time.Sleep(retryInterval)
		return history.Call{Outcome: history.Refused}
	}
	isResolved = isResolved && call.Outcome != history.Unknown
	for !isResolved {
		time.Sleep(retryInterval)
		isResolved, _ = g.sendAttempt(ctx, request, &call) // call has the error.
	}
	return call
}
