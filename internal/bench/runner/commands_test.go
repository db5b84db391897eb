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
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/nalora-cloud/holdfast/internal/bench/fault"
	"github.com/nalora-cloud/holdfast/internal/bench/process"
	"github.com/nalora-cloud/holdfast/internal/bench/report"
	"github.com/nalora-cloud/holdfast/internal/bench/topology"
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
		"--scenario crash":                 `unknown scenario "crash"`,
		"--profile huge":                   `"huge"`,
		"--baseline sweep":                 `--baseline "sweep"`,
		"--agent-fraction 2":               "agent fraction",
		"--rate -1":                        "negative",
		"--scenario chaos --controllers 3": "at least 5",
		"--workload-directory missing":     "initial.jsonl",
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

// TestSeparateRoles starts each role by its own command, and kills a controller without telling the driver.
func TestSeparateRoles(t *testing.T) {
	clustertest.RunInParallel(t)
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
			command = append(command, "--data-directory", path+".data", "--runtime-directory", path+".runtime")
		}
		started, err := process.Start(command, path+".log")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(started.Kill)
		return started
	}
	var controllers []*process.Process
	for index := range 4 {
		controllers = append(controllers, startRole("controller", index, "--create"))
	}
	startRole("fleet", 0)
	startRole("fleet", 1)

	driver := exec.CommandContext(t.Context(), binary, "bench", "--topology", directory, "--scenario", "external-storm", "--duration", "20s", "--output", "json")
	var reportJSON bytes.Buffer
	driver.Stdout = &reportJSON
	progress, err := driver.StderrPipe()
	if err = errors.Join(err, driver.Start()); err != nil {
		t.Fatal(err)
	}
	// The driver prints one such line every 5 s of load.
	loadLineCount, faultyIndex := 0, 0
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		t.Log(lines.Text())
		_, countsText, isLoadLine := strings.Cut(lines.Text(), "agents_per_controller=")
		if !isLoadLine {
			continue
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
			startRole("controller", faultyIndex)
		}
	}
	var result report.Report
	if err := errors.Join(driver.Wait(), json.Unmarshal(reportJSON.Bytes(), &result)); err != nil {
		t.Fatalf("bench: %v; violations: %v", err, result.Violations)
	}
	faulty := fmt.Sprint("controller-", faultyIndex)
	if !slices.ContainsFunc(result.Faults, func(detected report.Fault) bool {
		return detected.Action == fault.Unreachable && slices.Contains(detected.Targets, faulty) && detected.AgentsMoved > 0 && detected.EndMs < result.DurationMs
	}) {
		t.Errorf("detected %+v, expected %s to be unreachable, lose its agents and return", result.Faults, faulty)
	}
	if result.ClockUncertaintyMs <= 0 || result.SwitchCount != 100 {
		t.Errorf("clock uncertainty %v ms and %d switches, expected above 0 and 100", result.ClockUncertaintyMs, result.SwitchCount)
	}
}
