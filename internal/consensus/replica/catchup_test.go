package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/cascade"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// startCatchUp returns a leader with an empty cache, and a follower that lacks most of its log.
func startCatchUp(t *testing.T) (s *simulation, leader, lagging *simulatedNode) {
	s, leader, followers := startSimulation(t, 1, nil)
	lagging = followers[0]
	lagging.crash(true)
	for range simulatedCheckpointInterval - 5 {
		require.NoError(t, s.proposeAndWait(leader))
	}
	leader.replica.log.cache, leader.replica.log.cacheBytes = nil, 0
	lagging.start()
	return s, leader, lagging
}

func TestLeaderSendsUncachedEntriesWithoutBlockingReads(t *testing.T) {
	s, leader, lagging := startCatchUp(t)
	// One heartbeat starts the transfer, and no load waits for another.
	require.True(t, s.runUntil(tickInterval*3/2, func() bool { return lagging.appliedIndex == leader.appliedIndex }))
	require.Zero(t, leader.blockingReadCount)
	require.Equal(t, lagging.foundingDisk.state.CompactedIndex, lagging.replica.state.CompactedIndex, "it installed a checkpoint")
}

func TestLoadThatOverlapsACompactionIsFollowedByACheckpoint(t *testing.T) {
	s, leader, lagging := startCatchUp(t)
	leader.diskStalledUntil = s.now + time.Second
	require.True(t, s.runUntil(time.Second, func() bool { return leader.replica.getPeer(lagging.name).isLoading }))
	leader.diskStalledUntil = 0
	for range 3 * simulatedCheckpointInterval {
		require.NoError(t, s.proposeAndWait(leader))
		s.runFor(2 * time.Millisecond)
	}
	s.runFor(time.Second)
	require.False(t, leader.replica.getPeer(lagging.name).isLoading)
	require.Equal(t, leader.appliedIndex, lagging.appliedIndex)
}

func TestCatchUpThatCommitsDependOnIsNotPaced(t *testing.T) {
	s, leader, lagging := startCatchUp(t)
	lagging.extraSyncDuration = 100 * time.Millisecond
	s.runFor(200 * time.Millisecond)
	require.Less(t, lagging.appliedIndex, leader.appliedIndex, "each load waits for the acknowledgement of the last")

	s, leader, lagging = startCatchUp(t)
	lagging.extraSyncDuration = 100 * time.Millisecond
	for _, n := range slices.DeleteFunc(slices.Clone(s.nodes), func(n *simulatedNode) bool { return n == leader || n == lagging })[:2] {
		n.crash(true)
	}
	require.True(t, s.runUntil(2*tickInterval, func() bool { return lagging.replica.state.LastIndex >= leader.appliedIndex }))

	s, leader, lagging = startCatchUp(t)
	for _, n := range slices.DeleteFunc(slices.Clone(s.nodes), func(n *simulatedNode) bool { return n == leader || n == lagging })[:2] {
		n.crash(true)
	}
	require.Less(t, s.measureOutage(leader), 2*tickInterval)
}

func TestCompactionIsDeferredOnlyForANeededIndex(t *testing.T) {
	s, leader, lagging := startCatchUp(t)
	proposeCheckpoints := func() {
		for range 3 * simulatedCheckpointInterval {
			require.NoError(t, s.proposeAndWait(leader))
			s.runFor(2 * time.Millisecond)
		}
	}
	lagging.extraSyncDuration = 400 * time.Millisecond
	compactedIndex := leader.replica.state.CompactedIndex
	proposeCheckpoints()
	require.Equal(t, compactedIndex, leader.replica.state.CompactedIndex)

	lagging.extraSyncDuration = 0
	s.runFor(time.Second)
	require.Equal(t, leader.appliedIndex, lagging.appliedIndex)
	proposeCheckpoints()
	require.Greater(t, leader.replica.state.CompactedIndex, compactedIndex, "the member's last load was less than requestTimeout ago")
}

// The member answers heartbeats, and its appends wait in a queue.
func TestUnansweredProbeIsNotRepeatedWithItsEntries(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	s.getLink(leader, followers[0]).dropsLargePackets = true
	leader.runStep(func() { leader.replica.ReportSendFailure(followers[0].name) })
	entryCount := 0
	s.onSend = func(_, to *simulatedNode, message schema.Message) {
		if to == followers[0] {
			entryCount += len(message.Raft.GetEntries())
		}
	}
	s.propose(leader, nil)
	s.runFor(200 * time.Millisecond)
	require.Equal(t, 1, entryCount)
	s.getLink(leader, followers[0]).dropsLargePackets = false
	require.True(t, s.runUntil(2*tickInterval, func() bool { return followers[0].appliedIndex == leader.appliedIndex }))
}

func TestOldAppliedEntriesLeaveTheCache(t *testing.T) {
	s, leader, _ := startSimulation(t, 1, nil)
	for range 10 {
		require.NoError(t, s.proposeAndWait(leader))
	}
	require.NotEmpty(t, leader.replica.log.cache)
	s.runFor(3 * cascade.CatchUpTimeout)
	require.Empty(t, leader.replica.log.cache)
	require.NoError(t, s.proposeAndWait(leader))
	require.Zero(t, leader.blockingReadCount)
}
