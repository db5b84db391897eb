package agent

import "slices"

// This file has the selector's preferences while most masters are saturated. See journal/saturation.md.

// isSaturationShared reports whether the master, or a standby, has said that most masters are saturated.
func (s *selector) isSaturationShared() bool {
	return s.master.contact != nil && s.master.status.IsSaturationShared ||
		slices.ContainsFunc(s.contacts, func(c *contact) bool { return c.status.IsSaturationShared && !s.isOtherCluster(c.candidate) })
}

// lacksPreferredContact reports whether the agent could dial a controller that it prefers to its master. That one may have returned, and would end a saturation.
func (s *selector) lacksPreferredContact() bool {
	preferred := s.candidates[:min(s.getRank(s.master.peerName), uint(len(s.candidates)))]
	return slices.ContainsFunc(preferred, func(c *candidate) bool { return c.Weight > 0 && !s.isSuspected(c.Name) && s.canDial(c) })
}

// sharesSaturation reports whether c lags as most masters do, which is no reason to avoid it once the agent has to move.
func (c *contact) sharesSaturation() bool { return c.status.IsSaturated && c.status.IsSaturationShared }
