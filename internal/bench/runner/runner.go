package runner

import (
	"context"
	"errors"
	"math"
	"net/http"
	"time"

	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/benchfleet"
	"github.com/nalora-cloud/holdfast/internal/bench/checker"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/floor"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/bench/monitor"
	"github.com/nalora-cloud/holdfast/internal/bench/phase"
	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/transport/sockets"
)

// run is the state of one call of Run.
type run struct {
	Options
	workload *workload.Workload
	// hypervisors lists those that have an agent.
	hypervisors []string
	// preferences maps each of hypervisors to the controllers' names, its first choice first.
	preferences map[string][]string

	// traceSize is the size of each process's phase trace in bytes, or 0 for none.
	traceSize int

	// cluster and fleetProcesses are nil with Options.Topology.
	cluster        *cluster.Cluster
	fleetProcesses []*process.Process
	// hosts is nil without an underlay.
	hosts       []*underlay.Host
	topology    *topology.Topology
	dialer      client.Dialer
	httpClient  *http.Client
	api         *client.Client
	loadClients clientPool
	monitor     *monitor.Monitor
	fleets      *benchfleet.Client

	// origin and originRecord are one instant on the two time scales.
	origin       time.Time
	originRecord history.Time
	clockOffsets []benchfleet.ClockOffset
	// The agents of Scenario.SelectLate start at lateAgentsStart, by startLateAgents.
	agentsStart, lateAgentsStart time.Time
	startLateAgents              func() error
	loadInterval                 fault.Interval
	events                       []fault.Event
	stalls, announcedEvents      []fault.Event
	evidence                     history.Run
	setupCount                   int // The number of setup calls that precede the changes in evidence.Calls.
	snapshots                    []benchfleet.Snapshot
	floorProbes                  []floor.Probe
	traces                       []phase.Process
	report                       report.Report

	// collectionStart is the last time at which a change that the evidence lacks was certainly undelivered.
	collectionStart history.Time
	finishCheck     func() *checker.Result
}

// Run carries out one run. An error means that the run could not be
// completed; a broken promise is a violation in the report.
func Run(ctx context.Context, options Options) (result *report.Report, err error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	r := &run{Options: options, dialer: sockets.GetDialer(ctx), origin: time.Now(), originRecord: history.Now()}
	r.report = report.Report{
		Profile: r.Profile.Name, Scenario: r.Scenario.Name, Baseline: r.Baseline, Seed: r.Seed,
		Warnings: []string{}, Violations: []checker.Violation{}, ViolationCounts: make(map[checker.Kind]int),
	}
	if err := r.prepareWorkload(); err != nil {
		return nil, err
	}
	r.traceSize = r.selectTraceSize()
	if r.Topology != nil {
		r.topology = r.Topology
		err = r.gatherEvidence(ctx)
	} else {
		var cleanUp func(failed bool)
		cleanUp, err = r.createDirectory()
		if err != nil {
			return nil, err
		}
		defer func() { cleanUp(err != nil || r.report.CountViolations() > 0 && r.Baseline == "") }()
		err = r.runLocally(ctx, r.gatherEvidence)
	}
	if err != nil {
		return nil, err
	}
	r.checkEvidence()
	// A copy, so that the caller does not keep the evidence alive.
	return new(r.report), nil
}

func (r *run) generateWorkload(hasServices bool) {
	r.Logger.Info("generating the workload", "profile", r.Profile.Name, "scenario", r.Scenario.Name, "seed", r.Seed)
	options := workload.Options{
		Profile: r.Profile, Seed: r.Seed, Rate: r.Rate, Services: hasServices, ZoneLoss: r.Scenario.GetZoneLoss(),
		Fairness: r.Fairness, BulkLoad: r.BulkLoad, BulkPortCount: r.BulkPortCount, BulkRate: r.BulkRate,
	}
	if !r.Scenario.Idle {
		options.Duration = r.Scenario.EstimateMaxDuration(r.Duration, r.FaultCount)
	}
	r.workload = workload.Generate(options)
}

func (r *run) prepareWorkload() error {
	r.workload = r.Replay
	if r.workload == nil {
		r.generateWorkload(true)
	}
	all := r.workload.ListHypervisors()
	if len(all) == 0 {
		return errors.New("the workload names no hypervisor")
	}
	r.hypervisors = all[:int(math.Ceil(float64(len(all))*r.AgentFraction))]
	return nil
}

// gatherEvidence runs the phases that need the cluster.
func (r *run) gatherEvidence(ctx context.Context) (err error) {
	r.httpClient, err = r.topology.NewAdminHTTPClient(ctx)
	if err != nil {
		return err
	}
	defer r.httpClient.CloseIdleConnections()
	r.fleets = benchfleet.NewClient(r.topology.Fleets, r.httpClient)

	// Only the polls can tell when a fault on another machine began, so they are more frequent there.
	pollInterval := 25 * time.Millisecond
	if r.cluster == nil {
		pollInterval = 5 * time.Millisecond
	}
	r.monitor = monitor.Start(r.topology, r.httpClient, pollInterval)
	defer r.monitor.Close()
	if err := r.waitForControllers(ctx); err != nil {
		return err
	}
	defer r.loadClients.Close()
	if err := r.connectClients(); err != nil {
		return err
	}

	for _, runPhase := range []func(context.Context) error{
		r.waitForZones, r.assignWeights, r.importIntent, r.waitForFleets, r.moveLeaderToFirstZone, r.limitLinks, r.prepareAgents, r.driveLoad, r.collectEvidence,
	} {
		if err := runPhase(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) toRecordTime(instant time.Time) history.Time {
	return r.originRecord.Add(instant.Sub(r.origin))
}

func (r *run) fromRecordTime(instant history.Time) time.Time {
	return r.origin.Add(instant.Sub(r.originRecord))
}

func (r *run) addWarning(message string) {
	r.Logger.Warn(message)
	r.report.Warnings = append(r.report.Warnings, message)
}
