package planted_test

import (
	"cmp"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/checker"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
	"github.com/nalora-cloud/holdfast/internal/bench/runner"
	"github.com/nalora-cloud/holdfast/internal/bench/scenario"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/cli"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/planted"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestMain(m *testing.M) {
	planted.RegisterAgentDefects()
	if len(os.Args) > 1 && os.Args[1] == "bench" { // A run has started this binary as its fleet.
		os.Exit(cli.Main())
	}
	clustertest.Main(m)
}

func runWithDefect(t *testing.T, defect planted.Defect, options runner.Options) *report.Report {
	executable, err := os.Executable()
	require.NoError(t, err)
	options.Local = runner.LocalOptions{Binary: clustertest.GetBinary(t), Launcher: clustertest.GetLauncher(), Directory: t.TempDir(), VoterCount: 3}
	if virtualtime.IsActive() {
		executable, options.DisableFloor = options.Local.Binary, true // The floor has real sockets.
	}
	result, err := runner.Run(virtualtime.WithNetwork(t.Context()), planted.ConfigureRun(defect, executable, options))
	require.NoError(t, err)
	return result
}

// Every run has the same load and faults: two of three controllers die for
// 1.5 s, and later a few agents miss two seconds of changes. Their partition
// outlasts the 3 s after which an agent reconnects, so the missed changes arrive
// in a snapshot and not on the old session. The run without a defect shows that
// the defect alone causes the violations.
func TestEachDefectIsCaught(t *testing.T) {
	t.Parallel()
	profile, err := workload.ParseProfile("nalora-0.01x")
	if err != nil {
		t.Fatal(err)
	}
	replay := workload.Generate(workload.Options{Profile: profile, Seed: 1, Rate: 50, Duration: 7 * time.Second})
	replay.Faults = []workload.Fault{
		{At: 1500 * time.Millisecond, Action: workload.ActionKill, Target: workload.TargetLeader, Duration: 1500 * time.Millisecond},
		{At: 1500 * time.Millisecond, Action: workload.ActionKill, Target: workload.TargetBusiest, Duration: 1500 * time.Millisecond},
		{At: 5 * time.Second, Action: workload.ActionPartitionAgents, Target: "hypervisors:0-9", Duration: 4 * time.Second},
	}
	for defect, expected := range map[planted.Defect][]checker.Kind{
		"":                              nil,
		planted.Flush:                   {checker.KindRedundantWrite, checker.KindWrongTable},
		planted.SweepOnTimer:            {checker.KindRedundantWrite, checker.KindWrongTable},
		planted.ApplyBeforeEnd:          {checker.KindWrongTable},
		planted.LaggingReplica:          {checker.KindStaleSnapshot, checker.KindFenceRegression},
		planted.NoFencing:               {checker.KindSupersededEpoch, checker.KindFenceRegression},
		planted.SupersededBackup:        {checker.KindSupersededEpoch},
		planted.ForkedBackup:            {checker.KindWrongTable},
		planted.PrematureWait:           {checker.KindPrematureWait},
		planted.AcknowledgeBeforeCommit: {checker.KindNoMajority, checker.KindLostChange},
	} {
		t.Run(cmp.Or(string(defect), "none"), func(t *testing.T) {
			if clustertest.Delegate(t) {
				return
			}
			result := runWithDefect(t, defect, runner.Options{Replay: replay})
			t.Logf("violations: %v; redundant writes: %d", result.ViolationCounts, result.RedundantWrites)
			if defect == "" && len(result.Violations) > 0 {
				t.Errorf("the run without a defect has violations: %v", result.Violations)
			}
			for _, kind := range expected {
				if result.ViolationCounts[kind] == 0 {
					t.Errorf("no violation of kind %s among %v", kind, result.Violations)
				}
			}
		})
	}
}

// These defects need the faults of a scenario, which has no violation without them.
func TestEachDefectOfAScenarioIsCaught(t *testing.T) {
	t.Parallel()
	profile, err := workload.ParseProfile("nalora-0.01x")
	if err != nil {
		t.Fatal(err)
	}
	for defect, tested := range map[planted.Defect]struct {
		scenario string
		expected checker.Kind
	}{
		planted.SlowRestart: {"power-loss", checker.KindUnavailable},
		planted.SlowRefusal: {"majority-partition", checker.KindNotRefused},
		planted.StaleList:   {"majority-loss", checker.KindNoMajority},
	} {
		t.Run(string(defect), func(t *testing.T) {
			if clustertest.Delegate(t) {
				return
			}
			selected, err := scenario.Find(tested.scenario)
			if err != nil {
				t.Fatal(err)
			}
			// Dropping unsynced writes needs real processes, and no defect here depends on it.
			selected.LosesUnsyncedWrites = selected.LosesUnsyncedWrites && !virtualtime.IsActive()
			options := runner.Options{Profile: profile, Scenario: selected, Seed: 1, Rate: 50}
			require.Empty(t, runWithDefect(t, "", options).Violations)
			result := runWithDefect(t, defect, options)
			t.Logf("violations: %v", result.ViolationCounts)
			if result.ViolationCounts[tested.expected] == 0 {
				t.Errorf("no violation of kind %s among %v", tested.expected, result.Violations)
			}
		})
	}
}
