package ovs

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/conntrack"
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

// transferContinuously runs a responder.Transfer while any local port migrates.
func (s *Switch) transferContinuously(ctx context.Context) {
	lastMessage := ""
	for wait.SleepUntilSignal(ctx, migrationPollInterval, s.migrationSignal) {
		bridge := s.database.Load().getBridge()
		if bridge == nil || s.liveLink.Load() == nil || !responder.HasMigrations(s.readView) {
			continue
		}
		if err := s.transferConnections(ctx, datapath{s.config.RunDirectory, bridge.getDatapathType()}); err == nil {
			lastMessage = ""
		} else if ctx.Err() == nil && err.Error() != lastMessage {
			lastMessage = err.Error()
			s.logger.Warn("cannot transfer the connections of a migrating port", "error", err)
		}
	}
}

func (s *Switch) transferConnections(ctx context.Context, tracker datapath) error {
	connection, err := openflow.Dial(ctx, s.getManagementSocket(), requestTimeout, func() {})
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	transfer := responder.NewTransfer(connection, tracker, s.readView)
	for err == nil && responder.HasMigrations(s.readView) {
		start := time.Now()
		// A pass that lists a large table takes at most a fifth of a core.
		if err = transfer.RunPass(); err == nil {
			err = wait.Sleep(ctx, max(transferInterval, 4*time.Since(start)))
		}
	}
	if err != nil {
		return err
	}
	return transfer.RunPass() // It repairs what the last transfer packets have left.
}

// ListConnections implements responder.Datapath.
func (d datapath) ListConnections(zones []uint16) (connections map[uint16][]vswitch.TrackedConnection, err error) {
	if d.kind == kernelDatapath {
		err = runInSwitchNamespace(d.runDirectory, func() error {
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

// AcceptAnySequence implements responder.Datapath.
func (d datapath) AcceptAnySequence(zones []uint16) error {
	if d.kind == kernelDatapath {
		return runInSwitchNamespace(d.runDirectory, func() error { return conntrack.AcceptAnySequence(zones) })
	}
	status, err := d.runCommand("ct-get-tcp-seq-chk")
	if err == nil && !strings.Contains(status, "disabled") {
		_, err = d.runCommand("ct-disable-tcp-seq-chk")
	}
	return err
}
