package agent

import (
	"context"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// maxQueryPause bounds the pause between two queries.
const maxQueryPause = 250 * time.Millisecond

// queryRunner runs one query at a time, and pauses after each for as long as it
// took. However many arrive, a delta competes with at most one of them.
type queryRunner struct {
	table    *table
	listings listingCache
	// slot has the capacity 1, and guards nextStart.
	slot      chan struct{}
	nextStart time.Time
	// background holds the goroutine of a listing.
	background sync.WaitGroup
}

func newQueryRunner(table *table) *queryRunner {
	return &queryRunner{table: table, listings: listingCache{listings: map[uint64]*listing{}}, slot: make(chan struct{}, 1)}
}

// acquireSlot waits for the turn of one query. It returns nil if ctx ends first.
func (r *queryRunner) acquireSlot(ctx context.Context) (releaseSlot func()) {
	select {
	case r.slot <- struct{}{}:
	case <-ctx.Done():
		return nil
	}
	if !wait.SleepUntilSignal(ctx, time.Until(r.nextStart), nil) {
		<-r.slot
		return nil
	}
	started := time.Now()
	return func() {
		r.nextStart = time.Now().Add(min(time.Since(started), maxQueryPause))
		<-r.slot
	}
}

// readTable returns the whole table, for the inspection endpoint.
func (r *queryRunner) readTable(ctx context.Context) ([]string, error) {
	releaseSlot := r.acquireSlot(ctx)
	if releaseSlot == nil {
		return nil, ctx.Err()
	}
	defer releaseSlot()
	r.table.waitForSlices()
	return r.table.target.ListFlows()
}

// runQuery returns nil if ctx ends first. It does not wait for a listing then, because the next session must not.
func (r *queryRunner) runQuery(ctx context.Context, query *protocol.Query) *protocol.Reply {
	if query.Kind == protocol.Query_KIND_LIST_FLOWS && query.Offset > 0 {
		return r.listFlows(query) // A later page does not read the switch.
	}
	releaseSlot := r.acquireSlot(ctx)
	if releaseSlot == nil {
		return nil
	}
	// An adoption writes, so it must end before its session does.
	if query.Kind != protocol.Query_KIND_LIST_FLOWS {
		defer releaseSlot()
		return r.table.answerQuery(query)
	}
	replies := make(chan *protocol.Reply, 1)
	r.background.Go(func() {
		defer releaseSlot()
		r.table.waitForSlices()
		replies <- r.listFlows(query)
	})
	select {
	case reply := <-replies:
		return reply
	case <-ctx.Done():
		return nil
	}
}

func (r *queryRunner) listFlows(query *protocol.Query) *protocol.Reply {
	reply := r.listings.listFlows(r.table.target, query)
	reply.HoldReason, _ = r.table.getAlarms()
	return reply
}
