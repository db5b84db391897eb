package health

import (
	"cmp"
	"slices"
	"time"
)

// distancePeriod is the least time for which a longer round trip must last to count as distance, and not as a queue.
const distancePeriod = 10 * time.Second

// recentMinimum is the least sample of the current and the previous distancePeriod. It is 0 without samples.
type recentMinimum struct {
	current, previous, periodStart time.Duration
}

func (m *recentMinimum) add(now, sample time.Duration) {
	if m.current == 0 || now-m.periodStart >= distancePeriod {
		*m = recentMinimum{sample, cmp.Or(m.current, sample), now}
	}
	m.current = min(m.current, sample)
}

func (m *recentMinimum) getValue() time.Duration { return min(m.current, m.previous) }

// GetDistance returns the round trip, without queues, to the nearest majority of the
// voters that answer, or to the member called leader if that is farther.
func (d *Detector) GetDistance(leader string) (distance time.Duration) {
	roundTrips := make([]time.Duration, 0, 8)
	for _, m := range d.voters.members {
		if m == d.self || m.roundTrip > 0 && !m.isDisconnected && d.now-m.lastContactAt < connectTimeout {
			roundTrips = append(roundTrips, m.distance.getValue())
			if m.name == leader {
				distance = m.distance.getValue()
			}
		}
	}
	if len(roundTrips) == 0 {
		return 0
	}
	slices.Sort(roundTrips)
	return max(distance, roundTrips[min(len(d.voters.members)/2, len(roundTrips)-1)])
}
