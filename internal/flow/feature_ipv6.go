package flow

import (
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// The files feature_ipv6*.go declare IPv6. Its packets share the tables of the security groups and of switching with IPv4. They
// have their own wherever an address is looked up, because RegisterNeighborIPv6 overlaps registers of IPv4. It is 0 in all shared
// tables but TableOutbound and TableLearned. docs/internals/pipeline.md follows a packet, and journal/ipv6.md compares the alternatives.

// The tables of IPv6.
const (
	TableIPv6Source        Table = 72
	TableIPv6Sender        Table = 73
	TableIPv6Port          Table = 74
	TableIPv6SourceMAC     Table = 75
	TableIPv6Neighbors     Table = 76
	TableIPv6Conntrack     Table = 77
	TableIPv6DomainRouter  Table = 78
	TableIPv6DomainNetwork Table = 79
	TableIPv6Claim         Table = 81
	TableIPv6Resolved      Table = 82
	TableIPv6RouterInput   Table = 83
	TableIPv6Routes        Table = 84
	TableIPv6SourceMTU     Table = 85
	TableIPv6MTU           Table = 86
	TableIPv6RouterOutput  Table = 87
	TableIPv6OwnClaim      Table = 88
	TableIPv6Discovery     Table = 89
)

var ipv6TableDescriptions = map[Table]tableDescription{
	TableIPv6Source:        {"IPv6 source", "the lookup failed"},
	TableIPv6Sender:        {"IPv6 port security", "the packet is not from the port's MAC and one of its IPv6 addresses, or advertises another address"},
	TableIPv6Port:          {"IPv6 port", "the port has no IPv6 address"},
	TableIPv6SourceMAC:     {"IPv6 source MAC", "the lookup failed"},
	TableIPv6Neighbors:     {"IPv6 neighbors", "no port or router interface of the network has the IP"},
	TableIPv6Conntrack:     {"IPv6 conntrack", "the packet is for a port in another tenant's network but not for one of its IPs"},
	TableIPv6DomainRouter:  {"IPv6 owner lookup: router", "the lookup failed"},
	TableIPv6DomainNetwork: {"IPv6 owner lookup: network", "the lookup failed"},
	TableIPv6Claim:         {"IPv6 claim", "the packet is no neighbor message"},
	TableIPv6Resolved:      {"IPv6 next hop", "the packet is for the router, but is no echo request"},
	TableIPv6RouterInput:   {"IPv6 router input", "the destination MAC is multicast"},
	TableIPv6Routes:        {"IPv6 routes", "no route matches, or an address is multicast, link-local or loopback"},
	TableIPv6SourceMTU:     {"IPv6 source MTU", "the lookup failed"},
	TableIPv6MTU:           {"IPv6 MTU", "the lookup failed"},
	TableIPv6RouterOutput:  {"IPv6 router output", "the router has no IPv6 address in the destination network"},
	TableIPv6OwnClaim:      {"IPv6 claim: own address", "the lookup failed"},
	TableIPv6Discovery:     {"IPv6 neighbor discovery", "the message claims the address of another port or of the router"},
	TableIPv6Peer:          {"IPv6 peer", "the lookup failed"},
	TableIPv6ClaimMAC:      {"IPv6 claim: MAC", "the switch could not set the message's link-layer option to the port's MAC"},
}

// The wide shapes.
const (
	shapeIPv6Neighbor shape = firstWideShape + iota
	shapeIPv6LocalNeighbor
	shapeIPv6Route
	shapeIPv6DomainPrefix
	shapeIPv6DomainNetwork
	shapeIPv6RouterInput
	shapeIPv6RouterOutput
	shapeIPv6SourceMTU
	shapeIPv6EqualMTU
	shapeIPv6CheckedMTU
	shapeIPv6Physical
	shapeIPv6Virtual
	shapeIPv6Rule
	shapeIPv6Member
	shapeIPv6Source
	shapeIPv6Input
	shapeIPv6SourceMAC
	shapeIPv6Port
	shapeIPv6ForeignReceiver
	shapeIPv6Destination
	shapeIPv6OwnClaim
	shapeIPv6Transfer
	shapeIPv6GatewayDefault
	shapeIPv6GatewayExit
	shapeIPv6GatewayNextHop
	shapeIPv6ProviderCIDR
	shapeIPv6ProviderGateway
	shapeIPv6ProviderOutput
	shapeIPv6GatewayOutbound
	shapeIPv6GatewayInput
	shapeIPv6GatewayOwn
	shapeIPv6GatewayRouting
	shapeIPv6GatewaySolicitation
	shapeIPv6GatewayReflection
	shapeIPv6GatewayLocalSolicitation
	shapeIPv6GatewaySource
	shapeIPv6GatewayOwnSource
	shapeDetachedCIDR
	shapeAliasedSource
	shapeAliasedAdvertisement
	shapeAliasedDestination
	shapeAliasedSolicitation
	shapeIPv6OnLinkPeer
	shapeIPv6GatewayPort
	shapeIPv6ProviderMember
	shapeIPv6TenantMeter
	shapeIPv6KeptRequest
	shapeIPv6KeptError
	shapeIPv6PublicSender
)

// The requests for IPv6 packets.
const (
	// RequestIPv6Configuration has a router solicitation or a DHCPv6 message.
	RequestIPv6Configuration Request = 32 + iota
	// RequestIPv6Solicitation has a neighbor solicitation that the switch cannot pass to one port.
	RequestIPv6Solicitation
	// RequestIPv6Router has a packet whose hop limit has expired, or one for the router that the switch does not answer.
	RequestIPv6Router
	// RequestIPv6Oversized has a routed packet that is longer than the MTU in RegisterIPv6MTU.
	RequestIPv6Oversized
	// RequestIPv6Resolve has a packet for RegisterNeighborIPv6, which has no flow in TableLearned.
	RequestIPv6Resolve
	// The next three have a neighbor message: from a local port, from another agent, and from a physical network, whose router advertisements count too.
	RequestIPv6PortMessage
	RequestIPv6TunnelMessage
	RequestIPv6ProviderMessage
	// requestIPv6Answer marks a packet of the router or the agent, which passes no rules.
	requestIPv6Answer
)

var ipv6RequestDescriptions = map[Request]string{
	RequestIPv6Configuration:   "answers the router solicitation or the DHCPv6 request",
	RequestIPv6Solicitation:    "answers the neighbor solicitation, or passes it to the ports that may have the address",
	RequestIPv6Router:          "answers for the router",
	RequestIPv6Oversized:       "reports the packet's length to the sender",
	RequestIPv6Resolve:         "resolves the next hop with neighbor discovery",
	RequestIPv6PortMessage:     "learns from the neighbor message",
	RequestIPv6TunnelMessage:   "learns from the neighbor message",
	RequestIPv6ProviderMessage: "learns from the neighbor message",
}

// Values of FieldICMPv6Type.
const (
	ICMPv6Unreachable           = 1
	ICMPv6EchoRequest           = 128
	ICMPv6EchoReply             = 129
	ICMPv6RouterSolicitation    = 133
	ICMPv6RouterAdvertisement   = 134
	ICMPv6NeighborSolicitation  = 135
	ICMPv6NeighborAdvertisement = 136
	ICMPv6Redirect              = 137
)

// The multicast groups with flows.
var (
	AllNodes       = entry.IPv6{High: 0xff02 << 48, Low: 1}
	VRRPGroupIPv6  = entry.IPv6{High: 0xff02 << 48, Low: 0x12}
	allDHCPServers = entry.IPv6{High: 0xff02 << 48, Low: 1<<16 | 2}
	multicastRange = entry.IPv6Prefix{IP: entry.IPv6{High: 0xff << 56}, Length: 8}
)

// GetMulticastMAC returns the Ethernet address of group (RFC 2464, section 7).
func GetMulticastMAC(group entry.IPv6) entry.MAC { return 0x3333<<32 | entry.MAC(uint32(group.Low)) }

// priorityIPv6 takes the packets from all flows of a shared table that match no EtherType.
const priorityIPv6 = 500

var (
	matchIPv6         = matchExact(FieldEthType, EthTypeIPv6)
	matchUnfragmented = matchExact(FieldFragment, 0)
	matchMulticastMAC = matchMasked(FieldEthDestination, multicastBit, multicastBit)
	clearNeighborIPv6 = SetWideField{RegisterNeighborIPv6, Bits{}}
)

// newIPv6Rule returns a flow for the IPv6 packets that satisfy matches.
func newIPv6Rule(table Table, priority uint16, matches []Match, actions ...Action) Rule {
	return Rule{table, priority, append([]Match{matchIPv6}, matches...), actions}
}

func matchIPv6Prefix(field Field, prefix entry.IPv6Prefix, others ...Match) []Match {
	return appendWidePrefix(slices.Clip(others), field, Bits(prefix.IP), prefix.Length)
}

// matchICMPv6 holds for no fragment, whose type the switch does not know.
func matchICMPv6(icmpType uint64, others ...Match) []Match {
	return append([]Match{matchExact(FieldProtocol, ProtocolICMPv6), matchUnfragmented, matchExact(FieldICMPv6Type, icmpType)}, others...)
}

// matchDiscovery holds only for a message that a guest would accept (RFC 4861, section 6.1, and RFC 6980).
// Any other is an ordinary packet, which conntrack finds invalid.
func matchDiscovery(icmpType uint64, others ...Match) []Match {
	return append(matchICMPv6(icmpType, matchExact(FieldICMPv6Code, 0), matchExact(FieldTTL, 255)), others...)
}

// ipv6Feature joins its parts, which share one option.
var ipv6Feature = func() feature {
	joined := feature{
		option:        entry.OptionIPv6,
		successors:    map[shape][]shape{shapeTunnelDestination: {shapeTunnelDestination, shapeIPv6Tunnel}},
		templates:     map[shape]template{shapeIPv6Tunnel: expandIPv6Tunnel},
		wideTemplates: map[shape]wideTemplate{},
		entries:       map[entry.Kind]entryDeclaration{},
	}
	for _, part := range []*feature{&ipv6PortFeature, &ipv6SecurityFeature, &ipv6DiscoveryFeature, &ipv6RoutingFeature, &ipv6GatewayFeature} {
		joined.staticRules = append(joined.staticRules, part.staticRules...)
		maps.Copy(joined.wideTemplates, part.wideTemplates)
		maps.Copy(joined.entries, part.entries)
	}
	return joined
}()

func expandIPv6Tunnel(_, tunnelIP, _ uint64) Rule {
	return newIPv6Rule(TableClassify, priorityNormal, []Match{matchExact(FieldTunnelDestination, tunnelIP), matchTunnel}, Resubmit{TableTunnelSource})
}
