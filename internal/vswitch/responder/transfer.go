package responder

import (
	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// Datapath is what a Transfer needs of the connection tracker.
type Datapath interface {
	// ListConnections returns the open connections of zones.
	ListConnections(zones []uint16) (map[uint16][]vswitch.Connection, error)
	// AcceptAnySequence makes TCP segments valid whatever their sequence numbers, which a transfer packet does not know.
	AcceptAnySequence() error
}

// Transfer recreates the connections of the ports that leave a hypervisor on their targets, in their
// original directions. Otherwise a target would take the first sender for a connection's opener.
type Transfer struct {
	responder *Responder
	datapath  Datapath
	// ages has the passes since each connection was first sent.
	ages map[transferKey]int
}

type transferKey struct {
	target entry.IP
	slot   uint16
	vswitch.Connection
}

// NewTransfer returns a Transfer for the switch whose flows derive from the view of readView.
func NewTransfer(target Switch, datapath Datapath, readView vswitch.ViewReader) *Transfer {
	return &Transfer{responder: New(target, readView, nil), datapath: datapath}
}

// HasMigrations reports whether any port of the view of readView arrives or leaves.
func HasMigrations(readView vswitch.ViewReader) bool {
	return len(New(nil, readView, nil).readLocalView().migrations) > 0
}

// RunPass sends the new connections. It repeats the others at doubling intervals, because the target may have been programmed later.
func (t *Transfer) RunPass() error {
	local := t.responder.readLocalView()
	var zones []uint16
	for _, migration := range local.migrations {
		if !migration.IsArriving {
			zones = append(zones, migration.Slot)
		}
	}
	if len(zones) < len(local.migrations) {
		if err := t.datapath.AcceptAnySequence(); err != nil || len(zones) == 0 {
			return err
		}
	}
	if len(zones) == 0 {
		return nil
	}
	connections, err := t.datapath.ListConnections(zones)
	if err != nil {
		return err
	}
	ages := map[transferKey]int{}
	for _, migration := range local.migrations {
		target := t.findTarget(migration)
		for _, connection := range connections[migration.Slot] {
			key := transferKey{target, migration.Slot, connection}
			ages[key] = t.ages[key] + 1
			if target == 0 || !isAnnouncementDue(t.ages[key]) {
				continue
			}
			// The reply makes the entry established, so that it has the long timeout.
			for _, isReply := range [...]bool{false, true} {
				if err := t.responder.sendToHosts(local, migration.Network, []entry.IP{target}, encodeTransfer(migration.MAC, connection, isReply)); err != nil {
					return err
				}
			}
		}
	}
	t.ages = ages
	return nil
}

// findTarget returns 0 if the migration has ended.
func (t *Transfer) findTarget(migration entry.PortMigration) (tunnelIP entry.IP) {
	t.responder.readPartition(entry.PartitionNetwork, migration.Network, func(record entry.Record) {
		if copied := record.MigrationCopy(); record.Kind() == entry.KindMigrationCopy && copied.IsTarget && copied.MAC == migration.MAC {
			tunnelIP = copied.TunnelIP
		}
	})
	return tunnelIP
}

func encodeTransfer(portMAC entry.MAC, connection vswitch.Connection, isReply bool) []byte {
	prefix, source, destination := flow.TransferOriginal, connection.Source, connection.Destination
	if isReply {
		prefix, source, destination = flow.TransferReply, destination, source
	}
	header := newIPHeader(entry.NewIP(source.Addr()), entry.NewIP(destination.Addr()), layers.IPProtocol(connection.Protocol))
	var transport interface {
		gopacket.SerializableLayer
		SetNetworkLayerForChecksum(gopacket.NetworkLayer) error
	} = &layers.UDP{SrcPort: layers.UDPPort(source.Port()), DstPort: layers.UDPPort(destination.Port())}
	if connection.Protocol == flow.ProtocolTCP {
		transport = &layers.TCP{SrcPort: layers.TCPPort(source.Port()), DstPort: layers.TCPPort(destination.Port()), Seq: 1, Ack: 1, ACK: true, Window: 1<<16 - 1}
	}
	_ = transport.SetNetworkLayerForChecksum(header) // It accepts IPv4.
	return encodeFrame(portMAC, prefix|entry.MAC(connection.Mark), layers.EthernetTypeIPv4, header, transport)
}
