package agent

import (
	"slices"
	"time"
)

// This file has the selector's decisions about saturated controllers. Their work would follow their agents,
// so an agent leaves one only by a transfer, which its successor admits. See journal/saturation.md.

// transferInterval is the mean time between two requests of an agent that its master sheds.
const transferInterval = 250 * time.Millisecond

// isSaturationShared reports whether the master, or a standby, has said that most masters are saturated.
func (s *selector) isSaturationShared() bool {
	return s.master.contact != nil && s.master.status.IsSaturationShared ||
		slices.ContainsFunc(s.contacts, func(c *contact) bool { return c.status.IsSaturationShared && !s.isOtherCluster(c.candidate) })
}

// needsTransfer reports whether the agent leaves its master for a failure only if the successor has admitted it.
// A silent master may be dead, unless a standby has since answered without a verdict.
func (s *selector) needsTransfer() bool {
	m := &s.master
	if m.contact == nil || !m.status.IsSaturated && !s.isSaturationShared() || s.isMasterCatchingUp() {
		return false
	}
	return m.failure != errSilent || s.findVerdict() == nil && slices.ContainsFunc(s.contacts, func(c *contact) bool { return c.confirmedTime >= m.failureStart })
}

// isMasterCatchingUp reports whether the master has not served the agent yet, and is far behind for a reason of its own, such as
// an outage. It was the agent's last resort, and has no work that could follow the agent.
func (s *selector) isMasterCatchingUp() bool {
	m := &s.master
	return !m.isSwept() && m.status.GetStaleness() > progressTimeout && !m.status.IsSaturationShared
}

// lacksPreferredContact reports whether the agent could dial a controller that it prefers to its master. That one may have returned, and would end a saturation.
func (s *selector) lacksPreferredContact() bool {
	preferred := s.candidates[:min(s.getRank(s.master.peerName), uint(len(s.candidates)))]
	return slices.ContainsFunc(preferred, func(c *candidate) bool { return c.Weight > 0 && !s.isSuspected(c.Name) && s.canDial(c) })
}

// sharesSaturation reports whether c lags as most masters do, which is no reason to avoid it.
func (c *contact) sharesSaturation() bool { return c.status.IsSaturated && c.status.IsSaturationShared }

// isRecovering reports whether c is too slow for now. Closing it would cost it a handshake after each hold-down.
func (c *contact) isRecovering() bool { return c.status.IsSaturated || c.status.ShedsAgent }

// requestTransfer probes the standbys of a master that sheds the agent.
func (s *selector) requestTransfer() {
	if m := &s.master; m.status.ShedsAgent && s.isDue(m.nextTransferRequest) {
		m.nextTransferRequest = s.now + s.addJitter(transferInterval)
		s.scheduleWakeUp(m.nextTransferRequest)
		for _, c := range s.contacts {
			if s.isUsable(c) {
				s.probeStandby(c)
			}
		}
	}
}

// findTransferTarget returns a contact that has admitted a request made after since, or nil.
func (s *selector) findTransferTarget(since instant) *contact {
	found := s.findContact(func(c *contact) bool {
		return c.status.AcceptsTransfer && c.confirmedTime >= since && !s.isSuspected(c.peerName) && !s.isOtherCluster(c.candidate)
	})
	if found != nil && s.isUsable(found) && s.awaitsBetterStandby(found, found.statusTime) {
		return nil
	}
	return found
}
