package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

// tryWithInput returns the command's exit code, and both of its outputs.
func tryWithInput(running *cluster.Cluster, input string, arguments ...string) (exitCode int, output string) {
	command := exec.Command(running.Binary, append(arguments, "--config", running.ClientConfigFile)...)
	command.Stdin = strings.NewReader(input)
	combined, _ := command.CombinedOutput() // The exit code is -1 if it did not start.
	return command.ProcessState.ExitCode(), string(combined)
}

func formatGroups(ids ...string) (text string) {
	for _, id := range ids {
		text += "- security_group: {id: " + id + ", tenant: acme}\n"
	}
	return text
}

func TestOneOfConcurrentDeletesSucceeds(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	for round := range 20 {
		runWithInput(t, running, formatGroups("common", "own-0", "own-1", "own-2", "own-3"), "apply", "-f", "-")
		exitCodes := make([]int, 4)
		var commands sync.WaitGroup
		for index := range exitCodes {
			arguments := []string{"delete", "security_group", "common", fmt.Sprint("own-", index)}
			if round%2 == 1 {
				arguments = append(arguments, fmt.Sprintf("--request-id=%d-%d", round, index))
			}
			commands.Go(func() { exitCodes[index], _ = tryWithInput(running, "", arguments...) })
		}
		commands.Wait()
		require.Equal(t, []int{0, 3, 3, 3}, slices.Sorted(slices.Values(exitCodes)), "round %d", round)
		require.Equal(t, 3, strings.Count(runWithInput(t, running, "", "get", "security_groups"), "own-"))
	}
}

func TestRepeatedDeleteReturnsItsFirstOutcome(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	runWithInput(t, running, formatGroups("a", "b", "c"), "apply", "-f", "-")
	export := runWithInput(t, running, "", "get", "all", "-o", "yaml")
	byName, byFile := []string{"delete", "security_group", "a", "--request-id=name"}, []string{"delete", "-f", "-", "--request-id=file"}
	nameOutcome, fileOutcome := runWithInput(t, running, "", byName...), runWithInput(t, running, export, byFile...)
	for _, id := range []string{"b", "a", "c"} {
		runWithInput(t, running, formatGroups(id), "apply", "-f", "-")
		require.Equal(t, fileOutcome, runWithInput(t, running, export, byFile...))
		require.Equal(t, nameOutcome, runWithInput(t, running, "", byName...))
	}
	require.Equal(t, 3, strings.Count(runWithInput(t, running, "", "get", "security_groups"), "acme"))
}

func TestFailedDeleteStaysFailedWhenItIsRepeated(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	requireExitCode := func(expected int, input string, arguments ...string) {
		t.Helper()
		exitCode, output := tryWithInput(running, input, append([]string{"delete"}, arguments...)...)
		require.Equal(t, expected, exitCode, output)
	}
	requireExitCode(3, "", "security_group", "a", "--request-id=missing")
	runWithInput(t, running, formatGroups("a", "b", "c"), "apply", "-f", "-")
	export := runWithInput(t, running, "", "get", "all", "-o", "yaml")
	runWithInput(t, running, formatGroups("c")+"- security_rule: {id: r, security_group: b, direction: ingress}", "apply", "-f", "-")
	requireExitCode(2, "", "security_group", "b", "--request-id=referenced")
	requireExitCode(2, export, "-f", "-", "--request-id=changed")
	runWithInput(t, running, "- delete: {kind: security_rule, id: r}\n- delete: {kind: security_group, id: c}", "apply", "-f", "-")
	requireExitCode(2, export, "-f", "-", "--request-id=changed")
	runWithInput(t, running, formatGroups("b"), "apply", "-f", "-")
	for range 2 {
		requireExitCode(2, "", "security_group", "a", "--request-id=missing")
		requireExitCode(2, "", "security_group", "b", "--request-id=referenced")
	}
	require.Equal(t, 2, strings.Count(runWithInput(t, running, "", "get", "security_groups"), "acme"))
}

func TestCommandWithNothingToApplyKeepsThatOutcome(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	runWithInput(t, running, formatGroups("exported"), "apply", "-f", "-")
	export := runWithInput(t, running, "", "get", "all", "-o", "yaml")
	runWithInput(t, running, formatGroups("exported"), "apply", "-f", "-")
	applyArguments, deleteArguments := []string{"apply", "-f", "-", "--request-id=apply"}, []string{"delete", "-f", "-", "--request-id=delete"}
	require.Contains(t, runWithInput(t, running, export, applyArguments...), "nothing to apply")
	runWithInput(t, running, "", "delete", "security_group", "exported")
	require.Contains(t, runWithInput(t, running, export, applyArguments...), "at the earlier command")

	mixed := export + "---\n" + formatGroups("plain")
	for range 2 {
		require.Contains(t, runWithInput(t, running, mixed, deleteArguments...), "already has the result")
	}
	for _, id := range []string{"plain", "exported"} {
		runWithInput(t, running, formatGroups(id), "apply", "-f", "-")
		require.Contains(t, runWithInput(t, running, mixed, deleteArguments...), "at the earlier command")
		runWithInput(t, running, "", "get", "security_group", id)
	}
}

func TestStaleApplyStaysFailedWhenItIsRepeated(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	runWithInput(t, running, formatGroups("a"), "apply", "-f", "-")
	export := runWithInput(t, running, "", "get", "all", "-o", "yaml")
	for _, tenant := range []string{"other", "other", "acme"} {
		runWithInput(t, running, "security_group: {id: a, tenant: "+tenant+"}", "apply", "-f", "-")
		exitCode, output := tryWithInput(running, export, "apply", "-f", "-", "--request-id=stale")
		require.Equal(t, 2, exitCode, output)
	}
}

func TestExpiredRequestAdvisesNoRepetition(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	exitCode, output := tryWithInput(running, `{request_id: old, issued_at: "2020-01-01T00:00:00Z", operations: [{put: {security_group: {id: a, tenant: acme}}}]}`, "apply", "-f", "-")
	require.Equal(t, 5, exitCode, output)
	require.Contains(t, output, "read the resources")
	require.NotContains(t, output, "repeat the command")
}

func TestApplyReportsOnlyAStateThatExisted(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	config, err := client.LoadConfig(running.ClientConfigFile)
	require.NoError(t, err)
	writer, err := client.New(config)
	require.NoError(t, err)
	defer writer.Close()
	ids := []string{"a"}
	for index := range 200 {
		ids = append(ids, fmt.Sprint("m", index))
	}
	runWithInput(t, running, formatGroups(append(ids, "z")...), "apply", "-f", "-")
	export := runWithInput(t, running, "", "get", "all", "-o", "yaml")

	// From the first swap on, exactly one of a and z differs from the export.
	swapTenants := func(index int) error {
		tenants := []string{"acme", "other"}
		_, err := writer.Apply(t.Context(), client.NewApplyRequest(
			intenttest.Put(&holdfastv1.SecurityGroup{Id: "a", Tenant: tenants[index%2]}), intenttest.Put(&holdfastv1.SecurityGroup{Id: "z", Tenant: tenants[1-index%2]})))
		return err
	}
	require.NoError(t, swapTenants(0))
	ctx, cancel := context.WithCancel(t.Context())
	var swaps sync.WaitGroup
	defer swaps.Wait()
	defer cancel()
	swaps.Go(func() {
		for index := 1; ctx.Err() == nil && swapTenants(index) == nil; index++ {
		}
	})
	for range 30 {
		exitCode, output := tryWithInput(running, export, "apply", "-f", "-")
		require.Equal(t, 2, exitCode, output)
	}
}

func TestApplyRejectsAPutAndADeleteOfOneResource(t *testing.T) {
	t.Parallel()
	running, deletion := clustertest.Start(t, cluster.Options{VoterCount: 1}), "- delete: {kind: security_group, id: a}\n"
	for _, input := range []string{deletion + formatGroups("a"), formatGroups("a") + deletion} {
		exitCode, output := tryWithInput(running, input, "apply", "-f", "-")
		require.Equal(t, 2, exitCode, output)
		require.Contains(t, output, "is also defined at")
	}
	runWithInput(t, running, deletion+deletion+formatGroups("b", "b"), "apply", "-f", "-")
}

// Each put raises the version of a target, and changes nothing else.
func TestCommandsSucceedWhileTheirTargetsArePutAgain(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, cluster.Options{VoterCount: 1})
	config, err := client.LoadConfig(running.ClientConfigFile)
	require.NoError(t, err)
	writer, err := client.New(config)
	require.NoError(t, err)
	defer writer.Close()
	var ids []string
	for index := range 1000 {
		ids = append(ids, fmt.Sprint("g", index))
	}
	runWithInput(t, running, formatGroups(ids...), "apply", "-f", "-")
	export := runWithInput(t, running, "", "get", "all", "-o", "yaml")
	runWithInput(t, running, formatGroups(ids...), "apply", "-f", "-")
	ctx, cancel := context.WithCancel(t.Context())
	var puts sync.WaitGroup
	defer puts.Wait()
	defer cancel()
	puts.Go(func() {
		for ctx.Err() == nil {
			started := time.Now()
			_, _ = writer.Apply(ctx, client.NewApplyRequest(intenttest.Put(&holdfastv1.SecurityGroup{Id: "g0", Tenant: "acme"}))) // It only disturbs.
			time.Sleep(20*time.Millisecond + 10*time.Since(started))
		}
	})
	for range 5 {
		require.Contains(t, runWithInput(t, running, export, "apply", "-f", "-"), "nothing to apply")
	}
	runWithInput(t, running, "", append([]string{"delete", "--timeout=5m", "security_group"}, ids...)...)
}
