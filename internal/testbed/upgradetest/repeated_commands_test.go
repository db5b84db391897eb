package upgradetest

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func (d *deployment) putGroups(ids ...string) {
	d.t.Helper()
	var content string
	for _, id := range ids {
		content += "- security_group: {id: " + id + ", tenant: acme}\n"
	}
	d.runCommand(d.current, "apply", "-f", d.writeIntentFile(content))
}

func (d *deployment) requireExitCode(expected int, arguments ...string) {
	d.t.Helper()
	output, err := d.tryCommand(d.current, arguments...)
	require.EqualError(d.t, err, fmt.Sprint("exit status ", expected), output)
}

func TestCommandsKeepTheirOutcomesOnEarlierControllers(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, cluster.Options{VoterCount: 1})
	d.putGroups("a", "b", "c")
	export := d.writeIntentFile(d.runCommand(d.current, "get", "all", "-o", "yaml"))
	d.putGroups("a")
	require.Contains(t, d.runCommand(d.current, "apply", "-f", export), "nothing to apply")
	d.requireExitCode(2, "delete", "-f", export, "--request-id=changed")

	byName := []string{"delete", "security_group", "a", "--request-id=name"}
	outcome := d.runCommand(d.current, byName...)
	require.Equal(t, outcome, d.runCommand(d.current, byName...))
	d.requireExitCode(3, "delete", "security_group", "a", "--request-id=missing")
	d.requireExitCode(2, "apply", "-f", export)
	d.requireExitCode(2, "delete", "-f", export, "--request-id=changed")
	byFile := []string{"delete", "-f", export, "--request-id=rest"}
	fileOutcome := d.runCommand(d.current, byFile...)
	require.Contains(t, fileOutcome, "applied")
	require.Equal(t, fileOutcome, d.runCommand(d.current, byFile...))
	d.runCommand(d.current, "delete", "-f", export, "--request-id=unchanged")

	d.putGroups("a")
	require.Equal(t, outcome, d.runCommand(d.current, byName...))
	d.requireExitCode(2, "delete", "security_group", "a", "--request-id=missing")
	require.Contains(t, d.runCommand(d.current, "delete", "-f", export, "--request-id=unchanged"), "nothing to apply")
	d.runCommand(d.current, "get", "security_group", "a")

	// The file's command has skipped a, and deleted b and c.
	for _, id := range []string{"a", "b", "c"} {
		d.putGroups(id)
		require.Equal(t, fileOutcome, d.runCommand(d.current, byFile...))
	}
	d.runCommand(d.current, "get", "security_group", "a", "b", "c")
}

func TestRepeatedDeleteGetsItsOutcomeWhileAnEarlierControllerIsDown(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, cluster.Options{VoterCount: 3})
	d.putGroups("a", "b")
	require.NoError(t, d.Controllers[2].Stop(d.ctx))
	// Repeating the command also covers an election.
	arguments := []string{"delete", "security_group", "a", "b", "--request-id=first"}
	d.waitForOutput("applied", arguments...)
	outcome := d.runCommand(d.current, arguments...)
	d.putGroups("b")
	require.Equal(t, outcome, d.runCommand(d.current, arguments...))
	d.runCommand(d.current, "get", "security_group", "b")
}

func TestStaleFilesApplyOnBusyControllersOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, cluster.Options{VoterCount: 1})
	var ids []string
	for index := range 300 {
		ids = append(ids, fmt.Sprint("g", index))
	}
	d.putGroups(ids...)
	export := d.writeIntentFile(d.runCommand(d.current, "get", "all", "-o", "yaml"))
	d.putGroups(ids[0])
	ctx, cancel := context.WithCancel(d.ctx)
	var puts sync.WaitGroup
	defer puts.Wait()
	defer cancel()
	puts.Go(func() {
		for ctx.Err() == nil {
			_, _ = d.Client.Apply(ctx, client.NewApplyRequest(intenttest.Put(&holdfastv1.SecurityGroup{Id: "other", Tenant: "acme"}))) // It only raises the version.
		}
	})
	require.Contains(t, d.runCommand(d.current, "apply", "-f", export), "nothing to apply")
	d.runCommand(d.current, "delete", "security_group", ids[0])
	d.requireExitCode(2, "apply", "-f", export)
	require.Contains(t, d.runCommand(d.current, "delete", "-f", export), "applied")
	require.Contains(t, d.runCommand(d.current, "delete", "-f", export), "nothing to apply")
}

func TestRepeatedDeleteGetsItsOutcomeFromAnUpgradedFollower(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, cluster.Options{VoterCount: 3})
	d.replaceController(0, d.current)
	d.putGroups("a", "b")
	export := d.writeIntentFile(d.runCommand(d.current, "get", "all", "-o", "yaml"))
	d.runCommand(d.current, "delete", "security_group", "a")
	arguments := []string{"delete", "-f", export, "--request-id=first"}
	outcome := d.runCommand(d.current, arguments...)
	d.putGroups("a", "b")
	// A command exits with 5 if it has not yet connected to the follower.
	d.waitForOutput(outcome, arguments...)
	d.runCommand(d.current, "get", "security_group", "a", "b")
}

func (d *deployment) requireOneSuccessOfConcurrentDeletes() {
	for round := range 20 {
		d.putGroups("a")
		var successCount atomic.Int32
		var commands sync.WaitGroup
		for range 4 {
			commands.Go(func() {
				if _, err := d.tryCommand(d.current, "delete", "security_group", "a"); err == nil {
					successCount.Add(1)
				}
			})
		}
		commands.Wait()
		require.LessOrEqual(d.t, successCount.Load(), int32(1), "round %d: several deletes succeeded", round)
		d.requireExitCode(3, "get", "security_group", "a")
	}
}

func TestOneOfConcurrentDeletesSucceedsDuringAnUpgrade(t *testing.T) {
	clustertest.RunInParallel(t)
	d := startDeployment(t, cluster.Options{VoterCount: 3})
	d.replaceController(0, d.current)
	d.requireOneSuccessOfConcurrentDeletes()
}

func TestOneOfConcurrentDeletesSucceedsBeforeAnUpgrade(t *testing.T) {
	clustertest.RunInParallel(t)
	startDeployment(t, cluster.Options{VoterCount: 3}).requireOneSuccessOfConcurrentDeletes()
}
