package apiserver

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxQueueDuration is how long a call waits for a Gate before it is refused.
const maxQueueDuration = 5 * time.Second

// Gate bounds the work of one kind that runs at once. Calls above its capacity
// wait in a queue, in which callers take turns.
type Gate struct {
	// work names the kind of work in a refusal.
	work     string
	capacity int64
	shared   *semaphore.Weighted
	// callers maps Caller.Text to a semaphore of the same capacity. A call passes
	// it first, so a caller's backlog waits there and not ahead of other callers.
	callers sync.Map
}

// NewGate returns a gate that admits calls with a total weight of capacity.
func NewGate(work string, capacity int) *Gate {
	return &Gate{work: work, capacity: int64(capacity), shared: semaphore.NewWeighted(int64(capacity))}
}

// Enter admits the call of ctx, or returns a refusal or the error of ctx. A weight
// above the capacity takes the whole gate. leave may be called repeatedly.
func (g *Gate) Enter(ctx context.Context, weight int) (leave func(), err error) {
	share, caller := min(int64(weight), g.capacity), GetCaller(ctx).Text
	stored, found := g.callers.Load(caller)
	if !found {
		stored, _ = g.callers.LoadOrStore(caller, semaphore.NewWeighted(g.capacity))
	}
	own := stored.(*semaphore.Weighted)
	queueContext, cancel := context.WithTimeout(ctx, maxQueueDuration)
	defer cancel()
	if own.Acquire(queueContext, share) == nil {
		if g.shared.Acquire(queueContext, share) == nil {
			return sync.OnceFunc(func() { g.shared.Release(share); own.Release(share) }), nil
		}
		own.Release(share)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, newOverloadRefusal("the call waited %s behind other %s", maxQueueDuration, g.work)
}

// EnterUntilResponse is Enter with a weight of 1 that ends as in ReleaseOnResponse.
func (g *Gate) EnterUntilResponse(ctx context.Context) error {
	leave, err := g.Enter(ctx, 1)
	if err == nil {
		ReleaseOnResponse(ctx, leave)
	}
	return err
}
