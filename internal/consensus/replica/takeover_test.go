package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// One voter of the only majority lacks the last entry, so it would also reject a probe.
func TestFirstProposalAfterAnElectionTakesOneSync(t *testing.T) {
	const syncDuration = 10 * time.Millisecond
	s, leader, followers := startSimulation(t, 1, func(s *simulation) { s.syncDuration, s.overlapsSyncs = syncDuration, true })
	require.NoError(t, s.proposeAndWait(leader)) // The log now has digests.
	s.runFor(2 * syncDuration)
	s.getLink(leader, followers[2]).isBlocked = true
	require.NoError(t, s.proposeAndWait(leader))
	s.runFor(2 * syncDuration)
	s.partition()
	followers[3].crash(true)
	leader.crash(true)
	s.runFor(time.Millisecond)
	outcome := s.propose(followers[1], nil)
	require.True(t, s.runUntil(time.Second, func() bool { return s.findLeader() != nil }))
	electedAt := s.now
	require.NoError(t, s.waitForOutcome(outcome))
	require.Less(t, s.now-electedAt, syncDuration*3/2)
}

func TestVoteWithAnotherDigestIsNoAcknowledgement(t *testing.T) {
	for _, isAltered := range []bool{false, true} {
		s, leader, _ := startSimulation(t, 1, nil)
		require.NoError(t, s.proposeAndWait(leader))
		s.runFor(10 * time.Millisecond)
		s.onSend = func(_, _ *simulatedNode, message schema.Message) {
			if isAltered && message.Raft.GetType() == raftpb.MsgVoteResp {
				message.Raft.Vote = new(message.Raft.GetVote() + 1)
			}
		}
		leader.crash(true)
		require.True(t, s.runUntil(time.Second, func() bool { return s.findLeader() != nil }))
		matchedCount := 0
		for _, peer := range s.findLeader().replica.GetStatus().Peers {
			if peer.MatchIndex > 0 {
				matchedCount++
			}
		}
		require.Equal(t, map[bool]int{false: 2, true: 0}[isAltered], matchedCount)
	}
}
