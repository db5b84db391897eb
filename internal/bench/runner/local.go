package runner

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/platform/precisetimer"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// agentsPerFleet keeps a fleet far below the descriptor limit, and spreads the
// agents' wake-ups over several network pollers.
const agentsPerFleet = 1000

const fleetStopTimeout = 30 * time.Second

func (r *run) getLocalFleetCount() int {
	return cmp.Or(r.Local.FleetCount, (len(r.hypervisors)+agentsPerFleet-1)/agentsPerFleet)
}

// createDirectory sets Local.Directory if it is empty.
func (r *run) createDirectory() (cleanUp func(failed bool), err error) {
	if r.Local.Directory != "" {
		if _, err := topology.Load(r.Local.Directory); err == nil {
			return nil, fmt.Errorf("directory %s holds the cluster of an earlier run", r.Local.Directory)
		}
		return func(bool) {}, nil
	}
	r.Local.Directory, err = os.MkdirTemp("", "holdfast-bench-")
	if err != nil {
		return nil, err
	}
	return func(failed bool) {
		files, _ := os.ReadDir(r.Local.Directory) // What cannot be listed stays.
		for _, file := range files {
			if !failed || filepath.Ext(file.Name()) != ".log" {
				os.RemoveAll(filepath.Join(r.Local.Directory, file.Name()))
			}
		}
		if os.Remove(r.Local.Directory) != nil {
			r.Logger.Info("kept the logs", "directory", r.Local.Directory)
		}
	}, nil
}

// runLocally runs body beside local controllers and fleets. If one of them
// exits by itself, body is cancelled and that is the error.
func (r *run) runLocally(ctx context.Context, body func(context.Context) error) (err error) {
	// As in production, the runtime directories are on tmpfs if there is one.
	runtimeDirectory, removeDirectory, err := process.CreateTemporaryDirectory("/dev/shm", "holdfast-bench-")
	if err == nil {
		defer removeDirectory()
	}
	options := cluster.Options{
		Directory: r.Local.Directory, RuntimeDirectory: runtimeDirectory, Binary: r.Local.Binary, Launcher: r.Local.Launcher,
		VoterCount: r.Local.VoterCount, NonVoterCount: r.Local.NonVoterCount, ZoneCount: r.Local.ZoneCount,
		BenchmarkFleetCount: r.getLocalFleetCount(),
		ControllerArguments: r.Local.ControllerArguments,
		ProxyPeers:          r.Scenario.NeedsProxies || r.Local.RoundTrip > 0,
		RoundTrip:           r.Local.RoundTrip,
		TraceSize:           r.traceSize,
		ProxySleep:          precisetimer.Sleep,
		InterceptSyncs:      r.Scenario.NeedsSyncDelay || r.Local.SyncDelay > 0,
	}
	options.Disk.LosesUnsyncedWrites = r.Scenario.LosesUnsyncedWrites
	if r.Local.Underlay != nil {
		options.Underlay, err = underlay.Build(options.VoterCount+options.NonVoterCount, *r.Local.Underlay)
		if err != nil {
			return err
		}
		r.hosts = options.Underlay
	} else if r.Scenario.PrefersUnderlay {
		r.addWarning("the scenario leaves out the faults of links, which need root, iproute2 and nftables")
	}
	r.Logger.Info("starting the cluster", "controllers", options.VoterCount+options.NonVoterCount, "fleets", options.BenchmarkFleetCount)
	startContext, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	r.cluster, err = cluster.Start(startContext, options)
	if err != nil {
		return err
	}
	defer r.cluster.Close()
	r.topology = r.cluster.Topology
	if r.Hooks.OnClusterStarted != nil {
		r.Hooks.OnClusterStarted(r.cluster)
	}
	for _, controller := range r.cluster.Controllers {
		controller.DelaySyncs(r.Local.SyncDelay)
	}
	// Each fleet gets its share of the cores. With all of them, the Go schedulers
	// of the fleets spend a quarter of their time waking and parking threads.
	threadLimit := "GOMAXPROCS=" + strconv.Itoa(max(2, runtime.GOMAXPROCS(0)/len(r.topology.Fleets)))
	for index, fleet := range r.topology.Fleets {
		child, err := r.cluster.StartChild(fleet.Name, []string{"bench", "fleet", "--directory", r.topology.Directory, "--index", strconv.Itoa(index)}, threadLimit)
		if err != nil {
			return err
		}
		r.fleetProcesses = append(r.fleetProcesses, child)
	}
	// A fleet removes its Open vSwitch instances only if it is not killed.
	defer func() {
		var stops sync.WaitGroup
		for _, fleet := range r.fleetProcesses {
			stops.Go(func() { _ = fleet.Stop(context.Background(), fleetStopTimeout) }) // findCrash has reported its failures.
		}
		stops.Wait()
	}()

	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go func() {
		for wait.Sleep(ctx, 100*time.Millisecond) == nil {
			if err := r.findCrash(); err != nil {
				abort(err)
			}
		}
	}()
	err = body(ctx)
	return cmp.Or(r.findCrash(), context.Cause(ctx), err)
}

// limitLinks follows the import, which is not measured and could take many minutes on a slow link.
func (r *run) limitLinks(context.Context) error {
	for _, host := range r.hosts {
		if err := host.LimitRates(*r.Local.Underlay); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) findCrash() error {
	for index, fleet := range r.fleetProcesses {
		if err := fleet.GetExitError(); err != nil {
			return fmt.Errorf("%s: %w", r.topology.Fleets[index].Name, err)
		}
	}
	return r.cluster.GetCrashError()
}
