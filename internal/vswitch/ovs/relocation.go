package ovs

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/responder"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// This file connects a responder.Relocation to the bridge. It has a goroutine
// of its own, so that a listing of the conntrack table delays no write and no guest's request.

const relocationQueueLength = 64

// readInitialPorts retains the zones of the previous agent's view, before the first write can remove a port that has moved meanwhile.
func (s *Switch) readInitialPorts(read vswitch.ViewReader) {
	initial := responder.NewRelocation(nil, connectionTracker{owner: s}, read)
	initial.ReadPorts()
	s.initialPorts.Store(initial)
}

func (s *Switch) relocateContinuously(ctx context.Context) {
	for wait.Sleep(ctx, reconnectInterval) == nil {
		// followSwitch reports why there is no connection.
		if s.liveLink.Load() != nil && s.viewReader.Load() != nil && s.isOwned.Load() {
			s.relocateConnections(ctx)
		}
	}
}

// relocateConnections returns when its connection has ended, or another agent has taken the bridge.
func (s *Switch) relocateConnections(ctx context.Context) {
	connection, err := openflow.DialWithoutMonitor(ctx, s.getManagementSocket(), requestTimeout)
	if err != nil {
		return
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	zones := connectionTracker{s.getDatapath(), s}
	defer zones.RetainZones(nil)
	relocation, ticks := responder.NewRelocation(connection, zones, s.readView), time.Tick(responder.RelocationInterval)
	if initial := s.initialPorts.Swap(nil); initial != nil {
		relocation.InheritPorts(initial)
	}
	var nextRead, nextPass, lastWarning time.Time
	for ; s.isOwned.Load(); err = nil {
		for range len(s.relocationPackets) {
			err = errors.Join(err, relocation.HandlePacket(<-s.relocationPackets, time.Now()))
		}
		if start := time.Now(); !start.Before(nextPass) {
			if !start.Before(nextRead) {
				relocation.ReadPorts()
				nextRead = start.Add(responder.TickInterval)
			}
			err = errors.Join(err, relocation.RunPass(start))
			// A pass that reads a large view or lists a large table takes at most a fifth of a core.
			nextPass = start.Add(5 * time.Since(start))
		}
		if err != nil && ctx.Err() == nil && time.Since(lastWarning) > time.Minute {
			lastWarning = time.Now()
			s.logger.Warn("cannot transfer the connections of a port that has changed its hypervisor", "error", err)
		}
		select {
		case <-connection.Done():
			return
		case <-s.portSignal:
			nextRead = time.Time{}
		case <-s.relocationSignal:
		case <-ticks:
		}
	}
}

// forwardRelocationMessage does not block. The sender repeats a message that is dropped.
func (s *Switch) forwardRelocationMessage(packet responder.Packet) {
	select {
	case s.relocationPackets <- packet:
		wait.Signal(s.relocationSignal)
	default:
	}
}

// RetainZones implements responder.Zones.
func (t connectionTracker) RetainZones(zones []uint16) {
	sorted := slices.Sorted(slices.Values(zones))
	t.owner.retainedZones.Store(&sorted)
}

// IsZonePrepared implements responder.Zones.
func (t connectionTracker) IsZonePrepared(zone uint16) bool {
	t.owner.mutex.Lock()
	defer t.owner.mutex.Unlock()
	_, isUsed := t.owner.zones.used[zone]
	return isUsed
}

// splitRetained separates the released zones that may be flushed from those whose connections a Relocation has yet to list.
func (s *Switch) splitRetained(released []uint16) (free, retained []uint16) {
	sorted := s.retainedZones.Load()
	if sorted == nil {
		return released, nil
	}
	for _, zone := range released {
		if _, isRetained := slices.BinarySearch(*sorted, zone); isRetained {
			retained = append(retained, zone)
		} else {
			free = append(free, zone)
		}
	}
	return free, retained
}
