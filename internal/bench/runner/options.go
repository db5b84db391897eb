// Package runner carries out one benchmark run: it starts or attaches to a
// cluster, drives load and faults, collects the evidence and has it checked.
package runner

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/nalora-cloud/holdfast/internal/agent"
	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/bench/scenario"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
)

// Options configures Run. A zero field takes the default that its comment gives.
type Options struct {
	Profile  workload.Profile
	Scenario scenario.Scenario
	// Replay, if set, replaces Profile and Scenario.
	Replay *workload.Workload
	Seed   uint64
	// Rate is the number of changes per second. Default: the profile's.
	Rate int
	// ClientCount is the number of clients that share the load. Default: one per 2,000 changes/s.
	ClientCount int
	// WatcherCount is the number of watchers of all changes. Default: the scenario's.
	WatcherCount int
	// Duration is the least duration of the load. Default: the scenario's.
	Duration time.Duration
	// Outage is the length of the fault, where the scenario has a default for it.
	Outage time.Duration
	// FaultCount is the number of repetitions of the scenario's fault. Default: 1.
	FaultCount int
	// These four are those of workload.Options. A BulkLoad implies Fairness.
	Fairness                bool
	BulkLoad                workload.BulkLoad
	BulkPortCount, BulkRate int
	// AgentFraction is the share of the hypervisors that get an agent. Default: 1.
	AgentFraction float64
	// OpenVSwitchCount is the number of agents that write to a real Open vSwitch.
	OpenVSwitchCount int
	// VoterWeight, if set, is each voter's share of the agents, where a non-voter's is 100.
	VoterWeight *uint32

	AgentTuning    agent.Tuning
	DisableHedging bool
	// DisablePhases leaves out the traces from which the report's phases come.
	DisablePhases bool
	// DisableFloor leaves out the probes of the report's floor.
	DisableFloor bool
	// Baseline, if set, names a variant of package baseline for the agents.
	Baseline string
	Hooks    Hooks

	// Topology, if set, describes running controllers and fleets, and Local must be zero.
	Topology *topology.Topology
	Local    LocalOptions
	// FaultLog, if set, is read after the load of a run with a Topology. See fault.AddDeclaredEvents.
	FaultLog io.Reader

	// ProfileDirectory, if set, receives a CPU profile of every process, of the
	// first ProfileDuration of the load.
	ProfileDirectory              string
	ProfileDelay, ProfileDuration time.Duration
	// Logger receives progress. Default: none.
	Logger *slog.Logger
}

// LocalOptions configures the processes of a run on one machine.
type LocalOptions struct {
	// Binary is the path of holdfast. Default: the running executable.
	Binary string
	// Launcher is that of cluster.Options.
	Launcher process.Launcher
	// Directory, if set, must not hold a cluster, and is kept. Default: a
	// temporary directory, of which only the logs of a failed run are kept.
	Directory string
	// VoterCount defaults to 5, and FleetCount to one per 1,000 agents.
	VoterCount, NonVoterCount, FleetCount int
	// ZoneCount defaults to 3 for the profile region and the scenario zone-loss, and otherwise to no zones.
	ZoneCount int
	// RoundTrip is added between every two controllers that share no zone. Default: 2 ms for the profile region.
	RoundTrip time.Duration
	// SyncDelay is added to every fsync of the controllers.
	SyncDelay time.Duration
	// Underlay, if set, gives each controller a network stack of its own. It needs underlay.Isolate.
	Underlay            *underlay.Conditions
	ControllerArguments []string
}

// applyDefaults also validates the options.
func (o *Options) applyDefaults() error {
	if o.Replay != nil {
		o.Profile, o.Scenario = workload.Profile{Name: "replay"}, scenario.NewReplay(o.Replay)
	}
	if o.Profile.IsRegion() {
		o.Scenario.LeadIn, o.Scenario.DefaultDuration = workload.RegionLeadIn, max(o.Scenario.DefaultDuration, workload.RegionLeadIn)
		if o.Topology == nil {
			setDefault(&o.Local.RoundTrip, regionRoundTrip)
		}
	}
	needsZones := o.Profile.IsRegion() || o.Scenario.LosesZone
	if needsZones {
		setDefault(&o.Local.ZoneCount, workload.ZoneCount)
	}
	setDefault(&o.Duration, o.Scenario.DefaultDuration)
	setDefault(&o.WatcherCount, o.Scenario.WatcherCount)
	setDefault(&o.FaultCount, 1)
	setDefault(&o.AgentFraction, 1)
	setDefault(&o.Local.VoterCount, 5)
	setDefault(&o.Logger, slog.New(slog.DiscardHandler))
	o.Fairness = o.Fairness || o.BulkLoad != ""
	if o.Outage != 0 {
		if o.Outage < 0 || o.Scenario.Outage == 0 {
			return fmt.Errorf("an outage (%v) must be positive, and needs scenario agent-partition, site-loss, site-partition or zone-loss, not %s", o.Outage, o.Scenario.Name)
		}
		o.Scenario.Outage = o.Outage
	}
	if o.Scenario.FullSnapshots {
		o.AgentTuning.SnapshotEncoding = agent.SnapshotFull
	}
	voterCount, zoneCount := o.Local.VoterCount, o.Local.ZoneCount
	if o.Topology != nil {
		voterCount, zoneCount = o.Topology.GetVoterCount(), o.Topology.CountZones()
	}
	switch {
	case min(o.Rate, o.BulkPortCount, o.BulkRate, o.ClientCount, o.WatcherCount, o.OpenVSwitchCount, o.FaultCount, o.Local.VoterCount, o.Local.NonVoterCount, o.Local.FleetCount, zoneCount) < 0 || min(o.Duration, o.Local.RoundTrip, o.Local.SyncDelay) < 0:
		return errors.New("the rate, the counts and the durations must not be negative")
	case o.BulkLoad != "" && !slices.Contains(workload.BulkLoads, o.BulkLoad):
		return fmt.Errorf("bulk load %q must be one of %q", o.BulkLoad, workload.BulkLoads)
	case o.BulkPortCount+o.BulkRate > 0 && !o.BulkLoad.IsSizable():
		return fmt.Errorf("a bulk port count (%d) or rate (%d) needs bulk load churn or launch, not %q", o.BulkPortCount, o.BulkRate, o.BulkLoad)
	case o.BulkPortCount > workload.MaxBulkPortCount:
		return fmt.Errorf("the bulk port count must be at most %d, not %d", workload.MaxBulkPortCount, o.BulkPortCount)
	case !(o.AgentFraction > 0 && o.AgentFraction <= 1):
		return fmt.Errorf("the agent fraction must be above 0 and at most 1, not %v", o.AgentFraction)
	case voterCount < o.Scenario.MinVoterCount:
		return fmt.Errorf("scenario %s needs at least %d voting controllers, not %d", o.Scenario.Name, o.Scenario.MinVoterCount, voterCount)
	case needsZones && zoneCount != workload.ZoneCount && (o.Topology != nil || o.Scenario.LosesZone):
		return fmt.Errorf("profile %s with scenario %s needs %d zones, not %d; see the flag --zones", o.Profile.Name, o.Scenario.Name, workload.ZoneCount, zoneCount)
	case o.Scenario.LosesZone && o.FaultCount > 1:
		return fmt.Errorf("scenario %s cannot be repeated %d times, because the workload evacuates the zone once", o.Scenario.Name, o.FaultCount)
	case o.Topology != nil && !o.Scenario.Remote:
		return fmt.Errorf("scenario %s injects faults into controllers, which a run with a topology cannot do; use scenario external", o.Scenario.Name)
	case o.Scenario.SelectLate != nil && !o.Scenario.IsRepeatable() && o.FaultCount > 1:
		return fmt.Errorf("scenario %s cannot be repeated %d times, because the switches are empty only once", o.Scenario.Name, o.FaultCount)
	case o.Scenario.NeedsUnderlay && o.Local.Underlay == nil:
		return fmt.Errorf("scenario %s needs an underlay", o.Scenario.Name)
	case o.Topology != nil && len(o.Topology.Fleets) == 0:
		return fmt.Errorf("the topology in %s has no fleets", o.Topology.Directory)
	}
	return nil
}

func setDefault[Value comparable](field *Value, value Value) {
	if *field == *new(Value) {
		*field = value
	}
}
