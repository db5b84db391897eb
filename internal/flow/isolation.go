package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// This file has the flows that tables contain from feature version 2 on.

// Values of RegisterPhase: the conntrack action that the packet has passed last.
const (
	phaseTracked = iota
	phaseReplaced
	phaseCommitted
)

const (
	ownerWidth = 16
	// markOwnerless is the ct_mark of an entry whose owners are gone, and that no
	// admitted packet has taken over yet. It equals no pair of owners.
	markOwnerless = 1<<32 - 1
)

var (
	matchTunnel    = matchExact(FieldInPort, PortTunnel)
	matchUnmarked  = matchExact(FieldConntrackMark, 0)
	matchRelated   = matchState(StateTracked|StateRelated, 0)
	matchCommitted = matchExact(RegisterPhase, phaseCommitted)
	// The userspace datapath appends queued fragments, of any zone, to the packets of
	// any conntrack action. Every such action therefore continues in TableZone.
	trackActions   = []Action{SetField{RegisterPhase, phaseTracked}, Track{RegisterSlot, TableZone}}
	replaceActions = []Action{SetField{RegisterMark, markOwnerless}, SetField{RegisterPhase, phaseReplaced}, CommitMark{Zone: RegisterSlot, Mark: RegisterMark, Table: TableZone, Force: true}}
	commitActions  = []Action{SetField{RegisterPhase, phaseCommitted}, CommitMark{Zone: RegisterSlot, Mark: RegisterMark, Table: TableZone}}
)

// isolationRules are the flows that depend on the presence of an entry.Host, but not on its value.
var isolationRules = append([]Rule{
	{Table: TableTunnelSource},

	{TableConntrack, priorityOverride, []Match{matchIPv4}, trackActions},

	{Table: TableZone},

	// Only a fragment can arrive here without having passed the tables before the commit.
	{TableOwners, priorityOverride, []Match{matchIPv4, matchCommitted, matchExact(FieldFragment, 0)}, []Action{Resubmit{TableAdmitted}}},
	{TableOwners, priorityNormal, []Match{matchValid, matchIPv4}, newOwnerLookup(FieldConntrackSourceIP, FieldConntrackDestinationIP)},
	// Open vSwitch skips a move from the original tuple for an ICMP error in the original direction.
	{TableOwners, priorityNormal + 1, []Match{matchState(StateTracked|StateRelated, StateInvalid|StateReply), matchIPv4},
		newOwnerLookup(FieldSourceIP, FieldDestinationIP)},
	{Table: TableOwners},

	{TableDomainRouter, priorityDefault, nil, []Action{Resubmit{TableNeighbors}}},
	{TableDomainNetwork, priorityDefault, nil, []Action{Resubmit{TableNeighbors}}},
	{TableResolved, priorityOverride, []Match{matchExact(RegisterLookup, lookupOwner)}, nil},

	// A new connection has no mark, nor has one from feature version 1.
	{TableOwnerCheck, priorityOverride, []Match{matchUnmarked}, []Action{Resubmit{TableGroups}}},
	{TableOwnerCheck, priorityDefault, nil, []Action{Resubmit{TableGroups}}},

	// The forced commit turns the entry into the packet's direction, so that the rules
	// see a new connection. If they deny it, the entry stays ownerless and blocks nothing.
	{TableReplace, priorityNormal, []Match{matchIPv4, matchExact(RegisterPhase, phaseTracked)}, replaceActions},
	{TableReplace, priorityNormal, []Match{matchOriginal, matchExact(RegisterPhase, phaseReplaced)}, []Action{Resubmit{TableGroups}}},
	// An ICMP error never changes the entry of the connection that it quotes.
	{TableReplace, priorityOverride, []Match{matchRelated}, nil},
	{Table: TableReplace},

	{TableCommit, priorityOverride, []Match{matchCommitted}, []Action{Resubmit{TableAdmitted}}},
	{TableCommit, priorityNormal + 1, []Match{matchRelated}, []Action{Resubmit{TableAdmitted}}},
	{TableCommit, priorityNormal, []Match{matchUnmarked, matchIPv4}, commitActions},
	{TableCommit, priorityNormal, []Match{matchExact(FieldConntrackMark, markOwnerless), matchIPv4}, commitActions},
	{TableCommit, priorityDefault + 1, nil, []Action{Resubmit{TableAdmitted}}},

	{TableAdmitted, priorityNormal, []Match{matchReceiving}, []Action{Resubmit{TableOutput}}},
	{Table: TableAdmitted},
}, newMarkComparison()...)

// newOwnerLookup returns the actions that load the owners of two addresses into RegisterMark.
func newOwnerLookup(source, destination Field) []Action {
	return []Action{
		Push{RegisterNetwork}, Push{FieldEthDestination}, SetField{RegisterLookup, lookupOwner},
		Move{source, RegisterNeighborIP}, SetField{RegisterOwner, 0}, Resubmit{TableDomainRouter},
		MoveBits{RegisterOwner, RegisterMark, ownerWidth, ownerWidth},
		Move{destination, RegisterNeighborIP}, SetField{RegisterOwner, 0}, Resubmit{TableDomainRouter},
		MoveBits{RegisterOwner, RegisterMark, 0, ownerWidth},
		SetField{RegisterLookup, lookupNone}, Pop{FieldEthDestination}, Pop{RegisterNetwork},
		SetField{RegisterGroupIndex, 0}, Resubmit{TableOwnerCheck},
	}
}

// newMarkComparison returns a flow for each way in which a bit of ct_mark can
// differ from RegisterMark. OpenFlow cannot match one field against another.
func newMarkComparison() (rules []Rule) {
	for index := range FieldConntrackMark.Width() {
		bit := uint64(1) << index
		for _, value := range []uint64{0, bit} {
			rules = append(rules, Rule{TableOwnerCheck, priorityNormal,
				[]Match{matchMasked(FieldConntrackMark, value, bit), matchMasked(RegisterMark, value^bit, bit)}, []Action{Resubmit{TableReplace}}})
		}
	}
	return rules
}

// AppendHost appends the flows of host. A table that has them must not have those of AppendReplacedStatic.
func AppendHost(flows []Flow, host entry.Host) []Flow {
	for index := range isolationRules {
		flows = append(flows, newFlow(shapeIsolation, 0, uint64(index), 0))
	}
	if host.HasServices {
		tunnelIP := uint64(host.TunnelIP)
		flows = append(appendFeatureStatic(flows, host.HasVersion4Flows), newFlow(shapeTunnelARP, 0, tunnelIP, 0), newFlow(shapeOwnCopy, 0, tunnelIP, 0), newFlow(shapeTunnelCopy, 0, 0, tunnelIP))
	}
	return append(flows, newFlow(shapeTunnelDestination, 0, uint64(host.TunnelIP), 0), newFlow(shapeTunnelOutput, 0, 0, uint64(host.TunnelIP)))
}

// NewTunnelPeers admits tunnel packets from registered hypervisors.
func NewTunnelPeers(peers entry.TunnelPeers) Flow {
	return newFlow(shapeTunnelPeers, 0, peers.Encode().Key, 0)
}

// AppendPortZone appends the flow that admits packets which conntrack has looked up
// in the zone of the current port, and the one that passes its packets to the agent.
func AppendPortZone(flows []Flow, zone entry.PortZone) []Flow {
	flows = append(flows, newFlow(shapePortZone, uint64(zone.Slot), 0, 0))
	if zone.HasMeter {
		flows = append(flows, newFlow(shapePortAgent, uint64(zone.Slot), 0, 0))
	}
	if zone.HasVersion4Flows {
		flows = append(flows, newFlow(shapePortARPInput, uint64(zone.Slot), 0, 0))
	}
	if zone.IsInProvider {
		flows = append(flows, newFlow(shapePortBroadcast, uint64(zone.Slot), 0, 0), newFlow(shapePortAnnouncement, uint64(zone.Slot), 0, 0))
	}
	if zone.IsForeign {
		if !zone.IsUnrestricted {
			flows = append(flows, newFlow(shapeForeignReceiver, uint64(zone.Slot), 0, 0))
		}
		flows = append(flows, newFlow(shapeForeignRules, uint64(zone.Slot), 0, 0), newFlow(shapeForeignOwnerless, uint64(zone.Slot), 0, 0))
	} else if zone.IsInProvider {
		flows = append(flows, newFlow(shapeForeignOwnerless, uint64(zone.Slot), 0, 1))
	}
	return flows
}

// NewDomainNetwork extends the lookup of owners from a network to the other networks of router.
func NewDomainNetwork(router uint32, network entry.DomainNetwork) Flow {
	return newFlow(shapeDomainNetwork, uint64(network.Network), 0, uint64(router))
}

// NewDomainPrefix selects the network of router that has the owners of a prefix.
func NewDomainPrefix(router uint32, prefix entry.DomainPrefix) Flow {
	encoded := prefix.Encode()
	return newFlow(shapeDomainPrefix, uint64(router), encoded.Key, encoded.Value)
}

// expandIsolation is Expand for the shapes of this file.
func expandIsolation(kind shape, scope, operands, value uint64) (rule Rule, found bool) {
	switch kind {
	case shapeIsolation:
		return isolationRules[operands], true
	case shapeTunnelDestination:
		return Rule{TableClassify, priorityNormal,
			[]Match{matchIPv4, matchExact(FieldTunnelDestination, operands), matchTunnel},
			[]Action{Resubmit{TableTunnelSource}}}, true
	case shapeTunnelOutput:
		// The host's routes may prefer another source address, which the receiver would drop.
		return Rule{TableAdmitted, priorityNormal,
			[]Match{matchSending},
			[]Action{SetField{FieldTunnelSource, value}, Resubmit{TableRouterInput}}}, true
	case shapeTunnelPeers:
		prefix := entry.Entry{Key: operands}.TunnelPeers().Prefix
		return Rule{TableTunnelSource, priorityNormal,
			appendPrefix(nil, FieldTunnelSource, uint64(prefix.IP), prefix.Length),
			[]Action{Move{FieldTunnelID, RegisterNetwork}, Resubmit{TableLocalSwitch}}}, true
	case shapePortZone:
		return Rule{TableZone, priorityNormal,
			[]Match{matchExact(FieldConntrackZone, scope), matchExact(RegisterSlot, scope)},
			[]Action{Resubmit{TableOwners}}}, true
	case shapeDomainNetwork:
		return Rule{TableDomainRouter, priorityNormal,
			[]Match{matchExact(RegisterNetwork, scope)},
			[]Action{SetField{RegisterRouter, value}, Resubmit{TableDomainNetwork}}}, true
	case shapeDomainPrefix:
		prefix := entry.Entry{Key: operands}.DomainPrefix().Prefix
		return Rule{TableDomainNetwork, priorityNormal + uint16(prefix.Length),
			appendPrefix([]Match{matchExact(RegisterRouter, scope)}, RegisterNeighborIP, uint64(prefix.IP), prefix.Length),
			[]Action{SetField{RegisterNetwork, value}, Resubmit{TableNeighbors}}}, true
	}
	return Rule{}, false
}

// GetZone returns the conntrack zone that the flow with k assigns to a network
// and a tenant, or to a gateway's address. The flow's Value changes exactly when these do.
func (k Key) GetZone() (zone uint16, found bool) {
	return uint16(k[0]), k.getShape() == shapePortContext || k.getShape() == shapeGatewayZone
}
