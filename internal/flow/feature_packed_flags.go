package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// packedFlagsFeature connects the packed flags to the registers that the learned flows use for them.
var packedFlagsFeature = feature{
	option: entry.OptionPackedFlags,
	staticRules: []Rule{
		newLearnedDeliveryRule(matchIPv4), newLearnedDeliveryRule(matchARP),
		// The learned flow of an advertisement clears learnedDestination for each peer, whose migration needs its own copies.
		{TableLocalSwitch, priorityGuard + 2, []Match{matchIPv4, matchExact(learnedDestination, 0), matchExact(RegisterNeighborIP, uint64(VRRPGroup))},
			[]Action{SetField{learnedDestination, 1}, SetField{RegisterDestination, 0}, Resubmit{TableLocalSwitch}}},
	},
}

func newLearnedDeliveryRule(ethType Match) Rule {
	return Rule{TableLearned, priorityService, []Match{ethType, matchExact(RegisterDelivering, 1), matchExact(learnedDelivering, 0)},
		[]Action{SetField{learnedDelivering, 1}, Resubmit{TableLearned}, SetField{learnedDelivering, 0}}}
}
