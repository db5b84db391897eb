package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// TableIPv6ClaimMAC reads the link-layer option of a port's neighbor message again, after TableIPv6Claim has set it.
const TableIPv6ClaimMAC Table = 94

// unparsedFeature drops a port's ARP and neighbor messages that Open vSwitch reads otherwise than their receivers do.
var unparsedFeature = feature{
	option: entry.OptionUnparsedDropped,
	staticRules: slices.Concat(
		// Open vSwitch reports only zeros for a hardware type other than Ethernet, which a pair for all addresses would admit.
		[]Rule{{TablePortSecurity, priorityService, []Match{matchARP, matchExact(FieldARPOperation, 0)}, nil}},
		newUnparsedRules(ICMPv6NeighborSolicitation, FieldSourceIPv6, FieldNeighborSourceMAC),
		newUnparsedRules(ICMPv6NeighborAdvertisement, FieldNeighborTarget, FieldNeighborTargetMAC),
		[]Rule{{Table: TableIPv6ClaimMAC}}),
}

func newUnparsedRules(icmpType uint64, claimed, option Field) []Rule {
	return []Rule{
		// It reports the target :: and no option for a message that repeats an option.
		newIPv6Rule(TableIPv6Sender, priorityService+1, matchIPv6Prefix(FieldNeighborTarget, entry.IPv6{}.AsPrefix(), matchDiscovery(icmpType)...)),
		// It sets only the first link-layer option of either type. The recirculation parses the result, and TableIPv6OwnClaim compares it with the port's MAC.
		newIPv6Rule(TableIPv6Claim, priorityNormal+1, matchDiscovery(icmpType),
			Move{FieldEthSource, option}, SetField{registerIPv6Kind, kindPort}, PushMPLS{}, PopMPLS{EthTypeIPv6}, Resubmit{TableIPv6ClaimMAC}),
		newIPv6Rule(TableIPv6ClaimMAC, priorityNormal, matchDiscovery(icmpType, matchExact(registerIPv6Kind, kindPort)),
			Push{FieldEthDestination}, Move{option, FieldEthDestination}, SetField{registerIPv6Kind, kindPhysical}, Resubmit{TableIPv6OwnClaim}, Pop{FieldEthDestination}, Resubmit{TableIPv6ClaimMAC}),
		newIPv6Rule(TableIPv6ClaimMAC, priorityNormal, matchDiscovery(icmpType, matchExact(registerIPv6Kind, kindUnknown)), newClaimLookup(claimed)...),
	}
}
