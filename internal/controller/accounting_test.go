package controller_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestSwitchWriteMetricEqualsTheSwitchesCounters(t *testing.T) {
	t.Parallel()
	const hypervisorCount = 12
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(hypervisorCount)
	// endedCount is the final value of the processes that were killed.
	var endedCount float64
	requireEqualCounts := func(version uint64) {
		t.Helper()
		f.requireNoError(f.fleet.WaitForVersion(f.ctx, version))
		f.waitUntil(func() error {
			count := endedCount
			for _, controller := range f.Controllers {
				count += f.readMetric(controller, "holdfast_switch_writes_total")
			}
			if expected := float64(f.countSwitchWrites()); count != expected {
				return fmt.Errorf("the metrics add up to %g, expected %g", count, expected)
			}
			return nil
		})
	}
	lastPort := hypervisorCount
	addPort := func() uint64 {
		lastPort++
		return f.apply(putPort(lastPort), putHypervisor(lastPort))
	}
	requireEqualCounts(1)

	// The writes of a paused fleet happen when its sessions are about to end.
	f.fleet.Pause()
	version := addPort()
	killed := f.Controllers[0]
	endedCount += f.readMetric(killed, "holdfast_switch_writes_total")
	killed.Kill()
	f.requireNoError(killed.Start())
	f.requireNoError(f.WaitUntilReady(f.ctx))
	f.fleet.Resume()
	requireEqualCounts(version)

	// A paused master reads its agents' last reports after they have moved.
	addPort()
	f.Controllers[1].Pause()
	f.requireNoError(f.fleet.WaitForVersion(f.ctx, addPort()))
	f.Controllers[1].Resume()
	requireEqualCounts(addPort())

	// A drain moves agents in the middle of their writes.
	addPort()
	mustCall(f, f.client.Cluster().Drain, &holdfastv1.DrainRequest{Controller: f.Controllers[2].Name})
	requireEqualCounts(f.apply(intenttest.Delete(intent.KindPort, "port-0")))
}

func TestAcknowledgedWritesAreAuditedAfterAKill(t *testing.T) {
	t.Parallel()
	auditFile := filepath.Join(t.TempDir(), "audit.log")
	f := startFixture(t, cluster.Options{VoterCount: 1, ControllerArguments: []string{"--audit-log", auditFile}})
	service := f.dial(f.Controllers[0])
	var acknowledged sync.Map
	var requestCount, successCount atomic.Int64
	for range 3 {
		var writers sync.WaitGroup
		lastSuccess := successCount.Load() + 300
		for index := range 8 {
			writers.Go(func() {
				for successCount.Load() < lastSuccess && f.ctx.Err() == nil {
					request := client.NewApplyRequest(putNetwork(fmt.Sprint("network-", requestCount.Add(1)), "10.0.0.0/24"))
					var err error
					// The client uses ApplyStream, and retries until the controller has restarted.
					if index%2 == 0 {
						_, err = f.client.Apply(f.ctx, request)
					} else {
						_, err = tryCall(f, service.Apply, request)
					}
					if err != nil {
						continue
					}
					acknowledged.Store(request.RequestId, true)
					if successCount.Add(1) == lastSuccess {
						f.Controllers[0].Kill()
						if err := f.Controllers[0].Start(); err != nil {
							t.Error(err)
						}
					}
				}
			})
		}
		writers.Wait()
		f.requireNoError(f.WaitUntilReady(f.ctx))
	}
	f.Controllers[0].Kill()
	content, err := os.ReadFile(auditFile)
	f.requireNoError(err)
	diverted, _ := os.ReadFile(filepath.Join(f.Controllers[0].DataDirectory, "audit-fallback.log")) // It exists only after a stall of the disk.
	audited := map[string]bool{}
	for line := range strings.Lines(string(content)) {
		var record struct {
			RequestID string `json:"request_id"`
			Outcome   string `json:"outcome"`
		}
		if json.Unmarshal([]byte(line), &record) == nil && record.Outcome == "ok" {
			audited[record.RequestID] = true
		}
	}
	acknowledgedCount, missingCount, divertedCount := 0, 0, 0
	for requestID := range acknowledged.Range {
		switch acknowledgedCount++; {
		case audited[requestID.(string)]:
		case strings.Contains(string(diverted), fmt.Sprintf(`"outcome":"ok","request_id":%q`, requestID)):
			divertedCount++
		default:
			missingCount++
		}
	}
	require.Greater(t, acknowledgedCount, 800)
	require.Zero(t, missingCount, "acknowledged writes without an audit record")
	require.Less(t, divertedCount, 300, "only a kill during a stall leaves records in the fallback alone, and not those of a whole round")
}

func TestDuplicateIdentityIsNamedInsteadOfSucceeding(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(2)
	_, err := f.StartFleet(f.ctx, 1)
	f.requireNoError(err)
	f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool { return status.Agents.DuplicateCount == 1 })

	// The two agents take turns, and no turn may succeed.
	for started := time.Now(); time.Since(started) < 2*time.Second; {
		version := f.apply(intenttest.Put(&holdfastv1.Port{Id: "extra", Network: "shared", Mac: "02:00:00:00:00:ff", Ips: []string{"10.0.0.200"}}))
		response := mustCall(f, f.client.Intent().WaitForVersion, &holdfastv1.WaitForVersionRequest{Version: version, AllHypervisors: true, TimeoutMs: 30_000})
		require.False(t, response.Reached)
		require.Equal(t, []string{"hv-0"}, response.LaggingHypervisors)
		require.Equal(t, []string{"hv-0"}, response.DuplicateHypervisors)
	}
	operations := []*holdfastv1.Operation{intenttest.Put(&holdfastv1.SecurityGroup{Id: "open", Tenant: "acme"})}
	for index, direction := range []string{"ingress", "egress"} {
		port := putPort(index)
		port.GetPut().GetPort().SecurityGroups = []string{"open"}
		operations = append(operations, port, intenttest.Put(&holdfastv1.SecurityRule{
			Id: direction, SecurityGroup: "open", Direction: direction, Protocol: "any", RemoteCidr: "0.0.0.0/0",
		}))
	}
	f.apply(operations...)
	// A trace asks once, and only warns if it finds neither agent in a session.
	f.waitUntil(func() error {
		traced := mustCall(f, f.client.Switches().Trace, &holdfastv1.TraceRequest{SourcePort: "port-1", Destination: "port-0"})
		if traced.Verdict != "unknown" || !strings.Contains(traced.Reason, "two agents use the identity of hv-0") {
			return fmt.Errorf("unexpected trace: %s: %s", traced.Verdict, traced.Reason)
		}
		return nil
	})
	for _, arguments := range [][]string{{"delete", "port", "extra", "--wait"}, {"verify"}, {"flows", "hv-0"}, {"adopt", "hv-0", "--yes"}} {
		err := f.runHoldfast(append(arguments, "--config", f.ClientConfigFile)...)
		require.ErrorContains(t, err, "two agents", arguments)
		require.ErrorContains(t, err, "hv-0", arguments)
	}
}
