package session

import (
	"slices"
	"time"
)

// Backlog says how far the sessions are behind the published changes.
type Backlog struct {
	// Age is how long the oldest change that a session has not been sent, or that its switch has not applied, has waited.
	// It is the 90th percentile over the sessions with a snapshot, so a few slow agents do not raise it.
	// Agents report once a second, so a shorter delay of their own does not show.
	Age time.Duration
	// UnsentBytes is the size of all changes that those sessions have queued.
	UnsentBytes int
}

// GetBacklog returns the backlog of at most protocol.HeartbeatInterval ago. It takes no lock.
func (h *Hub) GetBacklog() Backlog {
	return Backlog{time.Duration(h.sender.backlogAge.Load()), int(h.sender.backlogSize.Load())}
}

// lagState dates a session's backlog. Hub.mutex guards it.
type lagState struct {
	// transferStart is when the current large delta was first queued, and is zero during a snapshot.
	transferStart time.Time
	// The switch is expected to report awaitedVersion, which was sent before awaitedSince.
	awaitedVersion uint64
	awaitedSince   time.Time
}

// recordAppliedVersion follows each probe. An agent that cannot write reports version 0, and is no backlog.
func (c *connection) recordAppliedVersion() {
	if c.probe.Version == 0 || c.probe.Version >= c.lag.awaitedVersion {
		c.lag.awaitedVersion, c.lag.awaitedSince = c.sentVersion, c.lastProbe
	}
}

// getUnsentSince returns when the oldest change that c has not been sent was queued, or zero.
func (c *connection) getUnsentSince() time.Time {
	if c.transferring {
		return c.lag.transferStart
	}
	return c.scheduledTime
}

// measureBacklog requires Hub.mutex.
func (s *sender) measureBacklog(now time.Time) {
	ages, size := s.backlogAges[:0], 0
	for _, c := range s.connections {
		if c.state != stateStreaming {
			continue
		}
		var age time.Duration
		if !c.lag.awaitedSince.IsZero() {
			age = c.lastProbe.Sub(c.lag.awaitedSince)
		}
		if since := c.getUnsentSince(); !since.IsZero() {
			age, size = max(age, now.Sub(since)), size+c.subscriber.GetQueuedSize()
		}
		ages = append(ages, age)
	}
	slices.Sort(ages)
	s.backlogAges = append(ages, 0) // Without sessions, the percentile is this element.
	s.backlogAge.Store(int64(s.backlogAges[len(ages)*9/10]))
	s.backlogSize.Store(int64(size))
}
