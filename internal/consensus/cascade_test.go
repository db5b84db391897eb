package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

func TestNonVotersReplicateFromFollowers(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	cluster := startTestCluster(t, 3, func(config *Config) { config.CheckpointLogBytes = 2 << 10 })
	var nonVoters []*testMember
	for range 4 {
		member := cluster.newMember()
		leader, _ := cluster.waitForLeader()
		require.NoError(t, leader.AddMember(t.Context(), member.describe(false)))
		member.start()
		nonVoters = append(nonVoters, member)
	}
	waitForUpstream := func(member *testMember) (upstream *testMember) {
		waitUntil(t, "a running follower replicates to "+member.config.Name, func() bool {
			status, running := member.GetStatus(), cluster.getRunningMembers()
			index := slices.IndexFunc(running, func(other *testMember) bool { return other.config.Name == status.Upstream })
			if index >= 0 {
				upstream = running[index]
			}
			return index >= 0 && status.Upstream != status.Leader && member.GetReplicaLag().CurrentFor > 0
		})
		return upstream
	}
	for _, member := range nonVoters {
		waitForUpstream(member)
	}

	// The absent member needs a checkpoint when it returns.
	absent, present := nonVoters[0], nonVoters[1]
	absentIndex := absent.GetStatus().LastIndex
	absent.stop()
	waitUntil(t, "every voter has compacted its log", func() bool {
		cluster.propose(present, 20)
		return !slices.ContainsFunc(cluster.members[:3], func(voter *testMember) bool { return voter.GetStatus().FirstIndex < absentIndex+20 })
	})
	absent.start()
	cluster.checkConvergence()

	waitForUpstream(present).stop()
	cluster.propose(present, 20)
	waitForUpstream(present)
	cluster.checkConvergence()
}
