package agent

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// fleetDialRate is the number of connections per second that a whole fleet in search of masters opens to one controller.
const fleetDialRate = 1000

// The agents spread their first dials of a controller without weight over at most maxUnweightedSpread, whatever the rate, since the bound is 5 s.
// Under masters that only lag they take at least minUnweightedSpread. If those controllers lag as well, most agents then learn it from a standby.
const minUnweightedSpread, maxUnweightedSpread = 1500 * time.Millisecond, 2500 * time.Millisecond

// congestedProbeInterval is the least time between two probes of a standby whose link is overloaded. It doubles under a healthy master.
const congestedProbeInterval = 2 * time.Second

// searchBudget is an agent's share of what the controllers can answer. An overload makes all agents
// search at once, and their handshakes and probes would sustain it. A small fleet is not slowed.
// See journal/congestion-collapse.md.
type searchBudget struct {
	// hypervisorCount is 0 until a controller has stated it.
	hypervisorCount int
	// nextConnection is the state of a token bucket that holds a master's connection and maxContactCount others.
	nextConnection instant
	// lastUnweightedCharge is the time of the last dial that counts against the budget of the controllers without weight.
	lastUnweightedCharge instant
}

// getFleetDialDuration returns the time in which every agent can connect to one controller.
func (s *selector) getFleetDialDuration() time.Duration {
	return time.Duration(s.hypervisorCount) * time.Second / fleetDialRate
}

// getConnectionInterval returns the sustained time between two connections. Its maximum leaves several attempts within 5 s.
func (s *selector) getConnectionInterval() time.Duration {
	return min(s.getFleetDialDuration()/time.Duration(max(s.weightedCount, 1)), maxBackoff)
}

// chargeConnection takes a token. A dial without an answer costs a controller nothing, and takes none.
func (s *selector) chargeConnection(c *candidate) {
	if c.Weight == 0 {
		s.lastUnweightedCharge = max(s.lastUnweightedCharge, c.lastDial)
	}
	interval := s.getConnectionInterval()
	s.nextConnection = max(s.nextConnection, s.now-maxContactCount*interval) + interval
}

// chargeUnweightedDial precedes a dial to c, which has no weight. The first one of an outage counts only if it
// connects, so a stopped voter delays no other. A later one always counts: a partition may end for all agents at once.
func (s *selector) chargeUnweightedDial(c *candidate) {
	if c.lastDial >= s.outageStart {
		s.lastUnweightedCharge = s.now
	}
	c.lastDial = s.now
}

// getBudgetedDialTime returns when the budget allows a dial to c. A controller without weight is often a voter that
// the commits depend on, so the agents reach those one after another. Each agent ranks them in another order, so they share the fleet.
func (s *selector) getBudgetedDialTime(c *candidate) instant {
	if c.Weight > 0 {
		return s.nextConnection
	}
	// A candidate without a name is a seed, and may be another address of a member.
	unweightedCount := 0
	for _, other := range s.candidates {
		if other.Weight == 0 && other.Name != "" {
			unweightedCount++
		}
	}
	period := s.getFleetDialDuration()
	interval := period / time.Duration(max(unweightedCount, 1))
	getOffset := func(spread time.Duration) time.Duration {
		return time.Duration(xxh3.HashString(s.config.Hypervisor) % uint64(spread+1))
	}
	if s.lastUnweightedCharge >= s.outageStart {
		return max(max(s.outageStart+getOffset(interval), s.lastUnweightedCharge)+interval, c.lastDial+period)
	}
	spread := min(interval, maxUnweightedSpread)
	if s.isMasterBacklogged() {
		spread = max(spread, minUnweightedSpread)
	}
	return max(s.outageStart+getOffset(spread), s.lastUnweightedCharge+interval, c.lastDial+period)
}

// getProbeInterval returns the time between two probes of c during a search.
func (s *selector) getProbeInterval(c *contact) time.Duration {
	if s.isCongested(c) || s.hasLongQueue(c) {
		return congestedProbeInterval
	}
	if s.isSaturationShared() && !s.isFresher(c) {
		return reviewInterval
	}
	return max(s.getBackoff(maxCheapBackoff), min(s.getOutageAge()/2, s.getConnectionInterval()))
}

// expectsGap reports whether the master has announced that its next frame may take the interval of rare heartbeats.
func (m *master) expectsGap() bool {
	return m.status.IsCongested || m.status.IsIdle && m.statusTime >= m.lastRead-time.Millisecond
}

// isCongested reports whether c's link is overloaded. An answer on TCP may take seconds to say so, whereas the master's datagrams do not wait
// for each other. While c does not show that it is better off, the agent therefore assumes that it shares the master's overload.
func (s *selector) isCongested(c *contact) bool {
	return c.status.IsCongested || s.master.contact != nil && s.master.status.IsCongested && (c.askTime != 0 || protocol.IsLagging(c.status.GetStaleness()))
}

// defersProbe reports whether a probe of the standby c must wait, because c's link is overloaded.
func (s *selector) defersProbe(c *contact) bool {
	interval := congestedProbeInterval
	if s.faultStart == 0 && c.confirmedTime > s.master.helloTime {
		interval *= 2
	}
	return s.isCongested(c) && !s.isDue(c.lastProbe+interval)
}

// defersDial reports whether a search waits for its present contacts, because a handshake costs an overloaded link as much as 16 probes.
func (s *selector) defersDial() bool {
	return s.master.contact != nil && s.master.status.IsCongested && s.master.lag < progressTimeout && len(s.contacts) > 0 && !s.isDue(s.nextDial+congestedProbeInterval)
}

// defersSearch reports whether the agent only asks its silent master for now. It could not leave before pathTimeout, unless a standby
// reports a verdict, and that needs no probe. The silence may be an overflow of the master's link, which the search of all its agents would sustain.
func (s *selector) defersSearch(fault *leaveReason) bool {
	return fault == errSilent && !s.isBehind() && s.isMonitored() && s.master.isSwept() && s.findContact(s.isUsable) != nil && !s.hasVerdict() && !s.isDue(s.faultStart+pathTimeout/2)
}
