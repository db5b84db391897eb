package runner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/benchfleet"
	"github.com/nalora-cloud/holdfast/internal/bench/checker"
	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/scenario"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// catchUpTimeout is the time in which a switch that keeps up gets a version, also one that does not affect it.
const catchUpTimeout = 2 * time.Second

func (r *run) listOpenVSwitchHypervisors() []string {
	return r.hypervisors[:min(r.OpenVSwitchCount, len(r.hypervisors))]
}

// prepareAgents returns when the cold start is over and the cluster is at rest. It holds back the scenario's late agents.
func (r *run) prepareAgents(ctx context.Context) (err error) {
	settings := benchfleet.Settings{Hypervisors: r.hypervisors, OpenVSwitch: r.listOpenVSwitchHypervisors(), Tuning: r.AgentTuning, Baseline: r.Baseline, TraceSize: r.traceSize}
	if r.Replay == nil {
		// Both factors are below every profile's measured ones, so the fleets' peak memory is unaffected.
		const minBytesPerFlow, maxFlowCount = 80, 30_000
		settings.ResidentBytesPerAgent = minBytesPerFlow * (min(r.Profile.Ports/3, maxFlowCount) + 3*r.Profile.Region.LargePortCounts[0])
	}
	if r.Scenario.PartitionsAllAgents && r.Local.Underlay == nil {
		settings.Partitionable = r.hypervisors
	} else if r.Scenario.SelectPartitionable != nil {
		settings.Partitionable = r.Scenario.SelectPartitionable(r.hypervisors)
	}
	if err := r.fleets.Configure(ctx, settings); err != nil {
		return err
	}
	r.clockOffsets, err = r.measureClockOffsets(ctx)
	if err != nil {
		return err
	}
	var late []string
	if r.Scenario.SelectLate != nil {
		late = r.Scenario.SelectLate(r.hypervisors)
		r.startLateAgents, err = r.fleets.InjectFault(ctx, fault.RestartAgent, late, nil)
		if err != nil {
			return err
		}
	}
	early := slices.DeleteFunc(slices.Clone(r.hypervisors), func(hypervisor string) bool { return slices.Contains(late, hypervisor) })
	r.Logger.Info("starting the agents", "agents", len(early))
	r.agentsStart = time.Now()
	if err := r.fleets.StartAgents(ctx); err != nil {
		return err
	}
	err = waitUntil(ctx, setupTimeout, "the cold start", func(ctx context.Context) error {
		progress, err := r.fleets.GetProgress(ctx)
		if err == nil && progress.MasterlessCount > len(late) {
			return fmt.Errorf("%d agents have no master", progress.MasterlessCount-len(late))
		}
		return err
	})
	if err != nil {
		// The load still runs, so that the report shows the state of the cluster.
		r.report.AddViolation(checker.Violation{Kind: kindScenarioFailed, Message: err.Error()})
		return context.Cause(ctx)
	}
	if err := r.waitForBalance(ctx, early); err != nil {
		return err
	}
	// The agents open their standby connections within this time.
	return wait.Sleep(ctx, 1500*time.Millisecond)
}

// InjectFault implements fault.Agents.
func (r *run) InjectFault(ctx context.Context, action fault.Action, hypervisors, reachable []string) (undo func() error, err error) {
	switch {
	case action == fault.ColdStart:
		return func() error { r.lateAgentsStart = time.Now(); return r.startLateAgents() }, nil
	case action == fault.PartitionAgents && len(hypervisors) == len(r.hypervisors) && r.hosts != nil:
		return underlay.PartitionAgents(r.hosts)
	}
	return r.fleets.InjectFault(ctx, action, hypervisors, reachable)
}

// waitForSwitches returns when every agent has a master and every switch has version.
func (r *run) waitForSwitches(ctx context.Context, timeout time.Duration, version uint64) error {
	return waitUntil(ctx, timeout, "the switches", func(ctx context.Context) error {
		progress, err := r.fleets.GetProgress(ctx)
		if err == nil && (progress.MasterlessCount > 0 || progress.MinVersion < version) {
			return fmt.Errorf("%d agents have no master, and the lowest version is %d of %d", progress.MasterlessCount, progress.MinVersion, version)
		}
		return err
	})
}

// waitForConvergence only decides how long the load goes on. The report's
// convergence comes from the evidence, and the checker evaluates late changes.
func (r *run) waitForConvergence(ctx context.Context) (err error) {
	for start := time.Now(); time.Since(start) < scenario.ConvergenceTimeout && ctx.Err() == nil; {
		var version uint64
		for _, sample := range r.monitor.GetSamples() {
			version = max(version, sample.Status.GetAppliedIndex())
		}
		if err = r.waitForSwitches(ctx, catchUpTimeout, version); err == nil {
			return nil
		}
	}
	return fmt.Errorf("no convergence in %v: %w", scenario.ConvergenceTimeout, err)
}
