package agent

import (
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// This file has the selector's decisions about the other controllers while the master is healthy. See journal/zones.md.

const (
	// From minTwoStandbyControllerCount controllers on, two can fail together and leave a majority to report it.
	minTwoStandbyControllerCount = 4
	// answerSpread is the time within which all live standbys report a verdict, or answer a probe.
	answerSpread = 10 * time.Millisecond
	// After the loss of a controller, three fifths of a fleet lack their second standby, and a handshake takes as much CPU
	// time as 50 deltas. They spread those over secondDialSpread for each hypervisor, and at most maxSecondDialSpread.
	secondDialSpread, maxSecondDialSpread = 2500 * time.Microsecond, 10 * time.Second
)

// getStandbyCount returns the number of connections to keep besides the master's. The
// second standby reports the verdict, and takes the agent, if the first fails with the master.
func (s *selector) getStandbyCount() int {
	if s.isMonitored() && s.weightedCount >= minTwoStandbyControllerCount {
		return 2
	}
	return 1
}

// getPreference returns the index of c's candidate in the order of preference. A former candidate is last.
func (s *selector) getPreference(c *contact) uint {
	return uint(slices.Index(s.candidates, c.candidate))
}

// isStandby reports whether c is worth keeping.
func (s *selector) isStandby(c *contact) bool { return s.isBackup(c) || s.isUsable(c) }

// findStandby returns the most preferred standby that satisfies isEligible, or nil.
func (s *selector) findStandby(isEligible func(*contact) bool) (found *contact) {
	for _, c := range s.contacts {
		if isEligible(c) && s.isStandby(c) && (found == nil || s.getPreference(c) < s.getPreference(found)) {
			found = c
		}
	}
	return found
}

// findLiveStandby returns the successor of a master with a verdict, or nil. The first standby may have failed with the master.
func (s *selector) findLiveStandby() *contact {
	isAlive := func(c *contact) bool { return c.status.IsFailing(s.master.peerName) || c.statusTime > s.faultStart }
	found := s.findContact(func(c *contact) bool { return s.isUsable(c) && isAlive(c) })
	if found == nil {
		return s.findContact(s.isUsable)
	}
	if s.awaitsBetterStandby(found, s.faultStart) {
		return nil
	}
	return found
}

// awaitsBetterStandby reports whether found, whose Status arrived at answerTime, may only have overtaken a preferred standby.
func (s *selector) awaitsBetterStandby(found *contact, answerTime instant) bool {
	first := s.findContact(s.isUsable)
	return first != found && first.statusTime <= answerTime && !s.isDue(answerTime+answerSpread)
}

// maintainStandby keeps connections to the best usable controllers besides the
// master. It dials at most once per reviewInterval.
func (s *selector) maintainStandby() {
	isReviewDue := s.isDue(s.nextReview)
	s.maintainBackups()
	if isReviewDue || len(s.contacts) > s.getStandbyCount() {
		s.closeSpareContacts()
	}
	if !isReviewDue {
		return
	}
	s.nextReview = s.now + s.addJitter(reviewInterval)
	s.scheduleWakeUp(s.nextReview)
	hasPreferredMaster := s.getRank(s.master.peerName) == 0
	if hasPreferredMaster && s.config.Tuning.DisableStandby {
		for len(s.contacts) > 0 {
			s.close(s.contacts[0], errEvicted, 0)
		}
		return
	}
	// A standby that lagged along with the master has probably recovered with it, and is asked before it is replaced.
	isOutdated := func(c *contact) bool {
		return c.statusTime < s.faultEnd && s.isResponsive(c) && protocol.IsLagging(c.status.GetStaleness())
	}
	if s.master.isSwept() && !slices.ContainsFunc(s.contacts, isOutdated) && (!s.isMasterBacklogged() && !s.isSaturationShared() || s.lacksPreferredContact()) {
		s.dialBetterStandby()
	}
	for _, c := range s.contacts {
		// A standby that detects failures reports a verdict unasked, once it knows the master.
		skipsHeartbeat := hasPreferredMaster && c.status.DetectsFailures && s.isUsable(c) && c.confirmedTime > max(s.master.helloTime, s.now-3*reviewInterval)
		if c.openTime != 0 && !skipsHeartbeat {
			s.probeStandby(c)
		}
	}
}

// delaySecondStandby follows the loss of a master or a standby.
func (s *selector) delaySecondStandby() {
	s.nextSecondDial = s.now + s.drawDuration(min(time.Duration(s.hypervisorCount)*secondDialSpread, maxSecondDialSpread))
}

func (s *selector) dialBetterStandby() {
	if s.now-s.master.sweepTime > s.master.getHoldDown() {
		s.master.stallCount = 0
	}
	for _, c := range s.candidates {
		if s.now-c.lastAttempt > c.getHoldDown() {
			c.lastAttempt = 0
		}
	}
	usableCount := 0
	for _, c := range s.candidates {
		if slices.ContainsFunc(s.contacts, func(open *contact) bool { return open.candidate == c && s.isStandby(open) }) {
			usableCount++
		}
		hasStandby := usableCount >= s.getStandbyCount() || usableCount > 0 && c.Weight == 0
		// A held agent goes on to look for its own incarnation, which the master's may suspect.
		mayBePinned := s.isMasterForeign() && !areDifferentClusters(c.clusterHash, s.pinnedClusterHash)
		if (hasStandby || usableCount > 0 && (s.now < s.nextSecondDial || s.master.status.IsCongested)) && !s.isMasterForeign() {
			return
		}
		if c.lastAttempt == 0 && (mayBePinned || !hasStandby && !s.isSuspected(c.Name)) && s.canDial(c) {
			s.dial(c)
			return
		}
	}
}

// closeSpareContacts keeps the best usable contacts, and the better ones that may yet answer or recover.
func (s *selector) closeSpareContacts() {
	first := s.findStandby(func(*contact) bool { return true })
	if first == nil {
		return
	}
	last := first
	if s.getStandbyCount() > 1 {
		last = s.findStandby(func(c *contact) bool { return c != first })
	}
	for index := len(s.contacts) - 1; index >= 0; index-- {
		c := s.contacts[index]
		if c != first && c != last && (s.isResponsive(c) && !c.status.IsSaturated || last != nil && s.getPreference(c) >= s.getPreference(last) && !s.isMasterForeign()) {
			s.close(c, errEvicted, 0)
		}
	}
}
