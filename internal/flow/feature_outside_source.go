package flow

import "slices"

// OutsideMAC is the source MAC of a packet between a floating IP's translation and its output. Unlike
// a register, it also reaches the target of a migration. No port can have it, because it is a multicast address.
const OutsideMAC = 0xfffc << 32

// outsideTenantShift is the offset of the bits of RegisterTenant that no tenant has, and that only the members in provider networks ignore.
const outsideTenantShift = 24

// markOutside sets some of those bits if RegisterLookup is not 0.
var markOutside = MoveBits{RegisterLookup, RegisterTenant, outsideTenantShift, 8}

// deliveringFromOutside is the value of RegisterDelivering while the router's MAC replaces OutsideMAC.
const deliveringFromOutside = 4

var matchOutsideMAC = matchExact(FieldEthSource, OutsideMAC)

// outsideSourceFeature keeps the source of a packet to a floating IP from passing for a member of a remote group that is in a private network.
var outsideSourceFeature = feature{
	isGuard: true,
	staticRules: []Rule{
		{TableInbound, priorityNormal + 1, []Match{matchIPv4, matchNoOwner},
			[]Action{SetField{FieldEthSource, OutsideMAC}, Move{FieldDestinationIP, RegisterNeighborIP}, Resubmit{TableNeighbors}}},
		// Without a router, TableResolved drops the packet before the port's rules.
		{TableInbound, priorityNormal + 2, []Match{matchIPv4, matchExact(RegisterRouter, 0), matchNoOwner}, []Action{Move{FieldDestinationIP, RegisterNeighborIP}, Resubmit{TableNeighbors}}},
		{TableResolved, priorityNormal + 2, []Match{matchIPv4, matchOutsideMAC}, []Action{SetField{RegisterRouted, 1}, Resubmit{TableLocalSwitch}}},
		newOutsideTenantLookup(matchOriginal, TableIngressRules),
		newOutsideTenantLookup(matchReply, TableEgressRules),
		{TableOutput, priorityGuard + 3, []Match{matchIPv4, matchOutsideMAC},
			[]Action{SetField{FieldEthSource, 0}, SetField{RegisterDelivering, deliveringFromOutside}, Resubmit{TableResolved}}},
		{TableLocalSwitch, priorityGuard + 1, []Match{matchExact(RegisterDelivering, deliveringFromOutside)}, []Action{SetField{RegisterDelivering, 0}, Resubmit{TableOutput}}},
	},
}

func newOutsideTenantLookup(direction Match, rules Table) Rule {
	lookup := newTenantLookup(direction, matchReceiving, rules)
	actions := slices.Insert(lookup.Actions, slices.Index(lookup.Actions, Action(SetField{RegisterLookup, lookupNone})), Action(markOutside))
	return Rule{lookup.Table, lookup.Priority + 1, append(lookup.Matches, matchOutsideMAC), actions}
}
