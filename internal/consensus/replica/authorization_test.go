package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// The memberships have no origin, as in a cluster that an earlier release founded.
func TestNonMemberIsIgnored(t *testing.T) {
	for _, hasLeader := range []bool{true, false} {
		s := newSimulation(1, 3, 0)
		voters := s.nodes
		s.addEmptyNodes(4)
		spare := s.nodes[3]
		foreign := voters[0].disk.membership.CloneVT()
		for _, member := range foreign.Members {
			member.Voter = false
		}
		foreign.Index, foreign.Members = 500, append(foreign.Members, &schema.Member{Name: spare.name, PeerAddress: spare.getPeerAddress(), Id: 4, Voter: true})
		spare.disk = simulatedDisk{state: NewFoundingState("simulated", foreign.Members[3], 500, 1), membership: foreign}
		spare.disk.state.Term, spare.isForked = 50, true
		record, _ := NewRecord(spare.disk.state)
		spare.record = &record
		for _, n := range s.nodes {
			n.seeds = nil
		}
		startNodes(voters...)
		requireResumed(t, s, voters[0])
		if !hasLeader {
			voters[1].crash(true)
			voters[2].crash(true)
		}

		spare.start()
		s.runFor(recoveryTimeout)
		require.Equal(t, spare.name, spare.replica.GetStatus().Leader)
		startNodes(voters...)
		requireResumed(t, s, voters[0])
		for _, n := range voters {
			require.True(t, n.isHealthy(), n.replica.GetStatus().Detail)
			require.Less(t, n.replica.term, uint64(50))
			require.Nil(t, n.replica.newestMembership.FindPeer(spare.name))
		}
	}
}

func TestNonMemberNeitherFencesNorConfirmsNorTransfers(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	s.addEmptyNodes(6)
	send := func(to *simulatedNode, control *schema.Control) {
		to.runStep(func() { to.replica.Receive(s.nodes[5].name, schema.Message{Control: control}) })
		s.runFor(time.Second)
	}
	send(leader, &schema.Control{Body: &schema.Control_TransferRequest{TransferRequest: &schema.TransferRequest{Name: followers[0].name}}})
	require.Equal(t, leader.name, s.findLeader().name)

	rebooted := followers[0]
	rebooted.powerOff()
	s.partition(rebooted)
	rebooted.start()
	send(rebooted, &schema.Control{Body: &schema.Control_Probe{Probe: &schema.Probe{FenceTerm: 50, ConfirmedNonce: rebooted.replica.nonce}}})
	require.Less(t, rebooted.replica.term, uint64(50))
	require.False(t, rebooted.replica.recovery.isConfirmed)
}

func TestCheckpointThatContradictsTheCommittedLogIsRefused(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	founding := leader.replica.membership
	require.NoError(t, s.removeMember(leader, followers[1]))
	require.True(t, s.waitForVoters(4))
	r := followers[0].replica
	end, other := r.log.getEnd(), r.membership.CloneVT()
	other.Members[0].Id += 100
	skipped := r.membership.CloneVT()
	require.NoError(t, s.proposeAndWait(followers[0]))
	skipped.Index++
	senderTerm := r.term - 1
	check := func(sender *simulatedNode, index, term uint64, membership *schema.Membership) error {
		return r.CheckCheckpoint(sender.name, &raftpb.Message{Term: new(senderTerm), Snapshot: &raftpb.Snapshot{
			Data: schema.MustMarshal(membership), Metadata: &raftpb.SnapshotMetadata{Index: new(index), Term: new(term)},
		}})
	}
	s.runFor(time.Second)
	require.NoError(t, check(leader, end.Index+100, end.Term+1, r.membership))
	require.NoError(t, check(leader, founding.Index, 1, founding))
	require.ErrorContains(t, check(followers[1], end.Index+100, end.Term+1, r.membership), "not a member")
	require.ErrorContains(t, check(leader, end.Index, end.Term+1, r.membership), "contradicts the committed log")
	require.ErrorContains(t, check(leader, end.Index+100, end.Term-1, r.membership), "contradicts the committed log")
	for _, membership := range []*schema.Membership{founding, other, skipped} {
		require.ErrorContains(t, check(leader, end.Index+100, end.Term+1, membership), "contradicts the committed one")
	}

	// Only a current leader's checkpoint shows that this replica is the fork.
	require.False(t, r.state.IsDiverged)
	senderTerm = r.term
	require.Error(t, check(leader, end.Index, end.Term+1, r.membership))
	require.True(t, r.state.IsDiverged)

	// A restart sets the directory aside only if the mark is durable.
	require.False(t, r.durableState.IsDiverged)
	require.NotContains(t, r.GetStatus().Detail, "restart")
	s.runFor(time.Second)
	require.Contains(t, r.GetStatus().Detail, "restart")
}

func TestDivergedVoterWithTheLongerLogAnswersNoRead(t *testing.T) {
	s := newSimulation(1, 3, 0)
	restored, holder, lagging := s.nodes[0], s.nodes[1], s.nodes[2]
	restored.isForked, holder.isForked = true, true // The history is that after the false confirmation.
	oldDisk := restored.disk
	startNodes(restored, holder)
	s.runFor(time.Second)
	holder.writeToFork(20)
	holder.crash(true)
	restored.powerOff()
	restored.disk, restored.isForked = oldDisk, false
	startNodes(restored, lagging)
	s.runFor(time.Second)
	restored.runStep(restored.replica.ConfirmDisks)
	requireResumed(t, s, restored)

	holder.start()
	requireWaiting(t, s, holder, "diverged")
	require.False(t, holder.replica.GetReplicaLag().IsValid)
	require.NoError(t, s.proposeAndWait(lagging))
}

// The seed was initialized with the cluster's ID at a later feature version, and the cluster has no origin.
func TestSeedOfAnotherFoundingIsNoEvidence(t *testing.T) {
	s := newSimulation(1, 3, 0)
	voters := s.nodes
	s.addEmptyNodes(4)
	startNodes(voters...)
	requireResumed(t, s, voters[0])
	spare, foreign := s.nodes[3], voters[0].disk.membership.CloneVT()
	foreign.Index, foreign.Members = 2, append(foreign.Members, &schema.Member{Name: spare.name, PeerAddress: spare.getPeerAddress(), Id: 4, Voter: true})
	foreign.SetOrigin()
	spare.disk = simulatedDisk{state: NewFoundingState("simulated", foreign.Members[3], 2, 1), membership: foreign}
	for _, n := range voters {
		n.powerOff()
	}
	s.startAll()
	requireWaiting(t, s, voters[0], "waiting for peer address "+spare.getPeerAddress())
	voters[0].runStep(voters[0].replica.ConfirmDisks)
	requireResumed(t, s, voters[0])
}

func TestLaggingMemberAcceptsLaterMembersWithoutRecordedAncestors(t *testing.T) {
	s := newSimulation(1, 3, 0)
	s.addEmptyNodes(5)
	lagging := s.nodes[0]
	lagging.seeds = nil
	s.startAll()
	requireResumed(t, s, lagging)
	lagging.crash(true)
	for index, old := range s.nodes[1:3] {
		s.runFor(time.Second)
		added := s.nodes[3+index]
		member := &schema.Member{Name: added.name, PeerAddress: added.getPeerAddress(), Promote: true, Replaces: old.name}
		require.NoError(t, s.waitForOutcome(s.propose(s.findLeader(), &schema.Change{Action: &schema.Change_Add{Add: member}})))
		s.runFor(time.Second)
		old.crash(true)
	}
	for _, n := range s.nodes[3:] { // As a leader of an earlier release leaves them.
		n.replica.membership.AncestorDigests = nil
	}
	lagging.start()
	requireResumed(t, s, lagging)
}

// The founder that is down was initialized by an earlier release, and the others by this one.
func TestFounderWithoutAnOriginRecognizesItsCluster(t *testing.T) {
	for _, isRemovedAgain := range []bool{false, true} {
		s := newSimulation(1, 3, 0)
		absent, others := s.nodes[0], s.nodes[1:]
		for _, n := range others {
			n.disk.membership = n.disk.membership.CloneVT()
			n.disk.membership.SetOrigin()
		}
		s.startAll()
		requireResumed(t, s, absent)
		absent.powerOff()
		requireResumed(t, s, others[0])
		added := &schema.Member{Name: "node-09", PeerAddress: "node-09:1"}
		s.nodes = append(s.nodes, &simulatedNode{simulation: s, name: added.Name})
		require.NoError(t, s.waitForOutcome(s.propose(others[0], &schema.Change{Action: &schema.Change_Add{Add: added}})))
		if isRemovedAgain {
			require.NoError(t, s.waitForOutcome(s.propose(others[0], &schema.Change{Action: &schema.Change_Remove{Remove: added.Name}})))
		}
		s.runFor(time.Second)
		for _, n := range others { // A leader of the earlier release keeps the origin, and records no ancestor.
			n.replica.membership.AncestorDigests = nil
		}
		absent.start()
		requireResumed(t, s, absent)
	}
}

func TestLaterMembershipOfAnotherFoundingIsRecognizedWithoutAnOrigin(t *testing.T) {
	_, _, followers := startSimulation(t, 1, nil)
	r := followers[0].replica
	founding := r.membership.CloneVT()
	founding.SetOrigin()
	founding.Index++
	require.True(t, r.isOtherFounding(founding), "a member was initialized again at a later feature version")

	// A leader of the earlier release keeps the origin at an addition, and records no ancestor.
	extended := founding.CloneVT()
	extended.Index = r.committedIndex + 100
	extended.Members = append(extended.Members, &schema.Member{Name: "node-09", PeerAddress: "node-09:1"})
	require.False(t, r.isOtherFounding(extended))
	extended.SetOrigin()
	require.True(t, r.isOtherFounding(extended))
}
