package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/nalora-cloud/holdfast/internal/bench/baseline"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
	"github.com/nalora-cloud/holdfast/internal/bench/runner"
	"github.com/nalora-cloud/holdfast/internal/bench/scenario"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/platform/hugepage"
)

// formatBrief is the output format with only the key figures.
const formatBrief = "brief"

// benchFlags holds the flags of bench that runner.Options does not take as they are.
type benchFlags struct {
	runner.Options
	profile, scenario                    string
	workloadDirectory, topologyDirectory string
	faultLogFile                         string
	plotFile                             string
	scale                                float64
	voterWeight                          uint32
	usesUnderlay                         bool
	conditions                           underlay.Conditions
}

func newBenchCommand() *cobra.Command {
	var scenarioHelp strings.Builder
	for _, listed := range scenario.All {
		fmt.Fprintf(&scenarioHelp, "\n  %-20s %s", listed.Name, listed.Description)
	}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Drive load and faults at a cluster, check the promises and report",
		Long: `Start real controller processes and agents, drive an open-loop load, inject
faults, check every promise and report the latency from each change's scheduled
time to its last affected switch. The exit code is 7 if a promise is broken.

Scenarios:` + scenarioHelp.String(),
		Args: cobra.NoArgs,
	}
	values, format := addBenchFlags(command.Flags()), addFormatFlag(command, formatBrief)
	for _, name := range []string{"controllers", "non-voters", "zones", "fleets", "round-trip", "sync-delay", "controller-flag", "keep-directory", "underlay", "packet-loss", "packet-rate", "link-rate", "binary"} {
		command.MarkFlagsMutuallyExclusive("topology", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := values.resolveOptions(command.Flags()); err != nil {
			return exitError{exitInvalid, err}
		}
		if err := values.resolveUnderlay(); err != nil {
			return exitError{exitInvalid, err}
		}
		if values.Local.Underlay != nil && !underlay.IsIsolated() {
			return exitError{exitFailure, underlay.Isolate()}
		}
		hugepage.AdviseHeap(16 << 30) // In a virtual machine, page faults cost the driver more than its calls.
		limitHeapToMachine()
		values.Logger = newProgressLogger(command.ErrOrStderr())
		result, err := runner.Run(command.Context(), values.Options)
		if err != nil {
			return exitError{exitFailure, err}
		}
		return writeBenchReport(result, format.value, values.plotFile, command.OutOrStdout())
	}
	command.AddCommand(newBenchPrepareCommand(), newBenchControllerCommand(), newBenchFleetCommand(), newBenchFloorCommand())
	return command
}

// limitHeapToMachine makes the collector work harder before the evidence of a
// long or large run, with its garbage, exhausts the machine's memory.
func limitHeapToMachine() {
	var machine unix.Sysinfo_t
	if os.Getenv("GOMEMLIMIT") == "" && unix.Sysinfo(&machine) == nil {
		debug.SetMemoryLimit(int64(machine.Totalram) * int64(machine.Unit) * 85 / 100)
	}
}

func addBenchFlags(flags *pflag.FlagSet) *benchFlags {
	f := new(benchFlags)
	flags.SortFlags = false
	flags.StringVar(&f.profile, "profile", "small", "size of the deployment: small, nalora, region or nalora-10x")
	flags.Float64Var(&f.scale, "scale", 0, "size of the deployment as a `multiple` of nalora, or of region with that --profile")
	flags.StringVar(&f.scenario, "scenario", "crash-leader", "`name` of the scenario; with --topology the default is external")
	flags.Uint64Var(&f.Seed, "seed", 1, "seed of the workload and of the faults")
	flags.IntVar(&f.Rate, "rate", 0, "changes per second (default: the profile's)")
	flags.IntVar(&f.ClientCount, "clients", 0, "number of API clients that share the load (default: one per 2,000 changes/s)")
	flags.IntVar(&f.WatcherCount, "watchers", 0, "number of watchers of all changes; the checker verifies the first (default: 1 in chaos)")
	flags.DurationVar(&f.Duration, "duration", 0, "least duration of the load (default: the scenario's)")
	flags.IntVar(&f.FaultCount, "fault-count", 1, "repetitions of the scenario's fault")
	flags.DurationVar(&f.Outage, "outage", 0, "length of the fault of agent-partition (default 20s), site-loss (10s), site-partition (15s) or zone-loss (35s)")
	flags.BoolVar(&f.Fairness, "fairness", false, "add a 10,000-port tenant, and a 10,000-operation transaction every 5 s")
	flags.StringVar((*string)(&f.BulkLoad), "bulk-load", "", "`load` to add in place of that of --fairness: tenant, transaction, both, flood, large-flood, churn, launch, list or backup")
	flags.IntVar(&f.BulkPortCount, "bulk-ports", 0, "number of ports of the tenant of --bulk-load churn (default 10000) or launch (20000)")
	flags.IntVar(&f.BulkRate, "bulk-rate", 0, "changes per second of --bulk-load churn or launch (default 1000)")
	flags.StringVar(&f.workloadDirectory, "workload-directory", "", "replay the JSON Lines files in `directory` instead of a profile and a scenario")
	flags.StringVar(&f.Baseline, "baseline", "", "flush: agents flush and reinstall their tables on failover")
	flags.Float64Var(&f.AgentFraction, "agent-fraction", 1, "share of the hypervisors that get an agent; the intent stays whole")
	flags.IntVar(&f.OpenVSwitchCount, "open-vswitch-agents", 0, "number of agents that write to a real Open vSwitch, and are timed apart")

	flags.IntVar(&f.Local.VoterCount, "controllers", 5, "number of voting controllers")
	flags.IntVar(&f.Local.NonVoterCount, "non-voters", 0, "number of non-voting controllers")
	flags.IntVar(&f.Local.ZoneCount, "zones", 0, "number of zones that the controllers are spread over (default: 3 for region and zone-loss, otherwise none)")
	flags.Uint32Var(&f.voterWeight, "voter-weight", 100, "each voter's share of the agents, where a non-voter's is 100")
	flags.IntVar(&f.Local.FleetCount, "fleets", 0, "number of fleet processes (default: one per 1,000 agents)")
	flags.DurationVar(&f.Local.RoundTrip, "round-trip", 0, "round-trip time to add between controllers that share no zone (default: 2ms for region)")
	flags.DurationVar(&f.Local.SyncDelay, "sync-delay", 0, "time to add to every fsync")
	flags.BoolVar(&f.usesUnderlay, "underlay", false, "give each controller a network namespace, and count packets by cause; needs root")
	flags.Float64Var(&f.conditions.LossPercent, "packet-loss", 0, "`percent` of all packets to drop; implies --underlay")
	flags.IntVar(&f.conditions.PacketRate, "packet-rate", 0, "packets per second that each controller can send; implies --underlay")
	flags.Float64Var(&f.conditions.LinkMbit, "link-rate", 0, "`Mbit/s` that each controller can send, through one FIFO queue; implies --underlay")
	flags.StringVar(&f.Local.Binary, "binary", "", "`path` of another holdfast build for the controllers and the fleets")
	flags.StringArrayVar(&f.Local.ControllerArguments, "controller-flag", nil, "`flag` for every controller, as --name=value; repeatable")
	addAgentTuningFlags(flags, &f.AgentTuning)
	flags.BoolVar(&f.DisableHedging, "disable-hedging", false, "send each change to one controller at a time")
	flags.BoolVar(&f.DisablePhases, "disable-phases", false, "record no phases, which saves up to 128 MiB of /dev/shm per process")
	flags.BoolVar(&f.DisableFloor, "disable-floor", false, "send no bare probes beside the load")
	flags.StringVar(&f.topologyDirectory, "topology", "", "use the running controllers and fleets of the `directory` that bench prepare wrote")
	flags.StringVar(&f.faultLogFile, "fault-log", "", "with --topology: `file` to which you append each fault that you inject and that no poll can date")

	flags.StringVar(&f.plotFile, "plot", "", "write latency over time to an SVG `file`")
	flags.StringVar(&f.Local.Directory, "keep-directory", "", "run in `directory` and keep its logs and data")
	flags.StringVar(&f.ProfileDirectory, "cpu-profile-directory", "", "write a CPU profile of every process into `directory`")
	flags.DurationVar(&f.ProfileDuration, "cpu-profile-duration", 10*time.Second, "length of the CPU profiles, after --cpu-profile-delay")
	flags.DurationVar(&f.ProfileDelay, "cpu-profile-delay", 0, "time from the start of the load to the start of the CPU profiles")
	return f
}

// resolveOptions completes f.Options.
func (f *benchFlags) resolveOptions(flags *pflag.FlagSet) (err error) {
	if f.Local.VoterCount < 1 || f.FaultCount < 1 || f.AgentFraction == 0 {
		return fmt.Errorf("--controllers (%d), --fault-count (%d) and --agent-fraction (%v) must be positive", f.Local.VoterCount, f.FaultCount, f.AgentFraction)
	}
	if f.Baseline != "" && f.Baseline != baseline.Flush {
		return fmt.Errorf("invalid --baseline %q: expected %s", f.Baseline, baseline.Flush)
	}
	if flags.Changed("voter-weight") {
		f.VoterWeight = &f.voterWeight
	}
	if f.topologyDirectory != "" {
		f.Topology, err = topology.Load(f.topologyDirectory)
		if err != nil {
			return err
		}
		if !flags.Changed("scenario") {
			f.scenario = "external"
		}
	}
	if f.faultLogFile != "" {
		if f.Topology == nil {
			return errors.New("--fault-log needs --topology")
		}
		f.FaultLog, err = os.Open(f.faultLogFile)
		if err != nil {
			return err
		}
	}
	if f.workloadDirectory != "" {
		f.Replay, err = workload.ReadDirectory(f.workloadDirectory)
		return err
	}
	if flags.Changed("scale") {
		if !flags.Changed("profile") {
			f.profile = "nalora"
		} else if f.profile != "nalora" && f.profile != "region" {
			return fmt.Errorf("--scale needs --profile nalora or region, not %q", f.profile)
		}
		f.profile += "-" + strconv.FormatFloat(f.scale, 'f', -1, 64) + "x"
	}
	f.Profile, err = workload.ParseProfile(f.profile)
	if err != nil {
		return err
	}
	f.Scenario, err = scenario.Find(f.scenario)
	return err
}

// resolveUnderlay sets Local.Underlay if the flags or the scenario ask for one.
func (f *benchFlags) resolveUnderlay() error {
	if loss := f.conditions.LossPercent; !(loss >= 0 && loss < 100) || f.conditions.PacketRate < 0 {
		return fmt.Errorf("--packet-loss (%v) must be at least 0 and below 100, and --packet-rate (%d) must not be negative", loss, f.conditions.PacketRate)
	}
	if rate := f.conditions.LinkMbit; rate != 0 && !(rate >= 1 && rate <= 100_000) {
		return fmt.Errorf("--link-rate (%v) must be from 1 to 100000 Mbit/s", rate)
	}
	isRequired := f.usesUnderlay || f.conditions != underlay.Conditions{} || f.Scenario.NeedsUnderlay
	if f.Topology != nil || !isRequired && !f.Scenario.PrefersUnderlay {
		return nil
	}
	err := underlay.CheckAvailable()
	if err == nil {
		f.Local.Underlay = &f.conditions
	} else if isRequired {
		return fmt.Errorf("cannot act on real packets: %w", err)
	}
	return nil
}

// newProgressLogger returns a logger that stamps each line with the time since its creation.
func newProgressLogger(output io.Writer) *slog.Logger {
	start := time.Now()
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		switch {
		case attribute.Key == slog.TimeKey:
			return slog.String("elapsed", fmt.Sprintf("%.1fs", time.Since(start).Seconds()))
		case attribute.Key == slog.LevelKey && attribute.Value.Any() == slog.LevelInfo:
			return slog.Attr{}
		}
		return attribute
	}}))
}

func writeBenchReport(result *report.Report, format, plotFile string, output io.Writer) (err error) {
	switch format {
	case formatJSON:
		err = json.NewEncoder(output).Encode(result)
	case formatBrief:
		err = result.WriteBrief(output)
	default:
		err = result.WriteTable(output)
	}
	if err != nil {
		return err
	}
	if plotFile != "" {
		var plot bytes.Buffer
		if err := errors.Join(result.WritePlot(&plot), os.WriteFile(plotFile, plot.Bytes(), 0o644)); err != nil {
			return err
		}
	}
	if violationCount := result.CountViolations(); violationCount > 0 {
		return newExitError(exitCheckFailed, "the run has %s", formatCount(violationCount, "violation"))
	}
	return nil
}
