package ovs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// databaseProbeInterval bounds the effect of a disconnect notification that libovsdb drops.
const databaseProbeInterval = time.Second

// followDatabase keeps the bridge configured and the bindings current for one
// connection to ovsdb-server. It always returns an error.
func (s *Switch) followDatabase(ctx context.Context, ready func(error)) error {
	database, err := connectDatabase(ctx, s.config)
	if err != nil {
		return fmt.Errorf("connect to ovsdb-server: %w", err)
	}
	defer database.client.Close()
	s.database.Store(database)
	if bridge := database.getBridge(); bridge != nil {
		s.warnAboutBridge(bridge)
	}
	probe := time.NewTicker(databaseProbeInterval)
	defer probe.Stop()
	for {
		if err := s.examineDatabase(ctx, database, ready); err != nil {
			return fmt.Errorf("configure the bridge: %w", err)
		}
		for isChanged := false; !isChanged; {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-database.client.DisconnectNotify():
				return errors.New("ovsdb-server closed the connection")
			case <-probe.C:
				if err := database.client.Echo(ctx); err != nil {
					return fmt.Errorf("probe ovsdb-server: %w", err)
				}
			case <-database.changed:
				isChanged = true
			}
		}
	}
}

// warnAboutBridge reports settings that the agent leaves alone, because changing them flushes the table.
func (s *Switch) warnAboutBridge(bridge *bridgeRow) {
	if bridge.FailMode == nil || *bridge.FailMode != secureFailMode {
		s.logger.Warn("fail_mode is not secure: after a restart of ovs-vswitchd the bridge connects all its ports until the agent repairs it")
	}
	if len(bridge.Controllers) > 0 {
		s.logger.Warn("the bridge has an OpenFlow controller; the agent reverts that controller's writes")
	}
}

// examineDatabase makes one missing setting, whose update triggers the next
// call, or else publishes the bindings.
func (s *Switch) examineDatabase(ctx context.Context, database *database, ready func(error)) error {
	bridge := database.getBridge()
	if bridge == nil {
		return database.createBridge(ctx, s.config.DatapathType)
	}
	s.bridgePin.Store(new(parsePin(bridge.ExternalIDs)))
	if len(bridge.Protocols) > 0 && !slices.Contains(bridge.Protocols, openFlowVersion) {
		return database.enableOpenFlowVersion(ctx, bridge)
	}
	interfaces := database.listInterfaces(bridge)
	tunnel := findTunnel(interfaces)
	if tunnel == nil {
		return database.createTunnel(ctx, bridge)
	}
	if err := checkTunnel(tunnel); err != nil {
		s.logger.Error("traffic to other hypervisors is dropped", "error", err)
		ready(err)
	}
	bindings, isComplete := getBindings(interfaces)
	if !isComplete {
		return nil
	}
	if previous := s.bindings.Swap(&bindings); previous != nil && !maps.Equal(*previous, bindings) {
		wait.Signal(s.invalidated)
	}
	ready(nil)
	return nil
}

// followSwitch provides one connection to ovs-vswitchd. It always returns an error.
func (s *Switch) followSwitch(ctx context.Context, ready func(error)) error {
	path := filepath.Join(s.config.RunDirectory, s.config.Bridge+".mgmt")
	otherWriter := make(chan struct{}, 1)
	connection, err := openflow.Dial(ctx, path, requestTimeout, func() { wait.Signal(otherWriter) })
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	flowCount, err := connection.CountFlows()
	if err != nil {
		return err
	}
	s.attachConnection(connection, flowCount)
	wait.Signal(s.invalidated)
	ready(nil)
	for {
		select {
		case <-connection.Done():
			return errors.New("the connection to ovs-vswitchd ended")
		case <-otherWriter:
			if err := s.recountUnpinnedFlows(); err != nil {
				return err
			}
			wait.Signal(s.invalidated)
		}
	}
}

// recountUnpinnedFlows keeps FlowCount current until the first write, because
// an agent takes over an unpinned bridge by itself only if it is empty.
func (s *Switch) recountUnpinnedFlows() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := *s.state.Load(); !state.Fence.IsPinned() {
		if state.FlowCount, err = s.link.CountFlows(); err == nil {
			s.state.Store(&state)
		}
	}
	return err
}

func (s *Switch) attachConnection(connection *openflow.Connection, flowCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := *s.state.Load()
	// The bridge's pin wins over the state file, because it is written first.
	pinned := s.getBridgePin()
	if pinned.cluster != "" && pinned != state.getPin() {
		state.Fence = vswitch.Fence{Cluster: pinned.cluster, Hypervisor: pinned.hypervisor}
		state.GenerationOffset = pinned.generationOffset
	}
	s.link = &link{Connection: connection, needsSynchronize: s.link != nil || flowCount != state.FlowCount}
	state.FlowCount = flowCount
	s.state.Store(&state)
	s.logger.Info("connected to Open vSwitch", "flow_count", flowCount, "epoch", state.Fence.Epoch, "version", state.Fence.Version)
}

func (s *Switch) getBridgePin() pin {
	if bridge := s.database.Load().getBridge(); bridge != nil {
		return parsePin(bridge.ExternalIDs)
	}
	return pin{}
}
