package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// This file has the selector's decisions about the backup: the standby that sends
// what the master has not sent in time. See journal/two-sources.md.

// stayDuration is the mean time for which an agent with a backup stays with a master that is stalled. With the
// failure timeout it outlasts a stall of 200 ms. Waits, queries and very large deltas are delayed that long.
const stayDuration = 200 * time.Millisecond

// backupChoice is the contact that has been asked to be the backup of epoch. The zero value means none.
type backupChoice struct {
	contact *contact
	epoch   uint64
}

// maintainBackup asks the best standby that offers it. Outside a review it replaces only a backup that cannot serve.
// One in its hold-down is kept, because a stall that has ended says little about the next.
func (s *selector) maintainBackup(isReviewDue bool) {
	m, previous := &s.master, s.backup
	if !m.isSwept() || !s.isMonitored() || m.isDiverged || s.isMasterForeign() {
		return
	}
	if c := previous.contact; c != nil && (!slices.Contains(s.contacts, c) || c.status.Leaving || m.status.IsFailing(c.peerName)) {
		s.backup = backupChoice{}
	}
	if s.backup.epoch == m.epoch && !isReviewDue {
		return
	}
	if next := s.findStandby(func(c *contact) bool { return c.status.OffersBackup }); next != nil {
		s.backup = backupChoice{next, m.epoch}
	}
	if s.backup != previous && s.backup.contact != nil {
		s.probeStandby(s.backup.contact)
	}
	if previous.contact != s.backup.contact && slices.Contains(s.contacts, previous.contact) {
		s.probeStandby(previous.contact)
	}
}

// isStaying reports whether the agent waits for the end of the master's stall. verdict is the latest Status that reports it.
func (s *selector) isStaying(verdict *protocol.Status) bool {
	m, backup := &s.master, s.backup.contact
	if backup == nil || backup.status.BackupEpoch != m.epoch || !slices.Contains(s.contacts, backup) ||
		!verdict.IsStalled(m.peerName) || verdict.IsFailing(backup.peerName) {
		return false
	}
	m.stayDeadline = cmp.Or(m.stayDeadline, s.now+s.addJitter(stayDuration))
	return !s.isDue(m.stayDeadline)
}
