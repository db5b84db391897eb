package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// This file has the selector's decisions about the master. A fault only starts
// a search. The agent moves once another controller has answered, so an election,
// or an outage of the agent's own network, moves no agent.

// docs/limits.md gives the reasons for these values.
const (
	// A gap between two reads is unusual from gapFactor times the mean of the last gapSmoothing.
	gapFactor, gapSmoothing = 8, 16
	maxGapTimeout           = protocol.RareHeartbeatInterval + minBackoff
	// After such a gap the agent asks for a Status. Without an answer it searches after
	// answerTimeout, moves after pathTimeout, and reconnects after abandonTimeout.
	answerTimeout  = 40 * time.Millisecond
	pathTimeout    = time.Second
	abandonTimeout = 3 * time.Second
	// progressTimeout limits the wait for a snapshot, a large delta or an echo, and the
	// staleness of a master that reaches a leader. Arriving bytes extend it at minTransferRate per second.
	progressTimeout = 2 * time.Second
	minTransferRate = 64 << 10
	// minCurrentDuration is two of a controller's ReadIndex rounds.
	minCurrentDuration = 50 * time.Millisecond
	// The agent follows verdictBurst verdicts in a row, and then one per verdictInterval.
	verdictBurst    = 4
	verdictInterval = 5 * time.Second
)

// master is the state of the current session. Between sessions, contact is nil.
type master struct {
	*contact
	// lastStatus is the contact's status, which outlives it.
	lastStatus *protocol.Status
	// clusterHash is the contact's, and outlives it too.
	clusterHash                       uint64
	helloTime, sweepTime              instant
	lastRead, lastDelta, lastProgress instant
	nextRequest                       instant
	gapTimeout                        time.Duration
	transferProgress                  uint64
	wasTransferring, isDiverged       bool
	// failure is why the master delivers no change in time, since failureStart. It is nil
	// for one that does, even if that is leaving or suspected.
	failure      *leaveReason
	failureStart instant
	// queryCount counts the queries whose reply has not been sent.
	queryCount int
	epoch      uint64
	// previousLag is the switch's lag at helloTime, if the agent has moved for that.
	previousLag time.Duration
	// followsSlowMaster means that the master with that lag reached a leader.
	followsSlowMaster bool
	switchLag
	stay
}

func (m *master) isSwept() bool { return m.sweepTime != 0 }

// recordRead takes the size of the snapshot and delta frames of one read from the master.
func (s *selector) recordRead(viewSize int) {
	m := &s.master
	m.gapTimeout += (gapFactor*min(s.now-m.lastRead, maxGapTimeout) - m.gapTimeout) / gapSmoothing
	if m.nextRequest != 0 {
		m.gapTimeout = maxGapTimeout // A master that had to be asked has become idle.
	}
	m.lastRead, m.nextRequest = s.now, 0
	s.recordTransferRead(viewSize)
	if viewSize > 0 {
		// The required rate halves with each slow transfer, so one completes even if every path is that slow.
		rate := max(minTransferRate>>s.slowTransferCount, 1)
		m.lastDelta, m.lastProgress = s.now, min(s.now, m.lastProgress+time.Duration(viewSize)*time.Second/time.Duration(rate))
	}
}

// recordBusy means that the agent itself is not reading, which is no fault of the master.
func (s *selector) recordBusy() {
	s.master.lastRead, s.master.lastProgress, s.master.lastBusy = s.now, s.now, s.now
}

// recordSnapshotBegin takes the incarnation from the snapshot, since a controller of an earlier release states it nowhere else.
func (s *selector) recordSnapshotBegin(begin *protocol.SnapshotBegin, isFork bool) {
	m := &s.master
	m.clusterHash, m.epoch, m.isDiverged = protocol.HashClusterID(begin.Cluster), begin.Epoch, isFork
	m.candidate.clusterHash = m.clusterHash
}

func (s *selector) recordSweep() {
	s.master.sweepTime, s.master.lastProgress, s.helloCount = s.now, s.now, 0
	s.nextBackupReview = s.now + s.addJitter(failoverDuration)
	s.slowTransferCount = s.slowTransferCount * 3 / 4
}

// recordMasterStatus counts the progress of the master's queue, until it is this session's turn.
func (s *selector) recordMasterStatus() {
	m := &s.master
	// An open Acquire reports 1 while the master is overloaded, and 0 otherwise.
	if max(m.status.TransferProgress, 1) != max(m.transferProgress, 1) && !m.wasTransferring {
		m.lastProgress = s.now
	}
	m.transferProgress, m.wasTransferring = m.status.TransferProgress, m.status.IsTransferring
}

// isMonitored reports whether heartbeats are rare, because a standby would report the master's failure.
func (s *selector) isMonitored() bool {
	return s.master.status.DetectsFailures && s.config.Tuning.MasterTimeout == 0 && !s.config.Tuning.DisableStandby
}

func (s *selector) getMasterTimeout() time.Duration {
	return cmp.Or(s.config.Tuning.MasterTimeout, DefaultMasterTimeout)
}

// scaleTimeout doubles timeout with each round of sessions that brought no snapshot, in case all controllers are that slow.
func (s *selector) scaleTimeout(timeout time.Duration) time.Duration {
	return timeout << min(s.helloCount/(len(s.candidates)+1), 2)
}

// getSilenceDeadlines returns when the agent asks a silent master for a Status, and when it may leave it.
func (s *selector) getSilenceDeadlines() (request, leave instant) {
	m := &s.master
	switch {
	case !s.isMonitored():
		return m.lastRead + s.getMasterTimeout() - answerTimeout, m.lastRead + s.getMasterTimeout()
	case m.transferProgress != 0 && !m.wasTransferring, m.isSwept() && m.expectsGap():
		// Waiting in the master's queue costs the master's link next to nothing.
		return m.lastRead + maxGapTimeout, m.lastRead + maxGapTimeout + pathTimeout
	case !m.isSwept():
		// Heartbeats are frequent until the sweep, and several controllers in a row may be behind an MTU black hole.
		return m.lastRead + s.getBackoff(maxCheapBackoff), m.lastRead + s.scaleTimeout(pathTimeout/2)
	}
	request = m.lastRead + min(max(m.gapTimeout, minBackoff), maxGapTimeout)
	return request, request + pathTimeout
}

// findFault returns why the agent needs another master, or nil. It also dates the fault and the outage.
func (s *selector) findFault() *leaveReason {
	s.updateLag()
	fault := errNoMaster
	if s.master.contact != nil {
		fault = s.diagnoseMaster()
	}
	switch {
	case fault != nil && s.faultStart == 0:
		s.faultStart, s.outageStart = s.now, cmp.Or(s.outageStart, s.now)
		s.nextDial = s.now + s.addJitter(minBackoff) // The standby is asked first.
	case fault == nil && s.faultStart != 0:
		s.faultStart, s.faultEnd = 0, s.now
	case fault == nil && s.master.isSwept() && s.now-max(s.master.sweepTime, s.faultEnd) >= maxBackoff:
		s.outageStart = 0
	}
	return fault
}

func (s *selector) diagnoseMaster() *leaveReason {
	m := &s.master
	if m.failure = s.findFailure(); m.failure == nil {
		m.failureStart = 0
	} else {
		m.failureStart = cmp.Or(m.failureStart, s.now)
	}
	switch {
	case m.status.Leaving && m.failure != errSilent && !s.awaitsReturn():
		return errLeaving
	case m.failure == nil && s.hasVerdict():
		return errSuspected
	case m.failure == nil && s.isBehind():
		return errBehind
	}
	return m.failure
}

// awaitsReturn reports whether the agent has just left a slow master for this one, which has no weight. The slow one looks
// current as soon as its agents have left, so they return only when it asks for them, or after its hold-down.
func (s *selector) awaitsReturn() bool {
	m := &s.master
	return m.followsSlowMaster && m.Weight == 0 && !s.isDue(m.helloTime+2*attemptHoldDown)
}

// findFailure returns the value of master.failure.
func (s *selector) findFailure() *leaveReason {
	m := &s.master
	isTransferAwaited, timeout := !m.isSwept() || m.transferProgress != 0, s.scaleTimeout(progressTimeout)
	if !isTransferAwaited && m.askTime == 0 {
		m.lastProgress = s.now
	} else if !isTransferAwaited && !s.isMonitored() {
		timeout /= 2 // Frequent heartbeats echo sooner.
	}
	request, _ := s.getSilenceDeadlines()
	hasProgress := !s.isDue(m.lastProgress + timeout)
	switch {
	case s.isDue(request) && s.isDue(request+answerTimeout):
		return errSilent
	case !hasProgress && isTransferAwaited:
		return errStalled
	case !hasProgress:
		return errLate
	case s.isMasterCutOff() || m.status.GetStaleness() > max(progressTimeout, s.getMasterTimeout()):
		return errStale
	}
	return nil
}

// hasVerdict reports whether the agent may follow a verdict against the master.
func (s *selector) hasVerdict() bool {
	return !s.master.isStaying && s.findVerdict() != nil && s.isDue(s.nextVerdict)
}

// findVerdict returns the latest Status of the master or a standby that reports a verdict against the master, or nil.
func (s *selector) findVerdict() *protocol.Status {
	m := &s.master
	var reporter *contact
	if m.status.IsFailing(m.peerName) {
		reporter = m.contact
	}
	for _, c := range s.contacts {
		if c.statusTime > m.helloTime && c.status.IsFailing(m.peerName) && !s.isOtherCluster(c.candidate) && (reporter == nil || c.statusTime > reporter.statusTime) {
			reporter = c
		}
	}
	if reporter == nil || s.config.Tuning.MasterTimeout != 0 {
		return nil
	}
	return &reporter.status
}

func (s *selector) isMasterCutOff() bool {
	return s.master.status.GetLeaderlessTime() > s.getMasterTimeout() && s.isDue(s.master.lastDelta+s.getMasterTimeout()-answerTimeout)
}

// isMasterBacklogged reports whether the master serves but lags.
func (s *selector) isMasterBacklogged() bool {
	return s.master.contact != nil && s.master.isSwept() && protocol.IsLagging(s.master.status.GetLag()) && !s.isMasterCutOff()
}

// changeMaster reports whether it has ended or started a session.
func (s *selector) changeMaster(fault *leaveReason) bool {
	m := &s.master
	successor, reason := s.findSuccessor(fault)
	if successor == nil && m.contact != nil {
		successor, reason = s.findLastChoice()
	}
	if successor == nil {
		successor, reason = s.findFresherController(), cmp.Or(m.failure, m.lagReason)
	}
	if successor != nil && !s.isDue(s.nextHello) {
		return false
	}
	if fault == errSilent && successor == nil {
		// After a long silence, TCP retransmits too rarely to notice the end of a partition.
		if _, leave := s.getSilenceDeadlines(); s.isDue(max(leave, m.lastRead+abandonTimeout)) {
			s.close(m.contact, fault, 0) // No other controller answers either, so this one gets no record.
			return true
		}
	}
	if successor == nil {
		return false
	}
	if m.contact != nil {
		s.leaveMaster(reason)
	}
	s.startSession(successor)
	return true
}

// findSuccessor returns the contact that should become the master now, or nil, and why.
func (s *selector) findSuccessor(fault *leaveReason) (*contact, *leaveReason) {
	m := &s.master
	findUsable := func(isEligible func(*contact) bool) *contact {
		return s.findContact(func(c *contact) bool { return isEligible(c) && s.isUsable(c) })
	}
	if m.contact != nil && m.queryCount == 0 && s.isMasterForeign() {
		// A query may be the adoption. Any controller that delivers changes is better than a hold.
		if found := s.findContact(func(c *contact) bool {
			return c.clusterHash == s.pinnedClusterHash && c.confirmedTime > m.helloTime && s.isCurrent(c)
		}); found != nil {
			return found, errForeign
		}
	}
	switch {
	case fault == errNoMaster:
		return s.findFirstMaster(), nil
	case fault == nil && m.isDiverged:
		return findUsable(func(c *contact) bool { return c.confirmedTime > m.helloTime && !c.status.Diverged }), errDiverged
	case fault == nil:
		// A return is not urgent, so it waits for the replies to queries.
		return findUsable(func(c *contact) bool {
			return c.status.AcceptsReturn && c.confirmedTime > m.helloTime && m.queryCount == 0
		}), errReturning
	case s.hasVerdict():
		if found := s.findLiveStandby(); found != nil || fault == errSuspected {
			return found, errSuspected
		}
	case fault == errBehind:
		return nil, nil
	}
	isBetter := func(c *contact) bool {
		return c.confirmedTime >= s.faultStart && s.canServe(c) && s.isCurrent(c) && s.outperformsMaster(c, fault)
	}
	// No promise may depend on a verdict, so a suspect is better than a master that does not serve.
	found := findUsable(isBetter)
	if found != nil && s.awaitsBetterStandby(found, found.statusTime) {
		return nil, nil
	}
	if found != nil || !s.isDue(s.faultStart+maxBackoff) {
		return found, fault
	}
	return s.findContact(isBetter), fault
}

// findLastChoice is findSuccessor for the controllers that are current, but drained, without weight, full or busy.
// Avoiding those is a preference, which ends when the master has not served for as long as a search for others takes.
func (s *selector) findLastChoice() (*contact, *leaveReason) {
	m := &s.master
	if m.failure == nil {
		return s.findContact(func(c *contact) bool {
			return m.isDiverged && c.confirmedTime > m.helloTime && !c.status.Diverged && s.isCurrent(c) && !s.isSuspected(c.peerName)
		}), errDiverged
	}
	searchStart := m.failureStart
	if !m.isSwept() {
		searchStart = s.outageStart
	}
	if !s.isDue(searchStart + maxBackoff) {
		return nil, nil
	}
	isBetter := func(c *contact) bool {
		return c.confirmedTime >= m.failureStart && s.isCurrent(c) && s.outperformsMaster(c, m.failure)
	}
	found := s.findContact(func(c *contact) bool { return isBetter(c) && !c.status.IsOverloaded })
	if found == nil && (m.failure == errSilent || s.isMasterCutOff()) {
		found = s.findContact(isBetter)
	}
	return found, m.failure
}

func (s *selector) outperformsMaster(c *contact, fault *leaveReason) bool {
	currentDuration := time.Duration(c.status.CurrentMs) * time.Millisecond
	switch {
	case fault == errSilent:
		_, leave := s.getSilenceDeadlines()
		return s.isDue(leave)
	case fault == errLeaving:
		return !c.status.IsSaturated
	case s.isMasterBacklogged():
		return false // Only findFresherController ends a backlog.
	case fault == errStale:
		// After an election all become current within one round, so the master must be stale later than c is current.
		// Any controller that does not lag is better than a last resort that has not served.
		isLastResort := !s.master.isSwept() && protocol.IsLagging(s.master.status.GetStaleness())
		return (currentDuration >= minCurrentDuration || isLastResort) && s.master.statusTime > c.statusTime
	}
	return true
}

// findFirstMaster needs no new answer, so a crash costs no round trip. When the
// whole cluster is slow or suspected, any controller is better than none.
func (s *selector) findFirstMaster() *contact {
	if s.awaitsFirstChoice() {
		return nil
	}
	isFirstChoice := func(c *contact) bool {
		return c.candidate == s.candidates[0] && s.master.helloTime == 0 && s.isUsable(c)
	}
	if found := cmp.Or(s.findContact(isFirstChoice), s.findContact(s.isUsable)); found != nil || !s.isDue(s.outageStart+maxBackoff) {
		return found
	}
	// A better answer may be just behind the first one.
	isLastResort := func(c *contact) bool { return s.isResponsive(c) && s.isDue(c.openTime+minBackoff) }
	return cmp.Or(
		s.findContact(func(c *contact) bool { return isLastResort(c) && s.canServe(c) }),
		s.findContact(func(c *contact) bool { return isLastResort(c) && s.isCurrent(c) && !c.status.IsOverloaded }),
		s.findContact(func(c *contact) bool { return isLastResort(c) && s.isCurrent(c) }),
		s.findFreshest(isLastResort))
}

func (s *selector) leaveMaster(reason *leaveReason) {
	left := s.master.contact
	if reason == errSilent || reason == errStalled || reason == errLate {
		left.stallCount++
	}
	s.close(left, reason, 0)
	switch reason {
	case errSuspected:
		s.nextVerdict = max(s.nextVerdict, s.now-(verdictBurst-1)*verdictInterval) + verdictInterval
	case errStalled:
		s.slowTransferCount++
		s.transferMoveCount++
	case errReturning:
		left.lastAttempt = 0
	}
}

func (s *selector) startSession(c *contact) {
	s.contacts = slices.DeleteFunc(s.contacts, func(other *contact) bool { return other == c })
	c.status.StalenessMs, c.status.SendDelayMs, c.status.Leaving = 0, 0, false // Only the session's own reports are faults.
	s.master = master{
		contact: c, lastStatus: &c.status, clusterHash: c.clusterHash, helloTime: s.now, lastRead: s.now, lastProgress: s.now, gapTimeout: maxGapTimeout,
		followsSlowMaster: s.isBehind() && !protocol.IsLagging(s.master.lastStatus.GetLeaderlessTime()),
		previousLag:       s.master.lag, switchLag: s.newSwitchLag(),
	}
	s.helloCount++
	s.faultStart, s.nextReview = 0, s.now+s.addJitter(reviewInterval)
	s.nextHello = s.now + s.addJitter(min(s.getOutageAge()/backoffDivisor, maxCheapBackoff))
	s.transport.startSession(c, s.askMaster(), s.getOutageAge() >= maxBackoff || s.master.previousLag != 0)
}

func (s *selector) askMaster() *protocol.Probe {
	interval := reviewInterval
	if !s.isMonitored() || (!s.master.isSwept() || s.faultStart != 0) && !s.master.status.IsCongested {
		interval /= 2
	}
	probe := s.ask(s.master.contact, interval)
	probe.AcceptsRareHeartbeats = s.isMonitored()
	return probe
}

// probeMaster reports the agent's progress. Each request for a Status is a new TCP
// segment, which repairs an earlier loss, and its answer does not depend on UDP.
func (s *selector) probeMaster() {
	m := &s.master
	request, _ := s.getSilenceDeadlines()
	requestsStatus := s.isDue(max(request, m.nextRequest))
	if !requestsStatus && !s.isDue(m.nextProbe) {
		return
	}
	probe := s.askMaster()
	if requestsStatus {
		probe.RequestsStatus, m.nextRequest = true, s.now+s.getProbeInterval(m.contact)
		s.scheduleWakeUp(m.nextRequest)
	}
	s.transport.sendProbe(m.contact, probe)
}
