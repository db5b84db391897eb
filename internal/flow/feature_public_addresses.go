package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// onLinkShift is the offset of the bit of RegisterTenant that says that the remote address is in a CIDR of the port's provider network.
const onLinkShift = 31

var (
	// markOnLink copies the low bit of lookupTenant.
	markOnLink = MoveBits{RegisterLookup, RegisterTenant, onLinkShift, 1}

	matchUnreadPeer    = matchMasked(registerPeer, 0, peerRead)
	matchUnownedSource = matchMasked(RegisterMark, 0, destinationOwnerMask<<ownerWidth)
	matchVerified      = matchExact(RegisterOrigin, originVerified)
)

func matchFloatingPrefix(field Field) Match {
	return matchMasked(field, uint64(entry.GetFloatingMAC(0)), macPrefixMask)
}

// matchAliasPrefix covers both prefixes of entry.ComputeAlias, and ownerMACPrefix.
func matchAliasPrefix(field Field) Match { return matchMasked(field, 0x0e48<<32, 0xfffc<<32) }

// publicAddressFeature does without the entries of a provider network's remote floating IPs and foreign ports what earlier
// versions do with them. Their packets name their owners, as in peerOwnerFeature, and a member of a remote group
// counts for an address in the network's CIDRs only if it is in that network. See journal/public-addresses.md.
var publicAddressFeature = feature{
	option: entry.OptionPublicAddressesOmitted,
	staticRules: []Rule{
		{TableLocalSwitch, priorityNormal + 9, []Match{matchIPv4, matchNoLookup, matchUnreadPeer, matchFromProvider, matchMasked(FieldEthSource, ownerMACPrefix, macPrefixMask)},
			[]Action{SetField{registerPeer, peerRead}, Resubmit{TablePeerOwner}, Resubmit{TableLocalSwitch}}},

		// A guest repeats no ARP request while TCP advances, so only these segments keep the sender's MAC in the physical switches.
		{TablePublicPeer, priorityService, []Match{
			matchIPv4, matchExact(FieldProtocol, ProtocolTCP), matchState(StateTracked|StateEstablished, 0), matchMasked(FieldTCPFlags, tcpFlagACK, tcpFlagACK|tcpFlagSYN),
		}, nil},
		{TablePublicPeer, priorityOverride + 1, []Match{matchFloatingPrefix(FieldEthSource)}, []Action{Resubmit{TablePeerOwner}}},
		{TablePublicPeer, priorityOverride, []Match{matchAliasPrefix(FieldEthDestination)}, []Action{Resubmit{TablePeerOwner}}},
		// The destination is a physical machine, unless it is a port of the network's tenant.
		{TablePublicPeer, priorityNormal, []Match{matchNoOwner}, nil},
		{TablePublicPeer, priorityDefault, nil, []Action{Resubmit{TablePeerOwner}}},

		// Such a source names no owner only in established TCP, or before its switch has this feature.
		{TableKeptOwner, priorityOverride, []Match{matchFloatingPrefix(FieldEthSource)}, keepDestinationOwner},
		{TableKeptOwner, priorityOverride, []Match{matchAliasPrefix(FieldEthSource)}, keepDestinationOwner},
		{TableKeptOwner, priorityDefault, nil, keepDestinationOwner},

		{Table: TableOnLink},
	},
	successors: map[shape][]shape{
		shapeForeignOwnerless: {shapeOnLinkOwnerless},
		shapeProviderNeighbor: {shapeProviderNeighbor, shapeKeptOwnerLookup, shapeKeptReplyOwner, shapeKeptRequestSource, shapeKeptReplyDestination},
	},
	templates: map[shape]template{
		shapeOnLinkOwnerless: func(slot, _, hasGateways uint64) Rule {
			rule := foreignPortFeature.templates[shapeForeignOwnerless](slot, 0, hasGateways)
			return Rule{rule.Table, rule.Priority + 1, rule.Matches, append(rule.Actions, Resubmit{TableOnLink})}
		},
		// It leaves an address behind a gateway port, for which TableGatewayPort has not applied markOutside.
		shapeOnLinkPeer: func(network, prefix, _ uint64) Rule {
			matches := []Match{matchMasked(RegisterTenant, lookupTenant<<outsideTenantShift, outsideTenantMask), matchExact(RegisterNetwork, network)}
			return Rule{TableOnLink, priorityNormal, appendPackedPrefix(matches, RegisterNeighborIP, prefix), []Action{markOnLink}}
		},
		shapeLocalPeer: func(network, ip, _ uint64) Rule {
			return Rule{TableOnLink, priorityOverride, matchAddress(network, ip), []Action{markOnLink}}
		},
		// The operands have the network above the table and the IP. Network 0 stands for an address outside the CIDRs.
		shapeProviderMember: func(value, operands, group uint64) Rule {
			network, member := operands>>40, entry.Entry{Key: operands & (1<<32 - 1), Value: value}.Member()
			rule := expandMember(Table(operands>>32), uint32(group), member)
			tenant := &rule.Matches[slices.IndexFunc(rule.Matches, func(match Match) bool { return match.Field == RegisterTenant })]
			*tenant = matchMasked(RegisterTenant, min(network, 1)<<onLinkShift|uint64(member.Tenant), 1<<onLinkShift|getTenantMask(member))
			if network != 0 {
				rule.Matches = append(rule.Matches, matchExact(RegisterNetwork, network))
			}
			return rule
		},

		// TableNeighbors has no owner for the address, because TableFloatingOwner spares a connection that has none for it.
		shapeLocalOwner: func(network, ip, owner uint64) Rule {
			return Rule{TableFloatingOwner, priorityNormal + 1, matchAddress(network, ip), []Action{SetField{RegisterOwner, owner}, SetField{RegisterDelivering, claimAssigned}}}
		},
		shapeLocalSourceOwner: func(network, ip, owner uint64) Rule {
			return Rule{TableSourceAddress, priorityNormal + 1, matchAddress(network, ip), []Action{SetField{RegisterOwner, owner}}}
		},
		shapeLocalSender: func(network, ip, _ uint64) Rule {
			return newPublicSenderRule(priorityNormal+7, network, matchExact(FieldSourceIP, ip))
		},
		shapeFloatingSender: func(network, prefix, _ uint64) Rule {
			return newPublicSenderRule(priorityNormal+8, network, appendPackedPrefix([]Match{matchFloatingPrefix(FieldEthSource)}, FieldDestinationIP, prefix)...)
		},

		shapeKeptOwnerLookup: func(network, _, _ uint64) Rule {
			return Rule{TableDomainRouter, priorityNormal + 1, []Match{matchDomainLookup, matchExact(registerPeer, peerKeeping), matchExact(RegisterNetwork, network)},
				[]Action{Resubmit{TableKeptOwner}}}
		},
		shapeKeptReplyOwner: func(network, _, _ uint64) Rule {
			rule := newKeptOwnerRule(peerReceiverCorrected, matchUnrelatedReply, matchReceiving, matchExact(RegisterNetwork, network))
			rule.Priority--
			return rule
		},
		// No gateway has replaced the source MAC, so a physical machine has taken the address.
		shapeUnnamedReply: func(network, prefix, _ uint64) Rule {
			matches := []Match{matchIPv4, matchUnrelatedReply, matchReceiving, matchExact(RegisterNetwork, network)}
			return Rule{TableKeptOwner, priorityNormal, appendPackedPrefix(appendPackedPrefix(matches, FieldSourceIP, prefix), FieldDestinationIP, prefix), nil}
		},
		shapeKeptRequestSource: func(network, _, _ uint64) Rule {
			return newKeptSourceRule(network, peerReceiverCorrected, matchOriginal, matchReceiving)
		},
		shapeKeptReplyDestination: func(network, _, _ uint64) Rule {
			return newKeptSourceRule(network, peerSenderCorrected, matchReply, matchSending)
		},

		// Not every switch knows whether a floating IP has displaced the pair, so the physical network answers.
		shapeProviderVirtualARP: func(network, ip, _ uint64) Rule {
			rule := providerFeature.templates[shapeProviderARP](network, 0, version4FlowsBit)
			return Rule{rule.Table, priorityVirtualAddress, append(rule.Matches, matchExact(RegisterNeighborIP, ip), matchNoLookup, matchExact(RegisterDelivering, 0)), rule.Actions}
		},
		shapeProviderVirtualAddress: func(network, ip, _ uint64) Rule {
			return Rule{TableNeighbors, priorityVirtualAddress - 1, append(matchAddress(network, ip), matchNoLookup), []Action{Resubmit{TableLearned}}}
		},
	},
}

var keepDestinationOwner = []Action{MoveBits{FieldConntrackMark, RegisterMark, 0, ownerWidth}}

func matchAddress(network, ip uint64) []Match {
	return []Match{matchExact(RegisterNeighborIP, ip), matchExact(RegisterNetwork, network)}
}

// newPublicSenderRule looks up the owner of the destination, and lets TablePublicPeer decide whether the packet names that of its source.
func newPublicSenderRule(priority uint16, network uint64, conditions ...Match) Rule {
	return Rule{TableLocalSwitch, priority, append(conditions, matchIPv4, matchNoLookup, matchUnreadPeer, matchVerified, matchExact(RegisterNetwork, network)), []Action{
		SetField{registerPeer, peerRead}, Push{FieldEthDestination}, Push{RegisterNeighborIP}, SetField{RegisterLookup, lookupOwner},
		Move{FieldDestinationIP, RegisterNeighborIP}, SetField{RegisterOwner, 0}, Resubmit{TableNeighbors},
		SetField{RegisterLookup, lookupNone}, Pop{RegisterNeighborIP}, Pop{FieldEthDestination}, Resubmit{TablePublicPeer}, Resubmit{TableLocalSwitch},
	}}
}

// newKeptSourceRule repeats the comparison with the entry's own owner for the peer that has opened the connection.
// The lookup of owners has left that of the destination in RegisterOwner.
func newKeptSourceRule(network, correctedFlag uint64, conditions ...Match) Rule {
	return Rule{TableReplace, priorityService - 3,
		append(conditions, matchUnownedSource, matchExact(RegisterPhase, phaseTracked), matchMasked(registerPeer, 0, correctedFlag), matchExact(RegisterNetwork, network)),
		[]Action{Move{FieldConntrackMark, RegisterMark}, MoveBits{RegisterOwner, RegisterMark, 0, ownerWidth}, SetField{registerPeer, correctedFlag}, Resubmit{TableOwnerCheck}}}
}

func appendLocalAddress(flows []Flow, address entry.LocalAddress) []Flow {
	network, ip, owner := uint64(address.Network), uint64(address.IP), uint64(address.Owner)
	flows = append(appendResolution(flows, address.Network, entry.Neighbor{IP: address.IP, MAC: address.MAC, Role: entry.RoleBound}),
		newFlow(shapeLocalOwner, network, ip, owner), newFlow(shapeLocalSourceOwner, network, ip, owner), newFlow(shapeLocalPeer, network, ip, 0))
	if address.MAC == entry.GetFloatingMAC(address.IP) {
		return flows // It is a gateway's, which has shapeFloatingSender.
	}
	return append(flows, newFlow(shapeLocalSender, network, ip, 0))
}

// compileLink returns the flows of an entry.GuestRoute with IsLink.
func compileLink(network, prefix uint64) flowList {
	return flowList{
		newFlow(shapeProviderRoute, network, prefix|1<<63, 0), newFlow(shapeOnLinkPeer, network, prefix, 0),
		newFlow(shapeFloatingSender, network, prefix, 0), newFlow(shapeUnnamedReply, network, prefix, 0),
	}
}
