package runner_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/phase"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
	"github.com/nalora-cloud/holdfast/internal/bench/runner"
	"github.com/nalora-cloud/holdfast/internal/bench/scenario"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func getSmallProfile(t *testing.T) workload.Profile {
	profile, err := workload.ParseProfile("small")
	if err != nil {
		t.Fatal(err)
	}
	return profile
}

// runAndCheck runs the benchmark and fails the test on any broken promise. The test process then
// sends the load and relays the links, so only one test may use it: a second run would stall the first.
func runAndCheck(t *testing.T, options runner.Options) *report.Report {
	t.Helper()
	options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	if options.Topology == nil {
		options.Local.Binary, options.Local.Directory = clustertest.GetBinary(t), t.TempDir()
		t.Cleanup(func() { clustertest.PrintLogsOnFailure(t, options.Local.Directory) })
	}
	result, err := runner.Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return checkReport(t, result)
}

// runOnUnderlay uses the command, because an underlay needs a process of its own.
func runOnUnderlay(t *testing.T, flags ...string) *report.Report {
	t.Helper()
	if err := underlay.CheckAvailable(); err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	return runCommandAndCheck(t, append([]string{"--underlay"}, flags...)...)
}

// runCommandAndCheck is runAndCheck with a process of its own for the driver.
func runCommandAndCheck(t *testing.T, flags ...string) *report.Report {
	t.Helper()
	directory := t.TempDir()
	t.Cleanup(func() { clustertest.PrintLogsOnFailure(t, directory) })
	command := exec.CommandContext(t.Context(), clustertest.GetBinary(t), append([]string{"bench", "--output", "json", "--keep-directory", directory}, flags...)...)
	command.Stderr = t.Output()
	output, runErr := command.Output()
	result := new(report.Report)
	if err := json.Unmarshal(output, result); err != nil {
		t.Fatal(errors.Join(runErr, err))
	}
	return checkReport(t, result)
}

func checkReport(t *testing.T, result *report.Report) *report.Report {
	t.Helper()
	var table bytes.Buffer
	if err := result.WriteTable(&table); err != nil {
		t.Fatal(err)
	}
	t.Logf("\n%s", &table)
	for _, warning := range result.Warnings {
		if strings.HasPrefix(warning, "snapshot fallback") {
			t.Error(warning)
		}
	}
	if len(result.Violations) > 0 || result.RedundantWrites > 0 {
		t.Errorf("%d violations and %d redundant writes, expected none", result.CountViolations(), result.RedundantWrites)
	}
	return result
}

// checkBreakdown fails if a part of the product has lost its call of package phasetrace, among other things.
func checkBreakdown(t *testing.T, result *report.Report, fleetCount int) {
	t.Helper()
	require.NotNil(t, result.PhasesMs)
	require.Len(t, result.PhasesMs.Steady.Phases, len(phase.All))
	for index, row := range result.PhasesMs.Steady.Phases {
		require.Positive(t, row.Max, "phase %s", phase.All[index].Name)
	}
	require.Equal(t, result.LatencyMs, result.LatencyMsByTenant.Small)
	require.NotNil(t, result.FloorMs, "the warnings are %q", result.Warnings)
	require.Positive(t, result.FloorMs.LastFleet.All.P50)
	require.Len(t, result.FloorMs.ByFleet, fleetCount)
	require.Len(t, result.LatencyMsByFleet, fleetCount)
	for _, fleet := range result.LatencyMsByFleet {
		require.Positive(t, fleet.All.Count)
		require.Positive(t, fleet.MachineCores.User)
	}
}

func checkTakeover(t *testing.T, result *report.Report) {
	t.Helper()
	require.Len(t, result.PhasesMs.Takeovers, 1)
	var names []string
	for _, milestone := range result.PhasesMs.Takeovers[0].Milestones {
		names = append(names, milestone.Name)
	}
	require.Subset(t, names, []string{"session_ended", "hello_sent", "hello_received", "granted", "snapshot_encoded", "snapshot_verified"})
	// On a loaded machine, the target can have been replaced as leader since its last poll.
	if slices.Contains(names, "leader_lost") {
		require.Subset(t, names, []string{"leader_elected", "first_commit"})
	}
}

func checkZoneLoss(t *testing.T, result *report.Report) {
	t.Helper()
	require.Len(t, result.Faults, 2)
	lost, crash := result.Faults[0], result.Faults[1]
	require.Equal(t, fault.ZoneLoss, lost.Action)
	require.Contains(t, lost.Targets, "34 agents")
	// On a loaded machine, the leadership can have moved to the zone with one voter.
	require.GreaterOrEqual(t, len(lost.Targets), 3)
	require.Positive(t, lost.AgentsMoved)
	require.Less(t, lost.ResyncMs, 8000.0, "the agents of the zone itself do not count")
	require.Equal(t, fault.Kill, crash.Action)
	require.Greater(t, crash.AtMs, lost.AtMs+8000)
	require.Greater(t, result.UnreachableLatencyMs.All.Max, 7000.0)
	require.Equal(t, "evacuation", result.LatencyMsByPeriod[0].Name)
	require.Positive(t, result.LatencyMsByPeriod[0].Small.Count)
}

func TestScenarios(t *testing.T) {
	t.Parallel()
	for _, tested := range scenario.All {
		if strings.HasPrefix(tested.Name, "external") {
			continue // See TestSeparateRoles.
		}
		t.Run(tested.Name, func(t *testing.T) {
			clustertest.RunInParallel(t)
			flags := []string{"--profile", "small", "--scenario", tested.Name, "--seed", "1", "--duration", "8s"}
			if strings.HasPrefix(tested.Name, "site-") {
				flags = append(flags, "--non-voters", "2")
			}
			if tested.LosesZone {
				flags = append(flags, "--non-voters", "3", "--outage", "8s")
			}
			var result *report.Report
			if tested.NeedsUnderlay || tested.PrefersUnderlay && underlay.CheckAvailable() == nil {
				result = runOnUnderlay(t, flags...)
			} else {
				result = runCommandAndCheck(t, flags...)
			}

			if isLoaded := result.ChangesAcknowledged > 0 && result.SwitchWrites > 0; isLoaded == tested.Idle {
				t.Errorf("%d changes and %d switch writes with Idle=%v", result.ChangesAcknowledged, result.SwitchWrites, tested.Idle)
			}
			if !tested.Idle && result.Coverage.Waits == 0 {
				t.Error("no wait was checked")
			}
			if tested.Name == "crash-leader" {
				checkTakeover(t, result)
			}
			switch tested.Name {
			case "steady":
				checkBreakdown(t, result, 1)
				if result.BytesPerSecondByCause["delta"] == 0 {
					t.Errorf("the bytes per second by cause are %v, expected some deltas", result.BytesPerSecondByCause)
				}
			case "zone-loss":
				checkZoneLoss(t, result)
			case "soak", "stalls":
				if result.StallMs.Count == 0 {
					t.Error("no process was stalled")
				}
			case "agent-partition", "cold-start":
				if len(result.Faults) != 1 || result.ConvergenceMs == 0 || !result.Faults[0].ConvergedUnderLoad || result.SnapshotBytes == 0 {
					t.Errorf("the faults are %+v, with %d snapshot bytes; expected one that converges under load, through snapshots", result.Faults, result.SnapshotBytes)
				}
				if wasted := result.WastedSnapshotBytes; wasted == nil || *wasted >= result.SentSnapshotBytes {
					t.Errorf("the report lacks the wasted bytes, or has all %d sent snapshot bytes as wasted", result.SentSnapshotBytes)
				}
			case "majority-loss", "majority-partition", "power-loss", "old-disk":
				if result.NoMajorityMs == 0 || result.Coverage.RefusedWrites == 0 {
					t.Errorf("no majority for %v ms and %d refused writes, expected both above 0", result.NoMajorityMs, result.Coverage.RefusedWrites)
				}
			default:
				if len(result.Faults) == 0 || result.AgentsMoved == 0 {
					t.Errorf("%d faults moved %d agents, expected both above 0", len(result.Faults), result.AgentsMoved)
				}
			}
		})
	}
}

func TestLeaderCrashWithPacketLossAndOpenVSwitch(t *testing.T) {
	clustertest.RunInParallel(t)
	if _, err := exec.LookPath("ovs-vswitchd"); err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	result := runOnUnderlay(t, "--packet-loss", "0.5", "--open-vswitch-agents", "2")
	if result.OpenVSwitchLatencyMs.Fault.Count == 0 || result.PacketsPerSecondByCause["api"] == 0 || result.MoveReasons["returning"] == 0 {
		t.Errorf("the report has Open vSwitch latencies %+v, packets %v and moves %v, expected some of each",
			result.OpenVSwitchLatencyMs, result.PacketsPerSecondByCause, result.MoveReasons)
	}
}

func TestReplayWithEveryAction(t *testing.T) {
	clustertest.RunInParallel(t)
	generated := workload.Generate(workload.Options{Profile: getSmallProfile(t), Seed: 2, Duration: 26 * time.Second})
	for index, planned := range []workload.Fault{
		{Action: workload.ActionKill, Target: workload.TargetLeader},
		{Action: workload.ActionRestartAgent, Target: "hypervisors:0-19"},
		{Action: workload.ActionWipeDisk, Target: workload.TargetFollower},
		{Action: workload.ActionPartitionAgents, Target: "hypervisors:10-29"},
		{Action: workload.ActionPause, Target: workload.TargetBusiest},
		{Action: workload.ActionRestoreOldDisk, Target: workload.TargetLeader},
		{Action: workload.ActionIsolate, Target: workload.TargetLeader},
		{Action: workload.ActionLag, Target: workload.TargetFollower},
		{Action: workload.ActionReboot, Target: workload.TargetBusiest},
	} {
		planned.At, planned.Duration = time.Duration(index+1)*2500*time.Millisecond, 3*time.Second
		generated.Faults = append(generated.Faults, planned)
	}
	directory := t.TempDir()
	if err := generated.WriteDirectory(directory); err != nil {
		t.Fatal(err)
	}
	result := runCommandAndCheck(t, "--workload-directory", directory, "--seed", "0")

	if result.ChangesAcknowledged != len(generated.Changes) {
		t.Errorf("%d changes acknowledged, expected %d", result.ChangesAcknowledged, len(generated.Changes))
	}
	for _, planned := range generated.Faults {
		if !slices.ContainsFunc(result.Faults, func(injected report.Fault) bool { return string(injected.Action) == string(planned.Action) }) {
			t.Errorf("the report has no %s fault", planned.Action)
		}
	}
}
