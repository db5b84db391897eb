package agent

import (
	"context"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// maxQueryPause bounds the pause between two queries.
	maxQueryPause = 250 * time.Millisecond
	// These bound the wait for pending slices. A controller gives a query 30 s.
	listingSliceTimeout, verifySliceTimeout = time.Second, 10 * time.Second
)

// queryRunner runs one query at a time, and pauses after each for as long as it
// took. However many arrive, a delta competes with at most one of them.
type queryRunner struct {
	table    *table
	listings listingCache
	// slot has the capacity 1, and guards nextStart.
	slot      chan struct{}
	nextStart time.Time
	// background holds the goroutine of a query that only reads.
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
	r.table.waitForSlices(ctx, listingSliceTimeout)
	return r.table.target.ListFlows()
}

// runQuery returns nil if ctx ends first. It waits only for an adoption then, because the next session must not.
func (r *queryRunner) runQuery(ctx context.Context, query *protocol.Query) *protocol.Reply {
	if query.Kind == protocol.Query_KIND_LIST_FLOWS && query.Offset > 0 {
		return r.listFlows(query) // A later page does not read the switch.
	}
	releaseSlot := r.acquireSlot(ctx)
	if releaseSlot == nil {
		return nil
	}
	// An adoption writes, so it must end before its session does.
	if query.Kind == protocol.Query_KIND_ADOPT {
		defer releaseSlot()
		return r.table.answerQuery(query)
	}
	replies := make(chan *protocol.Reply, 1)
	r.background.Go(func() {
		defer releaseSlot()
		replies <- r.runRead(ctx, query)
	})
	select {
	case reply := <-replies:
		return reply
	case <-ctx.Done():
		return nil
	}
}

// runRead answers any query but an adoption.
func (r *queryRunner) runRead(ctx context.Context, query *protocol.Query) *protocol.Reply {
	switch query.Kind {
	case protocol.Query_KIND_LIST_FLOWS:
		r.table.waitForSlices(ctx, listingSliceTimeout)
		return r.listFlows(query)
	case protocol.Query_KIND_VERIFY:
		r.table.waitForSlices(ctx, verifySliceTimeout)
	}
	if ctx.Err() != nil {
		return nil
	}
	return r.table.answerQuery(query)
}

func (r *queryRunner) listFlows(query *protocol.Query) *protocol.Reply {
	reply := r.listings.listFlows(r.table.target, query)
	reply.HoldReason, _ = r.table.getAlarms()
	return reply
}
