package flow

import "github.com/nalora-cloud/holdfast/internal/entry"

// Request says why the switch passes a packet to the agent.
type Request uint8

// The requests.
const (
	RequestDHCP Request = iota + 1
	RequestTimeExceeded
	// RequestResolve has a packet for RegisterNeighborIP, which has no flow in TableLearned.
	RequestResolve
	// The next three have ARP: from a local port's address pair, from another agent, and from a physical network.
	RequestPortARP
	RequestTunnelARP
	RequestProviderARP
	// The last two have an ICMP error whose outer header a floating IP has translated.
	RequestOutboundError
	RequestInboundError
	// RequestUnverifiedARP has ARP that port security does not admit, or a request for FallbackServerIP.
	RequestUnverifiedARP
	// These two only apply a meter of the port.
	requestBroadcast
	requestARPInput
	// RequestOversized has a routed packet that is longer than the MTU in RegisterMTU.
	RequestOversized
	// RequestGatewayMessage has an ARPGatewayMessage, and RequestGatewayARP has ARP for or from the address of a local gateway.
	RequestGatewayMessage
	RequestGatewayARP
	// These two only apply a meter of the port, to packets other than ARP.
	requestDiscoveryInput
	requestPhysical
)

// These meters are for the packets that come from no local port. Each source has
// its own, so that a flood from a physical network delays no other request.
const (
	meterTunnelARP = entry.MaxSlot + 1 + iota
	meterProviderARPRequest
	meterProviderARPReply
	meterInboundError
	meterProviderAnnouncement
	meterOwnAnnouncement
	meterGatewayMessage
	meterForeignGatewayARP

	// SharedMeterCount is the number of those meters.
	SharedMeterCount = iota
)

func (r Request) String() string {
	if r >= RequestIPv6Configuration {
		return ipv6RequestDescriptions[r]
	}
	return [...]string{
		"", "answers the DHCP request", "reports the expired TTL to the sender", "resolves the next hop with ARP",
		"learns from the ARP packet", "learns from the ARP packet", "learns from the ARP packet", "translates the ICMP error", "translates the ICMP error",
		"answers the ARP request only if it is for the DHCP server", "", "", "fragments the packet, or reports its length to the sender",
		"elects the holder of a gateway", "answers the ARP request if it holds the gateway", "", "",
	}[r]
}

// newRequest returns the actions that pass a local port's packet to the agent.
func newRequest(request Request) []Action {
	return []Action{SetField{RegisterRequest, uint64(request)}, Resubmit{TableAgent}}
}

// newSharedRequest is newRequest for a packet from no local port. A meter can only precede all actions of a flow.
func newSharedRequest(request Request, meter uint64) []Action {
	return append([]Action{SetField{RegisterSlot, meter}}, newRequest(request)...)
}

func newAgentRule(meter uint64) Rule {
	return Rule{TableAgent, priorityNormal, []Match{matchExact(RegisterSlot, meter)}, []Action{Meter{uint32(meter)}, Output{PortAgent}}}
}

// agentFeature meters each port in the datapath, so that a flood delays no other port's requests.
var agentFeature = feature{
	staticRules: []Rule{
		{Table: TableAgent}, newAgentRule(meterTunnelARP), newAgentRule(meterProviderARPRequest), newAgentRule(meterProviderARPReply), newAgentRule(meterInboundError),
	},
	templates: map[shape]template{
		shapePortAgent: func(slot, _, _ uint64) Rule { return newAgentRule(slot) },
	},
}
