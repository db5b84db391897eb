package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The followers behind the cut links take every slot for suspects, and are needed for a healthy majority.
func TestSlowLeaderIsReplacedAlthoughCutLinksRuleOutAVerdict(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s, leader, followers := startSteadySimulation(t, seed, nil)
			for _, n := range followers[:2] {
				s.getLink(leader, n).isBlocked, s.getLink(n, leader).isBlocked = true, true
			}
			s.runFor(time.Second)
			require.Same(t, leader, s.findLeader())
			leader.extraSyncDuration = 200 * time.Millisecond
			s.measureWorstOutage(followers[3], 4*time.Second)
			require.Contains(t, followers, s.findLeader())
			require.Less(t, s.measureWorstOutage(followers[3], 3*time.Second), 20*time.Millisecond)
		})
	}
}

func TestLeaderStaysBesideFailedVotersIfAllDisksAreSlow(t *testing.T) {
	t.Parallel()
	s, leader, followers := startSteadySimulation(t, 1, nil)
	term := leader.replica.term
	s.partition(followers[:2]...)
	for _, n := range s.nodes {
		n.extraSyncDuration = 100 * time.Millisecond
	}
	s.measureWorstOutage(followers[3], 10*time.Second)
	require.Equal(t, term, leader.replica.term)
}
