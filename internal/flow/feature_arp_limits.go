package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// registerARPKind is 0 until TableARPKind has set it. No ARP packet needs a group.
const registerARPKind = RegisterGroup

// Values of registerARPKind. An announcement has equal sender and target IPs.
const (
	arpKindAnnouncement = 1
	arpKindOther        = 2
)

var (
	matchUnknownARPKind = matchExact(registerARPKind, 0)
	matchAnnouncement   = matchExact(registerARPKind, arpKindAnnouncement)
	matchPortARP        = matchExact(RegisterRequest, uint64(RequestPortARP))
	matchAddressAlias   = matchMasked(FieldEthSource, uint64(entry.ComputeAlias("", []entry.IP{0})), 0xffff<<32)
	loadARPKind         = []Action{Move{FieldARPTargetIP, RegisterNeighborIP}, Move{FieldARPSenderIP, RegisterMark}, Resubmit{TableARPKind}}
)

// phaseARPMetered is the RegisterPhase of a port's ARP packet after its first meter.
const phaseARPMetered = 1

// newARPMeter returns a flow that only applies a meter of the port in slot.
//
// The kernel datapath cannot change ARP, so it passes all packets of such a datapath flow to ovs-vswitchd, where a meter covers only the
// next output. A recirculation puts the meter into a datapath flow of its own. The label, which no packet ever gets, forces one for ARP.
func newARPMeter(slot uint64, request Request, meterBase uint32) Rule {
	return Rule{TableAgent, priorityOverride, []Match{matchARP, matchExact(RegisterSlot, slot), matchExact(RegisterRequest, uint64(request))},
		[]Action{Meter{meterBase + uint32(slot)}, PushMPLS{}, PopMPLS{EthTypeARP}}}
}

// arpLimitFeature limits the ARP of a port before the switch answers it. It has a lower limit for the requests to a
// physical network, where every hypervisor gets them, and gives announcements a meter of their own there.
// Only a port with pairs, so none of another tenant, can send one.
var arpLimitFeature = feature{
	isGuard: true,
	staticRules: slices.Concat([]Rule{
		{TablePortSecurity, priorityGuard, []Match{matchARP, matchExact(RegisterPhase, 0)}, slices.Concat(
			[]Action{SetField{RegisterPhase, phaseARPMetered}}, newRequest(requestARPInput), []Action{SetField{RegisterRequest, 0}, Resubmit{TablePortSecurity}})},
		{TableAgent, priorityOverride - 1, []Match{matchExact(RegisterRequest, uint64(requestARPInput))}, nil},

		{TableRemoteSwitch, priorityGuard - 1, []Match{matchARP, matchPortARP},
			append(newRequest(requestBroadcast), Resubmit{TableRemoteSwitch}, SetField{RegisterRequest, uint64(RequestPortARP)})},
		{TableRemoteSwitch, priorityGuard - 1, []Match{matchARP, matchExact(RegisterRequest, 0)}, append(newRequest(requestBroadcast), Resubmit{TableRemoteSwitch})},
		{TableAgent, priorityOverride - 1, []Match{matchExact(RegisterRequest, uint64(requestBroadcast))}, nil},

		{TableProviderInput, priorityGuard, []Match{matchARP, matchUnknownARPKind, matchARPRequest}, slices.Concat(loadARPKind, []Action{Resubmit{TableProviderInput}})},
		// An answer would name the former holder of a virtual IP, and would replace the announcement in the agent's copy.
		{TableProviderInput, priorityGuard, []Match{matchARP, matchAnnouncement, matchARPRequest}, newSharedRequest(RequestProviderARP, meterProviderAnnouncement)},
		newAgentRule(meterProviderAnnouncement),
		// The agent needs no request of a port with an alias, because that port's agent announces its addresses.
		{TableProviderInput, priorityGuard, []Match{matchARP, matchExact(registerARPKind, arpKindOther), matchAddressAlias, matchARPRequest}, []Action{Resubmit{TableNeighbors}}},

		// The switch must not answer a wide pair's announcement with the former holder's MAC.
		{TableConntrack, priorityGuard + 1, []Match{matchARP, matchSending, matchUnknownARPKind, matchPortARP}, slices.Concat(loadARPKind, []Action{Resubmit{TableConntrack}})},
		{TableConntrack, priorityGuard + 1, []Match{matchARP, matchSending, matchAnnouncement, matchPortARP}, nil},

		// A pair for all addresses admits a probe, whose answer the guest would take for an address conflict.
		{TableResolved, priorityNormal + 2, []Match{matchARP, matchExact(RegisterOrigin, originVerified), matchExact(FieldARPSenderIP, 0)}, nil},

		{TableARPKind, priorityDefault, nil, []Action{SetField{registerARPKind, arpKindAnnouncement}}},
	}, newAddressComparison()),
	templates: map[shape]template{
		// A physical network follows a move even while the agent is down.
		shapePortAnnouncement: func(slot, _, _ uint64) Rule {
			const broadcastMAC = 1<<48 - 1
			return Rule{TableConntrack, priorityGuard + 2,
				[]Match{matchARP, matchExact(RegisterSlot, slot), matchSending, matchAnnouncement, matchPortARP, matchExact(FieldEthDestination, broadcastMAC)},
				[]Action{Resubmit{TableRemoteSwitch}}}
		},
		shapePortARPInput:  func(slot, _, _ uint64) Rule { return newARPMeter(slot, requestARPInput, meterBaseARP) },
		shapePortBroadcast: func(slot, _, _ uint64) Rule { return newARPMeter(slot, requestBroadcast, meterBaseBroadcast) },
	},
}

// newAddressComparison returns a flow for each way in which a bit of the two addresses can differ.
func newAddressComparison() (rules []Rule) {
	for index := range FieldARPSenderIP.Width() {
		bit := uint64(1) << index
		for _, value := range []uint64{0, bit} {
			rules = append(rules, Rule{TableARPKind, priorityNormal,
				[]Match{matchMasked(RegisterNeighborIP, value, bit), matchMasked(RegisterMark, value^bit, bit)}, []Action{SetField{registerARPKind, arpKindOther}}})
		}
	}
	return rules
}
