package upgradetest

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
)

func TestRollingUpgradeUnderLoad(t *testing.T) {
	clustertest.RunInParallel(t)
	// Frequent checkpoints make each release read, and send, those of the other.
	d := startDeployment(t, cluster.Options{VoterCount: 3, ControllerArguments: []string{"--checkpoint-log-bytes=16384", "--hold-down=200ms"}})
	d.applyRandomHistory(400)
	const previousAgentCount, currentAgentCount = intenttest.HypervisorCount + 2, 2
	load := d.newLoad(intenttest.HypervisorCount, 2+currentAgentCount)
	previousFleet, currentFleet := d.startFleet(d.previous, 0, previousAgentCount), d.startFleet(d.current, previousAgentCount, currentAgentCount)
	initial := d.readSwitches(previousFleet, currentFleet)
	listOtherResources := func() []string {
		documents := strings.Split(d.runCommand(d.previous, "get", "all", "-o", "yaml"), "---\n")
		return slices.DeleteFunc(documents, func(document string) bool { return strings.Contains(document, "id: load") })
	}
	initialResources := listOtherResources()

	raiseThroughFirst := []string{"feature-version", "raise", "2", "--endpoints", d.Controllers[0].APIAddress}
	replaceDisk := func(index int) {
		require.NoError(t, d.Controllers[index].WipeDisk())
		require.NoError(t, d.Controllers[index].Start())
		d.waitForOutput(`(?s)(controller-\d +(leader|follower) +current.*){3}`, "status")
	}
	load.runDuring(
		func() { d.replaceController(0, d.current) },
		func() {
			d.waitForOutput(`cannot raise .* to 2: controller controller-1 supports up to 1; controller controller-2 supports up to 1`, raiseThroughFirst...)
		},
		func() { replaceDisk(0) }, // The current release joins the previous one,
		func() { d.replaceController(1, d.current) },
		func() { replaceDisk(2) }, // and the previous one joins the current one.
		func() { d.replaceController(2, d.current) },
		func() { d.replaceController(0, d.previous) },
		func() { d.replaceController(0, d.current) },
	)
	upgraded := d.readSwitches(previousFleet, currentFleet)
	writes := d.requireExactWrites(initial, upgraded)
	require.Equal(t, writeCounts{adds: writes.adds}, writes, "the load only adds flows")
	require.Equal(t, initialResources, listOtherResources())
	requirePreviousReleaseCompiles(d, upgraded)

	d.waitForOutput(`cannot raise .* to 2: the agents of these hypervisors do not support 2: hv-0, hv-1, `, raiseThroughFirst...)
	d.waitForOutput(`feature version: 1 active, 3 supported\nraise blocked: the agents .* hv-0, `, "status")
	previousFleet.Kill()
	fleets := []*cluster.Fleet{d.startFleet(d.current, 0, previousAgentCount), currentFleet}
	beforeRaise := d.readSwitches(fleets...)
	for hypervisor, state := range beforeRaise {
		require.Equal(t, upgraded[hypervisor].flows, state.flows, "the agents of both releases compile the same table for %s", hypervisor)
	}

	d.Controllers[2].Kill()
	d.waitForOutput(`cannot raise .* to 2: controller controller-2 does not answer`, raiseThroughFirst...)
	require.NoError(t, d.Controllers[2].Start())
	d.waitForOutput(`to finish the upgrade, run: holdfast feature-version raise 3`, "status")
	d.waitForOutput(`can be raised from 1 to 2`, append(raiseThroughFirst, "--dry-run")...)
	d.waitForOutput(`cannot raise .* to 4: controller controller-0 supports up to 3`, "feature-version", "raise", "4")
	require.Contains(t, d.runCommand(d.current, raiseThroughFirst...), "raised the feature version from 1 to 2")
	raised := d.readSwitches(fleets...)
	require.NotZero(t, d.requireExactWrites(beforeRaise, raised))
	require.Contains(t, d.runCommand(d.current, raiseThroughFirst...), "already active")
	d.waitForOutput(`cannot be lowered`, "feature-version", "raise", "1")

	// A controller that derives its views anew, from a checkpoint, agrees with those that applied the raise.
	load.runDuring(func() { replaceDisk(1) }, func() { d.replaceController(0, d.current) })
	writes = d.requireExactWrites(raised, d.readSwitches(fleets...))
	require.Equal(t, writeCounts{adds: writes.adds}, writes, "the load only adds flows")
	d.waitForOutput(`feature version: 2 active, 3 supported`, "status", "--endpoints", d.Controllers[1].APIAddress)
	require.Contains(t, d.runCommand(d.previous, "verify"), "switches match")

	requirePreviousReleaseStops(d, d.Controllers[2])
}

// requirePreviousReleaseCompiles restores a backup of the current release with
// the previous one, and compares that cluster's tables with switches.
func requirePreviousReleaseCompiles(d *deployment, switches map[string]switchState) {
	backup := filepath.Join(d.t.TempDir(), "intent.backup")
	d.runCommand(d.current, "backup", backup)
	reference := startDeployment(d.t, cluster.Options{VoterCount: 1})
	reference.restoreBackup(d.previous, backup)
	defer reference.Controllers[0].Kill()
	require.Equal(d.t, d.runCommand(d.previous, "get", "all", "-o", "yaml"), reference.runCommand(d.previous, "get", "all", "-o", "yaml"))
	for hypervisor, state := range reference.readSwitches(reference.startFleet(d.previous, 0, len(switches))) {
		require.Equal(d.t, state.flows, switches[hypervisor].flows, hypervisor)
	}
}

// requirePreviousReleaseStops tries a downgrade after the raise, which must neither run nor harm the data.
func requirePreviousReleaseStops(d *deployment, controller *cluster.Controller) {
	require.NoError(d.t, controller.Stop(d.ctx))
	controller.Command[0] = d.previous
	require.NoError(d.t, controller.Start())
	require.Eventually(d.t, func() bool { return !controller.IsRunning() }, time.Minute, 20*time.Millisecond)
	log, err := os.ReadFile(controller.LogFile)
	require.NoError(d.t, err)
	require.Contains(d.t, string(log), "unsupported by this release")

	controller.Command[0] = d.current
	require.NoError(d.t, controller.Start())
	require.NoError(d.t, d.WaitUntilReady(d.ctx))
	files, err := os.ReadDir(controller.DataDirectory)
	require.NoError(d.t, err)
	require.False(d.t, slices.ContainsFunc(files, func(file os.DirEntry) bool { return strings.HasPrefix(file.Name(), "corrupt-") }))
}
