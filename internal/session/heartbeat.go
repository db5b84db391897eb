package session

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const (
	// receiptRate bounds the heartbeats per second that are sent early to carry the receipt of a
	// new version. In a small fleet every agent gets one within protocol.HeartbeatInterval, in a large one some do.
	receiptRate  = 200
	receiptBurst = 20
	// reportedStaleness is the staleness from which heartbeats are frequent, so that an agent sees it pass its limit.
	reportedStaleness = 200 * time.Millisecond
)

// isHeartbeatDue reports whether c's heartbeat cannot wait for the next scan.
// It stays true until the heartbeat is sent. The caller holds Hub.mutex.
func (c *connection) isHeartbeatDue(now time.Time, status *protocol.Status) bool {
	h, age := c.hub, now.Sub(c.lastStatus)
	switch {
	case c.hasPendingStatus:
	case age < protocol.HeartbeatInterval-tickInterval:
		return false
	case c.needsFrequentHeartbeats(status), age >= protocol.RareHeartbeatInterval-tickInterval:
	default:
		c.hasPendingStatus = !c.transferring && c.receiptVersion < h.store.GetVersion() && h.receiptLimiter.AllowN(now, 1)
		return c.hasPendingStatus
	}
	return true
}

// mustLeaveQueue reports whether a connection whose changes have waited for queueTime is served by this scan.
// An agent that relies on its own timer counts from its last heartbeat, which may precede those changes.
func mustLeaveQueue(queueTime, heartbeatAge time.Duration, needsFrequentHeartbeats bool) bool {
	return queueTime >= maxQueueTime || needsFrequentHeartbeats && heartbeatAge >= maxQueueTime
}

// needsFrequentHeartbeats reports whether c's agent either relies on its own timer or may be about to move.
func (c *connection) needsFrequentHeartbeats(status *protocol.Status) bool {
	return !c.probe.AcceptsRareHeartbeats || !status.DetectsFailures || c.state != stateStreaming || c.leaving ||
		status.GetStaleness() > reportedStaleness || status.IsFailing(c.hub.config.Name)
}

// shouldLeave reports whether c's agent must be asked to move. An agent of
// protocol version 1 reads no suspects, so a failing master drains it.
func (c *connection) shouldLeave(status *protocol.Status) bool {
	return c.hub.isLeaving() || c.release.ProtocolVersion < protocol.Version2 && status.IsFailing(c.hub.config.Name)
}
