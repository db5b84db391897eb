package flow

import (
	"fmt"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// linkLocalAliasFeature converts between the link-local address of a guest's MAC and the one by which the network knows its port.
// It does so before port security and at the output, so all other tables and the agent see only the alias.
var linkLocalAliasFeature = feature{
	// The scope is the slot. The address of the key is the one that the flow matches, and the wide value replaces it.
	wideTemplates: map[shape]wideTemplate{
		shapeAliasedSource: func(slot, _ uint64, guest Bits, _ uint64, alias Bits) Rule {
			return newIPv6Rule(TablePortSecurity, priorityNormal+1, appendWidePrefix([]Match{matchExact(RegisterSlot, slot)}, FieldSourceIPv6, guest, 128),
				SetWideField{FieldSourceIPv6, alias}, Resubmit{TablePortSecurity})
		},
		shapeAliasedAdvertisement: func(slot, _ uint64, guest Bits, _ uint64, alias Bits) Rule {
			return newIPv6Rule(TablePortSecurity, priorityNormal+2, appendWidePrefix(matchDiscovery(ICMPv6NeighborAdvertisement, matchExact(RegisterSlot, slot)), FieldNeighborTarget, guest, 128),
				SetWideField{FieldNeighborTarget, alias}, Resubmit{TablePortSecurity})
		},
		shapeAliasedDestination: func(slot, _ uint64, alias Bits, _ uint64, guest Bits) Rule {
			return newIPv6Rule(TableOutput, priorityGuard+4, appendWidePrefix([]Match{matchExact(RegisterSlot, slot)}, FieldDestinationIPv6, alias, 128),
				SetWideField{FieldDestinationIPv6, guest}, Resubmit{TableOutput})
		},
		// The guest is in the solicited-node group of its own address. It could answer a unicast without its MAC (RFC 4861, 7.2.4).
		shapeAliasedSolicitation: func(slot, _ uint64, alias Bits, _ uint64, guest Bits) Rule {
			suffix := guest.Low & 0xff_ffff
			group := Bits{High: 0xff02 << 48, Low: 0x1_ff00_0000 | suffix}
			return newIPv6Rule(TableOutput, priorityGuard+5, appendWidePrefix(matchDiscovery(ICMPv6NeighborSolicitation, matchExact(RegisterSlot, slot)), FieldNeighborTarget, alias, 128),
				SetField{FieldEthDestination, 0x3333_ff00_0000 | suffix}, SetWideField{FieldDestinationIPv6, group}, SetWideField{FieldNeighborTarget, guest}, Resubmit{TableOutput})
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindLinkLocalAlias: {
			func(record entry.Record) flowList {
				port := record.LinkLocalAlias()
				slot, guest := uint64(port.Slot), port.InterfaceMAC.ComputeLinkLocal()
				return flowList{
					newWideFlow(shapeAliasedSource, slot, 0, guest, 0, port.Alias), newWideFlow(shapeAliasedAdvertisement, slot, 0, guest, 0, port.Alias),
					newWideFlow(shapeAliasedDestination, slot, 0, port.Alias, 0, guest), newWideFlow(shapeAliasedSolicitation, slot, 0, port.Alias, 0, guest),
				}
			},
			func(record entry.Record, names Names) string {
				port := record.LinkLocalAlias()
				return fmt.Sprintf("%s: has %s, which is %s in the network", names.Port(port.Slot), port.InterfaceMAC.ComputeLinkLocal(), port.Alias)
			},
		},
	},
}
