package agent

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// docs/limits.md gives the reasons for these values.
const (
	// maxContactCount bounds the connections and dials besides the master's.
	maxContactCount = 3
	// contactTimeout limits a dial with its handshake, the answer to a probe, and a write.
	contactTimeout = 5 * time.Second
	// A retry waits for the outage's age divided by backoffDivisor, so the
	// delays grow exponentially. maxCheapBackoff applies to what costs no handshake.
	backoffDivisor  = 8
	minBackoff      = 100 * time.Millisecond
	maxCheapBackoff = 400 * time.Millisecond
	maxBackoff      = time.Second
	// reviewInterval is the period of probes, and of the review of the standby.
	reviewInterval = time.Second
	// attemptHoldDown is how long an agent with a healthy master does not repeat an attempt.
	attemptHoldDown = 4 * time.Second
	// A timer that is later than stallTolerance shows a stall of the agent's own host.
	stallTolerance = 10 * time.Millisecond
)

// instant is a time on the selector's clock. 0 means never, and is long ago.
type instant = time.Duration

// candidate is a controller, and the agent's experience with it.
type candidate struct {
	Controller
	// lastAttempt is the start of the last dial, or the last failure. It expires only under a healthy master.
	lastAttempt instant
	retryTime   instant
	// lastDial is the start of the last dial while the controller had no weight.
	lastDial instant
	// stallCount counts the sessions whose frames stopped arriving and the evictions of a saturated controller, since one that outlasted the hold-down.
	stallCount int
	// clusterHash is the last protocol.HashClusterID that it has stated since its last handshake, or 0.
	clusterHash uint64
}

// getHoldDown grows, because a path that drops only large packets looks healthy until the next large delta.
func (c *candidate) getHoldDown() time.Duration { return attemptHoldDown << min(c.stallCount, 3) }

// contact is one connection to a candidate, from its dial on.
type contact struct {
	*candidate
	link        *link // The selector does not use it.
	isConnected bool  // TCP is established.
	// peerName is from the certificate. It and openTime are set by the handshake.
	peerName string
	openTime instant

	status     protocol.Status
	statusTime instant
	// fresherSince is the first of the consecutive Status frames that were fresher than the master, or 0.
	fresherSince instant
	// roundTrip is the time that the last answer took.
	roundTrip time.Duration
	nonce     uint64
	// askTime is the start of the dial or of the nonce, until it is answered. confirmedTime is the last answered one.
	askTime, confirmedTime instant
	lastProbe, nextProbe   instant
	backup                 backupRequest
	// backupAskedSince is when backup was set, or the contact last served it.
	backupAskedSince instant
}

// transport performs the selector's decisions. No method blocks, or calls the selector.
type transport interface {
	dial(*contact)
	sendProbe(*contact, *protocol.Probe)
	// startSession sends a Hello and probe, once the previous session has made its last write.
	startSession(c *contact, probe *protocol.Probe, isLastResort bool)
	closeContact(c *contact, reason error)
}

// selector is the state machine that chooses and leaves masters. It performs no
// I/O and reads no clock. For each event, its caller runs advanceClock, a record
// method and decide. An event without a record method is the timer.
type selector struct {
	config    *Config
	transport transport
	random    rand.PCG

	// now omits stallDuration, so no timeout counts a stall of the agent's host.
	now, wakeTime instant
	stallDuration time.Duration

	// candidates is in the order of preference, and contacts, without the master's, in the order of dials.
	candidates []*candidate
	contacts   []*contact
	master     master
	// weightedCount is the number of candidates with a weight.
	weightedCount int
	// outageStart is set from a fault until a session has been healthy for maxBackoff.
	outageStart, faultStart, faultEnd            instant
	nextDial, nextHello, nextReview, nextVerdict instant
	nextBackupReview, nextSecondDial             instant
	// slowTransferCount grows with each transfer that was too slow, and falls with each
	// sweep. helloCount counts the sessions since the last sweep.
	slowTransferCount, helloCount int
	// Since the last snapshot or large delta that was completed, the agent has found one too slow at slowTransferStart, and moved transferMoveCount times.
	slowTransferStart  instant
	transferMoveCount  int
	isLastDialWeighted bool
	// pinnedClusterHash is the protocol.HashClusterID of the switch's incarnation.
	pinnedClusterHash uint64
	searchBudget
}

func newSelector(config *Config, transport transport) *selector {
	// The seed makes a simulation repeatable.
	return &selector{config: config, transport: transport, random: *rand.NewPCG(xxh3.HashString(config.Hypervisor), 0)}
}

// setControllers ranks controllers. What the agent knows about an address is kept.
func (s *selector) setControllers(controllers []Controller) {
	protocol.RankControllers(s.config.Hypervisor, controllers)
	previous := s.candidates
	s.candidates, s.weightedCount = nil, 0
	for _, controller := range controllers {
		current := &candidate{}
		if index := slices.IndexFunc(previous, func(c *candidate) bool { return c.Address == controller.Address }); index >= 0 {
			current = previous[index]
		}
		current.Controller = controller
		s.candidates = append(s.candidates, current)
		if controller.Weight > 0 {
			s.weightedCount++
		}
	}
}

// advanceClock takes the time since the selector was created. No two events have the same instant.
func (s *selector) advanceClock(elapsed time.Duration) {
	now := max(s.now+1, time.Hour+elapsed-s.stallDuration)
	s.now = s.subtractLocalStall(now)
}

func (s *selector) subtractLocalStall(now instant) instant {
	if s.wakeTime == 0 || now-s.wakeTime <= stallTolerance {
		return now
	}
	s.stallDuration += now - s.wakeTime - stallTolerance
	return s.wakeTime + stallTolerance
}

// isDue reports whether deadline has passed. If not, the timer is set for it.
func (s *selector) isDue(deadline instant) bool {
	s.scheduleWakeUp(deadline)
	return deadline <= s.now
}

func (s *selector) scheduleWakeUp(deadline instant) {
	if deadline > s.now {
		s.wakeTime = min(s.wakeTime, deadline)
	}
}

// addJitter returns 0.75 to 1.25 times mean.
func (s *selector) addJitter(mean time.Duration) time.Duration {
	return mean*3/4 + s.drawDuration(mean/2)
}

// drawDuration returns 0 to limit.
func (s *selector) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Uint64() % uint64(limit+1))
}

func (s *selector) getOutageAge() time.Duration { return s.now - cmp.Or(s.outageStart, s.now) }

func (s *selector) getBackoff(limit time.Duration) time.Duration {
	return min(max(s.getOutageAge()/backoffDivisor, minBackoff), limit)
}

// recordConnection follows the TCP handshake of c.
func (s *selector) recordConnection(c *contact) {
	c.isConnected = true
	s.chargeConnection(c.candidate)
}

// recordHandshake takes the name in c's certificate.
func (s *selector) recordHandshake(c *contact, peerName string) {
	c.peerName, c.openTime, c.askTime = peerName, s.now, 0
	c.clusterHash = 0 // The controller may have been restored, and an earlier release would not say so.
	if s.master.contact != nil && s.master.peerName == peerName {
		s.close(c, errIsMaster, 0)
	} else {
		s.probeStandby(c)
	}
}

// recordStatus follows an update of c.status.
func (s *selector) recordStatus(c *contact) {
	isFirstStatus := c.statusTime == 0
	c.statusTime = s.now
	c.clusterHash = cmp.Or(c.status.ClusterHash, c.clusterHash)
	if c.askTime != 0 && c.status.Nonce == c.nonce {
		c.confirmedTime, c.askTime, c.roundTrip = c.askTime, 0, s.now-c.lastProbe
	}
	if c == s.master.contact {
		s.recordMasterStatus()
	} else {
		s.recordStandbyLag(c, isFirstStatus)
	}
}

func (s *selector) hasContact(c *contact) bool {
	return c == s.master.contact || slices.Contains(s.contacts, c)
}

// close ends c, also after its own failure. Its controller is not dialed again within retryAfter.
func (s *selector) close(c *contact, reason error, retryAfter time.Duration) {
	s.transport.closeContact(c, reason)
	s.contacts = slices.DeleteFunc(s.contacts, func(other *contact) bool { return other == c })
	if c.confirmedTime != 0 && !errors.Is(reason, errEvicted) {
		s.delaySecondStandby()
	}
	if c == s.master.contact {
		s.master.contact, s.faultStart = nil, 0
	} else if c.backup.epoch != 0 { // Its own agents are moving now.
		s.nextReview = max(s.nextReview, s.now+failoverDuration+s.addJitter(failoverDuration))
	}
	c.lastAttempt, c.retryTime = s.now, s.now+retryAfter+s.addJitter(s.getBackoff(maxBackoff))
}

// decide takes the actions that are due, and returns the time until the next one.
func (s *selector) decide() time.Duration {
	s.wakeTime = s.now + reviewInterval
	for index := len(s.contacts) - 1; index >= 0; index-- {
		if c := s.contacts[index]; c.askTime != 0 && s.isDue(c.askTime+contactTimeout) {
			s.close(c, errNoAnswer, 0)
		}
	}
	s.updateStay()
	fault := s.findFault()
	for s.changeMaster(fault) {
		fault = s.findFault()
	}
	if fault == nil {
		s.maintainStandby()
	} else {
		s.search(fault)
	}
	if s.master.contact != nil {
		s.probeMaster()
	}
	return s.wakeTime - s.now
}

// ask returns a probe for c. The nonce changes only after its echo, so that askTime bounds the age of an answer.
func (s *selector) ask(c *contact, interval time.Duration) *protocol.Probe {
	if c.askTime == 0 {
		c.askTime = s.now
		c.nonce++
	}
	c.lastProbe, c.nextProbe = s.now, s.now+s.addJitter(interval)
	s.scheduleWakeUp(c.nextProbe)
	return &protocol.Probe{Nonce: c.nonce}
}

func (s *selector) probeStandby(c *contact) {
	if !s.defersProbe(c) {
		s.transport.sendProbe(c, s.askStandby(c))
	}
}

func (s *selector) askStandby(c *contact) *protocol.Probe {
	probe := s.ask(c, s.getProbeInterval(c))
	probe.BackupEpoch, probe.FirstBackup = c.backup.epoch, c.backup.firstBackup
	if s.master.contact != nil {
		probe.Master = s.master.peerName
		// A return waits until the hold-downs of the outage have ended, so that it goes straight to the best
		// controller. The first probe requests none: a dial may end just as a long stall does.
		isPreferred := c.Weight > 0 && s.getRank(c.peerName) < s.getRank(probe.Master) &&
			s.findStandby(func(other *contact) bool { return s.getPreference(other) < s.getPreference(c) }) == nil
		probe.RequestsReturn = isPreferred && c.confirmedTime != 0 && s.faultStart == 0 &&
			s.master.isSwept() && s.now-s.master.sweepTime > attemptHoldDown+reviewInterval
	}
	return probe
}

// getRank returns the index in the order of preference. An unknown name is last.
func (s *selector) getRank(name string) uint {
	return uint(slices.IndexFunc(s.candidates, func(c *candidate) bool { return c.Name == name }))
}

// isSuspected consults the last master too, whose verdicts outlive its session.
func (s *selector) isSuspected(name string) bool {
	return s.config.Tuning.MasterTimeout == 0 && (s.master.lastStatus.IsSuspected(name) ||
		slices.ContainsFunc(s.contacts, func(c *contact) bool { return c.status.IsSuspected(name) && !s.isOtherCluster(c.candidate) }))
}

func areDifferentClusters(a, b uint64) bool { return a != 0 && b != 0 && a != b }

// isOtherCluster reports whether c is of another incarnation than the last master, or before the first one than the
// switch. Its verdicts and members are those of other controllers, which may have the same names.
func (s *selector) isOtherCluster(c *candidate) bool {
	return areDifferentClusters(c.clusterHash, cmp.Or(s.master.clusterHash, s.pinnedClusterHash))
}

// isMasterForeign reports whether the table is held because the last master is of another incarnation.
func (s *selector) isMasterForeign() bool {
	return areDifferentClusters(s.master.clusterHash, s.pinnedClusterHash)
}

// isResponsive reports whether c has answered, and no probe is overdue.
func (s *selector) isResponsive(c *contact) bool {
	return c.confirmedTime != 0 && (c.askTime == 0 || !s.isDue(c.askTime+minBackoff))
}

// isCurrent reports whether c answers and does not lag.
func (s *selector) isCurrent(c *contact) bool {
	return s.isResponsive(c) && !protocol.IsLagging(c.status.GetStaleness())
}

// canServe reports whether c would accept a Hello and keep the agent, as far as its last Status shows.
func (s *selector) canServe(c *contact) bool {
	isInTime := s.isCurrent(c) && !c.status.IsSaturated
	return (isInTime || s.isResponsive(c) && c.sharesSaturation()) && !c.status.Leaving && !c.status.IsFull
}

// isUsable leaves a suspect, and a controller of another incarnation, for when no other serves.
func (s *selector) isUsable(c *contact) bool {
	return s.canServe(c) && !s.isSuspected(c.peerName) && !s.isOtherCluster(c.candidate)
}

// findContact returns the contact that satisfies isEligible and comes first in a round, or nil.
// The standbys from before the outage are first, in the order of preference.
func (s *selector) findContact(isEligible func(*contact) bool) (found *contact) {
	getOrder := func(c *contact) int64 {
		if s.outageStart == 0 || c.lastAttempt < s.outageStart {
			return int64(uint32(s.getPreference(c)))
		}
		return int64(c.lastAttempt)
	}
	for _, c := range s.contacts {
		if isEligible(c) && (found == nil || getOrder(c) < getOrder(found)) {
			found = c
		}
	}
	return found
}
