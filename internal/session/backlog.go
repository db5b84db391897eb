package session

import (
	"slices"
	"time"
)

// GetBacklogAge returns how long the oldest change that a session has not been sent, or that its switch has not applied, has
// waited, as of at most protocol.HeartbeatInterval ago. It is the 90th percentile over the live sessions with a snapshot, so a few
// slow agents do not raise it. A switch's delay is that at its last report, which comes once a second.
// It excludes getPlannedDelay, and takes no lock.
func (srv *Server) GetBacklogAge() time.Duration { return time.Duration(srv.sender.backlogAge.Load()) }

// GetTailBacklogAge is GetBacklogAge for the 99th percentile, which a wide change waits for.
func (srv *Server) GetTailBacklogAge() time.Duration {
	return time.Duration(srv.sender.tailBacklogAge.Load())
}

// GetSendDelay returns how long the oldest unsent delta had waited for the link or the CPU, at most 10 ms ago.
// It excludes the interval in which a heavy tenant's changes are collected. It takes no lock.
func (srv *Server) GetSendDelay() time.Duration { return time.Duration(srv.sender.sendDelay.Load()) }

// lagState dates a session's backlog. Server.mutex guards it.
type lagState struct {
	// transferStart is when the current large delta was first queued, and is zero during a snapshot.
	transferStart time.Time
	// unreported has samples of sentVersion that the switch has not reported, oldest first.
	unreported []versionSample
	// applyDelay is the age of the oldest of them at the last report.
	applyDelay time.Duration
}

// maxUnreportedCount bounds lagState.unreported for an agent that does not report.
const maxUnreportedCount = 32

// versionSample says that version had been sent at sampledAt.
type versionSample struct {
	version   uint64
	sampledAt time.Time
}

func (l *lagState) recordSentVersion(version uint64, now time.Time) {
	if count := len(l.unreported); count == 0 || count < maxUnreportedCount && l.unreported[count-1].version < version {
		l.unreported = append(l.unreported, versionSample{version, now})
	}
}

// recordAppliedVersion follows each probe. An agent that cannot write reports version 0, and is no backlog.
func (l *lagState) recordAppliedVersion(version uint64, now time.Time) {
	l.unreported = slices.DeleteFunc(l.unreported, func(sample versionSample) bool { return version == 0 || sample.version <= version })
	l.applyDelay = 0
	if len(l.unreported) > 0 {
		l.applyDelay = now.Sub(l.unreported[0].sampledAt)
	}
}

// getUnsentSince returns when the oldest change that c has not been sent was released, or zero.
func (c *connection) getUnsentSince() time.Time {
	if c.transferring {
		return c.lag.transferStart
	}
	return c.scheduledTime
}

// getSendDelay returns for how long the changes that c has not been sent have waited for the sender. It requires Server.mutex.
func (c *connection) getSendDelay(now time.Time) time.Duration {
	if c.transferring || c.scheduledTime.IsZero() {
		return 0
	}
	return max(0, now.Sub(c.scheduledTime)-c.server.sender.getPlannedDelay(now))
}

// measureBacklog requires Server.mutex.
func (s *sender) measureBacklog(now time.Time) {
	s.backlogAges, s.unsentAges, s.transferAges = s.backlogAges[:0], s.unsentAges[:0], s.transferAges[:0]
	plannedDelay := s.getPlannedDelay(now)
	for _, c := range s.connections {
		queuedSince := c.queuedSince.Load()
		if queuedSince != nil && c.state != stateEnded && !c.isSilent(now) {
			s.transferAges = append(s.transferAges, now.Sub(*queuedSince))
		}
		if c.state != stateStreaming || c.isSilent(now) {
			continue
		}
		c.lag.recordSentVersion(c.sentVersion, now)
		var unsentAge time.Duration
		if since := c.getUnsentSince(); !since.IsZero() {
			unsentAge = max(0, now.Sub(since)-plannedDelay)
		}
		s.backlogAges = append(s.backlogAges, max(unsentAge, c.lag.applyDelay-plannedDelay))
		if c.transferring && queuedSince == nil {
			unsentAge = 0 // A transfer that has begun may wait for its receiver, which is no lag of the controller.
		}
		s.unsentAges = append(s.unsentAges, unsentAge)
	}
	s.backlogAge.Store(int64(computePercentile(s.backlogAges, 90)))
	s.tailBacklogAge.Store(int64(computePercentile(s.backlogAges, 99)))
	s.hasSessions.Store(len(s.server.sessions) >= minLoadSessionCount)
	s.unsentAge, s.transferAge = computePercentile(s.unsentAges, 90), 0
	if len(s.transferAges) >= minLoadTransferCount {
		s.transferAge = computePercentile(s.transferAges, 50)
	}
}

// computePercentile sorts ages. It returns 0 if there are none.
func computePercentile(ages []time.Duration, percentile int) time.Duration {
	if len(ages) == 0 {
		return 0
	}
	slices.Sort(ages)
	return ages[len(ages)*percentile/100]
}
