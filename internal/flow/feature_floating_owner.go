package flow

import "slices"

// registerMarkHalf says which half of ct_mark a lookup in TableFloatingOwner is for, or is 0.
const registerMarkHalf = RegisterGroupIndex

// Values of registerMarkHalf.
const (
	halfDestination = 1
	halfSource      = 2
)

// floatingOwnerFeature gives a floating IP the owner of its port, for the ports of its provider network.
// It also keeps that address from passing for a member in a private network.
var floatingOwnerFeature = feature{
	isGuard: true,
	staticRules: slices.Concat([]Rule{
		{TableOwners, priorityNormal + 2, []Match{matchValid, matchIPv4}, newFloatingOwnerLookup(FieldConntrackSourceIP, FieldConntrackDestinationIP)},
		{TableOwners, priorityNormal + 3, []Match{matchState(StateTracked|StateRelated, StateInvalid|StateReply), matchIPv4},
			newFloatingOwnerLookup(FieldSourceIP, FieldDestinationIP)},
		{Table: TableFloatingOwner},
	}, newOwnerlessRules(halfDestination, 1<<ownerWidth-1), newOwnerlessRules(halfSource, (1<<ownerWidth-1)<<ownerWidth)),
	templates: map[shape]template{
		shapeFloatingOwner: func(network, ip, owner uint64) Rule {
			return Rule{TableFloatingOwner, priorityNormal, []Match{matchExact(RegisterNeighborIP, ip), matchExact(RegisterNetwork, network)},
				[]Action{SetField{RegisterOwner, owner}, SetField{RegisterDelivering, claimAssigned}, markOutside}}
		},
	},
}

// newFloatingOwnerLookup is newOwnerLookup with a second lookup for each address.
func newFloatingOwnerLookup(source, destination Field) []Action {
	actions, half := []Action{}, uint64(halfSource)
	for _, action := range newOwnerLookup(source, destination) {
		actions = append(actions, action)
		if action == (Resubmit{TableDomainRouter}) {
			actions = append(actions, SetField{registerMarkHalf, half}, Push{RegisterDelivering}, Resubmit{TableFloatingOwner}, Pop{RegisterDelivering})
			half = halfDestination
		}
	}
	return actions
}

// newOwnerlessRules keeps a connection from before feature version 4, whose mark has no owner for the floating IP.
func newOwnerlessRules(half, mask uint64) []Rule {
	matchHalf := matchExact(registerMarkHalf, half)
	return []Rule{
		{TableFloatingOwner, priorityOverride, []Match{matchMasked(FieldConntrackMark, 0, mask), matchHalf}, nil},
		{TableFloatingOwner, priorityOverride + 1, []Match{matchUnmarked, matchHalf}, []Action{SetField{registerMarkHalf, 0}, Resubmit{TableFloatingOwner}}},
	}
}
