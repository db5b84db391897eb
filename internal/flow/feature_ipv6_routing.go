package flow

import (
	"fmt"
	"math"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// RegisterIPv6MTU is RegisterMTU for an IPv6 packet. Of the flags it has only MTUExceeded.
const RegisterIPv6MTU = RegisterMark

// unroutableIPv6Ranges has the unspecified and loopback addresses, and the mapped, link-local and multicast ones (RFC 4291, section 2.5).
var unroutableIPv6Ranges = []entry.IPv6Prefix{{Length: 96}, {IP: entry.IPv6{Low: 0xffff << 32}, Length: 96}, entry.LinkLocalRange, multicastRange}

var matchIPv6Exceeded = matchMasked(RegisterIPv6MTU, MTUExceeded, MTUExceeded)

// makeIPv6EchoReply leaves the MACs.
var makeIPv6EchoReply = []Action{
	Push{FieldSourceIPv6}, Move{FieldDestinationIPv6, FieldSourceIPv6}, Pop{FieldDestinationIPv6}, SetField{FieldTTL, 64}, SetField{FieldICMPv6Type, ICMPv6EchoReply},
}

// ipv6RoutingFeature routes on the sender's hypervisor, as for IPv4. A router never fragments (RFC 8200, section 5).
var ipv6RoutingFeature = feature{
	staticRules: slices.Concat([]Rule{
		newIPv6Rule(TableRouterInput, priorityIPv6, nil, Resubmit{TableIPv6RouterInput}),
		newIPv6Rule(TableIPv6RouterInput, priorityService, matchIPv6Prefix(FieldDestinationIPv6, VRRPGroupIPv6.AsPrefix()),
			SetWideField{RegisterNeighborIPv6, Bits(VRRPGroupIPv6)}, Resubmit{TableLearned}),
		{TableIPv6RouterInput, priorityOverride, []Match{matchMulticastMAC}, nil},
		{TableIPv6RouterInput, priorityDefault, nil, []Action{Resubmit{TableLocalSwitch}}},
		{TableIPv6SourceMTU, priorityDefault, nil, []Action{SetField{RegisterIPv6MTU, 0}}},

		newIPv6Rule(TableIPv6Routes, priorityIPv6+2, matchIPv6Prefix(FieldDestinationIPv6, entry.LinkLocalRange, matchICMPv6(ICMPv6EchoRequest, matchFromLocalPort)...), newRequest(RequestIPv6Router)...),
		newIPv6Rule(TableIPv6Routes, priorityIPv6, []Match{matchExact(FieldTTL, 0)}, newRequest(RequestIPv6Router)...),
		newIPv6Rule(TableIPv6Routes, priorityIPv6, []Match{matchExact(FieldTTL, 1)}, newRequest(RequestIPv6Router)...),
		{Table: TableIPv6Routes},

		newIPv6Rule(TableIPv6Resolved, priorityOverride+1, matchICMPv6(ICMPv6EchoRequest, matchRouterKind, matchFromLocalPort), slices.Concat(
			[]Action{Push{FieldEthSource}, Move{FieldEthDestination, FieldEthSource}, Pop{FieldEthDestination}}, makeIPv6EchoReply, deliverIPv6Answer)...),
		{TableIPv6Resolved, priorityOverride, []Match{matchRouterKind}, nil},
		{TableIPv6Resolved, priorityNormal, []Match{matchExact(registerIPv6Kind, kindPort)}, []Action{clearNeighborIPv6, Resubmit{TableIPv6MTU}}},
		{TableIPv6Resolved, priorityDefault, nil, []Action{Resubmit{TableLearned}}},

		{TableIPv6MTU, priorityDefault, nil, []Action{Resubmit{TableIPv6RouterOutput}}},
		{TableIPv6RouterOutput, priorityOverride, []Match{matchIPv6Exceeded}, newRequest(RequestIPv6Oversized)},
		{Table: TableIPv6RouterOutput},
	}, newUnroutableIPv6Rules(FieldSourceIPv6), newUnroutableIPv6Rules(FieldDestinationIPv6)),
	wideTemplates: map[shape]wideTemplate{
		shapeIPv6RouterInput: func(network, mac uint64, _ Bits, router uint64, _ Bits) Rule {
			return Rule{TableIPv6RouterInput, priorityNormal, []Match{matchExact(RegisterNetwork, network), matchExact(FieldEthDestination, mac)},
				[]Action{SetField{RegisterRouter, router}, Resubmit{TableIPv6SourceMTU}, Resubmit{TableIPv6Routes}}}
		},
		// rank is twice the prefix length, plus 1 if the route is connected.
		shapeIPv6Route: func(router, rank uint64, destination Bits, network uint64, nextHop Bits) Rule {
			rule := newIPv6Rule(TableIPv6Routes, priorityRouteBase+uint16(rank), appendWidePrefix([]Match{matchExact(RegisterRouter, router)}, FieldDestinationIPv6, destination, uint8(rank>>1)),
				DecrementTTL{}, SetField{RegisterNetwork, network}, SetWideField{RegisterNeighborIPv6, nextHop}, Resubmit{TableIPv6Neighbors})
			if network == externalRoute {
				rule.Actions = []Action{Resubmit{TableGatewayExit}}
			} else if rank&1 == 1 {
				rule.Actions[2] = Move{FieldDestinationIPv6, RegisterNeighborIPv6}
			}
			return rule
		},
		shapeIPv6RouterOutput: func(network, _ uint64, _ Bits, mac uint64, _ Bits) Rule {
			return Rule{TableIPv6RouterOutput, priorityNormal, []Match{matchExact(RegisterNetwork, network)},
				[]Action{SetField{FieldEthSource, mac}, SetField{RegisterRouted, 1}, Resubmit{TableLocalSwitch}}}
		},
		// The rank, 1 in a provider network, keeps the flows of two partitions apart.
		shapeIPv6SourceMTU: func(network, rank uint64, _ Bits, mtu uint64, _ Bits) Rule {
			return Rule{TableIPv6SourceMTU, priorityNormal + uint16(rank), []Match{matchExact(RegisterNetwork, network)}, []Action{SetField{RegisterIPv6MTU, mtu}}}
		},
		shapeIPv6EqualMTU: func(network, operands uint64, _ Bits, _ uint64, _ Bits) Rule {
			rank, mtu := unpackWords(operands)
			return Rule{TableIPv6MTU, priorityOverride + uint16(rank), []Match{matchExact(RegisterIPv6MTU, mtu), matchExact(RegisterNetwork, network)}, []Action{Resubmit{TableIPv6RouterOutput}}}
		},
		shapeIPv6CheckedMTU: func(network, rank uint64, _ Bits, mtu uint64, _ Bits) Rule {
			return Rule{TableIPv6MTU, priorityNormal + uint16(rank), []Match{matchExact(RegisterNetwork, network)}, newIPv6LengthCheck(mtu, TableIPv6RouterOutput)}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindIPv6Interface: {
			func(record entry.Record) flowList {
				router, network, mac := uint64(record.Partition.Number()), uint64(record.IPv6Interface().Network), uint64(record.IPv6Interface().MAC)
				return flowList{newFlow(shapeIPv6RouterInput, network, mac, router), newFlow(shapeIPv6RouterOutput, network, 0, mac), newFlow(shapeIPv6DomainNetwork, network, 0, router)}
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: has the router interface %s", names.Network(record.IPv6Interface().Network), record.IPv6Interface().MAC)
			},
		},
		entry.KindIPv6Route: {
			func(record entry.Record) flowList {
				router, route := record.Partition.Number(), record.IPv6Route()
				if route.IsExternal {
					return compileIPv6GatewayRoute(uint64(router), route)
				}
				flows := flowList{NewIPv6Route(router, route)}
				if route.Connected {
					flows[1] = newWideFlow(shapeIPv6DomainPrefix, uint64(router), uint64(route.Destination.Length), route.Destination.IP, uint64(route.Network), entry.IPv6{})
				}
				return flows
			},
			func(record entry.Record, names Names) string {
				route, nextHop := record.IPv6Route(), "connected"
				if !route.Connected {
					nextHop = "via " + route.NextHop.String()
				}
				return fmt.Sprintf("route %s %s in %s", route.Destination, nextHop, names.Network(route.Network))
			},
		},
		entry.KindIPv6Link: {
			func(record entry.Record) (list flowList) {
				network, link, flows := uint64(record.Partition.Number()), record.IPv6Link(), make([]Flow, 0, len(list))
				var rank uint64
				if link.IsProvider {
					flows, rank = append(flows, newFlow(shapeIPv6Physical, network, 0, 0), newFlow(shapeIPv6ProviderOutput, network, 0, 0)), 1
				}
				if mtu := uint64(link.MTU); mtu != 0 {
					flows = append(flows, newFlow(shapeIPv6SourceMTU, network, rank, mtu), newFlow(shapeIPv6EqualMTU, network, rank<<32|mtu, 0), newFlow(shapeIPv6CheckedMTU, network, rank, mtu))
				}
				copy(list[:], flows)
				return list
			},
			func(record entry.Record, names Names) string {
				if mtu := record.IPv6Link().MTU; mtu != 0 {
					return fmt.Sprintf("%s: has IPv6 with an MTU of %d", names.Network(record.Partition.Number()), mtu)
				}
				return names.Network(record.Partition.Number()) + ": has IPv6"
			},
		},
	},
}

func newIPv6LengthCheck(mtu uint64, next Table) []Action {
	const ethernetHeaderLength = 14
	return []Action{SetField{RegisterIPv6MTU, mtu}, CheckLength{uint16(min(mtu+ethernetHeaderLength, math.MaxUint16)), RegisterIPv6MTU, mtuExceededOffset}, Resubmit{next}}
}

func newUnroutableIPv6Rules(field Field) (rules []Rule) {
	for _, prefix := range unroutableIPv6Ranges {
		rules = append(rules, newIPv6Rule(TableIPv6Routes, priorityIPv6+1, matchIPv6Prefix(field, prefix)))
	}
	return rules
}

// NewIPv6Route is NewRoute for an IPv6 prefix.
func NewIPv6Route(router uint32, route entry.IPv6Route) Flow {
	rank := 2 * uint64(route.Destination.Length)
	if route.Connected {
		rank, route.NextHop = rank+1, entry.IPv6{}
	}
	return newWideFlow(shapeIPv6Route, uint64(router), rank, route.Destination.IP, uint64(route.Network), route.NextHop)
}
