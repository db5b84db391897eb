// Package controller assembles one controller process: it applies the
// replicated log to the intent, publishes the resulting views to the agents'
// sessions, and serves the public API.
package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/admission"
	"github.com/nalora-cloud/holdfast/internal/controller/apiserver"
	"github.com/nalora-cloud/holdfast/internal/controller/commit"
	"github.com/nalora-cloud/holdfast/internal/controller/monitor"
	"github.com/nalora-cloud/holdfast/internal/controller/peers"
	"github.com/nalora-cloud/holdfast/internal/controller/statemachine"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/session"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

// controller is what the services and the background loops share.
type controller struct {
	config    Config
	logger    *slog.Logger
	startedAt time.Time

	node          *consensus.Node
	writes        *commit.Pipeline
	machine       *statemachine.Machine
	sessionServer *session.Server
	api           *apiserver.Server
	peers         *peers.Clients

	limits       *callLimits
	sockets      listeners
	sharedStatus sharedComputation[*holdfastv1.GetStatusResponse]
	sharedAgents sharedComputation[*holdfastv1.ListAgentsResponse]
	hostChecks   hostCheckCache
	metrics      *monitor.Metrics
	history      monitor.History
	// membersInOtherCluster is the result of the last sampleCluster.
	membersInOtherCluster atomic.Pointer[[]string]
	progress              progressTracker
	ports                 portStatusState
	switches              switchStateExchange
	callers               callerRegistry
	denials               denialLog
	reports               reportSender
	states                stateComparison

	audit auditState
	// settingsChanged wakes followMembers.
	settingsChanged chan struct{}
	// caughtUp is set once the replica has been current, and so knows the revocations.
	caughtUp atomic.Bool
	// stopping is set while leadership and agents are handed over, and closed after that.
	stopping, closed atomic.Bool
}

// Run runs a controller until ctx ends, then hands over its leadership and its
// agents and returns nil. It returns an error if the controller cannot continue.
func Run(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	config.FileSystem = cmp.Or(config.FileSystem, vfs.Default)
	// Each replacement keeps a file, so one that recurs must not fill the disk at once.
	for nextReplacementAt := (time.Time{}); ; nextReplacementAt = time.Now().Add(minCorruptionInterval) {
		err := restartWhileCorrupt(ctx, config.Logger, minCorruptionInterval, func() error { return runOnce(ctx, config, nextReplacementAt) })
		if !errors.Is(err, errStateReplaced) {
			return err
		}
	}
}

func runOnce(ctx context.Context, config Config, nextReplacementAt time.Time) error {
	network := sockets.GetNetwork(ctx)
	sockets, err := openListeners(network, &config)
	defer sockets.closeAll()
	if err != nil {
		return err
	}
	c := &controller{config: config, logger: config.Logger, startedAt: time.Now(), machine: statemachine.New()}
	c.limits, c.sockets = newCallLimits(config.MaxConcurrentWrites), sockets
	c.settingsChanged = make(chan struct{}, 1)
	c.denials.handler = config.AuditLogger.Handler()
	defer c.denials.endInterval(ctx)
	c.initializeAudit()
	c.metrics = monitor.NewMetrics(c.collectMetrics)
	egressScheduler := egress.NewScheduler()
	isAssembled := make(chan struct{})
	var getCPUTime func() time.Duration
	if config.SimulatedCPU != nil {
		getCPUTime = config.SimulatedCPU.GetCPUTime
	}
	c.node, err = startNode(ctx, consensus.Config{
		Name: config.Name, DataDirectory: config.DataDirectory, RuntimeDirectory: config.RuntimeDirectory,
		Listener: sockets.peer, Credentials: config.Credentials, Seeds: config.Seeds, PeerRoutes: config.PeerRoutes,
		Egress: egressScheduler, ObserveSync: c.metrics.ObserveSync, GetCPUTime: getCPUTime, FileSystem: config.FileSystem,
		StateMachine: c.machine, StateChecker: c.machine.Checker, StateMachineReady: isAssembled, Logger: config.Logger, DialerAdapter: network.AdaptDialer,
		DisableFastElection: config.DisableFastElection, CheckpointLogBytes: config.CheckpointLogBytes,
		FailureTimeout: config.FailureTimeout, HoldDown: config.Tuning.HoldDown, ResumeOnReceipts: config.ResumeOnReceipts,
		GetDeliveryState: func(name string) (isAdvancing, isOverflowing bool) {
			select {
			case <-isAssembled:
				return c.sessionServer.GetDeliveryState(name)
			default:
				return false, false
			}
		},
		IsFeatureVersion5: func() bool { return c.machine.GetSettings().GetFeatureVersion() >= intent.FeatureVersion5 },
		CheckPromotion: func(ctx context.Context, member consensus.Member) error {
			select {
			case <-isAssembled:
				return c.checkPromotion(ctx, member)
			case <-ctx.Done():
				return ctx.Err()
			}
		},
	})
	if c.node == nil {
		return err
	}
	c.machine.SetUpgrade(statemachine.Upgrade{Provenance: c.node.GetProvenance(), Decisions: config.DisputedEntries})
	datagramSocket := openDatagramSocket(network, &config, sockets.agent)
	c.sessionServer = session.NewServer(session.Config{
		DatagramSocket: datagramSocket, Backup: c.newBackupConfig(datagramSocket), Egress: egressScheduler,
		Name: config.Name, Credentials: config.Credentials, Tuning: config.Tuning, Logger: config.Logger,
		GetClusterID: c.node.GetClusterID, GetHistory: c.machine.GetHistory, GetReplicaLag: c.getReplicaLag, ProposeAcquire: c.proposeAcquire,
		ReportOverload: c.node.ReportOverload, ReportSaturation: c.node.ReportSaturation, GetBacklog: c.getBacklog,
	})
	c.writes = commit.NewPipeline(commit.Config{
		Machine: c.machine, StartProposals: c.node.StartProposals, WaitForRead: c.waitForRead, GetReplicaLag: c.node.GetReplicaLag,
		// The queued calls hold their shares of the write pool, and the rest of it is for the light tenants.
		MaxQueuedCalls:    int(config.MaxConcurrentWrites / 4),
		GetSenderPressure: c.sessionServer.GetCPUPressure,
		GetMasterLag: func() time.Duration {
			median, _ := c.sessionServer.GetMasterLags()
			return median
		},
		GetBacklogs: func() (typical, tail time.Duration) {
			return c.sessionServer.GetBacklogAge(), c.sessionServer.GetTailBacklogAge()
		},
	})
	c.peers = peers.NewClients(peers.Config{
		LocalName: config.Name, Local: peerService{c}, Credentials: config.Credentials, DialerAdapter: network.AdaptDialer,
		Node: c.node, GetHypervisorSnapshot: c.machine.GetHypervisorSnapshot,
	})
	c.initializePortStatus()
	c.api = c.newAPIServer()
	c.machine.Attach(statemachine.Observers{SessionServer: c.sessionServer, OnSettings: c.applySettings, OnExecutions: c.recordExecutions})
	c.readStateRecord()
	close(isAssembled)
	defer c.startRecording()()
	return errors.Join(c.serve(ctx, sockets, nextReplacementAt), c.node.Close())
}

// startNode is consensus.Start, which a stalled disk can block. If ctx ends
// first, it returns neither a node nor an error.
func startNode(ctx context.Context, config consensus.Config) (*consensus.Node, error) {
	var node *consensus.Node
	started := make(chan error)
	go func() {
		var err error
		node, err = consensus.Start(config)
		select {
		case started <- err:
		case <-ctx.Done():
			if err == nil {
				_ = node.Close() // The process is exiting.
			}
		}
	}()
	select {
	case err := <-started:
		return node, err
	case <-ctx.Done():
		return nil, nil
	}
}

func (c *controller) recordExecutions(executions ...admission.Execution) {
	if c.config.SimulatedCPU != nil {
		for _, execution := range executions {
			c.config.SimulatedCPU.ChargeTransaction(execution.Cost.SwitchCount > 0)
		}
	}
	c.writes.Scheduler.RecordExecutions(executions...)
}

func (c *controller) getReplicaLag() (staleness, currentFor time.Duration) {
	replicaLag := c.node.GetReplicaLag()
	return replicaLag.ExcessStaleness, replicaLag.CurrentFor
}

func (c *controller) getBacklog() (backlog, applyBacklog time.Duration) {
	replicaLag := c.node.GetReplicaLag()
	return replicaLag.Backlog, replicaLag.ApplyBacklog
}

// serve runs the listeners and the background loops. They outlive ctx, because
// the controller keeps working during its handover.
func (c *controller) serve(ctx context.Context, sockets listeners, nextReplacementAt time.Time) (err error) {
	running, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop(nil)
	startListener := func(purpose string, serve func() error) {
		tasks.Go(func() {
			if err := serve(); err != nil {
				stop(fmt.Errorf("%s listener: %w", purpose, err))
			}
		})
	}
	startListener("API", func() error { return c.api.Serve(sockets.api) })
	startListener("agent", func() error { return c.sessionServer.Serve(running, sockets.agent) })
	if sockets.metrics != nil {
		server := &http.Server{
			Handler: c.newMonitorHandler(), MaxHeaderBytes: 16 << 10,
			ReadHeaderTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 5 * time.Minute,
		}
		context.AfterFunc(running, func() { _ = server.Close() }) // The process is exiting.
		startListener("metrics", func() error { return server.Serve(sockets.metrics) })
	}
	tasks.Go(func() { c.writes.Run(running, c.node.Done()) })
	tasks.Go(func() { c.followMembers(running) })
	tasks.Go(func() { c.followSuspects(running) })
	tasks.Go(func() { c.publishZone(running) })
	tasks.Go(func() { c.followReportRoutes(running) })
	tasks.Go(func() { c.resignDrainedLeadership(running) })
	tasks.Go(func() { c.runComparisons(running) })
	tasks.Go(func() { stop(c.runReplacement(running, nextReplacementAt)) })
	tasks.Go(func() { runPeriodically(running, agentVersionsInterval, c.reportAgentVersions) })
	tasks.Go(func() { runPeriodically(running, sampleInterval, c.sampleProgress) })
	tasks.Go(func() { runPeriodically(running, sampleInterval, c.sampleCluster) })
	tasks.Go(func() { runPeriodically(running, denialInterval, c.denials.endInterval) })
	tasks.Go(func() {
		runPeriodically(running, auditSyncInterval, c.syncAuditTrail)
		c.syncAuditTrail(running)
	})
	c.logger.Info("controller started", "name", c.config.Name, "api_address", sockets.api.Addr().String())
	c.config.OnStarted()

	select {
	case <-ctx.Done():
		c.handOver(running)
	case <-running.Done():
		err = context.Cause(running)
	case <-c.node.Done():
		err = c.node.Err()
	}
	c.finishCalls()
	c.peers.RetainMembers(nil)
	return err
}

// runPeriodically calls task every interval until ctx ends.
func runPeriodically(ctx context.Context, interval time.Duration, task func(context.Context)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			task(ctx)
		case <-ctx.Done():
			return
		}
	}
}
