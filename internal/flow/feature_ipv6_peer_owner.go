package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

var (
	matchOwnerMAC      = matchMasked(FieldEthSource, ownerMACPrefix, macPrefixMask)
	matchTracked       = matchExact(RegisterPhase, phaseTracked)
	matchUnstoredOwner = matchMasked(FieldConntrackMark, 0, destinationOwnerMask)
	matchRelatedReply  = matchState(StateTracked|StateReply|StateRelated, StateInvalid)

	loadNamedOwner     = MoveBits{FieldEthSource, RegisterMark, 0, ownerWidth}
	compareStoredOwner = append(slices.Clone(keepDestinationOwner), Resubmit{TableOwnerCheck})
	// nameIPv6Owner needs the owner in RegisterMark.
	nameIPv6Owner = []Action{
		SetField{FieldEthSource, ownerMACPrefix}, MoveBits{FieldSourceIPv6, FieldEthSource, ownerWidth, 16}, MoveBits{RegisterMark, FieldEthSource, 0, ownerWidth},
	}
)

// ipv6PeerOwnerFeature is the part of peerOwnerFeature and publicAddressFeature that ends a provider port's connection with the
// owner of another tenant's port. No switch knows that owner in IPv6, so the packet names it to a local receiver too.
var ipv6PeerOwnerFeature = feature{
	option: entry.OptionIPv6PeerOwnersCarried,
	staticRules: []Rule{
		// The conditions are those of IPv4.
		newIPv6Rule(TablePublicPeer, priorityIPv6+2, []Match{
			matchExact(FieldProtocol, ProtocolTCP), matchState(StateTracked|StateEstablished, 0), matchMasked(FieldTCPFlags, tcpFlagACK, tcpFlagACK|tcpFlagSYN),
		}),
		newIPv6Rule(TablePublicPeer, priorityIPv6+1, []Match{matchAliasPrefix(FieldEthDestination)}, nameIPv6Owner...),
		newIPv6Rule(TablePublicPeer, priorityIPv6, []Match{matchNoOwner}),
		newIPv6Rule(TablePublicPeer, priorityIPv6-1, nil, nameIPv6Owner...),
		newIPv6Rule(TablePhysicalSource, priorityIPv6, []Match{matchOwnerMAC}),

		newIPv6Rule(TableCommit, priorityNormal+2, []Match{matchUnrelatedReply, matchReceiving, matchOwnerMAC, matchUnownedDestination, matchUnstoredOwner},
			append([]Action{loadNamedOwner}, commitActions...)...),

		// Each correction gives the destination an owner, so none repeats. These three take the packets for which it would not.
		newIPv6Rule(TableReplace, priorityIPv6+7, []Match{matchRelated, matchUnstoredOwner}),
		newIPv6Rule(TableReplace, priorityIPv6+6, []Match{matchTracked, matchUnstoredOwner}, replaceActions...),
		newIPv6Rule(TableReplace, priorityIPv6+5, []Match{matchMasked(FieldEthSource, ownerMACPrefix, macPrefixMask|destinationOwnerMask)}),
		newIPv6Rule(TableReplace, priorityIPv6+4, []Match{matchUnrelatedReply, matchReceiving, matchOwnerMAC, matchUnownedDestination}, loadNamedOwner, Resubmit{TableOwnerCheck}),
		// Such a reply is established TCP, or from a switch without this feature.
		newIPv6Rule(TableReplace, priorityIPv6+3, []Match{matchUnrelatedReply, matchReceiving, matchTracked, matchAliasPrefix(FieldEthSource), matchUnownedDestination}, compareStoredOwner...),
	},
	successors: map[shape][]shape{shapeIPv6Physical: {shapeIPv6Physical, shapeIPv6KeptRequest, shapeIPv6KeptError}},
	wideTemplates: map[shape]wideTemplate{
		shapeIPv6KeptRequest: func(network, _ uint64, _ Bits, _ uint64, _ Bits) Rule {
			return newIPv6KeptOwnerRule(network, matchOriginal, matchSending)
		},
		shapeIPv6KeptError: func(network, _ uint64, _ Bits, _ uint64, _ Bits) Rule {
			return newIPv6KeptOwnerRule(network, matchRelatedReply, matchReceiving)
		},
		shapeIPv6PublicSender: func(slot, _ uint64, ip Bits, owner uint64, _ Bits) Rule {
			return newIPv6Rule(TableRouterInput, priorityIPv6+1, appendWidePrefix([]Match{matchExact(RegisterSlot, slot)}, FieldSourceIPv6, ip, 128),
				Push{FieldEthDestination}, SetField{RegisterLookup, lookupOwner}, Move{FieldDestinationIPv6, RegisterNeighborIPv6}, SetField{RegisterOwner, 0},
				Resubmit{TableIPv6Neighbors}, clearNeighborIPv6, SetField{RegisterLookup, lookupNone}, Pop{FieldEthDestination},
				SetField{RegisterMark, owner}, Resubmit{TablePublicPeer}, Resubmit{TableIPv6RouterInput})
		},
	},
}

// newIPv6KeptOwnerRule repeats the comparison with the entry's own owner for the destination, for the packets that name none.
func newIPv6KeptOwnerRule(network uint64, conditions ...Match) Rule {
	return newIPv6Rule(TableReplace, priorityIPv6+3, append(conditions, matchTracked, matchUnownedDestination, matchExact(RegisterNetwork, network)), compareStoredOwner...)
}
