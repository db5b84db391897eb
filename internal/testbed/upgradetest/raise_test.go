package upgradetest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

func TestRaiseNamesTheHostsThatCannotBeChecked(t *testing.T) {
	clustertest.RunInParallel(t)
	d := startDeploymentOf(t, clustertest.GetBinary(t), cluster.Options{VoterCount: 1, FeatureVersion: intent.FeatureVersion1})
	// hv-2 never has an agent, so it has no traffic to lose.
	_, err := d.Commit(d.ctx, intenttest.PutHypervisors(3)...)
	require.NoError(t, err)
	requireRefusal := func(pattern string) {
		t.Helper()
		d.waitForOutput(pattern, "feature-version", "raise", "2", "--dry-run")
		output, err := d.tryCommand(d.current, "feature-version", "raise", "2")
		require.Error(t, err, output)
		require.Regexp(t, pattern, output)
	}
	upgraded, previous := d.startFleet(d.current, 0, 1), d.startFleet(release.GetBinary(t), 1, 1)
	d.readSwitches(upgraded, previous)
	d.waitForOutput(`can be raised from 1 to 2`, "feature-version", "raise", "2", "--dry-run")

	previous.Kill()
	requireRefusal(`cannot be checked for 2.*: hv-1 \(no agent is connected\)\n`)
	d.waitForOutput(`raise blocked: .*: hv-1 \(no agent is connected\)\n`, "status")

	d.readSwitches(d.startFleet(d.current, 1, 1))
	d.waitForOutput(`to finish the upgrade`, "status")
	d.waitForOutput(`can be raised from 1 to 2`, "feature-version", "raise", "2", "--dry-run")

	upgraded.Kill()
	requireRefusal(`: hv-0 \(no agent is connected\)\n`)
	require.Contains(t, d.runCommand(d.current, "feature-version", "raise", "2", "--allow-unchecked"), "raised the feature version from 1 to 2")
}
