package gateway

import "github.com/nalora-cloud/holdfast/internal/entry"

// This file keeps the translations of an earlier term out of a gateway's conntrack zone: a later holder may have given their
// port numbers to other guests. Whatever outdates the entries only marks the zone, and no claim or connection precedes its flush.

// maxOriginAge lets a candidate ask three times for the end of a handover whose last report was lost. It also bounds the time from that end to the claim.
const maxOriginAge = 3 * candidateQuestionInterval

// zoneState is the part of a state that concerns its conntrack zone.
type zoneState struct {
	// needsFlush lasts until a flush starts, and isFlushing until its result.
	needsFlush, isFlushing bool
	// origin is the handover from which the zone of a hypervisor that is not the holder has its entries, or zero.
	origin handoverID
	// isOriginComplete says that the sender of that handover has since given the gateway up. originTick is the tickCount at which that became known, and before it that of the last connections.
	isOriginComplete bool
	originTick       int
	// predecessor is the holder that this hypervisor has replaced. Only its connections may still follow the claim.
	predecessor entry.IP
}

type handoverID struct {
	sender entry.IP
	// number is 0 for a sender of an earlier release.
	number uint32
}

func (s *zoneState) isZoneOutdated() bool { return s.needsFlush || s.isFlushing }

// mayHaveMoved reports whether another hypervisor can have held the gateway.
func (s *state) mayHaveMoved() bool { return len(s.Candidates) > 1 || len(s.Former) > 0 }

// admitConnections reports whether the zone may get the connections of a handover now, and otherwise whether their sender should repeat them.
func (e *Elector) admitConnections(current *state, id handoverID) (isAdmitted, isDeferred bool) {
	isHolder := current.holder == e.tunnelIP
	if isHolder && id.sender != current.predecessor {
		return false, false
	}
	// Either the sender's term has ended, or its claim has not arrived yet.
	if !isHolder && current.holder != 0 && current.holder != id.sender {
		return false, true
	}
	if !isHolder && current.origin != id && current.origin != (handoverID{}) {
		e.outdateZone(current)
	}
	if current.isZoneOutdated() {
		return false, true
	}
	if !isHolder {
		current.origin, current.originTick, current.isOriginComplete = id, e.tickCount, false
	}
	return true, false
}

// prepareZone reports whether the zone has only entries that a claim may keep. Those of an interrupted handover can be of any age.
func (e *Elector) prepareZone(current *state) bool {
	if current.origin != (handoverID{}) && (!current.isOriginComplete || e.tickCount-current.originTick > maxOriginAge) {
		e.outdateZone(current)
	}
	return !current.isZoneOutdated()
}

// observeReport takes from a candidate's report what it says about the age of the zone's entries.
func (e *Elector) observeReport(current *state, sender entry.IP, received report) {
	// A sender that is no candidate forgets whom it has named.
	if sender == current.origin.sender {
		wasComplete := current.isOriginComplete
		current.isOriginComplete = received.Holder == e.tunnelIP || received.Holder == 0 && (wasComplete || e.tickCount-current.originTick < maxOriginAge)
		if current.isOriginComplete && !wasComplete {
			current.originTick = e.tickCount
		}
	}
	// Another hypervisor has claimed, and has failed before this one heard of it. No claim has the counter 0.
	if (current.holder == e.tunnelIP || current.isOriginComplete && sender != current.origin.sender) && received.Holder == 0 && received.Term > current.term && received.Term&(1<<termCounterWidth-1) != 0 {
		current.term = received.Term
		e.outdateZone(current)
	}
}

func (e *Elector) outdateZone(current *state) {
	current.needsFlush, current.origin, current.isOriginComplete = current.isLocal(), handoverID{}, false
	e.outdated[current.router] = true
}

// startFlush spares a zone until its connections have been handed over.
func (e *Elector) startFlush() {
	var zones []uint16
	for router := range e.outdated {
		switch current := e.states[router]; {
		case current == nil || !current.isZoneOutdated():
			delete(e.outdated, router)
		case current.needsFlush && current.handover == nil && !current.isFlushing && current.IsInstalled && !current.hasDeparted() && e.tickCount >= e.nextFlush:
			current.needsFlush, current.isFlushing, zones = false, true, append(zones, current.Slot)
		}
	}
	if len(zones) > 0 {
		e.host.StartFlush(zones)
	}
}

// HandleFlush takes the result of Host.StartFlush.
func (e *Elector) HandleFlush(zones []uint16, isSuccess bool) {
	if !isSuccess {
		e.nextFlush = e.tickCount + ticksPerSecond
	}
	for _, zone := range zones {
		if current := e.states[e.routersBySlot[zone]]; current != nil && current.isFlushing {
			current.isFlushing, current.needsFlush = false, current.needsFlush || !isSuccess
			e.advanceElection(current)
		}
	}
}
