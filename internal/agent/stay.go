package agent

import (
	"slices"
	"time"
)

// This file decides for how long the agent stays in the epoch of a master that has failed,
// while a backup sends in its place. See journal/two-sources.md.

const (
	// stayDuration is the mean time for which an agent stays with a master that is stalled. With the
	// failure timeout it outlasts a stall of 150 ms. Port status and queries are delayed that long.
	stayDuration = 200 * time.Millisecond
	// A move takes as much CPU time as 30 deltas, so a failed master's agents spread theirs over
	// moveSpread for each hypervisor of the cluster, and at most maxMoveSpread.
	moveSpread, maxMoveSpread = 100 * time.Microsecond, 500 * time.Millisecond
)

// stay is a part of master.
type stay struct {
	isStaying bool
	// stayDeadline is when the agent follows the present verdict although it has a backup, or 0.
	stayDeadline instant
	// disconnection is nil unless the master has closed the connection, at disconnectionTime.
	disconnection     error
	disconnectionTime instant
}

// recordDisconnection follows the peer's closing of c. A master's session may outlast that.
func (s *selector) recordDisconnection(c *contact, reason error) {
	if m := &s.master; c == m.contact && m.isSwept() && s.getMoveSpread() >= answerSpread && slices.ContainsFunc(s.contacts, s.isBackup) {
		m.disconnection, m.disconnectionTime = reason, s.now
	} else {
		s.close(c, reason, 0)
	}
}

func (s *selector) getMoveSpread() time.Duration {
	return min(time.Duration(s.hypervisorCount)*moveSpread, maxMoveSpread)
}

// updateStay precedes all other decisions about the master.
func (s *selector) updateStay() {
	m := &s.master
	if m.isStaying = false; m.contact == nil {
		return
	}
	verdict := s.findVerdict()
	switch suspect := verdict.FindSuspect(m.peerName); {
	case verdict == nil:
		// The verdict on a crash may be just behind the closed connection.
		m.stayDeadline, m.isStaying = 0, m.disconnection != nil && !s.isDue(m.disconnectionTime+answerSpread)
	case suspect.IsStalled && slices.ContainsFunc(s.contacts, func(c *contact) bool { return s.isBackup(c) && !verdict.IsFailing(c.peerName) }):
		if m.stayDeadline == 0 {
			m.stayDeadline = s.now + s.drawDuration(s.getMoveSpread())
			if !suspect.IsDisconnected && m.disconnection == nil {
				m.stayDeadline += s.addJitter(stayDuration)
			}
		}
		m.isStaying = !s.isDue(m.stayDeadline)
	}
	if m.isStaying {
		s.recordBusy() // A search would cost every standby a probe per agent.
	} else if m.disconnection != nil {
		s.close(m.contact, m.disconnection, 0)
	}
}
