package consensus

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/virtualtime"
)

// waitForVoters waits until each of expected sees exactly expected as the voters.
func (c *testCluster) waitForVoters(expected ...*testMember) {
	c.t.Helper()
	for _, observer := range expected {
		waitUntil(c.t, observer.config.Name+" sees the expected voters", func() bool {
			voters := slices.DeleteFunc(observer.GetStatus().Members, func(member Member) bool { return !member.Voter })
			return slices.EqualFunc(voters, expected, func(voter Member, member *testMember) bool { return voter.Name == member.config.Name })
		})
	}
}

func TestNonVotingMembersJoinServeAndLeave(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 3, useFrequentCheckpoints)
	voters := slices.Clone(c.members)
	c.propose(voters[0], 60)
	early := c.newMember()
	early.start()
	waitUntil(t, "the unregistered member says why it waits", func() bool { return strings.Contains(early.GetStatus().Detail, "is not a member") })

	changed := voters[1].MembersChanged()
	require.NoError(t, voters[1].AddMember(t.Context(), early.describe(false)))
	<-changed
	for range 3 {
		member := c.newMember()
		require.NoError(t, voters[0].AddMember(t.Context(), member.describe(false)))
		member.start()
	}
	c.propose(early, 5)
	c.checkConvergence()
	c.waitForVoters(voters...)

	early.stop()
	early.removeRuntimeDirectory()
	early.start()
	c.checkConvergence()

	require.NoError(t, voters[2].RemoveMember(t.Context(), early.config.Name))
	waitUntil(t, "the removed member says so", func() bool { return strings.Contains(early.GetStatus().Detail, "is not a member") })
	requireRefusals(t, early)
}

func TestVotersAreAddedPromotedReplacedAndRemoved(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := startTestCluster(t, 1, nil)
	first, added, promoted, replacement := c.members[0], c.newMember(), c.newMember(), c.newMember()
	c.propose(first, 5)
	require.NoError(t, first.AddMember(t.Context(), added.describe(true)))
	require.NoError(t, first.AddMember(t.Context(), promoted.describe(false)))
	require.NoError(t, first.PromoteMember(t.Context(), promoted.config.Name))
	startMembers(added, promoted)
	c.waitForVoters(first, added, promoted)

	promoted.stop()
	require.NoError(t, added.ReplaceMember(t.Context(), promoted.config.Name, replacement.describe(true)))
	replacement.start()
	c.waitForVoters(first, added, replacement)

	require.NoError(t, added.TransferLeadership(t.Context(), first.config.Name))
	require.NoError(t, added.RemoveMember(t.Context(), first.config.Name))
	c.propose(added, 1)
	waitUntil(t, "a remaining voter leads", func() bool {
		leader := added.GetStatus().Leader
		return leader != "" && leader != first.config.Name
	})
	first.stop()
	c.waitForVoters(added, replacement)
	c.propose(replacement, 5)
	c.checkConvergence()
}

func TestInvalidMembershipChangesAreRefused(t *testing.T) {
	if virtualtime.Delegate(t) {
		return
	}
	c := newTestCluster(t, 3, nil)
	startMembers(c.members[:2]...)
	leader, followers := c.waitForLeader()
	ctx, member := t.Context(), followers[0]
	for expected, err := range map[string]error{
		"already exists":        member.AddMember(ctx, leader.describe(false)),
		"already in use":        member.AddMember(ctx, Member{Name: "new", PeerAddress: leader.address}),
		"peer address":          member.AddMember(ctx, Member{Name: "new"}),
		"not a non-voting":      member.PromoteMember(ctx, leader.config.Name),
		"does not exist":        member.RemoveMember(ctx, "absent"),
		"must be valid UTF-8":   member.RemoveMember(ctx, "\xff"),
		"is not a voter":        member.ReplaceMember(ctx, "absent", Member{Name: "new", PeerAddress: "127.0.0.1:1"}),
		"no reachable majority": member.RemoveMember(ctx, member.config.Name),
	} {
		require.ErrorIs(t, err, ErrRefused)
		require.ErrorIs(t, err, ErrInvalidChange)
		require.ErrorContains(t, err, expected)
	}
}
