package responder

import (
	"errors"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// This file gives a port that has changed its hypervisor without a migration its connections, in their original directions.
// The former hypervisor's view may no longer have the port's network. Its agent therefore asks other
// hypervisors of the routing domain, and those of rendezvous.go, for the new location, and then sends the connections to the agent there.

const (
	// RelocationInterval is the greatest time between two passes, and that before the first repetition of a message.
	RelocationInterval = 250 * time.Millisecond
	// maxRelocationInterval ends the repetitions, whose interval doubles, about 30 s after the last progress.
	maxRelocationInterval = 16 * time.Second

	// maxContactCount hypervisors are remembered for each routing domain, and contactsPerAttempt of them are asked at a time.
	maxContactCount    = 9
	contactsPerAttempt = 3
	// maxListedZoneCount, for each pass, bounds the walks of the userspace datapath's conntrack table.
	maxListedZoneCount = 8
	// maxSentBatchCount, for each pass, stays well below the receivers' meters.
	maxSentBatchCount = 16
	// maxReturnedBatchCount, for each pass, bounds how long the entries of ports that have returned await AcceptAnySequence.
	maxReturnedBatchCount = 4
)

// Zones is what a Relocation needs of a switch's conntrack zones.
type Zones interface {
	Datapath
	// RetainZones defers the flush of each of zones, after its port has left, until a call that omits it.
	RetainZones(zones []uint16)
	// IsZonePrepared reports whether the flush that precedes a port's flows is over.
	IsZonePrepared(zone uint16) bool
}

// portIdentity is equal on both hypervisors of a move, and differs for a port that is created again or changes its tenant.
type portIdentity struct {
	Network uint32
	MAC     entry.MAC
	Owner   entry.Owner
}

// residentPort is a local port that does not migrate.
type residentPort struct {
	slot uint16
	name entry.NameHash
	// contacts has the tunnel IPs of other hypervisors of its routing domain.
	contacts []entry.IP
}

// departure is a former residentPort. Until isListed, its connections are still in its zone.
type departure struct {
	residentPort
	isListed bool
	listTime time.Time
	// batches has the unacknowledged connections by their message's index.
	batches map[uint32][]vswitch.TrackedConnection
	// location is 0 while the port's new tunnel IP is unknown.
	location     entry.IP
	attemptCount int
	nextAttempt  time.Time
}

// Relocation is not safe for concurrent use.
type Relocation struct {
	responder *Responder
	zones     Zones
	// The next five are from the last call of ReadPorts.
	local     *localView
	peers     []entry.Prefix
	residents map[portIdentity]residentPort
	migrating map[portIdentity]bool
	// receivers has the slots of the residents and of the ports that migrate away, whose Transfer passes installed connections on.
	receivers map[portIdentity]uint16

	departures map[portIdentity]*departure
	arrivals   map[portIdentity]arrival
	reports    map[portIdentity]locationReport
	// filledZones has those that have got TCP connections since the last pass.
	filledZones map[uint16]bool
	filter      connectionFilter
	// exportedListTimes has the departures of the last export or import.
	exportedListTimes map[portIdentity]time.Time
}

// NewRelocation returns a Relocation for the switch whose flows derive from the view of readView.
func NewRelocation(target Switch, zones Zones, readView vswitch.ViewReader) *Relocation {
	return &Relocation{
		responder: New(target, readView, nil, nil), zones: zones, local: &localView{}, departures: map[portIdentity]*departure{},
		arrivals: map[portIdentity]arrival{}, reports: map[portIdentity]locationReport{}, filledZones: map[uint16]bool{},
	}
}

// InheritPorts makes the ports of earlier, which is no longer used, the origin of the first call of ReadPorts.
func (r *Relocation) InheritPorts(earlier *Relocation) {
	r.residents, r.migrating = earlier.residents, earlier.migrating
}

// ReadPorts must follow each write of a local port's flows, and be called every TickInterval.
func (r *Relocation) ReadPorts() {
	r.responder.cache.startTick()
	r.filter = connectionFilter{} // Its table is large, and rarely needed.
	local := r.responder.readLocalView()
	if !local.host.HasServices { // The switch then passes no message, as after the hypervisor's deletion.
		r.local, r.residents, r.receivers = local, nil, nil
		clear(r.departures)
		r.retainZones()
		return
	}
	residents, migrating, receivers := r.readResidents(local)
	// The view can change between two reads, and a port that has just left would lose its owner and contacts.
	if again := buildLocalView(r.responder.cache.reader); !maps.EqualFunc(local.ports, again.ports, func(a, b *localPort) bool { return a.network == b.network && a.mac == b.mac }) {
		return
	}
	for identity, port := range r.residents {
		// A slot that has another port was flushed for it. A port that has already returned has another slot.
		if migrating[identity] || local.ports[port.slot] != nil {
			continue
		}
		// A port that stays with another identity, as after a change of its tenant, has ended its connections.
		if _, hasReturned := residents[identity]; !hasReturned && local.hasPortName(port.name) {
			continue
		}
		// The port can leave again before the connections of its earlier departure are installed.
		if earlier := r.departures[identity]; earlier == nil {
			r.departures[identity] = &departure{residentPort: port}
		} else if earlier.isListed {
			r.departures[identity] = &departure{residentPort: port, listTime: earlier.listTime, batches: earlier.batches}
		}
	}
	for identity := range receivers {
		if _, wasResident := r.residents[identity]; !wasResident && !r.migrating[identity] {
			r.arrivals[identity] = arrival{}
		}
		delete(r.reports, identity)
	}
	r.local, r.peers, r.residents, r.migrating, r.receivers = local, r.readPeers(), residents, migrating, receivers
	r.retainZones()
}

// readResidents returns the local ports that do not migrate, the others, and the receivers among both.
func (r *Relocation) readResidents(local *localView) (residents map[portIdentity]residentPort, migrating map[portIdentity]bool, receivers map[portIdentity]uint16) {
	// A domain is the partition of a router, or of a network that has none.
	routers, owners := map[uint32]entry.PartitionID{}, map[portIdentity]entry.Owner{}
	for _, port := range local.ports {
		owners[portIdentity{Network: port.network, MAC: port.mac}] = 0
	}
	getDomain := func(network uint32) entry.PartitionID {
		if router, found := routers[network]; found {
			return router
		}
		return entry.NewPartitionID(entry.PartitionNetwork, network)
	}
	r.responder.cache.reader(func(id entry.PartitionID) bool { return id.Kind() == entry.PartitionRouter }, func(record entry.Record) {
		if record.Kind() == entry.KindRouterInterface || record.Kind() == entry.KindIPv6Interface {
			routers[record.RouterInterface().Network] = record.Partition
		}
	})
	for _, addresses := range local.addresses {
		for _, address := range addresses {
			owners[portIdentity{Network: address.Network, MAC: address.MAC}] = address.Owner
		}
	}
	for _, port := range local.ports {
		if port.ipv6Owner != 0 {
			owners[portIdentity{Network: port.network, MAC: port.mac}] = port.ipv6Owner
		}
	}
	// The read blocks the view, so these two spare most of its entries a map lookup.
	var hasLocalSuffix [1 << 12]bool
	var completePartition entry.PartitionID
	for identity := range owners {
		hasLocalSuffix[int(identity.MAC)%len(hasLocalSuffix)] = true
	}
	contacts := map[entry.PartitionID][]entry.IP{}
	r.responder.cache.reader(func(id entry.PartitionID) bool { return id.Kind() == entry.PartitionNetwork }, func(record entry.Record) {
		switch record.Kind() {
		case entry.KindNeighbor, entry.KindIPv6Neighbor: // Their values have one layout.
			key := portIdentity{Network: record.Partition.Number(), MAC: record.Neighbor().MAC}
			if !hasLocalSuffix[int(key.MAC)%len(hasLocalSuffix)] {
				return
			}
			if _, isLocal := owners[key]; isLocal {
				owners[key] = max(owners[key], record.Neighbor().Owner)
			}
		case entry.KindMACLocation:
			if record.Partition == completePartition {
				return
			}
			domain, host := getDomain(record.Partition.Number()), record.MACLocation().TunnelIP
			if known := contacts[domain]; len(known) >= maxContactCount {
				completePartition = record.Partition
			} else if host != local.host.TunnelIP && !slices.Contains(known, host) {
				contacts[domain] = append(known, host)
			}
		}
	})
	residents, migrating, receivers = make(map[portIdentity]residentPort, len(local.ports)), map[portIdentity]bool{}, make(map[portIdentity]uint16, len(local.ports))
	for _, port := range local.ports {
		identity := portIdentity{port.network, port.mac, owners[portIdentity{Network: port.network, MAC: port.mac}]}
		if identity.Owner != 0 && !port.migration.IsArriving {
			receivers[identity] = port.slot
		}
		if port.isMigrating() {
			migrating[identity] = true
		} else if identity.Owner != 0 { // A port without IPs has no owner, and so cannot be told from a successor with its MAC.
			residents[identity] = residentPort{port.slot, port.name, contacts[getDomain(port.network)]}
		}
	}
	return residents, migrating, receivers
}

func (r *Relocation) retainZones() {
	var zones []uint16
	for _, port := range r.residents {
		zones = append(zones, port.slot)
	}
	for _, departed := range r.departures {
		if !departed.isListed {
			zones = append(zones, departed.slot)
		}
	}
	r.zones.RetainZones(zones)
}

// RunPass lists the connections of ports that have left, sends those that are due, and completes the received ones.
func (r *Relocation) RunPass(now time.Time) (err error) {
	err = errors.Join(r.acceptSequences(), r.reportArrivals(now), r.listDepartures(now))
	sentCount, returnedCount := 0, 0
	for identity, departed := range r.departures {
		switch slot, hasReturned := r.receivers[identity]; {
		case hasReturned && departed.isListed && len(departed.batches) > 0:
			for index, connections := range departed.batches {
				if returnedCount == maxReturnedBatchCount || !r.zones.IsZonePrepared(slot) {
					break
				}
				err = errors.Join(err, r.installConnections(slot, relocationMessage{portIdentity: identity, connections: connections}))
				delete(departed.batches, index)
				returnedCount++
			}
		case !departed.isListed || now.Before(departed.nextAttempt) || sentCount >= maxSentBatchCount:
		case len(departed.batches) == 0 || RelocationInterval<<departed.attemptCount > 2*maxRelocationInterval:
			delete(r.departures, identity)
		default:
			count, sendErr := r.sendDeparture(identity, departed, maxSentBatchCount-sentCount)
			sentCount, err = sentCount+count, errors.Join(err, sendErr)
			departed.nextAttempt = now.Add(min(RelocationInterval<<departed.attemptCount, maxRelocationInterval))
			departed.attemptCount++
		}
	}
	return errors.Join(err, r.acceptSequences())
}

func (r *Relocation) acceptSequences() (err error) {
	if len(r.filledZones) > 0 {
		if err = r.zones.AcceptAnySequence(slices.Collect(maps.Keys(r.filledZones))); err == nil {
			clear(r.filledZones)
		}
	}
	return err
}

// findLocation returns 0 unless the view binds the port with the MAC of identity.
func (r *Relocation) findLocation(identity portIdentity) entry.IP {
	return r.responder.readNetworkView(identity.Network).locations[identity.MAC]
}

// listDepartures gives up the connections that it cannot list, so that no flush waits for long.
func (r *Relocation) listDepartures(now time.Time) (err error) {
	var listed []*departure
	var zones []uint16
	for _, departed := range r.departures {
		if !departed.isListed && len(zones) < maxListedZoneCount {
			departed.isListed, listed, zones = true, append(listed, departed), append(zones, departed.slot)
		}
	}
	if len(listed) == 0 {
		return nil
	}
	defer r.retainZones()
	connections, err := r.zones.ListConnections(zones)
	for _, departed := range listed {
		merged := mergeConnections(slices.Concat(slices.Collect(maps.Values(departed.batches))...), connections[departed.slot])
		departed.listTime, departed.batches = now, map[uint32][]vswitch.TrackedConnection{}
		for batch := range splitConnections(merged) {
			departed.batches[uint32(len(departed.batches))+1] = batch
		}
	}
	return err
}

// mergeConnections prefers an entry of earlier, because one of later may have taken its first sender for the opener.
// It keeps both if their owners differ, and the receiver drops the obsolete one.
func mergeConnections(earlier, later []vswitch.TrackedConnection) []vswitch.TrackedConnection {
	isKnown := map[vswitch.Connection]bool{}
	for _, c := range earlier {
		isKnown[c.Connection] = true
		isKnown[vswitch.Connection{Protocol: c.Protocol, Source: c.Destination, Destination: c.Source, Mark: bits.RotateLeft32(c.Mark, 16)}] = true
	}
	for _, c := range later {
		if !isKnown[c.Connection] {
			earlier = append(earlier, c)
		}
	}
	return earlier
}

// sendDeparture sends up to maxBatchCount batches, and asks for the location while that is unknown or does not answer.
func (r *Relocation) sendDeparture(identity portIdentity, departed *departure, maxBatchCount int) (batchCount int, err error) {
	if location := r.findLocation(identity); location != 0 {
		departed.location = location
	} else if departed.location == 0 {
		departed.location = r.reports[identity].location
	}
	if departed.location == 0 || departed.attemptCount > 0 {
		hosts := selectRendezvous(r.peers, identity)
		for index := range min(contactsPerAttempt, len(departed.contacts)) {
			hosts = append(hosts, departed.contacts[(departed.attemptCount*contactsPerAttempt+index)%len(departed.contacts)])
		}
		err = r.sendMessage(hosts, relocationMessage{portIdentity: identity})
	}
	for index, connections := range departed.batches {
		if departed.location == 0 || batchCount == maxBatchCount {
			break
		}
		err = errors.Join(err, r.sendMessage([]entry.IP{departed.location}, relocationMessage{portIdentity: identity, index: index, connections: connections}))
		batchCount++
	}
	return batchCount, err
}

func (r *Relocation) sendMessage(hosts []entry.IP, message relocationMessage) error {
	return r.responder.sendToHosts(r.local, message.Network, hosts, message.encodeFrame())
}

// HandlePacket takes a packet for which IsRelocationMessage holds. It returns only errors of the switch.
func (r *Relocation) HandlePacket(packet Packet, now time.Time) error {
	message, isValid := decodeRelocationMessage(&packet)
	if !isValid || !r.local.host.HasServices {
		return nil
	}
	sender := entry.IP(packet.Fields[flow.FieldTunnelSource])
	if message.location == sender {
		r.reports[message.portIdentity] = locationReport{sender, now.Add(reportLifetime)}
	}
	if message.location != 0 {
		r.handleAnswer(message, now)
		return nil
	}
	answer := relocationMessage{portIdentity: message.portIdentity, index: message.index, location: r.local.host.TunnelIP}
	if slot, isReceiver := r.receivers[message.portIdentity]; !isReceiver {
		answer.index, answer.location = 0, r.findLocation(message.portIdentity)
		if answer.location == 0 || answer.location == sender {
			answer.location = r.reports[message.portIdentity].location
		}
	} else if !r.zones.IsZonePrepared(slot) {
		return nil
	} else if err := r.installConnections(slot, message); err != nil {
		return err
	}
	if answer.location == 0 {
		return nil
	}
	return r.sendMessage([]entry.IP{sender}, answer)
}

// handleAnswer makes the next attempt due after any progress. A hypervisor that lags still names the former location.
func (r *Relocation) handleAnswer(answer relocationMessage, now time.Time) {
	departed := r.departures[answer.portIdentity]
	if departed == nil || answer.location == r.local.host.TunnelIP {
		return
	}
	if departed.batches[answer.index] != nil {
		delete(departed.batches, answer.index)
		departed.attemptCount, departed.nextAttempt = 0, now.Add(RelocationInterval)
	} else if departed.location == 0 {
		departed.nextAttempt = time.Time{}
	}
	departed.location = answer.location
}

func (r *Relocation) installConnections(slot uint16, message relocationMessage) error {
	if len(message.connections) == 0 {
		return nil
	}
	r.filter.updateTable(r.responder.cache.reader)
	port := r.local.ports[slot]
	network := r.responder.readNetworkView(port.network)
	for _, connection := range message.connections {
		// An agent that has missed a whole migration has such inbound entries from the copies of replies.
		if connection.IsUnanswered && !port.mayUseAddress(connection.Source.Addr()) || r.filter.isObsolete(port, network, connection.Connection) {
			continue
		}
		if connection.Protocol == flow.ProtocolTCP {
			r.filledZones[slot] = true
		}
		// The userspace datapath gives TCP its long timeout only once each side has acknowledged the other.
		directions := []bool{false, true, false}
		if connection.IsUnanswered {
			directions = directions[:1]
		} else if connection.Protocol == flow.ProtocolUDP {
			directions = directions[:2]
		}
		for _, isReply := range directions {
			if err := r.responder.target.SendPacket(flow.PortAgent, flow.NewTransferActions(slot, !isReply), encodeTransfer(message.MAC, connection.Connection, isReply)); err != nil {
				return err
			}
		}
	}
	return nil
}
