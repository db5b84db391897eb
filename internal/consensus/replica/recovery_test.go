package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/recovery"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// recoveryTimeout is virtual, and exceeds the duration of any recovery.
const recoveryTimeout = 3 * discoveryPeriod

func startNodes(nodes ...*simulatedNode) {
	for _, n := range nodes {
		n.start()
	}
}

func requireWaiting(t *testing.T, s *simulation, n *simulatedNode, expectedDetail string) {
	t.Helper()
	s.runFor(recoveryTimeout)
	require.ErrorIs(t, s.proposeAndWait(n), ErrRefused)
	require.Contains(t, n.replica.GetStatus().Detail, expectedDetail)
}

func requireResumed(t *testing.T, s *simulation, n *simulatedNode) {
	t.Helper()
	s.runFor(recoveryTimeout)
	require.NoError(t, s.proposeAndWait(n), n.replica.GetStatus().Detail)
}

// presentAgentVersions reports *agentVersions to every running replica periodically.
func (s *simulation) presentAgentVersions(agentVersions *recovery.AgentVersions) {
	for _, n := range s.nodes {
		n.runStep(func() { n.replica.ReportAgentVersions(*agentVersions) })
	}
	s.schedule(100*time.Millisecond, func() { s.presentAgentVersions(agentVersions) })
}

// restoreFirstVoter grows one voter to five, and returns the first with the disk that it had alone.
func restoreFirstVoter(t *testing.T, rebootsOnce bool) (s *simulation, first *simulatedNode) {
	s = newSimulation(1, 1, 0)
	s.addEmptyNodes(5)
	s.startAll()
	first = s.nodes[0]
	requireResumed(t, s, first)
	oldDisk := first.disk
	for i, n := range s.nodes[1:] {
		s.addVoter(first, n)
		require.True(t, s.waitForVoters(i+2))
	}
	if rebootsOnce {
		first.powerOff()
		first.start()
	}
	requireResumed(t, s, first)
	first.powerOff()
	first.disk = oldDisk
	s.runFor(time.Second)
	return s, first
}

func TestFormerSingleVoterCatchesUp(t *testing.T) {
	for _, rebootsOnce := range []bool{false, true} {
		s, first := restoreFirstVoter(t, rebootsOnce)
		s.partition(first)
		first.start()
		requireWaiting(t, s, first, "waiting for peer address node-01:1")
		s.partition()
		requireResumed(t, s, first)
		require.True(t, s.waitForVoters(5))

		s, first = restoreFirstVoter(t, rebootsOnce)
		first.seeds = nil
		first.start()
		requireResumed(t, s, first)
		require.True(t, s.waitForVoters(5))
	}
}

func TestOutvotingLetsAFormerSingleVoterFork(t *testing.T) {
	s, first := restoreFirstVoter(t, true)
	s.hasStaleReceipts = true
	first.start()
	require.ErrorContains(t, catchPanic(func() error { s.runFor(time.Second); return nil }), "is lost: node-00 applied")
}

// writeToFork proposes commands that the history does not record.
func (n *simulatedNode) writeToFork(writeCount int) {
	for range writeCount {
		n.runStep(func() { n.replica.Propose(&Proposal{Command: []byte("fork"), Finish: func([]byte, error) {}}) })
		n.runFor(10 * time.Millisecond)
	}
}

func TestForkWithdrawsOnceItMeetsTheCluster(t *testing.T) {
	// With many writes the fork's commit index passes the cluster's membership.
	for _, forkWriteCount := range []int{0, 100} {
		s, first := restoreFirstVoter(t, true)
		first.seeds, first.isForked = nil, true
		s.partition(first)
		first.start()
		s.runFor(recoveryTimeout)
		require.Equal(t, first.name, first.replica.GetStatus().Leader, "nothing shows that the disk is old")
		first.writeToFork(forkWriteCount)
		s.partition()
		requireWaiting(t, s, first, "diverged")
		require.True(t, first.disk.state.IsDiverged)
		requireResumed(t, s, s.nodes[1])
	}
}

func TestRebootedForkDoesNotJoinWithItsLog(t *testing.T) {
	s, first := restoreFirstVoter(t, true)
	first.seeds, first.isForked = nil, true
	s.partition(first)
	first.start()
	s.runFor(recoveryTimeout)
	first.writeToFork(2) // The second write makes the commit of the first durable.
	first.powerOff()
	s.partition()
	first.start()
	requireWaiting(t, s, first, "the leader has term")
	requireResumed(t, s, s.nodes[1])
}

func TestRemovedVoterWithdraws(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	removed := followers[0]
	s.partition(removed)
	require.NoError(t, s.waitForOutcome(s.propose(leader, &schema.Change{Action: &schema.Change_Remove{Remove: removed.name}})))
	require.True(t, s.waitForVoters(4))
	s.partition()
	requireWaiting(t, s, removed, "is not a member")
	require.Nil(t, removed.replica.raft)

	s.addVoter(leader, removed)
	require.True(t, s.waitForVoters(5))
}

// restoreTwoDisks leaves a write only on the stopped nodes[2], and starts the others.
func restoreTwoDisks(t *testing.T, rule wrongRule) (s *simulation) {
	s, _, _ = startSimulation(t, 1, nil)
	s.rule, s.hasStaleReceipts = rule, rule == outvoteOneOldDisk
	oldDisks := []simulatedDisk{s.nodes[0].disk, s.nodes[1].disk}
	s.nodes[3].crash(true)
	s.nodes[4].crash(true)
	requireResumed(t, s, s.nodes[0])
	s.nodes[2].crash(true)
	for i, disk := range oldDisks {
		s.nodes[i].powerOff()
		s.nodes[i].disk = disk
	}
	startNodes(s.nodes[0], s.nodes[1], s.nodes[3], s.nodes[4])
	return s
}

func TestTwoOldDisksWaitForTheIntactCopy(t *testing.T) {
	s := restoreTwoDisks(t, correctRules)
	s.resumesOnReceipts = true
	for _, n := range slices.Concat(s.nodes[:2], s.nodes[3:]) {
		n.replica.ResumeOnReceipts = true
	}
	requireWaiting(t, s, s.nodes[0], "waiting for node-02, which may hold later writes")
	// Stopped voters rule out receipts, which here have missed the write.
	agentVersions := recovery.AgentVersions{ExpectedCount: 6, PresentedCount: 6}
	s.presentAgentVersions(&agentVersions)
	requireWaiting(t, s, s.nodes[0], "waiting for node-02, which may hold later writes")

	agentVersions.ClaimedIndex = s.acknowledgedIndex
	s.runFor(time.Second)
	for _, n := range s.nodes[3:] {
		n.powerOff()
		n.start()
	}
	requireWaiting(t, s, s.nodes[0], "a switch reports version")

	// A receipt refutes even the operator.
	agentVersions.HighestIndex = s.acknowledgedIndex
	s.runFor(time.Second)
	s.nodes[3].runStep(s.nodes[3].replica.ConfirmDisks)
	requireWaiting(t, s, s.nodes[0], "was committed, but the best voter's log ends at")
	s.nodes[2].start()
	requireResumed(t, s, s.nodes[0])
}

func TestOutvotingLosesAWriteToTwoOldDisks(t *testing.T) {
	s := restoreTwoDisks(t, outvoteOneOldDisk)
	require.ErrorContains(t, catchPanic(func() error { s.runFor(recoveryTimeout); return nil }), "is lost")
}

func TestPowerCutIsUnattended(t *testing.T) {
	for _, voterCount := range []int{1, 2, 3, 5} {
		s := newSimulation(1, voterCount, 1)
		s.startAll()
		requireResumed(t, s, s.nodes[0])
		for _, n := range s.nodes {
			n.powerOff()
		}
		s.startAll()
		requireResumed(t, s, s.nodes[0])
	}
}

func TestPowerCutThatLosesADiskWaitsForAConfirmation(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	require.NoError(t, s.proposeAndWait(leader))
	for _, n := range s.nodes {
		n.powerOff()
	}
	wiped := followers[0]
	wiped.disk = simulatedDisk{state: &schema.DiskState{}}
	s.startAll()
	requireWaiting(t, s, leader, "waiting for the former disk of "+wiped.name)
	wiped.runStep(wiped.replica.ConfirmDisks)
	requireResumed(t, s, leader)
	require.True(t, s.waitForVoters(5))
}

func TestTwoOldDisksWaitForAnUnmountedIntactDisk(t *testing.T) {
	s := restoreTwoDisks(t, correctRules)
	holder := s.nodes[2]
	intactDisk := holder.disk
	holder.disk, holder.record = simulatedDisk{state: &schema.DiskState{}}, nil
	holder.start()
	requireWaiting(t, s, s.nodes[0], "waiting for the former disk of node-02")
	holder.powerOff()
	holder.disk = intactDisk
	holder.start()
	requireResumed(t, s, s.nodes[0])
}

func TestReceiptsStandInForARemovedSeed(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, func(s *simulation) { s.addEmptyNodes(5) })
	s.resumesOnReceipts = true
	s.propose(leader, &schema.Change{Action: &schema.Change_Remove{Remove: followers[0].name}})
	require.True(t, s.waitForVoters(4))
	s.runFor(time.Second)
	for _, n := range s.nodes {
		n.powerOff()
	}
	startNodes(leader, followers[1], followers[2], followers[3])
	requireWaiting(t, s, leader, "waiting for peer address "+followers[0].getPeerAddress())
	s.presentAgentVersions(&recovery.AgentVersions{ExpectedCount: 3, PresentedCount: 2})
	requireResumed(t, s, leader)
}

func TestReceiptsThatMissAWriteDoNotResumeOldDisks(t *testing.T) {
	s := restoreTwoDisks(t, correctRules)
	for _, n := range s.nodes[3:] {
		n.powerOff()
		n.start()
	}
	s.presentAgentVersions(&recovery.AgentVersions{ExpectedCount: 6, PresentedCount: 6})
	requireWaiting(t, s, s.nodes[0], "waiting for node-02, which may hold later writes; if no running controller's disk was restored from a copy, run `holdfast resume")
	s.nodes[2].start()
	requireResumed(t, s, s.nodes[0])
}

func TestReceiptsStandInForOneAbsentVoter(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	s.resumesOnReceipts = true
	require.NoError(t, s.proposeAndWait(leader))
	for _, n := range s.nodes {
		n.powerOff()
	}
	agentVersions := recovery.AgentVersions{ExpectedCount: 6, PresentedCount: 6, HighestIndex: s.acknowledgedIndex}
	s.presentAgentVersions(&agentVersions)
	startNodes(followers[:3]...)
	requireWaiting(t, s, followers[0], "4 of 5 voters with an intact disk")
	agentVersions.PresentedCount = 3
	s.runFor(time.Second)
	followers[3].start()
	requireWaiting(t, s, followers[0], "receipts from 4 of 6 agents (3 presented)")
	agentVersions.PresentedCount = 4
	requireResumed(t, s, followers[0])
}

func TestConfirmationResumesABareMajority(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for confirmerIndex := range 2 {
			s := newSimulation(1, voterCount, 0)
			s.startAll()
			for _, n := range s.nodes[schema.GetMajoritySize(voterCount):] {
				n.crash(true)
			}
			rebooted, confirmer := s.nodes[0], s.nodes[confirmerIndex]
			requireResumed(t, s, rebooted)
			for range 2 {
				// The second round shows that the confirmation did not outlive the process.
				rebooted.powerOff()
				rebooted.start()
				requireWaiting(t, s, rebooted, "holdfast resume --disks-not-restored")
				confirmer.runStep(confirmer.replica.ConfirmDisks)
				requireResumed(t, s, rebooted)
			}
		}
	}
}

func TestConfirmationDoesNotRestoreALostDisk(t *testing.T) {
	s := newSimulation(1, 3, 0)
	oldDisk := s.nodes[0].disk
	startNodes(s.nodes[:2]...)
	requireResumed(t, s, s.nodes[0])
	s.nodes[0].crash(true)
	s.nodes[1].crash(true)
	s.nodes[0].disk = oldDisk
	startNodes(s.nodes[0], s.nodes[2])
	s.runFor(time.Second)
	s.nodes[2].runStep(s.nodes[2].replica.ConfirmDisks)
	requireWaiting(t, s, s.nodes[0], "force-quorum")
}
