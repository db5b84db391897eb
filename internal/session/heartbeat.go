package session

import (
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
)

const (
	// receiptRate bounds the heartbeats per second that are sent early to carry the receipt of a
	// new version. In a small fleet every agent gets one within protocol.HeartbeatInterval, in a large one some do.
	receiptRate  = 200
	receiptBurst = 20
	// reportedStaleness is the staleness at which heartbeats become frequent, so that an agent sees it pass its limit.
	reportedStaleness = 200 * time.Millisecond
	// leavingAnnouncementDuration is how long heartbeats are frequent for an agent that is asked to leave.
	// One that stays has no other master, and may be one of thousands on a voter without weight.
	leavingAnnouncementDuration = time.Second
)

// isHeartbeatDue reports whether c's heartbeat cannot wait for the next scan.
// It stays true until the heartbeat is sent. The caller holds Server.mutex.
func (c *connection) isHeartbeatDue(now time.Time, status *protocol.Status) bool {
	srv, age := c.server, now.Sub(c.lastStatus)
	switch {
	case c.hasPendingStatus:
	case age < protocol.HeartbeatInterval-tickInterval:
		return false
	case age >= c.getHeartbeatInterval(status)-tickInterval:
	default:
		c.hasPendingStatus = !c.transferring && c.receiptVersion < srv.store.GetVersion() && srv.receiptLimiter.AllowN(now, 1)
		return c.hasPendingStatus
	}
	return true
}

// isSilentTooLong reports whether a connection whose changes have waited for queueTime gets a heartbeat without them.
// An agent that relies on its own timer counts from its last heartbeat, which may precede those changes.
func isSilentTooLong(queueTime, heartbeatAge time.Duration, needsFrequentHeartbeats bool) bool {
	if needsFrequentHeartbeats {
		return heartbeatAge >= egress.MaxQueueTime
	}
	return heartbeatAge >= protocol.RareHeartbeatInterval && queueTime >= egress.MaxQueueTime
}

// needsFrequentHeartbeats reports whether c's agent relies on its own timer, may be about to move, or expects a transfer
// to begin. One that knows that its transfer is queued does not, so a long queue adds little to a full link.
func (c *connection) needsFrequentHeartbeats(status *protocol.Status) bool {
	return !c.probe.AcceptsRareHeartbeats || !status.DetectsFailures || (c.state == stateAcquiring || c.transferring) && !c.isKnownAsQueued || c.announcesLeaving ||
		c.server.sender.announcesHealth
}

// observeHealth makes heartbeats frequent for one rare interval after the controller has become stale or failing,
// or has recovered. One that stays so, perhaps because its link is full, does not load that link further.
func (s *sender) observeHealth(now time.Time, status *protocol.Status) {
	isUnhealthy := status.GetLeaderlessTime() > reportedStaleness || status.IsFailing(s.server.config.Name)
	if isUnhealthy != s.isUnhealthy {
		s.isUnhealthy, s.lastHealthChange = isUnhealthy, now
	}
	s.mayOverflow = status.IsCongested || s.server.packetLimiter.MayOverflow(now)
	s.announcesHealth = now.Sub(s.lastHealthChange) < protocol.RareHeartbeatInterval && !s.mayOverflow && !s.server.packetLimiter.IsOverloaded()
}

func (c *connection) getHeartbeatInterval(status *protocol.Status) time.Duration {
	if c.needsFrequentHeartbeats(status) {
		return protocol.HeartbeatInterval
	}
	return protocol.RareHeartbeatInterval
}

// appendStatus completes status for c and appends it. The caller holds Server.mutex.
func (c *connection) appendStatus(buffer []byte, status *protocol.Status, now time.Time) []byte {
	c.lastStatus, c.hasPendingStatus = now, false
	status.Nonce, status.Leaving, status.TransferProgress, status.IsTransferring = c.probe.Nonce, c.leaving, 0, false
	status.RemainingTransferSize = 0
	if c.transferring {
		status.TransferProgress, status.IsTransferring = c.server.config.Egress.GetProgress(), c.hasTurn.Load()
		status.RemainingTransferSize = c.remainingTransferSize.Load()
	} else if c.state == stateAcquiring && c.server.packetLimiter.IsOverloaded() {
		status.TransferProgress = 1 // The Acquire is queued too. The value is constant, so the agent's progress timeout runs.
	}
	c.hasReportedTransfer = status.TransferProgress != 0
	c.isKnownAsQueued = c.hasReportedTransfer && !status.IsTransferring
	// After a site's loss, the suspects would be nine tenths of each heartbeat.
	suspects := status.Suspects
	status.RepeatsSuspects = len(suspects) > 0 && slices.EqualFunc(suspects, c.reportedSuspects, (*protocol.Suspect).EqualVT)
	if status.RepeatsSuspects {
		status.Suspects = nil
	}
	buffer = protocol.AppendMessage(buffer, status)
	status.Suspects, c.reportedSuspects = suspects, suspects
	return buffer
}
