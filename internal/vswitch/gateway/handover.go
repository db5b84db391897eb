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
	phase  handoverPhase
	// isListed says that the connections of this phase are queued, of which pendingCount have no receipt.
	isListing, isListed bool
	pendingCount        int
	sent                map[mapping]bool
}

func (s *state) isStopped() bool { return s.handover != nil && s.handover.phase == phaseStopped }

// transferMessage is a messageConnections, with the handover of each mapping.
type transferMessage struct {
	target    entry.IP
	mappings  []mapping
	handovers []*handover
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
	current.handover, e.handovers[current.router] = &handover{target: target, term: max(term, current.term) + 1, sent: map[mapping]bool{}}, current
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
		for _, connection := range connections[current.Slot] {
			item := mapping{
				router, entry.NewIP(connection.Source.Addr()), entry.NewIP(connection.Destination.Addr()),
				connection.Source.Port(), connection.Destination.Port(), connection.TranslatedPort, connection.Protocol, connection.IsUnanswered,
			}
			if moving.sent[item] {
				continue
			}
			message := open[moving.target]
			if message == nil || len(message.mappings) == getItemsPerMessage[mapping]() {
				message = &transferMessage{target: moving.target}
				open[moving.target], e.queue = message, append(e.queue, message)
			}
			message.mappings, message.handovers = append(message.mappings, item), append(message.handovers, moving)
			moving.sent[item] = true
			moving.pendingCount++
		}
	}
}

// HandleFlush follows Host.StartFlush, also after an error.
func (e *Elector) HandleFlush(zones []uint16) {
	for _, zone := range zones {
		if current := e.states[e.routersBySlot[zone]]; current != nil {
			current.isFlushing = false
		}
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
	for sequence, message := range e.unacknowledged {
		if !isTick {
			break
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
	var finishedZones []uint16
	for router, current := range e.handovers {
		switch moving := current.handover; {
		case e.states[router] != current:
			delete(e.handovers, router)
		case !moving.isListed || moving.pendingCount > 0:
		case moving.phase == phaseCopy:
			moving.phase, moving.isListed, e.changed[router] = phaseStopped, false, true
		default:
			if e.finishHandover(current) {
				finishedZones = append(finishedZones, current.Slot)
			}
		}
	}
	if len(finishedZones) > 0 {
		e.host.StartFlush(finishedZones)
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

// finishHandover reports whether the zone needs a flush: its entries would be outdated when the gateway returns.
func (e *Elector) finishHandover(current *state) (needsFlush bool) {
	moving := current.handover
	current.handover = nil
	delete(e.handovers, current.router)
	if current.holder == e.tunnelIP {
		e.setHolder(current, moving.target, moving.term)
	}
	e.sendReport(current, moving.target, flagYielded)
	current.isFlushing = len(moving.sent) > 0 && !current.hasDeparted() && current.holder != e.tunnelIP
	return current.isFlushing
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
	for _, item := range mappings {
		current := e.states[item.Router]
		if current == nil || !current.isLocal() || item.Protocol != flow.ProtocolTCP && item.Protocol != flow.ProtocolUDP {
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
	e.sendMessage([]entry.IP{sender}, encodeMessage(e.tunnelIP, header{messageReceipt, sequence}))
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
