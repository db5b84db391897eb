package gateway

import (
	"cmp"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file decides who holds one gateway.
//
// Each claim has a higher term than all that its sender knows, and the higher of two claims wins. A term starts with
// the generation of the list of candidates, so a hypervisor with an outdated list loses against one with a later list.

// termCounterWidth is the number of a term's bits below the generation.
const termCounterWidth = 24

const (
	// roundAge is the time for which the answers of a round count.
	roundAge = 2 * failureAge
	// precedenceAge is how long a candidate leaves a new gateway to a preceding one, whose view may be later.
	precedenceAge = 3
	// minWitnessCount is the peer.witnessCount from which a holder's silence is not the own underlay's fault.
	minWitnessCount = 3
	// These are the intervals at which a candidate and any other hypervisor ask who holds a gateway.
	candidateQuestionInterval = 2 * ticksPerSecond
	guestQuestionInterval     = 10 * ticksPerSecond
	// successorQuestionInterval is that of a holder which cannot reach the physical network.
	successorQuestionInterval = 2
)

// state is what this hypervisor knows of a gateway.
type state struct {
	*Gateway
	router uint32
	// age is the ticks since the gateway has entered the view.
	age int
	// holder is 0 if there is none, or if it is unknown. Its term is 0 if it comes from an adopted flow.
	holder entry.IP
	term   uint64
	// isConfirmed says that this hypervisor holds the gateway and that no other can: only then does it use the address in ARP.
	isConfirmed bool
	// hasReachedHolder says that the holder has answered a probe during its term.
	hasReachedHolder bool
	// round and handover may be nil.
	round    *round
	handover *handover
	// departureEnd is 0 unless Gateway is outdated, and has left the view or become successor.
	departureEnd int
	successor    *Gateway
	physicalState
	zoneState
}

// round asks the other candidates whether anything speaks against a claim.
type round struct {
	start, lastSent int
	answers         map[entry.IP]report
}

func (s *state) hasDeparted() bool { return s.departureEnd != 0 }

func (s *state) isReady() bool {
	return s.isLocal() && s.IsInstalled && !s.IsUnmapped && !s.hasDeparted() && !s.isZoneOutdated()
}

// isOutdated reports whether another hypervisor has a later list of candidates.
func (s *state) isOutdated() bool { return s.term>>termCounterWidth > s.Generation }

// hasEarlierClaim reports whether the latest known claim was made with an earlier list of candidates. No claim has the counter 0.
func (s *state) hasEarlierClaim() bool {
	return s.term != 0 && s.term <= s.Generation<<termCounterWidth
}

// listAskedFormer returns the former candidates if one of them may still hold the gateway.
func (s *state) listAskedFormer() []entry.IP {
	if s.round != nil && s.holder == 0 && s.term == 0 {
		return s.Former
	}
	return nil
}

func (e *Elector) isAlive(tunnelIP entry.IP) bool {
	other := e.peers[tunnelIP]
	return tunnelIP != 0 && (other == nil || other.switchAge < failureAge)
}

func (e *Elector) hasAgent(tunnelIP entry.IP) bool {
	other := e.peers[tunnelIP]
	return other == nil || other.agentAge < failureAge
}

func (e *Elector) sendReport(current *state, tunnelIP entry.IP, flags reportFlags) {
	sent := report{Router: current.router, Term: current.term, Flags: flags}
	if e.isAlive(current.holder) {
		sent.Holder = current.holder
	}
	if current.isReady() {
		sent.Flags |= flagReady
	}
	if flags&flagPreempting != 0 {
		sent.Term = max(sent.Term, current.Generation<<termCounterWidth)
	}
	if tunnelIP != e.tunnelIP {
		e.reports[tunnelIP] = append(e.reports[tunnelIP], sent)
	}
}

// mayPreempt reports whether this hypervisor may take the gateway from a live holder. One without a controller never does.
func (e *Elector) mayPreempt(current *state) bool {
	rank := current.getRank(current.holder)
	return e.isCurrent && !current.isOutdated() && current.getRank(e.tunnelIP) < rank &&
		(e.tickCount >= e.holdDownEnd || rank == len(current.Candidates) || current.hasEarlierClaim())
}

// advanceElection may be called at any time.
func (e *Elector) advanceElection(current *state) {
	isHolder := current.holder == e.tunnelIP
	hasLiveHolder := !isHolder && e.isAlive(current.holder)
	current.hasReachedHolder = current.hasReachedHolder || e.peers[current.holder].isReachable()
	if current.isConfirmed || !current.isReady() || current.handover != nil {
		current.round = nil
		return
	}
	holder := e.peers[current.holder]
	// Without a later list, two candidates that reach only the witnesses would take the gateway in turns.
	mayReplace := current.hasReachedHolder || e.isCurrent && current.hasEarlierClaim() && holder != nil && holder.witnessCount >= minWitnessCount
	isWitnessed := holder != nil && mayReplace && !current.isOutdated() && holder.witnessCount >= min(minWitnessCount, holder.switchAge-2)
	if hasLiveHolder {
		// The probes on the physical network overlap the timeout.
		if holder != nil && holder.switchAge > 2 && (holder.witnessCount == 0 || !isWitnessed) {
			e.probeAddress(current)
		} else {
			current.probeCount = 0
		}
		if !e.mayPreempt(current) || !e.hasAgent(current.holder) {
			current.round = nil
			return
		}
	}
	isComplete, hasObjection, hasSilentPeer := e.advanceRound(current)
	if hasLiveHolder {
		return // Its answer names this hypervisor once it has handed the gateway over.
	}
	isAddressFree := isWitnessed || e.isCurrent && !hasSilentPeer && !current.isOutdated() && !current.hasForeignHolder && (current.holder == 0 || isHolder)
	if !isAddressFree && (isComplete || e.tickCount-current.round.start >= 2) {
		isAddressFree = e.probeAddress(current)
	}
	if isComplete && !hasObjection && isAddressFree {
		e.claimGateway(current)
	}
}

// advanceRound repeats the open questions once in a tick, and evaluates the answers.
func (e *Elector) advanceRound(current *state) (isComplete, hasObjection, hasSilentPeer bool) {
	if current.round == nil || e.tickCount-current.round.start >= roundAge {
		current.round = &round{start: e.tickCount, lastSent: -1, answers: map[entry.IP]report{}}
	}
	open, flags := current.round, flagQuestion
	if current.holder != e.tunnelIP && e.mayPreempt(current) && (current.holder != 0 || e.tickCount >= e.holdDownEnd) {
		flags |= flagPreempting
	}
	isComplete = true
	for _, tunnelIP := range slices.Concat(current.Candidates, current.listAskedFormer(), []entry.IP{current.holder}) {
		if tunnelIP == e.tunnelIP || tunnelIP == 0 {
			continue
		}
		answer, hasAnswered := open.answers[tunnelIP]
		switch {
		case hasAnswered:
			precedes := current.getRank(tunnelIP) < current.getRank(e.tunnelIP) && current.holder != e.tunnelIP
			hasObjection = hasObjection || answer.Holder != 0 && answer.Holder != e.tunnelIP ||
				precedes && (answer.Flags&flagReady != 0 || current.age < precedenceAge)
		case e.hasAgent(tunnelIP):
			isComplete, hasSilentPeer = false, true
		default:
			hasSilentPeer = true
		}
		// A candidate that objects may only have noticed the failure later.
		isDue := !hasAnswered || answer.Holder == current.holder && !e.isAlive(current.holder)
		if isDue && open.lastSent != e.tickCount && (e.hasAgent(tunnelIP) || e.tickCount == open.start && e.isAlive(tunnelIP)) && !e.isQueued(current, tunnelIP) {
			e.sendReport(current, tunnelIP, flags)
		}
	}
	open.lastSent = e.tickCount
	return isComplete, hasObjection, hasSilentPeer
}

// isQueued reports whether the last report for tunnelIP is a question about current.
func (e *Elector) isQueued(current *state, tunnelIP entry.IP) bool {
	queued := e.reports[tunnelIP]
	return len(queued) > 0 && queued[len(queued)-1].Router == current.router && queued[len(queued)-1].Flags&flagQuestion != 0
}

func (e *Elector) claimGateway(current *state) {
	if !e.prepareZone(current) {
		return
	}
	term := max(current.term, current.Generation<<termCounterWidth)
	// A holder that only repeats its claim keeps the earlier list's term, so a preceding candidate still awaits the handover and skips its hold-down.
	if current.holder == e.tunnelIP && current.hasEarlierClaim() && current.getRank(e.tunnelIP) > 0 {
		term = current.term
	}
	e.setHolder(current, e.tunnelIP, term+1)
	current.isConfirmed, current.hasForeignHolder, current.probeCount = true, false, 0
	e.restartAnnouncements(current)
}

func (e *Elector) setHolder(current *state, holder entry.IP, term uint64) {
	if holder != current.holder {
		if current.holder == e.tunnelIP {
			e.outdateZone(current)
		} else if holder == e.tunnelIP {
			current.predecessor, current.origin = current.holder, handoverID{}
		} else if holder != 0 && current.origin.sender != 0 && holder != current.origin.sender {
			e.outdateZone(current) // Another candidate has claimed instead.
		}
		current.hasReachedHolder, current.round, current.probeCount, current.isConfirmed = false, nil, 0, false
	}
	current.holder, current.term, e.changed[current.router] = holder, max(term, current.term), true
}

// handleClaim takes the statement of holder, which is another hypervisor, that it holds the gateway.
func (e *Elector) handleClaim(current *state, holder entry.IP, term uint64) {
	isLater := cmp.Or(cmp.Compare(term, current.term), cmp.Compare(holder, current.holder)) > 0
	switch {
	case current.holder != e.tunnelIP:
		if isLater || !e.isAlive(current.holder) {
			e.setHolder(current, holder, term)
		}
	case isLater:
		e.yieldGateway(current, holder, term)
	case current.isConfirmed && current.announcementAge > 0:
		e.restartAnnouncements(current) // The other one may have announced the address later.
	}
}

func (e *Elector) handleReport(sender entry.IP, received report) {
	current := e.states[received.Router]
	switch {
	case current == nil:
		if received.Flags&flagQuestion != 0 {
			e.reports[sender] = append(e.reports[sender], report{Router: received.Router})
		}
		return
	case !current.isLocal():
		// The candidates resolve a conflict, and the winner then repeats its claim.
		if received.Holder != 0 && received.Holder != e.tunnelIP && (received.Holder == sender || current.holder == 0) {
			e.setHolder(current, received.Holder, 0)
		}
		if received.Flags&flagQuestion != 0 {
			e.reports[sender] = append(e.reports[sender], report{Router: received.Router})
		}
		return
	}
	isFromCandidate := received.Flags&flagReady != 0 || slices.Contains(current.Candidates, sender) || slices.Contains(current.Former, sender) || sender == current.holder
	if isFromCandidate {
		e.applyReport(current, sender, received)
	}
	if received.Flags&flagQuestion != 0 {
		e.sendReport(current, sender, 0)
	}
}

// applyReport takes the report of a present or former candidate.
func (e *Elector) applyReport(current *state, sender entry.IP, received report) {
	e.observeReport(current, sender, received)
	switch isHolder := current.holder == e.tunnelIP; {
	case received.Holder == sender:
		e.handleClaim(current, sender, received.Term)
	case isHolder && received.Flags&flagReady != 0 && (current.IsUnmapped || current.hasDeparted() || e.acceptsPreemption(current, sender, received)):
		e.startHandover(current, sender, received.Term)
	case isHolder && received.Holder == e.tunnelIP:
		current.term = max(current.term, received.Term)
		if received.Flags&flagYielded != 0 && current.isConfirmed {
			e.restartAnnouncements(current)
		}
	case sender == current.holder && received.Holder == e.tunnelIP && current.isReady() && (received.Flags&flagQuestion == 0 || received.Term > current.term):
		current.term = max(current.term, received.Term)
		e.claimGateway(current)
	case sender == current.holder && received.Holder != e.tunnelIP && received.Term >= current.term, sender == current.holder && received.Holder == 0:
		e.setHolder(current, received.Holder, received.Term)
	case received.Holder != 0 && received.Holder != e.tunnelIP && received.Term > current.term && !current.isConfirmed:
		e.handleClaim(current, received.Holder, received.Term)
	case current.holder == 0:
		current.term = max(current.term, received.Term)
	}
	// A holder that has resumed still gets the questions that preceded its successor's claim.
	if current.round != nil && (received.Flags&flagQuestion == 0 || current.holder != e.tunnelIP) {
		current.round.answers[sender] = received
	}
	e.advanceElection(current)
}

func (e *Elector) acceptsPreemption(current *state, sender entry.IP, received report) bool {
	generation := received.Term >> termCounterWidth
	return received.Flags&flagPreempting != 0 &&
		(generation > current.Generation || generation == current.Generation && current.getRank(sender) < current.getRank(e.tunnelIP))
}

// repeatMessages sends what is due in this tick.
func (e *Elector) repeatMessages(current *state) {
	switch {
	case current.holder == e.tunnelIP && current.IsUnmapped && current.handover == nil:
		// The first answer with flagReady starts a handover.
		if e.tickCount%successorQuestionInterval == 0 {
			for _, tunnelIP := range current.Candidates {
				e.sendReport(current, tunnelIP, flagQuestion)
			}
		}
	case current.isConfirmed:
		e.repeatAnnouncements(current)
	case current.isLocal():
		// A silent agent is asked too, because one that is no longer a candidate sends nothing by itself.
		if current.holder != 0 && current.round == nil && e.tickCount%candidateQuestionInterval == 0 {
			e.sendReport(current, current.holder, flagQuestion)
		}
	case len(current.Candidates) > 1 && (e.tickCount%guestQuestionInterval == 0 || current.age <= 2 || current.holder == 0 && current.age&(current.age-1) == 0):
		for _, tunnelIP := range current.Candidates {
			e.reports[tunnelIP] = append(e.reports[tunnelIP], report{Router: current.router, Flags: flagQuestion})
		}
	}
}
