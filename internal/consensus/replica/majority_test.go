package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// startAndSplit runs the cluster under load until it is in a steady state. The minority
// has the leader, as many other voters as a majority can spare, and all non-voters.
func (s *simulation) startAndSplit(voterCount int) (majority, minority []*simulatedNode) {
	s.startAll()
	s.runFor(3*time.Second + s.drawDuration(tickInterval))
	s.startLoad(10 * time.Millisecond)
	leader := s.findLeader()
	followers := slices.DeleteFunc(slices.Clone(s.nodes[:voterCount]), func(n *simulatedNode) bool { return n == leader })
	s.random.Shuffle(len(followers), func(a, b int) { followers[a], followers[b] = followers[b], followers[a] })
	majoritySize := schema.GetMajoritySize(voterCount)
	return followers[:majoritySize], slices.Concat([]*simulatedNode{leader}, followers[majoritySize:], s.nodes[voterCount:])
}

// checkCommitGaps returns an error if any second of the next three has no commit, or the leader keeps changing.
func (s *simulation) checkCommitGaps(majority []*simulatedNode) error {
	term := majority[0].replica.term
	for endsAt := s.now + 3*time.Second; s.now < endsAt; {
		if index := s.highestIndex; !s.runUntil(time.Second, func() bool { return s.highestIndex > index }) {
			return fmt.Errorf("no commit in the second before %v", s.now)
		}
	}
	if lastTerm := majority[0].replica.term; lastTerm > term+3 {
		return fmt.Errorf("the term rose from %d to %d", term, lastTerm)
	}
	return nil
}

func TestMajorityElectsItsOwnLeaderBeyondABlackHole(t *testing.T) {
	for seed := range uint64(4) {
		s := newSimulation(seed, 5, 2)
		majority, minority := s.startAndSplit(5)
		for _, a := range majority {
			for _, b := range minority {
				s.getLink(a, b).dropsLargePackets, s.getLink(b, a).dropsLargePackets = true, true
			}
		}
		require.Less(t, s.measureOutage(majority[0]), 200*time.Millisecond)
		require.Contains(t, majority, s.findLeader())
	}
}

// Each link of the minority, in each direction, may work, drop everything, or drop large packets.
func TestConnectedMajorityCommitsWithinASecond(t *testing.T) {
	runSchedules(t, 60, func(seed uint64) (*simulation, func() error) {
		voterCount := 3 + 2*int(min(1, seed%4))
		s := newSimulation(seed, voterCount, int(seed%3))
		return s, func() error {
			majority, minority := s.startAndSplit(voterCount)
			faultPercent := 20 + s.random.IntN(80)
			for _, faulty := range minority {
				for _, other := range s.nodes {
					for _, l := range []*link{s.getLink(faulty, other), s.getLink(other, faulty)} {
						if s.random.IntN(100) < faultPercent && !l.isBlocked && !l.dropsLargePackets {
							l.isBlocked = s.random.IntN(3) == 0
							l.dropsLargePackets = !l.isBlocked
						}
					}
				}
				if s.random.IntN(6) == 0 {
					faulty.pause(time.Hour)
				}
			}
			return s.checkCommitGaps(majority)
		}
	})
}

func TestPeriodicLargeEntriesDoNotMaskASlowLink(t *testing.T) {
	s, leader, followers := startSteadySimulation(t, 1, nil)
	var proposeLargeEntry func()
	proposeLargeEntry = func() {
		s.commandPadding = strings.Repeat("x", largeMessageBytes)
		s.propose(leader, nil)
		s.commandPadding = ""
		s.schedule(450*time.Millisecond, proposeLargeEntry)
	}
	proposeLargeEntry()
	for _, n := range followers {
		s.getLink(leader, n).extraDelay = 40 * time.Millisecond
	}
	require.True(t, s.runUntil(time.Second, func() bool { return slices.Contains(followers, s.findLeader()) }))
}

func TestFollowerThatReceivesNoEntriesIsSuspected(t *testing.T) {
	s, leader, followers := startSteadySimulation(t, 1, nil)
	s.getLink(leader, followers[0]).dropsLargePackets = true
	require.True(t, s.runUntil(time.Second, func() bool { return len(followers[1].replica.GetSuspects()) > 0 }))
	require.Equal(t, followers[0].name, followers[1].replica.GetSuspects()[0].Name)
	require.Same(t, leader, s.findLeader())
}

func TestFollowerWithStalledProposalsIsNotCurrent(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	s.getLink(followers[0], leader).dropsLargePackets = true
	r := followers[0].replica
	s.runFor(time.Second)
	require.Less(t, r.realNow-r.GetReplicaLag().RoundStartedAt, MaxStaleness)
	s.propose(followers[0], nil)
	s.runFor(MaxStaleness + tickInterval)
	require.Greater(t, r.realNow-r.GetReplicaLag().RoundStartedAt, MaxStaleness)
}

func TestTransferWaitsForASuccessorWithASlowDisk(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	followers[3].extraSyncDuration = 60 * time.Millisecond
	term := leader.replica.term
	leader.runStep(func() { leader.replica.RequestTransfer(followers[3].name) })
	s.runFor(300 * time.Millisecond)
	requireSameLeadership(t, s, followers[3], term+1)
}
