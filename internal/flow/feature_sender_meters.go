package flow

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// registerSenderMetered is 1 once TablePortSecurity has applied the meters of senderMeterFeature.
const registerSenderMetered = fieldSenderMetered

var matchGatewayHostMAC = matchMasked(FieldEthDestination, uint64(GetGatewayHostMAC(0)), macPrefixMask)

// meterDiscovery ends in a recirculation for the reason that newARPMeter states: the kernel datapath cannot change a neighbor message either.
// The lower limit is first, so that the messages that it drops take no token from the port's ARP.
var meterDiscovery = slices.Concat(newRequest(requestPhysical), newRequest(requestDiscoveryInput), []Action{PushMPLS{}, PopMPLS{EthTypeIPv6}})

// senderMeterFeature is arpLimitFeature for the other packets that reach the agents of a physical network. It also
// separates the meters of a gateway, whose other packets only the holder can recognize. See journal/sender-meters.md.
var senderMeterFeature = feature{
	option: entry.OptionSendersMetered,
	staticRules: []Rule{
		newSenderMeterRule(meterDiscovery, matchDiscovery(ICMPv6NeighborSolicitation, matchIPv6)...),
		// Any other advertisement reaches no agent. With a meter, the solicitations of others could make a guest exhaust its own.
		newSenderMeterRule(meterDiscovery, matchDiscovery(ICMPv6NeighborAdvertisement, matchIPv6, matchMulticastMAC)...),
		newSenderMeterRule(meterDiscovery, matchDiscovery(ICMPv6NeighborAdvertisement, matchIPv6, matchGatewayHostMAC)...),
		newSenderMeterRule(newRequest(requestPhysical), matchExact(FieldEthType, EthTypeRARP)),
		newFloatingErrorMeterRule(ICMPUnreachable), newFloatingErrorMeterRule(ICMPTimeExceeded), newFloatingErrorMeterRule(ICMPParameterProblem),
		{TableAgent, priorityOverride - 1, []Match{matchExact(RegisterRequest, uint64(requestDiscoveryInput))}, nil},
		{TableAgent, priorityOverride - 1, []Match{matchExact(RegisterRequest, uint64(requestPhysical))}, nil},

		// An agent needs a unicast advertisement only as the answer to its own solicitation.
		newIPv6Rule(TableProviderInput, priorityIPv6+6, matchDiscovery(ICMPv6NeighborAdvertisement, matchGatewayHostMAC), newSharedRequest(RequestIPv6ProviderMessage, meterProviderARPReply)...),
		newIPv6Rule(TableProviderInput, priorityIPv6+5, matchDiscovery(ICMPv6NeighborAdvertisement, matchUnicastMAC), Resubmit{TableLocalSwitch}),

		// No number of other tenants' ports keeps a physical router from resolving a gateway.
		{TableAgent, priorityOverride + 1, []Match{matchGatewayARP, matchAliasPrefix(FieldEthSource)}, []Action{Meter{meterForeignGatewayARP}, Output{PortAgent}}},
	},
	successors: map[shape][]shape{
		shapeIPv6Input:     {shapeIPv6Input, shapeDiscoveryMeter},
		shapePortBroadcast: {shapePortBroadcast, shapePhysicalMeter, shapeMeteredDiscovery},
		shapeGatewayZone:   {shapeGatewayZone, shapeGatewayARPMeter, shapeGatewayResolveMeter, shapeGatewayIPv6ResolveMeter},
	},
	scopeOnly: []shape{shapeGatewayARPMeter, shapeGatewayResolveMeter, shapeGatewayIPv6ResolveMeter},
	templates: map[shape]template{
		shapeDiscoveryMeter: newMeterTemplate(requestDiscoveryInput, meterBaseARP),
		// Another tenant can make a guest send solicitations and errors, so they must not use meterBaseBroadcast, which limits its ARP.
		shapePhysicalMeter: newMeterTemplate(requestPhysical, meterBaseAgent),
		// The message has passed that meter. Above its rate, a second pass would find no token for any message.
		shapeMeteredDiscovery: func(slot, _, _ uint64) Rule {
			return Rule{TableAgent, priorityNormal + 1, []Match{matchIPv6, matchExact(RegisterSlot, slot), matchExact(registerSenderMetered, 1)}, []Action{Output{PortAgent}}}
		},
		shapeGatewayARPMeter:         newMeterTemplate(RequestGatewayARP, meterBaseARP, Output{PortAgent}),
		shapeGatewayResolveMeter:     newMeterTemplate(RequestResolve, meterBaseBroadcast, Output{PortAgent}),
		shapeGatewayIPv6ResolveMeter: newMeterTemplate(RequestIPv6Resolve, meterBaseBroadcast, Output{PortAgent}),
	},
}

var matchGatewayARP = matchExact(RegisterRequest, uint64(RequestGatewayARP))

func newSenderMeterRule(applyMeters []Action, matches ...Match) Rule {
	return Rule{TablePortSecurity, priorityGuard, append(matches, matchExact(registerSenderMetered, 0)), slices.Concat(
		[]Action{SetField{registerSenderMetered, 1}}, applyMeters, []Action{SetField{RegisterRequest, 0}, Resubmit{TablePortSecurity}})}
}

// newFloatingErrorMeterRule covers an error that the agent of a floating IP has to translate.
func newFloatingErrorMeterRule(icmpType uint64) Rule {
	return newSenderMeterRule(newRequest(requestPhysical), matchIPv4, matchICMP, matchFloatingPrefix(FieldEthDestination), matchExact(FieldICMPType, icmpType))
}

// newMeterTemplate returns the flow that applies a meter of a slot to its packets with request.
func newMeterTemplate(request Request, meterBase uint32, actions ...Action) template {
	return func(slot, _, _ uint64) Rule {
		return Rule{TableAgent, priorityOverride, []Match{matchExact(RegisterSlot, slot), matchExact(RegisterRequest, uint64(request))},
			append([]Action{Meter{meterBase + uint32(slot)}}, actions...)}
	}
}
