package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
)

// startMeasuredSimulation is startSteadySimulation once the leader timeout has reached its final value.
func startMeasuredSimulation(t *testing.T, seed uint64, configure func(*simulation)) (s *simulation, leader *simulatedNode, followers []*simulatedNode) {
	t.Helper()
	s, leader, followers = startSimulation(t, seed, configure)
	s.runFor(5 * time.Second)
	s.startLoad(5 * time.Millisecond)
	s.runFor(100*time.Millisecond + s.drawDuration(10*time.Millisecond))
	return s, leader, followers
}

func TestFrozenLeaderIsReplacedBeforeAnyVerdict(t *testing.T) {
	t.Parallel()
	var outages []time.Duration
	for seed := range uint64(12) {
		s, leader, followers := startMeasuredSimulation(t, seed, nil)
		term := leader.replica.term
		leader.pause(45 * time.Millisecond)
		outages = append(outages, s.measureOutage(followers[seed%4]))
		require.False(t, s.runUntil(time.Second, func() bool { return len(followers[0].replica.GetSuspects()) > 0 }))
		require.Contains(t, followers, s.findLeader())
		requireSameLeadership(t, s, s.findLeader(), term+1)
	}
	slices.Sort(outages)
	t.Logf("median %v, worst %v", outages[len(outages)/2], outages[len(outages)-1])
	require.Less(t, outages[len(outages)/2], 22*time.Millisecond)
	require.Less(t, outages[len(outages)-1], 35*time.Millisecond)
}

// Each case differs from TestFrozenLeaderIsReplacedBeforeAnyVerdict in one condition.
func TestShortStallKeepsTheLeaderIfAnElectionGainsNothing(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		configure func(*simulation)
		prepare   func(s *simulation, leader *simulatedNode)
	}{
		"slow_disks":      {configure: func(s *simulation) { s.syncDuration = 20 * ms }},
		"distant_zones":   {configure: func(s *simulation) { s.oneWayDelay = 10 * ms }},
		"raised_timeout":  {configure: func(s *simulation) { s.failureTimeout = health.DefaultFailureTimeout + ms }},
		"large_entry":     {prepare: func(s *simulation, leader *simulatedNode) { leader.replica.ReportTransfer(16 << 20); s.runFor(30 * ms) }},
		"stall_of_a_host": {prepare: func(s *simulation, _ *simulatedNode) { s.pauseAll(45 * ms) }},
		"loaded_hosts": {prepare: func(s *simulation, _ *simulatedNode) {
			for range 20 {
				s.pauseAll(18 * ms)
				s.runFor(50*ms + s.drawDuration(10*ms))
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				s, _, _ := startMeasuredSimulation(t, seed, c.configure)
				leader := s.findLeader()
				term := leader.replica.term
				if c.prepare != nil {
					c.prepare(s, leader)
				}
				leader.pause(40 * ms)
				s.runFor(300 * ms)
				requireSameLeadership(t, s, leader, term)
			}
		})
	}
}

func (s *simulation) pauseAll(duration time.Duration) {
	for _, n := range s.nodes {
		n.pause(duration)
	}
}

func TestShortStallKeepsTheLeaderOfAnIdleCluster(t *testing.T) {
	s, leader, _ := startSimulation(t, 1, nil)
	term := leader.replica.term
	s.runFor(6 * time.Second)
	leader.pause(45 * time.Millisecond)
	s.runFor(time.Second)
	requireSameLeadership(t, s, leader, term)
}

func TestFollowerThatHearsNoMajorityKeepsItsLeader(t *testing.T) {
	s, leader, followers := startMeasuredSimulation(t, 1, nil)
	s.partition(followers[0])
	s.runFor(100 * time.Millisecond)
	require.Equal(t, leader.name, followers[0].replica.leader.name)
}

// The load stalls whichever member leads, so no election helps.
func TestElectionsBackOffIfStallsFollowTheLeadership(t *testing.T) {
	s, leader, _ := startMeasuredSimulation(t, 1, nil)
	term := leader.replica.term
	for range 50 {
		s.findLeader().pause(40 * time.Millisecond)
		s.runFor(200 * time.Millisecond)
	}
	electionCount := s.findLeader().replica.term - term
	require.GreaterOrEqual(t, electionCount, uint64(3))
	require.LessOrEqual(t, electionCount, uint64(16), "elections for 50 stalls in 10 s")
}
