package ovscluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

// switchObserver sees a switch's writes and batches through Open vSwitch, independently of the agent.
type switchObserver struct {
	host        *ovstest.Host
	monitor     *ovstest.Monitor
	flows       map[string]string
	commitCount int
}

func newSwitchObserver(t *testing.T, host *ovstest.Host) *switchObserver {
	host.MustRun(t, "ovs-appctl vlog/set vconn:file:dbg")
	host.MustRun(t, "ovs-appctl vlog/disable-rate-limit vconn")
	monitor, err := host.StartMonitor()
	require.NoError(t, err)
	t.Cleanup(monitor.Close)
	o := &switchObserver{host: host, monitor: monitor}
	o.takeWrites(t)
	return o
}

// takeWrites returns, since its last call, the number of writes, the number of flows that differ, and the number of batches.
func (o *switchObserver) takeWrites(t *testing.T) (writeCount, differenceCount, batchCount int) {
	events, err := o.monitor.TakeEvents()
	require.NoError(t, err)
	flows := map[string]string{}
	for line := range strings.Lines(o.host.MustRun(t, "ovs-ofctl -O OpenFlow15 --no-stats --no-names dump-flows br-int") + "\n") {
		match, actions, _ := strings.Cut(line, "actions=")
		_, match, _ = strings.Cut(match, "priority=")
		_, table, _ := strings.Cut(line, " table=")
		table, _, _ = strings.Cut(table, ",")
		flows[table+" "+match] = actions
	}
	for key, actions := range flows {
		if o.flows[key] != actions {
			differenceCount++
		}
		delete(o.flows, key)
	}
	differenceCount += len(o.flows)
	log, err := os.ReadFile(filepath.Join(o.host.Directory, "ovs-vswitchd.log"))
	require.NoError(t, err)
	commitCount := strings.Count(string(log), "type=COMMIT_REQUEST")
	batchCount, o.commitCount, o.flows = commitCount-o.commitCount, commitCount, flows
	return len(events), differenceCount, batchCount
}

func (o *switchObserver) requireNoWrites(t *testing.T, step string) {
	t.Helper()
	writeCount, _, _ := o.takeWrites(t)
	require.Zero(t, writeCount, step)
}

// requireOneExactBatch requires the net difference in one batch.
func (o *switchObserver) requireOneExactBatch(t *testing.T) {
	t.Helper()
	writeCount, differenceCount, batchCount := o.takeWrites(t)
	require.Positive(t, differenceCount)
	require.Equal(t, differenceCount, writeCount)
	require.Equal(t, 1, batchCount)
}

func TestUpgradeFromThePreviousRelease(t *testing.T) {
	t.Parallel()
	t.Run("feature_version_1", func(t *testing.T) { testUpgrade(t, intent.FeatureVersion1) })
	t.Run("feature_version_2", func(t *testing.T) { testUpgrade(t, intent.FeatureVersion2) })
	t.Run("feature_version_3", func(t *testing.T) { testUpgrade(t, intent.FeatureVersion3) })
	t.Run("feature_version_4", func(t *testing.T) { testUpgrade(t, intent.FeatureVersion4) })
	t.Run("feature_version_5", func(t *testing.T) { testUpgrade(t, release.FeatureVersion) })
}

// The agent of hv-0 is upgraded before the raise. That of hv-1 is down during it, and returns with the previous release.
func testUpgrade(t *testing.T, initialFeatureVersion uint32) {
	target := fmt.Sprint(intent.SupportedFeatureVersion)
	clustertest.RunInParallel(t)
	previous, current := release.GetBinary(t), clustertest.GetBinary(t)
	s := newSiteWithOptions(t, cluster.Options{Binary: previous, FeatureVersion: initialFeatureVersion})
	s.startAgents(t)
	s.applyIntent(t, newTenant("red")...)
	machines := [2]*machine{s.addMachine(t, 0, "red-1", "10.0.1.10", "red-open"), s.addMachine(t, 1, "red-2", "10.0.2.10", "red-open")}
	machines[0].waitForPing(t, machines[1])
	connection := machines[0].requireConnection(t, machines[1], 80)
	observers := [2]*switchObserver{newSwitchObserver(t, s.hosts[0]), newSwitchObserver(t, s.hosts[1])}
	stopStream := machines[0].startStream(t, machines[1])

	runCommand := func(arguments ...string) string {
		output, _ := s.RunClient(s.ctx, current, arguments...)
		return output
	}
	waitForOutput := func(expected string, arguments ...string) {
		require.NoError(t, cluster.WaitUntil(s.ctx, func() error {
			if output := runCommand(arguments...); !strings.Contains(output, expected) {
				return fmt.Errorf("the output of %v lacks %q:\n%s", arguments, expected, output)
			}
			return nil
		}))
	}
	// waitForAgents commits a change that alters no flow, so that it returns after the agents' snapshots.
	waitForAgents := func(agents ...*Agent) {
		version, err := s.Commit(s.ctx, intenttest.Put(&holdfastv1.SecurityGroup{Id: "unused", Tenant: "red"}))
		require.NoError(t, err)
		for _, agent := range agents {
			require.NoError(t, agent.WaitForVersion(s.ctx, version))
		}
	}
	restartAgent := func(agent *Agent, binary string) {
		require.NoError(t, agent.Stop(s.ctx, time.Minute))
		s.Binary = binary
		require.NoError(t, agent.Start())
	}

	for _, controller := range s.Controllers {
		require.NoError(t, s.ReplaceBinary(s.ctx, controller, current))
		waitForAgents(s.Agents...)
	}
	for _, binary := range []string{current, previous, current} {
		restartAgent(s.Agents[0], binary)
		waitForAgents(s.Agents...)
	}
	waitForOutput("do not support "+target+": hv-1\n", "feature-version", "raise", target)
	waitForOutput("2 of 2 switches match", "verify")
	for _, observer := range observers {
		observer.requireNoWrites(t, "before the raise")
	}

	require.NoError(t, s.Agents[1].Stop(s.ctx, time.Minute))
	waitForOutput("unconnected (1): hv-1", "status")
	require.Contains(t, runCommand("feature-version", "raise", target), "hv-1 (no agent is connected)")
	require.Regexp(t, fmt.Sprintf(`unconnected agents were not checked.*: hv-1\nraised the feature version from %d to %s`, initialFeatureVersion, target),
		runCommand("feature-version", "raise", target, "--allow-unchecked"))
	waitForAgents(s.Agents[0])
	observers[0].requireOneExactBatch(t)

	s.Binary = previous
	startedAt := time.Now()
	require.NoError(t, s.Agents[1].Start())
	waitForOutput("outdated (1): hv-1", "status")
	var refusalCount int
	ovstest.WaitUntil(t, "the agent has logged two refusals", func() bool {
		log, err := os.ReadFile(filepath.Join(s.Topology.Directory, "hv-1.log"))
		require.NoError(t, err)
		refusalCount = strings.Count(string(log), `detail="the cluster is at feature version `+target)
		return refusalCount >= 2
	})
	require.LessOrEqual(t, time.Duration(refusalCount)*2*time.Second, time.Since(startedAt), "at most one attempt in 2 s")
	observers[1].requireNoWrites(t, "an outdated agent keeps its table")

	restartAgent(s.Agents[1], current)
	waitForAgents(s.Agents...)
	observers[1].requireOneExactBatch(t)
	observers[0].requireNoWrites(t, "after the raise")

	// The previous release must not repair the table from an input that it misreads.
	restartAgent(s.Agents[0], previous)
	waitForOutput("outdated (1): hv-0", "status")
	observers[0].requireNoWrites(t, "a downgraded agent keeps its table")
	restartAgent(s.Agents[0], current)
	waitForAgents(s.Agents...)
	waitForOutput("2 of 2 switches match", "verify")
	require.NotContains(t, runCommand("status"), "outdated")
	stream := stopStream()
	require.Zero(t, stream.lostCount, "of %d packets", stream.sentCount)
	require.NoError(t, exchangeData(connection, 1000, deliveryTimeout), "the connection from before the upgrade")
}
