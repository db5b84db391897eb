package controller_test

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestWaitForVersionAcrossControllers(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(fleetSize)
	service := f.dial(f.Controllers[0])
	wait := func(version uint64, timeoutMilliseconds uint32) *holdfastv1.WaitForVersionResponse {
		return mustCall(f, service.WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: version, TimeoutMs: timeoutMilliseconds})
	}
	requireReached := func(version uint64) {
		t.Helper()
		if response := wait(version, 30_000); !response.Reached || response.AffectedCount == 0 {
			t.Fatalf("unexpected response %v", response)
		}
		switches, err := f.fleet.ListSwitches(f.ctx)
		f.requireNoError(err)
		for _, state := range switches {
			if state.Version < version {
				t.Fatalf("%s has version %d after version %d was reported as reached", state.Hypervisor, state.Version, version)
			}
		}
	}
	requireReached(f.apply(intenttest.Delete(intent.KindPort, "port-0")))
	if response := wait(f.apply(putNetwork("unused", "10.8.0.0/24")), 0); !response.Reached || response.AffectedCount != 0 {
		t.Fatalf("unexpected response %v for a change that affects no switch", response)
	}
	f.requireOutcome(getCallError(f, service.WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: 1 << 40}), "invalid_argument", "current version")

	f.fleet.Pause()
	version := f.apply(putPort(0))
	if response := wait(version, 300); response.Reached || len(response.LaggingHypervisors) != fleetSize {
		t.Fatalf("unexpected response %v with every agent paused", response)
	}
	f.Controllers[2].Pause() // Its agents reach the version under other masters.
	f.fleet.Resume()
	requireReached(version)

	response := wait(f.apply(putHypervisor(99), putPort(99)), 3000)
	if response.Reached || !slices.Contains(response.LaggingHypervisors, "hv-99") {
		t.Fatalf("unexpected response %v, expected hv-99 to lag", response)
	}
}

func TestSwitchInspection(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(fleetSize)
	f.apply(putHypervisor(99))
	service := f.dial(f.Controllers[0])
	for hypervisor := range f.listMasters() {
		expected, err := f.fleet.ListFlows(f.ctx, hypervisor)
		f.requireNoError(err)
		for _, desired := range []bool{false, true} {
			flows := mustCall(f, service.ListFlows, &holdfastv1.ListFlowsRequest{Hypervisor: hypervisor, Desired: desired}).Flows
			if strings.Join(flows, "\n") != strings.TrimSpace(expected) {
				t.Fatalf("the flows of %s with desired=%t differ from the switch's own", hypervisor, desired)
			}
		}
	}
	f.requireOutcome(getCallError(f, service.ListFlows, &holdfastv1.ListFlowsRequest{Hypervisor: "absent"}), "not_found")
	f.requireOutcome(getCallError(f, service.ListFlows, &holdfastv1.ListFlowsRequest{Hypervisor: "hv-99"}), "failed_precondition", "no agent")

	verified := mustCall(f, service.Verify, &holdfastv1.VerifyRequest{})
	if verified.MatchingCount != fleetSize || len(verified.Differences) != 1 || verified.Differences[0].Hypervisor != "hv-99" {
		t.Fatalf("unexpected verification %v", verified)
	}
	if agents := mustCall(f, service.ListAgents, &holdfastv1.ListAgentsRequest{}).Agents; len(agents) != fleetSize+1 || agents[0].State != "current" {
		t.Fatalf("unexpected agents %v", agents)
	}
	if traced := mustCall(f, service.Trace, &holdfastv1.TraceRequest{SourcePort: "port-0", Destination: "port-1"}); traced.Verdict != "dropped" {
		t.Fatalf("unexpected trace between ports without security groups: %v", traced)
	}

	f.Controllers[2].Kill() // Its agents are asked again under their new masters.
	if verified := mustCall(f, service.Verify, &holdfastv1.VerifyRequest{}); verified.MatchingCount != fleetSize {
		t.Fatalf("unexpected verification during a failover: %v", verified)
	}

	_, err := f.StartFleet(f.ctx, 1) // A second agent of hv-0.
	f.requireNoError(err)
	f.waitForStatus(f.Controllers[1], func(status *holdfastv1.GetStatusResponse) bool {
		return slices.Equal(status.Agents.Duplicates, []string{"hv-0"})
	})
}

// The switch equals its agent's input, so only its version shows that it lacks a change.
func TestVerifyReportsALaggingSwitch(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3, ProxyPeers: true})
	f.startFleet(1, "--master-timeout=1h")
	var master, other *cluster.Controller
	masterName := f.listMasters()["hv-0"]
	for _, controller := range f.Controllers {
		if controller.Name == masterName {
			master = controller
		} else {
			other = controller
		}
	}
	verify := func() *holdfastv1.VerifyResponse {
		return mustCall(f, f.dial(other).Verify, &holdfastv1.VerifyRequest{})
	}

	undoIsolation := f.Isolate(master)
	f.waitUntil(func() error {
		return getCallError(f, f.dial(other).Apply, intenttest.NewRequest(intenttest.Delete(intent.KindPort, "port-0")))
	})
	verified := verify()
	if verified.MatchingCount != 0 || len(verified.Differences) != 1 {
		t.Fatalf("unexpected verification %v while the master of hv-0 is isolated", verified)
	}
	f.requireContains(verified.Differences[0].Error, "the switch has version", "expected at least")

	undoIsolation()
	f.waitUntil(func() error {
		if verified := verify(); verified.MatchingCount != 1 {
			return fmt.Errorf("unexpected verification %v after the partition ended", verified)
		}
		return nil
	})
}

func TestMonitoringShowsAFailover(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(fleetSize)
	leader, followers := f.findRoles()
	waitForText := func(path string, pattern string) {
		t.Helper()
		f.waitUntil(func() error {
			if _, body := f.fetchMonitor(followers[0], path); !regexp.MustCompile(pattern).MatchString(body) {
				return fmt.Errorf("%s does not match %s: %s", path, pattern, body)
			}
			return nil
		})
	}
	waitForText("/status.json", `"agents":\{"controller-0":\d+,"controller-1":\d+,"controller-2":\d+\}`)
	leader.Kill()
	f.waitUntil(func() error {
		return getCallError(f, f.dial(followers[0]).Apply, intenttest.NewRequest(intenttest.Delete(intent.KindPort, "port-0")))
	})
	waitForText("/status.json", leader.Name+" stopped answering")
	waitForText("/status.json", "took over leadership")
	waitForText("/status.json", `"p99_ms":[0-9.]*[1-9]`)
	waitForText("/metrics", `holdfast_api_calls_total\{method="Apply",outcome="ok"\} [1-9]`)
	waitForText("/metrics", `holdfast_switch_writes_total [1-9]`)
	waitForText("/readyz", "^ok")
	if statusCode, _ := f.fetchMonitor(followers[0], "/debug/pprof/heap"); statusCode != http.StatusOK {
		t.Errorf("the heap profile has HTTP status %d", statusCode)
	}

	_, metrics := f.fetchMonitor(followers[0], "/metrics")
	for _, path := range []string{"../../packaging/alerts.yaml", "../../docs/monitoring.md"} {
		content, err := os.ReadFile(path)
		f.requireNoError(err)
		for _, name := range regexp.MustCompile(`holdfast_[a-z0-9_]+\b`).FindAllString(string(content), -1) {
			if !regexp.MustCompile(`(?m)^(# HELP )?` + name + `[ {]`).MatchString(metrics) {
				t.Errorf("%s names the metric %s, which is not exported", path, name)
			}
		}
	}
}
