package runner_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
	"github.com/nalora-cloud/holdfast/internal/bench/workload"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestFlushBaselineFailsWithAFullReport(t *testing.T) {
	clustertest.RunInParallel(t)
	plotFile := filepath.Join(t.TempDir(), "latency.svg")
	output, err := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "bench", "--baseline", "flush", "--output", "json", "--plot", plotFile).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 7 {
		t.Fatalf("bench returned %v, expected exit code 7", err)
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(output, &fields); err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq(`violations redundant_writes switch_count flows_per_switch_mean fan_out_mean fan_out_p99
		changes_acknowledged changes_per_second latency_ms agents_moved resync_ms_max snapshot_entries snapshot_bytes
		fleet_rss_bytes controller_rss_bytes_max`) {
		if value := string(fields[name]); value == "" || value == "0" || value == "[]" {
			t.Errorf("field %s is %q, expected a non-zero value", name, value)
		}
	}
	if plot, err := os.ReadFile(plotFile); !bytes.HasPrefix(plot, []byte("<svg")) {
		t.Errorf("%s is not an SVG file (error %v)", plotFile, err)
	}
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	clustertest.RunInParallel(t)
	for arguments, expected := range map[string]string{
		"--scenario crash":                       `unknown scenario "crash"`,
		"--profile huge":                         `"huge"`,
		"--baseline sweep":                       `--baseline "sweep"`,
		"--agent-fraction 2":                     "agent fraction",
		"--bulk-ports 5":                         "churn or launch",
		"--bulk-load launch --bulk-ports 250001": "at most 250000",
		"--profile small --scale 2":              "nalora or region",
		"--scenario zone-loss --zones 2":         "needs 3 zones",
		"--scenario zone-loss --fault-count 2":   "cannot be repeated",
		"--rate -1":                              "negative",
		"--scenario chaos --controllers 3":       "at least 5",
		"--workload-directory missing":           "initial.jsonl",
	} {
		output, err := exec.CommandContext(t.Context(), clustertest.GetBinary(t), strings.Fields("bench "+arguments)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("bench %s returned %v and printed %q, expected a failure with %q", arguments, err, output, expected)
		}
	}
}

// reserveConsecutivePorts returns the first of portCount loopback ports.
func reserveConsecutivePorts(t *testing.T, portCount int) int {
	reservations := new(topology.PortReservations)
	t.Cleanup(reservations.Release)
	for {
		address, err := reservations.ReserveFreeAddress()
		if err != nil {
			t.Fatal(err)
		}
		firstPort := int(netip.MustParseAddrPort(address).Port())
		for offset := 1; offset < portCount && err == nil; offset++ {
			err = reservations.ReserveAddress(net.JoinHostPort("127.0.0.1", strconv.Itoa(firstPort+offset)))
		}
		if err == nil {
			return firstPort
		}
	}
}

// startSeparateRoles starts three voters, a non-voter and two fleets, each by its own command.
func startSeparateRoles(t *testing.T) (directory string, controllers []*process.Process, restartController func(index int)) {
	binary, directory := clustertest.GetBinary(t), t.TempDir()
	t.Cleanup(func() { clustertest.PrintLogsOnFailure(t, directory) })
	output, err := exec.Command(binary, "bench", "prepare", "--directory", directory, "--first-port", strconv.Itoa(reserveConsecutivePorts(t, 18)),
		"--controllers", "127.0.0.1,127.0.0.1,127.0.0.1", "--non-voters", "127.0.0.1", "--fleets", "127.0.0.1,127.0.0.1").CombinedOutput()
	if err != nil {
		t.Fatalf("bench prepare: %v: %s", err, output)
	}
	startRole := func(role string, index int, arguments ...string) *process.Process {
		path := filepath.Join(directory, role+"-"+strconv.Itoa(index))
		command := append([]string{binary, "bench", role, "--directory", directory, "--index", strconv.Itoa(index)}, arguments...)
		if role == "controller" {
			command = append(command, "--data-directory", path+".data", "--runtime-directory", path+".runtime", "--trace-size", "8")
		}
		started, err := process.Start(command, path+".log")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(started.Kill)
		return started
	}
	for index := range 4 {
		controllers = append(controllers, startRole("controller", index, "--create"))
	}
	startRole("fleet", 0)
	startRole("fleet", 1)
	return directory, controllers, func(index int) { startRole("controller", index) }
}

// runDriver passes each line of the driver's progress to handleLine.
func runDriver(t *testing.T, handleLine func(string), flags ...string) (result report.Report) {
	driver := exec.CommandContext(t.Context(), clustertest.GetBinary(t), append([]string{"bench", "--output", "json"}, flags...)...)
	var reportJSON bytes.Buffer
	driver.Stdout = &reportJSON
	progress, err := driver.StderrPipe()
	if err = errors.Join(err, driver.Start()); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		t.Log(lines.Text())
		handleLine(lines.Text())
	}
	if err := errors.Join(driver.Wait(), json.Unmarshal(reportJSON.Bytes(), &result)); err != nil {
		t.Fatalf("bench: %v; violations: %v", err, result.Violations)
	}
	return result
}

// TestSeparateRoles kills a controller without telling the driver.
func TestSeparateRoles(t *testing.T) {
	clustertest.RunInParallel(t)
	directory, controllers, restartController := startSeparateRoles(t)
	// The driver prints one such line every 5 s of load.
	loadLineCount, faultyIndex := 0, 0
	result := runDriver(t, func(line string) {
		_, countsText, isLoadLine := strings.Cut(line, "agents_per_controller=")
		if !isLoadLine {
			return
		}
		switch loadLineCount++; loadLineCount {
		case 1:
			// After a stall a voter can be without agents, and its loss would move none.
			voterCounts := make([]int, 3)
			if _, err := fmt.Sscanf(countsText, `"[%d %d %d`, &voterCounts[0], &voterCounts[1], &voterCounts[2]); err != nil {
				t.Fatal(err)
			}
			faultyIndex = slices.Index(voterCounts, slices.Max(voterCounts))
			controllers[faultyIndex].Kill()
		case 2:
			restartController(faultyIndex)
		}
	}, "--topology", directory, "--scenario", "external-storm", "--duration", "20s")
	faulty := fmt.Sprint("controller-", faultyIndex)
	if !slices.ContainsFunc(result.Faults, func(detected report.Fault) bool {
		return detected.Action == fault.Unreachable && slices.Contains(detected.Targets, faulty) && detected.AgentsMoved > 0 && detected.EndMs < result.DurationMs
	}) {
		t.Errorf("detected %+v, expected %s to be unreachable, lose its agents and return", result.Faults, faulty)
	}
	if result.ClockUncertaintyMs <= 0 || result.SwitchCount != 100 {
		t.Errorf("clock uncertainty %v ms and %d switches, expected above 0 and 100", result.ClockUncertaintyMs, result.SwitchCount)
	}
	checkBreakdown(t, &result, 2)
}

func TestReplayOnSeparateRolesAnnouncesControllerFaults(t *testing.T) {
	clustertest.RunInParallel(t)
	generated := workload.Generate(workload.Options{Profile: getSmallProfile(t), Seed: 2, Duration: 5 * time.Second})
	generated.Faults = []workload.Fault{
		{At: time.Second, Action: workload.ActionRestartAgent, Target: "hypervisors:0-19", Duration: time.Second},
		{At: 2 * time.Second, Action: workload.ActionKill, Target: workload.TargetFollower, Duration: time.Minute},
	}
	workloadDirectory := t.TempDir()
	require.NoError(t, generated.WriteDirectory(workloadDirectory))
	directory, controllers, _ := startSeparateRoles(t)
	var killed []string
	result := runDriver(t, func(line string) {
		if match := regexp.MustCompile(`"fault due" action=kill controller=(controller-(\d)) unix_ms=\d+ duration_ms=60000`).FindStringSubmatch(line); match != nil {
			controllers[match[2][0]-'0'].Kill()
			killed = append(killed, match[1])
		}
	}, "--topology", directory, "--workload-directory", workloadDirectory)

	require.Len(t, killed, 1)
	require.True(t, slices.ContainsFunc(result.Faults, func(detected report.Fault) bool {
		return detected.Action == fault.Unreachable && slices.Contains(detected.Targets, killed[0])
	}), "the faults are %+v", result.Faults)
	require.Equal(t, len(generated.Changes), result.ChangesAcknowledged)
	require.Greater(t, result.UnreachableLatencyMs.All.Max, 900.0, "the first changes for the stopped agents wait for their return")
}
