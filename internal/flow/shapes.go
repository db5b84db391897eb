package flow

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// shape is a flow without its operands. A Key is the shape in the top 8 bits of
// its first word, a scope (a slot, network, router, group or tenant) in the
// rest of that word, and the other match operands in the second word. A wide
// shape has an IPv6 address in the other two words.
type shape uint8

const (
	shapeStatic shape = iota + 1
	shapePortInput
	shapePortOutput
	shapePortHairpin
	shapeSourceIP
	shapeSourceARP
	shapeOwnARP
	shapePortContext
	shapePortGroup
	shapeLocalMAC
	shapeRemoteMAC
	shapeNeighbor
	shapeRouterInput
	shapeRouterOutput
	shapeRoute
	shapeRule
	shapeMember
	shapeConjunction
	shapeIsolation
	shapeTunnelDestination
	shapeTunnelOutput
	shapeTunnelPeers
	shapePortZone
	shapeDomainNetwork
	shapeDomainPrefix
	shapeTaggedMAC
	shapeUntaggedMAC
	shapeFeatureStatic
	shapePortAgent
	shapeDHCPServer
	shapeTunnelARP
	shapePairIP
	shapePairARP
	shapePairAnnouncement
	shapePortVRRP
	shapePortDelivery
	shapePortUnfiltered
	shapeVirtualPrefix
	shapeProviderInput
	shapeProviderARPInput
	shapeProviderNeighbor
	shapeProviderARP
	shapeProviderResolved
	shapeProviderOutput
	shapeProviderRoute
	shapeFloatingInbound
	shapeFloatingARP
	shapeFloatingOutbound
	shapeOwnCopy
	shapeTunnelCopy
	shapeMigrationCopy
	shapeTransfer
	shapeMigrationRARP
	shapeMigrationARP
	shapePhysicalCopy
	shapeForeignReceiver
	shapeForeignDestination
	shapeForeignRules
	shapeForeignNeighbor
	shapePhysicalSource
	shapeAliasDelivery
	shapeAliasRARP
	shapeFragmentStart
	shapeFragmentTracked
	shapeOwnPairARP
	shapeFloatingOwner
	shapeFormerMAC
	shapePortBroadcast
	shapeOwnClaim
	shapeForeignOwnerless
	shapePortAnnouncement
	shapeGatewayPort
	shapePortARPInput

	// The shapes from here on exist only with entry.OptionPackedFlags. Their matches may have aliases, in any order.
	shapeOptionStatic
	shapeDHCPBroadcast
	shapeDHCPUnicast
	shapeSubnetRoute
	shapeIPv6Tunnel
	shapeSourceMTU
	shapeEqualMTU
	shapeCheckedMTU
	shapeFloatingFragment
	shapeFragmentMTU
	shapeGatewayDefault
	shapeGatewayExit
	shapeGatewayOutboundMTU
	shapeGatewayInboundMTU
	shapeFirstCandidate
	shapeGatewayNextHop
	shapeGatewayRouting
	shapeGatewayTunnel
	shapeGatewayOutbound
	shapeGatewayRoutedOutbound
	shapeGatewayZone
	shapeGatewayInput
	shapeGatewayEntry
	shapeGatewayEcho
	shapeGatewayInbound
	shapeGatewayRoutedInbound
	shapeGatewayOwnAddress
	shapeGatewayARP
	shapeGatewayConflict
	shapeVirtualFloatingIP
	shapeMarkedInput
	shapeOutputCheck
	shapeMarkedOutput
	shapeLongPath
	shapeUnfilteredCopy
	shapeFloatingSource
	shapeOnLinkOwnerless
	shapeOnLinkPeer
	shapeLocalPeer
	shapeProviderMember
	shapeLocalOwner
	shapeLocalSourceOwner
	shapeLocalSender
	shapeFloatingSender
	shapeKeptOwnerLookup
	shapeKeptReplyOwner
	shapeUnnamedReply
	shapeKeptRequestSource
	shapeKeptReplyDestination
	shapeProviderVirtualARP
	shapeProviderVirtualAddress
	shapeMetadataRequest
	shapeMetadataDrop
	shapeMetadataARP
	shapeMetadataReply
	shapeMetadataDelivery
	shapePortDisabled
	shapeEgressLimit
	shapeIngressLimit
	shapeHostTenant
	shapeDomainTenant
	shapeGatewaySource
	shapeGatewayOwnSource
	shapeIPv6MetadataRequest
	shapeIPv6MetadataDrop
	shapeIPv6MetadataSolicitation
	shapeIPv6MetadataReply
	shapeIPv6Ownerless
	shapeDiscoveryMeter
	shapePhysicalMeter
	shapeMeteredDiscovery
	shapeGatewayARPMeter
	shapeGatewayResolveMeter
	shapeGatewayIPv6ResolveMeter
	shapeEgressEntrance
	shapeEgressData
	shapeEgressTotal
	shapeIngressEntrance
	shapeIngressData
	shapeIngressTotal
	shapeTenantMeter
	shapePortMiss
	shapeUnnamedSender
	shapeTranslatedOpener
	shapeFloatingOpener
)

// The wide shapes are in feature_ipv6.go. Those from wideShapeLimit on are in unpacked_flags.go.
const firstWideShape, wideShapeLimit shape = 160, 232

const shapeShift = 56

// entryKeyMask removes the entry.Kind from a key.
const entryKeyMask = 1<<60 - 1

// providerMemberBit, in the operands of a member's flow, stands for its IsInProvider.
const providerMemberBit = 1 << 48

func newFlow(kind shape, scope, operands, value uint64) Flow {
	return Flow{Key: Key{uint64(kind)<<shapeShift | scope, operands}, Value: value}
}

// appendFlow appends the result of newFlow without copying it, which halves the time for the most frequent shapes.
func appendFlow(flows []Flow, kind shape, scope, operands, value uint64) []Flow {
	flows = append(flows, Flow{})
	appended := &flows[len(flows)-1]
	appended.Key[0], appended.Key[1], appended.Value = uint64(kind)<<shapeShift|scope, operands, value
	return flows
}

func newWideFlow(kind shape, scope, operands uint64, address entry.IPv6, value uint64, wideValue entry.IPv6) Flow {
	return Flow{Key{uint64(kind)<<shapeShift | scope, operands, address.High, address.Low}, value, Bits(wideValue)}
}

// packWords joins two 32-bit operands.
func packWords(high, low uint32) uint64 { return uint64(high)<<32 | uint64(low) }

func unpackWords(packed uint64) (high, low uint64) { return packed >> 32, packed & (1<<32 - 1) }

// NewPortInput assigns packets from an OpenFlow port to slot.
func NewPortInput(slot uint16, port uint32) Flow {
	return newFlow(shapePortInput, 0, uint64(port), uint64(slot))
}

// NewPortOutput sends packets for slot to an OpenFlow port.
func NewPortOutput(slot uint16, port uint32) Flow {
	return newFlow(shapePortOutput, uint64(slot), 0, uint64(port))
}

// NewPortHairpin returns a routed packet to the OpenFlow port that sent it.
func NewPortHairpin(slot uint16, port uint32) Flow {
	return newFlow(shapePortHairpin, uint64(slot), uint64(port), 0)
}

// NewSourceIP admits IP packets from a port's own addresses.
func NewSourceIP(source entry.PortIP) Flow {
	return newFlow(shapeSourceIP, packWords(uint32(source.Slot), uint32(source.IP)), uint64(source.MAC), 0)
}

// NewSourceARP admits ARP requests from a port's own addresses.
func NewSourceARP(source entry.PortIP) Flow {
	return newFlow(shapeSourceARP, packWords(uint32(source.Slot), uint32(source.IP)), uint64(source.MAC), 0)
}

// NewOwnARP drops a port's ARP requests for its own IP. A guest would take the
// answer for an address conflict.
func NewOwnARP(source entry.PortIP) Flow {
	return newFlow(shapeOwnARP, uint64(source.Slot), uint64(source.IP), 0)
}

// NewPortContext loads a port's network and tenant.
func NewPortContext(port entry.PortNetwork) Flow {
	return newFlow(shapePortContext, uint64(port.Slot), 0, packWords(port.Network, port.Tenant))
}

// NewPortGroup evaluates the rules of one of a port's groups.
func NewPortGroup(group entry.PortGroup) Flow {
	return newFlow(shapePortGroup, uint64(group.Slot), uint64(group.Index), uint64(group.Group))
}

// NewLocalMAC switches a MAC to a local port.
func NewLocalMAC(port entry.PortMAC) Flow {
	return newFlow(shapeLocalMAC, uint64(port.Network), uint64(port.MAC), uint64(port.Slot))
}

// AppendRemoteMAC appends the flow that switches a MAC of network to a tunnel.
func AppendRemoteMAC(flows []Flow, network uint32, location entry.MACLocation) []Flow {
	return appendFlow(flows, shapeRemoteMAC, uint64(network), uint64(location.MAC), location.Encode().Value)
}

// NewNeighbor resolves an IP of network, for the ARP responder, for routing and for the lookup of owners.
func NewNeighbor(network uint32, neighbor entry.Neighbor) Flow {
	return appendResolution(make([]Flow, 0, 1), network, neighbor)[0]
}

func appendResolution(flows []Flow, network uint32, neighbor entry.Neighbor) []Flow {
	return appendFlow(flows, shapeNeighbor, uint64(network), entry.Neighbor{IP: neighbor.IP, Role: neighbor.Role}.Encode().Key&entryKeyMask, neighbor.Encode().Value)
}

// GetNeighbor is the inverse of NewNeighbor.
func (f Flow) GetNeighbor() (network uint32, neighbor entry.Neighbor, found bool) {
	return uint32(f.Key[0]), entry.Entry{Key: f.Key[1], Value: f.Value}.Neighbor(), f.Key.getShape() == shapeNeighbor
}

// IsNeighbor reports whether GetNeighbor or GetIPv6Neighbor finds one.
func (f Flow) IsNeighbor() bool {
	kind := f.Key.getShape()
	return kind == shapeNeighbor || kind == shapeIPv6Neighbor && f.Key[1] == rankFixed
}

// NewRouterInput passes packets for an interface's MAC to router.
func NewRouterInput(router uint32, attachment entry.RouterInterface) Flow {
	return newFlow(shapeRouterInput, uint64(attachment.Network), uint64(attachment.MAC), uint64(router))
}

// NewRouterOutput gives packets that were routed into a network the interface's source MAC.
func NewRouterOutput(attachment entry.RouterInterface) Flow {
	return newFlow(shapeRouterOutput, uint64(attachment.Network), 0, uint64(attachment.MAC))
}

// NewRoute selects the network and the next hop for a prefix of router.
func NewRoute(router uint32, route entry.Route) Flow {
	if route.Connected {
		route.NextHop = 0
	}
	encoded := route.Encode()
	return newFlow(shapeRoute, uint64(router), encoded.Key, encoded.Value)
}

// NewRule admits connections for group, or with a remote group is the second
// clause of that group's conjunction.
func NewRule(group uint32, rule entry.Rule) Flow {
	// The remote group is an operand of the action. Only its index, which
	// determines the priority, belongs in the key.
	remoteGroup := rule.RemoteGroup
	rule.RemoteGroup = 0
	encoded := rule.Encode()
	return newFlow(shapeRule, packWords(uint32(encoded.Value), group), encoded.Key, uint64(remoteGroup))
}

// AppendMember appends the first clause of group's conjunction, in egress or in ingress rules.
func AppendMember(flows []Flow, group uint32, egress bool, member entry.Member) []Flow {
	operands := packWords(uint32(getRuleTable(egress)), uint32(member.IP))
	if member.IsScoped {
		return appendFlow(flows, shapeProviderMember, member.Encode().Value, uint64(member.Network)<<40|operands, uint64(group))
	}
	if member.IsInProvider {
		operands |= providerMemberBit
	}
	return appendFlow(flows, shapeMember, member.Encode().Value, operands, uint64(group))
}

// NewConjunction admits connections that satisfy both clauses of group's conjunction.
func NewConjunction(group uint32, egress bool, conjunction entry.Conjunction) Flow {
	return newFlow(shapeConjunction, packWords(uint32(min(conjunction.GroupIndex, entry.MaxGroupIndex)), group), uint64(getRuleTable(egress)), 0)
}

func getRuleTable(egress bool) Table {
	if egress {
		return TableEgressRules
	}
	return TableIngressRules
}

// getRemoteField returns the field of the original tuple that a rule table compares with a rule's remote.
func getRemoteField(table Table) Field {
	if table == TableEgressRules {
		return FieldConntrackDestinationIP
	}
	return FieldConntrackSourceIP
}

// Expand returns the OpenFlow form of a flow that this package constructed. The
// caller must not modify the result's slices. Flow{Key: key} expands to the
// table, priority and match of key.
func (f Flow) Expand() Rule {
	kind := f.Key.getShape()
	switch {
	case packedShapes[kind] != 0:
		return f.expandFlagShape(kind)
	case kind >= shapeOptionStatic:
		return f.expandShape(kind).normalize()
	}
	return f.expandShape(kind)
}

// expandShape returns the rule as its template states it.
func (f Flow) expandShape(kind shape) Rule {
	scope, operands, value := f.Key[0]&(1<<shapeShift-1), f.Key[1], f.Value
	switch kind {
	case shapeStatic:
		return staticRules[operands]
	case shapePortInput:
		return Rule{TableClassify, priorityNormal,
			[]Match{matchExact(FieldInPort, operands)},
			[]Action{SetField{RegisterSlot, value}, Resubmit{TablePortSecurity}}}
	case shapePortOutput:
		return Rule{TableOutput, priorityNormal,
			[]Match{matchExact(RegisterSlot, scope)},
			[]Action{Output{uint32(value)}}}
	case shapePortHairpin:
		return Rule{TableOutput, priorityOverride,
			[]Match{matchExact(RegisterSlot, scope), matchRouted, matchExact(FieldInPort, operands)},
			[]Action{Output{PortIngress}}}
	case shapeSourceIP:
		slot, ip := unpackWords(scope)
		return Rule{TablePortSecurity, priorityNormal,
			[]Match{matchIPv4, matchExact(RegisterSlot, slot), matchExact(FieldEthSource, operands), matchExact(FieldSourceIP, ip)},
			[]Action{Resubmit{TablePortContext}}}
	case shapeSourceARP:
		slot, ip := unpackWords(scope)
		return Rule{TablePortSecurity, priorityNormal,
			[]Match{matchARP, matchExact(RegisterSlot, slot), matchExact(FieldEthSource, operands), matchExact(FieldARPSenderIP, ip),
				matchExact(FieldARPOperation, ARPRequest), matchExact(FieldARPSenderMAC, operands)},
			[]Action{Resubmit{TablePortContext}}}
	case shapeOwnARP:
		return Rule{TablePortSecurity, priorityOverride,
			[]Match{matchARP, matchExact(RegisterSlot, scope), matchExact(FieldARPTargetIP, operands)}, nil}
	case shapePortContext:
		network, tenant := unpackWords(value)
		return Rule{TablePortContext, priorityNormal,
			[]Match{matchExact(RegisterSlot, scope)},
			[]Action{SetField{RegisterNetwork, network}, SetField{RegisterTenant, tenant}, Resubmit{TableConntrack}}}
	case shapePortGroup:
		return Rule{TableGroups, priorityNormal,
			[]Match{matchExact(RegisterSlot, scope), matchExact(RegisterGroupIndex, operands)},
			[]Action{SetField{RegisterGroup, value}, SetField{RegisterGroupIndex, operands + 1}, Resubmit{TableDirection}}}
	case shapeLocalMAC:
		return Rule{TableLocalSwitch, priorityNormal,
			[]Match{matchExact(RegisterNetwork, scope), matchExact(FieldEthDestination, operands)},
			[]Action{SetField{RegisterSlot, value}, SetField{RegisterReceiving, 1}, Resubmit{TablePortContext}}}
	case shapeRemoteMAC:
		return expandRemoteMAC(scope, entry.Entry{Key: operands, Value: value}.MACLocation())
	case shapeTaggedMAC:
		return expandTaggedMAC(scope, operands, value)
	case shapeUntaggedMAC:
		return Rule{TableLocalSwitch, priorityOverride, matchTunneledMAC(scope, operands), nil}
	case shapeNeighbor:
		return expandNeighbor(scope, entry.Entry{Key: operands, Value: value}.Neighbor())
	case shapeRouterInput:
		return Rule{TableRouterInput, priorityNormal,
			[]Match{matchExact(RegisterNetwork, scope), matchExact(FieldEthDestination, operands)},
			[]Action{SetField{RegisterRouter, value}, Resubmit{TableRoutes}}}
	case shapeRouterOutput:
		return Rule{TableResolved, priorityNormal,
			[]Match{matchIPv4, matchExact(RegisterNetwork, scope)},
			[]Action{SetField{FieldEthSource, value}, SetField{RegisterRouted, 1}, Resubmit{TableLocalSwitch}}}
	case shapeRoute:
		return expandRoute(scope, entry.Entry{Key: operands, Value: value}.Route())
	case shapeRule:
		return expandRuleShape(scope, operands, value)
	case shapeMember:
		return expandMemberShape(scope, operands, value)
	case shapeConjunction:
		index, group := unpackWords(scope)
		return Rule{Table(operands), priorityConjunctionBase + uint16(index),
			[]Match{matchExact(FieldConjunctionID, group)},
			[]Action{Resubmit{TableCommit}}}
	case shapeFeatureStatic, shapeOptionStatic:
		return features[scope].staticRules[operands]
	default:
		if expand := templates[kind]; expand != nil {
			return expand(scope, operands, value)
		}
		if expand := wideTemplates[kind]; expand != nil {
			return expand(scope, operands, Bits{f.Key[2], f.Key[3]}, value, f.WideValue)
		}
		rule, found := expandIsolation(kind, scope, operands, value)
		if !found {
			panic(fmt.Sprintf("flow key %#x has the unknown shape %d", f.Key, kind))
		}
		return rule
	}
}

func expandNeighbor(network uint64, neighbor entry.Neighbor) Rule {
	actions := append(make([]Action, 0, 3), SetField{FieldEthDestination, uint64(neighbor.MAC)})
	if neighbor.Owner != 0 {
		actions = append(actions, SetField{RegisterOwner, uint64(neighbor.Owner)})
	}
	priority := uint16(priorityNormal)
	if neighbor.Role == entry.RoleBound {
		priority = priorityVirtualAddress + 1
	}
	return Rule{TableNeighbors, priority,
		[]Match{matchExact(RegisterNeighborIP, uint64(neighbor.IP)), matchExact(RegisterNetwork, network)},
		append(actions, Resubmit{TableResolved})}
}

func expandRoute(router uint64, route entry.Route) Rule {
	priority := priorityRouteBase + 2*uint16(route.Destination.Length)
	var loadNextHop Action = SetField{RegisterNeighborIP, uint64(route.NextHop)}
	if route.Connected {
		priority++
		loadNextHop = Move{FieldDestinationIP, RegisterNeighborIP}
	}
	actions := []Action{DecrementTTL{}, SetField{RegisterNetwork, uint64(route.Network)}, loadNextHop, Resubmit{TableNeighbors}}
	if route.Network == 0 && route.NextHop == gatewayNextHop {
		actions = newGatewayRouteActions(router)
	}
	return Rule{TableRoutes, priority,
		appendPrefix([]Match{matchIPv4, matchExact(RegisterRouter, router)},
			FieldDestinationIP, uint64(route.Destination.IP), route.Destination.Length),
		actions}
}

func expandMemberShape(scope, operands, value uint64) Rule {
	table, ip := unpackWords(operands &^ providerMemberBit)
	member := entry.Entry{Key: ip, Value: scope}.Member()
	member.IsInProvider = operands&providerMemberBit != 0
	return expandMember(Table(table), uint32(value), member)
}

func expandRuleShape(scope, operands, value uint64) Rule {
	entryValue, group := unpackWords(scope)
	rule := entry.Entry{Key: operands, Value: entryValue}.Rule()
	rule.RemoteGroup = uint32(value)
	return expandRule(group, rule)
}

func expandMember(table Table, group uint32, member entry.Member) Rule {
	matches := []Match{matchValid, matchExact(getRemoteField(table), uint64(member.IP)), matchIPv4, matchExact(RegisterTenant, uint64(member.Tenant))}
	if member.IsInProvider {
		matches[len(matches)-1].Mask = Bits{Low: getTenantMask(member)}
	}
	index, blockMask := splitGroupIndex(member.GroupIndex, member.HasVersion4Flows)
	return Rule{table, priorityConjunctionBase + index, appendRuleContext(matches, blockMask), []Action{Conjunction{group, 1, 2}}}
}

func expandRule(group uint64, rule entry.Rule) Rule {
	table := getRuleTable(rule.Egress)
	matches := append(make([]Match, 0, 6), matchValid)
	matches = appendPrefix(matches, getRemoteField(table), uint64(rule.RemoteCIDR.IP), rule.RemoteCIDR.Length)
	if rule.Protocol != entry.ProtocolAny {
		matches = append(matches, matchExact(FieldConntrackProtocol, uint64(rule.Protocol.GetNumber(rule.Detail))))
	}
	icmpType, icmpCode := rule.Protocol.GetICMPMatch(rule.Detail)
	if icmpType != nil {
		matches = append(matches, matchExact(FieldConntrackSourcePort, uint64(*icmpType)))
	}
	if icmpCode != nil {
		matches = append(matches, matchExact(FieldConntrackDestinationPort, uint64(*icmpCode)))
	}
	matches = appendPrefix(matches, FieldConntrackDestinationPort, uint64(rule.Port), rule.PortPrefixLength)
	matches = append(matches, matchIPv4, matchExact(RegisterGroup, group))
	index, contextMask := splitGroupIndex(rule.RemoteGroupIndex, rule.HasVersion4Flows)
	if rule.HasVersion4Flows && rule.SelectsZero() {
		contextMask |= contextUnknownPort
	}
	matches = appendRuleContext(matches, contextMask)
	if rule.RemoteGroupIndex == 0 {
		return Rule{table, priorityCIDRRule, matches, []Action{Resubmit{TableCommit}}}
	}
	return Rule{table, priorityConjunctionBase + index, matches, []Action{Conjunction{rule.RemoteGroup, 2, 2}}}
}
