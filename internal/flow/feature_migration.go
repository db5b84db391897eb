package flow

import (
	"fmt"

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
				[]Match{{RegisterDestination, before, copiedMask}, matchExact(RegisterNetwork, network), matchExact(FieldEthDestination, mac)}, []Action{
					SetField{FieldEthDestination, uint64(tunneledMAC)}, SetField{FieldTunnelID, network}, SetField{FieldTunnelDestination, uint64(copied.TunnelIP)},
					Resubmit{TableCopy}, SetField{FieldEthDestination, mac}, SetField{RegisterDestination, after}, Resubmit{TableLocalSwitch},
				}}
		},
		// The forced commit corrects the direction of an entry that the copy of a reply has created.
		shapeTransfer: func(scope, mac, slot uint64) Rule {
			prefix, network := unpackWords(scope)
			actions := []Action{SetField{RegisterSlot, slot}, SetField{RegisterOrigin, originTransfer}, MoveBits{FieldEthDestination, RegisterMark, 0, 32}, Track{RegisterSlot, TableZone}}
			if entry.MAC(prefix<<32) == TransferOriginal {
				actions[len(actions)-1] = CommitMark{RegisterSlot, RegisterMark, TableZone, true}
			}
			return Rule{TableLocalSwitch, priorityNormal - 1,
				[]Match{matchIPv4, matchExact(RegisterNetwork, network), matchTunnel, matchExact(FieldEthSource, mac), {FieldEthDestination, prefix << 32, 0xffff << 32}}, actions}
		},
	},
	entries: map[entry.Kind]entryDeclaration{
		entry.KindMigrationCopy: {
			func(record entry.Record) flowList {
				return flowList{newFlow(shapeMigrationCopy, uint64(record.Partition.Number()), record.Key, record.Value)}
			},
			func(record entry.Record, names Names) string {
				copied := record.MigrationCopy()
				return fmt.Sprintf("%s: %s migrates, and tunnel IP %s gets a copy", names.Network(record.Partition.Number()), copied.MAC, copied.TunnelIP)
			},
		},
		entry.KindPortMigration: {
			func(record entry.Record) (flows flowList) {
				if migration := record.PortMigration(); migration.IsArriving {
					for index, prefix := range [...]entry.MAC{TransferOriginal, TransferReply} {
						flows[index] = newFlow(shapeTransfer, uint64(prefix)|uint64(migration.Network), uint64(migration.MAC), uint64(migration.Slot))
					}
				}
				return flows
			},
			func(record entry.Record, names Names) string {
				return names.Port(record.PortMigration().Slot) + ": migrates to this hypervisor"
			},
		},
	},
}
