package session

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/transport/egress"
)

// An agent that has had frequent deltas asks for a Status 100 ms after the last. Any pause of the log would thus make all
// agents ask at once, and search, which costs about eight packets each. One notice prevents that. See journal/packet-budget.md.
const (
	// The notices are spread from minIdleDuration over idleSpread. The scan adds up to tickInterval.
	minIdleDuration, idleSpread = 45 * time.Millisecond, 35 * time.Millisecond
	// An agent with a longer mean gap than maxBusyGap waits for several hundred milliseconds, each for another time.
	maxBusyGap   = 40 * time.Millisecond
	gapSmoothing = 16
)

// idleState says when a session is owed Status.is_idle. Server.mutex guards it.
type idleState struct {
	lastDelta time.Time
	// frequency is the amount by which the mean gap between deltas is below egress.MaxQueueTime.
	frequency time.Duration
	// noticeDelay is 0 unless a notice is owed that long after lastDelta.
	noticeDelay time.Duration
}

func (s *idleState) recordDelta(now time.Time, sessionID uint64) {
	gap := min(now.Sub(s.lastDelta), egress.MaxQueueTime)
	s.frequency += (egress.MaxQueueTime - gap - s.frequency) / gapSmoothing
	s.lastDelta, s.noticeDelay = now, 0
	if egress.MaxQueueTime-s.frequency < maxBusyGap {
		s.noticeDelay = minIdleDuration + time.Duration(sessionID%uint64(idleSpread))
	}
}

func (s *idleState) isNoticeDue(now time.Time) bool {
	return s.noticeDelay != 0 && now.Sub(s.lastDelta) >= s.noticeDelay
}
