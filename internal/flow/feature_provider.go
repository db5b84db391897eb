package flow

import (
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// priorityProvider is above that of a virtual prefix, whose other addresses may be on the physical network.
const priorityProvider = priorityVirtualPrefix + 1

// version4FlowsBit, in the Value of a flow, stands for the HasVersion4Flows of an entry.Provider.
const version4FlowsBit = 1 << 48

var matchFromProvider = matchExact(RegisterOrigin, originProvider)

// AppendProvider appends the flows that connect network to an OpenFlow port.
func AppendProvider(flows []Flow, network uint32, provider entry.Provider, port uint32) []Flow {
	scope, segment := uint64(network), packWords(uint32(provider.VLAN), port)
	if provider.VLAN != 0 {
		flows = append(flows, newFlow(shapeProviderARPInput, 0, segment, scope))
	}
	var guards uint64
	if provider.HasVersion4Flows {
		guards = version4FlowsBit
	}
	return append(flows, newFlow(shapeProviderInput, 0, segment, scope), newFlow(shapeProviderOutput, scope, 0, guards|segment),
		newFlow(shapeProviderNeighbor, scope, 0, 0), newFlow(shapeProviderARP, scope, 0, guards), newFlow(shapeProviderResolved, scope, 0, 0))
}

// GetSimulatedPort returns the OpenFlow number of a physical network on a switch without bindings. It is above every slot.
func GetSimulatedPort(physicalNetwork entry.NameHash) uint32 { return 1<<30 | physicalNetwork.High>>2 }

// NarrowSimulatedPort replaces a GetSimulatedPort in f with a number that Open vSwitch accepts.
// Physical networks can collide in that range, so it is only for benchmarks.
func NarrowSimulatedPort(f Flow) Flow {
	const firstPort, firstReservedPort = PortTunnel + 1, 0xff00
	narrow := func(segment uint64) uint64 {
		vlan, port := unpackWords(segment)
		return packWords(uint32(vlan), uint32(firstPort+port%(firstReservedPort-firstPort)))
	}
	switch f.Key.getShape() {
	case shapeProviderInput, shapeProviderARPInput:
		f.Key[1] = narrow(f.Key[1])
	case shapeProviderOutput:
		f.Value = narrow(f.Value)
	}
	return f
}

func matchSegment(segment uint64) []Match {
	vlan, port := unpackWords(segment)
	if vlan != 0 {
		vlan |= VLANPresent
	}
	return []Match{matchExact(FieldInPort, port), matchExact(FieldVLAN, vlan)}
}

func enterProviderNetwork(network uint64) []Action {
	return []Action{SetField{RegisterNetwork, network}, SetField{RegisterOrigin, originProvider}, Resubmit{TableProviderInput}}
}

// providerFeature sends all of a network's packets for other hosts to a physical
// network. Each switch answers the ARP requests from there for its own ports only.
var providerFeature = feature{
	staticRules: []Rule{
		// The agent comes last, so that its meter drops no packet of a guest.
		{TableProviderInput, priorityNormal, []Match{matchARP, matchARPRequest}, slices.Concat(
			[]Action{Move{FieldARPTargetIP, RegisterNeighborIP}, Resubmit{TableNeighbors}}, newSharedRequest(RequestProviderARP, meterProviderARPRequest))},
		{TableProviderInput, priorityNormal, []Match{matchARP, matchARPReply}, slices.Concat(
			[]Action{Resubmit{TableLocalSwitch}}, newSharedRequest(RequestProviderARP, meterProviderARPReply))},
		{TableProviderInput, priorityNormal, []Match{matchIPv4}, []Action{Resubmit{TableLocalSwitch}}},
		{Table: TableProviderInput},

		// A request passes local switching, and returns for its answer if the MAC is a local one.
		{TableResolved, priorityNormal + 1, []Match{matchARP, matchSending, matchFromProvider}, []Action{Resubmit{TableLocalSwitch}}},
		{TableConntrack, priorityService, []Match{matchARP, matchReceiving, matchARPRequest}, []Action{Resubmit{TableResolved}}},
		{TableConntrack, priorityService, []Match{matchARP, matchReceiving, matchARPReply}, []Action{Resubmit{TableOutput}}},
		{TableLocalSwitch, priorityDefault + 2, []Match{matchFromProvider}, nil},
	},
	templates: map[shape]template{
		shapeProviderInput: func(_, segment, network uint64) Rule {
			actions := enterProviderNetwork(network)
			if segment>>32 != 0 {
				actions = append([]Action{PopVLAN{}}, actions...)
			}
			return Rule{TableClassify, priorityNormal + 1, matchSegment(segment), actions}
		},
		// An ARP request keeps its tag for the answer.
		shapeProviderARPInput: func(_, segment, network uint64) Rule {
			return Rule{TableClassify, priorityNormal + 2, slices.Concat([]Match{matchARP}, matchSegment(segment), []Match{matchARPRequest}), enterProviderNetwork(network)}
		},
		shapeProviderOutput: func(network, _, value uint64) Rule {
			vlan, port := unpackWords(value &^ version4FlowsBit)
			actions := []Action{Output{uint32(port)}}
			if vlan != 0 {
				// A VRRP advertisement may have further receivers.
				actions = []Action{PushVLAN{}, SetField{FieldVLAN, VLANPresent | vlan}, Output{uint32(port)}, PopVLAN{}}
			}
			if value&version4FlowsBit != 0 {
				actions = append([]Action{Resubmit{TablePhysicalSource}}, actions...)
			}
			return Rule{TableRemoteSwitch, priorityOverride, []Match{matchExact(RegisterNetwork, network)}, actions}
		},
		shapeProviderNeighbor: func(network, _, _ uint64) Rule {
			return Rule{TableNeighbors, priorityProvider, []Match{matchIPv4, matchNoLookup, matchExact(RegisterNetwork, network)}, []Action{Resubmit{TableLearned}}}
		},
		shapeProviderARP: func(network, _, guards uint64) Rule {
			actions := []Action{Resubmit{TableRemoteSwitch}}
			if guards != 0 {
				// The physical network does not return the request, so this switch then answers for its own ports' pairs as all others do.
				actions = []Action{
					Push{FieldEthSource}, Push{FieldARPSenderMAC}, Resubmit{TableRemoteSwitch}, Pop{FieldARPSenderMAC}, Pop{FieldEthSource},
					SetField{RegisterOrigin, originProvider}, Resubmit{TableNeighbors},
				}
			}
			return Rule{TableNeighbors, priorityProvider, []Match{matchARP, matchExact(RegisterOrigin, originVerified), matchExact(RegisterNetwork, network)}, actions}
		},
		shapeProviderResolved: func(network, _, _ uint64) Rule {
			return Rule{TableResolved, priorityNormal - 1, []Match{matchIPv4, matchExact(RegisterNetwork, network)},
				[]Action{SetField{RegisterRouted, 1}, Resubmit{TableLocalSwitch}}}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindProvider: {describe: func(record entry.Record, names Names) string {
			if vlan := record.Provider().VLAN; vlan != 0 {
				return fmt.Sprintf("%s: is VLAN %d of a physical network", names.Network(record.Partition.Number()), vlan)
			}
			return names.Network(record.Partition.Number()) + ": is a flat physical network"
		}},
	},
}
