package responder

import (
	"slices"
	"sync"
	"time"

	"github.com/gopacket/gopacket/layers"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// minTransferGroupSize exceeds the userspace datapath's batch of 32 packets. Fewer connections rely on the repetitions.
const minTransferGroupSize = 64

// Datapath is what a Transfer needs of the connection tracker.
type Datapath interface {
	// ListConnections returns the open connections of zones.
	ListConnections(zones []uint16) (map[uint16][]vswitch.TrackedConnection, error)
	// AcceptAnySequence makes TCP segments in zones valid whatever their sequence numbers, which a
	// transfer packet does not know, and although only the first segment of their handshake has passed.
	AcceptAnySequence(zones []uint16) error
}

// Transfer recreates the connections of the ports that leave a hypervisor on their targets, in their
// original directions. Otherwise a target would take the first sender for a connection's opener.
type Transfer struct {
	responder *Responder
	datapath  Datapath
	// ages has the passes since each connection was first sent.
	ages map[transferKey]int
	// targets has the tunnel IPs of the previous pass, by slot.
	targets map[uint16]entry.IP
	// StationarySlots is from the previous pass, or before the first one from ListStationarySlots.
	// Only a migration that has begun since then cannot have caused entries yet.
	StationarySlots map[uint16]bool
	// HasGuestLeft reports whether the port in slot has no live interface here.
	HasGuestLeft func(slot uint16) bool
	// IsZonePrepared reports whether the switch has the flows of the port in slot.
	IsZonePrepared func(slot uint16) bool
	// requests has those since the previous pass, and requestAges the passes since each arriving port's first one.
	requests    map[TransferRequest]bool
	requestAges map[entry.PortMigration]int
	// arrivingZones and leavingZones have those of the previous pass.
	arrivingZones, leavingZones []uint16
	// sendDuration is the part of the last pass that followed its walks of the conntrack table.
	sendDuration time.Duration
}

type transferKey struct {
	slot uint16
	vswitch.TrackedConnection
}

// NewTransfer returns a Transfer for the switch whose flows derive from the view of readView.
func NewTransfer(target Switch, datapath Datapath, readView vswitch.ViewReader) *Transfer {
	return &Transfer{
		responder: New(target, readView, nil, nil), datapath: datapath, requests: map[TransferRequest]bool{},
		HasGuestLeft: func(uint16) bool { return false }, IsZonePrepared: func(uint16) bool { return true },
	}
}

// HasMigrations reports whether any port of the view of readView arrives or leaves.
func HasMigrations(readView vswitch.ViewReader) bool {
	return len(New(nil, readView, nil, nil).readLocalView().migrations) > 0
}

// ListStationarySlots returns the slots of the ports that do not migrate, and HasMigrations for the same view.
func ListStationarySlots(readView vswitch.ViewReader) (slots map[uint16]bool, hasMigrations bool) {
	local := New(nil, readView, nil, nil).readLocalView()
	return local.listStationarySlots(), len(local.migrations) > 0
}

func (l *localView) listStationarySlots() map[uint16]bool {
	slots := map[uint16]bool{}
	for slot, port := range l.ports {
		if !port.isMigrating() {
			slots[slot] = true
		}
	}
	return slots
}

// RunPass sends the new connections. It repeats the others at doubling intervals, because the target may have been programmed later.
func (t *Transfer) RunPass() error {
	t.responder.cache.startTick()
	t.sendDuration = 0
	defer clear(t.requests)
	local := t.responder.readLocalView()
	var zones, arrivingZones []uint16
	for _, migration := range local.migrations {
		if migration.IsArriving {
			arrivingZones = append(arrivingZones, migration.Slot)
		} else {
			zones = append(zones, migration.Slot)
		}
	}
	if recentZones := slices.Concat(arrivingZones, t.arrivingZones); len(recentZones) > 0 {
		if err := t.datapath.AcceptAnySequence(recentZones); err != nil {
			return err
		}
	}
	t.arrivingZones = arrivingZones
	if err := t.requestTransfers(local); err != nil {
		return err
	}
	if len(zones) == 0 {
		t.ages, t.leavingZones, t.StationarySlots = nil, nil, local.listStationarySlots()
		return nil
	}
	connections, err := t.datapath.ListConnections(zones)
	if err != nil {
		return err
	}
	sendStart := time.Now()
	ages, targets := map[transferKey]int{}, map[uint16]entry.IP{}
	for _, migration := range local.migrations {
		target := t.findMigrationHost(migration, true)
		targets[migration.Slot] = target
		isRestarted := target != t.targets[migration.Slot] || t.requests[TransferRequest{portIdentity{Network: migration.Network, MAC: migration.MAC}, target}]
		hasGuestLeft := sync.OnceValue(func() bool { return t.HasGuestLeft(migration.Slot) })
		var due []vswitch.TrackedConnection
		for _, connection := range connections[migration.Slot] {
			key := transferKey{migration.Slot, connection}
			if connection.Protocol == flow.ProtocolUDP && t.ages[key] == 0 && local.mayBeFromCopy(migration, connection.Connection) && t.mayPostdateMove(key, hasGuestLeft) {
				continue
			}
			age := t.ages[key]
			if isRestarted {
				age = min(age, 1)
			}
			ages[key] = age + 1
			if target != 0 && isAnnouncementDue(age) {
				due = append(due, connection)
			}
		}
		groupCount := max(1, len(due)/minTransferGroupSize)
		for index := range groupCount {
			group := due[index*len(due)/groupCount : (index+1)*len(due)/groupCount]
			if err := t.sendConnections(local, migration, target, group); err != nil {
				return err
			}
		}
	}
	t.ages, t.targets, t.leavingZones, t.StationarySlots, t.sendDuration = ages, targets, zones, local.listStationarySlots(), time.Since(sendStart)
	return nil
}

// mayPostdateMove reports whether the inbound UDP entry of key, which has not been sent, can have been created after its guest's move.
func (t *Transfer) mayPostdateMove(key transferKey, hasGuestLeft func() bool) bool {
	if key.IsUnanswered {
		return !t.StationarySlots[key.slot] || hasGuestLeft()
	}
	// The userspace datapath reports every entry as answered.
	return slices.Contains(t.leavingZones, key.slot) && hasGuestLeft()
}

// sendConnections sends three packets for an answered connection: both connection trackers give an entry the long timeout only with a
// packet after its first reply. The userspace datapath regroups the packets of one batch by flow, so those of a connection are kept apart.
func (t *Transfer) sendConnections(local *localView, migration entry.PortMigration, target entry.IP, connections []vswitch.TrackedConnection) error {
	for round, isReply := range [...]bool{false, true, false} {
		for _, connection := range connections {
			if round > 0 && connection.IsUnanswered {
				continue
			}
			if err := t.responder.sendToHosts(local, migration.Network, []entry.IP{target}, encodeTransfer(migration.MAC, connection.Connection, isReply)); err != nil {
				return err
			}
		}
	}
	return nil
}

// GetPause returns how long to wait after a pass that took passDuration, so that walks of a large table take at most
// a fifth of a core. Sending does not count: a pause for it would delay new connections and the repetition of lost packets.
func (t *Transfer) GetPause(passDuration time.Duration) time.Duration {
	return 4 * (passDuration - t.sendDuration)
}

// mayBeFromCopy reports whether both hypervisors of migration get the packets from the source of connection. If the guest has
// already moved, an unanswered entry may then stem from a reply, and have the wrong direction. The target has its own.
func (l *localView) mayBeFromCopy(migration entry.PortMigration, connection vswitch.Connection) bool {
	source := connection.Source.Addr()
	if l.ports[migration.Slot].mayUseAddress(source) {
		return false
	}
	return !migration.IsProvider || l.mayUseAddress(migration.Network, source)
}

// findMigrationHost returns the target or the source of migration, or 0 if that has ended.
func (t *Transfer) findMigrationHost(migration entry.PortMigration, isTarget bool) (tunnelIP entry.IP) {
	t.responder.readPartition(entry.PartitionNetwork, migration.Network, func(record entry.Record) {
		if copied := record.MigrationCopy(); record.Kind() == entry.KindMigrationCopy && copied.IsTarget == isTarget && copied.MAC == migration.MAC {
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
	var transport transportLayer = &layers.UDP{SrcPort: layers.UDPPort(source.Port()), DstPort: layers.UDPPort(destination.Port())}
	if connection.Protocol == flow.ProtocolTCP {
		transport = &layers.TCP{SrcPort: layers.TCPPort(source.Port()), DstPort: layers.TCPPort(destination.Port()), Seq: 1, Ack: 1, ACK: true, Window: 1<<16 - 1}
	}
	mac, protocol := prefix|entry.MAC(connection.Mark), layers.IPProtocol(connection.Protocol)
	if source.Addr().Is6() {
		return encodeIPv6Frame(endpoint{entry.NewIPv6(source.Addr()), portMAC}, endpoint{entry.NewIPv6(destination.Addr()), mac}, defaultTTL, protocol, transport)
	}
	header := newIPHeader(entry.NewIP(source.Addr()), entry.NewIP(destination.Addr()), protocol)
	_ = transport.SetNetworkLayerForChecksum(header) // It accepts IPv4.
	return encodeFrame(portMAC, mac, layers.EthernetTypeIPv4, header, transport)
}
