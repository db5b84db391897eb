package flow

import (
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// The kernel datapath cannot set the flags of a neighbor advertisement, so no flow can answer a solicitation. The switch
// passes it to the one port that has the address instead, and that guest answers. The agent answers for the router.

// AgentMAC is the source of the frames that the agent sends in its own name.
const AgentMAC = entry.AgentMAC

// AgentIPv6 is the link-local address of AgentMAC. An advertised gateway whose own is unknown has it too.
var AgentIPv6 = AgentMAC.ComputeLinkLocal()

// The results of TableIPv6Neighbors, beside the destination MAC and RegisterOwner.
const (
	registerIPv6Kind   = RegisterGroupIndex
	registerIPv6Tenant = RegisterGroup
)

// Values of registerIPv6Kind.
const (
	kindUnknown = iota
	kindVirtual
	// kindPhysical is any other address of a provider network.
	kindPhysical
	kindPort   = kindAssignedBit
	kindRouter = kindAssignedBit + 1

	kindAssignedBit = 4
)

// The ranks of a neighbor's flow. A single virtual address is above only the first. Two partitions share no flow, because a view can change in slices.
const (
	rankReserved = iota
	rankFixed
	rankPublic
	rankLocal
)

var (
	matchRouterKind     = matchExact(registerIPv6Kind, kindRouter)
	matchPhysicalKind   = matchExact(registerIPv6Kind, kindPhysical)
	matchFromLocalPort  = matchExact(RegisterOrigin, originVerified)
	matchIPv6Multicast  = matchIPv6Prefix(FieldDestinationIPv6, multicastRange)[0]
	resolveTarget       = []Action{Move{FieldNeighborTarget, RegisterNeighborIPv6}, Resubmit{TableIPv6Neighbors}}
	switchIPv6          = []Action{clearNeighborIPv6, Resubmit{TableLocalSwitch}}
	multicastToProvider = []Action{clearNeighborIPv6, Resubmit{TableRemoteSwitch}}
)

// reflectSolicitation turns a guest's solicitation for the router into one from the router, which teaches the guest its MAC (RFC 4861,
// section 7.2.3). Without it, a guest whose entry has expired would lose its router while the agent is down.
// It needs the router's MAC as the destination, and its address in RegisterNeighborIPv6.
var reflectSolicitation = []Action{
	Push{FieldEthSource}, Move{FieldEthDestination, FieldEthSource}, Move{FieldEthDestination, FieldNeighborSourceMAC}, Pop{FieldEthDestination},
	Move{FieldSourceIPv6, FieldDestinationIPv6}, Move{FieldSourceIPv6, FieldNeighborTarget}, Move{RegisterNeighborIPv6, FieldSourceIPv6},
}

// ipv6DiscoveryFeature resolves addresses, and checks and forwards the neighbor messages. The agent's meter precedes each multicast to a physical network.
var ipv6DiscoveryFeature = feature{
	staticRules: slices.Concat(
		newClaimRules(ICMPv6NeighborSolicitation, FieldSourceIPv6, FieldNeighborSourceMAC),
		newClaimRules(ICMPv6NeighborAdvertisement, FieldNeighborTarget, FieldNeighborTargetMAC),
		[]Rule{
			newIPv6Rule(TableConntrack, priorityIPv6+1, matchDiscovery(ICMPv6NeighborSolicitation, matchSending), Resubmit{TableIPv6Claim}),
			newIPv6Rule(TableConntrack, priorityIPv6+1, matchDiscovery(ICMPv6NeighborAdvertisement, matchSending), Resubmit{TableIPv6Claim}),
			{Table: TableIPv6Claim},
			{Table: TableIPv6OwnClaim},

			{TableIPv6Discovery, priorityGuard, []Match{matchMasked(registerIPv6Kind, kindAssignedBit, kindAssignedBit)}, nil},
			{TableIPv6Discovery, priorityGuard + 1, matchIPv6Prefix(RegisterNeighborIPv6, AgentIPv6.AsPrefix()), nil},
			newIPv6Rule(TableIPv6Discovery, priorityService+1, matchIPv6Prefix(FieldNeighborTarget, AgentIPv6.AsPrefix(), matchDiscovery(ICMPv6NeighborSolicitation)...),
				newRequest(RequestIPv6Solicitation)...),
			newIPv6Rule(TableIPv6Discovery, priorityService, matchDiscovery(ICMPv6NeighborSolicitation), resolveTarget...),
			{TableIPv6Discovery, priorityOverride + 1, []Match{matchExact(FieldEthDestination, uint64(AgentMAC))}, newRequest(RequestIPv6PortMessage)},
			{TableIPv6Discovery, priorityOverride, []Match{matchMulticastMAC}, slices.Concat(newRequest(RequestIPv6PortMessage), multicastToProvider)},
			{TableIPv6Discovery, priorityNormal, []Match{matchExact(registerIPv6Verdict, sourcePair)},
				slices.Concat([]Action{Push{RegisterSlot}}, switchIPv6, []Action{Pop{RegisterSlot}}, newRequest(RequestIPv6PortMessage))},
			{TableIPv6Discovery, priorityDefault, nil, switchIPv6},

			{Table: TableIPv6Neighbors},
			{TableIPv6Resolved, priorityGuard, []Match{matchExact(RegisterLookup, lookupOwner)}, nil},
			newSolicitationRule(3, slices.Concat(newRequest(RequestIPv6Solicitation), reflectSolicitation, deliverIPv6Answer), matchRouterKind, matchFromLocalPort, matchIPv6Multicast),
			newSolicitationRule(2, newRequest(RequestIPv6Solicitation), matchRouterKind, matchFromLocalPort),
			newSolicitationRule(2, []Action{Resubmit{TableLearned}}, matchExact(registerIPv6Kind, kindVirtual)),
			// The physical network does not return the message, so the agent passes it to the local ports with a pair for the address.
			newSolicitationRule(2, slices.Concat(newRequest(RequestIPv6Solicitation), multicastToProvider), matchPhysicalKind, matchFromLocalPort, matchMulticastMAC),
			newSolicitationRule(2, newSharedRequest(RequestIPv6Solicitation, meterProviderARPRequest), matchPhysicalKind, matchFromProvider, matchMulticastMAC),
			newSolicitationRule(1, switchIPv6),

			newIPv6Rule(TableLearned, priorityDefault+4, []Match{matchFromProvider}, newSharedRequest(RequestIPv6Resolve, meterProviderARPRequest)...),
			newIPv6Rule(TableLearned, priorityDefault+3, nil, newRequest(RequestIPv6Resolve)...),

			newIPv6Rule(TableLocalSwitch, priorityService, []Match{matchTunnel, matchExact(FieldEthDestination, uint64(GetMulticastMAC(AllNodes)))},
				newSharedRequest(RequestIPv6TunnelMessage, meterTunnelARP)...),

			newIPv6Rule(TableProviderInput, priorityIPv6+3, matchDiscovery(ICMPv6NeighborSolicitation), resolveTarget...),
			newIPv6Rule(TableProviderInput, priorityIPv6+3, matchDiscovery(ICMPv6NeighborAdvertisement, matchMulticastMAC), newSharedRequest(RequestIPv6ProviderMessage, meterProviderAnnouncement)...),
			newIPv6Rule(TableProviderInput, priorityIPv6+3, matchDiscovery(ICMPv6RouterAdvertisement, matchMulticastMAC), newSharedRequest(RequestIPv6ProviderMessage, meterProviderAnnouncement)...),
			// See ownAnnouncementFeature.
			newIPv6Rule(TableProviderInput, priorityIPv6+4, matchIPv6Prefix(FieldSourceIPv6, AgentIPv6.AsPrefix(), matchDiscovery(ICMPv6NeighborAdvertisement)...),
				newSharedRequest(RequestIPv6ProviderMessage, meterOwnAnnouncement)...),
			newIPv6Rule(TableProviderInput, priorityIPv6+2, matchDiscovery(ICMPv6NeighborAdvertisement),
				append([]Action{Resubmit{TableLocalSwitch}}, newSharedRequest(RequestIPv6ProviderMessage, meterProviderARPReply)...)...),
			newIPv6Rule(TableProviderInput, priorityIPv6+1, []Match{matchMulticastMAC}),
			newIPv6Rule(TableProviderInput, priorityIPv6, nil, Resubmit{TableLocalSwitch}),
		}),
	wideTemplates: map[shape]wideTemplate{
		// The wide value is the tenant.
		shapeIPv6Neighbor: func(network, rank uint64, ip Bits, value uint64, tenant Bits) Rule {
			neighbor, priority, kind := entry.Entry{Value: value}.Neighbor(), uint16(priorityNormal), uint64(kindPort)
			if rank != rankReserved {
				priority = priorityVirtualAddress + uint16(rank)
			}
			if tenant.Low == 0 {
				kind = kindRouter
			}
			return Rule{TableIPv6Neighbors, priority, appendWidePrefix([]Match{matchExact(RegisterNetwork, network)}, RegisterNeighborIPv6, ip, 128), []Action{
				SetField{FieldEthDestination, uint64(neighbor.MAC)}, SetField{RegisterOwner, uint64(neighbor.Owner)},
				SetField{registerIPv6Tenant, tenant.Low}, SetField{registerIPv6Kind, kind}, Resubmit{TableIPv6Resolved},
			}}
		},
		shapeIPv6LocalNeighbor: func(network, _ uint64, ip Bits, mac uint64, _ Bits) Rule {
			return Rule{TableIPv6Neighbors, priorityVirtualAddress + rankLocal, appendWidePrefix([]Match{matchExact(RegisterNetwork, network)}, RegisterNeighborIPv6, ip, 128),
				[]Action{SetField{FieldEthDestination, mac}, SetField{registerIPv6Kind, kindPort}, Resubmit{TableIPv6Resolved}}}
		},
		shapeIPv6Virtual: func(network, length uint64, ip Bits, tenant uint64, _ Bits) Rule {
			rule := Rule{TableIPv6Neighbors, priorityVirtualPrefix, appendWidePrefix([]Match{matchExact(RegisterNetwork, network)}, RegisterNeighborIPv6, ip, uint8(length)),
				[]Action{SetField{registerIPv6Kind, kindVirtual}, Resubmit{TableIPv6Resolved}}}
			if length == 128 {
				rule.Priority, rule.Actions = priorityVirtualAddress, append([]Action{SetField{registerIPv6Tenant, tenant}}, rule.Actions...)
			}
			return rule
		},
		shapeIPv6Physical: func(network, _ uint64, _ Bits, _ uint64, _ Bits) Rule {
			return Rule{TableIPv6Neighbors, priorityProvider, []Match{matchExact(RegisterNetwork, network)}, []Action{SetField{registerIPv6Kind, kindPhysical}, Resubmit{TableIPv6Resolved}}}
		},
		// The guest may use its port's own address from the MAC of a pair.
		shapeIPv6OwnClaim: func(slot, mac uint64, _ Bits, _ uint64, _ Bits) Rule {
			return Rule{TableIPv6OwnClaim, priorityNormal, []Match{matchExact(RegisterSlot, slot), matchExact(FieldEthDestination, mac)}, []Action{SetField{registerIPv6Kind, kindUnknown}}}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindIPv6Neighbor: {
			func(record entry.Record) flowList {
				compiled := NewIPv6Neighbor(record.Partition.Number(), record.IPv6Neighbor())
				if record.Partition.Kind() == entry.PartitionPublicAddresses {
					compiled.Key[1] = rankPublic
				}
				return flowList{compiled}
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: %s is at %s", names.Network(record.Partition.Number()), record.IPv6Neighbor().IP, record.IPv6Neighbor().MAC)
			},
		},
		// No switch knows the owners of all public addresses, so no lookup finds any. Their members are in a provider network, and match any address outside.
		entry.KindIPv6LocalNeighbor: {
			func(record entry.Record) flowList {
				neighbor := record.IPv6LocalNeighbor()
				flows := flowList{newWideFlow(shapeIPv6LocalNeighbor, uint64(neighbor.Network), 0, neighbor.IP, uint64(neighbor.MAC), entry.IPv6{})}
				if neighbor.NamesOwner {
					flows[1] = newWideFlow(shapeIPv6PublicSender, uint64(neighbor.Slot), 0, neighbor.IP, uint64(neighbor.Owner), entry.IPv6{})
				}
				return flows
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: has %s", names.Port(record.IPv6LocalNeighbor().Slot), record.IPv6LocalNeighbor().IP)
			},
		},
		entry.KindIPv6VirtualPrefix: {
			func(record entry.Record) (flows flowList) {
				network, virtual := uint64(record.Partition.Number()), record.IPv6VirtualPrefix()
				if virtual.HasMeter {
					flows[1] = newWideFlow(shapeIPv6TenantMeter, network, uint64(virtual.Prefix.Length), virtual.Prefix.IP, uint64(virtual.Tenant), entry.IPv6{})
				}
				if virtual.Prefix.Length < 128 {
					virtual.Tenant = 0
				}
				flows[0] = newWideFlow(shapeIPv6Virtual, network, uint64(virtual.Prefix.Length), virtual.Prefix.IP, uint64(virtual.Tenant), entry.IPv6{})
				return flows
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: ports may announce addresses of %s", names.Network(record.Partition.Number()), record.IPv6VirtualPrefix().Prefix)
			},
		},
	},
}

func newSolicitationRule(rank uint16, actions []Action, matches ...Match) Rule {
	return newIPv6Rule(TableIPv6Resolved, priorityService+rank, matchDiscovery(ICMPv6NeighborSolicitation, matches...), actions...)
}

// newClaimRules returns the flows that look up the address for which a port's message names a MAC. That MAC becomes the one by which the network knows the port.
func newClaimRules(icmpType uint64, claimed, option Field) []Rule {
	lookUpClaim := newClaimLookup(claimed)
	return []Rule{
		newIPv6Rule(TableIPv6Claim, priorityOverride, matchDiscovery(icmpType, matchExact(option, 0)), lookUpClaim...),
		newIPv6Rule(TableIPv6Claim, priorityNormal, matchDiscovery(icmpType), append([]Action{Move{FieldEthSource, option}}, lookUpClaim...)...),
	}
}

func newClaimLookup(claimed Field) []Action {
	return []Action{
		Push{FieldEthDestination}, SetField{RegisterLookup, lookupOwner}, SetField{registerIPv6Kind, kindUnknown}, Move{claimed, RegisterNeighborIPv6},
		Resubmit{TableIPv6Neighbors}, Resubmit{TableIPv6OwnClaim}, SetField{RegisterLookup, lookupNone}, Pop{FieldEthDestination}, Resubmit{TableIPv6Discovery},
	}
}

// NewIPv6Neighbor is NewNeighbor for an IPv6 address.
func NewIPv6Neighbor(network uint32, neighbor entry.IPv6Neighbor) Flow {
	rank := uint64(rankReserved)
	if neighbor.IsFixed {
		rank = rankFixed
	}
	return newWideFlow(shapeIPv6Neighbor, uint64(network), rank, neighbor.IP, entry.Neighbor{MAC: neighbor.MAC, Owner: neighbor.Owner}.Encode().Value, entry.IPv6{Low: uint64(neighbor.Tenant)})
}

// GetIPv6Neighbor is the inverse of NewIPv6Neighbor, for a fixed neighbor.
func (f Flow) GetIPv6Neighbor() (network uint32, neighbor entry.IPv6Neighbor, found bool) {
	resolved := entry.Entry{Value: f.Value}.Neighbor()
	neighbor = entry.IPv6Neighbor{IP: entry.IPv6{High: f.Key[2], Low: f.Key[3]}, MAC: resolved.MAC, Owner: resolved.Owner, Tenant: uint32(f.WideValue.Low), IsFixed: true}
	return uint32(f.Key[0]), neighbor, f.Key.getShape() == shapeIPv6Neighbor && f.Key[1] == rankFixed
}

// IsForIPv6Router reports whether TableIPv6Neighbors has found an address of the router for a result of NewPacketFields.
func IsForIPv6Router(packetFields *[FieldCount]uint64) bool {
	return packetFields[registerIPv6Kind] == kindRouter
}

// newLearnedIPv6Rule is LearnedKey.NewRule for a key with an IPv6 address.
func (k LearnedKey) newLearnedIPv6Rule(macs []entry.MAC) Rule {
	rule := newIPv6Rule(TableLearned, priorityNormal, matchIPv6Prefix(RegisterNeighborIPv6, k.IPv6.AsPrefix(), matchExact(RegisterNetwork, uint64(k.Network))))
	next := []Action{SetField{registerIPv6Kind, kindPort}, Resubmit{TableIPv6Resolved}}
	if k.Slot != 0 {
		// The migration of each peer needs its own copies.
		rule.Matches, next = append(rule.Matches, matchExact(RegisterSlot, uint64(k.Slot))), append([]Action{SetField{RegisterDestination, 0}}, switchIPv6...)
	}
	for _, mac := range macs {
		rule.Actions = append(append(rule.Actions, SetField{FieldEthDestination, uint64(mac)}), next...)
	}
	return rule.normalize()
}

// GetNeighborIPv6 returns RegisterNeighborIPv6 of a result of NewPacketFields.
func GetNeighborIPv6(packetFields *[FieldCount]uint64) entry.IPv6 {
	return entry.IPv6{High: packetFields[FieldRegister12]<<32 | packetFields[FieldRegister13], Low: packetFields[FieldRegister14]<<32 | packetFields[FieldRegister15]}
}
