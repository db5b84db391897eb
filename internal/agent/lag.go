package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// This file has the rule that outranks all preferences: an agent whose switch is behind asks every controller, and moves
// to any that is fresher, whatever its weight, its share, a verdict or an earlier attempt. See journal/late-agents.md.

const (
	// Each session draws its lag limit from this range. A slow master's agents therefore leave one after another, until its
	// lag falls, and each sees the lag that the earlier ones have caused on its successor.
	minLagLimit, maxLagLimit = 600 * time.Millisecond, 1100 * time.Millisecond
	// It likewise draws for how long another controller must have been fresher. An election or a wide transaction delays
	// all controllers, each until another time, and the first to recover could not take the whole fleet.
	minAdvantageDuration, maxAdvantageDuration = 300 * time.Millisecond, 1500 * time.Millisecond
	// A move repeats a part of a snapshot or a large delta. The agent therefore stays while that will have taken at most
	// maxTransferDuration, and after maxTransferMoveCount moves, when its own link is the likelier cause.
	maxTransferDuration, maxTransferMoveCount = 4 * time.Second, 4
	// minRateSampleDuration spans several of a transfer's turns. After a move for a slow one, it replaces the lag limit.
	minRateSampleDuration = 250 * time.Millisecond
	// otherLagsTimeout is how long Status.other_lags replaces the answers of those controllers.
	otherLagsTimeout = congestedProbeInterval + reviewInterval
)

// switchLag is a part of master.
type switchLag struct {
	lagLimit, advantageDuration time.Duration
	// lag is 0 unless the switch is behind, by lagLimit or more. lagReason is then errStale, errLate or errStalled.
	lag       time.Duration
	lagReason *leaveReason
	// behindSince is 0 while lag is.
	behindSince instant
	// lastBusy is the last time at which the agent itself was not reading.
	lastBusy instant
	// transferStart is 0 unless a snapshot or a large delta is awaited. receivedSize counts its bytes since firstByteTime.
	transferStart, firstByteTime instant
	receivedSize                 int
}

// newSwitchLag returns the state at a Hello.
func (s *selector) newSwitchLag() switchLag {
	return switchLag{
		lagLimit: minLagLimit + s.drawDuration(maxLagLimit-minLagLimit), transferStart: s.now,
		advantageDuration: minAdvantageDuration + s.drawDuration(maxAdvantageDuration-minAdvantageDuration),
	}
}

// recordTransferRead takes the size of the snapshot and delta frames of one read.
func (s *selector) recordTransferRead(viewSize int) {
	switch m := &s.master; {
	case m.isSwept() && m.transferProgress == 0:
		m.transferStart, m.firstByteTime, m.receivedSize, s.transferMoveCount, s.slowTransferStart = 0, 0, 0, 0, 0
	case m.transferStart == 0:
		m.transferStart = s.now
	case m.firstByteTime != 0:
		m.receivedSize += viewSize
	case viewSize > 0:
		m.firstByteTime = s.now
	}
}

// updateLag precedes the diagnosis of the master.
func (s *selector) updateLag() {
	m := &s.master
	if m.lag, m.lagReason = 0, nil; m.contact != nil {
		m.lag, m.lagReason = s.measureLag()
	}
	if m.behindSince = cmp.Or(m.behindSince, s.now); m.lag == 0 {
		m.behindSince = 0
	}
}

// measureLag returns the values of switchLag.lag and lagReason.
func (s *selector) measureLag() (time.Duration, *leaveReason) {
	m := &s.master
	limit, reported := max(m.lagLimit, s.config.Tuning.MasterTimeout), m.status.GetLag()
	// The master's own figure omits the path. Frames that lack an echo which is due have waited there.
	var pathDelay time.Duration
	if m.askTime != 0 && m.transferStart == 0 {
		pathDelay = max(0, m.lastRead-max(m.askTime, m.lastBusy)-protocol.RareHeartbeatInterval)
	}
	switch {
	case reported >= limit && !m.isSwept():
		// The Acquire waits for the master's backlog, and a move would begin that wait again. The switch gets nothing meanwhile.
		if !s.isDue(m.helloTime + limit) {
			return 0, nil
		}
		return max(reported, s.now-m.helloTime), errStale
	case reported >= limit:
		return reported + pathDelay, errStale
	case reported+pathDelay >= max(limit, pathTimeout):
		return reported + pathDelay, errLate
	case s.isTransferTooSlow(limit):
		s.slowTransferStart = cmp.Or(s.slowTransferStart, s.now)
		return max(s.now-m.transferStart, limit), errStalled
	}
	return 0, nil
}

// isTransferTooSlow reports whether the snapshot or large delta has been awaited for limit and, at its rate so far, ends
// after maxTransferDuration. One that is still queued has no rate, and gets twice the limit. An earlier release states no size.
func (s *selector) isTransferTooSlow(limit time.Duration) bool {
	m := &s.master
	if m.transferStart == 0 || m.status.RemainingTransferSize == 0 || s.transferMoveCount >= maxTransferMoveCount {
		return false
	}
	if m.receivedSize == 0 {
		return s.isDue(m.transferStart + 2*limit)
	}
	if !s.isDue(m.firstByteTime+minRateSampleDuration) || s.transferMoveCount == 0 && !s.isDue(m.transferStart+limit) {
		return false
	}
	remainingSeconds := (s.now - m.firstByteTime).Seconds() * float64(m.status.RemainingTransferSize) / float64(m.receivedSize)
	return remainingSeconds > (m.transferStart + maxTransferDuration - s.now).Seconds()
}

func (s *selector) isBehind() bool { return s.master.lag != 0 }

// getLag includes the round trip of the last answer, which shows a queue on the path or in the controller.
func (c *contact) getLag() time.Duration { return c.status.GetLag() + c.roundTrip }

// recordStandbyLag follows each Status of c. The dials of a controller without weight are spread already, and that wait counts towards its advantage.
func (s *selector) recordStandbyLag(c *contact, isFirstStatus bool) {
	if isFirstStatus && c.Weight == 0 {
		c.fresherSince = s.master.behindSince
	}
	if c.fresherSince = cmp.Or(c.fresherSince, s.now); !protocol.IsFresher(c.getLag(), max(s.master.lag, s.master.lagLimit)) {
		c.fresherSince = 0
	}
}

// isFresher reports whether c would end the switch's lag, by its last answer, and the next one is not overdue.
func (s *selector) isFresher(c *contact) bool {
	lag := c.getLag()
	if c.askTime != 0 {
		lag = max(lag, s.now-c.askTime)
	}
	wouldRefuse := c.status.IsOverloaded && !c.status.AdmitsLateAgents
	wouldHoldTable := s.isOtherCluster(c.candidate) || c.status.Diverged && !s.master.isDiverged
	return c.confirmedTime != 0 && protocol.IsFresher(lag, s.master.lag) && !wouldRefuse && !wouldHoldTable
}

// findFresherController returns the successor of a master whose switch is behind, or nil.
func (s *selector) findFresherController() (found *contact) {
	m := &s.master
	if !s.isBehind() {
		return nil
	}
	isEligible := func(c *contact) bool {
		duration := max(time.Duration(c.status.CurrentMs)*time.Millisecond, c.statusTime-cmp.Or(c.fresherSince, c.statusTime))
		return c.confirmedTime >= m.behindSince && s.isFresher(c) && duration >= m.advantageDuration
	}
	if found = s.findContact(func(c *contact) bool { return isEligible(c) && s.isUsable(c) }); found != nil {
		if s.awaitsBetterStandby(found, found.statusTime) {
			return nil
		}
		return found
	}
	if found = s.findFreshest(isEligible); found == nil || !s.isDue(m.behindSince+minBackoff) { // A usable one may be about to answer.
		return nil
	}
	return found
}

// findFreshest returns the contact with the least lag that satisfies isEligible, or nil.
func (s *selector) findFreshest(isEligible func(*contact) bool) (found *contact) {
	for _, c := range s.contacts {
		if isEligible(c) && (found == nil || c.getLag() < found.getLag()) {
			found = c
		}
	}
	return found
}

// hasLongQueue reports whether the agent awaits a transfer, and c has answered that its own take about as long.
func (s *selector) hasLongQueue(c *contact) bool {
	return s.master.lagReason == errStalled && !protocol.IsFresher(time.Duration(c.status.SendDelayMs)*time.Millisecond, s.master.lag)
}

// isWorthAsking reports whether an agent that is behind dials c. It need not if a standby has passed on c's own report of a lag, so
// an overload of all masters costs them no handshakes. Those reports omit the transfers. An agent that awaits one therefore asks one
// controller after another, each once, until one has a long queue too: a whole fleet may be starting. Those that find a short one shorten the queue.
func (s *selector) isWorthAsking(c *candidate) bool {
	isPendingOrQueued := func(open *contact) bool {
		return open.confirmedTime == 0 && !s.isDue(open.lastAttempt+maxBackoff) || s.hasLongQueue(open)
	}
	if s.master.lagReason == errStalled && (c.lastAttempt >= s.slowTransferStart || slices.ContainsFunc(s.contacts, isPendingOrQueued)) {
		return false
	}
	return !slices.ContainsFunc(s.contacts, func(reporter *contact) bool {
		return !protocol.IsFresher(reporter.status.FindOtherLag(c.Name), s.master.lag) && !s.isDue(reporter.statusTime+otherLagsTimeout) && !s.isOtherCluster(reporter.candidate)
	})
}
