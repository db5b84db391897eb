package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// TableIPv6Peer corrects the tenant of the remote address, which TableOwners has found by that address alone.
const TableIPv6Peer Table = 93

// Further values of registerIPv6Verdict, about the remote address.
const (
	// peerUnrouted is in no prefix of the router.
	peerUnrouted = portForeignAddress + 1 + iota
	// The others have no owner. The local port is in another tenant's network, or in a provider network of its own tenant.
	peerOfForeignPort
	peerOfProviderPort
)

// registerOutsideTenant is the local port's tenant after markOutside.
const registerOutsideTenant = registerIPv6Tenant

const outsideTenantMask = 0xff << outsideTenantShift

// lookUpIPv6Exit is lookUpExit for IPv6.
var lookUpIPv6Exit = []Action{
	Push{RegisterNetwork}, Push{RegisterIPv6MTU}, Push{FieldTTL}, SetField{FieldTTL, 64}, SetField{RegisterLookup, lookupRoute},
	Resubmit{TableIPv6RouterInput}, Pop{FieldTTL}, Pop{RegisterIPv6MTU}, Pop{RegisterNetwork},
}

// ipv6PeerFeature is outsideSourceFeature, outsideDestinationFeature and the on-link part of publicAddressFeature for IPv6.
// It keeps an outside machine, or another tenant's port, from passing for a member of a remote group that has the same address.
var ipv6PeerFeature = feature{
	option:    entry.OptionIPv6PeersChecked,
	obsoletes: func(rule Rule) bool { return rule.Table == TableOwners && rule.Priority == priorityIPv6+1 },
	staticRules: []Rule{
		newIPv6PeerRule(matchOriginal, matchSending, TableEgressRules),
		newIPv6PeerRule(matchReply, matchSending, TableIngressRules),
		newIPv6PeerRule(matchOriginal, matchReceiving, TableIngressRules),
		newIPv6PeerRule(matchReply, matchReceiving, TableEgressRules),
		{Table: TableIPv6Peer},

		// A packet from a gateway keeps OutsideMAC until its output.
		newIPv6Rule(TableIPv6RouterOutput, priorityNormal+2, []Match{matchOutsideMAC}, SetField{RegisterRouted, 1}, Resubmit{TableLocalSwitch}),
		{TableIPv6Peer, priorityNormal - 1, []Match{matchReceiving, matchOutsideMAC}, []Action{markOutside}},
		newIPv6Rule(TableOutput, priorityGuard+3, []Match{matchOutsideMAC},
			SetField{FieldEthSource, 0}, SetField{RegisterIPv6MTU, 0}, SetField{RegisterDelivering, deliveringFromOutside}, Resubmit{TableIPv6RouterOutput}),

		// A connected route outranks every way out of the routing domain.
		{TableIPv6DomainNetwork, priorityDefault + 1, []Match{matchExact(registerIPv6Verdict, portFiltered)}, []Action{SetField{registerIPv6Verdict, peerUnrouted}, Resubmit{TableIPv6Neighbors}}},
		newIPv6Rule(TableIPv6Peer, priorityNormal-1, []Match{matchSending, matchExact(registerIPv6Verdict, peerUnrouted), matchMasked(RegisterTenant, 0, outsideTenantMask)}, lookUpIPv6Exit...),
		newIPv6Rule(TableIPv6RouterInput, priorityService+1, matchIPv6Prefix(FieldDestinationIPv6, multicastRange, matchRouteLookup)),
		{TableIPv6RouterInput, priorityDefault + 1, []Match{matchRouteLookup}, nil},
		{TableIPv6Neighbors, priorityGuard, []Match{matchRouteLookup}, nil},

		// A port with pairs can forward the packets of a member in a private network.
		{TableIPv6Peer, priorityOverride + 1, []Match{matchExact(registerIPv6Verdict, peerOfProviderPort), matchExact(registerIPv6Kind, kindVirtual)},
			[]Action{Resubmit{TableGatewayPort}, Resubmit{TableOnLink}}},
		newOwnerlessPeerRule(peerOfProviderPort), newOwnerlessPeerRule(peerOfForeignPort),
	},
	successors: map[shape][]shape{
		shapeForeignOwnerless: {shapeForeignOwnerless, shapeIPv6Ownerless},
		shapeIPv6ProviderCIDR: {shapeIPv6ProviderCIDR, shapeIPv6OnLinkPeer},
	},
	templates: map[shape]template{
		shapeIPv6Ownerless: func(slot, _, hasGateways uint64) Rule {
			return Rule{TableIPv6Peer, priorityNormal, []Match{matchExact(RegisterSlot, slot), matchNoOwner},
				[]Action{SetField{registerIPv6Verdict, peerOfForeignPort + hasGateways}, Resubmit{TableIPv6Peer}}}
		},
	},
	wideTemplates: map[shape]wideTemplate{
		shapeIPv6OnLinkPeer: func(network, length uint64, cidr Bits, _ uint64, _ Bits) Rule {
			matches := []Match{matchMasked(RegisterTenant, lookupOwner<<outsideTenantShift, outsideTenantMask), matchExact(RegisterNetwork, network)}
			return newIPv6Rule(TableOnLink, priorityNormal, appendWidePrefix(matches, RegisterNeighborIPv6, cidr, uint8(length)), markOnLink)
		},
		// The operands are those of shapeGatewayPort.
		shapeIPv6GatewayPort: func(network, operands uint64, _ Bits, _ uint64, _ Bits) Rule {
			return newIPv6Rule(TableGatewayPort, priorityNormal+1, outsideDestinationFeature.templates[shapeGatewayPort](network, operands, 0).Matches)
		},
		// The scope, the operands and the value are those of shapeProviderMember.
		shapeIPv6ProviderMember: func(scope, operands uint64, ip Bits, value uint64, _ Bits) Rule {
			return convertMemberToIPv6(publicAddressFeature.templates[shapeProviderMember](scope, operands, value), ip)
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindIPv6Candidate: {
			func(record entry.Record) flowList {
				candidate, network := record.IPv6Candidate(), uint64(record.Partition.Number())
				if !candidate.IsInProvider || candidate.Index != 0 {
					return flowList{}
				}
				return flowList{newFlow(shapeIPv6GatewayPort, network, uint64(candidate.MAC)<<1, 0), newFlow(shapeIPv6GatewayPort, network, uint64(candidate.MAC)<<1|1, 0)}
			},
			func(record entry.Record, names Names) string {
				return describeCandidate(record, names, record.IPv6Candidate().MAC, record.IPv6Candidate().Prefix)
			},
		},
	},
}

func newOwnerlessPeerRule(verdict uint64) Rule {
	return Rule{TableIPv6Peer, priorityOverride, []Match{matchExact(registerIPv6Verdict, verdict)}, []Action{Move{registerOutsideTenant, RegisterTenant}, Resubmit{TableOnLink}}}
}

// newIPv6PeerRule is newIPv6OwnerRule with a call of TableIPv6Peer.
func newIPv6PeerRule(direction, side Match, rules Table) Rule {
	rule := newIPv6OwnerRule(direction, side, rules)
	index := slices.Index(rule.Actions, Action(Move{registerIPv6Tenant, RegisterTenant}))
	// The lookup of the local address may have changed the verdict.
	resetVerdict := slices.Index(rule.Actions, Action(markOutside))
	return Rule{rule.Table, rule.Priority, append(rule.Matches, matchNoLookup), slices.Concat(
		rule.Actions[:resetVerdict], []Action{SetField{registerIPv6Verdict, portFiltered}, SetField{registerIPv6Kind, kindUnknown}}, rule.Actions[resetVerdict:index],
		[]Action{Push{RegisterTenant}, Move{registerIPv6Tenant, RegisterTenant}, Pop{registerOutsideTenant}, Pop{FieldEthDestination}, Resubmit{TableIPv6Peer}},
		slices.DeleteFunc(slices.Clone(rule.Actions[index+1:]), func(action Action) bool { return action == Pop{FieldEthDestination} }))}
}
