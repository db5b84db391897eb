package racetest

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/checker"
	"github.com/nalora-cloud/holdfast/internal/bench/runner"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// Main fails the package if a controller or a fleet reports a race.
func TestMain(m *testing.M) { clustertest.Main(m) }

// These violations are missed deadlines. The runner's tests check them, with processes that run at full speed.
var timingViolations = []checker.Kind{checker.KindLateChange, checker.KindUnavailable, checker.KindNotRefused}

func TestFaultsCauseNoDataRace(t *testing.T) {
	if !clustertest.HasRaceDetector() {
		t.Skip("needs -race")
	}
	profile, err := workload.ParseProfile("nalora-0.01x")
	require.NoError(t, err)
	for name, faults := range map[string][]workload.Fault{
		"processes": {
			{Action: workload.ActionKill, Target: workload.TargetLeader},
			{Action: workload.ActionRestartAgent, Target: "hypervisors:0-19"},
			{Action: workload.ActionPause, Target: workload.TargetBusiest},
			{Action: workload.ActionWipeDisk, Target: workload.TargetFollower},
		},
		"network": {
			{Action: workload.ActionIsolate, Target: workload.TargetLeader},
			{Action: workload.ActionPartitionAgents, Target: "hypervisors:0-19"},
			{Action: workload.ActionLag, Target: workload.TargetFollower},
			{Action: workload.ActionReboot, Target: workload.TargetBusiest},
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInParallel(t)
			const faultInterval = 4 * time.Second
			replay := workload.Generate(workload.Options{Profile: profile, Seed: 1, Rate: 50, Duration: time.Duration(len(faults)+1) * faultInterval})
			for index, planned := range faults {
				planned.At, planned.Duration = time.Second+time.Duration(index)*faultInterval, 2*time.Second
				replay.Faults = append(replay.Faults, planned)
			}
			directory := t.TempDir()
			t.Cleanup(func() { clustertest.PrintLogsOnFailure(t, directory) })
			result, err := runner.Run(t.Context(), runner.Options{Replay: replay, Local: runner.LocalOptions{
				Binary: clustertest.GetBinary(t), Directory: directory, VoterCount: 3, NonVoterCount: 1,
				ControllerArguments: []string{"--checkpoint-log-bytes=65536"},
			}})
			require.NoError(t, err)
			require.Positive(t, result.ChangesAcknowledged)
			require.Positive(t, result.AgentsMoved)
			require.Subset(t, timingViolations, slices.Collect(maps.Keys(result.ViolationCounts)), "%v", result.Violations)
		})
	}
}
