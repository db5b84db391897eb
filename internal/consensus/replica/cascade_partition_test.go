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
