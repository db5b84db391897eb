// Package scenario defines the benchmark's fault scenarios.
package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

const (
	// leadIn is the least load before the first fault.
	leadIn = 5 * time.Second
	// RecoveryWindow is the least time for which the load continues after a controller's return.
	RecoveryWindow = 5 * time.Second
	// recoveryAllowance is a generous estimate of a controller's start, its hold-down time and the rebalancing.
	recoveryAllowance = 25 * time.Second
	// ConvergenceTimeout is how long the load goes on after an outage of all agents, if the switches stay behind.
	ConvergenceTimeout = 65 * time.Second
)

// Scenario is a script of faults, and what it needs from the run.
type Scenario struct {
	Name, Description string
	// DefaultDuration is the least duration of the load, unless the user gives one.
	DefaultDuration time.Duration
	// MinVoterCount is the least number of voters for which the script makes sense.
	MinVoterCount int
	// Outage is the length of the fault, in the scenarios that let the user change it. It is 0 in the others.
	Outage time.Duration
	// LeadIn, if above 5 s, is the load before the first fault.
	LeadIn time.Duration
	// LosesZone requires workload.ZoneCount zones, and a workload with the ZoneLoss of GetZoneLoss.
	LosesZone bool
	// SelectLate, if set, returns the hypervisors whose agents first start lateStart into the load.
	SelectLate func(hypervisors []string) []string
	lateStart  time.Duration
	// PartitionsAllAgents drops real packets if the run has an underlay. Otherwise every agent gets a relay.
	PartitionsAllAgents bool
	// Idle runs without load.
	Idle bool
	// FullSnapshots streams every entry of every snapshot.
	FullSnapshots bool
	NeedsProxies  bool
	// NeedsUnderlay requires a network stack for each controller. PrefersUnderlay has more faults with one.
	NeedsUnderlay, PrefersUnderlay bool
	NeedsSyncDelay                 bool
	// LosesUnsyncedWrites is that of cluster.DiskOptions. It makes each sync a little slower.
	LosesUnsyncedWrites bool
	// WatcherCount is the default number of watchers.
	WatcherCount int
	// NeedsOldDisks copies every data directory just before the load.
	NeedsOldDisks bool
	// SelectPartitionable, if set, returns the hypervisors that may get fault.PartitionAgents.
	SelectPartitionable func(hypervisors []string) []string
	// Remote says that the scenario can run against controllers on other machines.
	Remote bool
	// DetectsFaults says that on other machines, each outage that the polls observe counts as a fault.
	DetectsFaults bool

	// Exactly one of runFault and runScript is set. runFault injects the fault
	// once, in about faultDuration, and returns when all controllers are back.
	runFault      func(context.Context, *Environment) error
	faultDuration time.Duration
	// runScript starts with the load, and takes up to faultDuration or the duration of the run.
	runScript func(context.Context, *Environment) error
}

// Environment is what a scenario acts on.
type Environment struct {
	Topology *topology.Topology
	// Cluster and Fleets are nil if they run on other machines.
	Cluster  *cluster.Cluster
	Fleets   []*process.Process
	Injector *fault.Injector
	// Agents injects conditions that are not recorded as faults.
	Agents      fault.Agents
	Hypervisors []string
	// Placement maps a controller's name to the hypervisors whose first choice it is.
	Placement map[string][]string
	// WaitForBalance returns when every agent is on its first choice.
	WaitForBalance func(context.Context) error
	// WaitForConvergence returns when every switch keeps up with the load, or after ConvergenceTimeout.
	WaitForConvergence func(context.Context) error
	Random             *rand.Rand

	// Start is the start of the load, which lasts at least Duration.
	Start    time.Time
	Duration time.Duration
	// FaultCount is the number of repetitions of the fault.
	FaultCount int
	// Outage and LeadIn are those of the Scenario.
	Outage, LeadIn time.Duration

	// Stalls receives each stall of the scenarios soak and stalls. That of a fleet has no Controller.
	Stalls []fault.Event
	// BeforeFault, if set, delays each replayed fault of a controller until it returns.
	BeforeFault func(context.Context, *cluster.Controller)
}

// Find returns the scenario called name.
func Find(name string) (Scenario, error) {
	index := slices.IndexFunc(All, func(scenario Scenario) bool { return scenario.Name == name })
	if index >= 0 {
		return All[index], nil
	}
	var names []string
	for _, scenario := range All {
		names = append(names, scenario.Name)
	}
	return Scenario{}, fmt.Errorf("unknown scenario %q: expected one of %s", name, strings.Join(names, ", "))
}

// IsRepeatable reports whether the scenario has a fault that Environment.FaultCount repeats.
func (s Scenario) IsRepeatable() bool { return s.runFault != nil }

// EstimateMaxDuration returns how much load to prepare. Run normally returns much earlier.
func (s Scenario) EstimateMaxDuration(duration time.Duration, faultCount int) time.Duration {
	if s.LosesZone {
		return max(duration, s.GetZoneLoss().End+s.faultDuration)
	}
	if s.runFault == nil {
		return max(duration, s.faultDuration)
	}
	return max(duration, s.getLeadIn()+recoveryAllowance+time.Duration(faultCount)*(s.Outage+s.faultDuration+recoveryAllowance*3/4))
}

func (s Scenario) getLeadIn() time.Duration { return max(s.LeadIn, leadIn) }

// GetZoneLoss returns the time in which the zone is silent. It is empty unless LosesZone.
func (s Scenario) GetZoneLoss() workload.Period {
	if !s.LosesZone {
		return workload.Period{}
	}
	return workload.Period{Start: s.getLeadIn(), End: s.getLeadIn() + s.Outage}
}

// Run runs the scenario beside the load, and returns when the load may stop.
func (s Scenario) Run(ctx context.Context, environment *Environment) error {
	environment.Outage, environment.LeadIn = s.Outage, s.getLeadIn()
	run := s.runScript
	if run == nil {
		run = s.repeatFault
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return run(groupContext, environment) })
	if s.SelectLate != nil {
		group.Go(func() error {
			return environment.Injector.InjectAgents(groupContext, fault.ColdStart, s.SelectLate(environment.Hypervisors), nil, s.lateStart)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return environment.sleepUntilOffset(ctx, environment.Duration)
}

func (s Scenario) repeatFault(ctx context.Context, environment *Environment) error {
	if err := environment.sleepUntilOffset(ctx, environment.LeadIn); err != nil {
		return err
	}
	for range environment.FaultCount {
		if err := s.runFault(ctx, environment); err != nil {
			return err
		}
		if err := environment.waitForRecovery(ctx); err != nil {
			return err
		}
	}
	return nil
}

// waitForRecovery returns a second after the end of the recovery window that has just begun.
func (e *Environment) waitForRecovery(ctx context.Context) error {
	earliestEnd := time.Now().Add(RecoveryWindow)
	if err := e.WaitForBalance(ctx); err != nil {
		return err
	}
	return wait.Sleep(ctx, max(0, time.Until(earliestEnd))+time.Second)
}

func (e *Environment) sleepUntilOffset(ctx context.Context, offset time.Duration) error {
	return wait.Sleep(ctx, time.Until(e.Start.Add(offset)))
}

func (e *Environment) injectFault(ctx context.Context, action fault.Action, target fault.Target, duration time.Duration) error {
	controller, err := e.Injector.ClaimController(ctx, target)
	if err != nil {
		return err
	}
	return e.Injector.InjectController(ctx, action, controller, duration)
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}
