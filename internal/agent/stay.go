package agent

import (
	"cmp"
	"slices"
	"time"
)

// stayDuration is the mean time for which an agent with a backup stays with a master that is stalled. With the failure
// timeout it outlasts a stall of 150 ms. Port status, queries and very large deltas are delayed that long. See journal/two-sources.md.
const stayDuration = 200 * time.Millisecond

// stay is a part of master.
type stay struct {
	isStaying bool
	// stayDeadline is when the agent follows the present verdict although it has a backup, or 0.
	stayDeadline instant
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
		m.stayDeadline = 0
	case verdict.FindSuspect(m.peerName).IsStalled && slices.ContainsFunc(s.contacts, hasLiveBackup):
		m.stayDeadline = cmp.Or(m.stayDeadline, s.now+s.addJitter(stayDuration))
		m.isStaying = !s.isDue(m.stayDeadline)
	}
	if m.isStaying {
		s.recordBusy() // The silence is explained, and a search would cost each standby a probe per agent.
	}
}
