package cascade

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const leaderName = "leader"

func newMembers(followerCount, nonVoterCount int) (members []Member) {
	for i := range followerCount + nonVoterCount {
		members = append(members, Member{Name: fmt.Sprint("member-", i), IsVoter: i < followerCount})
	}
	return members
}

// checkTree returns the greatest number of hops from a voter, and the number of non-voters without an upstream.
func checkTree(t *testing.T, members []Member) (maxDepth, unservedCount int) {
	membersByName, loads := map[string]Member{leaderName: {IsVoter: true}}, map[string]int{}
	for _, member := range members {
		membersByName[member.Name] = member
	}
	for _, member := range members {
		if member.IsVoter {
			require.Empty(t, member.Upstream)
			continue
		}
		if member.Upstream == "" {
			unservedCount++
			continue
		}
		require.NotContains(t, member.AvoidedUpstreams, member.Upstream)
		loads[member.Upstream] += (&node{Member: &member}).getWeight()
		require.LessOrEqual(t, loads[member.Upstream], FanOut)
		depth := 0
		for ancestor := member; !ancestor.IsVoter; ancestor = membersByName[ancestor.Upstream] {
			require.Contains(t, membersByName, ancestor.Upstream)
			depth++
			require.LessOrEqual(t, depth, len(members), "%s is in a cycle", member.Name)
		}
		maxDepth = max(maxDepth, depth)
	}
	require.LessOrEqual(t, loads[leaderName], LeaderFanOut)
	return maxDepth, unservedCount
}

func TestPlanHasTheLeastDepth(t *testing.T) {
	for _, c := range []struct{ followerCount, nonVoterCount, expectedDepth int }{{4, 16, 1}, {4, 40, 2}, {2, 24, 2}, {4, 400, 4}, {0, 10, 2}} {
		members := newMembers(c.followerCount, c.nonVoterCount)
		Plan(leaderName, members)
		depth, unservedCount := checkTree(t, members)
		require.Equal(t, c.expectedDepth, depth)
		require.Zero(t, unservedCount)
		planned := slices.Clone(members)
		Plan(leaderName, members)
		require.Equal(t, planned, members)
	}
}

func TestLeaderServesUnservedMembersInTurns(t *testing.T) {
	members := newMembers(2, 6)
	for index := range members[2:] {
		members[index+2].TimeoutCount, members[index+2].CommitIndex = FanOut, uint64(100-index)
	}
	Plan(leaderName, members)
	checkTree(t, members)
	for index, member := range members {
		require.Equal(t, index >= len(members)-LeaderFanOut, member.Upstream == leaderName, member.Name)
	}
}

func TestLossOfOneNonVoterMovesFewMembers(t *testing.T) {
	planned := newMembers(4, 40)
	Plan(leaderName, planned)
	for index := 4; index < len(planned); index++ {
		before := slices.Delete(slices.Clone(planned), index, index+1)
		after, movedCount := slices.Clone(before), 0
		Plan(leaderName, after)
		for i := range after {
			if after[i].Upstream != before[i].Upstream {
				movedCount++
			}
		}
		require.LessOrEqual(t, movedCount, 3)
	}
}

func TestPlanIsABoundedTreeForAnyInput(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		members := newMembers(random.IntN(5), 1+random.IntN(60))
		drawName := func() string {
			return []string{leaderName, "", "absent", members[random.IntN(len(members))].Name}[min(3, random.IntN(10))]
		}
		// A member may have to wait if it avoids others, or is ahead of all that have capacity.
		behindRatio, mayWait := random.Float64(), seed%2 == 0
		for i := range members {
			member := &members[i]
			member.IsBehind, member.IsSuspected = random.Float64() < behindRatio, random.IntN(10) == 0
			if mayWait {
				member.CommitIndex = random.Uint64N(100)
			}
			if member.IsVoter {
				member.CommitIndex = 100
				continue
			}
			member.Upstream = drawName()
			for mayWait && random.IntN(3) == 0 {
				member.AvoidedUpstreams, member.TimeoutCount = append(member.AvoidedUpstreams, drawName()), random.IntN(6)
			}
			member.AvoidedUpstreams = slices.DeleteFunc(member.AvoidedUpstreams, func(name string) bool { return name == "" })
		}
		Plan(leaderName, members)
		_, unservedCount := checkTree(t, members)
		require.True(t, mayWait || unservedCount == 0, "seed %d leaves %d members without an upstream", seed, unservedCount)
	}
}
