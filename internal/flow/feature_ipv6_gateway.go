package flow

import (
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// ipv6GatewayFeature routes IPv6 through a router's gateway, without translation and so without conntrack. The choice of the holder and the
// tunnel to it are those of IPv4. The holder checks both MTUs, and its agent sends the errors and answers the pings.
var ipv6GatewayFeature = feature{
	staticRules: []Rule{
		// A source in one of the router's CIDRs is forged.
		newIPv6Rule(TableGatewayInbound, priorityNormal, []Match{matchEntered}, slices.Concat(lookUpIPv6SourceCIDR, []Action{Resubmit{TableGatewayRouting}})...),
		newIPv6Rule(TableIPv6Resolved, priorityOverride+2, []Match{matchRouterKind, matchOutsideMAC}, newRequest(RequestIPv6Router)...),
	},
	// Unless stated otherwise, a scope is the router, and an address is the network above the gateway's IPv4 address.
	wideTemplates: map[shape]wideTemplate{
		shapeIPv6GatewayDefault: func(router, _ uint64, _ Bits, _ uint64, _ Bits) Rule {
			return newIPv6Rule(TableIPv6Routes, priorityRouteBase-1, []Match{matchRouter(router)}, Resubmit{TableGatewayExit})
		},
		shapeIPv6GatewayExit: func(router, _ uint64, _ Bits, address uint64, _ Bits) Rule {
			return convertToIPv6(gatewayFeature.templates[shapeGatewayExit](router, 0, address))
		},
		// The rank is that of shapeIPv6Route.
		shapeIPv6GatewayNextHop: func(router, rank uint64, destination Bits, _ uint64, nextHop Bits) Rule {
			return newIPv6Rule(TableOutbound, priorityRouteBase+uint16(rank), appendWidePrefix([]Match{matchRouter(router)}, FieldDestinationIPv6, destination, uint8(rank>>1)),
				SetWideField{RegisterNeighborIPv6, nextHop}, Resubmit{TableIPv6Neighbors})
		},
		shapeIPv6ProviderCIDR: func(network, length uint64, cidr Bits, _ uint64, _ Bits) Rule {
			return newIPv6Rule(TableOutbound, priorityRouteBase+2*uint16(length)+1, appendWidePrefix([]Match{matchExact(RegisterNetwork, network)}, FieldDestinationIPv6, cidr, uint8(length)),
				Move{FieldDestinationIPv6, RegisterNeighborIPv6}, Resubmit{TableIPv6Neighbors})
		},
		// RegisterNeighborIPv6 has the gateway's own address, which selects the subnet.
		shapeIPv6ProviderGateway: func(network, length uint64, cidr Bits, _ uint64, nextHop Bits) Rule {
			return newIPv6Rule(TableOutbound, priorityRouteBase-1, appendWidePrefix([]Match{matchExact(RegisterNetwork, network)}, RegisterNeighborIPv6, cidr, uint8(length)),
				SetWideField{RegisterNeighborIPv6, nextHop}, Resubmit{TableIPv6Neighbors})
		},
		shapeIPv6ProviderOutput: func(network, _ uint64, _ Bits, _ uint64, _ Bits) Rule {
			return Rule{TableIPv6RouterOutput, priorityNormal - 1, []Match{matchExact(RegisterNetwork, network)}, []Action{SetField{RegisterRouted, 1}, Resubmit{TableLocalSwitch}}}
		},

		// The value has the slot above the gateway's IPv4 address.
		shapeIPv6GatewayOutbound: func(router, network uint64, _ Bits, value uint64, ip Bits) Rule {
			slot, ipv4 := unpackWords(value)
			return newIPv6Rule(TableGatewayOutbound, priorityNormal, []Match{matchRouter(router), matchExact(FieldTunnelID, network)}, slices.Concat(
				[]Action{ResetInputPort{}, Untrack{}}, loadGateway(slot, network<<32|ipv4),
				[]Action{SetField{RegisterRequest, 0}, SetField{RegisterIPv6MTU, 0}, SetWideField{RegisterNeighborIPv6, ip}, Resubmit{TableOutbound}})...)
		},
		shapeIPv6GatewayInput: func(address, _ uint64, _ Bits, router uint64, _ Bits) Rule {
			return convertToIPv6(localGatewayFeature.templates[shapeGatewayInput](address, 0, router))
		},
		shapeIPv6GatewayOwn: func(router, _ uint64, ip Bits, _ uint64, _ Bits) Rule {
			return newIPv6Rule(TableGatewayInbound, priorityOverride, appendWidePrefix([]Match{matchEntered, matchRouter(router)}, FieldDestinationIPv6, ip, 128), newRequest(RequestIPv6Router)...)
		},
		// OutsideMAC keeps a packet without a route from leaving again.
		shapeIPv6GatewayRouting: func(router, _ uint64, _ Bits, tunnelIP uint64, _ Bits) Rule {
			return newIPv6Rule(TableGatewayRouting, priorityNormal, []Match{matchRouter(router), matchExact(RegisterNetwork, 0)},
				SetField{FieldTunnelSource, tunnelIP}, SetField{FieldEthSource, OutsideMAC}, SetField{RegisterIPv6MTU, 0}, Resubmit{TableIPv6Routes})
		},
		// The scope is the network. The high word of the value is the slot. If the switch reflects the solicitation, a flag is above it and the router below.
		shapeIPv6GatewaySolicitation: func(network, _ uint64, ip Bits, value uint64, _ Bits) Rule {
			slot, router := unpackWords(value)
			actions := newSharedRequest(RequestGatewayARP, slot&^soleCandidateFlag)
			if slot&soleCandidateFlag != 0 {
				actions = append(actions, SetField{RegisterRouter, router}, Resubmit{TableGatewayHolder}, Resubmit{TableGatewayInbound})
			}
			return newIPv6Rule(TableProviderInput, priorityIPv6+10, matchGatewaySolicitation(network, ip), actions...)
		},
		shapeIPv6GatewayReflection: func(network, _ uint64, ip Bits, mac uint64, _ Bits) Rule {
			return newIPv6Rule(TableGatewayInbound, priorityGuard, append(matchGatewaySolicitation(network, ip), matchLocalHolder, matchIPv6Multicast), slices.Concat(
				[]Action{SetField{FieldEthDestination, mac}, SetWideField{RegisterNeighborIPv6, ip}}, reflectSolicitation, []Action{ResetInputPort{}}, multicastToProvider)...)
		},
		// The physical network does not return a local port's solicitation.
		shapeIPv6GatewayLocalSolicitation: func(network, _ uint64, ip Bits, slot uint64, _ Bits) Rule {
			return newIPv6Rule(TableIPv6Discovery, priorityService+2, matchGatewaySolicitation(network, ip), slices.Concat(
				[]Action{Push{RegisterSlot}}, newSharedRequest(RequestGatewayARP, slot), []Action{Pop{RegisterSlot}}, multicastToProvider)...)
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindIPv6Gateway: {
			func(record entry.Record) flowList {
				router, gateway := uint64(record.Partition.Number()), record.IPv6Gateway()
				return flowList{newFlow(shapeIPv6GatewayDefault, router, 0, 0), newFlow(shapeIPv6GatewayExit, router, 0, packWords(gateway.Network, uint32(gateway.IP)))}
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: routes IPv6 to %s", names.Router(record.Partition.Number()), names.Network(record.IPv6Gateway().Network))
			},
		},
		entry.KindIPv6LocalGateway: {
			compileIPv6LocalGateway,
			func(record entry.Record, names Names) string {
				gateway := record.IPv6LocalGateway()
				return fmt.Sprintf("%s: this hypervisor may hold its gateway %s in %s", names.Router(gateway.Router), gateway.IPv6, names.Network(gateway.Network))
			},
		},
		entry.KindIPv6Subnet: {
			func(record entry.Record) (flows flowList) {
				network, subnet := uint64(record.Partition.Number()), record.IPv6Subnet()
				if subnet.IsProvider {
					flows[0] = newWideFlow(shapeIPv6ProviderCIDR, network, uint64(subnet.CIDR.Length), subnet.CIDR.IP, 0, entry.IPv6{})
				}
				if subnet.IsProvider && !subnet.Gateway.IsZero() {
					flows[1] = newWideFlow(shapeIPv6ProviderGateway, network, uint64(subnet.CIDR.Length), subnet.CIDR.IP, 0, subnet.Gateway)
				}
				return flows
			},
			func(record entry.Record, names Names) string {
				description := fmt.Sprintf("%s: has %s", names.Network(record.Partition.Number()), record.IPv6Subnet().CIDR)
				if gateway := record.IPv6Subnet().Gateway; !gateway.IsZero() {
					description += ", whose gateway is " + gateway.String()
				}
				return description
			},
		},
	},
}

func matchGatewaySolicitation(network uint64, ip Bits) []Match {
	return appendWidePrefix(matchDiscovery(ICMPv6NeighborSolicitation, matchExact(RegisterNetwork, network)), FieldNeighborTarget, ip, 128)
}

// externalRoute replaces the network in a flow of shapeIPv6Route that leads to the gateway.
const externalRoute = 1 << 32

// compileIPv6GatewayRoute returns the flows of a route whose next hop is in the gateway's network.
func compileIPv6GatewayRoute(router uint64, route entry.IPv6Route) flowList {
	rank := 2 * uint64(route.Destination.Length)
	return flowList{
		newWideFlow(shapeIPv6Route, router, rank, route.Destination.IP, externalRoute, entry.IPv6{}),
		newWideFlow(shapeIPv6GatewayNextHop, router, rank, route.Destination.IP, 0, route.NextHop),
	}
}

func compileIPv6LocalGateway(record entry.Record) (list flowList) {
	gateway, none := record.IPv6LocalGateway(), entry.IPv6{}
	slot, router, network, mac := uint64(gateway.Slot), uint64(gateway.Router), uint64(gateway.Network), uint64(entry.GetFloatingMAC(gateway.IP))
	flows := append(make([]Flow, 0, len(list)),
		newWideFlow(shapeIPv6GatewaySolicitation, network, 0, gateway.IPv6, slot<<32, none),
		newWideFlow(shapeIPv6GatewayLocalSolicitation, network, 0, gateway.IPv6, slot, none),
		newWideFlow(shapeIPv6LocalNeighbor, network, 0, gateway.IPv6, mac, none),
		newWideFlow(shapeIPv6GatewayOutbound, router, network, none, slot<<32|uint64(gateway.IP), gateway.IPv6),
		newFlow(shapeIPv6GatewayInput, packWords(gateway.Network, uint32(gateway.IP)), 0, router),
		newWideFlow(shapeIPv6GatewayOwn, router, 0, gateway.IPv6, 0, none),
		newFlow(shapeIPv6GatewayRouting, router, 0, uint64(gateway.TunnelIP)),
	)
	if gateway.IsSoleCandidate {
		flows[0].Value |= soleCandidateFlag<<32 | router
		flows = append(flows, newWideFlow(shapeIPv6GatewayReflection, network, 0, gateway.IPv6, mac, none))
	}
	if !gateway.IsTrusted {
		flows = append(flows, newFlow(shapeIPv6GatewaySource, router, 0, 0), newWideFlow(shapeIPv6GatewayOwnSource, router, 0, gateway.IPv6, 0, none))
	}
	copy(list[:], flows)
	return list
}

// NewIPv6RoutingActions returns the actions that route a packet of the gateway in slot itself, to either side. tunnelIP is the hypervisor's.
func NewIPv6RoutingActions(slot uint16, router uint32, tunnelIP entry.IP) []Action {
	return []Action{SetField{RegisterSlot, uint64(slot)}, SetField{RegisterRouter, uint64(router)}, SetField{FieldTunnelSource, uint64(tunnelIP)}, Resubmit{TableIPv6Routes}}
}
