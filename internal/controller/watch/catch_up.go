package watch

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// minCoalescedCount is the number of changes below which a difference is not followed by another one while the history suffices.
const minCoalescedCount = 10_000

// CatchUp leads a watch from a pinned version to one that the Feed can continue from. It sends the difference between
// that snapshot and the current one as one transaction, and repeats that while the client is far behind. However long
// that takes, it holds only two snapshots.
type CatchUp struct {
	feed       *Feed
	filter     intent.Filter
	pinCurrent func() *Pin
	// later is nil between two differences, and earlier too after the last one.
	earlier, later *Pin
	version        uint64
	next           intent.Position
	changeCount    int
	wasSmall       bool
}

// NewCatchUp starts at version. pinned, which it releases, has that version or is nil. pinCurrent returns a new pin of the replica.
func (f *Feed) NewCatchUp(version uint64, pinned *Pin, filter intent.Filter, pinCurrent func() *Pin) *CatchUp {
	return &CatchUp{feed: f, filter: filter, pinCurrent: pinCurrent, earlier: pinned, version: version}
}

// GetVersion returns the version up to which every transaction has been read whole.
func (c *CatchUp) GetVersion() uint64 { return c.version }

// Close releases the snapshots. It may be called repeatedly.
func (c *CatchUp) Close() {
	c.earlier.Release(true)
	c.later.Release(true)
	c.earlier, c.later = nil, nil
}

// Read returns the next part of a difference, which may be nil, or reports that a Watcher should continue.
func (c *CatchUp) Read() (part *holdfastv1.WatchedTransaction, isDone bool) {
	if c.later == nil && !c.startDifference() {
		c.Close()
		return nil, true
	}
	part = &holdfastv1.WatchedTransaction{Version: c.later.Snapshot.GetVersion(), IsCoalesced: true}
	part.Changes, c.next = c.later.Snapshot.ListDifference(c.earlier.Snapshot, c.filter, c.next)
	part.IsIncomplete, c.changeCount = c.next != intent.Position{}, c.changeCount+len(part.Changes)
	if !part.IsIncomplete {
		c.earlier.Release(true)
		c.earlier, c.later, c.version, c.wasSmall = c.later, nil, part.Version, c.changeCount < minCoalescedCount
	}
	if len(part.Changes) == 0 && (part.IsIncomplete || c.changeCount == 0) {
		return nil, false
	}
	return part, false
}

func (c *CatchUp) startDifference() bool {
	if c.earlier == nil {
		return false
	}
	// The client needs the rest of the history as a margin, because it reads what has been sent while the log goes on.
	if usedPart := c.feed.measureHistoryAfter(c.version); usedPart <= 0.25 || c.wasSmall && usedPart <= 1 {
		return false
	}
	c.later, c.changeCount = c.pinCurrent(), 0
	return c.later.keepWithin(maxCatchUpPinCount)
}
