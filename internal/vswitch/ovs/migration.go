package ovs

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/conntrack"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/responder"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// migrationPollInterval finds a migration that no write has announced, as after a restart.
	migrationPollInterval = time.Second
	// transferInterval is the least time between two passes, and so bounds how late the target learns of a new connection.
	transferInterval = 50 * time.Millisecond
)

// stationarySlots is a result of responder.ListStationarySlots, and the switch's epoch before that call.
type stationarySlots struct {
	slots map[uint16]bool
	epoch uint64
}

// getSlots returns nil for another epoch: a migration in the snapshot of a new session may have begun long ago.
func (s *stationarySlots) getSlots(epoch uint64) map[uint16]bool {
	if s == nil || s.epoch != epoch {
		return nil
	}
	return s.slots
}

// transferContinuously runs a responder.Transfer while any local port migrates.
func (s *Switch) transferContinuously(ctx context.Context) {
	lastMessage := ""
	for wait.SleepUntilSignal(ctx, migrationPollInterval, s.migrationSignal) {
		bridge := s.database.Load().getBridge()
		if bridge == nil || s.liveLink.Load() == nil {
			continue
		}
		tracker, run := connectionTracker{datapath{s.config.RunDirectory, bridge.getDatapathType()}, s}, s.restoreSequenceCheck
		epoch := s.GetState().Fence.Epoch
		if slots, hasMigrations := responder.ListStationarySlots(s.readView); hasMigrations {
			run = s.transferConnections
		} else {
			s.stationarySlots.Store(&stationarySlots{slots, epoch})
		}
		if err := run(ctx, tracker); err == nil {
			lastMessage = ""
		} else if ctx.Err() == nil && err.Error() != lastMessage {
			lastMessage = err.Error()
			s.logger.Warn("cannot transfer the connections of a migrating port", "error", err)
		}
	}
}

func (s *Switch) restoreSequenceCheck(_ context.Context, tracker connectionTracker) error {
	if !s.isOwned.Load() {
		return nil
	}
	isRestored, err := s.sequenceCheck.restoreCheck(tracker.datapath)
	if isRestored {
		s.logger.Info("changed a setting", "change", "turn the check of TCP sequence numbers on, because no transferred connection remains")
	}
	if err != nil {
		return fmt.Errorf("restore the check of TCP sequence numbers: %w", err)
	}
	return nil
}

func (s *Switch) transferConnections(ctx context.Context, tracker connectionTracker) error {
	connection, err := openflow.Dial(ctx, s.getManagementSocket(), requestTimeout, func() {})
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	transfer := responder.NewTransfer(connection, tracker, s.readView)
	transfer.HasGuestLeft, transfer.IsZonePrepared = s.hasGuestLeft, s.isZoneWritten
	runPass := func() error {
		for range len(s.transferRequests) {
			transfer.AddRequest(<-s.transferRequests)
		}
		epoch := s.GetState().Fence.Epoch
		transfer.StationarySlots = s.stationarySlots.Load().getSlots(epoch)
		defer func() { s.stationarySlots.Store(&stationarySlots{transfer.StationarySlots, epoch}) }()
		return transfer.RunPass()
	}
	for err == nil && responder.HasMigrations(s.readView) {
		start := time.Now()
		if err = runPass(); err == nil {
			err = wait.Sleep(ctx, max(transferInterval, transfer.GetPause(time.Since(start))))
		}
	}
	if err != nil {
		return err
	}
	return runPass() // It repairs what the last transfer packets have left.
}

// isZoneWritten reports false during a write instead of waiting, because a Transfer pauses in proportion to its passes.
func (s *Switch) isZoneWritten(zone uint16) bool {
	if !s.mutex.TryLock() {
		return false
	}
	defer s.mutex.Unlock()
	_, isUsed := s.zones.used[zone]
	return isUsed
}

// hasGuestLeft implements responder.Transfer.HasGuestLeft. It reports false if it does not know the port.
func (s *Switch) hasGuestLeft(slot uint16) bool {
	database, ports := s.database.Load(), s.getRequirements().Ports
	bridge, index := database.getBridge(), slices.IndexFunc(ports, func(port vswitch.LocalPort) bool { return port.Slot == slot })
	if bridge == nil || index < 0 {
		return false
	}
	group := groupByPort(database.listInterfaces(bridge))[ports[index].Name]
	return len(group) == 0 || !group[0].isLive()
}

// ListConnections implements responder.Datapath.
func (d datapath) ListConnections(zones []uint16) (connections map[uint16][]vswitch.TrackedConnection, err error) {
	if d.kind == kernelDatapath {
		err = control.RunInNamespace(d.runDirectory, func() error {
			connections, err = conntrack.ListConnections(zones)
			return err
		})
		return connections, err
	}
	connections = map[uint16][]vswitch.TrackedConnection{}
	for _, zone := range zones {
		output, err := d.runCommand("dump-conntrack", fmt.Sprint("zone=", zone))
		if err != nil {
			return nil, err
		}
		connections[zone] = conntrack.ParseDump(output)
	}
	return connections, nil
}

// connectionTracker is a Switch's responder.Zones.
type connectionTracker struct {
	datapath
	owner *Switch
}

// AcceptAnySequence implements responder.Datapath.
func (t connectionTracker) AcceptAnySequence(zones []uint16) error {
	if t.kind == kernelDatapath {
		t.owner.lateRepairs.addZones(zones)
		return control.RunInNamespace(t.runDirectory, func() error { return conntrack.AcceptAnySequence(zones) })
	}
	return t.owner.sequenceCheck.disableCheck(t.datapath, zones)
}
