package flow

// Values of RegisterDelivering while the sender of an ARP packet is looked up. No learned flow matches them.
const (
	claimUnassigned = 2
	claimAssigned   = 3
)

var matchClaimLookup = matchExact(RegisterDelivering, claimUnassigned)

// pairClaimFeature keeps a pair from announcing another port's IP or a floating IP to a physical network, whose machines would believe it.
var pairClaimFeature = feature{
	isGuard: true,
	staticRules: []Rule{
		{TableRemoteSwitch, priorityGuard, []Match{matchARP, matchPortARP, matchExact(RegisterDelivering, 0)}, []Action{
			Push{FieldEthDestination}, Push{RegisterNeighborIP}, SetField{RegisterDelivering, claimUnassigned}, Move{FieldARPSenderIP, RegisterNeighborIP},
			Resubmit{TableNeighbors}, Resubmit{TableFloatingOwner}, Pop{RegisterNeighborIP}, Pop{FieldEthDestination}, Resubmit{TableRemoteSwitch}, SetField{RegisterDelivering, 0},
		}},
		// Only a neighbor, and the single virtual IP that outranks an unbound port's, are above this flow.
		{TableNeighbors, priorityProvider + 1, []Match{matchClaimLookup}, nil},
		{TableLearned, priorityGuard, []Match{matchClaimLookup}, nil},
		{TableResolved, priorityGuard, []Match{matchClaimLookup}, []Action{SetField{RegisterDelivering, claimAssigned}}},
		{TableRemoteSwitch, priorityGuard, []Match{matchARP, matchExact(RegisterDelivering, claimAssigned)}, nil},
	},
	templates: map[shape]template{
		// The guest uses its port's own IP from another MAC.
		shapeOwnClaim: func(slot, mac, _ uint64) Rule {
			return Rule{TableResolved, priorityGuard + 1, []Match{matchExact(RegisterSlot, slot), matchClaimLookup, matchExact(FieldEthDestination, mac)}, nil}
		},
	},
}
