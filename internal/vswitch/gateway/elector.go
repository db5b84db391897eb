// Package gateway decides which of its candidates holds the gateway of each router, and moves the connections with it.
// It needs no controller, and its only flows are those of flow.NewHolderRule. docs/internals/gateways.md has the protocol.
package gateway

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/responder"
)

// TickInterval is the unit of all ages. A tick waits for the own switch, so a stall of this host counts against no peer.
const TickInterval = 100 * time.Millisecond

const (
	ticksPerSecond = int(time.Second / TickInterval)
	// failureAge is the age of a switch's last answer at which it counts as failed.
	failureAge = 6
	// maxStall is below the time in which another candidate can have taken a gateway over.
	maxStall = (failureAge - 2) * TickInterval
	// holdDownAge is the time after a start, a stall or a lost gateway, in which this hypervisor takes none from a live holder.
	holdDownAge = 3 * ticksPerSecond
	// departureAge is how long a hypervisor that is no longer a candidate offers its connections.
	departureAge = 15 * ticksPerSecond
)

// Host is what an Elector does to its hypervisor.
type Host interface {
	// SendPackets executes the actions of each packet in order, and returns when the switch has done so.
	SendPackets(packets []vswitch.PacketOut) error
	// ListHolders returns the operands of the flows of flow.NewHolderRule. WriteHolders changes them atomically, and 0 deletes one.
	ListHolders() (map[uint32]entry.IP, error)
	WriteHolders(holders map[uint32]entry.IP) error
	// ListDomainHosts is the function of that name, for the current view.
	ListDomainHosts(routers []uint32) map[uint32][]entry.IP
	// IsCurrent reports whether the agent has just heard from a controller, so that its view is not outdated.
	IsCurrent() bool

	// StartListing and StartFlush do not block. Their results go to Elector.HandleListing and Elector.HandleFlush.
	StartListing(zones []uint16)
	StartFlush(zones []uint16)
	// GetSourceOwner is Ledger.GetOwner for the switch's flows.
	GetSourceOwner(zone uint16, source entry.IP) uint32
	// AcceptAnySequence is that of responder.Datapath.
	AcceptAnySequence(zones []uint16) error
	// RetainZones names the zones that must keep their entries when their flows are deleted.
	RetainZones(zones []uint16)
}

// Elector serves one switch, for as long as that runs. It is not safe for concurrent use.
type Elector struct {
	host      Host
	tunnelIP  entry.IP
	witnesses []entry.IP
	// states is indexed by router, and routersBySlot has the local ones.
	states        map[uint32]*state
	routersBySlot map[uint16]uint32
	peers         map[entry.IP]*peer
	// questionTicks has the tickCount of the first messageQuestion that each hypervisor's agent has not answered.
	questionTicks map[entry.IP]int
	// installed mirrors the switch's flows.
	installed map[uint32]entry.IP

	// outdated has at least the routers for which isZoneOutdated holds. nextFlush is the tickCount that ends the pause after a failed flush.
	outdated  map[uint32]bool
	nextFlush int

	tickCount, holdDownEnd int
	lastTick               time.Time
	isCurrent              bool

	transfers
	outbox
}

// outbox collects the effects of events until Flush.
type outbox struct {
	// changed has the gateways whose flow may differ, and claimed those whose claim is due in the routing domain.
	changed, claimed map[uint32]bool
	packets          []vswitch.PacketOut
	reports          map[entry.IP][]report
}

// peer is another hypervisor.
type peer struct {
	// switchAge and agentAge are the ticks since the last message of each, or since the first probe.
	switchAge, agentAge int
	hasAnswered         bool
	// witnessCount is the number of consecutive ticks in which the switch was silent while another one answered.
	witnessCount int
}

func (p *peer) isReachable() bool { return p != nil && p.hasAnswered && p.switchAge <= 1 }

// NewElector adopts the flows that the switch has.
func NewElector(host Host, now time.Time) (*Elector, error) {
	installed, err := host.ListHolders()
	return &Elector{
		host: host, states: map[uint32]*state{}, peers: map[entry.IP]*peer{}, questionTicks: map[entry.IP]int{}, installed: installed, holdDownEnd: holdDownAge, lastTick: now,
		outdated: map[uint32]bool{}, transfers: newTransfers(), outbox: outbox{changed: map[uint32]bool{}, claimed: map[uint32]bool{}, reports: map[entry.IP][]report{}},
	}, err
}

// IsIdle reports whether the Elector needs no Tick until the next SetView.
func (e *Elector) IsIdle() bool { return len(e.states) == 0 }

// SetView takes over view.
func (e *Elector) SetView(view *View, now time.Time) {
	if view.TunnelIP == 0 {
		return // That says nothing against the flows.
	}
	if e.IsIdle() {
		e.lastTick = now
	}
	e.checkStall(now)
	for router, current := range e.states {
		if current.holder == e.tunnelIP {
			current.holder = view.TunnelIP
		}
		if next := view.Gateways[router]; next == nil || !next.isLocal() && current.isLocal() {
			e.removeGateway(current, next)
		}
	}
	e.tunnelIP, e.witnesses, e.isCurrent = view.TunnelIP, view.Witnesses, e.host.IsCurrent()
	for router, gateway := range view.Gateways {
		e.putGateway(router, gateway)
	}
	for router := range e.installed {
		e.changed[router] = true
	}
	e.indexSlots()
}

// removeGateway keeps a gateway that this hypervisor holds, until it has handed its connections over. next may be nil.
func (e *Elector) removeGateway(current *state, next *Gateway) {
	if current.holder != e.tunnelIP {
		delete(e.states, current.router)
		return
	}
	if !current.hasDeparted() {
		current.departureEnd, current.isConfirmed = e.tickCount+departureAge, false
	}
	current.successor = next
}

func (e *Elector) putGateway(router uint32, gateway *Gateway) {
	current := e.states[router]
	switch {
	case current == nil:
		current = &state{router: router, holder: e.installed[router]}
		if current.holder == flow.HolderLocal && gateway.isLocal() {
			current.holder = e.tunnelIP
		} else if current.holder == flow.HolderLocal {
			current.holder = 0
		}
		e.states[router] = current
	case current.hasDeparted() && !gateway.isLocal():
		return
	case current.Slot != gateway.Slot || current.IsInstalled != gateway.IsInstalled || current.IsUnmapped != gateway.IsUnmapped || current.IPv6 != gateway.IPv6:
		current.announcementAge = -1
	}
	isChanged := current.Gateway == nil || current.Generation != gateway.Generation || current.IsInstalled != gateway.IsInstalled
	isNew, hasNewZone := current.Gateway == nil, current.Gateway != nil && current.Slot != gateway.Slot
	current.Gateway, current.departureEnd, e.changed[router] = gateway, 0, true
	if hasNewZone {
		current.zoneState = zoneState{} // The write that assigns a zone has flushed it.
	} else if isNew && current.holder != e.tunnelIP && current.mayHaveMoved() {
		e.outdateZone(current)
	}
	if isChanged {
		current.round = nil
		e.advanceElection(current)
	}
}

func (e *Elector) indexSlots() {
	e.routersBySlot = map[uint16]uint32{}
	for router, current := range e.states {
		if current.isLocal() {
			e.routersBySlot[current.Slot] = router
		}
	}
	e.host.RetainZones(slices.Collect(maps.Keys(e.routersBySlot)))
}

// checkStall withdraws the confirmation of every gateway if another candidate may have taken over unnoticed.
func (e *Elector) checkStall(now time.Time) {
	if now.Sub(e.lastTick) <= maxStall {
		return
	}
	e.lastTick, e.holdDownEnd = now, e.tickCount+holdDownAge
	for _, current := range e.states {
		current.isOriginComplete = false
		if len(current.Candidates) > 1 {
			current.isConfirmed, current.round, current.probeCount = false, nil, 0
		} else if len(current.Former) > 0 {
			current.announcementAge = -1 // A former candidate with an outdated list may have announced the address.
		}
	}
}

// Tick must be called every TickInterval.
func (e *Elector) Tick(now time.Time) (err error) {
	e.checkStall(now)
	e.tickCount, e.lastTick, e.isCurrent = e.tickCount+1, now, e.host.IsCurrent()
	e.probePeers()
	for _, current := range e.states {
		if current.hasDeparted() && e.tickCount >= current.departureEnd {
			e.finishDeparture(current)
			continue
		}
		current.age++
		e.advanceElection(current)
		e.repeatMessages(current)
	}
	e.advanceTransfers(true)
	if e.tickCount%ticksPerSecond == 0 {
		err = e.readHolders()
	}
	return err
}

func (e *Elector) finishDeparture(current *state) {
	delete(e.states, current.router)
	if current.successor != nil {
		e.putGateway(current.router, current.successor)
	}
}

// readHolders has Flush undo what another program has changed.
func (e *Elector) readHolders() error {
	installed, err := e.host.ListHolders()
	if err != nil || maps.Equal(installed, e.installed) {
		return err
	}
	for _, holders := range [...]map[uint32]entry.IP{installed, e.installed} {
		for router := range holders {
			e.changed[router] = true
		}
	}
	e.installed = installed
	return nil
}

// probePeers probes the other candidates and holders of the local gateways, and while one of those is silent the witnesses too.
func (e *Elector) probePeers() {
	selected, hasWitness := map[entry.IP]bool{}, false
	for _, current := range e.states {
		if current.isLocal() {
			for _, tunnelIP := range current.Candidates {
				selected[tunnelIP] = true
			}
			for _, tunnelIP := range current.listAskedFormer() {
				selected[tunnelIP] = true
			}
			selected[current.holder] = true
		}
	}
	delete(selected, 0)
	delete(selected, e.tunnelIP)
	heartbeats := slices.Collect(maps.Keys(selected))
	for _, other := range e.peers {
		hasWitness = hasWitness || other.hasAnswered && other.switchAge == 0
	}
	for _, current := range e.states {
		if holder := e.peers[current.holder]; current.isLocal() && holder != nil && holder.switchAge > 0 {
			for _, tunnelIP := range e.witnesses {
				selected[tunnelIP] = true
			}
			break
		}
	}
	maps.DeleteFunc(e.peers, func(tunnelIP entry.IP, _ *peer) bool { return !selected[tunnelIP] })
	for tunnelIP := range selected {
		other := e.getPeer(tunnelIP)
		if other.witnessCount++; other.switchAge == 0 || !hasWitness {
			other.witnessCount = 0
		}
		other.switchAge, other.agentAge = other.switchAge+1, other.agentAge+1
	}
	e.sendMessage(slices.Collect(maps.Keys(selected)), encodeMessage(e.tunnelIP, header{Type: messageProbe}))
	e.sendMessage(heartbeats, encodeMessage(e.tunnelIP, header{Type: messageReports}))
}

func (e *Elector) getPeer(tunnelIP entry.IP) *peer {
	if e.peers[tunnelIP] == nil {
		e.peers[tunnelIP] = &peer{}
	}
	return e.peers[tunnelIP]
}

// IsForElector reports whether packet is for an Elector instead of a responder.Responder.
func IsForElector(packet responder.Packet) bool {
	request := flow.Request(packet.Fields[flow.RegisterRequest])
	return request == flow.RequestGatewayMessage || request == flow.RequestGatewayARP
}

// HandlePacket ignores a malformed packet.
func (e *Elector) HandlePacket(packet responder.Packet, now time.Time) {
	decoded, isValid := decodeARP(packet.Frame)
	isPhysical := flow.Request(packet.Fields[flow.RegisterRequest]) == flow.RequestGatewayARP
	if !isValid && !isPhysical || e.tunnelIP == 0 {
		return
	}
	e.checkStall(now)
	if isPhysical {
		if current := e.states[e.routersBySlot[uint16(packet.Fields[flow.RegisterSlot])]]; current != nil && current.isLocal() {
			if isValid {
				e.handleARP(current, decoded)
			} else {
				e.handleSolicitation(current, packet.Frame)
			}
		}
		return
	}
	var head header
	headerLength, err := binary.Decode(decoded.content, binary.BigEndian, &head)
	if err != nil {
		return
	}
	sender, items := entry.IP(packet.Fields[flow.FieldTunnelSource]), decoded.content[headerLength:]
	if other := e.peers[sender]; other != nil && head.Type == messageProbe {
		other.switchAge, other.hasAnswered = 0, true
	} else if other != nil {
		other.switchAge, other.agentAge, other.hasAnswered = 0, 0, true
	}
	if head.Type != messageProbe {
		delete(e.questionTicks, sender)
	}
	switch head.Type {
	case messageQuestion:
		e.sendMessage([]entry.IP{sender}, encodeMessage(e.tunnelIP, header{Type: messageReports}))
	case messageReports:
		for _, received := range decodeItems[report](items) {
			e.handleReport(sender, received)
		}
	case messageConnections:
		e.installConnections(sender, head.Sequence, decodeItems[mapping](items))
	case messageReceipt:
		e.handleReceipt(head.Sequence)
	}
}

func (e *Elector) sendMessage(tunnelIPs []entry.IP, frame []byte) {
	const maxOutputCount = 256
	// The order makes a simulation repeatable.
	for part := range slices.Chunk(slices.Sorted(slices.Values(tunnelIPs)), maxOutputCount) {
		actions := []flow.Action{flow.SetField{Field: flow.FieldTunnelSource, Value: uint64(e.tunnelIP)}}
		for _, tunnelIP := range part {
			actions = append(actions, flow.SetField{Field: flow.FieldTunnelDestination, Value: uint64(tunnelIP)}, flow.Output{Port: flow.PortTunnel})
		}
		e.packets = append(e.packets, vswitch.PacketOut{Actions: actions, Frame: frame})
	}
}

// Flush performs the effects of the earlier calls. It writes the flows first, so that no packet attracts traffic that the switch would drop.
func (e *Elector) Flush() error {
	e.advanceTransfers(false)
	err, writes := e.finishInstalls(), map[uint32]entry.IP{}
	for router := range e.changed {
		if holder := e.selectFlow(e.states[router]); holder != e.installed[router] {
			writes[router] = holder
		}
	}
	if len(writes) > 0 {
		if err := e.host.WriteHolders(writes); err != nil {
			e.packets = nil
			clear(e.reports)
			return err
		}
		maps.Copy(e.installed, writes)
		maps.DeleteFunc(e.installed, func(_ uint32, holder entry.IP) bool { return holder == 0 })
	}
	clear(e.changed)
	e.startListing()
	e.startFlush()
	e.publishClaims()
	for _, tunnelIP := range slices.Sorted(maps.Keys(e.reports)) {
		for part := range slices.Chunk(e.reports[tunnelIP], getItemsPerMessage[report]()) {
			e.sendMessage([]entry.IP{tunnelIP}, encodeMessage(e.tunnelIP, header{Type: messageReports}, part))
		}
	}
	clear(e.reports)
	if len(e.packets) > 0 {
		err, e.packets = errors.Join(err, e.host.SendPackets(e.packets)), nil
	}
	return err
}

// selectFlow returns the operand of flow.NewHolderRule, or 0 for no flow. current may be nil.
func (e *Elector) selectFlow(current *state) entry.IP {
	switch {
	case current == nil || current.hasDeparted():
		return 0
	case current.holder == e.tunnelIP && current.isStopped():
		return current.handover.target
	case current.holder == e.tunnelIP:
		return flow.HolderLocal
	case len(current.Candidates) > 1 && slices.Contains(current.Candidates, current.holder):
		return current.holder
	}
	return 0
}

// publishClaims tells the hypervisors that may send to a gateway, or believe that they hold it. It repeats a claim
// to the switch of one whose agent has not answered an earlier tick's question. That takes a packet for each gateway.
func (e *Elector) publishClaims() {
	if len(e.claimed) == 0 {
		return
	}
	asked := map[entry.IP]bool{}
	for router, hosts := range e.host.ListDomainHosts(slices.Collect(maps.Keys(e.claimed))) {
		current := e.states[router]
		if current == nil || !current.isConfirmed {
			continue
		}
		if len(current.Candidates) == 1 {
			hosts = nil // They have no learned flow.
		}
		var silent []entry.IP
		for _, tunnelIP := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(hosts, current.Candidates, current.Former)))) {
			e.sendReport(current, tunnelIP, 0)
			if len(current.Candidates) == 1 || tunnelIP == e.tunnelIP || !e.isAlive(tunnelIP) {
				continue
			}
			if asked[tunnelIP] = true; cmp.Or(e.questionTicks[tunnelIP], e.tickCount) < e.tickCount {
				silent = append(silent, tunnelIP)
			}
		}
		if len(silent) > 0 {
			e.sendMessage(silent, encodeSwitchClaim(e.tunnelIP, router))
		}
	}
	for tunnelIP := range asked {
		e.questionTicks[tunnelIP] = cmp.Or(e.questionTicks[tunnelIP], e.tickCount)
	}
	e.sendMessage(slices.Collect(maps.Keys(asked)), encodeMessage(e.tunnelIP, header{Type: messageQuestion}))
	clear(e.claimed)
}

// ListSettled returns, by slot, the generations of the local gateways that this hypervisor holds, cannot hold, or leaves to another:
// a preceding one, or one that has claimed under this generation. A hold-down therefore delays no wait.
func (e *Elector) ListSettled() map[uint16]uint64 {
	generations := make(map[uint16]uint64, len(e.routersBySlot))
	for slot, router := range e.routersBySlot {
		current := e.states[router]
		if current != nil && (current.isConfirmed && current.handover == nil || current.IsUnmapped || current.hasForeignHolder ||
			current.holder != e.tunnelIP && e.isAlive(current.holder) &&
				(current.getRank(current.holder) < current.getRank(e.tunnelIP) || current.term != 0 && !current.hasEarlierClaim())) {
			generations[slot] = current.Generation
		}
	}
	return generations
}

// ListConflicts returns the sorted addresses of the local gateways that stay unused because an unknown machine answers for them.
func (e *Elector) ListConflicts() (addresses []entry.IP) {
	for _, current := range e.states {
		if current.hasForeignHolder && !current.isConfirmed {
			addresses = append(addresses, current.IP)
		}
	}
	slices.Sort(addresses)
	return addresses
}
