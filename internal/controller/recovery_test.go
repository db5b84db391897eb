package controller_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/client"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/loghistory"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/release"
)

// recoveryObservationPeriod exceeds the time after which a rebooted controller may resume.
const recoveryObservationPeriod = 3 * time.Second

func (f *fixture) startControllers(controllers ...*cluster.Controller) {
	f.t.Helper()
	for _, controller := range controllers {
		f.startController(controller)
	}
}

func (f *fixture) powerOff(controllers ...*cluster.Controller) {
	f.t.Helper()
	// Pausing first makes the loss simultaneous.
	for _, controller := range controllers {
		controller.Pause()
	}
	for _, controller := range controllers {
		f.requireNoError(controller.PowerOff())
	}
}

// copyDirectory saves path, with its modes and times, and returns a function that puts the copy back.
func (f *fixture) copyDirectory(path string) (restore func()) {
	f.t.Helper()
	saved := filepath.Join(f.t.TempDir(), "saved")
	f.requireNoError(exec.Command("cp", "--archive", path, saved).Run())
	return func() {
		f.requireNoError(os.RemoveAll(path))
		f.requireNoError(exec.Command("cp", "--archive", saved, path).Run())
	}
}

// requireRefusals checks that no write is acknowledged through controllers during the observation period.
func (f *fixture) requireRefusals(controllers ...*cluster.Controller) {
	f.t.Helper()
	var services []stubs
	for _, controller := range controllers {
		services = append(services, f.dial(controller))
	}
	for deadline := time.Now().Add(recoveryObservationPeriod); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		for index, service := range services {
			if getCallError(f, service.Apply, client.NewApplyRequest(putNetwork("refused", "10.8.0.0/24"))) == nil {
				f.t.Fatalf("%s acknowledged a write, expected a refusal", controllers[index].Name)
			}
		}
	}
}

// requirePort checks that the first answer of controller has the port.
func (f *fixture) requirePort(controller *cluster.Controller, id string) {
	f.t.Helper()
	service := f.dial(controller)
	f.waitUntil(func() error {
		err := getCallError(f, service.Get, &holdfastv1.GetRequest{Kind: "port", Id: id})
		if err != nil && strings.HasPrefix(err.Error(), "not_found") {
			f.t.Fatalf("%s denies the acknowledged port %s", controller.Name, id)
		}
		return err
	})
}

func (f *fixture) waitForWarning(controller *cluster.Controller, expected string) {
	f.t.Helper()
	f.waitForStatus(controller, func(status *holdfastv1.GetStatusResponse) bool {
		return !status.HasQuorum && strings.Contains(strings.Join(status.Warnings, "\n"), expected)
	})
}

// writePort adds a port that changes every switch, and waits for the switches.
func (f *fixture) writePort() (id string, writeCount uint64) {
	f.t.Helper()
	f.requireNoError(f.fleet.WaitForVersion(f.ctx, f.apply(putHypervisor(100), putPort(100))))
	return "port-100", f.countSwitchWrites()
}

// waitForReceipt returns once an agent has a receipt for the version of port. It follows the change, with a heartbeat.
func (f *fixture) waitForReceipt(stateDirectory, port string) {
	f.t.Helper()
	version := mustCall(f, f.client.Intent().Get, &holdfastv1.GetRequest{Kind: "port", Id: port}).Resource.Version
	f.waitUntil(func() error {
		paths, _ := filepath.Glob(filepath.Join(stateDirectory, "*", "receipt")) // The pattern is valid.
		for _, path := range paths {
			if content, _ := os.ReadFile(path); len(content) > 8 && loghistory.GetReceiptVersion(content[8:]) >= version {
				return nil
			}
		}
		return fmt.Errorf("no agent has a receipt for version %d", version)
	})
}

// requireUnchangedSwitches checks that the switches follow the cluster again, without a write or an adoption.
func (f *fixture) requireUnchangedSwitches(writeCount uint64) {
	f.t.Helper()
	f.requireNoError(f.fleet.WaitForVersion(f.ctx, f.apply(putNetwork("unused", "10.7.0.0/24"))))
	f.requireSwitchWrites(writeCount)
}

func (f *fixture) runResume() error {
	return f.runHoldfast("resume", "--disks-not-restored", "--config", f.ClientConfigFile)
}

func TestFormerSingleVoterCatchesUpAfterARestore(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 1})
	stateDirectory := t.TempDir()
	f.startFleet(3, "--state-directory", stateDirectory)
	first := f.Controllers[0]
	f.powerOff(first)
	restoreDisk := f.copyDirectory(first.DataDirectory)
	f.startControllers(first)
	f.requirePort(first, "port-0")
	var others []*cluster.Controller
	for range 4 {
		joiner, member := f.prepareController()
		mustCall(f, f.dial(first).AddMember, &holdfastv1.AddMemberRequest{Member: member})
		f.startControllers(joiner)
		mustCall(f, f.dial(first).PromoteMember, &holdfastv1.PromoteMemberRequest{Name: member.Name})
		others = append(others, joiner)
	}
	port, writeCount := f.writePort()
	f.powerOff(first)
	f.startControllers(first)
	f.requirePort(first, port)

	f.powerOff(first)
	restoreDisk()
	f.startControllers(first)
	f.requirePort(first, port)

	// With the other controllers down, only the agents show that the disk is old.
	f.requireUnchangedSwitches(writeCount)
	f.waitForReceipt(stateDirectory, port)
	f.powerOff(append(others, first)...)
	restoreDisk()
	f.startControllers(first)
	f.requireRefusals(first)
	f.waitForWarning(first, "was committed, but the best voter's log ends at")
	f.startControllers(others...)
	f.requirePort(first, port)
	f.requireUnchangedSwitches(writeCount)
}

// loseWriteFromOldDisks leaves a port only on controller 2 and, unless oldCount
// is 2, controller 1. Those stay down. The first oldCount get their old directories back.
func (f *fixture) loseWriteFromOldDisks(oldCount int, restoresRuntimeDirectory bool) (port string, writeCount uint64) {
	f.t.Helper()
	stateDirectory := f.t.TempDir()
	f.startFleet(fleetSize, "--state-directory", stateDirectory)
	var restores []func()
	for _, controller := range f.Controllers[:oldCount] {
		controller.Kill()
		restores = append(restores, f.copyDirectory(controller.DataDirectory))
		if restoresRuntimeDirectory {
			restores = append(restores, f.copyDirectory(controller.RuntimeDirectory))
		}
		f.startControllers(controller)
	}
	f.requireNoError(f.WaitUntilReady(f.ctx))
	f.Controllers[3].Kill()
	f.Controllers[4].Kill()
	port, writeCount = f.writePort()
	if oldCount == 2 {
		f.waitForReceipt(stateDirectory, port) // Only a receipt refutes the operator's assertion.
	}
	f.powerOff(f.Controllers[:3]...)
	for _, restore := range restores {
		restore()
	}
	f.startControllers(slices.Concat(f.Controllers[:oldCount], f.Controllers[3:])...)
	return port, writeCount
}

func TestTwoOldDisksRefuseUntilTheIntactCopyReturns(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{})
	port, writeCount := f.loseWriteFromOldDisks(2, false)
	f.requireRefusals(f.Controllers[0], f.Controllers[3])
	f.waitForWarning(f.Controllers[3], "no answer from controller-2")
	f.requireContains(fmt.Sprint(f.runHoldfast("resume", "--disks-not-restored", "--config", f.ClientConfigFile, "--timeout", "6s")), "exit status 4")
	f.requireSwitchWrites(writeCount)
	f.startControllers(f.Controllers[2])
	f.requirePort(f.Controllers[0], port)
	f.requireUnchangedSwitches(writeCount)
}

func TestRestoredRuntimeDirectoryProvesNothing(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{})
	port, writeCount := f.loseWriteFromOldDisks(1, true)
	f.requireRefusals(f.Controllers[0], f.Controllers[3])
	f.waitForWarning(f.Controllers[3], "controller-1, controller-2")
	f.startControllers(f.Controllers[1:3]...)
	f.requirePort(f.Controllers[0], port)
	f.requireUnchangedSwitches(writeCount)
}

func TestResumeAfterARebootWithoutSpareVoters(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			clustertest.RunInParallel(t)
			f := startFixture(t, cluster.Options{VoterCount: voterCount})
			f.startFleet(3)
			f.powerOff(f.Controllers[voterCount/2+1:]...)
			port, writeCount := f.writePort()
			rebooted := f.Controllers[0]
			f.powerOff(rebooted)
			f.startControllers(rebooted)
			f.waitForWarning(f.Controllers[1], "run `holdfast resume --disks-not-restored`")
			f.requireContains(fmt.Sprint(f.runHoldfast("resume", "--config", f.ClientConfigFile)), "exit status 2")
			f.requireNoError(f.runResume())
			f.requirePort(rebooted, port)
			f.requireUnchangedSwitches(writeCount)
		})
	}
}

func TestPowerCutThatLosesOneControllerWaitsForResume(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{})
	f.startFleet(fleetSize)
	port, writeCount := f.writePort()
	f.requireUnchangedSwitches(writeCount)
	f.powerOff(f.Controllers...)
	f.startControllers(f.Controllers[1:]...)
	f.waitForWarning(f.Controllers[1], "waiting for controller-0, which may hold later writes; if no running controller's disk was restored from a copy, run `holdfast resume")
	f.requireRefusals(f.Controllers[1:]...)
	f.requireNoError(f.runResume())
	f.requirePort(f.Controllers[1], port)
	f.requireUnchangedSwitches(writeCount)
}

// receiptOptions lets the agents' receipts stand in for an absent voter.
var receiptOptions = cluster.Options{ControllerArguments: []string{"--resume-on-receipts"}}

func TestPowerCutThatLosesOneControllerIsUnattended(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, receiptOptions)
	f.startFleet(fleetSize)
	port, writeCount := f.writePort()
	f.requireUnchangedSwitches(writeCount)
	f.powerOff(f.Controllers...)
	f.startControllers(f.Controllers[1:]...)
	f.requirePort(f.Controllers[1], port)
	f.requireUnchangedSwitches(writeCount)
}

// restartFleet replaces the fleet after a power cut, so that the switches are empty. It does not wait for them.
func (f *fixture) restartFleet(stateDirectory string) (waitForSwitches func()) {
	f.fleet.Kill()
	started := make(chan error, 1)
	go func() {
		var err error
		f.fleet, err = f.StartFleet(f.ctx, fleetSize, "--state-directory", stateDirectory)
		started <- err
	}()
	return func() { f.requireNoError(<-started) }
}

func TestPowerCutThatIncludesTheHypervisorsIsUnattended(t *testing.T) {
	clustertest.RunInParallel(t)
	f, stateDirectory := startFixture(t, receiptOptions), t.TempDir()
	f.startFleet(fleetSize, "--state-directory", stateDirectory)
	port, _ := f.writePort()
	f.waitForSavedVersions(stateDirectory, fleetSize, 1)
	f.fleet.Pause()
	f.powerOff(f.Controllers...)
	waitForSwitches := f.restartFleet(stateDirectory)
	f.startControllers(f.Controllers[1:]...)
	waitForSwitches()
	f.requirePort(f.Controllers[1], port)
}

// waitForSavedVersions returns once agentCount agents have saved a receipt and at least version.
func (f *fixture) waitForSavedVersions(stateDirectory string, agentCount int, version uint64) {
	f.waitUntil(func() error {
		paths, err := filepath.Glob(filepath.Join(stateDirectory, "*", "receipt"))
		paths = slices.DeleteFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path)
			return len(content) < 8 || binary.BigEndian.Uint64(content) < version
		})
		if len(paths) < agentCount {
			return fmt.Errorf("%d agents have saved version %d, expected %d", len(paths), version, agentCount)
		}
		return err
	})
}

func TestSavedReceiptOfOneAgentRefutesOldDisks(t *testing.T) {
	clustertest.RunInParallel(t)
	f, stateDirectory := startFixture(t, receiptOptions), t.TempDir()
	f.startFleet(fleetSize, "--state-directory", stateDirectory)
	f.waitForSavedVersions(stateDirectory, fleetSize, 1)
	// Without a reboot, the controllers keep the member IDs that the copies have.
	var restores []func()
	for _, controller := range f.Controllers[1:] {
		controller.Kill()
		restores = append(restores, f.copyDirectory(controller.DataDirectory))
	}
	// All agents but hv-0 get their old receipts back too.
	f.fleet.Pause()
	for index := 1; index < fleetSize; index++ {
		restores = append(restores, f.copyDirectory(filepath.Join(stateDirectory, fmt.Sprint("hv-", index))))
	}
	f.fleet.Resume()
	f.startControllers(f.Controllers[1:]...)
	f.requireNoError(f.WaitUntilReady(f.ctx))
	version := f.apply(putHypervisor(100), putPort(100))
	f.waitForSavedVersions(stateDirectory, fleetSize, version)
	f.waitForStatus(f.Controllers[0], func(status *holdfastv1.GetStatusResponse) bool {
		return findController(status, f.Controllers[0].Name).Status.GetAppliedIndex() >= version
	})

	f.fleet.Kill()
	f.powerOff(f.Controllers...)
	for _, restore := range restores {
		restore()
	}
	waitForSwitches := f.restartFleet(stateDirectory)
	f.startControllers(f.Controllers[1:]...)
	f.requireRefusals(f.Controllers[1], f.Controllers[4])
	f.waitForWarning(f.Controllers[1], "the best")
	f.startControllers(f.Controllers[0])
	waitForSwitches()
	f.requirePort(f.Controllers[1], "port-100")
}

func TestForceQuorumRefusesAWorseLog(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{})
	f.startFleet(3)
	worse, best := f.Controllers[0], f.Controllers[2]
	f.powerOff(f.Controllers[:2]...)
	port, _ := f.writePort()
	f.powerOff(f.Controllers[2:]...)
	forceQuorum := func(controller *cluster.Controller, flags ...string) error {
		return f.runHoldfast(append([]string{"controller", "force-quorum", "--cluster-id", "forced", "--accept-data-loss",
			"--data-directory", controller.DataDirectory}, flags...)...)
	}

	// The worse controller has never heard of the better log, and the command asks for it.
	f.startControllers(best)
	f.waitForWarning(best, "force-quorum")
	files := f.Topology.GetServerFiles(worse.Name)
	credentials := []string{"--ca-file", files.CAFile, "--certificate-file", files.CertificateFile, "--key-file", files.KeyFile}
	f.requireContains(fmt.Sprint(forceQuorum(worse, credentials...)), "exit status 7", "force the quorum on controller-2")

	// Once they have run together, its disk knows without the others.
	f.startControllers(worse)
	f.waitForWarning(worse, "(2 answered")
	f.requireRefusals(worse)
	f.powerOff(worse, best)
	f.requireContains(fmt.Sprint(forceQuorum(worse)), "exit status 7", "force the quorum on controller-2")
	f.requireContains(fmt.Sprint(forceQuorum(worse, "--lost", "controller-9")), `"controller-9" does not exist`)

	f.requireNoError(forceQuorum(best))
	f.startControllers(best)
	f.requirePort(best, port)
	f.requireNoError(forceQuorum(worse, "--lost", best.Name))
}

func TestForceQuorumIsAllOrNothing(t *testing.T) {
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 3})
	f.startFleet(1)
	survivor := f.Controllers[0]
	f.requirePort(survivor, "port-0")
	f.powerOff(survivor)
	f.apply(putNetwork("unused", "10.7.0.0/24"))
	// No user can create a directory below a file.
	arguments := []string{"controller", "force-quorum", "--cluster-id", "forced", "--accept-data-loss",
		"--data-directory", survivor.DataDirectory, "--runtime-directory", filepath.Join(f.ClientConfigFile, "runtime")}
	files := f.Topology.GetServerFiles(survivor.Name)
	err := f.runHoldfast(append(arguments, "--ca-file", files.CAFile, "--certificate-file", files.CertificateFile, "--key-file", files.KeyFile)...)
	f.requireContains(fmt.Sprint(err), "the cluster has a quorum")

	// A failure leaves the old incarnation, or the repetition would be refused for its cluster ID.
	f.powerOff(f.Controllers[1:]...)
	recordPath := filepath.Join(survivor.DataDirectory, "disk-record")
	f.requireNoError(os.Mkdir(recordPath, 0o700))
	f.requireContains(fmt.Sprint(f.runHoldfast(arguments...)), "is a directory")
	f.requireNoError(os.Remove(recordPath))
	f.requireNoError(f.runHoldfast(arguments...))
	f.startControllers(survivor)
	f.requirePort(survivor, "port-0")
}

// With one of three down, each restart needs the record of the other release to resume.
func TestRuntimeRecordSurvivesAnUpgradeAndADowngrade(t *testing.T) {
	currentBinary, releasedBinary := clustertest.GetBinary(t), release.GetBinary(t)
	clustertest.RunInParallel(t)
	f := startFixture(t, cluster.Options{VoterCount: 3, Binary: releasedBinary})
	f.apply(putNetwork("shared", "10.0.0.0/24"), putHypervisor(0), putPort(0))
	f.Controllers[2].Kill()
	restarted := f.Controllers[0]
	time.Sleep(200 * time.Millisecond) // A record that was last written as it was created may be a copy.
	for index, binary := range []string{currentBinary, releasedBinary, currentBinary} {
		f.apply(putNetwork(fmt.Sprint("network-", index), "10.7.0.0/24"))
		restarted.Kill()
		restarted.Command[0] = binary
		f.startControllers(restarted)
		f.requirePort(restarted, "port-0")
	}

	// A recovery counts the reports of the released controllers.
	f.powerOff(restarted)
	f.startControllers(restarted)
	f.waitForWarning(restarted, "holdfast resume")
	mustCall(f, f.dial(restarted).Resume, &holdfastv1.ResumeRequest{DisksNotRestored: true})
	f.requirePort(restarted, "port-0")
	f.powerOff(f.Controllers[:2]...)
	f.startControllers(f.Controllers...)
	f.requirePort(restarted, "port-0")
}
