package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

const distantOneWayDelay = 4 * time.Millisecond

func useDistantVoters(s *simulation) { s.oneWayDelay = distantOneWayDelay }

func countAnnouncements(s *simulation, leader *simulatedNode) (count int) {
	s.onSend = func(_, _ *simulatedNode, message schema.Message) {
		if message.Control.GetSynced() != nil {
			count++
		}
	}
	checkInvariant(s.proposeAndWait(leader) == nil, "the proposal has failed")
	s.runFor(100 * time.Millisecond)
	return count
}

func TestFollowersApplyAfterOneRoundTrip(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, useDistantVoters)
	s.propose(leader, nil)
	// The leader's notice would take three hops, each of at least 0.75 times the delay.
	s.runFor(2*distantOneWayDelay*9/8 + s.syncDuration)
	for _, n := range followers {
		require.Equal(t, leader.replica.state.LastIndex, n.appliedIndex, n.name)
	}
}

func TestSyncsAreAnnouncedOnlyAtADistanceAndFromFeatureVersion5(t *testing.T) {
	s, leader, _ := startSimulation(t, 1, useDistantVoters)
	require.Equal(t, 4+4*3, countAnnouncements(s, leader))
	s, leader, _ = startSimulation(t, 1, nil)
	require.Zero(t, countAnnouncements(s, leader))
	s, leader, _ = startSimulation(t, 1, func(s *simulation) { s.oneWayDelay, s.isBelowFeatureVersion5 = distantOneWayDelay, true })
	require.Zero(t, countAnnouncements(s, leader))
}

// The leader hears of only one of the three other syncs, and two voters that lack the entry confirm the read.
func TestReadIncludesAWriteThatOnlyAFollowerKnowsToBeCommitted(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		s, leader, followers := startSimulation(t, 1, useDistantVoters)
		proposer, unheard := followers[0], followers[1]
		s.getLink(unheard, leader).extraDelay = 150 * time.Millisecond
		for _, slow := range followers[2:] {
			slow.diskStalledUntil = s.now + 150*time.Millisecond
		}
		require.NoError(t, s.proposeAndWait(proposer))
		if isRestarted {
			proposer.crash(false)
			proposer.start()
		}
		require.Less(t, leader.replica.state.CommitIndex, s.acknowledgedIndex)
		require.NoError(t, s.waitForOutcome(s.read(leader))) // The simulation checks its index.
	}
}

// One of the two voters that have committed the write loses its disk and rejoins, while the heartbeats of the other are delayed.
func TestReadIncludesASharedCommitAcrossAChangeOfVoters(t *testing.T) {
	for heartbeatDelay := 50 * time.Millisecond; heartbeatDelay < 300*time.Millisecond; heartbeatDelay += 10 * time.Millisecond {
		s := newSimulation(1, 3, 1)
		useDistantVoters(s)
		s.overlapsSyncs, s.alwaysSharesSyncs, s.getVerdicts = true, true, func(*simulatedNode) []health.Suspect { return nil }
		s.startAll()
		s.runFor(time.Second)
		leader, reader := s.findLeader(), s.nodes[3]
		followers := slices.DeleteFunc(slices.Clone(s.nodes[:3]), func(n *simulatedNode) bool { return n == leader })
		proposer, wiped := followers[0], followers[1]
		require.NoError(t, s.proposeAndWait(proposer))          // The leader's announcement starts those of the followers.
		leader.replica.nextConfirmationAt = s.now + time.Second // No periodic confirmation precedes that of the read.
		s.runFor(20 * time.Millisecond)
		leader.diskStalledUntil = s.now + 60*time.Millisecond
		s.getLink(wiped, leader).isBlocked = true
		require.NoError(t, s.proposeAndWait(proposer))
		require.Less(t, leader.replica.state.CommitIndex, s.acknowledgedIndex)

		var answeredIndexes []uint64
		firstSequence, delayEndsAt := reader.replica.lastRoundSequence+1, s.now+heartbeatDelay
		s.onSend = func(from, to *simulatedNode, message schema.Message) {
			isConfirming := slices.ContainsFunc(leader.replica.confirming, func(waiting confirmingRequest) bool {
				return waiting.from.name == reader.name && waiting.request.Sequence >= firstSequence
			})
			if from == proposer && message.Raft.GetType() == raftpb.MsgHeartbeatResp && isConfirming && s.now < delayEndsAt {
				message.Raft.Context = nil
			}
			if response := message.Control.GetReadResponse(); to == reader && response.GetSequence() >= firstSequence {
				answeredIndexes = append(answeredIndexes, response.Index)
			}
		}
		s.read(reader)
		s.runFor(30 * time.Millisecond)
		wiped.powerOff()
		wiped.disk, s.getLink(wiped, leader).isBlocked = simulatedDisk{state: &schema.DiskState{}}, false
		wiped.start()
		s.runFor(time.Second)
		require.NotEmpty(t, answeredIndexes)
		assert.GreaterOrEqual(t, slices.Min(answeredIndexes), s.acknowledgedIndex, "heartbeats delayed by %s", heartbeatDelay)
	}
}

func TestAnnouncementsOfAnotherLogCommitNothing(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, useDistantVoters)
	s.onSend = func(from, _ *simulatedNode, message schema.Message) {
		if synced := message.Control.GetSynced(); synced != nil && from != leader {
			synced.Entry.Digest = 1
		}
	}
	for _, n := range followers {
		s.getLink(n, leader).extraDelay = 100 * time.Millisecond
	}
	s.propose(leader, nil)
	s.runFor(50 * time.Millisecond)
	require.Less(t, s.highestIndex, leader.replica.state.LastIndex)
}

func TestOnlyTheLeaderCommitsBeyondAMembershipChange(t *testing.T) {
	s := newSimulation(1, 3, 1)
	useDistantVoters(s)
	s.startAll()
	s.runFor(time.Second)
	leader := s.findLeader()
	for _, n := range s.nodes {
		s.getLink(n, leader).extraDelay = 100 * time.Millisecond
	}
	appliedIndex := s.highestIndex
	s.propose(leader, &schema.Change{Action: &schema.Change_Promote{Promote: s.nodes[3].name}})
	s.propose(leader, nil)
	s.runFor(50 * time.Millisecond)
	require.Equal(t, appliedIndex+2, leader.replica.state.LastIndex)
	require.Equal(t, appliedIndex, s.highestIndex)
}

func TestRandomSchedulesWithSharedSyncs(t *testing.T) {
	runSchedules(t, 150, func(seed uint64) (*simulation, func() error) {
		s := newScheduleWithLearners(seed, correctRules, int(seed/4%2))
		s.overlapsSyncs, s.alwaysSharesSyncs, s.getVerdicts = true, true, func(*simulatedNode) []health.Suspect { return nil }
		return s.simulation, func() error {
			s.schedule(2*time.Second, s.startLoad(3*time.Millisecond))
			return s.run()
		}
	})
}
