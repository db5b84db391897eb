package flow

import (
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// The experimental ARP operations of RFC 5494 carry the messages between the agents of gateways, through the tunnel.
const (
	// ARPGatewayMessage is for the agent.
	ARPGatewayMessage = 24
	// ARPGatewayProbe is answered by the switch with an ARPGatewayMessage, also while its agent is down.
	ARPGatewayProbe = 25
	// ARPGatewayClaim tells a switch without an agent that its sender holds the gateway of the router whose number is the sender IP. It has no registered meaning.
	ARPGatewayClaim = 26
)

// GetGatewayHostMAC returns the source of the frames with which the hypervisor with tunnelIP claims no address on a physical network.
func GetGatewayHostMAC(tunnelIP entry.IP) entry.MAC { return 0x0e4c<<32 | entry.MAC(tunnelIP) }

var (
	matchEntered             = matchExact(registerHolder, holderEntered)
	matchGatewayUntranslated = matchExact(registerHolder, holderUntranslated)

	// leaveGateway needs the gateway's network, slot and source MAC. Conntrack has already translated any fragments.
	leaveGateway = []Action{
		Untrack{}, SetField{RegisterPhase, phaseSourceTranslated}, SetField{RegisterRequest, 0}, SetField{RegisterMTU, mtuProviderChecked},
		SetField{RegisterOrigin, originVerified}, SetField{registerPeer, 0}, Resubmit{TableOutbound},
	}
	checkOutsideSource = slices.Concat([]Action{Untrack{}, SetField{registerHolder, holderUntranslated}}, lookUpSourceCIDR, []Action{Resubmit{TableGatewayRouting}})
)

// newGatewayErrorExemption admits an ICMP error from any source, because an outside router may have a private address, and an error needs a connection.
func newGatewayErrorExemption(icmpType uint64) Rule {
	return Rule{TableGatewayRouting, priorityDefault + 1, []Match{matchIPv4, matchICMP, matchGatewayUntranslated, matchExact(FieldICMPType, icmpType)},
		[]Action{SetField{RegisterOwner, 0}, Resubmit{TableGatewayRouting}}}
}

// localGatewayFeature has the flows of every candidate. They forward only while a flow of NewHolderRule says HolderLocal.
var localGatewayFeature = feature{
	option: entry.OptionGateways,
	staticRules: []Rule{
		{Table: TableGatewayOutbound},
		// The userspace datapath appends queued fragments of any zone and direction, so only the conntrack fields decide from here on.
		{Table: TableGatewayZone},
		// The kernel datapath leaves an echo reply to ovs-vswitchd, where the next conntrack action has no effect. This one only recirculates.
		{TableGatewayZone, priorityOverride, []Match{matchIPv4, matchICMP, matchExact(registerHolder, holderAnswered), matchExact(FieldFragment, 0)}, leaveGateway},
		{TableGatewayRouting, priorityOverride, []Match{matchState(StateTracked|StateSourceNAT, StateInvalid|StateReply), matchIPv4}, leaveGateway},
		{TableGatewayRouting, priorityOverride, []Match{matchReply, matchIPv4}, checkOutsideSource},
		newGatewayErrorExemption(ICMPUnreachable), newGatewayErrorExemption(ICMPTimeExceeded), newGatewayErrorExemption(ICMPParameterProblem),
		{Table: TableGatewayRouting},

		{TableGatewayInbound, priorityGuard, []Match{matchIPv4, matchEntered, matchMTUExceeded}, newRequest(RequestOversized)},
		{TableGatewayInbound, priorityGuard, []Match{matchARP, matchLocalHolder}, slices.Concat(makeARPReply, []Action{Output{PortIngress}})},
		{TableGatewayInbound, priorityDefault + 1, []Match{matchEntered}, nil},
		{TableGatewayInbound, priorityDefault + 2, []Match{matchFromProvider}, nil},
		// A local sender reaches the holder through the physical network.
		{TableGatewayInbound, priorityDefault, nil, []Action{Resubmit{TableRemoteSwitch}}},

		{TableLocalSwitch, priorityService + 1, []Match{matchARP, matchTunnel, matchExact(FieldARPOperation, ARPGatewayMessage)}, newSharedRequest(RequestGatewayMessage, meterGatewayMessage)},
		{TableLocalSwitch, priorityService + 1, []Match{matchARP, matchTunnel, matchExact(FieldARPOperation, ARPGatewayProbe)}, []Action{
			Push{FieldTunnelSource}, Move{FieldTunnelDestination, FieldTunnelSource}, Pop{FieldTunnelDestination}, SetField{FieldARPOperation, ARPGatewayMessage}, Output{PortIngress},
		}},
		newAgentRule(meterGatewayMessage),

		{TableLocalSwitch, priorityService + 1, []Match{matchARP, matchTunnel, matchExact(FieldARPOperation, ARPGatewayClaim)},
			[]Action{Move{FieldARPSenderIP, RegisterRouter}, Resubmit{TableGatewayHolder}, Resubmit{TableGatewayClaim}}},
		// The view has no such gateway, or only this hypervisor's agent can compare the terms.
		{TableGatewayClaim, priorityNormal, []Match{matchExact(registerHolder, 0)}, nil},
		{TableGatewayClaim, priorityNormal, []Match{matchLocalHolder}, nil},
		{TableGatewayClaim, priorityDefault, nil, []Action{LearnHolder{}}},
	},
	successors: map[shape][]shape{shapeTunnelOutput: {shapeTunnelOutput, shapeGatewayRouting}},
	// Unless stated otherwise, a scope is the router, and an address is the network above the IP.
	templates: map[shape]template{
		// RegisterDestination keeps the router from answering the packet.
		shapeGatewayRouting: func(_, _, tunnelIP uint64) Rule {
			return Rule{TableGatewayRouting, priorityNormal, []Match{matchIPv4, matchGatewayUntranslated, matchNoOwner}, []Action{
				SetField{FieldTunnelSource, tunnelIP}, SetField{FieldEthSource, OutsideMAC}, SetField{RegisterDestination, destinationOther},
				SetField{RegisterRequest, 0}, SetField{RegisterMTU, mtuChecked}, Resubmit{TableRoutes},
			}}
		},
		shapeGatewayTunnel: func(router, address, _ uint64) Rule {
			network, ip := unpackWords(address)
			const tunnelCountMask = 3 << 32
			return Rule{TableLocalSwitch, priorityNormal + 1, []Match{
				matchExact(RegisterNetwork, network), matchTunnel, matchExact(FieldEthDestination, gatewayMACPrefix|ip),
				matchMasked(FieldEthSource, unsentMACPrefix|router, 1<<48-1-tunnelCountMask),
			}, []Action{ResetInputPort{}, SetField{RegisterRouter, router}, Resubmit{TableGatewayHolder}, Resubmit{TableGatewayDispatch}}}
		},
		shapeGatewayOutbound: func(router, _, value uint64) Rule {
			slot, ip := unpackWords(value)
			return Rule{TableGatewayOutbound, priorityNormal, []Match{matchIPv4, matchRouter(router)},
				[]Action{ResetInputPort{}, SetField{RegisterSlot, slot}, Translate{RegisterSlot, FieldSourceIP, entry.IP(ip), TableGatewayZone}}}
		},
		shapeGatewayRoutedOutbound: func(router, network, value uint64) Rule {
			slot, ip := unpackWords(value)
			return Rule{TableGatewayOutbound, priorityNormal, []Match{matchIPv4, matchRouter(router), matchExact(FieldTunnelID, network)},
				slices.Concat([]Action{ResetInputPort{}}, loadGateway(slot, network<<32|ip), leaveGateway)}
		},
		shapeGatewayZone: func(slot, router, address uint64) Rule {
			return Rule{TableGatewayZone, priorityNormal, []Match{matchExact(FieldConntrackZone, slot), matchRouter(router)},
				append(loadGateway(slot, address), SetField{registerHolder, 0}, Resubmit{TableGatewayRouting})}
		},
		shapeGatewayInput: func(address, _, router uint64) Rule {
			return Rule{TableLocalSwitch, priorityNormal + 1, matchFloatingMAC(matchIPv4, address),
				[]Action{SetField{RegisterRouter, router}, Resubmit{TableGatewayHolder}, Resubmit{TableGatewayInbound}}}
		},
		shapeGatewayEntry: func(router, _, slot uint64) Rule {
			return Rule{TableGatewayInbound, priorityNormal, []Match{matchLocalHolder, matchRouter(router)}, []Action{
				ResetInputPort{}, Untrack{}, SetField{RegisterSlot, slot}, SetField{RegisterOrigin, originVerified}, SetField{registerPeer, 0},
				SetField{RegisterMTU, 0}, SetField{registerHolder, holderEntered}, Resubmit{TableGatewayInbound},
			}}
		},
		shapeGatewayEcho: func(router, ip, _ uint64) Rule {
			return Rule{TableGatewayInbound, priorityOverride,
				[]Match{matchIPv4, matchICMP, matchEntered, matchRouter(router), matchExact(FieldDestinationIP, ip), matchExact(FieldFragment, 0), matchEchoRequest},
				[]Action{
					Move{FieldEthDestination, FieldEthSource}, Move{FieldSourceIP, FieldDestinationIP}, SetField{FieldSourceIP, ip}, SetField{FieldTTL, 64}, SetField{FieldICMPType, ICMPEchoReply},
					SetField{registerHolder, holderAnswered}, Track{RegisterSlot, TableGatewayZone},
				}}
		},
		shapeGatewayInbound: func(router, ip, _ uint64) Rule {
			return Rule{TableGatewayInbound, priorityNormal, []Match{matchIPv4, matchEntered, matchRouter(router), matchExact(FieldDestinationIP, ip)},
				[]Action{TrackTranslated{RegisterSlot, TableGatewayZone}}}
		},
		shapeGatewayRoutedInbound: func(router, _, _ uint64) Rule {
			return Rule{TableGatewayInbound, priorityNormal, []Match{matchIPv4, matchEntered, matchRouter(router)}, checkOutsideSource}
		},
		// A default route would lead the gateway's own address to a guest.
		shapeGatewayOwnAddress: func(router, ip, _ uint64) Rule {
			return Rule{TableGatewayInbound, priorityNormal + 1, []Match{matchIPv4, matchEntered, matchRouter(router), matchExact(FieldDestinationIP, ip)}, nil}
		},
		// The high word of the value is the slot. If the switch answers, it is a flag instead, above the router.
		shapeGatewayARP: func(address, _, value uint64) Rule {
			network, ip := unpackWords(address)
			slot, router := unpackWords(value)
			actions := newSharedRequest(RequestGatewayARP, slot)
			if slot&soleCandidateFlag != 0 {
				actions = []Action{
					SetField{FieldEthDestination, uint64(entry.GetFloatingMAC(entry.IP(ip)))}, SetField{RegisterNeighborIP, ip}, SetField{RegisterRouter, router},
					Resubmit{TableGatewayHolder}, Resubmit{TableGatewayInbound},
				}
			}
			return Rule{TableProviderInput, priorityGuard + 10, []Match{matchARP, matchExact(RegisterNetwork, network), matchExact(FieldARPTargetIP, ip), matchARPRequest}, actions}
		},
		// Another machine uses the address.
		shapeGatewayConflict: func(address, _, slot uint64) Rule {
			network, ip := unpackWords(address)
			return Rule{TableProviderInput, priorityGuard + 11, []Match{matchARP, matchExact(RegisterNetwork, network), matchExact(FieldARPSenderIP, ip)}, newSharedRequest(RequestGatewayARP, slot)}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindLocalGateway: {
			compileLocalGateway,
			func(record entry.Record, names Names) string {
				gateway := record.LocalGateway()
				return fmt.Sprintf("%s: this hypervisor may hold its gateway %s in %s", names.Router(gateway.Router), gateway.IP, names.Network(gateway.Network))
			},
		},
	},
}

const soleCandidateFlag = 1 << 16

func loadGateway(slot, address uint64) []Action {
	network, ip := unpackWords(address)
	return []Action{SetField{RegisterSlot, slot}, SetField{RegisterNetwork, network}, SetField{FieldEthSource, uint64(entry.GetFloatingMAC(entry.IP(ip)))}}
}

func compileLocalGateway(record entry.Record) flowList {
	gateway := record.LocalGateway()
	slot, router, ip, address := uint64(gateway.Slot), uint64(gateway.Router), uint64(gateway.IP), packWords(gateway.Network, uint32(gateway.IP))
	outbound, inbound := newFlow(shapeGatewayOutbound, router, 0, slot<<32|ip), newFlow(shapeGatewayInbound, router, ip, 0)
	var ownAddress, source, ownSource Flow
	if gateway.IsSNATDisabled && !gateway.IsTrusted {
		source, ownSource = newFlow(shapeGatewaySource, router, 0, 0), newFlow(shapeGatewayOwnSource, router, ip, 0)
	}
	if gateway.IsSNATDisabled {
		ownAddress = newFlow(shapeGatewayOwnAddress, router, ip, 0)
		outbound, inbound = newFlow(shapeGatewayRoutedOutbound, router, uint64(gateway.Network), slot<<32|ip), newFlow(shapeGatewayRoutedInbound, router, 0, 0)
	}
	arpValue := slot << 32
	if gateway.IsSoleCandidate {
		arpValue = soleCandidateFlag<<32 | router
	}
	return flowList{
		outbound, inbound, newFlow(shapeGatewayTunnel, router, address, 0), newFlow(shapeGatewayZone, slot, router, address),
		newFlow(shapeGatewayInput, address, 0, router), newFlow(shapeGatewayEntry, router, 0, slot), newFlow(shapeGatewayEcho, router, ip, 0),
		newFlow(shapeGatewayARP, address, 0, arpValue), newFlow(shapeGatewayConflict, address, 0, slot), newFlow(shapePortAgent, slot, 0, 0),
		ownAddress, source, ownSource,
	}
}
