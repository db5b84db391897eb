package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/cascade"
)

// These are the figures of nalora-10x, without compression. A non-voter's agents leave it the lower rate.
const (
	tenfoldNonVoterCount = 40
	tenfoldCommandSize   = 6400
	tenfoldLogRate       = 500 * tenfoldCommandSize
	voterLinkRate        = 250e6 / 8
	nonVoterLinkRate     = 150e6 / 8
)

func startTenfoldCascade(t *testing.T) *cascadeSimulation {
	if isRaceDetectorEnabled() {
		t.Skip("a simulation is one goroutine, and 45 members are too slow under the race detector")
	}
	t.Parallel()
	s := startCascade(t, tenfoldNonVoterCount, func(s *simulation) { s.oneWayDelay, s.maxEntriesPerLoad = 500*time.Microsecond, 1000 })
	s.checkpointInterval, s.commandPadding = 20_000, strings.Repeat("x", tenfoldCommandSize)
	for _, n := range s.nodes {
		n.linkRate = voterLinkRate
		if slices.Contains(s.nonVoters, n) {
			n.linkRate = nonVoterLinkRate
		}
	}
	return s
}

// requireBoundedFanOut measures the lag of nodes for duration, and the copies of the log that each member sends meanwhile.
func (s *cascadeSimulation) requireBoundedFanOut(t *testing.T, duration time.Duration, nodes []*simulatedNode) (maxLag time.Duration) {
	t.Helper()
	s.resetCounts()
	maxLag = s.measureLag(duration, nodes)
	for n, sent := range s.sent {
		limit := float64(cascade.FanOut)
		if n == s.findLeader() {
			limit = cascade.LeaderFanOut
		}
		require.Less(t, float64(sent.byteCount)/tenfoldLogRate/duration.Seconds(), 1.1*limit, n.name)
	}
	return maxLag
}

func TestTenfoldClusterSurvivesSiteLoss(t *testing.T) {
	s := startTenfoldCascade(t)
	steadyLag := s.requireBoundedFanOut(t, time.Second, s.nonVoters)
	require.Less(t, steadyLag, 15*time.Millisecond)

	// The site has the leader, a follower, and the non-voters that relay.
	isRelay := func(n *simulatedNode) bool { return !slices.Contains(s.nonVoters, s.findUpstream(n)) }
	lost := slices.DeleteFunc(slices.Clone(s.nonVoters), func(n *simulatedNode) bool { return !isRelay(n) })
	remaining := slices.DeleteFunc(slices.Clone(s.nonVoters), isRelay)
	require.Len(t, lost, 16)
	site := append([]*simulatedNode{s.findLeader(), s.findUpstream(lost[0])}, lost...)
	const outage = 4 * time.Second
	s.partition(site...)
	lossLag := s.requireBoundedFanOut(t, outage, remaining)
	require.Less(t, lossLag, 100*time.Millisecond)

	s.partition()
	leaderChangeCount := s.findLeader().replica.leaderChangeCount
	returnLag := s.measureLag(outage, remaining)
	t.Logf("longest lag: %v steady, %v during the loss, %v during the return", steadyLag, lossLag, returnLag)
	require.Less(t, returnLag, 50*time.Millisecond)
	require.Less(t, s.requireBoundedFanOut(t, time.Second, s.nodes), 15*time.Millisecond, "the catch-up takes less time than the outage")
	require.Equal(t, leaderChangeCount, s.findLeader().replica.leaderChangeCount)
}

func TestTenfoldClusterSurvivesFrequentPauses(t *testing.T) {
	s := startTenfoldCascade(t)
	s.runFor(500 * time.Millisecond)
	for range 10 {
		paused := s.findUpstream(s.nonVoters[s.random.IntN(len(s.nonVoters))])
		paused.pause(100*time.Millisecond + s.drawDuration(200*time.Millisecond))
		lag := s.measureLag(500*time.Millisecond, slices.DeleteFunc(slices.Clone(s.nonVoters), func(n *simulatedNode) bool { return n == paused }))
		t.Logf("longest lag while %s paused: %v", paused.name, lag)
		require.Less(t, lag, 200*time.Millisecond)
	}
	s.runFor(time.Second)
	require.Less(t, s.requireBoundedFanOut(t, time.Second, s.nodes), 15*time.Millisecond)
}

func TestTenfoldClusterCatchesUpWithoutACurrentNonVoter(t *testing.T) {
	s := startTenfoldCascade(t)
	const outage = 2 * time.Second
	s.partition(s.nonVoters...)
	s.runFor(outage)
	s.partition()
	leader := s.findLeader()
	s.runFor(2 * outage)
	require.Less(t, s.requireBoundedFanOut(t, time.Second, s.nodes), 15*time.Millisecond)
	require.Same(t, leader, s.findLeader())
}

// Each slice waits for a sync, and its upstream then reports that it is busy.
func TestSubscriberLeavesAnUpstreamThatIsSlowerThanTheLog(t *testing.T) {
	s := startCascade(t, 4, nil)
	s.checkpointInterval, s.maxEntriesPerLoad, s.commandPadding = 20_000, 20, strings.Repeat("x", 1000)
	subscriber := s.nonVoters[0]
	subscriber.crash(true)
	s.runFor(time.Second)
	subscriber.extraSyncDuration = 30 * time.Millisecond
	subscriber.start()
	s.runFor(200 * time.Millisecond)
	slow := s.findUpstream(subscriber)
	s.getLink(slow, subscriber).extraDelay = 40 * time.Millisecond
	require.True(t, s.runUntil(3*time.Second, func() bool { return subscriber.replica.GetStatus().Upstream != slow.name }))
	require.True(t, s.runUntil(20*time.Second, func() bool { return subscriber.appliedIndex+5 >= s.highestIndex }))
}
