package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// registerRuleContext is set before the rules of a port's first group. It is 0 or contextUnknownPort.
const registerRuleContext = RegisterOwner

// contextUnknownPort says that FieldConntrackDestinationPort is 0 only because the datapath has not reported it.
const contextUnknownPort = 1

// ruleContextFeature keeps a port range from 0, or ICMP type 0, from admitting the packets of all other ports.
// The userspace datapath reports no port for SCTP, nor before Open vSwitch 3.3 for a later fragment.
var ruleContextFeature = feature{
	isGuard: true,
	staticRules: []Rule{
		newLaterFragmentRule(ProtocolICMP), newLaterFragmentRule(ProtocolTCP), newLaterFragmentRule(ProtocolUDP),
		{TableRuleContext, priorityNormal, []Match{matchValid, matchExact(FieldConntrackProtocol, ProtocolSCTP), matchPortZero, matchIPv4}, setUnknownPort},
		{TableRuleContext, priorityDefault, nil, []Action{SetField{registerRuleContext, 0}}},
	},
}

var (
	matchPortZero  = matchExact(FieldConntrackDestinationPort, 0)
	setUnknownPort = []Action{SetField{registerRuleContext, contextUnknownPort}}
)

func newLaterFragmentRule(protocol uint64) Rule {
	return Rule{TableRuleContext, priorityNormal,
		[]Match{matchValid, matchExact(FieldConntrackProtocol, protocol), matchPortZero, matchIPv4, matchExact(FieldFragment, IsFragment|IsLaterFragment)}, setUnknownPort}
}

// splitGroupIndex returns the offset of a clause's priority, and bits of registerRuleContext that are always 0.
//
// Open vSwitch keeps the flows of one match in a list, so the time to write them is quadratic. A match on those bits gives
// each block of groups its own lists. The blocks share their priorities, because a lookup visits every list once per priority.
func splitGroupIndex(index uint16, hasVersion4Flows bool) (priorityOffset uint16, blockMask uint64) {
	if !hasVersion4Flows {
		return index, 0
	}
	return index % entry.GroupBlockSize, uint64(index/entry.GroupBlockSize) << 1
}

// appendRuleContext appends a match that requires the bits of mask to be 0 in registerRuleContext, unless mask is 0.
func appendRuleContext(matches []Match, mask uint64) []Match {
	if mask == 0 {
		return matches
	}
	return append(matches, matchMasked(registerRuleContext, 0, mask))
}
