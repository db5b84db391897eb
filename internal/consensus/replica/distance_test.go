package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireAllCurrent requires that the running replicas are current without a gap for two seconds.
func requireAllCurrent(t *testing.T, s *simulation) {
	t.Helper()
	for range 400 {
		s.runFor(5 * time.Millisecond)
		for _, n := range s.nodes {
			if r := n.replica; r != nil {
				lag := r.GetReplicaLag()
				require.True(t, lag.IsValid, n.name)
				require.LessOrEqual(t, r.realNow-lag.RoundStartedAt-lag.DistanceAllowance, MaxStaleness, n.name)
				require.Empty(t, r.GetSuspects(), n.name)
			}
		}
	}
}

func TestDistanceCostsOnlyTime(t *testing.T) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 55 * time.Millisecond, 105 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			for seed := range uint64(5) {
				s := newSimulation(seed, 3+2*int(seed%2), 1)
				s.oneWayDelay = roundTrip / 2
				s.startAll()
				s.runFor(time.Second + 20*roundTrip)
				leader := s.findLeader()
				require.NotNil(t, leader, "seed %d", seed)
				term := leader.replica.term
				for _, n := range s.nodes {
					require.NoError(t, s.proposeAndWait(n), "seed %d", seed)
				}
				requireAllCurrent(t, s)
				requireSameLeadership(t, s, leader, term)

				survivor := s.nodes[(slices.Index(s.nodes, leader)+1)%len(s.nodes)]
				leader.crash(seed%3 == 0)
				outage := s.measureOutage(survivor)
				t.Logf("seed %d: outage %v, terms %d and %d", seed, outage, term, survivor.replica.term)
				require.Less(t, outage, 400*time.Millisecond+12*roundTrip, "seed %d", seed)
			}
		})
	}
}

// A queue that appears at once is no distance, so only the failed terms can lengthen an election's attempts.
func TestElectionOutlastsASuddenDelay(t *testing.T) {
	for seed := range uint64(10) {
		s, leader, followers := startSimulation(t, seed, nil)
		s.oneWayDelay = 100 * time.Millisecond
		leader.crash(true)
		outage := s.measureOutage(followers[0])
		t.Logf("seed %d: outage %v, term %d", seed, outage, followers[0].replica.term)
		require.Less(t, outage, 5*time.Second, "seed %d", seed)
	}
}

func TestLongerPathBecomesDistance(t *testing.T) {
	s, _, _ := startSimulation(t, 1, nil)
	s.oneWayDelay = 60 * time.Millisecond
	s.runFor(5 * time.Second)
	for _, n := range s.nodes {
		require.Zero(t, n.replica.GetReplicaLag().DistanceAllowance, "a queue of a few seconds is no distance")
	}
	s.runFor(20 * time.Second)
	requireAllCurrent(t, s)
}
