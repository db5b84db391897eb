package forktest

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/consensus/logstore/logstoretest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

func TestVoterOfALostHistoryWithAReusedTermWithdraws(t *testing.T) {
	t.Parallel()
	for name, getBinary := range map[string]func(testing.TB) string{"current_leader": clustertest.GetBinary, "previous_leader": release.GetBinary} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInParallel(t)
			checkReusedTerm(t, clustertest.Start(t, cluster.Options{VoterCount: 3, Binary: getBinary(t)}), clustertest.GetBinary(t))
		})
	}
}

// checkReusedTerm reverts a voter to a snapshot with its memory. The holder of the lost writes returns with holderBinary.
func checkReusedTerm(t *testing.T, c *cluster.Cluster, holderBinary string) {
	const maxAttemptCount = 5
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	restored, holder, lagging := c.Controllers[0], c.Controllers[1], c.Controllers[2]
	runCommand := func(controller *cluster.Controller, input string, arguments ...string) (output []byte) {
		require.NoError(t, cluster.WaitUntil(ctx, func() (err error) {
			command := exec.CommandContext(ctx, holderBinary, append(arguments, "--config", c.ClientConfigFile, "--endpoints", controller.APIAddress)...)
			command.Stdin = strings.NewReader(input)
			if output, err = command.CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		}))
		return output
	}
	revert := func(controller *cluster.Controller) {
		require.NoError(t, controller.RestoreDisk())
		require.NoError(t, logstoretest.RestoreRecord(filepath.Join(controller.DataDirectory, "log"), controller.RuntimeDirectory))
	}
	// writeHistory runs restored and other for writeCount writes, and returns their last term.
	writeHistory := func(other *cluster.Controller, prefix string, writeCount int) uint64 {
		for _, controller := range []*cluster.Controller{restored, other} {
			require.NoError(t, controller.Start())
			defer controller.Kill()
		}
		require.NoError(t, c.WaitUntilReady(ctx, restored, other))
		for index := range writeCount {
			runCommand(other, fmt.Sprintf("security_group: {id: %s-%d, tenant: acme}", prefix, index), "apply", "-f", "-")
		}
		var term uint64
		require.NoError(t, cluster.WaitUntil(ctx, func() error {
			status, err := c.GetLocalStatus(ctx, other)
			term = status.GetTerm()
			return err
		}))
		return term
	}

	for _, controller := range c.Controllers {
		controller.Pause() // The others would elect a leader after the first kill.
	}
	for _, controller := range c.Controllers {
		controller.Kill()
		require.NoError(t, controller.SaveDisk())
	}
	// An extra election can give the histories different terms. The holder must withdraw then too, but Raft alone shows it.
	var lostTerm, keptTerm uint64
	for attempt := 0; attempt == 0 || (lostTerm != keptTerm && attempt < maxAttemptCount); attempt++ {
		revert(restored)
		revert(holder)
		lostTerm = writeHistory(holder, "lost", 3)
		revert(restored)
		revert(lagging)
		keptTerm = writeHistory(lagging, "kept", 5)
	}
	t.Logf("the lost history ends in term %d, and the other in term %d", lostTerm, keptTerm)
	for keptTerm < lostTerm { // The holder could otherwise win an election.
		keptTerm = writeHistory(lagging, "kept", 0)
	}
	// After an election, the leader's append starts at the end of the holder's log and repeats none of its entries.
	require.NoError(t, restored.Start())
	require.NoError(t, lagging.Start())
	require.NoError(t, c.WaitUntilReady(ctx, restored, lagging))

	holder.Command[0] = holderBinary
	require.NoError(t, holder.Start())
	require.NoError(t, cluster.WaitUntil(ctx, func() error {
		status, err := c.GetLocalStatus(ctx, holder)
		require.False(t, status.GetCurrent(), "%s answers from the lost history", holder.Name)
		if err == nil && !strings.Contains(status.RecoveryState, "diverged") {
			return fmt.Errorf("%s has the recovery_state %q", holder.Name, status.RecoveryState)
		}
		return err
	}))

	holder.Kill()
	require.NoError(t, holder.Start())
	require.NoError(t, c.WaitUntilReady(ctx))
	groups := string(runCommand(holder, "", "get", "security_group"))
	require.Contains(t, groups, "kept-0")
	require.NotContains(t, groups, "lost-")
}
