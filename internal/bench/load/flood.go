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
)

// RunFlood has each caller of flood send one transaction after another, until loadContext
// ends. It returns the calls once all have returned. Ending ctx abandons them. Calls that
// were only refused are left out, so any effect of theirs differs from the checker's model.
func RunFlood(ctx, loadContext context.Context, applier Applier, flood *workload.Flood, seed uint64) []history.Call {
	g := NewGenerator(applier)
	calls := make([][]history.Call, flood.CallerCount)
	var callers sync.WaitGroup
	start := time.Now().Add(floodDelay)
	for index := range calls {
		time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / floodStartRate)))
		callers.Go(func() {
			random := rand.New(rand.NewPCG(seed, uint64(index)))
			for loadContext.Err() == nil {
				if call := g.sendFloodCall(ctx, loadContext, flood.GenerateOperations(random)); call.Outcome != history.Refused {
					calls[index] = append(calls[index], call)
				}
			}
		})
	}
	callers.Wait()
	return slices.Concat(calls...)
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
