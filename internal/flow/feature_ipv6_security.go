package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// ipv6SecurityFeature finds the owners of an IPv6 connection and the tenant of its remote address, and has its rules.
// The comparison of the owners, the groups and the conjunctions are those of IPv4.
var ipv6SecurityFeature = feature{
	staticRules: slices.Concat([]Rule{
		newIPv6Rule(TableOwners, priorityIPv6+4, matchICMPv6(ICMPv6Redirect)),
		newIPv6Rule(TableOwners, priorityIPv6+3, []Match{matchCommitted, matchUnfragmented}, Resubmit{TableAdmitted}),
		// An error toward the side that has accepted a connection needs only its entry. See pathMTUFeature.
		newIPv6Rule(TableOwners, priorityIPv6+2, []Match{matchState(StateTracked|StateRelated, StateInvalid|StateReply)}, Resubmit{TableAdmitted}),
		newIPv6OwnerRule(matchOriginal, matchSending, TableEgressRules),
		newIPv6OwnerRule(matchReply, matchSending, TableIngressRules),
		newIPv6OwnerRule(matchOriginal, matchReceiving, TableIngressRules),
		newIPv6OwnerRule(matchReply, matchReceiving, TableEgressRules),
		newIPv6Rule(TableOwners, priorityIPv6, nil),

		{TableIPv6DomainRouter, priorityDefault, nil, []Action{Resubmit{TableIPv6Neighbors}}},
		{TableIPv6DomainNetwork, priorityDefault, nil, []Action{Resubmit{TableIPv6Neighbors}}},
		{TableIPv6DomainNetwork, priorityIPv6, matchIPv6Prefix(RegisterNeighborIPv6, entry.LinkLocalRange), []Action{Resubmit{TableIPv6Neighbors}}},

		newIPv6Rule(TableReplace, priorityIPv6+2, []Match{matchRelated}),
		newIPv6Rule(TableReplace, priorityIPv6+1, []Match{matchExact(RegisterPhase, phaseTracked)}, replaceActions...),
		newIPv6Rule(TableReplace, priorityIPv6+1, []Match{matchOriginal, matchExact(RegisterPhase, phaseReplaced)}, Resubmit{TableGroups}),
		newIPv6Rule(TableReplace, priorityIPv6, nil),

		// Open vSwitch ignores a match on the port without one on the protocol.
		convertToIPv6(newLaterFragmentRule(ProtocolICMPv6)), convertToIPv6(newLaterFragmentRule(ProtocolTCP)), convertToIPv6(newLaterFragmentRule(ProtocolUDP)),
		newIPv6Rule(TableRuleContext, priorityNormal, []Match{matchValid, matchExact(FieldConntrackProtocol, ProtocolSCTP), matchPortZero}, setUnknownPort...),

		newIPv6Rule(TableCommit, priorityNormal, []Match{matchUnmarked}, commitActions...),
		newIPv6Rule(TableCommit, priorityNormal, []Match{matchExact(FieldConntrackMark, markOwnerless)}, commitActions...),
	}, newCommitCopyRules(matchIPv6)),
	wideTemplates: map[shape]wideTemplate{
		shapeIPv6DomainNetwork: func(network, _ uint64, _ Bits, router uint64, _ Bits) Rule {
			return Rule{TableIPv6DomainRouter, priorityNormal, []Match{matchExact(RegisterNetwork, network)}, []Action{SetField{RegisterRouter, router}, Resubmit{TableIPv6DomainNetwork}}}
		},
		shapeIPv6DomainPrefix: func(router, length uint64, ip Bits, network uint64, _ Bits) Rule {
			return Rule{TableIPv6DomainNetwork, priorityNormal + uint16(length), appendWidePrefix([]Match{matchExact(RegisterRouter, router)}, RegisterNeighborIPv6, ip, uint8(length)),
				[]Action{SetField{RegisterNetwork, network}, Resubmit{TableIPv6Neighbors}}}
		},
		// The scope, the operands and the value are those of shapeRule, with the prefix length as that of the remote.
		shapeIPv6Rule: func(scope, operands uint64, remote Bits, value uint64, _ Bits) Rule {
			rule := convertToIPv6(expandRuleShape(scope, operands&^0xff, value))
			if index := slices.Index(rule.Matches, matchExact(FieldConntrackProtocol, ProtocolICMP)); index >= 0 {
				rule.Matches[index] = matchExact(FieldConntrackProtocol, ProtocolICMPv6)
			}
			rule.Matches = appendWidePrefix(rule.Matches, getIPv6RemoteField(rule.Table), remote, uint8(operands))
			return rule
		},
		// The scope, the operands and the value are those of shapeMember.
		shapeIPv6Member: func(scope, operands uint64, ip Bits, value uint64, _ Bits) Rule {
			return convertMemberToIPv6(expandMemberShape(scope, operands, value), ip)
		},
	},
	// Package trace describes these entries, as it does those of IPv4.
	entries: map[entry.Kind]entryDeclaration{
		entry.KindIPv6Rule: {compile: func(record entry.Record) flowList {
			rule := record.IPv6Rule()
			narrow := NewRule(record.Partition.Number(), rule.Rule)
			narrow.Key[1] |= uint64(rule.RemotePrefix.Length)
			return flowList{widenFlow(narrow, shapeIPv6Rule, rule.RemotePrefix.IP)}
		}},
		entry.KindIPv6Member: {compile: func(record entry.Record) flowList {
			member := record.IPv6Member()
			var narrow [1]Flow
			AppendMember(narrow[:0], record.Partition.Number(), record.Partition.Kind() == entry.PartitionDestinations,
				entry.Member{Tenant: member.Tenant, GroupIndex: member.GroupIndex, HasVersion4Flows: true, IsInProvider: member.IsInProvider, IsScoped: member.IsScoped, Network: member.Network})
			if member.IsScoped {
				return flowList{widenFlow(narrow[0], shapeIPv6ProviderMember, member.IP)}
			}
			return flowList{widenFlow(narrow[0], shapeIPv6Member, member.IP)}
		}},
	},
}

// convertMemberToIPv6 takes the flow of a member with the IPv4 address 0.
func convertMemberToIPv6(rule Rule, ip Bits) Rule {
	rule = convertToIPv6(rule)
	remote := getIPv6RemoteField(rule.Table)
	rule.Matches[slices.Index(rule.Matches, matchExact(getRemoteField(rule.Table), 0))] = Match{remote, ip, remote.FullMask()}
	return rule
}

// widenFlow returns a flow of a wide shape with the operands of narrow.
func widenFlow(narrow Flow, kind shape, address entry.IPv6) Flow {
	narrow.Key[2], narrow.Key[3] = address.High, address.Low
	return narrow.withShape(kind)
}

func getIPv6RemoteField(rules Table) Field {
	if rules == TableEgressRules {
		return FieldConntrackDestinationIPv6
	}
	return FieldConntrackSourceIPv6
}

// newIPv6OwnerRule returns the flow for the packets of one direction and side, to which the table rules applies. A remote
// address that is neither assigned nor a single pair in the routing domain is outside, and so no member in a private network.
func newIPv6OwnerRule(direction, side Match, rules Table) Rule {
	local, localOffset, remoteOffset := FieldConntrackSourceIPv6, uint8(ownerWidth), uint8(0)
	if rules == TableIngressRules {
		local, localOffset, remoteOffset = FieldConntrackDestinationIPv6, 0, ownerWidth
	}
	lookUpOwner := func(address Field, offset uint8) []Action {
		return []Action{
			Push{RegisterNetwork}, Move{address, RegisterNeighborIPv6}, SetField{RegisterOwner, 0}, Resubmit{TableIPv6DomainRouter},
			MoveBits{RegisterOwner, RegisterMark, offset, ownerWidth}, Pop{RegisterNetwork},
		}
	}
	return newIPv6Rule(TableOwners, priorityIPv6+1, []Match{direction, side}, slices.Concat(
		[]Action{Push{FieldEthDestination}, SetField{RegisterLookup, lookupOwner}},
		lookUpOwner(local, localOffset),
		[]Action{markOutside, Move{RegisterTenant, registerIPv6Tenant}},
		lookUpOwner(getIPv6RemoteField(rules), remoteOffset),
		[]Action{
			Move{registerIPv6Tenant, RegisterTenant}, SetField{RegisterLookup, lookupNone}, Pop{FieldEthDestination}, clearNeighborIPv6,
			SetField{RegisterGroupIndex, 0}, Resubmit{TableRuleContext}, Resubmit{TableOwnerCheck},
		})...)
}
