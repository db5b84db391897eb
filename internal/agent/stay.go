package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// stayDuration is the mean time for which an agent with a backup stays with a master that is stalled. With the failure
// timeout it outlasts a stall of 150 ms. Port status, queries and very large deltas are delayed that long. See journal/two-sources.md.
const stayDuration = 200 * time.Millisecond

// In a larger cluster some master stalls more often, and each backup has fewer of its agents. The stay with the only failing
// master therefore grows by stayDuration for each controllersPerStay controllers, up to maxStayDuration. See journal/saturation.md.
const controllersPerStay, maxStayDuration = 5, 800 * time.Millisecond

// stay is a part of master.
type stay struct {
	isStaying bool
	// stayDeadline is when the agent follows the present verdict although it has a backup, or 0. lastStayDeadline applies if no other controller fails.
	stayDeadline, lastStayDeadline instant
	// slowStayDeadline is stayDeadline for a verdict other than a stall.
	slowStayDeadline instant
}

// getStayGrowth returns the part of the stay that depends on the size of the cluster. It is not positive up to controllersPerStay.
func (s *selector) getStayGrowth() time.Duration {
	return min(stayDuration*time.Duration(s.weightedCount)/controllersPerStay, maxStayDuration) - stayDuration
}

// isMasterDelivering reports whether the master has recently sent changes, and does not lag.
func (s *selector) isMasterDelivering() bool {
	m := &s.master
	return m.isSwept() && !s.isDue(m.lastDelta+protocol.RareHeartbeatInterval) && !protocol.IsLagging(m.status.GetStaleness())
}

// updateStay decides whether the agent waits for the end of the master's stall. It precedes all other decisions about the master.
func (s *selector) updateStay() {
	m := &s.master
	if m.isStaying = false; m.contact == nil {
		return
	}
	verdict := s.findVerdict()
	hasLiveBackup := func(c *contact) bool { return s.isBackup(c) && !verdict.IsFailing(c.peerName) }
	switch {
	case verdict == nil:
		m.stayDeadline, m.slowStayDeadline = 0, 0
	case !verdict.FindSuspect(m.peerName).IsStalled:
		// On shared hosts most such verdicts end within 300 ms, and a move of all agents costs more than that delay.
		m.slowStayDeadline = cmp.Or(m.slowStayDeadline, s.now+s.getStayGrowth())
		m.isStaying = !s.isDue(m.slowStayDeadline) && s.isMasterDelivering()
	case s.isMasterDelivering() && m.status.IsCongested:
		m.isStaying = true // It delivers, so only its probes have stalled, behind the overflow of its link.
	case slices.ContainsFunc(s.contacts, hasLiveBackup):
		if m.stayDeadline == 0 {
			m.stayDeadline = s.now + s.addJitter(stayDuration)
			m.lastStayDeadline = m.stayDeadline + s.getStayGrowth()
		}
		isOtherFailing := func(suspect *protocol.Suspect) bool { return !suspect.IsRecovering && suspect.Name != m.peerName }
		m.isStaying = !s.isDue(m.stayDeadline) || !slices.ContainsFunc(verdict.Suspects, isOtherFailing) && !s.isDue(m.lastStayDeadline)
	}
	if m.isStaying {
		s.recordBusy() // The silence is explained, and a search would cost each standby a probe per agent.
	}
}
