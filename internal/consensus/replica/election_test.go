package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
)

// All durations in this file are virtual, so they do not depend on the machine.

// startSimulation returns five voters with an established leader.
func startSimulation(t *testing.T, seed uint64, configure func(*simulation)) (s *simulation, leader *simulatedNode, followers []*simulatedNode) {
	t.Helper()
	s = newSimulation(seed, 5, 0)
	if configure != nil {
		configure(s)
	}
	s.startAll()
	s.runFor(time.Second + s.drawDuration(tickInterval))
	leader = s.findLeader()
	require.NotNil(t, leader)
	return s, leader, slices.DeleteFunc(slices.Clone(s.nodes), func(n *simulatedNode) bool { return n == leader })
}

func (s *simulation) waitForOutcome(outcome *request) error {
	checkInvariant(s.runUntil(2*requestTimeout, func() bool { return outcome.isFinished }), "a request never finished")
	return outcome.err
}

func (s *simulation) proposeAndWait(n *simulatedNode) error {
	return s.waitForOutcome(s.propose(n, nil))
}

// measureOutage returns the time until a proposal through n is applied.
func (s *simulation) measureOutage(n *simulatedNode) time.Duration {
	startedAt := s.now
	for s.proposeAndWait(n) != nil {
		checkInvariant(s.now-startedAt < time.Minute, "no proposal is applied")
		s.runFor(time.Millisecond)
	}
	return s.now - startedAt
}

func requireSameLeadership(t *testing.T, s *simulation, leader *simulatedNode, term uint64) {
	t.Helper()
	require.Same(t, leader, s.findLeader())
	for _, n := range s.nodes {
		require.Equal(t, term, n.replica.term, n.name)
	}
}

func TestFailoverDuration(t *testing.T) {
	const ms = time.Millisecond
	trialCount := uint64(100)
	if isRaceDetectorEnabled() {
		trialCount = 10
	}
	for _, c := range []struct {
		sync, roundTrip        time.Duration
		isSilent, isSlow       bool
		medianLimit, worstCase time.Duration
		// extraTrials narrows the sampling error of a median that is close to its limit.
		extraTrials uint64
	}{
		{sync: ms / 2, roundTrip: ms / 5, medianLimit: 4 * ms, worstCase: 5 * ms},
		{sync: 2 * ms, roundTrip: 2 * ms, medianLimit: 20 * ms, worstCase: 25 * ms},
		{sync: 10 * ms, roundTrip: 2 * ms, medianLimit: 60 * ms, worstCase: 150 * ms, extraTrials: 4 * trialCount},
		{sync: 20 * ms, roundTrip: 2 * ms, medianLimit: 110 * ms, worstCase: 250 * ms},
		{sync: ms / 2, roundTrip: ms / 5, isSilent: true, medianLimit: 230 * ms, worstCase: 250 * ms},
		{sync: 10 * ms, roundTrip: 2 * ms, isSilent: true, medianLimit: 280 * ms, worstCase: 380 * ms},
		{sync: ms / 2, roundTrip: ms / 5, isSlow: true, medianLimit: 400 * ms, worstCase: 2000 * ms},
	} {
		t.Run(fmt.Sprintf("sync=%v,round_trip=%v,silent=%t,slow=%t", c.sync, c.roundTrip, c.isSilent, c.isSlow), func(t *testing.T) {
			var outages []time.Duration
			for seed := range trialCount + c.extraTrials {
				s, leader, followers := startSimulation(t, seed, func(s *simulation) {
					s.syncDuration, s.oneWayDelay, s.disableFastElection = c.sync, c.roundTrip/2, c.isSlow
				})
				stopLoad := s.startLoad(ms)
				s.runFor(50 * ms)
				// The leader's last appends reach only some followers.
				for _, follower := range followers {
					s.getLink(leader, follower).isBlocked = s.random.IntN(3) == 0
				}
				s.runFor(ms)
				s.partition()
				leader.crash(!c.isSilent)
				stopLoad()
				outages = append(outages, s.measureOutage(followers[seed%4]))
			}
			slices.Sort(outages)
			median, worst := outages[len(outages)/2], outages[len(outages)-1]
			t.Logf("median %v, worst %v", median, worst)
			require.Less(t, median, c.medianLimit)
			require.Less(t, worst, c.worstCase)
		})
	}
}

func TestShortStallsCauseNoElection(t *testing.T) {
	s, leader, _ := startSimulation(t, 1, nil)
	term := leader.replica.term
	s.startLoad(10 * time.Millisecond)
	for range 200 {
		for _, n := range s.nodes {
			if s.random.IntN(2) == 0 {
				s.schedule(s.drawDuration(20*time.Millisecond), func() { n.pause(150 * time.Millisecond) })
			}
		}
		s.runFor(200*time.Millisecond + s.drawDuration(tickInterval))
	}
	requireSameLeadership(t, s, leader, term)
}

func TestStalledFollowersReadBeforeTheyCampaign(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	term := leader.replica.term
	for _, n := range s.nodes {
		n.pause(10 * time.Second)
	}
	s.runFor(11 * time.Second)
	requireSameLeadership(t, s, leader, term)
	require.NoError(t, s.proposeAndWait(followers[0]))
}

func TestImpairedFollowerDoesNotDisturbTheRest(t *testing.T) {
	for name, impair := range map[string]func(inbound, outbound *link){
		"cannot_receive": func(inbound, _ *link) { inbound.isBlocked = true },
		"cannot_send":    func(_, outbound *link) { outbound.isBlocked = true },
		"lags_by_3s":     func(inbound, _ *link) { inbound.extraDelay = 3 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			s, leader, followers := startSimulation(t, 1, nil)
			term := leader.replica.term
			for _, other := range s.nodes {
				impair(s.getLink(other, followers[0]), s.getLink(followers[0], other))
			}
			for range 80 {
				require.Less(t, s.measureOutage(followers[1]), 5*time.Millisecond)
				s.runFor(100 * time.Millisecond)
			}
			requireSameLeadership(t, s, leader, term)
			impaired := followers[0].replica
			require.Greater(t, impaired.realNow-impaired.GetReplicaLag().RoundStartedAt, 2*time.Second)

			// It ranks first, and must not block an election either.
			leader.crash(true)
			require.Less(t, s.measureOutage(followers[1]), 100*time.Millisecond)
		})
	}
}

func TestLeaderThatCannotReceiveIsReplaced(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	for _, follower := range followers {
		s.getLink(follower, leader).isBlocked = true
	}
	require.Less(t, s.measureOutage(followers[0]), 350*time.Millisecond)
	require.NotSame(t, leader, s.findLeader())
}

func TestReturningPausedLeaderDoesNotDisrupt(t *testing.T) {
	s, paused, followers := startSimulation(t, 1, nil)
	s.startLoad(10 * time.Millisecond)
	paused.pause(10 * time.Second)
	s.runFor(time.Second)
	leader := s.findLeader()
	require.Contains(t, followers, leader)
	term := leader.replica.term
	s.runFor(10 * time.Second)
	requireSameLeadership(t, s, leader, term)
	require.NoError(t, s.proposeAndWait(paused))
}

func TestMinorityRefusesWithinOneSecond(t *testing.T) {
	for seed := range uint64(20) {
		s, leader, followers := startSimulation(t, seed, nil)
		s.partition(leader, followers[0])
		s.runFor(leaderSilenceTimeout)
		lastIndex := leader.replica.state.LastIndex
		outcomes := []*request{s.propose(leader, nil), s.propose(followers[0], nil)}
		s.runFor(time.Second - leaderSilenceTimeout)
		outcomes = append(outcomes, s.propose(leader, nil), s.propose(followers[0], nil))
		for _, outcome := range outcomes {
			require.ErrorIs(t, outcome.err, ErrRefused)
		}
		require.Equal(t, lastIndex, leader.replica.state.LastIndex)
	}
}

func TestLeaderWithStalledDiskDelaysNoCommitAndIsReplaced(t *testing.T) {
	for timeout, getVerdicts := range map[time.Duration]func(*simulatedNode) []health.Suspect{
		1200 * time.Millisecond: nil, commitStallTimeout + 100*time.Millisecond: func(*simulatedNode) []health.Suspect { return nil },
	} {
		s, leader, followers := startSteadySimulation(t, 1, func(s *simulation) { s.getVerdicts = getVerdicts })
		leader.diskStalledUntil = s.now + time.Hour
		require.Less(t, s.measureWorstOutage(followers[0], timeout), 30*time.Millisecond)
		require.Contains(t, followers, s.findLeader())
	}
}

func TestOneSlowSyncKeepsTheLeader(t *testing.T) {
	s, leader, followers := startSteadySimulation(t, 1, nil)
	leader.diskStalledUntil = s.now + 500*time.Millisecond
	require.Less(t, s.measureWorstOutage(followers[0], 2*time.Second), 10*time.Millisecond)
	require.Same(t, leader, s.findLeader())
}

func TestMemberWithABacklogDoesNotLead(t *testing.T) {
	s, first, followers := startSimulation(t, 1, nil)
	first.applyStalledUntil, followers[0].applyStalledUntil = s.now+time.Hour, s.now+time.Hour
	require.NoError(t, s.proposeAndWait(followers[1]))
	s.runFor(2 * leaderBacklogTimeout)
	second := s.findLeader()
	require.Contains(t, followers[1:], second)

	second.crash(true)
	s.runFor(50 * time.Millisecond)
	require.Contains(t, followers[1:], s.findLeader())
}

func TestEntryThatIsSlowOnEveryMemberKeepsTheLeader(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	term := leader.replica.term
	for _, n := range followers {
		n.applyStalledUntil = s.now + 3*time.Second
	}
	leader.applyStalledUntil = s.now + 3500*time.Millisecond
	require.NoError(t, s.proposeAndWait(leader))
	s.runFor(time.Second)
	requireSameLeadership(t, s, leader, term)
}

func TestTransferLosesNoProposal(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	var outcomes []*request
	for i := range 100 {
		if i == 50 {
			leader.runStep(func() { leader.replica.RequestTransfer("") })
		}
		outcomes = append(outcomes, s.propose(s.nodes[i%5], nil))
		s.runFor(100 * time.Microsecond)
	}
	for _, outcome := range outcomes {
		require.NoError(t, s.waitForOutcome(outcome))
	}
	require.Contains(t, followers, s.findLeader())
}

func TestLeaderCostPerLearnerIsBounded(t *testing.T) {
	s := newSimulation(1, 5, 45)
	s.startAll()
	s.runFor(500 * time.Millisecond)
	leader, learner := s.findLeader(), s.nodes[49]
	toLearner := s.getLink(leader, learner)
	toLearner.messageCount = 0
	const duration = 100 * time.Millisecond
	for range 1000 {
		s.propose(leader, nil)
		s.runFor(duration / 1000)
	}
	// Each tick adds a heartbeat and a read response.
	require.LessOrEqual(t, toLearner.messageCount, int(duration/minLearnerAppendInterval+2*duration/tickInterval)+3)
	s.runFor(5 * time.Millisecond)
	require.Equal(t, leader.appliedIndex, learner.appliedIndex)
}
