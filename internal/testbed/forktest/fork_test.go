package forktest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const baseIntent = `
- hypervisor: {id: hv-0, tunnel_ip: 192.0.2.1}
- hypervisor: {id: hv-1, tunnel_ip: 192.0.2.2}
- network: {id: net, tenant: acme, cidrs: [10.0.0.0/24]}
- port: {id: a, network: net, mac: "02:00:00:00:00:01", ips: [10.0.0.1], hypervisor: hv-0}
`

// With every disk rolled back to a snapshot, the controllers cannot know that a write is missing.
func TestNoSwitchFollowsAClusterOfRestoredDisks(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c := clustertest.Start(t, cluster.Options{VoterCount: 3})
	fleet, err := c.StartFleet(ctx, 2)
	require.NoError(t, err)
	runCommand := func(input string, arguments ...string) string {
		var output []byte
		require.NoError(t, cluster.WaitUntil(ctx, func() (err error) {
			command := exec.CommandContext(ctx, c.Binary, append(arguments, "--config", c.ClientConfigFile)...)
			command.Stdin = strings.NewReader(input)
			// A stall of two controllers causes a refusal, which has no effect.
			if output, err = command.CombinedOutput(); err != nil && strings.Contains(string(output), "refused: no controller majority") {
				return fmt.Errorf("%w: %s", err, output)
			}
			require.NoError(t, err, "%s", output)
			return nil
		}))
		return string(output)
	}
	// exchangeDisks stops the cluster, copies its directories to saved, and starts it from those in restored.
	exchangeDisks := func(saved, restored string) {
		for _, controller := range c.Controllers {
			controller.Kill()
		}
		for _, controller := range c.Controllers {
			for kind, directory := range map[string]string{"data": controller.DataDirectory, "runtime": controller.RuntimeDirectory} {
				require.NoError(t, os.CopyFS(filepath.Join(saved, controller.Name, kind), os.DirFS(directory)))
				require.NoError(t, os.RemoveAll(directory))
				require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(restored, controller.Name, kind))))
			}
			require.NoError(t, controller.HideCopy())
			require.NoError(t, controller.Start())
		}
		require.NoError(t, c.WaitUntilReady(ctx, c.Controllers...))
	}
	oldDisks, latestDisks := t.TempDir(), t.TempDir()
	runCommand(baseIntent, "apply", "-f", "-", "--wait")
	exchangeDisks(oldDisks, oldDisks)
	runCommand(`port: {id: b, network: net, mac: "02:00:00:00:00:02", ips: [10.0.0.2], hypervisor: hv-1}`, "apply", "-f", "-", "--wait")
	expectedFlows, err := fleet.ListFlows(ctx, "hv-1")
	require.NoError(t, err)
	require.Contains(t, expectedFlows, "02:00:00:00:00:02")

	// The agents return only after the fork's index has passed their version.
	fleet.Pause()
	exchangeDisks(latestDisks, oldDisks)
	for index := range 50 {
		runCommand(fmt.Sprintf("security_group: {id: group-%d, tenant: acme}", index), "apply", "-f", "-")
	}
	fleet.Resume()
	require.NoError(t, cluster.WaitUntil(ctx, func() error {
		if output := runCommand("", "status", "--agents"); strings.Count(output, "forked") != 2 {
			return fmt.Errorf("status does not report two switches of a forked log:\n%s", output)
		}
		return nil
	}))
	flows, err := fleet.ListFlows(ctx, "hv-1")
	require.NoError(t, err)
	require.Equal(t, expectedFlows, flows)

	exchangeDisks(t.TempDir(), latestDisks)
	runCommand("", "delete", "port", "b", "--wait")
	flows, err = fleet.ListFlows(ctx, "hv-1")
	require.NoError(t, err)
	require.NotContains(t, flows, "02:00:00:00:00:02")
}
