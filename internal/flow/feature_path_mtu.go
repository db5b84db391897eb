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
	},
}
