package controller_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func (f *fixture) waitUntilSafeToStop(candidate *cluster.Controller) {
	f.t.Helper()
	f.waitForStatus(candidate, func(status *holdfastv1.GetStatusResponse) bool {
		return findController(status, candidate.Name).SafeToStop
	})
}

// requireUnsafeToStop asks every controller through the command line, for one second.
func (f *fixture) requireUnsafeToStop(candidate *cluster.Controller) {
	f.t.Helper()
	for index, startedAt := 0, time.Now(); index < len(f.Controllers) || time.Since(startedAt) < time.Second; index++ {
		endpoint := f.Controllers[index%len(f.Controllers)].APIAddress
		var exitError interface{ ExitCode() int }
		require.ErrorAs(f.t, f.runHoldfast("status", "--safe-to-stop", candidate.Name, "--config", f.ClientConfigFile, "--endpoints", endpoint), &exitError)
		require.Contains(f.t, []int{4, 7}, exitError.ExitCode(), "no quorum, or unsafe")
	}
}

func (f *fixture) waitForUnsafeReason(candidate *cluster.Controller, pattern string) {
	f.t.Helper()
	f.waitForStatus(candidate, func(status *holdfastv1.GetStatusResponse) bool {
		return regexp.MustCompile(pattern).MatchString(findController(status, candidate.Name).UnsafeReason)
	})
}

func TestStopAndRemovalNeedTheLinksBetweenTheRemainingVoters(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	f := startFixture(t, cluster.Options{VoterCount: 3, ProxyPeers: true})
	leader, followers := f.findRoles()
	for _, direction := range [][2]*cluster.Controller{{followers[0], followers[1]}, {followers[1], followers[0]}} {
		f.waitUntilSafeToStop(leader)
		unblock := f.GetLink(direction[0], direction[1]).Block()
		time.Sleep(500 * time.Millisecond)
		f.requireUnsafeToStop(leader)
		f.waitForUnsafeReason(leader, followers[0].Name+" and "+followers[1].Name+" cannot replicate")
		f.waitUntilSafeToStop(followers[0])
		unblock()
	}

	unblock := f.GetLink(followers[0], followers[1]).Block()
	f.waitForUnsafeReason(leader, "cannot replicate")
	removal := &holdfastv1.RemoveMemberRequest{Name: leader.Name}
	f.requireOutcome(getCallError(f, f.dial(leader).RemoveMember, removal), "failed_precondition", "would end the quorum")
	unblock()
	f.waitUntilSafeToStop(leader)
	f.requireNoError(leader.Stop(f.ctx))
	f.apply(putNetwork("after", "10.0.0.0/24"))
}

// A controller applies what a majority has synced, so one with a stalled disk stays ready.
func TestVoterWithAStalledDiskDoesNotCountForAStop(t *testing.T) {
	f := startFixture(t, cluster.Options{VoterCount: 3, InterceptSyncs: true})
	leader, followers := f.findRoles()
	f.waitUntilSafeToStop(followers[0])
	defer f.startLoad()()
	followers[1].DelaySyncs(5 * time.Second)
	time.Sleep(2 * time.Second)
	f.requireUnsafeToStop(followers[0])
	f.requireUnsafeToStop(leader)
	f.waitUntilSafeToStop(followers[1])
}
