package ovs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ovn-org/libovsdb/ovsdb"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/control"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// pollInterval is for the rare waits for ovs-vswitchd to apply a setting.
const pollInterval = 2 * time.Millisecond

// pollUntil reports whether condition became true within control.Timeout.
func pollUntil(ctx context.Context, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, control.Timeout)
	defer cancel()
	for !condition() {
		if wait.Sleep(ctx, pollInterval) != nil {
			return false
		}
	}
	return true
}

// updateOwnership follows each write, whose result is err. The bridge is the
// agent's from the first accepted one, so a held agent changes no setting. The caller does not hold mutex.
func (s *Switch) updateOwnership(err error) {
	switch {
	case err == nil && !s.isOwned.Load():
		s.isOwned.Store(true)
		s.forgetOrigin()
		s.maintainHost(true)
	case err != nil && openflow.IsSuperseded(err):
		s.isOwned.Store(false)
	}
}

// applyChanges commits changes as one transaction and waits until ovs-vswitchd has applied them.
func (s *Switch) applyChanges(database *database, changes []settingChange) error {
	if len(changes) == 0 {
		return nil
	}
	var descriptions []string
	var operations []ovsdb.Operation
	for _, change := range changes {
		descriptions, operations = append(descriptions, change.description), append(operations, change.operations...)
	}
	if err := database.reconfigure(context.Background(), operations); err != nil {
		return fmt.Errorf("cannot %s: %w", strings.Join(descriptions, "; "), err)
	}
	for _, description := range descriptions {
		s.logger.Info("changed a setting", "change", description)
	}
	return nil
}

// repairSettings applies planSettings. Its consequences need a second
// transaction: a deleted Geneve port is added again, and ovs-vswitchd takes a
// requested number from another interface only for an interface that exists.
func (s *Switch) repairSettings(database *database, bridge *bridgeRow) error {
	changes := planSettings(bridge, database.listInterfaces(bridge))
	if len(changes) == 0 {
		return nil
	}
	if err := s.applyChanges(database, changes); err != nil {
		return err
	}
	bridge = database.getBridge()
	if bridge == nil {
		return nil
	}
	interfaces := database.listInterfaces(bridge)
	tunnel, found := findTunnel(interfaces)
	if found && tunnel.getNumber() != vswitch.TunnelPort {
		return database.reconfigure(context.Background(), nil)
	}
	return s.applyChanges(database, planSettings(bridge, interfaces))
}

// secureBridge makes the changes that flush the table, if that costs nothing or
// an operator has accepted it. It returns the table as it is then. The caller holds mutex.
func (s *Switch) secureBridge(current []openflow.Flow, mode vswitch.SynchronizeMode) ([]openflow.Flow, error) {
	database := s.database.Load()
	bridge := database.getBridge()
	if bridge == nil || mode == vswitch.DryRun || planFlushingSettings(bridge) == nil {
		return current, nil
	}
	if mode != vswitch.Adopt && slices.ContainsFunc(current, hasOwnCookie) {
		return current, nil
	}
	if err := s.applyChanges(database, planFlushingSettings(bridge)); err != nil {
		return nil, err
	}
	return s.readTable()
}

// isProtocolDisabled reports whether the bridge's protocols column keeps the agent from connecting.
func (s *Switch) isProtocolDisabled() bool {
	bridge := s.database.Load().getBridge()
	return bridge != nil && planProtocol(bridge) != nil
}

// enableProtocol prepares a write at fence to a bridge that refuses OpenFlow 1.4.
func (s *Switch) enableProtocol(fence vswitch.Fence, mode vswitch.SynchronizeMode) error {
	if err := s.GetState().Fence.Admit(fence); err != nil && mode == vswitch.Fenced {
		return err
	}
	s.mutex.Lock()
	err := s.checkOrigin(mode)
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	database := s.database.Load()
	if bridge := database.getBridge(); bridge != nil {
		if err := s.applyChanges(database, planProtocol(bridge)); err != nil {
			return err
		}
	}
	if !pollUntil(context.Background(), func() bool { return s.liveLink.Load() != nil }) {
		return errDisconnected
	}
	return nil
}

// followWithoutProtocol counts the flows of a bridge that refuses OpenFlow 1.4,
// which tells the agent whether to hold it. It always returns an error.
func (s *Switch) followWithoutProtocol(ctx context.Context, ready func(error)) error {
	dump, err := control.RunCommand(s.config.RunDirectory, "bridge/dump-flows", s.config.Bridge)
	if err != nil {
		return err
	}
	const internalTable = "table_id=254,"
	s.attachConnection(nil, uint64(strings.Count(dump, "\n")-strings.Count(dump, internalTable)))
	ready(nil)
	pollUntil(ctx, func() bool { return !s.isProtocolDisabled() })
	return errors.New("the bridge's protocols lack " + openFlowVersion + ", which adoption adds")
}
