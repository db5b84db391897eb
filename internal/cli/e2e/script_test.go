package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	_ "github.com/nalora-cloud/holdfast/internal/cli" // A change to the binary must invalidate cached test results.
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

// stepTimeout allows for a machine that many test packages share.
const stepTimeout = time.Minute

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txtar")
	require.NoError(t, err)
	sampleIntent, err := filepath.Abs("testdata/intent.yaml")
	require.NoError(t, err)
	binary := clustertest.GetBinary(t)
	for _, path := range paths {
		state := &scriptState{}
		testscript.Run(t, testscript.Params{
			Files: []string{path},
			Setup: func(environment *testscript.Env) error {
				state.t = environment.T().(testing.TB)
				environment.Setenv("PATH", filepath.Dir(binary)+string(os.PathListSeparator)+environment.Getenv("PATH"))
				environment.Setenv("INTENT", sampleIntent)
				return nil
			},
			Cmds: state.getCommands(),
		})
	}
}

// scriptState is the cluster of one script.
type scriptState struct {
	t       testing.TB
	cluster *cluster.Cluster
	fleet   *cluster.Fleet
	// writeCounts is the result of the last record_writes.
	writeCounts map[string]uint64
}

type scriptCommand = func(script *testscript.TestScript, isNegated bool, arguments []string)

func (s *scriptState) getCommands() map[string]scriptCommand {
	commands := map[string]scriptCommand{}
	for name, run := range map[string]func(context.Context, *testscript.TestScript, []string){
		"holdfast":           s.runHoldfast,
		"expect_exit":        s.expectExit,
		"wait_until":         waitUntil,
		"start_cluster":      s.startCluster,
		"start_holdfast":     s.startHoldfast,
		"reserve_addresses":  s.reserveAddresses,
		"kill_controllers":   s.killControllers,
		"restart_controller": s.restartController,
		"record_writes":      s.recordWrites,
		"expect_no_writes":   s.expectNoWrites,
	} {
		commands[name] = func(script *testscript.TestScript, isNegated bool, arguments []string) {
			if isNegated {
				script.Fatalf("%s cannot be negated", name)
			}
			ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
			defer cancel()
			run(ctx, script, arguments)
		}
	}
	return commands
}

func parseInteger(script *testscript.TestScript, text string) int {
	number, err := strconv.Atoi(text)
	script.Check(err)
	return number
}

// These match what a command rightly reports in place of a result while a process stalls, or during the failover that follows.
// A script can expect the output of silencePattern together with a nonzero exit code.
var (
	stallPattern = regexp.MustCompile(`unavailable: refused: |the cluster has no quorum|http2: client connection lost|` +
		`context deadline exceeded|the call has taken effect in part|no agent confirms that the switch`)
	silencePattern = regexp.MustCompile(`does not answer|no session with the agent|agents of unreachable controllers`)
)

// hasStalled reports whether a controller of the script has logged a stall of its own process.
func (s *scriptState) hasStalled(script *testscript.TestScript) bool {
	if s.cluster == nil {
		return false
	}
	paths, _ := filepath.Glob(filepath.Join(s.cluster.Topology.Directory, "*.log")) // The pattern is valid.
	return slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(script.ReadFile(path), "this process was stalled") })
}

// runHoldfast implements "holdfast ARGUMENT...", which is expect_exit with code 0.
func (s *scriptState) runHoldfast(ctx context.Context, script *testscript.TestScript, arguments []string) {
	s.expectExit(ctx, script, append([]string{"0", "holdfast"}, arguments...))
}

// expectExit implements "expect_exit CODE PROGRAM ARGUMENT...". If hasStalled, it repeats the program
// while its output shows a stall, unless CODE is that of an unavailable cluster or an unknown outcome.
func (s *scriptState) expectExit(ctx context.Context, script *testscript.TestScript, arguments []string) {
	expectedCode := parseInteger(script, arguments[0])
	for {
		err := script.Exec(arguments[1], arguments[2:]...)
		output := script.ReadFile("stdout") + script.ReadFile("stderr")
		showsStall := expectedCode != 4 && expectedCode != 5 && stallPattern.MatchString(output) || expectedCode == 0 && silencePattern.MatchString(output)
		if showsStall && s.hasStalled(script) {
			script.Check(wait.Sleep(ctx, 100*time.Millisecond))
			continue
		}
		if exit, isExit := errors.AsType[*exec.ExitError](err); isExit && exit.ExitCode() == expectedCode || err == nil && expectedCode == 0 {
			return
		}
		script.Fatalf("expected exit code %d, got error %v", expectedCode, err)
	}
}

// waitUntil implements "wait_until PATTERN PROGRAM ARGUMENT...", which repeats
// the program until its output matches, whatever its exit code.
func waitUntil(ctx context.Context, script *testscript.TestScript, arguments []string) {
	pattern := regexp.MustCompile("(?m)" + arguments[0])
	script.Check(cluster.WaitUntil(ctx, func() error {
		err := script.Exec(arguments[1], arguments[2:]...)
		if pattern.MatchString(script.ReadFile("stdout") + script.ReadFile("stderr")) {
			return nil
		}
		time.Sleep(100 * time.Millisecond)
		return errors.Join(fmt.Errorf("output does not match %q", arguments[0]), err)
	}))
}

// startCluster implements "start_cluster CONTROLLER_COUNT AGENT_COUNT". It sets
// HOLDFAST_CONFIG, PKI, CLUSTER (the directory), and for each controller N,
// API_N, PEER_N, AGENT_N, DATA_N, RUNTIME_N and MEMBER_N (a --member value).
func (s *scriptState) startCluster(ctx context.Context, script *testscript.TestScript, arguments []string) {
	directory := s.t.TempDir()
	s.cluster = clustertest.Start(s.t, cluster.Options{Directory: directory, VoterCount: parseInteger(script, arguments[0])})
	var err error
	s.fleet, err = s.cluster.StartFleet(ctx, parseInteger(script, arguments[1]))
	script.Check(err)
	script.Setenv("HOLDFAST_CONFIG", s.cluster.ClientConfigFile)
	script.Setenv("CLUSTER", directory)
	script.Setenv("PKI", filepath.Dir(s.cluster.Topology.GetAdminFiles().CAFile))
	for index, controller := range s.cluster.Controllers {
		script.Setenv(fmt.Sprint("API_", index), controller.APIAddress)
		script.Setenv(fmt.Sprint("PEER_", index), controller.PeerAddress)
		script.Setenv(fmt.Sprint("AGENT_", index), controller.AgentAddress)
		script.Setenv(fmt.Sprint("DATA_", index), controller.DataDirectory)
		script.Setenv(fmt.Sprint("RUNTIME_", index), controller.RuntimeDirectory)
		script.Setenv(fmt.Sprint("MEMBER_", index), fmt.Sprintf("name=%s,peer=%s,api=%s,agent=%s",
			controller.Name, controller.PeerAddress, controller.APIAddress, controller.AgentAddress))
	}
}

// startHoldfast implements "start_holdfast LOG_NAME ARGUMENT...". The process ends with the cluster.
func (s *scriptState) startHoldfast(_ context.Context, script *testscript.TestScript, arguments []string) {
	_, err := s.cluster.StartChild(arguments[0], arguments[1:])
	script.Check(err)
}

// reserveAddresses implements "reserve_addresses VARIABLE...".
func (s *scriptState) reserveAddresses(_ context.Context, script *testscript.TestScript, variables []string) {
	for _, variable := range variables {
		address, err := s.cluster.ReserveAddress()
		script.Check(err)
		script.Setenv(variable, address)
	}
}

// killControllers implements "kill_controllers INDEX...".
func (s *scriptState) killControllers(_ context.Context, script *testscript.TestScript, indexes []string) {
	for _, index := range indexes {
		s.cluster.Controllers[parseInteger(script, index)].Kill()
	}
}

// restartController implements "restart_controller INDEX". It stops a
// running controller with SIGTERM, and does not wait for readiness.
func (s *scriptState) restartController(ctx context.Context, script *testscript.TestScript, arguments []string) {
	controller := s.cluster.Controllers[parseInteger(script, arguments[0])]
	if controller.IsRunning() {
		script.Check(controller.Stop(ctx))
	}
	script.Check(controller.Start())
}

func (s *scriptState) getWriteCounts(ctx context.Context, script *testscript.TestScript) map[string]uint64 {
	switches, err := s.fleet.ListSwitches(ctx)
	script.Check(err)
	counts := map[string]uint64{}
	for _, current := range switches {
		counts[current.Hypervisor] = current.Adds + current.Modifies + current.Deletes + current.IdenticalWrites
	}
	return counts
}

// recordWrites implements "record_writes", the baseline of expect_no_writes.
func (s *scriptState) recordWrites(ctx context.Context, script *testscript.TestScript, _ []string) {
	s.writeCounts = s.getWriteCounts(ctx, script)
}

// expectNoWrites implements "expect_no_writes", by the switches' own counters.
func (s *scriptState) expectNoWrites(ctx context.Context, script *testscript.TestScript, _ []string) {
	for hypervisor, count := range s.getWriteCounts(ctx, script) {
		if count != s.writeCounts[hypervisor] {
			script.Fatalf("switch %s has %d writes, expected %d", hypervisor, count, s.writeCounts[hypervisor])
		}
	}
}
