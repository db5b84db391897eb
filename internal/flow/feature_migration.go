package flow

import (
	"fmt"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Values of RegisterDestination, above those of a router.
const (
	copiedToTarget = 4
	copiedToBoth   = 8
	copiedMask     = copiedToTarget | copiedToBoth
)

// A transfer packet recreates a connection on a migration's target, and is not delivered. Its source MAC
// is the port's. Its destination MAC is one of these above the connection's ct_mark, which no port's MAC can be.
const (
	TransferOriginal entry.MAC = 0xfffe << 32
	TransferReply    entry.MAC = 0xfffd << 32
)

// migrationFeature sends each packet for a migrating port to both of its hypervisors, so that no switch needs to know when the guest moves.
// In a provider network the physical switches follow the guest instead, so only the guest may send from its MAC.
var migrationFeature = feature{
	staticRules: []Rule{
		{TableLocalSwitch, priorityDefault + 3, []Match{matchExact(RegisterDestination, copiedToBoth)}, nil},
		{TableZone, priorityService, []Match{matchExact(RegisterOrigin, originTransfer)}, nil},
	},
	templates: map[shape]template{
		shapeOwnCopy: func(_, tunnelIP, _ uint64) Rule {
			return Rule{TableCopy, priorityNormal, []Match{matchExact(FieldTunnelDestination, tunnelIP)}, nil}
		},
		// A packet from the tunnel is not copied again, because a switch ignores an output to the input port.
		shapeTunnelCopy: func(_, _, tunnelIP uint64) Rule {
			return Rule{TableCopy, priorityDefault, nil, []Action{SetField{FieldTunnelSource, tunnelIP}, Output{PortTunnel}}}
		},
		shapeMigrationCopy: func(network, key, value uint64) Rule {
			copied := entry.Entry{Key: key, Value: value}.MigrationCopy()
			var before, after uint64 = copiedToTarget, copiedToBoth
			if copied.IsTarget {
				before, after = 0, copiedToTarget
			}
			mac, tunneledMAC := uint64(copied.MAC), copied.MAC
			if copied.Tag != 0 {
				tunneledMAC = copied.Tag.ApplyTo(copied.MAC)
			}
			return Rule{TableLocalSwitch, priorityNormal + 50,
				[]Match{matchMasked(RegisterDestination, before, copiedMask), matchExact(RegisterNetwork, network), matchExact(FieldEthDestination, mac)}, []Action{
					SetField{FieldEthDestination, uint64(tunneledMAC)}, SetField{FieldTunnelID, network}, SetField{FieldTunnelDestination, uint64(copied.TunnelIP)},
					Resubmit{TableCopy}, SetField{FieldEthDestination, mac}, SetField{RegisterDestination, after}, Resubmit{TableLocalSwitch},
				}}
		},
		shapeMigrationRARP: func(slot, mac, network uint64) Rule {
			return Rule{TablePortSecurity, priorityNormal, []Match{matchExact(FieldEthType, EthTypeRARP), matchExact(RegisterSlot, slot), matchExact(FieldEthSource, mac)},
				[]Action{SetField{RegisterNetwork, network}, Resubmit{TableRemoteSwitch}}}
		},
		shapeMigrationARP: func(slot, _, sourceMAC uint64) Rule {
			return Rule{TableConntrack, priorityService + 1, []Match{matchARP, matchExact(RegisterSlot, slot), matchReceiving, matchFromProvider, matchARPRequest},
				slices.Concat(makeARPReply, []Action{SetField{FieldEthSource, sourceMAC}, Output{PortIngress}})}
		},
		// A local sender does not know whether the guest is here.
		shapePhysicalCopy: func(network, mac, _ uint64) Rule {
			return Rule{TableLocalSwitch, priorityNormal + 49,
				[]Match{matchMasked(RegisterDestination, 0, copiedMask), matchExact(RegisterOrigin, originVerified), matchExact(RegisterNetwork, network), matchExact(FieldEthDestination, mac)},
				[]Action{Resubmit{TableRemoteSwitch}, SetField{RegisterDestination, copiedToBoth}, Resubmit{TableLocalSwitch}}}
		},
		// The forced commit corrects the direction of an entry that the copy of a reply has created.
		shapeTransfer: func(scope, mac, slot uint64) Rule {
			prefix, network := unpackWords(scope)
			actions := newTransferActions(uint16(slot), entry.MAC(prefix<<32) == TransferOriginal)
			return Rule{TableLocalSwitch, priorityNormal - 1,
				[]Match{matchIPv4, matchExact(RegisterNetwork, network), matchTunnel, matchExact(FieldEthSource, mac), matchMasked(FieldEthDestination, prefix<<32, 0xffff<<32)}, actions}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindMigrationCopy: {
			func(record entry.Record) flowList {
				if record.MigrationCopy().IsProvider {
					return flowList{}
				}
				return flowList{newFlow(shapeMigrationCopy, uint64(record.Partition.Number()), record.Key, record.Value)}
			},
			func(record entry.Record, names Names) string {
				copied := record.MigrationCopy()
				return fmt.Sprintf("%s: %s migrates, and tunnel IP %s gets a copy", names.Network(record.Partition.Number()), copied.MAC, copied.TunnelIP)
			},
		},
		entry.KindPortMigration: {
			compilePortMigration,
			func(record entry.Record, names Names) string {
				return names.Port(record.PortMigration().Slot) + ": migrates"
			},
		},
	},
}

// NewTransferActions returns the actions with which a transfer packet recreates its connection in the zone of slot.
// They set RegisterOrigin in both layouts of the flags, so they suit any table. TableZone then drops the packet.
func NewTransferActions(slot uint16, isOriginal bool) []Action {
	return append([]Action{SetField{unpackedRegisters[RegisterOrigin], originTransfer}}, newTransferActions(slot, isOriginal)...)
}

func newTransferActions(slot uint16, isOriginal bool) []Action {
	actions := []Action{SetField{RegisterSlot, uint64(slot)}, SetField{RegisterOrigin, originTransfer}, MoveBits{FieldEthDestination, RegisterMark, 0, 32}, Track{RegisterSlot, TableZone}}
	if isOriginal {
		actions[len(actions)-1] = CommitMark{Zone: RegisterSlot, Mark: RegisterMark, Table: TableZone, Force: true}
	}
	return actions
}

func compilePortMigration(record entry.Record) (list flowList) {
	migration, flows := record.PortMigration(), make([]Flow, 0, len(list))
	slot, network, mac := uint64(migration.Slot), uint64(migration.Network), uint64(migration.MAC)
	// Each hypervisor answers ARP from a MAC of its own, so that no MAC moves between them.
	answerMAC := 0x0e47<<32 | mac&(1<<32-1)
	if migration.IsArriving {
		flows = append(flows, newFlow(shapeTransfer, uint64(TransferOriginal)|network, mac, slot), newFlow(shapeTransfer, uint64(TransferReply)|network, mac, slot))
		answerMAC += 1 << 32
	}
	if migration.IsProvider {
		flows = append(flows, newFlow(shapeMigrationRARP, slot, mac, network), newFlow(shapeMigrationARP, slot, 0, answerMAC), newFlow(shapePhysicalCopy, network, mac, 0))
	}
	copy(list[:], flows)
	return list
}
