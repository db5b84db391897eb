package flow

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// VRRPGroup, 224.0.0.18, is the only multicast group whose packets are forwarded.
const VRRPGroup entry.IP = 0xe0000012

const (
	// A pair yields to the port's own addresses.
	priorityPair = priorityNormal - 1
	// A virtual prefix yields to assigned IPs. A single address does not, because an unbound port usually reserves it.
	priorityVirtualPrefix  = priorityNormal - 50
	priorityVirtualAddress = priorityNormal + 50
)

var (
	matchARPRequest = matchExact(FieldARPOperation, ARPRequest)
	matchARPReply   = matchExact(FieldARPOperation, ARPReply)
	matchNoLookup   = matchExact(RegisterLookup, lookupNone)
)

func packPrefix(prefix entry.Prefix) uint64 {
	return packWords(uint32(prefix.Length), uint32(prefix.IP))
}

func appendPackedPrefix(matches []Match, field Field, packed uint64) []Match {
	return appendPrefix(matches, field, packed&(1<<32-1), uint8(packed>>32&63))
}

// matchPair takes the slot above a packed prefix as scope.
func matchPair(ethType Match, source Field, scope, mac uint64) []Match {
	matches := []Match{ethType, matchExact(RegisterSlot, scope>>40)}
	if mac != 0 {
		matches = append(matches, matchExact(FieldEthSource, mac))
	}
	return appendPackedPrefix(matches, source, scope)
}

// addressPairFeature admits further source addresses, and finds their holders in TableLearned.
var addressPairFeature = feature{
	staticRules: []Rule{
		{TableConntrack, priorityService, []Match{matchARP, matchSending, matchARPReply}, nil},
		{TableLocalSwitch, priorityService, []Match{matchARP, matchTunnel}, newSharedRequest(RequestTunnelARP, meterTunnelARP)},
		{TableLearned, priorityDefault + 2, []Match{matchExact(RegisterDelivering, 1)}, nil},
		{TableLearned, priorityDefault + 1, []Match{matchFromProvider}, newSharedRequest(RequestResolve, meterProviderARPRequest)},
		{TableLearned, priorityDefault, nil, newRequest(RequestResolve)},
	},
	templates: map[shape]template{
		shapeTunnelARP: func(_, tunnelIP, _ uint64) Rule {
			return Rule{TableClassify, priorityNormal, []Match{matchARP, matchExact(FieldTunnelDestination, tunnelIP), matchTunnel}, []Action{Resubmit{TableTunnelSource}}}
		},
		shapePairIP: func(scope, mac, _ uint64) Rule {
			return Rule{TablePortSecurity, priorityPair, matchPair(matchIPv4, FieldSourceIP, scope, mac), []Action{Resubmit{TablePortContext}}}
		},
		shapePairARP: func(scope, mac, _ uint64) Rule {
			return Rule{TablePortSecurity, priorityPair, matchPair(matchARP, FieldARPSenderIP, scope, mac), append(newRequest(RequestPortARP), Resubmit{TablePortContext})}
		},
		// The switch must not answer an announcement with the former holder's MAC.
		shapePairAnnouncement: func(scope, mac, _ uint64) Rule {
			return Rule{TablePortSecurity, priorityPair + 2, appendPackedPrefix(matchPair(matchARP, FieldARPSenderIP, scope, mac), FieldARPTargetIP, scope), newRequest(RequestPortARP)}
		},
		shapePortVRRP: func(slot, _, _ uint64) Rule {
			return Rule{TableRouterInput, priorityOverride, []Match{matchIPv4, matchExact(RegisterSlot, slot), matchExact(FieldDestinationIP, uint64(VRRPGroup))},
				[]Action{SetField{RegisterNeighborIP, uint64(VRRPGroup)}, Resubmit{TableLearned}}}
		},
		shapePortDelivery: func(slot, _, _ uint64) Rule {
			return Rule{TableOutput, priorityService, []Match{matchIPv4, matchExact(RegisterSlot, slot), matchExact(RegisterDelivering, 0)},
				[]Action{SetField{RegisterDelivering, 1}, Resubmit{TableLearned}, Resubmit{TableOutput}}}
		},
		shapePortUnfiltered: func(slot, _, _ uint64) Rule {
			return Rule{TableConntrack, priorityService, []Match{matchIPv4, matchExact(RegisterSlot, slot)}, []Action{Resubmit{TableAdmitted}}}
		},
		shapeVirtualPrefix: func(network, prefix, _ uint64) Rule {
			priority := uint16(priorityVirtualPrefix)
			if prefix>>32 == 32 {
				priority = priorityVirtualAddress
			}
			return Rule{TableNeighbors, priority, append(appendPackedPrefix(nil, RegisterNeighborIP, prefix), matchNoLookup, matchExact(RegisterNetwork, network)),
				[]Action{Resubmit{TableLearned}}}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindPortSecurity: {
			func(record entry.Record) flowList {
				slot := uint64(record.PortSecurity().Slot)
				var list flowList
				flows := append(list[:0], newFlow(shapePortVRRP, slot, 0, 0), newFlow(shapePortDelivery, slot, 0, 0))
				if record.PortSecurity().IsDisabled {
					flows = append(flows, newFlow(shapePortUnfiltered, slot, 0, 0))
				}
				if mac := uint64(record.PortSecurity().MAC); mac != 0 {
					copy(list[len(flows):], []Flow{
						newFlow(shapePhysicalSource, slot, 0, mac), newFlow(shapePhysicalSource, slot, 1, mac), newFlow(shapeOwnPairARP, slot, mac, 0), newFlow(shapeOwnClaim, slot, mac, 0),
					})
				}
				return list
			},
			func(record entry.Record, names Names) string {
				if record.PortSecurity().IsDisabled {
					return names.Port(record.PortSecurity().Slot) + ": port security is disabled"
				}
				return names.Port(record.PortSecurity().Slot) + ": has allowed address pairs"
			},
		},
		entry.KindPortAddressPair: {
			func(record entry.Record) flowList {
				pair := record.PortAddressPair()
				scope, mac := uint64(pair.Slot)<<40|packPrefix(pair.Prefix), uint64(pair.MAC)
				flows := flowList{newFlow(shapePairIP, scope, mac, 0), newFlow(shapePairARP, scope, mac, 0)}
				if pair.Prefix.Length == 32 {
					flows[2] = newFlow(shapePairAnnouncement, scope, mac, 0)
				}
				return flows
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: may send from %s", names.Port(record.PortAddressPair().Slot), record.PortAddressPair().Prefix)
			},
		},
		entry.KindVirtualPrefix: {
			func(record entry.Record) flowList {
				network, virtual := uint64(record.Partition.Number()), record.VirtualPrefix()
				var meter Flow
				if virtual.Tenant != 0 {
					meter = newFlow(shapeTenantMeter, network, packPrefix(virtual.Prefix), uint64(virtual.Tenant))
				}
				if ip := uint64(virtual.Prefix.IP); virtual.IsInProvider && virtual.Prefix.Length == 32 {
					return flowList{newFlow(shapeProviderVirtualARP, network, ip, 0), newFlow(shapeProviderVirtualAddress, network, ip, 0), meter}
				}
				return flowList{newFlow(shapeVirtualPrefix, network, packPrefix(virtual.Prefix), 0), meter}
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: ports may announce addresses of %s", names.Network(record.Partition.Number()), record.VirtualPrefix().Prefix)
			},
		},
	},
}
