package flow

import (
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file takes a packet without a route to the hypervisor that holds its router's gateway. feature_local_gateway.go continues there.

// registerHolder is the tunnel IP of that hypervisor, or one of the values below, which no tunnel IP has.
// No other table uses it between the rules of the sender and those of the receiver.
const registerHolder = RegisterGroup

const (
	// HolderLocal is this hypervisor.
	HolderLocal = 1
	// holderEntered marks an inbound packet that the gateway has accepted, and holderUntranslated one that needs no more conntrack.
	holderEntered      = 2
	holderUntranslated = 3
	// holderAnswered marks the gateway's own echo reply.
	holderAnswered = 4
)

// Between hypervisors, an outbound packet has the VNI of the provider network. Its destination MAC ends in the gateway's
// IP, and its source MAC in the router's number. The source's prefix counts the tunnels that the packet has passed.
const (
	gatewayMACPrefix   = 0xfffb << 32
	unsentMACPrefix    = 0xfff8 << 32
	sentMACPrefix      = 0xfff9 << 32
	forwardedMACPrefix = 0xfffa << 32
)

// routerExitFlag, in RegisterRouter, hides the router's routes, once one of them has selected the gateway.
const routerExitFlag = entry.MaxNetwork + 1

// The flags of RegisterMTU for a gateway. The agent returns the fragments of such a packet to TableGatewayExit or TableGatewayInbound.
const (
	MTUGatewayOutbound = 1 << 20
	MTUGatewayInbound  = 1 << 21
)

var matchLocalHolder = matchExact(registerHolder, HolderLocal)

func matchRouter(router uint64) Match { return matchExact(RegisterRouter, router) }

func matchExitingRouter(router uint64) Match {
	return matchMasked(RegisterRouter, router, entry.MaxNetwork)
}

// newGatewayTunnelRule sends a packet whose source MAC has prefix to the holder.
func newGatewayTunnelRule(prefix, nextPrefix uint64) Rule {
	return Rule{TableGatewayDispatch, priorityNormal, []Match{matchMasked(FieldEthSource, prefix, macPrefixMask)}, []Action{
		SetField{FieldEthSource, nextPrefix}, MoveBits{RegisterRouter, FieldEthSource, 0, 32},
		Move{registerHolder, FieldTunnelDestination}, Resubmit{TableCopy},
	}}
}

// gatewayFeature sends to the first candidate, unless a flow of NewHolderRule names another. A candidate that is not the holder forwards a packet once.
var gatewayFeature = feature{
	option: entry.OptionGateways,
	staticRules: []Rule{
		{TableGatewayExit, priorityGuard + 1, []Match{matchRouteLookup}, []Action{markOutside}},
		// An inbound packet has no route.
		{TableGatewayExit, priorityGuard, []Match{matchOutsideMAC}, nil},
		{TableGatewayExit, priorityService, []Match{matchIPv4, matchMTUExceeded}, newRequest(RequestOversized)},
		{Table: TableGatewayExit},
		{Table: TableGatewayHolder},
		{TableGatewayDispatch, priorityOverride, []Match{matchLocalHolder}, []Action{Resubmit{TableGatewayOutbound}}},
		newGatewayTunnelRule(unsentMACPrefix, sentMACPrefix), newGatewayTunnelRule(sentMACPrefix, forwardedMACPrefix),
		{Table: TableGatewayDispatch},
	},
	templates: map[shape]template{
		// The priority is below that of a floating IP and of every route.
		shapeGatewayDefault: func(router, _, _ uint64) Rule {
			return Rule{TableRoutes, priorityRouteBase - 1, []Match{matchIPv4, matchExitingRouter(router)}, []Action{SetField{RegisterRouter, router}, Resubmit{TableGatewayExit}}}
		},
		shapeGatewayExit: func(router, _, address uint64) Rule {
			network, ip := unpackWords(address)
			return Rule{TableGatewayExit, priorityNormal, []Match{matchIPv4, matchRouter(router)}, []Action{
				DecrementTTL{}, SetField{FieldEthSource, unsentMACPrefix}, SetField{FieldEthDestination, gatewayMACPrefix | ip}, SetField{FieldTunnelID, network},
				Resubmit{TableGatewayHolder}, Resubmit{TableGatewayDispatch},
			}}
		},
		shapeGatewayOutboundMTU: func(router, _, mtu uint64) Rule {
			return Rule{TableGatewayExit, priorityOverride, []Match{matchIPv4, matchRouter(router), matchMasked(RegisterMTU, 0, MTUGatewayOutbound)},
				newLengthCheck(MTUGatewayOutbound, mtu, TableGatewayExit)}
		},
		shapeGatewayInboundMTU: func(router, _, mtu uint64) Rule {
			return Rule{TableGatewayInbound, priorityService, []Match{matchIPv4, matchEntered, matchRouter(router), matchMasked(RegisterMTU, 0, MTUGatewayInbound)},
				newLengthCheck(MTUGatewayInbound, mtu, TableGatewayInbound)}
		},
		shapeFirstCandidate: func(router, _, tunnelIP uint64) Rule {
			return Rule{TableGatewayHolder, priorityNormal, []Match{matchRouter(router)}, []Action{SetField{registerHolder, tunnelIP}}}
		},
		// It outranks the provider network's own route for the same prefix.
		shapeGatewayNextHop: func(scope, prefix, nextHop uint64) Rule {
			network, router := unpackWords(scope)
			return Rule{TableOutbound, priorityRouteBase + uint16(2*(prefix>>32)) + 1,
				appendPackedPrefix([]Match{matchIPv4, matchExitingRouter(router), matchExact(RegisterNetwork, network)}, FieldDestinationIP, prefix),
				[]Action{SetField{RegisterNeighborIP, nextHop}, Resubmit{TableNeighbors}}}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindGateway: {
			compileGateway,
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: has the gateway %s in %s", names.Router(record.Partition.Number()), record.Gateway().IP, names.Network(record.Gateway().Network))
			},
		},
		entry.KindGatewayCandidate: {
			func(record entry.Record) flowList {
				if candidate := record.GatewayCandidate(); candidate.Index == 0 && !candidate.IsFormer {
					return flowList{newFlow(shapeFirstCandidate, uint64(record.Partition.Number()), 0, uint64(candidate.TunnelIP))}
				}
				return flowList{}
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: prefers the gateway hypervisor with tunnel IP %s", names.Router(record.Partition.Number()), record.GatewayCandidate().TunnelIP)
			},
		},
		entry.KindGatewayRoute: {
			func(record entry.Record) flowList {
				router, route := record.Partition.Number(), record.GatewayRoute()
				prefix := packPrefix(route.Destination)
				flows := flowList{newFlow(shapeGatewayNextHop, packWords(route.Network, router), prefix, uint64(route.NextHop))}
				if route.Destination.Length > 0 {
					flows[1] = NewRoute(router, entry.Route{Destination: route.Destination, NextHop: gatewayNextHop})
				}
				return flows
			},
			func(record entry.Record, names Names) string {
				route := record.GatewayRoute()
				return fmt.Sprintf("%s: route %s via %s in %s", names.Router(record.Partition.Number()), route.Destination, route.NextHop, names.Network(route.Network))
			},
		},
	},
}

func compileGateway(record entry.Record) (list flowList) {
	router, gateway := uint64(record.Partition.Number()), record.Gateway()
	flows := append(list[:0], newFlow(shapeGatewayDefault, router, 0, 0), newFlow(shapeGatewayExit, router, 0, packWords(gateway.Network, uint32(gateway.IP))))
	if gateway.ChecksReplies {
		flows = append(flows, newFlow(shapeTranslatedOpener, router, 0, 0), newFlow(shapeTranslatedOpener, router, markOwnerless, 0))
	}
	if gateway.OutboundMTU != 0 {
		flows = append(flows, newFlow(shapeGatewayOutboundMTU, router, 0, uint64(gateway.OutboundMTU)))
	}
	if gateway.InboundMTU != 0 {
		list[len(flows)] = newFlow(shapeGatewayInboundMTU, router, 0, uint64(gateway.InboundMTU))
	}
	return list
}

// NewHolderRule returns the learned flow that names the holder of the gateway of router: a tunnel IP, or HolderLocal.
func NewHolderRule(router uint32, holder entry.IP) Rule {
	return Rule{TableGatewayHolder, priorityOverride, []Match{matchRouter(uint64(router))}, []Action{SetField{registerHolder, uint64(holder)}}}
}

// ParseHolderRule is the inverse of NewHolderRule.
func ParseHolderRule(rule Rule) (router uint32, holder entry.IP, isValid bool) {
	if len(rule.Matches) != 1 || len(rule.Actions) != 1 {
		return 0, 0, false
	}
	set, _ := rule.Actions[0].(SetField)
	router, holder = uint32(rule.Matches[0].Value.Low), entry.IP(set.Value)
	expected := NewHolderRule(router, holder)
	return router, holder, rule.Table == expected.Table && rule.Priority == expected.Priority && slices.Equal(rule.Matches, expected.Matches) && slices.Equal(rule.Actions, expected.Actions)
}

// gatewayNextHop, without a network, marks a flow of shapeRoute that leads to the gateway. A route keeps its key when its next hop moves there.
const gatewayNextHop entry.IP = 1<<32 - 1

// newGatewayRouteActions repeats the lookup of routes, which then selects the sender's floating IP, if it has one.
func newGatewayRouteActions(router uint64) []Action {
	return []Action{SetField{RegisterRouter, routerExitFlag | router}, Resubmit{TableRoutes}}
}
