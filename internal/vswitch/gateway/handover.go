package gateway

import (
	"maps"
	"slices"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// This file moves a gateway's connections to its next holder. The holder sends them while it still forwards,
// then stops and sends those that have opened since, and only then names the next holder.

const (
	// windowSize is the number of messages without a receipt. They fit into a socket's default buffer.
	windowSize = 16
	// maxTransferSilence is the number of ticks without a receipt after which a handover ends.
	maxTransferSilence = 2 * ticksPerSecond
)

type handoverPhase uint8

const (
	// phaseCopy is skipped by a holder that no longer forwards.
	phaseCopy handoverPhase = iota
	phaseStopped
)

// handover is the state of a gateway whose connections go to target.
type handover struct {
	target entry.IP
	term   uint64
	number uint32
	phase  handoverPhase
	// isEmpty says that the zone was outdated at the start.
	isEmpty bool
	// isListed says that the connections of this phase are queued, of which pendingCount have no receipt.
	isListing, isListed bool
	pendingCount        int
	// sent is indexed by getOutsideTuple, and nil before the first listing.
	sent map[mapping]mapping
}

func (s *state) isStopped() bool { return s.handover != nil && s.handover.phase == phaseStopped }

// transferMessage is a messageConnections, with the handover of each mapping.
type transferMessage struct {
	target    entry.IP
	mappings  []mapping
	handovers []*handover
	// label is the last of mappings with protocolLabel.
	label mapping
	// age is the ticks since it was first sent.
	age int
}

type transfers struct {
	// handovers has the states with one.
	handovers map[uint32]*state
	// isListing says that a result of Host.StartListing is pending.
	isListing bool
	queue     []*transferMessage
	// unacknowledged is indexed by sequence number.
	unacknowledged map[uint32]*transferMessage
	nextSequence   uint32
	// handoverNumber follows the clock, so that a restarted agent repeats none.
	handoverNumber int64
	// installs has the packets that recreate received connections, and installedZones the zones that need Host.AcceptAnySequence.
	installs       []vswitch.PacketOut
	installedZones map[uint16]bool
}

func newTransfers() transfers {
	return transfers{handovers: map[uint32]*state{}, unacknowledged: map[uint32]*transferMessage{}, installedZones: map[uint16]bool{}}
}

func (e *Elector) startHandover(current *state, target entry.IP, term uint64) {
	if current.handover != nil {
		return
	}
	current.handover = &handover{target: target, term: max(term, current.term) + 1, number: e.allocateHandoverNumber(), isEmpty: current.isZoneOutdated()}
	e.handovers[current.router] = current
	if !current.isReady() {
		current.handover.phase, e.changed[current.router] = phaseStopped, true
	}
}

// yieldGateway follows a later claim of holder. The connections that have not reached it since can still be saved.
func (e *Elector) yieldGateway(current *state, holder entry.IP, term uint64) {
	if current.handover == nil || current.handover.target != holder {
		current.handover, e.holdDownEnd = nil, e.tickCount+holdDownAge
		e.startHandover(current, holder, term)
	}
	current.handover.phase = phaseStopped
	e.setHolder(current, holder, term)
	e.sendReport(current, holder, flagYielded)
}

// HandleListing takes the result of Host.StartListing, which is empty after an error.
func (e *Elector) HandleListing(connections map[uint16][]vswitch.TranslatedConnection) {
	e.isListing = false
	open := map[entry.IP]*transferMessage{}
	for router, current := range e.handovers {
		moving := current.handover
		if !moving.isListing {
			continue
		}
		moving.isListing, moving.isListed = false, true
		listed := connections[current.Slot]
		if moving.isEmpty {
			listed = nil
		}
		slices.SortStableFunc(listed, func(a, b vswitch.TranslatedConnection) int { return a.Source.Addr().Compare(b.Source.Addr()) })
		// The target would keep the expired connection, so it must start again with an empty zone.
		if slices.ContainsFunc(listed, func(connection vswitch.TranslatedConnection) bool {
			item := newMapping(router, connection)
			sent, isSent := moving.sent[item.getOutsideTuple()]
			return isSent && (sent.SourceIP != item.SourceIP || sent.SourcePort != item.SourcePort)
		}) {
			moving.number, moving.sent = e.allocateHandoverNumber(), nil
		}
		// Even a handover without connections must displace those of an earlier one.
		if moving.sent == nil {
			moving.sent = map[mapping]mapping{}
			e.queueMapping(open, moving, newLabel(router, moving.number, 0, 0))
		}
		for _, connection := range listed {
			if item := newMapping(router, connection); moving.sent[item.getOutsideTuple()] != item {
				moving.sent[item.getOutsideTuple()] = item
				e.queueMapping(open, moving, newLabel(router, moving.number, item.SourceIP, current.qualifyOwner(connection.Owner)), item)
			}
		}
	}
}

func newMapping(router uint32, connection vswitch.TranslatedConnection) mapping {
	return mapping{
		router, entry.NewIP(connection.Source.Addr()), entry.NewIP(connection.Destination.Addr()),
		connection.Source.Port(), connection.Destination.Port(), connection.TranslatedPort, connection.Protocol, connection.IsUnanswered,
	}
}

// getOutsideTuple returns the fields that the replies of m have.
func (m mapping) getOutsideTuple() mapping {
	return mapping{DestinationIP: m.DestinationIP, DestinationPort: m.DestinationPort, TranslatedPort: m.TranslatedPort, Protocol: m.Protocol}
}

func (e *Elector) allocateHandoverNumber() uint32 {
	e.handoverNumber = max(e.handoverNumber+1, e.lastTick.UnixMilli())
	return uint32(e.handoverNumber)
}

// qualifyOwner adds to a result of Ledger.GetOwner what a gateway cannot change without losing its connections.
func (g *Gateway) qualifyOwner(owner uint32) uint32 {
	return owner ^ uint32(entry.MixBits(entry.MixBits(uint64(g.Network)<<32|uint64(g.IP))^uint64(g.Tenant)))
}

// queueMapping appends at most one connection to the open message for the target of moving, and before it label unless that is the message's last one.
func (e *Elector) queueMapping(open map[entry.IP]*transferMessage, moving *handover, label mapping, connection ...mapping) {
	message := open[moving.target]
	if message == nil || len(message.mappings)+2 > getItemsPerMessage[mapping]() {
		message = &transferMessage{target: moving.target}
		open[moving.target], e.queue = message, append(e.queue, message)
	}
	if message.label != label {
		message.label, connection = label, append([]mapping{label}, connection...)
	}
	for _, item := range connection {
		message.mappings, message.handovers = append(message.mappings, item), append(message.handovers, moving)
		moving.pendingCount++
	}
}

func (e *Elector) handleReceipt(sequence uint32) {
	if message := e.unacknowledged[sequence]; message != nil {
		delete(e.unacknowledged, sequence)
		for _, moving := range message.handovers {
			moving.pendingCount--
		}
	}
}

// advanceTransfers sends what the window admits, and with isTick repeats what has no receipt.
func (e *Elector) advanceTransfers(isTick bool) {
	for _, sequence := range slices.Sorted(maps.Keys(e.unacknowledged)) {
		message := e.unacknowledged[sequence]
		if !isTick || message == nil {
			continue
		}
		if message.age++; message.age > maxTransferSilence {
			e.abandonTarget(message.target)
		} else {
			e.sendConnections(sequence, message)
		}
	}
	for ; len(e.queue) > 0 && len(e.unacknowledged) < windowSize; e.queue = e.queue[1:] {
		e.nextSequence++
		e.unacknowledged[e.nextSequence] = e.queue[0]
		e.sendConnections(e.nextSequence, e.queue[0])
	}
	for router, current := range e.handovers {
		switch moving := current.handover; {
		case e.states[router] != current:
			delete(e.handovers, router)
		case !moving.isListed || moving.pendingCount > 0:
		case moving.phase == phaseCopy:
			moving.phase, moving.isListed, e.changed[router] = phaseStopped, false, true
		default:
			e.finishHandover(current)
		}
	}
}

// startListing follows the write of the flows, so that a gateway which has stopped gets no further connection.
func (e *Elector) startListing() {
	var zones []uint16
	for _, current := range e.handovers {
		if !e.isListing && !current.handover.isListed {
			current.handover.isListing, zones = true, append(zones, current.Slot)
		}
	}
	if len(zones) > 0 {
		e.isListing = true
		e.host.StartListing(zones)
	}
}

func (e *Elector) sendConnections(sequence uint32, message *transferMessage) {
	e.sendMessage([]entry.IP{message.target}, encodeMessage(e.tunnelIP, header{messageConnections, sequence}, message.mappings))
}

func (e *Elector) finishHandover(current *state) {
	moving := current.handover
	current.handover = nil
	delete(e.handovers, current.router)
	if current.holder == e.tunnelIP {
		e.setHolder(current, moving.target, moving.term)
	}
	e.sendReport(current, moving.target, flagYielded)
}

// abandonTarget ends the handovers to a hypervisor that acknowledges nothing. A gateway that has not been claimed since stays here.
func (e *Elector) abandonTarget(target entry.IP) {
	e.queue = slices.DeleteFunc(e.queue, func(message *transferMessage) bool { return message.target == target })
	maps.DeleteFunc(e.unacknowledged, func(_ uint32, message *transferMessage) bool { return message.target == target })
	for router, current := range e.handovers {
		if current.handover.target == target {
			current.handover, e.changed[router] = nil, true
			delete(e.handovers, router)
		}
	}
}

// installConnections queues three packets for an answered connection: only a packet after the first reply gives an entry the long timeout.
// RegisterRouter is 0, so flow.TableGatewayZone drops them.
func (e *Elector) installConnections(sender entry.IP, sequence uint32, mappings []mapping) {
	id, isOwnerEqual, needsRepetition := handoverID{sender: sender}, true, false
	for _, item := range mappings {
		current := e.states[item.Router]
		if current == nil || !current.isLocal() {
			continue
		}
		if item.Protocol == protocolLabel {
			var owner uint32
			id.number, owner = item.getLabel()
			isOwnerEqual = owner == current.qualifyOwner(e.host.GetSourceOwner(current.Slot, item.SourceIP))
		}
		isAdmitted, isDeferred := e.admitConnections(current, id)
		needsRepetition = needsRepetition || isDeferred
		if !isAdmitted || !isOwnerEqual || item.Protocol != flow.ProtocolTCP && item.Protocol != flow.ProtocolUDP {
			continue
		}
		loadZone := flow.SetField{Field: flow.RegisterSlot, Value: uint64(current.Slot)}
		request := vswitch.PacketOut{
			Actions: []flow.Action{loadZone, flow.TranslateSourcePort{Zone: flow.RegisterSlot, IP: current.IP, Port: item.TranslatedPort, Table: flow.TableGatewayZone}},
			Frame:   encodeSegment(item.Protocol, item.SourceIP, item.DestinationIP, item.SourcePort, item.DestinationPort),
		}
		e.installs = append(e.installs, request)
		if !item.IsUnanswered {
			e.installs = append(e.installs, vswitch.PacketOut{
				Actions: []flow.Action{loadZone, flow.TrackTranslated{Zone: flow.RegisterSlot, Table: flow.TableGatewayZone}},
				Frame:   encodeSegment(item.Protocol, item.DestinationIP, current.IP, item.DestinationPort, item.TranslatedPort),
			}, request)
		}
		if item.Protocol == flow.ProtocolTCP {
			e.installedZones[current.Slot] = true
		}
	}
	if !needsRepetition {
		e.sendMessage([]entry.IP{sender}, encodeMessage(e.tunnelIP, header{messageReceipt, sequence}))
	}
}

// finishInstalls precedes the write of the flows. A zone needs the walk of Host.AcceptAnySequence only once it gets traffic.
func (e *Elector) finishInstalls() error {
	if installs := e.installs; len(installs) > 0 {
		e.installs = nil
		if err := e.host.SendPackets(installs); err != nil {
			return err
		}
	}
	isHeld := func(zone uint16) bool {
		current := e.states[e.routersBySlot[zone]]
		return current != nil && current.holder == e.tunnelIP
	}
	zones := slices.Collect(maps.Keys(e.installedZones))
	if !slices.ContainsFunc(zones, isHeld) {
		return nil
	}
	clear(e.installedZones)
	return e.host.AcceptAnySequence(zones)
}

func encodeSegment(protocol uint8, sourceIP, destinationIP entry.IP, sourcePort, destinationPort uint16) []byte {
	header := &layers.IPv4{Version: 4, TTL: 64, Protocol: layers.IPProtocol(protocol), SrcIP: sourceIP.Addr().AsSlice(), DstIP: destinationIP.Addr().AsSlice()}
	var transport interface {
		gopacket.SerializableLayer
		SetNetworkLayerForChecksum(gopacket.NetworkLayer) error
	} = &layers.UDP{SrcPort: layers.UDPPort(sourcePort), DstPort: layers.UDPPort(destinationPort)}
	if protocol == flow.ProtocolTCP {
		transport = &layers.TCP{SrcPort: layers.TCPPort(sourcePort), DstPort: layers.TCPPort(destinationPort), Seq: 1, Ack: 1, ACK: true, Window: 1<<16 - 1}
	}
	_ = transport.SetNetworkLayerForChecksum(header) // It accepts IPv4.
	return encodeFrame(flow.GetGatewayHostMAC(0), flow.GetGatewayHostMAC(0), layers.EthernetTypeIPv4, header, transport)
}
