package agent

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// An agent follows at most verdictMoveBurst verdicts, and then one per
// verdictMoveInterval, so that wrong verdicts cannot keep it moving. Its own timer remains.
const (
	verdictMoveBurst    = 4
	verdictMoveInterval = 5 * time.Second
)

// verdictSource is the role of a controller that reports suspects.
type verdictSource int

const (
	sourceMaster verdictSource = iota
	sourceStandby
	sourceCount
)

// suspectTable holds the latest verdicts of the master and of the standby. It is safe for concurrent use.
type suspectTable struct {
	isEnabled   bool
	moveLimiter *rate.Limiter
	// statuses holds nil for a source without suspects.
	statuses [sourceCount]atomic.Pointer[protocol.Status]
}

func newSuspectTable(isEnabled bool) *suspectTable {
	return &suspectTable{isEnabled: isEnabled, moveLimiter: rate.NewLimiter(rate.Every(verdictMoveInterval), verdictMoveBurst)}
}

func (t *suspectTable) recordStatus(source verdictSource, status *protocol.Status) {
	if t.isEnabled && len(status.Suspects) > 0 {
		t.statuses[source].Store(&protocol.Status{Suspects: status.Suspects})
	} else {
		t.statuses[source].Store(nil)
	}
}

func (t *suspectTable) isSuspected(name string) bool {
	return t.statuses[sourceMaster].Load().IsSuspected(name) || t.statuses[sourceStandby].Load().IsSuspected(name)
}

// shouldLeave reports whether status has a verdict against master that the agent may follow.
func (t *suspectTable) shouldLeave(status *protocol.Status, master string) bool {
	return t.isEnabled && status.IsFailing(master) && t.moveLimiter.Tokens() >= 1
}

// recordMove counts a move that a verdict caused.
func (t *suspectTable) recordMove() { t.moveLimiter.Allow() }
