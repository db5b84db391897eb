// Package responder answers the packets that flows pass to the agent, and sends the announcements that
// guests need. It takes all its knowledge from the hypervisor's view, so it needs no controller.
package responder

import (
	"slices"
	"time"

	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// TickInterval is the unit of all ages.
const TickInterval = time.Second

// maxOutputCount keeps a packet's actions within the 64 KiB of an OpenFlow message.
const maxOutputCount = 256

// Switch is what a Responder does to a switch.
type Switch interface {
	// SendPacket executes actions on frame, as if it had arrived at inPort.
	SendPacket(inPort uint32, actions []flow.Action, frame []byte) error
	// PutLearned and DeleteLearned write the flow of a flow.LearnedKey.
	PutLearned(rule flow.Rule) error
	DeleteLearned(rule flow.Rule) error
	// ListLearnedWithUse returns those flows that have the matches of filter, without any that a flow.Rule cannot express, and the packets that each has matched.
	ListLearnedWithUse(filter ...flow.Match) (rules []flow.Rule, packetCounts map[flow.LearnedKey]uint64, err error)
}

// Packet is a frame that a flow has sent to flow.PortAgent, with its input port and pipeline fields.
type Packet struct {
	Fields [flow.FieldCount]uint64
	Frame  []byte
	// IsFromPatchPort is set if the input port is a guest's or a physical network's patch port.
	IsFromPatchPort bool
}

func (p *Packet) getSlot() uint16    { return uint16(p.Fields[flow.RegisterSlot]) }
func (p *Packet) getNetwork() uint32 { return uint32(p.Fields[flow.RegisterNetwork]) }

// hasSharedMeter reports whether the switch has attributed the packet to no local port.
func (p *Packet) hasSharedMeter() bool { return p.Fields[flow.RegisterSlot] > entry.MaxSlot }

// Neighbor says that IP is at MAC in Network.
type Neighbor struct {
	Network uint32
	IP      entry.IP
	MAC     entry.MAC
}

// Responder serves one switch. It is not safe for concurrent use.
type Responder struct {
	target    Switch
	cache     viewCache
	scheduler scheduler
	// learned mirrors the switch's learned flows, by network.
	learned map[uint32]map[flow.LearnedKey]*learnedFlow
	// queries has the addresses whose holder is being asked for.
	queries map[flow.LearnedKey]*query
	// placements is indexed by address, which has no IP if it stands for a port's pairs. placementView has all of them.
	placements    map[Neighbor]placement
	placementView *localView
	// changedNeighbors has, by network, the last change of each address that no job has taken.
	changedNeighbors map[uint32]map[flow.LearnedKey]NeighborChange
	// arrivalAges has, by network, the ticks since a port was last migrating to this hypervisor, or since
	// forgottenAges had no room. A guest there may have cached any address.
	arrivalAges map[uint32]int
	// hasArrived has the migrations whose guest has sent ARP here, so that the source's deliveries are outdated.
	hasArrived map[entry.PortMigration]bool
	// forgottenAges has the ticks since the holder of an address was deleted, whose MAC guests may still have cached.
	forgottenAges map[flow.LearnedKey]int
	// ownAnswerTicks has the tickCount at which a guest has recently used its own IP from its port's MAC.
	ownAnswerTicks map[flow.LearnedKey]int
	// isAnsweredByPortMAC has the own IPs for which a guest has answered askForOwnIP since the last tick.
	isAnsweredByPortMAC map[flow.LearnedKey]bool
	// nextHopMACs has the last known MAC, or 0, of each next hop of the provider networks.
	nextHopMACs map[flow.LearnedKey]entry.MAC
	// segments has the provider networks as they were last seen.
	segments   map[uint32]entry.Provider
	ipv6Guests map[ipv6Guest]*ipv6GuestState
	tickCount  int
}

// New returns a Responder for the switch whose flows derive from the view of readView, and which has the flows learned.
// It is the consumer of changes, which may be nil.
func New(target Switch, readView vswitch.ViewReader, changes *vswitch.ViewChanges, learned []flow.Rule) *Responder {
	r := &Responder{
		cache:     viewCache{reader: readView, changes: changes, results: map[any]*cachedResult{}},
		scheduler: scheduler{jobs: map[jobID]*job{}, accounts: map[accountID]*account{}},
		learned:   map[uint32]map[flow.LearnedKey]*learnedFlow{},
		queries:   map[flow.LearnedKey]*query{}, arrivalAges: map[uint32]int{}, forgottenAges: map[flow.LearnedKey]int{},
		placements: map[Neighbor]placement{}, changedNeighbors: map[uint32]map[flow.LearnedKey]NeighborChange{},
		hasArrived: map[entry.PortMigration]bool{}, ownAnswerTicks: map[flow.LearnedKey]int{}, isAnsweredByPortMAC: map[flow.LearnedKey]bool{},
	}
	r.target = countingSwitch{target, &r.scheduler.operationCount}
	r.adoptLearned(learned)
	return r
}

// Tick must be called every TickInterval. It schedules the jobs that keep the learned flows consistent with the view, and repeat announcements.
func (r *Responder) Tick() error {
	r.cache.startTick()
	r.scheduler.startTick()
	local := r.readLocalView()
	if !local.host.HasServices {
		return nil // The agent has no view yet, which says nothing against the learned flows.
	}
	advanceGuestCacheAges(r.arrivalAges)
	advanceGuestCacheAges(r.forgottenAges)
	r.tickCount++
	r.expireOwnAnswers()
	r.trackNextHops(local)
	if r.tickCount%repairInterval == 0 && r.mayNeedLearned(local) {
		r.scheduleRepair()
	}
	r.forgetFormerSegments(local)
	r.refreshLearned(local)
	r.probeOwnIPs(local)
	r.announcePlacements(local, true)
	r.tickIPv6(local)
	return r.resolveDefaultNextHops(local)
}

// HandlePacket returns only errors of the switch. It ignores a malformed packet.
func (r *Responder) HandlePacket(packet Packet) error {
	switch flow.Request(packet.Fields[flow.RegisterRequest]) {
	case flow.RequestDHCP:
		return r.answerDHCP(&packet)
	case flow.RequestTimeExceeded:
		return r.reportTimeExceeded(&packet)
	case flow.RequestOversized:
		return r.handleOversized(&packet)
	case flow.RequestResolve:
		return r.resolveNextHop(&packet)
	case flow.RequestPortARP:
		return r.learnFromPort(&packet)
	case flow.RequestTunnelARP:
		return r.learnFromTunnel(&packet)
	case flow.RequestProviderARP:
		return r.learnFromProvider(&packet)
	case flow.RequestUnverifiedARP:
		return r.handleUnverifiedARP(&packet)
	case flow.RequestOutboundError:
		return r.translateError(&packet, true)
	case flow.RequestInboundError:
		return r.translateError(&packet, false)
	}
	return r.handleIPv6Packet(&packet)
}

// sendToPort bypasses the port's security groups.
func (r *Responder) sendToPort(slot uint16, frame []byte) error {
	return r.sendToPorts([]uint16{slot}, frame)
}

// sendToPorts is sendToPort for each slot. With several, frame must be a broadcast, which no flow changes.
func (r *Responder) sendToPorts(slots []uint16, frame []byte) error {
	for part := range slices.Chunk(slots, maxOutputCount) {
		var actions []flow.Action
		for _, slot := range part {
			actions = append(actions, flow.SetField{Field: flow.RegisterSlot, Value: uint64(slot)}, flow.Resubmit{Table: flow.TableOutput})
		}
		if err := r.target.SendPacket(flow.PortAgent, actions, frame); err != nil {
			return err
		}
	}
	return nil
}

// sendToProvider must be called only for a provider network.
func (r *Responder) sendToProvider(network uint32, frame []byte) error {
	return r.target.SendPacket(flow.PortAgent, []flow.Action{
		flow.SetField{Field: flow.RegisterNetwork, Value: uint64(network)}, flow.Resubmit{Table: flow.TableRemoteSwitch},
	}, frame)
}

// sendToHosts sends a frame of network to other hypervisors. Their switches pass ARP to their agents.
func (r *Responder) sendToHosts(local *localView, network uint32, tunnelIPs []entry.IP, frame []byte) error {
	tunnelIPs = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(tunnelIPs))), func(ip entry.IP) bool { return ip == local.host.TunnelIP })
	for part := range slices.Chunk(tunnelIPs, maxOutputCount) {
		actions := []flow.Action{
			flow.SetField{Field: flow.FieldTunnelID, Value: uint64(network)}, flow.SetField{Field: flow.FieldTunnelSource, Value: uint64(local.host.TunnelIP)},
		}
		for _, tunnelIP := range part {
			actions = append(actions, flow.SetField{Field: flow.FieldTunnelDestination, Value: uint64(tunnelIP)}, flow.Output{Port: flow.PortTunnel})
		}
		if err := r.target.SendPacket(flow.PortAgent, actions, frame); err != nil {
			return err
		}
	}
	return nil
}

// resumePacket returns packet to the switch, which continues in table with the packet's registers.
func (r *Responder) resumePacket(packet *Packet, table flow.Table) error {
	actions := flow.NewResumeActions(&packet.Fields)
	inPort := uint32(packet.Fields[flow.FieldInPort])
	if (packet.hasSharedMeter() || packet.IsFromPatchPort) && decodeLayer[*layers.ARP](packet.Frame) == nil {
		// A patch port is unknown to the datapath, which would drop the packet when conntrack returns it.
		inPort = flow.PortAgent
	}
	return r.target.SendPacket(inPort, append(actions, flow.Resubmit{Table: table}), packet.Frame)
}
