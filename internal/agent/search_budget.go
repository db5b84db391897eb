package agent

import (
	"time"

	"github.com/zeebo/xxh3"
)

// fleetDialRate is the number of connections per second that a whole fleet in search of masters opens to one controller.
const fleetDialRate = 1000

// searchBudget is an agent's share of what the controllers can answer. An overload makes all agents
// search at once, and their handshakes and probes would sustain it. A small fleet is not slowed.
// See journal/congestion-collapse.md.
type searchBudget struct {
	// hypervisorCount is 0 until a controller has stated it.
	hypervisorCount int
	// nextConnection is the state of a token bucket that holds a master's connection and maxContactCount others.
	nextConnection instant
}

// getFleetDialDuration returns the time in which every agent can connect to one controller.
func (s *selector) getFleetDialDuration() time.Duration {
	return time.Duration(s.hypervisorCount) * time.Second / fleetDialRate
}

// getConnectionInterval returns the sustained time between two connections. Its maximum leaves several attempts within 5 s.
func (s *selector) getConnectionInterval() time.Duration {
	weightedCount := 0
	for _, c := range s.candidates {
		if c.Weight > 0 {
			weightedCount++
		}
	}
	return min(s.getFleetDialDuration()/time.Duration(max(weightedCount, 1)), maxBackoff)
}

// chargeConnection takes a token. A dial without an answer costs a controller nothing, and takes none.
func (s *selector) chargeConnection() {
	interval := s.getConnectionInterval()
	s.nextConnection = max(s.nextConnection, s.now-maxContactCount*interval) + interval
}

// getBudgetedDialTime returns when the budget allows a dial to c. A controller without weight is last in every
// agent's order, and is often a voter that the commits depend on, so the agents reach it one after another.
func (s *selector) getBudgetedDialTime(c *candidate) instant {
	if c.Weight > 0 {
		return s.nextConnection
	}
	period := s.getFleetDialDuration()
	offset := time.Duration(xxh3.HashString(s.config.Hypervisor+c.Name) % uint64(period+1))
	return max(s.nextConnection, s.outageStart+offset, c.lastAttempt+period)
}

// getProbeInterval returns the time between two probes of a contact during a search.
func (s *selector) getProbeInterval() time.Duration {
	return max(s.getBackoff(maxCheapBackoff), min(s.getOutageAge()/2, s.getConnectionInterval()))
}
