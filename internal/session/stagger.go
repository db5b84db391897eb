package session

import "time"

// A heavy tenant's sessions take turns within its interval. Released together, their deltas would be a burst
// on the link, in the senders and in a fleet, behind which other tenants' deltas wait. See journal/sliced-views.md.
const (
	phaseCount           = 8
	minStaggeredInterval = phaseCount * 2 * time.Millisecond
)

// stagger is guarded by Server.mutex.
type stagger struct {
	lastPhase uint8
	// groups is scratch space, indexed by connection.phase - 1.
	groups [phaseCount][]*connection
}

// addStaggered queues s.changed for a tenant whose interval ends at release. Each phase ends its own
// intervals a fixed part earlier, so it gets as many deltas. It returns the earliest release.
func (s *sender) addStaggered(now, release, deadline time.Time, interval time.Duration) (earliest time.Time) {
	for _, c := range s.changed {
		if c.phase == 0 {
			s.stagger.lastPhase = s.stagger.lastPhase%phaseCount + 1
			c.phase = s.stagger.lastPhase
		}
		s.stagger.groups[c.phase-1] = append(s.stagger.groups[c.phase-1], c)
	}
	earliest = release
	for index, group := range s.stagger.groups {
		offset := -interval * time.Duration(index) / phaseCount
		if !release.Add(offset).After(now) {
			offset += interval
		}
		s.changes.add(now, release.Add(offset), deadline.Add(offset), group...)
		if release.Add(offset).Before(earliest) {
			earliest = release.Add(offset)
		}
		clear(group)
		s.stagger.groups[index] = group[:0]
	}
	return earliest
}
