package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/cascade"
)

func TestNonVotersThatReachOnlyTheLeaderKeepReplicating(t *testing.T) {
	for _, nonVoterCount := range []int{6, 24} {
		for _, hasNoConnection := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d_non_voters_disconnected_%t", nonVoterCount, hasNoConnection), func(t *testing.T) {
				if nonVoterCount > 6 && isRaceDetectorEnabled() {
					t.Skip("the simulation is too slow under the race detector")
				}
				t.Parallel()
				s := startCascade(t, nonVoterCount, func(s *simulation) { s.maxEntriesPerLoad = 4096 })
				leader := s.findLeader()
				setLinks := func(isBlocked bool) {
					for _, n := range s.nonVoters {
						for _, other := range s.nodes {
							for _, l := range []*link{s.getLink(n, other), s.getLink(other, n)} {
								l.isBlocked, l.hasNoConnection = isBlocked && other != leader, isBlocked && other != leader && hasNoConnection
							}
						}
					}
				}
				setLinks(true)
				lag := s.measureLag(7*time.Second, s.nonVoters)
				t.Log(lag)
				require.Less(t, lag, 2*time.Second)

				// Afterwards the leader sends no more than its share.
				setLinks(false)
				s.runFor(6 * time.Second)
				s.resetCounts()
				firstIndex := s.highestIndex
				s.runFor(time.Second)
				require.LessOrEqual(t, s.sent[leader].entryCount, cascade.LeaderFanOut*int(s.highestIndex-firstIndex))
			})
		}
	}
}

// With the simulation's default size of a load, a turn is too short to catch up.
func TestManyNonVotersThatReachOnlyTheLeaderStayCurrent(t *testing.T) {
	if isRaceDetectorEnabled() {
		t.Skip("the simulation is too slow under the race detector")
	}
	t.Parallel()
	s := startCascade(t, 24, nil)
	leader := s.findLeader()
	for _, n := range s.nonVoters {
		for _, other := range s.nodes {
			s.getLink(n, other).isBlocked, s.getLink(other, n).isBlocked = other != leader, other != leader
		}
	}
	require.Less(t, s.measureLag(7*time.Second, s.nonVoters), 2*time.Second, "the non-voters fall behind")
	require.Less(t, s.measureLag(time.Second, s.nonVoters), MaxStaleness)
}

func TestNonVotersThatReachNoFollowerServeEachOther(t *testing.T) {
	t.Parallel()
	s := startCascade(t, 8, nil)
	leader := s.findLeader()
	for _, n := range s.nonVoters {
		for _, voter := range s.nodes[:cascadeVoterCount] {
			s.getLink(n, voter).isBlocked, s.getLink(voter, n).isBlocked = voter != leader, voter != leader
		}
	}
	s.runFor(3 * isolationTimeout)
	for _, n := range s.nonVoters {
		require.False(t, n.replica.reachesOnlyLeader(), n.name)
	}
}

// The leader crashes while a site catches up, and the next commit needs a returned voter. No member can serve a subscriber until then.
func TestCatchUpContinuesAfterALateFirstCommit(t *testing.T) {
	t.Parallel()
	s := startCascade(t, 10, nil)
	s.checkpointInterval = 100_000
	leader := s.findLeader()
	lostVoters := slices.DeleteFunc(slices.Clone(s.nodes[:cascadeVoterCount]), func(n *simulatedNode) bool { return n == leader })[:2]
	lost := s.nonVoters[:4]
	s.partition(slices.Concat(lostVoters, lost)...)
	s.runFor(8 * time.Second)
	s.maxEntriesPerLoad = 1
	s.partition()
	for _, n := range slices.Concat(lostVoters, lost) {
		n.connect()
	}
	s.runFor(200 * time.Millisecond)
	leader.crash(true)
	s.runFor(100 * time.Millisecond)
	stalledAt, stalledIndex := s.now, s.highestIndex
	require.True(t, s.runUntil(10*time.Second, func() bool { return s.highestIndex > stalledIndex }))
	require.Greater(t, s.now-stalledAt, time.Second, "the time without a commit")
	for _, n := range lost {
		require.Less(t, n.appliedIndex, stalledIndex, "%s has caught up before the crash", n.name)
	}
	committedAt := s.now
	s.maxEntriesPerLoad = 16
	require.True(t, s.runUntil(20*time.Second, func() bool {
		return !slices.ContainsFunc(lost, func(n *simulatedNode) bool { return n.appliedIndex <= stalledIndex })
	}))
	require.Less(t, s.now-committedAt, time.Second, "the rest of the catch-up")
}
