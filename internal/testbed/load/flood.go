package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/testbed/history"
	"github.com/nalora-cloud/holdfast/internal/testbed/workload"
)

const (
	// floodDelay lets a flood meet a load that is running, on the streams that its clients have opened.
	floodDelay = time.Second
	// floodStartRate is the callers that start per second: ten times a cluster's capacity.
	floodStartRate = 250_000
)

// RunFlood has each caller of flood send one transaction after another, until
// stop is closed. It returns the calls once all have returned. Ending ctx abandons them.
func RunFlood(ctx context.Context, applier Applier, flood *workload.Flood, seed uint64, stop <-chan struct{}) []history.Call {
	g := &Generator{applier: applier, attemptSlots: make(chan struct{}, flood.CallerCount), retrySlots: make(chan struct{}, flood.CallerCount)}
	calls := make([][]history.Call, flood.CallerCount)
	var callers sync.WaitGroup
	start := time.Now().Add(floodDelay)
	for index := range calls {
		time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / floodStartRate)))
		callers.Go(func() {
			random := rand.New(rand.NewPCG(seed, uint64(index)))
			for ctx.Err() == nil {
				select {
				case <-stop:
					return
				default:
				}
				call := history.Call{Operations: flood.GenerateOperations(random), Scheduled: history.Now()}
				g.sendCall(ctx, &call)
				calls[index] = append(calls[index], call)
			}
		})
	}
	callers.Wait()
	return slices.Concat(calls...)
}
