package agent

import (
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// This file has the selector's decisions about the backups: the standbys that send
// what the master has not sent in time. See journal/two-sources.md.

const (
	// failoverDuration is the mean time for which an agent spares the controllers new work after it has lost one.
	failoverDuration = 200 * time.Millisecond
)

// backupRequest is what the probes of a contact ask for. The zero value is nothing.
type backupRequest struct {
	epoch uint64
	// firstBackup, unless empty, sends before this contact does.
	firstBackup string
}

// maintainBackups asks the standbys that offer it, in their order.
func (s *selector) maintainBackups() {
	m := &s.master
	if !m.isSwept() || !s.isDue(s.nextBackupReview) {
		return
	}
	s.nextBackupReview = max(s.nextReview, s.now+failoverDuration)
	if !s.isMonitored() || m.isDiverged || s.isMasterForeign() {
		return
	}
	first := s.findStandby(func(c *contact) bool { return c.status.OffersBackup })
	second := s.findStandby(func(c *contact) bool { return c.status.OffersBackup && c != first })
	for _, c := range s.contacts {
		var request backupRequest
		switch c {
		case first:
			request = backupRequest{epoch: m.epoch}
		case second:
			request = backupRequest{m.epoch, first.peerName}
		}
		// A controller that lags, or has loaded a checkpoint, is asked again. One that lacks capacity
		// refuses all of its agents, so they back off: their probes would take a part of its packet budget.
		switch {
		case request != c.backup:
			c.backup, c.backupAskedSince = request, s.now
			s.probeStandby(c)
		case c.status.BackupEpoch == request.epoch:
			c.backupAskedSince = s.now
		case s.now-c.lastProbe >= (s.now-c.backupAskedSince)/2: // The usual probes repeat the request too.
			s.probeStandby(c)
		}
	}
}

// reportSwitch answers a backup's request for a probe.
func (s *selector) reportSwitch(c *contact) {
	if c != s.master.contact {
		probe := s.askStandby(c)
		probe.ReportsSwitch = true
		s.transport.sendProbe(c, probe)
	}
}

// isBackup reports whether c is a backup that the agent keeps. That includes one in
// its hold-down: a replacement costs a handshake and a subscription, and may stall as well.
func (s *selector) isBackup(c *contact) bool {
	return c.status.BackupEpoch != 0 && c.status.BackupEpoch == s.master.epoch && !c.status.Leaving &&
		!protocol.IsLagging(c.status.GetStaleness()) && !s.master.lastStatus.IsFailing(c.peerName)
}
