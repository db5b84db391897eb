package upgradetest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

const (
	// All but two agents start with the previous release, so each release's agents meet each release's controllers.
	previousAgentCount, currentAgentCount = intenttest.HypervisorCount + 2, 2
	targetFeatureVersion                  = intent.SupportedFeatureVersion
)

// upgrade is a cluster of the previous release with its fleets and its load.
type upgrade struct {
	*load
	initialFeatureVersion uint32
	// previousFeatureVersion is the highest that the previous release supports.
	previousFeatureVersion uint32
	fleets                 []*cluster.Fleet
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	t.Run("controllers_first", func(t *testing.T) {
		u := startUpgrade(t, release.Commit, release.FeatureVersion)
		u.upgradeControllers()
		u.requireAgentsBlockRaise()
		u.upgradeAgents()
		u.raiseFeatureVersion()
	})
	t.Run("agents_first", func(t *testing.T) {
		u := startUpgrade(t, release.Commit, release.FeatureVersion)
		u.upgradeAgents()
		u.upgradeControllers()
		u.raiseFeatureVersion()
	})
	t.Run("raise_under_load", func(t *testing.T) {
		u := startUpgrade(t, release.Commit, release.FeatureVersion)
		u.runUnderLoad(func() { u.replaceController(0, u.current) }, func() { u.replaceController(1, u.current) }, func() { u.replaceController(2, u.current) })
		u.upgradeAgents()
		u.raiseUnderLoad()
	})
	t.Run("from_release_4", func(t *testing.T) {
		u := startUpgrade(t, release.FourthCommit, intent.FeatureVersion4)
		u.upgradeControllers()
		u.upgradeAgents()
		u.raiseFeatureVersion()
	})
	// The operator never finished the upgrade before this one.
	t.Run("from_feature_version_1", func(t *testing.T) {
		u := startUpgrade(t, release.Commit, intent.FeatureVersion1)
		u.upgradeControllers()
		u.upgradeAgents()
		require.NotZero(t, u.raiseFeatureVersion(), "feature version 2 changes flows")
	})
}

func startUpgrade(t *testing.T, commit string, featureVersion uint32) *upgrade {
	clustertest.RunInParallel(t)
	// Frequent checkpoints make each release read, and send, those of the other.
	d := startDeploymentAt(t, commit, cluster.Options{
		VoterCount: 3, FeatureVersion: featureVersion, ControllerArguments: []string{"--checkpoint-log-bytes=16384", "--hold-down=200ms"},
	})
	d.applyRandomHistory(featureVersion, 400)
	u := &upgrade{load: d.newLoad(intenttest.HypervisorCount, 2+currentAgentCount), initialFeatureVersion: featureVersion}
	u.previousFeatureVersion = map[string]uint32{release.FourthCommit: intent.FeatureVersion4, release.Commit: release.FeatureVersion}[commit]
	u.fleets = []*cluster.Fleet{d.startFleet(d.previous, 0, previousAgentCount), d.startFleet(d.current, previousAgentCount, currentAgentCount)}
	return u
}

func (u *upgrade) replaceDisk(index int) {
	require.NoError(u.t, u.Controllers[index].WipeDisk())
	require.NoError(u.t, u.Controllers[index].Start())
	u.waitForOutput(`(?s)(controller-\d +(leader|follower) +current.*){3}`, "status")
}

func (u *upgrade) buildRaiseArguments(flags ...string) []string {
	return append([]string{"feature-version", "raise", fmt.Sprint(targetFeatureVersion), "--endpoints", u.Controllers[0].APIAddress}, flags...)
}

func (u *upgrade) waitForRaiseRefusal(reasonPattern string) {
	u.t.Helper()
	u.waitForOutput(fmt.Sprintf(`cannot raise .* to %d: %s`, targetFeatureVersion, reasonPattern), u.buildRaiseArguments()...)
}

// runUnderLoad requires that the switches get exactly the load's flows during steps.
func (u *upgrade) runUnderLoad(steps ...func()) map[string]switchState {
	before := u.readSwitches(u.fleets...)
	u.runDuring(steps...)
	after := u.readSwitches(u.fleets...)
	writes := u.requireExactWrites(before, after)
	require.Equal(u.t, writeCounts{adds: writes.adds}, writes, "the load only adds flows")
	return after
}

func (u *upgrade) upgradeControllers() {
	listOtherResources := func() []string {
		documents := strings.Split(u.runCommand(u.previous, "get", "all", "-o", "yaml"), "---\n")
		return slices.DeleteFunc(documents, func(document string) bool { return strings.Contains(document, "id: load") })
	}
	initialResources := listOtherResources()
	upgraded := u.runUnderLoad(
		func() { u.replaceController(0, u.current) },
		func() {
			u.waitForRaiseRefusal(fmt.Sprintf(`controller controller-1 supports up to %[1]d; controller controller-2 supports up to %[1]d`, u.previousFeatureVersion))
		},
		func() { u.replaceDisk(0) }, // The current release joins the previous one,
		func() { u.replaceController(1, u.current) },
		func() { u.replaceDisk(2) }, // and the previous one joins the current one.
		func() { u.replaceController(2, u.current) },
		func() { u.replaceController(0, u.previous) },
		func() { u.replaceController(0, u.current) },
	)
	require.Equal(u.t, initialResources, listOtherResources())
	if u.initialFeatureVersion == u.previousFeatureVersion { // A restore starts at that feature version.
		requirePreviousReleaseCompiles(u.deployment, upgraded)
	}
}

func (u *upgrade) requireAgentsBlockRaise() {
	u.waitForRaiseRefusal(fmt.Sprintf(`the agents of these hypervisors do not support %d: hv-0, hv-1, `, targetFeatureVersion))
	u.waitForOutput(fmt.Sprintf(`feature version: %d active, %d supported\nraise blocked: the agents .* hv-0, `, u.initialFeatureVersion, targetFeatureVersion), "status")
}

func (u *upgrade) upgradeAgents() {
	before := u.readSwitches(u.fleets...)
	u.fleets[0].Kill()
	u.fleets[0] = u.startFleet(u.current, 0, previousAgentCount)
	for hypervisor, state := range u.readSwitches(u.fleets...) {
		require.Equal(u.t, before[hypervisor].flows, state.flows, "the agents of both releases compile the same table for %s", hypervisor)
	}
}

// raiseFeatureVersion returns the writes that the raise causes.
func (u *upgrade) raiseFeatureVersion() writeCounts {
	beforeRaise := u.readSwitches(u.fleets...)
	u.Controllers[2].Kill()
	u.waitForRaiseRefusal(`controller controller-2 does not answer`)
	require.NoError(u.t, u.Controllers[2].Start())
	u.waitForOutput(fmt.Sprint(`to finish the upgrade, run: holdfast feature-version raise `, targetFeatureVersion), "status")
	transition := fmt.Sprintf("from %d to %d", u.initialFeatureVersion, targetFeatureVersion)
	u.waitForOutput(`can be raised `+transition, u.buildRaiseArguments("--dry-run")...)
	u.waitForOutput(fmt.Sprintf(`cannot raise .* to %d: controller controller-0 supports up to %d`, targetFeatureVersion+1, targetFeatureVersion),
		"feature-version", "raise", fmt.Sprint(targetFeatureVersion+1))
	require.Contains(u.t, u.runCommand(u.current, u.buildRaiseArguments()...), "raised the feature version "+transition)
	writes := u.requireExactWrites(beforeRaise, u.readSwitches(u.fleets...))
	require.Contains(u.t, u.runCommand(u.current, u.buildRaiseArguments()...), "already active")
	u.waitForOutput(`cannot be lowered`, "feature-version", "raise", fmt.Sprint(u.initialFeatureVersion))

	// A controller that derives its views again, from a checkpoint, agrees with those that applied the raise.
	u.runUnderLoad(func() { u.replaceDisk(1) }, func() { u.replaceController(0, u.current) })
	u.waitForOutput(fmt.Sprintf(`feature version: %[1]d active, %[1]d supported`, targetFeatureVersion), "status", "--endpoints", u.Controllers[1].APIAddress)
	require.Contains(u.t, u.runCommand(u.previous, "verify"), "switches match")

	requirePreviousReleaseStops(u.deployment, u.Controllers[2])
	return writes
}

// raiseUnderLoad requires that the raise fails no write, and leaves each switch with its desired table and no redundant write.
func (u *upgrade) raiseUnderLoad() {
	u.runDuring(func() {}, func() { u.waitForOutput("raised the feature version", u.buildRaiseArguments()...) }, func() {})
	switches := u.readSwitches(u.fleets...)
	require.Contains(u.t, u.runCommand(u.current, "verify"), "switches match")
	for _, hypervisor := range u.hypervisors {
		require.Contains(u.t, fmt.Sprint(switches[hypervisor].flows), "NXM_NX_REG10[8..15]", "%s has the packed flags", hypervisor)
		require.Zero(u.t, switches[hypervisor].IdenticalWrites, hypervisor)
	}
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

// requirePreviousReleaseStops tries a downgrade after the raise, which must neither run nor modify the data.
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
