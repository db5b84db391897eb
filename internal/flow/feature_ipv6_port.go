package flow

import (
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// registerIPv6Verdict passes a result of TableIPv6Source or TableIPv6Port to the next tables.
const registerIPv6Verdict = RegisterNeighborIP

// The results of TableIPv6Source: what the address in RegisterNeighborIPv6 is to the sending port.
const (
	sourceUnverified = iota
	sourceOwn
	sourcePair
)

// The results of TableIPv6Port.
const (
	portFiltered = 4 + iota
	portUnfiltered
	// portForeignAddress is for a port in another tenant's network, and a destination that is not one of its addresses.
	portForeignAddress
)

// registerTargetChecked is 1 once TableIPv6Source runs for the target of an advertisement.
const registerTargetChecked = RegisterMark

// priorityIPv6Destination is that of the first entry.IPv6Source. It is above priorityNormal for the last one too.
const priorityIPv6Destination = 1000

var (
	matchUnverifiedSource = matchExact(registerIPv6Verdict, sourceUnverified)
	// restoreMulticastMAC precedes the delivery of a multicast that has traveled to the port's own MAC. The guest may listen on a device with another.
	restoreMulticastMAC = []Action{
		SetField{FieldEthDestination, uint64(GetMulticastMAC(entry.IPv6{}))}, MoveBits{FieldDestinationIPv6, FieldEthDestination, 0, 32}, Resubmit{TableIPv6Conntrack},
	}
	matchUnicastMAC = matchMasked(FieldEthDestination, 0, multicastBit)
)

// NewIPv6AnswerActions returns the actions that deliver a packet to the port in slot, whatever its rules. It gets the MAC of the pair that it is for.
func NewIPv6AnswerActions(slot uint16) []Action {
	return append([]Action{SetField{RegisterSlot, uint64(slot)}}, deliverIPv6Answer...)
}

var deliverIPv6Answer = []Action{
	clearNeighborIPv6, SetField{RegisterRequest, uint64(requestIPv6Answer)}, SetField{RegisterReceiving, 1}, SetField{RegisterRouted, 1}, Resubmit{TableIPv6Port},
}

// ipv6PortFeature is the port security of IPv6. A port without an entry.IPv6Port neither sends nor receives it.
var ipv6PortFeature = feature{
	staticRules: slices.Concat([]Rule{
		{TableIPv6Source, priorityDefault, nil, []Action{SetField{registerIPv6Verdict, sourceUnverified}, Resubmit{TableIPv6Sender}}},

		// A guest may have any link-local address, or none yet. The agent answers it all the same.
		newIPv6Rule(TableIPv6Sender, priorityService, matchDiscovery(ICMPv6RouterSolicitation), newRequest(RequestIPv6Configuration)...),
		newIPv6Rule(TableIPv6Sender, priorityService, matchIPv6Prefix(FieldDestinationIPv6, allDHCPServers.AsPrefix(), matchUDP, matchExact(FieldUDPDestination, dhcpv6ServerPort)),
			newRequest(RequestIPv6Configuration)...),
		newIPv6Rule(TableIPv6Sender, priorityService, matchIPv6Prefix(FieldSourceIPv6, entry.LinkLocalRange, matchDiscovery(ICMPv6NeighborSolicitation, matchUnverifiedSource)...),
			newRequest(RequestIPv6Solicitation)...),
		// A pair for all addresses would admit a probe for a duplicate address. Addresses are unique, so a probe needs no answer.
		newIPv6Rule(TableIPv6Sender, priorityOverride, matchIPv6Prefix(FieldSourceIPv6, entry.IPv6{}.AsPrefix())),
		{TableIPv6Sender, priorityOverride - 1, []Match{matchUnverifiedSource}, nil},
		newIPv6Rule(TableIPv6Sender, priorityNormal, matchDiscovery(ICMPv6NeighborAdvertisement, matchExact(registerTargetChecked, 0)),
			SetField{registerTargetChecked, 1}, Move{FieldNeighborTarget, RegisterNeighborIPv6}, Resubmit{TableIPv6Source}),
		{TableIPv6Sender, priorityDefault, nil, []Action{clearNeighborIPv6, Resubmit{TableIPv6SourceMAC}, Resubmit{TablePortContext}}},
		{Table: TableIPv6SourceMAC},

		newIPv6Rule(TableConntrack, priorityIPv6, nil, Resubmit{TableIPv6Port}),
		{Table: TableIPv6Port},

		{TableIPv6Conntrack, priorityGuard + 1, []Match{matchExact(RegisterRequest, uint64(requestIPv6Answer))}, []Action{Resubmit{TableOutput}}},
		newIPv6Rule(TableIPv6Conntrack, priorityGuard, matchIPv6Prefix(FieldDestinationIPv6, multicastRange, matchDiscovery(ICMPv6NeighborSolicitation, matchReceiving, matchUnicastMAC)...),
			restoreMulticastMAC...),
		newIPv6Rule(TableIPv6Conntrack, priorityGuard, matchIPv6Prefix(FieldDestinationIPv6, VRRPGroupIPv6.AsPrefix(), matchReceiving, matchUnicastMAC),
			restoreMulticastMAC...),
		newIPv6Rule(TableIPv6Conntrack, priorityService, matchDiscovery(ICMPv6NeighborSolicitation, matchReceiving), Resubmit{TableOutput}),
		newIPv6Rule(TableIPv6Conntrack, priorityService, matchDiscovery(ICMPv6NeighborAdvertisement, matchReceiving), Resubmit{TableOutput}),
		newIPv6Rule(TableIPv6Conntrack, priorityService, matchDiscovery(ICMPv6RouterAdvertisement, matchReceiving, matchFromProvider), Resubmit{TableOutput}),
		newIPv6Rule(TableIPv6Conntrack, priorityNormal, []Match{matchExact(registerIPv6Verdict, portFiltered)}, trackActions...),
		newIPv6Rule(TableIPv6Conntrack, priorityNormal+1, []Match{matchExact(registerIPv6Verdict, portUnfiltered), matchUnfragmented}, trackCopyActions...),
		newIPv6Rule(TableIPv6Conntrack, priorityNormal, []Match{matchExact(registerIPv6Verdict, portUnfiltered)}, Resubmit{TableAdmitted}),
		{Table: TableIPv6Conntrack},
	}),
	wideTemplates: map[shape]wideTemplate{
		// The operands have the verdict, the prefix length and the MAC.
		shapeIPv6Source: func(slot, operands uint64, ip Bits, _ uint64, _ Bits) Rule {
			verdict, matches := operands>>56, matchIPv6Prefix(RegisterNeighborIPv6, entry.IPv6Prefix{IP: entry.IPv6(ip), Length: uint8(operands >> 48)}, matchExact(RegisterSlot, slot))
			if mac := operands & FieldEthSource.FullMask().Low; mac != 0 {
				matches = append(matches, matchExact(FieldEthSource, mac))
			}
			return Rule{TableIPv6Source, priorityNormal - uint16(verdict), matches, []Action{SetField{registerIPv6Verdict, verdict}, Resubmit{TableIPv6Sender}}}
		},
		shapeIPv6Input: func(slot, _ uint64, _ Bits, _ uint64, _ Bits) Rule {
			return newIPv6Rule(TablePortSecurity, priorityNormal, []Match{matchExact(RegisterSlot, slot)}, Move{FieldSourceIPv6, RegisterNeighborIPv6}, Resubmit{TableIPv6Source})
		},
		shapeIPv6SourceMAC: func(slot, _ uint64, _ Bits, mac uint64, _ Bits) Rule {
			return Rule{TableIPv6SourceMAC, priorityNormal, []Match{matchExact(RegisterSlot, slot)}, []Action{SetField{FieldEthSource, mac}}}
		},
		shapeIPv6Port: func(slot, _ uint64, _ Bits, verdict uint64, _ Bits) Rule {
			return Rule{TableIPv6Port, priorityNormal, []Match{matchExact(RegisterSlot, slot)}, []Action{SetField{registerIPv6Verdict, verdict}, Resubmit{TableIPv6Conntrack}}}
		},
		shapeIPv6ForeignReceiver: func(slot, _ uint64, _ Bits, _ uint64, _ Bits) Rule {
			return Rule{TableIPv6Port, priorityNormal + 1, []Match{matchExact(RegisterSlot, slot), matchReceiving},
				[]Action{SetField{registerIPv6Verdict, portForeignAddress}, Resubmit{TableIPv6Conntrack}}}
		},
		// The operands have the index above the prefix length.
		shapeIPv6Destination: func(slot, operands uint64, ip Bits, mac uint64, _ Bits) Rule {
			return newIPv6Rule(TableIPv6Port, priorityIPv6Destination-uint16(operands>>8),
				matchIPv6Prefix(FieldDestinationIPv6, entry.IPv6Prefix{IP: entry.IPv6(ip), Length: uint8(operands)}, matchExact(RegisterSlot, slot), matchReceiving),
				SetField{FieldEthDestination, mac}, SetField{registerIPv6Verdict, portFiltered}, Resubmit{TableIPv6Conntrack})
		},
		shapeIPv6Transfer: func(scope, mac uint64, _ Bits, slot uint64, _ Bits) Rule {
			return convertToIPv6(migrationFeature.templates[shapeTransfer](scope, mac, slot))
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindIPv6Port: {
			compileIPv6Port,
			func(record entry.Record, names Names) string {
				return names.Port(record.IPv6Port().Slot) + ": has IPv6"
			},
		},
		entry.KindIPv6Source: {
			func(record entry.Record) flowList {
				source, verdict := record.IPv6Source(), uint64(sourceOwn)
				if source.IsPair {
					verdict = sourcePair
				}
				slot, length := uint64(source.Slot), uint64(source.Prefix.Length)
				flows := flowList{newWideFlow(shapeIPv6Source, slot, verdict<<56|length<<48|uint64(source.MAC), source.Prefix.IP, 0, entry.IPv6{})}
				if source.SelectsMAC {
					flows[1] = newWideFlow(shapeIPv6Destination, slot, uint64(source.Index)<<8|length, source.Prefix.IP, uint64(source.MAC), entry.IPv6{})
				}
				return flows
			},
			func(record entry.Record, names Names) string {
				return fmt.Sprintf("%s: may use %s", names.Port(record.IPv6Source().Slot), record.IPv6Source().Prefix)
			},
		},
	},
}

func compileIPv6Port(record entry.Record) (list flowList) {
	port, verdict := record.IPv6Port(), uint64(portFiltered)
	if port.IsUnfiltered {
		verdict = portUnfiltered
	}
	slot, mac := uint64(port.Slot), uint64(port.MAC)
	flows := append(list[:0], newFlow(shapeIPv6Input, slot, 0, 0), newFlow(shapeIPv6SourceMAC, slot, 0, mac), newFlow(shapeIPv6Port, slot, 0, verdict), newFlow(shapeIPv6OwnClaim, slot, mac, 0))
	if port.IsForeign {
		flows = append(flows, newFlow(shapeIPv6ForeignReceiver, slot, 0, 0))
	}
	if network := uint64(port.ArrivalNetwork); network != 0 {
		copy(list[len(flows):], []Flow{newFlow(shapeIPv6Transfer, uint64(TransferOriginal)|network, mac, slot), newFlow(shapeIPv6Transfer, uint64(TransferReply)|network, mac, slot)})
	}
	return list
}

// convertToIPv6 returns rule, which must name no IPv4 address, for IPv6 packets.
func convertToIPv6(rule Rule) Rule {
	rule.Matches = slices.Clone(rule.Matches)
	rule.Matches[slices.Index(rule.Matches, matchIPv4)] = matchIPv6
	return rule
}
