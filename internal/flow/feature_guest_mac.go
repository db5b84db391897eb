package flow

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

const (
	multicastBit = 1 << 40
	// vrrpGroupMAC is the Ethernet address of VRRPGroup.
	vrrpGroupMAC = 0x01005e000012
)

// guestMACFeature converts between the MACs that a guest uses and the one by which the network knows its port.
// A physical network sees only the latter, and no multicast or broadcast other than ARP and RARP.
var guestMACFeature = feature{
	isGuard: true,
	staticRules: []Rule{
		{TableRemoteSwitch, priorityGuard, []Match{matchIPv4, matchMasked(FieldEthDestination, multicastBit, multicastBit)}, nil},
		{Table: TablePhysicalSource},
		// The learned flow of the advertisements would pass the request to each peer.
		{TableNeighbors, priorityGuard - 1, []Match{matchARP, matchExact(RegisterNeighborIP, uint64(VRRPGroup))}, nil},
		// An advertisement travels to each peer's own MAC, but the guest may listen on a device with another.
		{TableOutput, priorityGuard, []Match{matchIPv4, matchMasked(FieldEthDestination, 0, multicastBit), matchExact(FieldDestinationIP, uint64(VRRPGroup))},
			[]Action{SetField{FieldEthDestination, vrrpGroupMAC}, Resubmit{TableOutput}}},
		// A physical machine answers to the port's MAC, also if a pair's MAC has asked.
		{TableOutput, priorityGuard, []Match{matchARP, matchExact(RegisterDelivering, 0), matchARPReply},
			[]Action{SetField{RegisterDelivering, 1}, Resubmit{TableLearned}, Resubmit{TableOutput}}},
	},
	// The operand isARP selects the flow that also rewrites the MAC inside an ARP packet.
	templates: map[shape]template{
		// A routed packet has the MAC of a floating IP.
		shapePhysicalSource: func(slot, isARP, mac uint64) Rule {
			return newMACRewrite(Rule{TablePhysicalSource, priorityNormal, []Match{matchExact(RegisterSlot, slot), matchSending, matchExact(RegisterRouted, 0)},
				[]Action{SetField{FieldEthSource, mac}}}, isARP, SetField{FieldARPSenderMAC, mac})
		},
		shapeAliasDelivery: func(slot, operands, interfaceMAC uint64) Rule {
			return newMACRewrite(Rule{TableOutput, priorityGuard + 1, []Match{matchExact(RegisterSlot, slot), matchExact(FieldEthDestination, operands>>1)},
				[]Action{SetField{FieldEthDestination, interfaceMAC}, Resubmit{TableOutput}}}, operands&1, SetField{FieldARPTargetMAC, interfaceMAC})
		},
		// A guest would take the answer to its own probe or announcement for an address conflict.
		shapeOwnPairARP: func(slot, mac, _ uint64) Rule {
			return Rule{TableLocalSwitch, priorityGuard, []Match{matchARP, matchExact(RegisterSlot, slot), matchFromProvider, matchExact(FieldEthDestination, mac)}, nil}
		},
		// A machine that has missed the announcement of an alias still sends to the guest's MAC.
		shapeFormerMAC: func(address, interfaceMAC, slot uint64) Rule {
			network, ip := unpackWords(address)
			return Rule{TableLocalSwitch, priorityNormal - 2,
				[]Match{matchIPv4, matchExact(RegisterNetwork, network), matchExact(FieldEthDestination, interfaceMAC), matchExact(FieldDestinationIP, ip)},
				[]Action{SetField{RegisterSlot, slot}, SetField{RegisterReceiving, 1}, Resubmit{TablePortContext}}}
		},
		shapeAliasRARP: func(slot, interfaceMAC, alias uint64) Rule {
			return Rule{TablePortSecurity, priorityNormal + 1, []Match{matchExact(FieldEthType, EthTypeRARP), matchExact(RegisterSlot, slot), matchExact(FieldEthSource, interfaceMAC)},
				[]Action{SetField{FieldEthSource, alias}, Resubmit{TablePortSecurity}}}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindPortAlias: {
			func(record entry.Record) flowList {
				port := record.PortAlias()
				slot, alias, interfaceMAC := uint64(port.Slot), uint64(port.Alias), uint64(port.InterfaceMAC)
				return flowList{
					newFlow(shapePhysicalSource, slot, 0, alias), newFlow(shapePhysicalSource, slot, 1, alias), newFlow(shapeAliasRARP, slot, interfaceMAC, alias),
					newFlow(shapeAliasDelivery, slot, alias<<1, interfaceMAC), newFlow(shapeAliasDelivery, slot, alias<<1|1, interfaceMAC),
				}
			},
			func(record entry.Record, names Names) string {
				port := record.PortAlias()
				return fmt.Sprintf("%s: has %s, which is %s in the network", names.Port(port.Slot), port.InterfaceMAC, port.Alias)
			},
		},
	},
}

// newMACRewrite returns rule if isARP is 0, and otherwise its variant for ARP, which starts with arpAction.
func newMACRewrite(rule Rule, isARP uint64, arpAction Action) Rule {
	if isARP == 0 {
		return rule
	}
	return Rule{rule.Table, rule.Priority + 1, append([]Match{matchARP}, rule.Matches...), append([]Action{arpAction}, rule.Actions...)}
}
