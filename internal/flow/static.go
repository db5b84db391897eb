package flow

import "slices"

var (
	matchIPv4      = matchExact(FieldEthType, EthTypeIPv4)
	matchARP       = matchExact(FieldEthType, EthTypeARP)
	matchSending   = matchExact(RegisterReceiving, 0)
	matchReceiving = matchExact(RegisterReceiving, 1)
	matchRouted    = matchExact(RegisterRouted, 1)
	// matchValid is also Open vSwitch's prerequisite for matching the original tuple.
	matchValid    = matchState(StateTracked, StateInvalid)
	matchOriginal = matchState(StateTracked, StateInvalid|StateReply)
	matchReply    = matchState(StateTracked|StateReply, StateInvalid)
	matchNew      = matchState(StateTracked|StateNew, 0)
)

// makeARPReply needs the answer in the destination MAC, where TableNeighbors leaves it.
var makeARPReply = []Action{
	Move{FieldEthDestination, FieldEthSource},
	Move{FieldARPSenderMAC, FieldEthDestination},
	Move{FieldARPSenderMAC, FieldARPTargetMAC},
	Move{FieldEthSource, FieldARPSenderMAC},
	Move{FieldARPSenderIP, FieldARPTargetIP},
	Move{RegisterNeighborIP, FieldARPSenderIP},
	SetField{FieldARPOperation, ARPReply},
}

// staticRules are the flows that depend on no entry. Every table has a default
// flow, so that the bridge's table-miss configuration is irrelevant.
var staticRules = []Rule{
	// A tunnel packet was routed by its sender, and skips to local switching.
	{TableClassify, priorityNormal, []Match{matchIPv4, matchExact(FieldInPort, PortTunnel)},
		[]Action{Move{FieldTunnelID, RegisterNetwork}, Resubmit{TableLocalSwitch}}},
	{Table: TableClassify},

	// A match on ip or arp ignores a VLAN tag.
	{TablePortSecurity, priorityOverride, []Match{matchMasked(FieldVLAN, VLANPresent, VLANPresent)}, nil},
	{Table: TablePortSecurity},

	{Table: TablePortContext},

	{TableConntrack, priorityNormal, []Match{matchARP},
		[]Action{Move{FieldARPTargetIP, RegisterNeighborIP}, Resubmit{TableNeighbors}}},
	{TableConntrack, priorityNormal, []Match{matchIPv4},
		[]Action{SetField{RegisterGroupIndex, 0}, Track{RegisterSlot, TableGroups}}},
	{Table: TableConntrack},

	{Table: TableGroups},

	// The rules that apply are those for the direction in which the connection was opened.
	{TableDirection, priorityNormal, []Match{matchOriginal, matchSending}, []Action{Resubmit{TableEgressRules}}},
	{TableDirection, priorityNormal, []Match{matchReply, matchSending}, []Action{Resubmit{TableIngressRules}}},
	{TableDirection, priorityNormal, []Match{matchOriginal, matchReceiving}, []Action{Resubmit{TableIngressRules}}},
	{TableDirection, priorityNormal, []Match{matchReply, matchReceiving}, []Action{Resubmit{TableEgressRules}}},
	{Table: TableDirection},

	{TableEgressRules, priorityDefault, nil, []Action{Resubmit{TableGroups}}},
	{TableIngressRules, priorityDefault, nil, []Action{Resubmit{TableGroups}}},

	{TableCommit, priorityOverride, []Match{matchNew, matchIPv4, matchSending},
		[]Action{Commit{RegisterSlot}, Resubmit{TableRouterInput}}},
	{TableCommit, priorityOverride, []Match{matchNew, matchIPv4, matchReceiving},
		[]Action{Commit{RegisterSlot}, Resubmit{TableOutput}}},
	{TableCommit, priorityNormal, []Match{matchSending}, []Action{Resubmit{TableRouterInput}}},
	{TableCommit, priorityNormal, []Match{matchReceiving}, []Action{Resubmit{TableOutput}}},
	{Table: TableCommit},

	{TableRouterInput, priorityDefault, nil, []Action{Resubmit{TableLocalSwitch}}},

	// dec_ttl would send an expired packet to the OpenFlow controller.
	{TableRoutes, priorityOverride, []Match{matchIPv4, matchExact(FieldTTL, 0)}, nil},
	{TableRoutes, priorityOverride, []Match{matchIPv4, matchExact(FieldTTL, 1)}, nil},
	// A default route must not forward multicast or broadcast.
	{TableRoutes, priorityOverride, appendPrefix([]Match{matchIPv4}, FieldDestinationIP, 224<<24, 4), nil},
	{TableRoutes, priorityOverride, []Match{matchIPv4, matchExact(FieldDestinationIP, 1<<32-1)}, nil},
	{Table: TableRoutes},

	{Table: TableNeighbors},

	{TableResolved, priorityNormal, []Match{matchARP}, slices.Concat(makeARPReply, []Action{Output{PortIngress}})},
	{Table: TableResolved},

	{TableLocalSwitch, priorityDefault + 1, []Match{matchExact(FieldInPort, PortTunnel)}, nil},
	{TableLocalSwitch, priorityDefault, nil, []Action{Resubmit{TableRemoteSwitch}}},

	{Table: TableRemoteSwitch},

	{Table: TableOutput},
}

// replacedStatic has the static flows that those of AppendHost replace: the ones
// that admit IPv4 from the tunnel, pass it to conntrack and commit it.
var replacedStatic = slices.DeleteFunc(AppendStatic(nil), func(f Flow) bool {
	rule := staticRules[f.Key[1]]
	isReplacedTable := rule.Table == TableClassify || rule.Table == TableConntrack || rule.Table == TableCommit
	return !isReplacedTable || len(rule.Matches) == 0 || rule.Matches[0] == matchARP
})

// AppendReplacedStatic appends those flows of AppendStatic that a table has only if its view has no entry.Host.
func AppendReplacedStatic(flows []Flow) []Flow { return append(flows, replacedStatic...) }

// AppendCommonStatic appends the other flows of AppendStatic, which every table contains.
func AppendCommonStatic(flows []Flow) []Flow {
	start := len(flows)
	flows = AppendStatic(flows)
	return flows[:start+len(slices.DeleteFunc(flows[start:], func(f Flow) bool { return slices.Contains(replacedStatic, f) }))]
}

// AppendStatic appends the table of an empty view.
func AppendStatic(flows []Flow) []Flow {
	for index := range staticRules {
		flows = append(flows, newFlow(shapeStatic, 0, uint64(index), 0))
	}
	return flows
}

// IsStatic reports whether the flow has no operands from any entry.
func (f Flow) IsStatic() bool {
	kind := f.Key.getShape()
	return kind == shapeStatic || kind == shapeIsolation || kind == shapeFeatureStatic || kind == shapeOptionStatic
}
