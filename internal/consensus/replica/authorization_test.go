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
}
