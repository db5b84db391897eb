package audit

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/bench/underlay"
)

const (
	// longFault exceeds the 5 s bounds, so that a cluster that only waits for the fault's end fails them.
	longFault  = 6500 * time.Millisecond
	lossLength = 3 * time.Second
)

// sleepDuringFault draws a fault that is shorter than most timeouts, or a long one.
func (r *run) sleepDuringFault() {
	if r.random.IntN(3) == 0 {
		r.sleepBetween(10*time.Millisecond, time.Second)
	} else {
		time.Sleep(longFault)
	}
}

func (r *run) pause(controllers ...*cluster.Controller) (resume func()) {
	for _, controller := range controllers {
		controller.Pause()
	}
	return func() {
		for _, controller := range controllers {
			controller.Resume()
		}
	}
}

func (r *run) countMinority() int { return (len(r.cluster.Controllers) - 1) / 2 }

func killLeader(r *run) {
	leader := r.drawControllers(0)[0]
	r.kill(leader)
	r.sleepDuringFault()
	r.start(leader)
}

func pauseLeader(r *run) {
	defer r.pause(r.drawControllers(0)[0])()
	r.sleepDuringFault()
}

func killMinority(r *run) {
	targets := r.drawAnyControllers()[:r.countMinority()]
	r.kill(targets...)
	r.sleepDuringFault()
	r.start(targets...)
}

func pauseMinority(r *run) {
	defer r.pause(r.drawAnyControllers()[:r.countMinority()]...)()
	r.sleepDuringFault()
}

// pauseSuccessiveLeaders makes each leader return while its successor is paused.
func pauseSuccessiveLeaders(r *run) {
	resume := func() {}
	for range 5 {
		resumeNext := r.pause(r.drawControllers(0)[0])
		resume()
		resume = resumeNext
		r.sleepBetween(20*time.Millisecond, 600*time.Millisecond)
	}
	resume()
}

func restartEach(r *run) {
	for _, controller := range r.drawAnyControllers() {
		r.stop(controller)
		r.start(controller)
		r.waitUntilReady()
	}
}

func killMajority(r *run) {
	defer r.beginOutage()(startAllowance)
	controllers := r.drawAnyControllers()
	targets := controllers[:len(controllers)-r.countMinority()]
	r.kill(targets...)
	r.holdMajorityLoss(lossLength, controllers[len(targets):])
	r.start(targets...)
}

// pauseMajority returns only as many controllers as a majority needs, at first.
func pauseMajority(r *run) {
	controllers := r.drawAnyControllers()
	targets := controllers[:len(controllers)-r.countMinority()]
	endOutage := r.beginOutage()
	defer r.pause(targets...)()
	r.holdMajorityLoss(lossLength, controllers[len(targets):])
	targets[r.random.IntN(len(targets))].Resume()
	endOutage(0)
	time.Sleep(longFault)
}

func killAll(r *run) {
	defer r.beginOutage()(startAllowance)
	r.kill(r.cluster.Controllers...)
	r.start(r.cluster.Controllers...)
}

func isolateLeader(r *run) {
	defer r.cluster.Isolate(r.drawControllers(0)[0])()
	r.sleepDuringFault()
}

func blockInbound(r *run) {
	defer r.cluster.BlockInbound(r.drawAnyControllers()[0])()
	r.sleepDuringFault()
}

func blockOutbound(r *run) {
	defer r.cluster.BlockOutbound(r.drawAnyControllers()[0])()
	r.sleepDuringFault()
}

// cutLinks blocks both directions between the groups.
func (r *run) cutLinks(left, right []*cluster.Controller) (undo func()) {
	var undos []func()
	for _, a := range left {
		for _, b := range right {
			undos = append(undos, r.cluster.GetLink(a, b).Block(), r.cluster.GetLink(b, a).Block())
		}
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

func partitionLeaderWithOne(r *run) {
	c := r.drawControllers(0)
	defer r.cutLinks(c[:2], c[2:])()
	time.Sleep(longFault)
}

// cutLeaderFromMost leaves the leader one follower, which still reaches all members.
func cutLeaderFromMost(r *run) {
	c := r.drawControllers(0)
	defer r.cutLinks(c[:1], c[2:])()
	time.Sleep(longFault)
}

// cutLeaderFromTwo leaves the leader a majority, and two controllers that hear no leader.
func cutLeaderFromTwo(r *run) {
	c := r.drawControllers(0)
	defer r.cutLinks(c[:1], c[3:])()
	time.Sleep(longFault)
}

func partitionWithoutMajority(r *run) {
	c := r.drawAnyControllers()
	defer r.beginOutage()(0)
	defer r.cutLinks(c[:2], c[2:])()
	defer r.cutLinks(c[2:4], c[4:])()
	r.holdMajorityLoss(lossLength, c)
}

// killLeaderOfLaggingFollower lets agents turn to a replica that lags by 3 s.
func killLeaderOfLaggingFollower(r *run) {
	c := r.drawControllers(0)
	defer r.cluster.DelayInbound(c[1], 3*time.Second)()
	r.sleepBetween(0, time.Second)
	r.kill(c[0])
	time.Sleep(longFault)
	r.start(c[0])
}

func pauseAgentsDuringFailover(r *run) {
	defer r.beginInterval(&r.record.agentOutages)(0)
	for _, group := range r.agentGroups {
		group.process.Pause()
		defer group.process.Resume()
	}
	target := r.drawAnyControllers()[0]
	r.kill(target)
	r.sleepBetween(100*time.Millisecond, 3*time.Second)
	r.start(target)
}

func restartAgents(r *run) {
	defer r.beginInterval(&r.record.agentOutages)(startAllowance)
	for _, group := range r.agentGroups[1:] {
		r.restartAgent(group)
	}
	r.waitForAgents()
}

func restartAgentsWithoutControllers(r *run) {
	defer r.beginOutage()(startAllowance)
	r.kill(r.cluster.Controllers...)
	for _, group := range r.agentGroups[1:] {
		r.restartAgent(group)
	}
	r.holdMajorityLoss(2*time.Second, nil)
	r.start(r.cluster.Controllers...)
}

// waitForAgents waits until every switch shows a master after this call.
func (r *run) waitForAgents() {
	start := r.getTime()
	r.waitUntil(func(context.Context) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, samples := range r.record.samples {
			if last := samples[len(samples)-1]; last.requested < start || last.Master == "" {
				return errors.New(last.Hypervisor + " has no master")
			}
		}
		return nil
	})
}

// degrade returns a fault that applies inject to one controller for longer than the 5 s bounds.
func degrade(inject func(r *run, target *cluster.Controller) (undo func() error, err error)) func(*run) {
	return func(r *run) {
		undo, err := inject(r, r.drawAnyControllers()[0])
		r.expectSuccess(err)
		if err == nil {
			time.Sleep(longFault)
			r.expectSuccess(undo())
		}
	}
}

func slowDisk(_ *run, target *cluster.Controller) (func() error, error) {
	return target.DelaySyncs(100 * time.Millisecond), nil
}

func stallDisk(_ *run, target *cluster.Controller) (func() error, error) {
	return target.DelaySyncs(longFault), nil
}

func starve(r *run, target *cluster.Controller) (func() error, error) {
	ctx, cancel := context.WithCancel(r.ctx)
	result := make(chan error, 1)
	go func() { result <- target.GetProcess().Throttle(ctx, 0.02) }()
	return func() error { cancel(); return <-result }, nil
}

func delayPackets(_ *run, target *cluster.Controller) (func() error, error) {
	return target.Host.DelaySent(80 * time.Millisecond)
}

func dropSomePackets(r *run, target *cluster.Controller) (func() error, error) {
	return target.Host.DropSent(float64(10 + r.random.IntN(40)))
}

func dropLargePackets(_ *run, target *cluster.Controller) (func() error, error) {
	return target.Host.DropLarge(1400)
}

func dropAllPackets(_ *run, target *cluster.Controller) (func() error, error) {
	return target.Host.DropAll()
}

func dropHalfOfAgents(_ *run, target *cluster.Controller) (func() error, error) {
	return target.Host.DropHalfOfAgents()
}

func flapLink(r *run) {
	target := r.drawAnyControllers()[0]
	for range 8 {
		undo, err := target.Host.DropAll()
		if err == nil {
			r.sleepBetween(50*time.Millisecond, 600*time.Millisecond)
			err = undo()
		}
		r.expectSuccess(err)
		r.sleepBetween(50*time.Millisecond, 900*time.Millisecond)
	}
}

// runNFT changes only the private namespace of a schedule with an underlay.
func (r *run) runNFT(script string) string {
	require.True(r.t, underlay.IsIsolated(), "the schedule has no underlay")
	command := exec.CommandContext(r.ctx, "nft", "-f", "-")
	command.Stdin = strings.NewReader(script)
	output, err := command.CombinedOutput()
	if err != nil {
		r.expectSuccess(fmt.Errorf("nft %s: %w: %s", script, err, output))
	}
	return string(output)
}

// dropDatagrams drops all or much of the UDP between agents and controllers, in one direction or both.
func dropDatagrams(r *run) {
	rule := []string{"drop", "numgen random mod 2 == 0 drop"}[r.random.IntN(2)]
	for _, hook := range [][]string{{"input"}, {"output"}, {"input", "output"}}[r.random.IntN(3)] {
		r.runNFT("table ip audit { chain " + hook + "_udp { type filter hook " + hook + " priority 0; meta l4proto udp " + rule + "; }; }")
	}
	defer r.runNFT("delete table ip audit")
	time.Sleep(longFault / 2)
	killLeader(r)
	time.Sleep(longFault / 2)
}

// overlapFaults begins or ends a fault of any controller every few hundred milliseconds. No timing is promised meanwhile.
func overlapFaults(r *run) {
	defer r.beginOutage()(recoveryAllowance)
	undos := make([]func(), len(r.cluster.Controllers))
	for range 60 {
		r.sleepBetween(0, 500*time.Millisecond)
		target := r.drawAnyOf(r.cluster.Controllers)
		if undo := undos[target.Index]; undo != nil {
			undo()
			undos[target.Index] = nil
			continue
		}
		// Most of the time a majority remains, so that the load makes progress.
		if faultCount := len(slices.DeleteFunc(slices.Clone(undos), func(undo func()) bool { return undo == nil })); faultCount >= 2 && r.random.IntN(4) > 0 {
			continue
		}
		undos[target.Index] = func() { r.start(target) }
		switch r.random.IntN(7) {
		case 0:
			r.kill(target)
		case 1:
			r.powerOff(target)
		case 2:
			undos[target.Index] = r.pause(target)
		case 3:
			undos[target.Index] = r.cluster.Isolate(target)
		case 4:
			undos[target.Index] = r.cluster.BlockInbound(target)
		case 5:
			undos[target.Index] = r.cluster.BlockOutbound(target)
		case 6:
			undos[target.Index] = r.cluster.DelayInbound(target, time.Duration(r.random.IntN(1000))*time.Millisecond)
		}
	}
	for _, undo := range undos {
		if undo != nil {
			undo()
		}
	}
}

func (r *run) drawAnyOf(controllers []*cluster.Controller) *cluster.Controller {
	return controllers[r.random.IntN(len(controllers))]
}

// failDuringLargeTransactions interrupts the leader or the receiver while two conflicting transactions are in progress.
func failDuringLargeTransactions(r *run) {
	for range 12 {
		c := r.drawControllers(0)
		for _, target := range []int{viaClient, c[r.random.IntN(2)].Index} {
			w := r.drawWriteOrDeletion(bulkNetwork, networks[bulkNetwork].portCount)
			r.calls.Go(func() { r.submitWrite(target, w) })
		}
		r.sleepBetween(10*time.Millisecond, 120*time.Millisecond)
		if target := r.drawAnyOf(c[:2]); r.random.IntN(2) == 0 {
			r.kill(target)
			r.start(target)
		} else {
			resume := r.pause(target)
			r.sleepBetween(0, 700*time.Millisecond)
			resume()
		}
		r.waitUntilReady()
	}
}

// failNonVoters kills, pauses and isolates non-voters, through which others may receive the log.
func failNonVoters(r *run) {
	c := slices.DeleteFunc(r.drawAnyControllers(), func(controller *cluster.Controller) bool { return controller.Voter })
	r.kill(c[:2]...)
	defer r.start(c[:2]...)
	defer r.pause(c[2:4]...)()
	defer r.cluster.Isolate(c[4])()
	time.Sleep(longFault)
}

// killTwoVoters leaves most members running, but no majority of three voters.
func killTwoVoters(r *run) {
	defer r.beginOutage()(startAllowance)
	c := r.cluster.Controllers
	r.kill(c[:2]...)
	r.holdMajorityLoss(lossLength, c[2:])
	r.start(c[:2]...)
}

// stopBesideBlackHole needs three voters. Small packets keep the impaired one ready, but only it may be stopped.
func stopBesideBlackHole(r *run) {
	c := r.drawControllers(1 + r.random.IntN(2))
	undo, err := dropLargePackets(r, c[0])
	r.expectSuccess(err)
	if err != nil {
		return
	}
	time.Sleep(time.Second)
	for _, healthy := range c[1:] {
		r.runCommand(7, "status", "--safe-to-stop", healthy.Name, "--endpoints", healthy.APIAddress)
		r.runCommand(2, "member", "remove", healthy.Name, "--endpoints", healthy.APIAddress)
	}
	r.runCommand(0, "status", "--safe-to-stop", c[0].Name, "--endpoints", c[1].APIAddress)
	r.stop(c[0])
	r.waitForWrite()
	r.expectSuccess(undo())
	r.start(c[0])
}
