package replica

import (
	"fmt"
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
