// Package ovs implements vswitch.Switch on an Open vSwitch bridge. It writes
// flows over the bridge's management socket and configures no controller, so
// nothing that it does flushes its own flows. It also maintains the settings of
// the bridge, the datapath and the host that those flows depend on.
package ovs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora-cloud/holdfast/internal/vswitch"
	"github.com/nalora-cloud/holdfast/internal/vswitch/metadata"
	"github.com/nalora-cloud/holdfast/internal/vswitch/ovs/openflow"
	"github.com/nalora-cloud/holdfast/internal/vswitch/responder"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// DefaultRunDirectory is where distributions put the sockets of Open vSwitch.
const DefaultRunDirectory = "/run/openvswitch"

const (
	requestTimeout     = 30 * time.Second
	slowStartThreshold = 3 * time.Second
	reconnectInterval  = 20 * time.Millisecond
)

// Config names a bridge.
type Config struct {
	// Bridge is created if it does not exist.
	Bridge string
	// DatapathType applies to a bridge that Open creates. Empty means the kernel datapath.
	DatapathType string
	// BridgeMappings has the bridge of each physical network.
	BridgeMappings map[string]string
	// Metadata, unless nil, starts the metadata proxy.
	Metadata *metadata.Config
	// RunDirectory holds db.sock and the bridge's management socket.
	RunDirectory string
	// RuntimeDirectory holds the fence and the counters across agent restarts.
	RuntimeDirectory string
	// StateDirectory keeps a foreign bridge held across reboots. Empty means RuntimeDirectory.
	StateDirectory string
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Switch is an Open vSwitch bridge. It reconnects to both daemons by itself.
type Switch struct {
	config      Config
	logger      *slog.Logger
	file        stateFile
	invalidated chan struct{}
	// needsReadBack is set before each signal on invalidated whose cause is not a change of the bindings.
	needsReadBack atomic.Bool
	cancel        context.CancelFunc
	workers       sync.WaitGroup

	state    atomic.Pointer[storedState]
	bindings atomic.Pointer[vswitch.Bindings]
	// boundInterfaces is stored after bindings, so it is never newer.
	boundInterfaces atomic.Pointer[map[uint32]*interfaceRow]
	// hasLostBinding means that a binding has ended while there was no link. It fails one Synchronize, whose table may still have it.
	hasLostBinding atomic.Bool
	database       atomic.Pointer[database]
	// bridgePin is the last known content of the bridge's external_ids.
	bridgePin atomic.Pointer[pin]
	origin    atomic.Pointer[foreignOrigin]

	// liveLink is link while its connection lasts.
	liveLink atomic.Pointer[link]
	// isOwned permits changes of settings. See updateOwnership.
	isOwned atomic.Bool
	// hasDatabaseLimits means that a zone may have got its limit later than its first entries.
	hasDatabaseLimits atomic.Bool

	viewReader atomic.Pointer[vswitch.ViewReader]
	// viewChanges is set before viewReader.
	viewChanges *vswitch.ViewChanges
	// changedNeighbors passes the neighbors of a write to respondToPackets.
	changedNeighbors chan []responder.NeighborChange
	// localSignal tells it, and migrationSignal tells transferContinuously, of a write that may add a local address or a migration.
	localSignal, migrationSignal chan struct{}
	// portSignal tells relocateConnections of such a write, and relocationSignal of an element in relocationPackets.
	portSignal, relocationSignal chan struct{}
	relocationPackets            chan responder.Packet
	// transferRequests is for the next pass of a responder.Transfer.
	transferRequests chan responder.TransferRequest
	// retainedZones is sorted. See responder.Zones.
	retainedZones atomic.Pointer[[]uint16]
	// stationarySlots is for the next responder.Transfer.
	stationarySlots atomic.Pointer[stationarySlots]
	// initialPorts is from readInitialPorts or the previous connection, until relocateConnections takes it.
	initialPorts  atomic.Pointer[responder.Relocation]
	sequenceCheck sequenceCheck
	lateRepairs   lateRepairs
	// revalidationCost is a time.Duration. See measureRevalidation.
	revalidationCost atomic.Int64
	misses           chan *vswitch.Miss
	refreshes        chan []vswitch.ConnectionSelector
	// hasDefectiveDatapath is the finding of guardMegaflows.
	hasDefectiveDatapath atomic.Bool

	metadata          metadataPort
	maintenance       maintenance
	maintenanceSignal chan struct{}
	gateways          gatewayLink
	markMutex         sync.Mutex
	// healthMutex guards the next six fields, from which health is computed.
	healthMutex      sync.Mutex
	requirements     vswitch.Requirements
	observation      *observation
	limiterFindings  limiterFindings
	databaseProblems []vswitch.Problem
	// auxiliaryErrors has the last failure of each auxiliary task that has not succeeded since.
	auxiliaryErrors map[auxiliaryTask]string
	// installedBindings is nil until the first call of SetInstalledBindings.
	installedBindings vswitch.Bindings
	health            atomic.Pointer[vswitch.Health]

	// mutex serializes the use of link and the changes of state.
	mutex            sync.Mutex
	link             *link
	zones            zoneOwnerFile
	deletedNeighbors deletedNeighbors
}

// link is one OpenFlow connection and what is known only while it lasts.
type link struct {
	*openflow.Connection
	generation uint64
	// installed is nil until the table has been read.
	installed tableDigest
	// isPartlyKnown means that installed has only the flows of the batches since a restart, until a read-back ends.
	isPartlyKnown bool
	// initialZones has the owners of all zones for the first of those batches.
	initialZones zoneOwners
	readBacks    []*readBack
	// markers has the last marker bit of each flow that has had one. installed ignores markers.
	markers    map[openflow.FlowID]uint8
	missMarker uint8
	// cacheGeneration is that of the last bundle. See generations.go.
	cacheGeneration uint16
	// hasMissFlows is false until the table has been read. They are not added before nextMissAttempt.
	hasMissFlows    atomic.Bool
	nextMissAttempt time.Time
	// needsSynchronize is set when the table may have lost the flows that a batch builds on.
	needsSynchronize bool
	// meteredFlows has the desired flows that use a meter. installed has them without it if the meter is missing.
	meteredFlows map[openflow.FlowID]openflow.Flow
	// hasCountedZones follows datapath.startCounting for all zones.
	hasCountedZones bool
	// upcalls is guarded by maintenance.mutex.
	upcalls upcallCheck
}

var _ vswitch.Switch = (*Switch)(nil)

// Open creates the bridge if it is absent, changes nothing else, and returns once
// the bindings are complete. It waits for Open vSwitch to start until ctx ends.
func Open(ctx context.Context, config Config) (*Switch, error) {
	if config.Bridge == "" || config.RunDirectory == "" || config.RuntimeDirectory == "" {
		return nil, fmt.Errorf("bridge %q, Open vSwitch run directory %q and runtime directory %q must not be empty",
			config.Bridge, config.RunDirectory, config.RuntimeDirectory)
	}
	file, err := openStateFile(config)
	if err != nil {
		return nil, err
	}
	logger := cmp.Or(config.Logger, slog.Default()).With("bridge", config.Bridge)
	s := &Switch{config: config, logger: logger, file: file, invalidated: make(chan struct{}, 1)}
	s.maintenanceSignal, s.maintenance.filter.TableName = make(chan struct{}, 1), "holdfast-"+config.Bridge
	s.health.Store(&vswitch.Health{})
	s.lateRepairs.loadZones(filepath.Join(config.RuntimeDirectory, "repairs-"+config.Bridge+".json"))
	if config.Metadata != nil {
		proxyConfig := *config.Metadata
		proxyConfig.ConnectionDirectory = filepath.Join(config.RuntimeDirectory, "metadata-"+config.Bridge)
		s.metadata.proxy = metadata.NewProxy(proxyConfig, logger)
	}
	s.misses, s.refreshes = make(chan *vswitch.Miss, packetQueueLength), make(chan []vswitch.ConnectionSelector, refreshQueueLength)
	s.observation, s.auxiliaryErrors = &observation{}, map[auxiliaryTask]string{}
	s.migrationSignal, s.portSignal, s.relocationSignal = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	s.relocationPackets = make(chan responder.Packet, relocationQueueLength)
	s.gateways.writeSignal = make(chan struct{}, 1)
	s.transferRequests = make(chan responder.TransferRequest, packetQueueLength)
	s.changedNeighbors, s.localSignal = make(chan []responder.NeighborChange, packetQueueLength), make(chan struct{}, 1)
	state, err := file.loadState()
	if err != nil {
		logger.Warn("discarding the switch state; the bridge's pin and role generation still fence writes", "error", err)
	}
	s.state.Store(&state)
	s.loadOrigin()
	if err := s.gateways.owners.loadPending(config); err != nil {
		logger.Warn("discarding the addresses whose translations have ended; those stay until they expire", "error", err)
	}
	s.zones, err = loadZoneOwnerFile(config)
	if err != nil {
		logger.Warn("discarding the owners of the conntrack zones; the entries of deleted ports stay until they expire", "error", err)
	}
	if err := s.sequenceCheck.loadZones(config); err != nil {
		logger.Warn("discarding the zones of transferred connections; the check of TCP sequence numbers stays off until Open vSwitch restarts", "error", err)
	}

	slowStart := time.AfterFunc(slowStartThreshold, func() {
		logger.Warn("Open vSwitch has not set up the bridge yet; check that ovs-vswitchd runs and that its log shows no error about the datapath")
	})
	defer slowStart.Stop()
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	s.cancel = cancel
	for _, follow := range []func(context.Context, func(error)) error{s.followDatabase, s.followSwitch} {
		if err := s.startWorker(ctx, lifetime, follow); err != nil {
			return nil, errors.Join(fmt.Errorf("open bridge %s: %w", config.Bridge, err), s.Close())
		}
	}
	// For a large table, the worker examines the host while the agent loads its input. The first write waits for that.
	if s.GetState().FlowCount < vswitch.MinBackgroundCount || !s.CanResume(s.GetBindings()) {
		s.maintainHost(false)
	}
	s.workers.Go(func() { s.maintainContinuously(lifetime) })
	s.workers.Go(func() { s.limitConnections(lifetime) })
	s.workers.Go(func() { s.flushContinuously(lifetime) })
	s.workers.Go(func() { s.endTranslationsContinuously(lifetime) })
	s.workers.Go(func() { s.guardMegaflows(lifetime) })
	s.workers.Go(func() { s.measureRevalidation(lifetime) })
	s.workers.Go(func() { s.refreshContinuously(lifetime) })
	s.workers.Go(func() { s.respondContinuously(lifetime) })
	s.workers.Go(func() { s.transferContinuously(lifetime) })
	s.workers.Go(func() { s.repairLateTransfers(lifetime) })
	s.workers.Go(func() { s.relocateContinuously(lifetime) })
	s.workers.Go(func() { s.electContinuously(lifetime) })
	select {
	case <-s.invalidated: // The caller's first Synchronize covers it.
		s.needsReadBack.Store(false)
	default:
	}
	return s, nil
}

// startWorker repeats follow until lifetime ends, and waits until it first calls ready.
func (s *Switch) startWorker(ctx, lifetime context.Context, follow func(ctx context.Context, ready func(error)) error) error {
	firstResult := make(chan error, 1)
	s.workers.Go(func() {
		lastMessage := ""
		ready := func(err error) {
			lastMessage = ""
			select {
			case firstResult <- err:
			default:
			}
		}
		for lifetime.Err() == nil {
			if err := follow(lifetime, ready); lifetime.Err() == nil && err.Error() != lastMessage {
				lastMessage = err.Error()
				s.logger.Warn("waiting for Open vSwitch", "error", err)
			}
			time.Sleep(reconnectInterval)
		}
	})
	select {
	case err := <-firstResult:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Close ends the connections and leaves the flows in place.
func (s *Switch) Close() error {
	s.cancel()
	s.workers.Wait()
	s.metadata.close()
	return s.file.Close()
}

// GetState implements vswitch.Switch.
func (s *Switch) GetState() vswitch.State { return s.state.Load().State }

// GetBindings implements vswitch.Switch. While ovsdb-server is down it returns the last complete set.
func (s *Switch) GetBindings() vswitch.Bindings { return *s.bindings.Load() }

// Invalidated implements vswitch.Switch.
func (s *Switch) Invalidated() <-chan struct{} { return s.invalidated }

func (s *Switch) requestReadBack() {
	s.needsReadBack.Store(true)
	wait.Signal(s.invalidated)
}

// TakeReadBackRequest implements vswitch.Host.
func (s *Switch) TakeReadBackRequest() bool { return s.needsReadBack.Swap(false) }
