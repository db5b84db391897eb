package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// TableIPv6ClaimMAC makes the link-layer option of a port's neighbor message the port's MAC, or drops the message.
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

// Values of registerIPv6Kind in TableIPv6ClaimMAC.
const (
	// optionCorrect is the result of TableIPv6OwnClaim for the port's MAC.
	optionCorrect = kindUnknown + iota
	optionUnread
	optionWrong
	optionRewritten
	optionUnchangeable
)

func newUnparsedRules(icmpType uint64, claimed, option Field) []Rule {
	newStateRule := func(state uint64, actions ...Action) Rule {
		return newIPv6Rule(TableIPv6ClaimMAC, priorityNormal, matchDiscovery(icmpType, matchExact(registerIPv6Kind, state)), actions...)
	}
	compareOption := func(mismatchState uint64) []Action {
		return []Action{
			Push{FieldEthDestination}, Move{option, FieldEthDestination}, SetField{registerIPv6Kind, mismatchState}, Resubmit{TableIPv6OwnClaim}, Pop{FieldEthDestination}, Resubmit{TableIPv6ClaimMAC},
		}
	}
	return []Rule{
		// Open vSwitch reports the target :: and no option for a message that repeats an option.
		newIPv6Rule(TableIPv6Sender, priorityService+1, matchIPv6Prefix(FieldNeighborTarget, entry.IPv6{}.AsPrefix(), matchDiscovery(icmpType)...)),
		newIPv6Rule(TableIPv6Claim, priorityNormal+1, matchDiscovery(icmpType), SetField{registerIPv6Kind, optionUnread}, Resubmit{TableIPv6ClaimMAC}),
		newStateRule(optionUnread, compareOption(optionWrong)...),
		// It sets only the first link-layer option of either type, so a recirculation parses the result. The kernel's flow for a pass that
		// ends in PopMPLS matches neither the target nor the option. That is safe only because a changed option takes the slow path.
		newStateRule(optionWrong, Move{FieldEthSource, option}, SetField{registerIPv6Kind, optionRewritten}, PushMPLS{}, PopMPLS{EthTypeIPv6}, Resubmit{TableIPv6ClaimMAC}),
		newStateRule(optionRewritten, compareOption(optionUnchangeable)...),
		newStateRule(optionCorrect, newClaimLookup(claimed)...),
	}
}
