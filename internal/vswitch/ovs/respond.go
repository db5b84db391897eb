package ovs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/gateway"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/responder"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file connects a responder.Responder to the bridge. It has an OpenFlow
// connection and a goroutine of its own, so that packets never delay a write.

const (
	packetQueueLength = 1024
	// deletedNeighborCount is how many deleted neighbors are remembered at least.
	deletedNeighborCount = 1 << 15
)

// SetViewReader implements vswitch.Host.
func (s *Switch) SetViewReader(read vswitch.ViewReader, changes *vswitch.ViewChanges) {
	s.readInitialPorts(read)
	slots, _ := responder.ListStationarySlots(read)
	s.stationarySlots.Store(&stationarySlots{slots, s.GetState().Fence.Epoch})
	s.viewChanges = changes
	s.viewReader.Store(&read)
}

func (s *Switch) readView(isSelected func(entry.PartitionID) bool, visit func(entry.Record)) {
	if read := s.viewReader.Load(); read != nil {
		(*read)(isSelected, visit)
	}
}

func (s *Switch) respondContinuously(ctx context.Context) {
	learned, err := loadLearnedTable(s.config)
	if err != nil {
		s.logger.Warn("discarding the saved learned flows", "error", err)
	}
	defer func() { s.reportAuxiliaryTask(taskLearnedFile, learned.waitForSave()) }()
	for wait.Sleep(ctx, reconnectInterval) == nil {
		// followSwitch reports why there is no connection.
		if s.liveLink.Load() != nil && s.viewReader.Load() != nil {
			s.respondToPackets(ctx, learned)
		}
	}
}

// respondToPackets returns when its connection has ended.
func (s *Switch) respondToPackets(ctx context.Context, learned *learnedTable) {
	packets := make(chan responder.Packet, packetQueueLength)
	connection, err := openflow.DialForPackets(ctx, s.getManagementSocket(), requestTimeout, func(packet *openflow.PacketIn) {
		if packet.Cookie == openflow.MissCookie || packet.Table == flow.TablePortMiss {
			s.reportMiss(packet)
			return
		}
		// Before an adoption, the packets are for another controller.
		if packet.Cookie&^(shardCount-1) != cookiePrefix {
			return
		}
		input := (*s.boundInterfaces.Load())[uint32(packet.Fields[flow.FieldInPort])]
		message := responder.Packet{Fields: packet.Fields, Frame: packet.Frame, IsFromPatchPort: input != nil && input.isPatch()}
		if gateway.IsForElector(message) {
			s.gateways.forwardPacket(message)
			return
		}
		if responder.IsRelocationMessage(message) {
			s.forwardRelocationMessage(message)
			return
		}
		select {
		case packets <- message:
		default: // The guest repeats its request.
		}
	})
	if err != nil {
		return
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	learned.learnedWriter, learned.monitor = newLearnedWriter(s, connection), s.liveLink.Load()
	learned.forgetHolders()
	if _, err := learned.repairFlows(responder.Shard{}, s.isOwned.Load()); err != nil {
		learned.monitor = nil // The first tick repeats it, unless the connection has ended.
	}
	handler, ticks := responder.New(learned, s.readView, s.viewChanges, learned.listRules()), time.Tick(responder.TickInterval)
	var lastWarning time.Time
	queue, alwaysReady := responder.NewQueue(), make(chan struct{})
	close(alwaysReady)
	wait.Signal(s.localSignal)
	for {
		for range len(packets) {
			queue.Add(<-packets)
		}
		// While both are ready, packets and jobs get equal numbers of turns.
		hasPacket, hasJob := alwaysReady, alwaysReady
		if queue.IsEmpty() {
			hasPacket = nil
		}
		if !handler.HasJob() {
			hasJob = nil
		}
		select {
		case <-connection.Done():
			return
		case packet := <-packets:
			queue.Add(packet)
		case <-hasPacket:
			err = queue.HandleNext(handler.HandlePacket)
		case <-hasJob:
			err = handler.RunTurn()
		case changes := <-s.changedNeighbors:
			for range len(s.changedNeighbors) {
				changes = append(changes, <-s.changedNeighbors...)
			}
			handler.HandleWrite(changes)
		case <-learned.timer.C:
			err = learned.writeHeld()
		case <-s.localSignal:
			handler.HandleWrite(nil)
		case <-ticks:
			queue.Tick()
			var isChanged bool
			if isChanged, err = learned.repairFlowsIfDue(s.liveLink.Load(), s.isOwned.Load()); isChanged {
				handler = responder.New(learned, s.readView, s.viewChanges, learned.listRules())
			}
			err = errors.Join(err, handler.Tick())
			s.reportAuxiliaryTask(taskLearnedFile, learned.saveRules())
		}
		if err != nil && ctx.Err() == nil && time.Since(lastWarning) > time.Minute {
			lastWarning = time.Now()
			s.logger.Warn("cannot answer a guest", "error", err)
		}
	}
}

// neighborPut is a flow that resolves an IP, with its identity and content in a tableDigest.
type neighborPut struct {
	flow    flow.Flow
	id      openflow.FlowID
	content uint64
}

// deletedNeighbors has the latest deleted flows of flow.TableNeighbors, whose MACs guests may still have cached.
type deletedNeighbors struct{ recent, older tableDigest }

func (d *deletedNeighbors) add(id openflow.FlowID, content uint64) {
	if d.recent == nil || len(d.recent) == deletedNeighborCount {
		d.recent, d.older = tableDigest{}, d.recent
	}
	d.recent[id] = content
}

// announceNeighbors follows the commit of change, before the table's digest includes it.
func (s *Switch) announceNeighbors(change *tableChange) {
	isLocal := func(written openflow.Flow) bool {
		return slices.Contains([]flow.Table{flow.TableClassify, flow.TablePortSecurity, flow.TableLocalSwitch, flow.TableIPv6Source}, flow.Table(written.Table))
	}
	if slices.ContainsFunc(change.puts, isLocal) || slices.ContainsFunc(change.deletes, isLocal) {
		wait.Signal(s.localSignal)
		wait.Signal(s.migrationSignal)
		wait.Signal(s.portSignal)
	}
	isGateway := func(written openflow.Flow) bool {
		return flow.Table(written.Table) == flow.TableGatewayHolder || flow.Table(written.Table) == flow.TableGatewayZone
	}
	if slices.ContainsFunc(change.puts, isGateway) || slices.ContainsFunc(change.deletes, isGateway) {
		wait.Signal(s.gateways.writeSignal)
	}
	var changed []responder.NeighborChange
	for _, put := range change.neighbors {
		previous := cmp.Or(s.link.installed[put.id], s.deletedNeighbors.recent[put.id], s.deletedNeighbors.older[put.id])
		written := responder.NeighborChange{IsNew: previous == 0 || previous == put.content}
		if network, neighbor, isIPv4 := put.flow.GetNeighbor(); isIPv4 {
			written.Neighbor = responder.Neighbor{Network: network, IP: neighbor.IP, MAC: neighbor.MAC}
		} else {
			written.Network, written.IPv6, _ = put.flow.GetIPv6Neighbor()
		}
		changed = append(changed, written)
	}
	for _, deleted := range change.deletes {
		if isNeighborTable(flow.Table(deleted.Table)) {
			id := deleted.ComputeID()
			s.deletedNeighbors.add(id, s.link.installed[id])
		}
	}
	if len(changed) > 0 {
		select {
		case s.changedNeighbors <- changed:
		default: // The guests find out when their cache entries expire.
		}
	}
}
