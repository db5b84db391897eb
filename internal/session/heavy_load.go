package session

import (
	"math"
	"time"

	"github.com/nalora-cloud/holdfast/internal/transport/egress"
)

// A session's changes are ordered, so each delta of a light tenant takes the held changes of the heavy ones along. Beside
// a very heavy tenant, sending at once therefore doubles the bytes and takes all of the lock, and the congestion control would
// keep the link full, with nothing left for bulk. All packets together then have a fixed limit. See journal/region.md.
const (
	// The limit applies above heavyLoadFactor times Tuning.MessageRate in held deliveries, and is heavyPacketShare of that rate.
	heavyLoadFactor  = 6
	heavyPacketShare = 0.8
	// heavyLoadTimeConstant lets the limit begin before the link's queue is full. heavyLoadHoldDuration outlasts an election.
	heavyLoadTimeConstant = 50 * time.Millisecond
	heavyLoadHoldDuration = 2 * time.Second
)

// heavyLoad measures the deliveries that wait for a heavy tenant's interval. Server.mutex guards it.
type heavyLoad struct {
	// deliveryRate is the decaying mean as of lastChange.
	deliveryRate float64
	lastChange   time.Time
	limitedUntil time.Time
}

// addChange records a held change to width sessions.
func (l *heavyLoad) addChange(now time.Time, width int, messageRate float64) {
	l.deliveryRate *= math.Exp(-now.Sub(l.lastChange).Seconds() / heavyLoadTimeConstant.Seconds())
	l.deliveryRate, l.lastChange = l.deliveryRate+float64(width)/heavyLoadTimeConstant.Seconds(), now
	if l.deliveryRate > heavyLoadFactor*messageRate {
		l.limitedUntil = now.Add(heavyLoadHoldDuration)
	}
}

func (l *heavyLoad) isLimiting(now time.Time) bool { return now.Before(l.limitedUntil) }

// getLoadLimit returns the limit of the packets per second, or 0 without a heavy load. It requires Server.mutex.
func (s *sender) getLoadLimit(now time.Time) float64 {
	if !s.heavyLoad.isLimiting(now) {
		return 0
	}
	return max(heavyPacketShare*s.tenants.DeliveryRate, float64(len(s.server.sessions))/egress.MaxQueueTime.Seconds())
}

// getPlannedDelay returns the time between a session's deltas that this limit intends. It is no backlog: admission
// would otherwise hold the heavy tenants back until the limit ends. It requires Server.mutex.
func (s *sender) getPlannedDelay(now time.Time) time.Duration {
	// A delta has about two packets, and the charged ones take up to half of the budget.
	const packetsPerDelta = 4
	if !s.heavyLoad.isLimiting(now) {
		return 0
	}
	return time.Duration(packetsPerDelta * float64(len(s.server.sessions)) / s.getLoadLimit(now) * float64(time.Second))
}
