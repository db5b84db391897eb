package session

import (
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
)

// pathState is a session's copy of its egress.PathState, as of its last feedback. The writers need no lock for it.
type pathState struct {
	// path is set when the session starts, and is constant afterwards.
	path     *egress.Path
	isLossy  atomic.Bool
	interval atomic.Int64
	// nextDelta is the end of the interval after the last delta. Server.mutex guards it.
	nextDelta time.Time
}

// startPath requires Server.mutex.
func (c *connection) startPath() {
	c.path = c.server.paths.AddSession(datagram.GetAddrPort(c.transport.RemoteAddr()).Addr().Unmap())
}

// addFeedback takes a session's losses, and its roundTrip unless that is 0.
func (c *connection) addFeedback(now time.Time, roundTrip time.Duration, lostCount int) {
	sharedLostCount, state := c.server.paths.AddFeedback(now, c.path, lostCount)
	c.isLossy.Store(state.IsLossy)
	c.interval.Store(int64(state.Interval))
	c.server.packetLimiter.AddFeedback(now, roundTrip, sharedLostCount)
}
