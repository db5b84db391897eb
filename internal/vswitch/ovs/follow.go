package ovs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// databaseProbeInterval bounds the effect of a disconnect notification that libovsdb drops.
const databaseProbeInterval = time.Second

// followDatabase keeps the bridge present and the bindings current for one
// connection to ovsdb-server. It always returns an error.
func (s *Switch) followDatabase(ctx context.Context, ready func(error)) error {
	database, err := connectDatabase(ctx, s.config)
	if err != nil {
		return fmt.Errorf("connect to ovsdb-server: %w", err)
	}
	defer database.client.Close()
	database.previousLinkStates = s.database.Load().collectLinkStates()
	s.database.Store(database)
	defer wait.Signal(s.maintenanceSignal)
	defer func() {
		if ctx.Err() == nil {
			s.reportDatabase(database, false)
		}
	}()
	defer database.isClosed.Store(true)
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
				if err := s.probeDatabase(ctx, database); err != nil {
					return fmt.Errorf("probe ovsdb-server: %w", err)
				}
			case <-database.changed:
				isChanged = true
			}
		}
	}
}

// examineDatabase creates a missing bridge, whose update triggers the next
// call, or else publishes the bindings.
func (s *Switch) examineDatabase(ctx context.Context, database *database, ready func(error)) error {
	bridge := database.getBridge()
	if bridge == nil {
		return database.createBridge(ctx, s.config.DatapathType)
	}
	s.bridgePin.Store(new(parsePin(bridge.ExternalIDs)))
	s.reportDatabase(database, true)
	// ovs-vswitchd keeps the flows and connections of a bridge that is back before it has noticed the deletion.
	if origin := s.origin.Load(); origin != nil && origin.BridgeUUID != bridge.UUID && s.liveLink.Load() != nil {
		_ = s.recountUnpinnedFlows() // The next connection counts them.
		s.requestReadBack()
	}
	wait.Signal(s.maintenanceSignal)
	if s.isOwned.Load() {
		if err := s.applyChanges(database, planProtocol(bridge)); err != nil {
			return err
		}
	}
	interfaces := database.listInterfaces(bridge)
	// A new interface gets its mark before its flows, so that it forwards once it has them.
	if s.isOwned.Load() && s.liveLink.Load() != nil && database.explainOutage(bridge) == "" {
		_ = s.markInterfaces(database, bridge) // maintainHost repeats it, and reports the error.
	}
	bindings, isComplete := getBindings(interfaces)
	if !isComplete {
		return nil
	}
	if previous := s.bindings.Swap(&bindings); previous != nil && !maps.Equal(*previous, bindings) {
		for name, number := range *previous {
			if bindings[name] != number && s.liveLink.Load() == nil {
				s.hasLostBinding.Store(true)
			}
		}
		wait.Signal(s.invalidated)
	}
	s.boundInterfaces.Store(new(collectBoundInterfaces(interfaces)))
	ready(nil)
	return nil
}

// followSwitch provides one connection to ovs-vswitchd. It always returns an error.
func (s *Switch) followSwitch(ctx context.Context, ready func(error)) error {
	// Any other failure shows in the steps below, or in the maintenance of the datapath.
	if err := checkVersion(s.config.RunDirectory); errors.Is(err, errUnsupportedVersion) {
		ready(err)
		return err
	}
	if s.isProtocolDisabled() && !s.isOwned.Load() {
		return s.followWithoutProtocol(ctx, ready)
	}
	otherWriter := make(chan struct{}, 1)
	connection, err := openflow.Dial(ctx, s.getManagementSocket(), requestTimeout, func() { wait.Signal(otherWriter) })
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	if err := s.checkPortNumbers(connection); err != nil {
		return err
	}
	flowCount, err := connection.CountFlows()
	if err != nil {
		return err
	}
	s.attachConnection(connection, flowCount)
	defer wait.Signal(s.maintenanceSignal)
	defer s.liveLink.Store(nil)
	wait.Signal(s.maintenanceSignal)
	s.requestReadBack()
	ready(nil)
	for {
		select {
		case <-connection.Done():
			return errors.New("the connection to ovs-vswitchd ended")
		case <-otherWriter:
			if err := s.recountUnpinnedFlows(); err != nil {
				return err
			}
			s.requestReadBack()
		}
	}
}

func (s *Switch) getManagementSocket() string {
	return filepath.Join(s.config.RunDirectory, s.config.Bridge+".mgmt")
}

// recountUnpinnedFlows keeps FlowCount current until the first write, because
// an agent takes over an unpinned bridge by itself only if it is empty.
func (s *Switch) recountUnpinnedFlows() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := *s.state.Load(); !state.Fence.IsPinned() {
		state.FlowCount, err = s.link.CountFlows()
		if err == nil {
			s.state.Store(&state)
			err = s.examineOrigin()
		}
	}
	return err
}

// attachConnection records only the pin and flowCount if connection is nil.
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
	if connection != nil {
		s.link = &link{Connection: connection, needsSynchronize: s.link != nil || flowCount != state.FlowCount, meteredFlows: map[openflow.FlowID]openflow.Flow{}}
		if flowCount != state.FlowCount {
			s.forgetInstalledBindings()
		}
		s.liveLink.Store(s.link)
	}
	state.FlowCount = flowCount
	s.state.Store(&state)
	_ = s.examineOrigin() // The first write repeats it.
	if connection != nil {
		s.logger.Info("connected to Open vSwitch", "flow_count", flowCount, "epoch", state.Fence.Epoch, "version", state.Fence.Version)
	}
}

func (s *Switch) getBridgePin() pin {
	if bridge := s.database.Load().getBridge(); bridge != nil {
		return parsePin(bridge.ExternalIDs)
	}
	return pin{}
}
