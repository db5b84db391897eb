package ovs

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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
	relocation, ticks := responder.NewRelocation(connection, zones, s.readView), time.Tick(responder.RelocationInterval)
	if initial := s.initialPorts.Swap(nil); initial != nil {
		relocation.InheritPorts(initial)
	}
	if err := s.loadDepartures(relocation); err != nil {
		s.logger.Warn("discarding the saved connections of ports that have left", "error", err)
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
			err = errors.Join(err, relocation.RunPass(start), s.saveDepartures(relocation))
			// A pass that reads a large view or lists a large table takes at most a fifth of a core.
			nextPass = start.Add(5 * time.Since(start))
		}
		if err != nil && ctx.Err() == nil && time.Since(lastWarning) > time.Minute {
			lastWarning = time.Now()
			s.logger.Warn("cannot transfer the connections of a port that has changed its hypervisor", "error", err)
		}
		select {
		case <-connection.Done():
			// The kernel keeps its entries while ovs-vswitchd restarts, and a port can leave meanwhile. Its zone stays retained.
			s.initialPorts.Store(relocation)
			return
		case <-s.portSignal:
			nextRead = time.Time{}
		case <-s.relocationSignal:
		case <-ticks:
		}
	}
	zones.RetainZones(nil)
}

func (s *Switch) getDeparturesPath() string {
	return filepath.Join(s.config.RuntimeDirectory, "departures-"+s.config.Bridge+".json")
}

func (s *Switch) loadDepartures(relocation *responder.Relocation) error {
	var saved []responder.SavedDeparture
	content, err := os.ReadFile(s.getDeparturesPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = json.Unmarshal(content, &saved)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", s.getDeparturesPath(), err)
	}
	relocation.ImportDepartures(saved, time.Now())
	return nil
}

// saveDepartures leaves no file after a failure: an older one has connections that are installed, and a partial one takes the retained input's space.
func (s *Switch) saveDepartures(relocation *responder.Relocation) (err error) {
	saved, isChanged := relocation.ExportDepartures()
	if !isChanged {
		return nil
	}
	path := s.getDeparturesPath()
	if len(saved) > 0 {
		if err = writeRuntimeFile(path, saved); err == nil {
			return nil
		}
	}
	return errors.Join(err, os.RemoveAll(path), os.RemoveAll(path+".tmp"))
}

// forwardRelocationMessage does not block. The sender repeats a message that is dropped.
func (s *Switch) forwardRelocationMessage(packet responder.Packet) {
	if request, isRequest := responder.DecodeTransferRequest(packet); isRequest {
		select {
		case s.transferRequests <- request:
		default:
		}
		return
	}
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

// splitRetained separates the released zones that may be flushed from those whose connections a Relocation or a gateway.Elector may yet list.
func (s *Switch) splitRetained(released []uint16) (free, retained []uint16) {
	sorted := cmp.Or(s.retainedZones.Load(), new([]uint16))
	for _, zone := range released {
		if _, isRetained := slices.BinarySearch(*sorted, zone); isRetained || s.gateways.isRetained(zone) {
			retained = append(retained, zone)
		} else {
			free = append(free, zone)
		}
	}
	return free, retained
}
