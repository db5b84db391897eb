package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Further values of RegisterLookup.
const (
	// lookupLocal is lookupOwner for an address that is most likely in the port's own network.
	lookupLocal = 16
	// lookupTenantOutside replaces lookupTenant once the address is known to be in no prefix of the routing domain.
	lookupTenantOutside = 32 | lookupTenant
)

// matchTenantKnown holds from the lookup of owners until TableDirection, if that lookup has also set RegisterTenant.
var matchTenantKnown = matchMasked(RegisterLookup, lookupTenant, 1<<32-1-32)

// shortPathFeature spares most packets a third of their lookups, and their cached flows a fifth of the time to revalidate. One lookup of
// the remote address finds its owner and its tenant. ICMP errors, and the ports of provider networks and of other tenants'
// networks, still take the flows of feature version 4. See journal/cheaper-pipeline.md.
var shortPathFeature = feature{
	option: entry.OptionShortPath,
	staticRules: slices.Concat(
		newShortPathRules(matchOriginal, matchSending, TableEgressRules),
		newShortPathRules(matchReply, matchSending, TableIngressRules),
		newShortPathRules(matchOriginal, matchReceiving, TableIngressRules),
		newShortPathRules(matchReply, matchReceiving, TableEgressRules),
		[]Rule{
			{TableResolved, priorityGuard + 4, []Match{matchExact(RegisterLookup, lookupLocal)}, nil},
			{TableNeighbors, priorityDefault + 1, []Match{matchExact(RegisterLookup, lookupLocal)},
				[]Action{Push{RegisterNetwork}, SetField{RegisterLookup, lookupOwner}, Resubmit{TableDomainRouter}, Pop{RegisterNetwork}}},
			{TableDomainNetwork, priorityDefault + 1, []Match{matchTenantLookup}, []Action{Resubmit{TableNeighbors}, SetField{RegisterLookup, lookupTenantOutside}}},
			// These packets need TableRuleContext.
			{TableDirection, priorityGuard + 4, []Match{matchIPv4, matchTenantKnown, matchFragment}, repeatTenantLookup},
			{TableDirection, priorityGuard + 5, []Match{matchValid, matchIPv4, matchTenantKnown, matchExact(FieldConntrackProtocol, ProtocolSCTP)}, repeatTenantLookup},
		}),
	successors:      map[shape][]shape{shapeForeignOwnerless: {shapeForeignOwnerless, shapeLongPath}},
	unusedValueBits: map[shape]uint64{shapeLongPath: 1},
	templates: map[shape]template{
		shapeLongPath: func(slot, _, _ uint64) Rule {
			return Rule{TableOwners, priorityNormal + 5, []Match{excludeRelated(matchValid), matchIPv4, matchExact(RegisterSlot, slot)},
				newFloatingOwnerLookup(FieldConntrackSourceIP, FieldConntrackDestinationIP)}
		},
	},
}

var repeatTenantLookup = []Action{SetField{RegisterLookup, lookupNone}, Resubmit{TableDirection}}

func excludeRelated(state Match) Match {
	state.Mask.Low |= StateRelated
	return state
}

// newShortPathRules returns the flows for the packets of one direction and side, to which the table rules applies.
func newShortPathRules(direction, side Match, rules Table) []Rule {
	local, localOffset, remoteOffset := FieldConntrackSourceIP, uint8(ownerWidth), uint8(0)
	if rules == TableIngressRules {
		local, localOffset, remoteOffset = FieldConntrackDestinationIP, 0, ownerWidth
	}
	// The remote address comes last, because TableReplace needs it in RegisterNeighborIP.
	lookup := []Action{
		Push{RegisterNetwork}, Push{FieldEthDestination},
		SetField{RegisterLookup, lookupLocal}, Move{local, RegisterNeighborIP}, SetField{RegisterOwner, 0}, Resubmit{TableNeighbors},
		MoveBits{RegisterOwner, RegisterMark, localOffset, ownerWidth},
		SetField{RegisterLookup, lookupTenant}, Move{getRemoteField(rules), RegisterNeighborIP}, SetField{RegisterOwner, 0}, Resubmit{TableDomainRouter},
		MoveBits{RegisterOwner, RegisterMark, remoteOffset, ownerWidth},
		Pop{FieldEthDestination}, Pop{RegisterNetwork}, SetField{RegisterGroupIndex, 0}, Resubmit{TableOwnerCheck},
	}
	enterRules := []Action{SetField{RegisterLookup, lookupNone}, SetField{registerRuleContext, 0}, Resubmit{rules}}
	outside := Rule{TableDirection, priorityGuard + 3, []Match{direction, matchIPv4, side, matchTenantKnown, matchOutsideMAC}, slices.Concat([]Action{markOutside}, enterRules)}
	if side == matchSending {
		// A connected route outranks every way out of the routing domain.
		outside.Matches, outside.Actions = []Match{direction, matchIPv4, side, matchExact(RegisterLookup, lookupTenantOutside)}, slices.Concat(lookUpExit, enterRules)
	}
	return []Rule{
		{TableOwners, priorityNormal + 4, []Match{excludeRelated(direction), matchIPv4, side}, lookup},
		{TableDirection, priorityGuard + 2, []Match{direction, matchIPv4, side, matchTenantKnown}, enterRules},
		outside,
	}
}
