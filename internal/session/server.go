// Package session is the controller's side of the agent protocol: it grants
// epochs through the replicated log, and streams each mastered agent its view.
package session

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/phasetrace"
	"github.com/nalora-cloud/holdfast/internal/pki"
	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/datagram"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// DefaultHoldDown is how long a controller must run without lagging before agents return to it.
const DefaultHoldDown = 5 * time.Second

// DefaultMessageRate is the number of deltas per second up to which one tenant's changes are sent at once. A message costs
// far more than its bytes, so above this rate its changes share packets. See journal/send-at-once.md.
const DefaultMessageRate = 50_000

// handoverRate is the number of agents per second that return to a controller or leave a drained one.
const handoverRate = 500

// Publish releases the server's lock between two publications after publishWaitFactor times its wait for the lock,
// within these bounds. With a fixed time, a contended lock would leave the apply loop too small a share. See journal/region.md.
const (
	minPublishDuration = 2 * time.Millisecond
	maxPublishDuration = 12 * time.Millisecond
	publishWaitFactor  = 4
)

// minPrefetchedCount is the number of publications from which Publish loads their memory before it takes the lock.
const minPrefetchedCount = 4

// Config configures a Server.
type Config struct {
	Name        string
	Credentials *pki.Credentials
	// GetClusterID returns the cluster incarnation. It is first called by Publish or Reset.
	GetClusterID func() string
	// GetHistory returns the history of at least the published versions. It must not block.
	GetHistory func() *loghistory.Table
	// GetReplicaLag returns the time since the replica was last proved current,
	// and for how long it has been current without a gap. It must not block.
	GetReplicaLag func() (staleness, currentFor time.Duration)
	// GetBacklog, unless nil, returns protocol.Status.BacklogMs, and the part of it for which the entries have already arrived.
	GetBacklog func() (backlog, applyBacklog time.Duration)
	// ReportSaturation, unless nil, is called every saturation.SampleInterval while the controller is saturated.
	ReportSaturation func()
	// ReportOverload, unless nil, is called every 10 ms while the link is too slow for the deltas. See egress.PacketLimiter.GetRecentOverload.
	ReportOverload func(isFillingLink bool)
	// ProposeAcquire commits the requests as one log entry. After an error it is called again.
	ProposeAcquire func(ctx context.Context, requests []Acquire) error
	// DatagramSocket has the port of the listener, and Serve closes it. If it is nil, sessions use only TCP.
	DatagramSocket datagram.Socket
	Backup         BackupConfig
	// Egress is shared with the controller's other bulk writers. Nil means one of the server's own.
	Egress *egress.Scheduler
	Tuning Tuning
	Logger *slog.Logger
}

// Tuning holds the settings that trade speed. The zero value is the default.
type Tuning struct {
	// HoldDown replaces DefaultHoldDown if it is not zero.
	HoldDown time.Duration
	// MessageRate is the number of deltas per second above which a tenant's changes are
	// coalesced. Zero means DefaultMessageRate.
	MessageRate int
	// DisableCoalescing treats no tenant as heavy. It only serves to
	// measure coalescing: see journal/send-at-once.md.
	DisableCoalescing bool
	// DisableDatagrams opens no UDP socket. Sessions then need more packets, and repair a loss
	// later. Turn it on only if the network drops or delays UDP: see journal/datagrams.md.
	DisableDatagrams bool
	// DisableAcquireBatching commits each Acquire as its own log entry. It only
	// serves to measure batching: see journal/failover-levers.md.
	DisableAcquireBatching bool
	// BackupPolicy says when a standby sends what a master has not sent. The others than the default only serve to measure it: see journal/passive-backups.md.
	BackupPolicy BackupPolicy
}

// Server serves all agent connections of one controller.
type Server struct {
	config           Config
	tlsConfig        *tls.Config
	sender           *sender
	streams          sync.Map // The *connection of each session ID.
	packetLimiter    egress.PacketLimiter
	paths            egress.PathTable
	traffic          trafficCounters
	holdDown         holdDown
	frameBudget      frameBudget
	versionReports   versionReportTable
	backups          backupState
	load             loadState
	returnLimiter    *rate.Limiter
	leaveLimiter     *rate.Limiter
	receiptLimiter   *rate.Limiter
	handshakeLimiter *rate.Limiter
	datagramLimiter  *rate.Limiter
	// isLinkOverloaded is that of egress.PacketLimiter.GetRecentOverload, at the last scan.
	isLinkOverloaded atomic.Bool
	// isLossFree is egress.PacketLimiter.IsLossFree, at the last scan.
	isLossFree    atomic.Bool
	acquireSignal chan struct{}
	// processID is Welcome.process_id.
	processID    uint64
	switchWrites writeCounter
	// Standby connections read these without mutex. drained means that the
	// placement gives this controller no weight.
	hasState, drained, stopping, isFull, isOverloaded atomic.Bool
	// verdicts holds the arguments of SetSuspects. It is nil before the first call.
	verdicts atomic.Pointer[protocol.Status]
	// subscriptionMutex admits one goroutine at a time to mutex for the longer
	// operations on subscribers, so that Publish waits for at most one of them.
	subscriptionMutex sync.Mutex

	// mutex guards the following fields, and those of the sender and connections.
	mutex     priorityMutex
	store     *view.Store // nil before the first Publish or Reset.
	clusterID string
	receipt   []byte // The last one issued.
	placement []protocol.Controller
	revoked   map[string]bool
	// featureVersion is the active one. outdated holds the agents that were refused for lacking it, by hypervisor.
	featureVersion uint32
	outdated       map[string]OutdatedAgent
	// sessions holds the connections that have the current epoch of their hypervisor.
	sessions map[string]*connection
	// sessionCount is its length, for readers without mutex.
	sessionCount atomic.Int64
	// changedSessions is the next finalVersions of TakeSessionChanges.
	changedSessions map[string]uint64
	// epochs covers the hypervisors of all controllers.
	epochs map[string]epochHistory
	// versions dates the recent versions of store.
	versions epochHistory
	// acquiring holds the connections with an open Hello, by nonce.
	acquiring map[uint64]*connection
	// subscriptionQueue and releasedSubscribers are empty unless a goroutine runs serveSubscriptions.
	subscriptionQueue   []*connection
	releasedSubscribers []*view.Subscriber
	servesSubscriptions bool
	acquireQueue        []Acquire
	statistics          Statistics
}

// NewServer returns a server without state. It refuses agents until Publish or Reset is called.
func NewServer(config Config) *Server {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Tuning.HoldDown = cmp.Or(config.Tuning.HoldDown, DefaultHoldDown)
	config.Tuning.MessageRate = cmp.Or(config.Tuning.MessageRate, DefaultMessageRate)
	config.Egress = cmp.Or(config.Egress, egress.NewScheduler())
	server := &Server{
		versionReports:   versionReportTable{byHypervisor: map[string]AgentVersionReport{}},
		config:           config,
		tlsConfig:        config.Credentials.NewServerConfig(pki.RoleAgent),
		returnLimiter:    rate.NewLimiter(handoverRate, handoverRate/50),
		leaveLimiter:     rate.NewLimiter(handoverRate, handoverRate/50),
		receiptLimiter:   rate.NewLimiter(receiptRate, receiptBurst),
		handshakeLimiter: rate.NewLimiter(getPeakHandshakeRate(), handshakeBurst),
		datagramLimiter:  rate.NewLimiter(datagramStartRate, 4),
		processID:        rand.Uint64() | 1,
		switchWrites:     writeCounter{reports: map[string][]*protocol.WriteReport{}},
		acquireSignal:    make(chan struct{}, 1),
		outdated:         map[string]OutdatedAgent{},
		sessions:         map[string]*connection{},
		acquiring:        map[uint64]*connection{},
		changedSessions:  map[string]uint64{},
		epochs:           map[string]epochHistory{},
	}
	server.sender = newSender(server)
	server.backups.initialize()
	server.load.initialize()
	return server
}

// Serve accepts agents until ctx ends, then closes listener and all connections.
func (srv *Server) Serve(ctx context.Context, listener net.Listener) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })

	group.Go(func() { srv.proposeAcquires(ctx) })
	group.Go(func() { srv.sender.run(ctx) })
	group.Go(func() { srv.sampleLoad(ctx) })
	if srv.config.Backup.SendReport != nil && srv.config.Tuning.BackupPolicy.IsEnabled() {
		group.Go(func() { srv.exchangeProgress(ctx) })
		group.Go(func() { srv.subscribeBindings(ctx) })
		group.Go(func() { srv.sendBackupDeltas(ctx) })
	}
	if srv.config.DatagramSocket != nil {
		group.Go(func() { srv.receiveDatagrams(ctx) })
	}
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		switch {
		case err == nil && !srv.admitHandshake(ctx, raw):
			raw.Close()
		case err == nil:
			group.Go(func() { srv.serveConnection(ctx, raw) })
		case ctx.Err() != nil:
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			srv.config.Logger.Warn("cannot accept an agent connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

// Publication is the effect of the log entry at Version. Update may be nil.
type Publication struct {
	Version uint64
	// Tenant is intent.Cost.Tenant.
	Tenant       uint32
	Update       *view.Update
	Acquisitions []Acquisition
}

// Publish advances the views by consecutive log entries. It takes several at
// once, so that a replica that is behind does not wait for the lock per entry.
func (srv *Server) Publish(publications ...Publication) {
	// Only this method and Reset, which are never concurrent, write srv.store.
	if len(publications) >= minPrefetchedCount && srv.store != nil {
		srv.store.PrefetchUpdates(func(yield func(*view.Update) bool) {
			for index := 0; index < len(publications) && yield(publications[index].Update); index++ {
			}
		})
	}
	now, holdDuration := srv.lockForPublish()
	defer srv.mutex.Unlock()
	for index, publication := range publications {
		// Heartbeats need the lock too, and a batch of large transactions takes far longer than their interval.
		if index > 0 && time.Since(now) > holdDuration {
			srv.mutex.Unlock()
			now, holdDuration = srv.lockForPublish()
		}
		if srv.store == nil {
			srv.clusterID = srv.config.GetClusterID()
			srv.store = view.NewStore(entry.NewSeed(srv.clusterID), publication.Version-1, nil)
			srv.hasState.Store(true)
		}
		// A superseded session ends under the same lock that advances the version,
		// so it never receives a version from the later epoch.
		for _, acquisition := range publication.Acquisitions {
			srv.applyAcquisition(acquisition)
		}
		srv.store.Apply(publication.Version, publication.Update)
		srv.sender.scheduleChange(now, publication.Tenant)
		phasetrace.RecordLog(phasetrace.Published, publication.Version)
		srv.versions = srv.versions.recordVersion(publication.Version, now)
	}
	srv.recordPublication(now)
}

// lockForPublish acquires Server.mutex, and returns the time of that and how long Publish may hold it.
func (srv *Server) lockForPublish() (now time.Time, holdDuration time.Duration) {
	start := time.Now()
	srv.mutex.LockWithPriority()
	now = time.Now()
	return now, min(max(publishWaitFactor*now.Sub(start), minPublishDuration), maxPublishDuration)
}

// GetCPUPressure is egress.Pacer.GetCPUPressure, or 0 if the lowest rate would delay no delta, as on a voter without weight. It takes no lock.
func (srv *Server) GetCPUPressure() float64 {
	if !srv.sender.hasSessions.Load() {
		return 0
	}
	return srv.sender.pacer.GetCPUPressure()
}

// RecordBatch is egress.Pacer.RecordBatch. It takes no lock.
func (srv *Server) RecordBatch(duration time.Duration) { srv.sender.pacer.RecordBatch(duration) }

// Reset replaces the views by those of state, from view.DeriveState, at version.
// It ends all sessions, because the skipped log entries may have superseded them.
func (srv *Server) Reset(version uint64, state *view.State) {
	clusterID := srv.config.GetClusterID()
	store := view.NewStore(entry.NewSeed(clusterID), version, state)
	srv.mutex.Lock()
	defer srv.mutex.Unlock()
	for _, c := range srv.sender.connections {
		if c.state != stateStandby {
			c.end(&protocol.Refusal{Reason: protocol.Refusal_REASON_RESYNCHRONIZE, Detail: "the controller loaded a checkpoint"})
		}
		c.subscriber = nil
		c.detachBinding()
	}
	srv.releasedSubscribers = nil
	srv.store, srv.clusterID, srv.versions = store, clusterID, srv.versions.recordVersion(version, time.Now())
	srv.hasState.Store(true)
	srv.recordPublication(time.Now())
}

// SetPlacement announces the controllers to the agents. If this controller has
// no weight in it, its agents move to others.
func (srv *Server) SetPlacement(controllers []protocol.Controller) {
	srv.mutex.Lock()
	defer srv.mutex.Unlock()
	if slices.Equal(srv.placement, controllers) {
		return
	}
	srv.placement = slices.Clone(controllers)
	srv.backups.controllerCount.Store(int64(len(controllers)))
	srv.drained.Store(!slices.ContainsFunc(controllers, func(controller protocol.Controller) bool {
		return controller.Name == srv.config.Name && controller.Weight > 0
	}))
	welcome := srv.encodeWelcome()
	for _, c := range srv.sender.connections {
		c.queueFrames(welcome)
	}
}

func (srv *Server) isLeaving() bool { return srv.drained.Load() || srv.stopping.Load() }

func (srv *Server) encodeWelcome() []byte {
	welcome := &protocol.Welcome{ProcessId: srv.processID, ProtocolVersion: protocol.Version}
	if srv.store != nil {
		welcome.HypervisorCount = uint32(srv.store.GetHypervisorCount())
	}
	for _, controller := range srv.placement {
		welcome.Controllers = append(welcome.Controllers,
			&protocol.Placement{Name: controller.Name, Address: controller.Address, Weight: controller.Weight, Zone: controller.Zone})
	}
	return protocol.AppendMessage(nil, welcome)
}

// SetRevoked disconnects the agents of hypervisors and admits them no more. It replaces the previous list.
func (srv *Server) SetRevoked(hypervisors []string) {
	srv.mutex.Lock()
	defer srv.mutex.Unlock()
	srv.revoked = map[string]bool{}
	for _, hypervisor := range hypervisors {
		srv.revoked[hypervisor] = true
	}
	for _, c := range srv.sender.connections {
		if srv.revoked[c.hypervisor] {
			c.end(nil)
			go c.transport.Close()
		}
	}
}

// Drain refuses new sessions for good and asks the agents to move, paced. It
// returns when none is left, or with the error of ctx.
func (srv *Server) Drain(ctx context.Context) error {
	srv.stopping.Store(true)
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		srv.mutex.Lock()
		remaining := len(srv.sessions) + len(srv.acquiring)
		srv.mutex.Unlock()
		if remaining == 0 {
			return nil
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// GetAffectedHypervisors is view.Store.GetAffectedHypervisors.
func (srv *Server) GetAffectedHypervisors(version uint64) (hypervisors []string, known bool) {
	srv.mutex.Run(func() {
		if srv.store != nil {
			hypervisors, known = srv.store.GetAffectedHypervisors(version)
		}
	})
	return hypervisors, known
}

// GetRecords returns the view of any hypervisor, and its version.
func (srv *Server) GetRecords(hypervisor string) (version uint64, records []entry.Record) {
	srv.subscriptionMutex.Lock()
	defer srv.subscriptionMutex.Unlock()
	srv.mutex.Lock()
	defer srv.mutex.Unlock()
	if srv.store == nil {
		return 0, nil
	}
	return srv.store.GetVersion(), srv.store.GetRecords(hypervisor)
}
