package flow

// pathMTUFeature admits a "fragmentation needed" error toward the side that has accepted a connection, as long as the
// port's zone has that connection. Its sender can be any router, so its source names no owner, and on the
// kernel datapath Open vSwitch omits the connection's tuple, so no rule with a protocol or a remote would match.
var pathMTUFeature = feature{
	isGuard: true,
	staticRules: []Rule{
		{TableOwners, priorityGuard, []Match{
			matchState(StateTracked|StateRelated, StateInvalid|StateReply), matchIPv4, matchICMP, matchExact(FieldFragment, 0),
			matchExact(FieldICMPType, ICMPUnreachable), matchExact(FieldICMPCode, ICMPFragmentationNeeded),
		}, []Action{Resubmit{TableAdmitted}}},

		// The other errors of routers skip only the comparison of owners. Those of the opener itself skip nothing.
		newAcceptorErrorRule(priorityGuard-2, skipOwners, ICMPTimeExceeded),
		newAcceptorErrorRule(priorityGuard-2, skipOwners, ICMPParameterProblem),
		newAcceptorErrorRule(priorityGuard-2, skipOwners, ICMPUnreachable),
		newAcceptorErrorRule(priorityGuard-1, newFloatingOwnerLookup(FieldSourceIP, FieldDestinationIP), ICMPUnreachable, matchExact(FieldICMPCode, icmpProtocolUnreachable)),
		newAcceptorErrorRule(priorityGuard-1, newFloatingOwnerLookup(FieldSourceIP, FieldDestinationIP), ICMPUnreachable, matchExact(FieldICMPCode, icmpPortUnreachable)),
	},
}

// The codes of ICMPUnreachable that only a packet's destination sends.
const (
	icmpProtocolUnreachable = 2
	icmpPortUnreachable     = 3
)

// skipOwners leaves RegisterNeighborIP as a lookup of owners would, because Open vSwitch skips the move in TableDirection for such an error.
var skipOwners = []Action{Move{FieldDestinationIP, RegisterNeighborIP}, SetField{RegisterGroupIndex, 0}, Resubmit{TableGroups}}

func newAcceptorErrorRule(priority uint16, actions []Action, icmpType uint64, codes ...Match) Rule {
	return Rule{TableOwners, priority, append([]Match{
		matchState(StateTracked|StateRelated, StateInvalid|StateReply), matchIPv4, matchICMP, matchExact(FieldFragment, 0), matchExact(FieldICMPType, icmpType),
	}, codes...), actions}
}
