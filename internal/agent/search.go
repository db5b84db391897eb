package agent

import (
	"cmp"
	"slices"
)

// This file has the selector's decisions about the other controllers while the master has a fault.

// search looks for a replacement of a master that has fault. It probes the open
// contacts, and dials the next candidate whenever the others have failed or are slow.
func (s *selector) search(fault *leaveReason) {
	if s.defersSearch(fault) {
		return
	}
	for _, c := range s.contacts {
		if c.openTime != 0 && (c.askTime == 0 && c.confirmedTime < s.getAnswerStart() || s.isDue(c.nextProbe)) {
			s.probeStandby(c)
		}
	}
	isEnough := s.isUsable
	if s.isBehind() {
		isEnough = s.isFresher
	}
	if s.findContact(isEnough) != nil && !s.awaitsFirstChoice() || s.defersDial() {
		return
	}
	// One current controller without weight is enough, since the agent only needs it until one with a weight serves.
	hasLastChoice := !s.isBehind() && s.findContact(func(c *contact) bool { return s.isCurrent(c) && !c.status.IsOverloaded && !c.status.IsSaturated }) != nil
	next := s.findNextDial(fault, func(c *candidate) bool { return c.Weight == 0 && !hasLastChoice && s.isUnweightedDialDue() })
	isPending := slices.ContainsFunc(s.contacts, func(c *contact) bool { return c.askTime != 0 })
	if next == nil && (!isPending && len(s.contacts) < maxContactCount || s.isDue(s.getNextDialTime())) {
		next = s.findNextDial(fault, func(c *candidate) bool { return c.Weight > 0 || !hasLastChoice || c.Name == "" })
	}
	if next != nil {
		s.dial(next)
		s.scheduleWakeUp(s.getNextDialTime())
	}
}

// getAnswerStart returns the time before which an answer is too old for the search.
func (s *selector) getAnswerStart() instant {
	if s.isBehind() {
		return max(s.faultStart, s.master.behindSince)
	}
	return s.faultStart
}

// isUnweightedDialDue reports whether a controller without weight is dialed out of turn. The voters are
// last in the order, and would otherwise wait for every non-voter that is cut off from them.
// At most every other dial is such a one.
func (s *selector) isUnweightedDialDue() bool {
	return s.isLastDialWeighted && s.master.helloTime != 0 && s.isDue(s.outageStart+maxCheapBackoff)
}

// findNextDial returns the first candidate in the order of dials that satisfies isEligible and can be dialed, or nil.
func (s *selector) findNextDial(fault *leaveReason, isEligible func(*candidate) bool) (next *candidate) {
	for _, c := range s.candidates {
		isWorthAsking := fault != errSuspected || !s.isSuspected(c.Name)
		if s.isBehind() {
			isWorthAsking = s.isWorthAsking(c)
		}
		if isWorthAsking && isEligible(c) && s.canDial(c) && (next == nil || s.getDialOrder(c) < s.getDialOrder(next)) {
			next = c
		}
	}
	return next
}

// getDialOrder is lowest for the next dial. Every controller is tried in an outage
// before any is repeated: first those with a clean record, then the least recent attempt.
func (s *selector) getDialOrder(c *candidate) int64 {
	switch {
	case c.lastAttempt >= s.outageStart:
		return int64(c.lastAttempt)
	case c.lastAttempt != 0 || s.isSuspected(c.Name):
		return int64(c.stallCount) + 1
	}
	return int64(c.stallCount)
}

// getNextDialTime slows the search while dials cost the controllers handshakes. When a
// whole fleet starts, a handshake in progress is probably queued, and a second one would add to that.
func (s *selector) getNextDialTime() instant {
	if len(s.contacts) == 0 {
		return s.nextDial
	}
	last := s.contacts[len(s.contacts)-1]
	switch {
	case s.master.helloTime == 0 && last.isConnected && last.confirmedTime == 0:
		return s.nextDial + maxBackoff
	case len(s.contacts) == maxContactCount && s.findEvictable().isConnected:
		return s.nextDial + s.getBackoff(maxBackoff) - s.getBackoff(maxCheapBackoff)
	}
	return s.nextDial
}

// awaitsFirstChoice reports whether a starting agent should give its first choice a chance.
// The first answer brings the placement, which may name another one than the seeds did.
func (s *selector) awaitsFirstChoice() bool {
	first := s.candidates[0]
	return s.master.helloTime == 0 && (first.lastAttempt == 0 && s.canDial(first) ||
		slices.ContainsFunc(s.contacts, func(c *contact) bool {
			return c.candidate == first && c.confirmedTime == 0 && c == s.contacts[len(s.contacts)-1] && !s.isDue(s.getNextDialTime())
		}))
}

func (s *selector) canDial(c *candidate) bool {
	leadsToCandidate := func(open *contact) bool {
		return open != nil && (open.candidate == c || c.Name != "" && open.peerName == c.Name)
	}
	return !leadsToCandidate(s.master.contact) && !slices.ContainsFunc(s.contacts, leadsToCandidate) && s.isDue(max(c.retryTime, s.getBudgetedDialTime(c)))
}

func (s *selector) dial(target *candidate) {
	if len(s.contacts) == maxContactCount {
		evicted := s.findEvictable()
		if evicted.status.IsSaturated {
			evicted.stallCount++ // Two slow controllers would otherwise replace each other after each hold-down.
		}
		s.close(evicted, errEvicted, 0)
	}
	if s.isLastDialWeighted = target.Weight > 0; !s.isLastDialWeighted {
		s.chargeUnweightedDial(target)
	}
	c := &contact{candidate: target, askTime: s.now}
	target.lastAttempt, s.nextDial = s.now, s.now+s.addJitter(s.getBackoff(maxCheapBackoff))
	s.contacts = append(s.contacts, c)
	s.transport.dial(c)
}

// findEvictable returns the contact whose loss costs least. The oldest unanswered
// one gets all of contactTimeout, so that a slow controller or path is reached in the end.
func (s *selector) findEvictable() *contact {
	oldest := s.findContact(func(c *contact) bool { return !s.isResponsive(c) })
	getValue := func(c *contact) int {
		switch {
		case c == oldest || s.canServe(c):
			return 4
		case s.isCurrent(c):
			return 3
		case !c.isConnected:
			return 0
		case s.isResponsive(c):
			return 1
		}
		return 2
	}
	return slices.MinFunc(s.contacts, func(a, b *contact) int { return cmp.Compare(getValue(a), getValue(b)) })
}
