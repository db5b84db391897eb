package controller

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/packettrace"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// readSnapshot is readSnapshotThrough for a call that scans the intent.
func (c *controller) readSnapshot(ctx context.Context) (*intent.Snapshot, error) {
	return c.readSnapshotThrough(ctx, c.limits.scanGate)
}

// readSnapshotThrough returns the intent after waitForRead, once gate admits the
// call. The snapshot is valid, and gate is held, until the first response or
// apiserver.ReleaseEarly, so the handler must not wait for anything before that.
func (c *controller) readSnapshotThrough(ctx context.Context, gate *apiserver.Gate) (*intent.Snapshot, error) {
	if err := c.enterRead(ctx, gate); err != nil {
		return nil, err
	}
	snapshot, release := c.machine.ShareSnapshot()
	apiserver.ReleaseOnResponse(ctx, release)
	return snapshot, nil
}

// enterRead returns after waitForRead, once gate admits the call. It holds gate until the first response or apiserver.ReleaseEarly.
func (c *controller) enterRead(ctx context.Context, gate *apiserver.Gate) error {
	apiserver.FinishDecoding(ctx)
	if err := c.waitForRead(ctx); err != nil {
		return err
	}
	return gate.EnterUntilResponse(ctx)
}

// readHypervisorSnapshot returns GetHypervisorSnapshot after waitForRead. It stays valid and holds no gate.
func (c *controller) readHypervisorSnapshot(ctx context.Context) (*intent.Snapshot, error) {
	if err := c.waitForRead(ctx); err != nil {
		return nil, err
	}
	return c.machine.GetHypervisorSnapshot(), nil
}

// inspectReplica is Machine.Inspect after waitForRead, for one call at a time.
func (c *controller) inspectReplica(ctx context.Context, read func(*intent.Snapshot)) error {
	if err := c.waitForRead(ctx); err != nil {
		return err
	}
	leave, err := c.limits.lookupGate.Enter(ctx, 1)
	if err != nil {
		return err
	}
	defer leave()
	c.machine.Inspect(read)
	return nil
}

// newBoundedViewFunc returns a view.Compute that reserves the memory of each view's table for the call of ctx.
func newBoundedViewFunc(ctx context.Context) packettrace.ViewFunc {
	// A trace or a formatted table takes about bytesPerEntry. At maxEntryCount that is 400 MB, and only one such call runs.
	const bytesPerEntry, maxEntryCount = 256, 1_500_000
	entryCount := 0
	return func(snapshot *intent.Snapshot, hypervisor string) ([]entry.Record, error) {
		records := view.Compute(snapshot, hypervisor)
		entryCount += len(records)
		if entryCount > maxEntryCount {
			return nil, newError(connect.CodeResourceExhausted, "with hypervisor %q the call would compile %d entries, but at most %d are allowed", hypervisor, entryCount, maxEntryCount)
		}
		return records, apiserver.ReserveResponse(ctx, len(records)*bytesPerEntry)
	}
}

// sharedRoundInterval is the least time between the starts of two rounds of a sharedComputation.
const sharedRoundInterval = 50 * time.Millisecond

// sharedComputation bounds the cost of a result that any number of callers ask
// for. They share a round that starts after their calls, so none gets an old result.
type sharedComputation[Result any] struct {
	mutex     sync.Mutex
	lastStart time.Time
	// waitForNext is nil unless a round is waiting to start.
	waitForNext func() Result
}

// getResult returns what compute returned in the next round. The result must not be modified.
func (s *sharedComputation[Result]) getResult(compute func(context.Context) Result) Result {
	s.mutex.Lock()
	if s.waitForNext == nil {
		start := s.lastStart.Add(sharedRoundInterval)
		s.waitForNext = sync.OnceValue(func() Result {
			time.Sleep(time.Until(start))
			s.mutex.Lock()
			s.lastStart, s.waitForNext = time.Now(), nil
			s.mutex.Unlock()
			return compute(context.Background())
		})
	}
	waitForResult := s.waitForNext
	s.mutex.Unlock()
	return waitForResult()
}
