package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// recoveryAllowance is that of "Outages" in docs/guarantees.md for a disk that is not proven.
const recoveryAllowance = 2 * startAllowance

func wipeDisk(r *run) {
	target := r.drawAnyControllers()[0]
	r.expectSuccess(target.WipeDisk())
	r.start(target)
}

func corruptDisk(r *run) {
	target := r.drawAnyControllers()[0]
	r.expectSuccess(target.CorruptDisk())
	r.start(target)
}

func restoreMinority(r *run) {
	targets := r.drawAnyControllers()[:1+r.random.IntN(r.countMinority())]
	r.saveDisks(targets...)
	r.restoreDisks(r.random.IntN(2) == 0, targets...)
	r.start(targets...)
}

func cutPower(r *run) {
	defer r.beginOutage()(recoveryAllowance)
	r.powerOff(r.drawAnyControllers()...)
	r.start(r.cluster.Controllers...)
}

// cutPowerAndLoseOne must recover unattended on four of five voters, one of them with an old disk or not.
func cutPowerAndLoseOne(r *run) {
	c := r.drawAnyControllers()
	endOutage := r.beginOutage()
	r.powerOff(c...)
	r.start(c[1:]...)
	endOutage(recoveryAllowance)
	r.waitUntilReady(c[1:]...)
	time.Sleep(time.Second)
	r.start(c[0])
}

// cutPowerAndResume must answer nothing on four of five voters until an operator resumes.
func cutPowerAndResume(r *run) {
	c := r.drawAnyControllers()
	endOutage := r.beginOutage()
	r.powerOff(c...)
	r.start(c[1:]...)
	for _, controller := range c[1:] {
		r.waitForAPI(controller)
	}
	r.holdMajorityLoss(recoveryAllowance, c[1:])
	r.runCommand(0, "resume", "--disks-not-restored")
	endOutage(0)
	r.waitUntilReady(c[1:]...)
	r.start(c[0])
}

// powerOffWithHypervisors leaves the agents only the receipts that they have saved.
func (r *run) powerOffWithHypervisors() {
	r.powerOff(r.cluster.Controllers...)
	for _, group := range r.agentGroups {
		r.restartAgent(group)
	}
}

// cutPowerWithHypervisors must recover unattended on four of five voters.
func cutPowerWithHypervisors(r *run) {
	c := r.drawAnyControllers()
	r.waitForAgents()
	endOutage := r.beginOutage()
	r.powerOffWithHypervisors()
	r.start(c[1:]...)
	endOutage(recoveryAllowance)
	r.waitUntilReady(c[1:]...)
	r.waitForAgents()
	r.start(c[0])
}

// cutPowerWithOldDisks restarts four of five voters that all lack some writes. Only saved receipts show that.
func cutPowerWithOldDisks(r *run) {
	c := r.drawControllers(r.random.IntN(3))
	old, intact := c[:2], c[2]
	r.waitForAgents()
	r.saveDisks(old...)
	r.stop(c[3:]...)
	r.waitForWrite()
	time.Sleep(time.Second)
	defer r.beginOutage()(recoveryAllowance)
	r.powerOffWithHypervisors()
	r.restoreDisks(true, old...)
	r.start(slices.Concat(old, c[3:])...)
	r.holdMajorityLoss(recoveryAllowance, nil)
	r.start(intact)
}

// restoreAllButOne leaves a single intact copy, which must win.
func restoreAllButOne(r *run) {
	c := r.drawAnyControllers()
	r.saveDisks(c...)
	defer r.beginOutage()(recoveryAllowance)
	intact := r.killWithKnownBestLog(c)
	old := slices.DeleteFunc(slices.Clone(c), func(controller *cluster.Controller) bool { return controller == intact })
	r.restoreDisks(true, old...)
	if r.random.IntN(2) == 0 {
		r.powerOff(intact)
	}
	r.start(c...)
}

// killWithKnownBestLog kills c, and returns a controller that holds every acknowledged write. Those after it in c lack some.
func (r *run) killWithKnownBestLog(c []*cluster.Controller) *cluster.Controller {
	majority := len(c) - r.countMinority()
	r.kill(c[majority:]...)
	r.waitForWrite()
	r.kill(c[:majority]...)
	return c[majority-1]
}

// waitForWrite returns once the running majority has acknowledged a write, and so holds all earlier ones.
func (r *run) waitForWrite() {
	r.waitUntil(func(context.Context) error {
		if r.submitWrite(viaClient, r.drawWrite(0, 1)) != acknowledged {
			return errors.New("no write was acknowledged")
		}
		return nil
	})
}

// hideIntactCopy returns a fault in which only c[0], c[1] and c[2] get some writes. The first
// oldCount of them return with old disks, and the others stay down, so nothing may be answered.
func hideIntactCopy(oldCount int, reboot, copiesRuntimeDirectory bool) func(*run) {
	return func(r *run) {
		c := r.drawControllers(r.random.IntN(3))
		old, intact := c[:oldCount], c[oldCount:3]
		r.saveDisks(old...)
		savedRuntime := filepath.Join(r.t.TempDir(), "runtime")
		if copiesRuntimeDirectory {
			defer r.pause(old[0])()
			time.Sleep(50 * time.Millisecond)
			r.expectSuccess(errors.Join(old[0].SaveDisk(), os.CopyFS(savedRuntime, os.DirFS(old[0].RuntimeDirectory))))
			old[0].Resume()
		}
		r.stop(c[3:]...)
		r.waitForWrite()
		time.Sleep(time.Second)
		defer r.beginOutage()(recoveryAllowance)
		r.kill(c[:3]...)
		r.restoreDisks(reboot, old...)
		if copiesRuntimeDirectory {
			r.expectSuccess(errors.Join(os.RemoveAll(old[0].RuntimeDirectory), os.CopyFS(old[0].RuntimeDirectory, os.DirFS(savedRuntime))))
		}
		r.start(slices.Concat(old, c[3:])...)
		time.Sleep(time.Second)
		r.holdMajorityLoss(lossLength, nil)
		if r.random.IntN(2) == 0 {
			// The assertion is false, and the agents' receipts refute it.
			r.runCommand(4, "resume", "--disks-not-restored", "--timeout", "5s")
		}
		r.start(intact...)
	}
}

// resumeAfterReboot reboots a controller that the majority needs.
func resumeAfterReboot(r *run) {
	c := r.drawAnyControllers()
	dead, rebooted := c[:r.countMinority()], c[r.countMinority()]
	r.kill(dead...)
	r.waitForWrite()
	endOutage := r.beginOutage()
	r.powerOff(rebooted)
	r.start(rebooted)
	r.waitForAPI(rebooted)
	r.sleepBetween(0, 2*time.Second)
	r.runCommand(0, "resume", "--disks-not-restored")
	endOutage(0)
	r.waitForWrite()
	r.start(dead...)
}

func (r *run) waitForAPI(controller *cluster.Controller) {
	r.waitUntil(func(ctx context.Context) error {
		_, err := r.cluster.GetLocalStatus(ctx, controller)
		return err
	})
}

// forceQuorum loses three disks. Of the two survivors only one has every write, and the command must require that one.
func forceQuorum(r *run) {
	c := r.drawAnyControllers()
	defer r.beginOutage()(startAllowance)
	defer r.beginInterval(&r.record.agentOutages)(startAllowance)
	best, stale := r.killWithKnownBestLog(c), c[3]
	lost := []*cluster.Controller{c[0], c[1], c[4]}
	r.applyToEach(lost, (*cluster.Controller).WipeDisk)
	r.powerOff(best)
	r.start(best, stale)
	r.waitForAPI(best)
	r.waitForAPI(stale)
	r.holdMajorityLoss(time.Second, nil)
	r.runForceQuorum(stale, 7)
	r.runForceQuorum(best, 0)
	r.expectSuccess(stale.WipeDisk())
	r.start(append(lost, stale)...)
	r.adoptSwitches()
}

// restoreAllButOneWithoutReboot leaves runtime records that show the restored disks to be old. Those
// then count as lost, so nothing may be answered until a forced quorum, although every member runs.
func restoreAllButOneWithoutReboot(r *run) {
	c := r.drawAnyControllers()
	r.saveDisks(c...)
	defer r.beginOutage()(startAllowance)
	defer r.beginInterval(&r.record.agentOutages)(startAllowance)
	intact := r.killWithKnownBestLog(c)
	old := slices.DeleteFunc(slices.Clone(c), func(controller *cluster.Controller) bool { return controller == intact })
	r.restoreDisks(false, old...)
	if r.random.IntN(2) == 0 {
		r.powerOff(intact)
	}
	r.start(c...)
	for _, controller := range c {
		r.waitForAPI(controller)
	}
	// With a reboot, the same disks would have recovered within recoveryAllowance.
	r.holdMajorityLoss(recoveryAllowance, c)
	if exitCode, output := r.tryCommand("status"); exitCode != 4 {
		r.expectSuccess(fmt.Errorf("expected no quorum before it is forced: %s", output))
		return
	}
	r.runForceQuorum(old[0], 7)
	r.runForceQuorum(intact, 0)
	r.applyToEach(old, (*cluster.Controller).WipeDisk)
	r.start(old...)
	r.adoptSwitches()
}

func (r *run) runForceQuorum(controller *cluster.Controller, expectedExitCode int) {
	files := r.cluster.Topology.GetServerFiles(controller.Name)
	r.stop(controller)
	r.runCommand(expectedExitCode, "controller", "force-quorum", "--accept-data-loss", "--cluster-id", fmt.Sprint("forced-", r.random.Uint32()),
		"--data-directory", controller.DataDirectory, "--ca-file", files.CAFile, "--certificate-file", files.CertificateFile, "--key-file", files.KeyFile)
	r.start(controller)
	r.waitForAPI(controller)
}

// adoptSwitches completes the start of a new incarnation.
func (r *run) adoptSwitches() {
	r.waitUntilReady()
	r.waitUntil(func(context.Context) error {
		_, output := r.tryCommand("adopt", "--yes")
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, samples := range r.record.samples {
			if last := samples[len(samples)-1]; last.HoldReason != "" || last.Master == "" {
				return fmt.Errorf("%+v after %s", last, output)
			}
		}
		return nil
	})
}

// forkHistory restores every disk while the agents are stopped, and lets that fork pass the switches'
// versions. Its writes are not recorded, so a switch that follows it differs from the model.
// Then the intact disks return, and the switches must follow again without an operator.
func forkHistory(r *run) {
	c := r.cluster.Controllers
	r.saveDisks(c...)
	defer r.beginOutage()(recoveryAllowance)
	defer r.beginInterval(&r.record.agentOutages)(recoveryAllowance)
	lastVersion := r.commitVersion()
	r.gate.Lock()
	defer r.beginInterval(&r.record.forks)(0)
	defer r.gate.Unlock()
	for _, group := range r.agentGroups {
		group.process.Pause()
	}
	r.powerOff(c...)
	r.applyToEach(c, func(controller *cluster.Controller) error {
		return errors.Join(os.Rename(controller.DataDirectory, controller.DataDirectory+".intact"), controller.RestoreDisk(), controller.HideCopy(), controller.Start())
	})
	r.waitUntilReady()
	var writers sync.WaitGroup
	for range 64 {
		writers.Go(func() {
			r.waitUntil(func(ctx context.Context) error {
				version, err := r.client.Apply(ctx, r.buildRequest(r.drawWrite(0, 1)))
				if err == nil && version < lastVersion+200 {
					return fmt.Errorf("the fork has version %d, expected %d", version, lastVersion+200)
				}
				return err
			})
		})
	}
	writers.Wait()
	for _, group := range r.agentGroups {
		group.process.Resume()
	}
	time.Sleep(lossLength)
	r.restartAgent(r.agentGroups[2])
	time.Sleep(lossLength)
	if _, output := r.tryCommand("status"); !strings.Contains(output, "hv-0") {
		r.expectSuccess(fmt.Errorf("the fork's status names no held switch: %s", output))
	}
	r.powerOff(c...)
	r.applyToEach(c, func(controller *cluster.Controller) error {
		return errors.Join(os.RemoveAll(controller.DataDirectory), os.Rename(controller.DataDirectory+".intact", controller.DataDirectory), controller.Start())
	})
}

func (r *run) removeMember(controller *cluster.Controller) {
	r.runCommand(0, "member", "remove", controller.Name)
	r.sleepBetween(0, 500*time.Millisecond)
	r.expectSuccess(controller.WipeDisk())
}

func (r *run) addMember(controller *cluster.Controller) {
	r.runCommand(0, "member", "add", controller.Name,
		"--api-address", controller.APIAddress, "--peer-address", controller.PeerAddress, "--agent-address", controller.AgentAddress)
	r.start(controller)
	r.runCommand(0, "member", "promote", controller.Name)
}

// restoreRemovedMember starts a controller on the disk of its earlier membership.
func restoreRemovedMember(r *run) {
	target := r.drawAnyControllers()[0]
	r.saveDisks(target)
	r.removeMember(target)
	r.addMember(target)
	r.waitUntilReady()
	r.restoreDisks(r.random.IntN(2) == 0, target)
	r.start(target)
}

// restoreFormerSoleVoter shrinks the cluster to one voter, grows it again, and restores that voter's disk.
func restoreFormerSoleVoter(r *run) {
	c := r.drawAnyControllers()
	for _, controller := range c[1:] {
		r.removeMember(controller)
	}
	r.saveDisks(c[0])
	for _, controller := range c[1:] {
		r.addMember(controller)
	}
	r.waitUntilReady()
	// The members that the old disk does not list are late, but within no timeout.
	defer r.beginOutage()(recoveryAllowance)
	resume := r.pause(c[1:]...)
	r.restoreDisks(true, c[0])
	r.start(c[0])
	r.holdMajorityLoss(lossLength, nil)
	resume()
}

// upgradeWithFaults upgrades the previous release step by step, with a leader failure in every mixed state.
func upgradeWithFaults(r *run) {
	if r.record.raiseBy > 0 {
		killLeader(r)
		return
	}
	failLeader := func() {
		leader := r.drawControllers(0)[0]
		resume := r.pause(leader)
		r.sleepBetween(0, 1500*time.Millisecond)
		if r.random.IntN(2) == 0 {
			r.kill(leader)
			r.start(leader)
		}
		resume()
		r.waitUntilReady()
	}
	for index, controller := range r.drawAnyControllers() {
		r.expectSuccess(r.cluster.ReplaceBinary(r.ctx, controller, r.binary))
		failLeader()
		if index%2 == 1 {
			[]func(*run){wipeDisk, restoreMinority, killAll}[r.random.IntN(3)](r)
			r.waitUntilReady()
		}
	}
	for _, group := range r.agentGroups {
		if exitCode, output := r.tryCommand("feature-version", "raise", fmt.Sprint(intent.SupportedFeatureVersion)); exitCode == 0 {
			r.expectSuccess(fmt.Errorf("%s runs the previous release: %s", group.name, output))
		}
		endOutage := r.beginInterval(&r.record.agentOutages)
		group.command[0] = r.binary
		r.restartAgent(group)
		endOutage(startAllowance)
		failLeader()
		r.waitForAgents()
	}
	r.record.idleWrites = r.takeIdleWrites()
	r.record.raiseAfter = r.commitVersion()
	r.runCommand(0, "feature-version", "raise", fmt.Sprint(intent.SupportedFeatureVersion))
	r.record.raiseBy = r.commitVersion()
	r.hasWatches.Store(true)
	failLeader()
	r.waitUntil(func(context.Context) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if idle := r.record.samples[hypervisorCount-1]; idle[len(idle)-1].Version <= r.record.raiseAfter {
			return errors.New("the raise has not reached the idle switch")
		}
		return nil
	})
	time.Sleep(time.Second)
	r.takeIdleWrites()
}

// commitVersion returns the version of a new write.
func (r *run) commitVersion() uint64 {
	w := r.drawWrite(0, 1)
	if r.submitWrite(viaClient, w) != acknowledged {
		r.expectSuccess(fmt.Errorf("write in a healthy cluster: %+v", w.getResult()))
	}
	return w.getResult().version
}
