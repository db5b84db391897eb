package controller_test

import (
	"fmt"
	"testing"
	"time"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestForceQuorumAcceptsALostMemberThatItsLogLacks(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3})
	survivor, joiner := f.addVoterBehindAStoppedOne()
	f.Controllers[1].Kill()
	f.Controllers[2].Kill()
	f.startControllers(survivor)
	time.Sleep(5 * time.Second) // The survivor records the end of the joiner's log.
	survivor.Kill()
	joiner.Kill()
	arguments := []string{"controller", "force-quorum", "--cluster-id", "forced", "--accept-data-loss", "--data-directory", survivor.DataDirectory}
	f.requireContains(fmt.Sprint(f.runHoldfast(arguments...)), "exit status 7", "force the quorum on "+joiner.Name)
	f.requireNoError(f.runHoldfast(append(arguments, "--lost", joiner.Name)...))
}

func (f *fixture) addVoterBehindAStoppedOne() (stopped, joiner *cluster.Controller) {
	stopped = f.Controllers[0]
	stopped.Kill()
	joiner, member := f.prepareController()
	f.startController(joiner)
	mustCall(f, f.client.Cluster().AddMember, &holdfastv1.AddMemberRequest{Member: member})
	f.requireNoError(f.WaitUntilReady(f.ctx, f.Controllers[1], f.Controllers[2], joiner))
	return stopped, joiner
}
