package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// initializeAgain gives n a new disk with the cluster's ID and no origin, as an earlier release does.
// The founders are the first memberCount nodes, and isVoter selects their voters by index.
func (n *simulatedNode) initializeAgain(foundingIndex uint64, memberCount int, isVoter func(index int) bool) {
	n.crash(true)
	membership := &schema.Membership{Index: foundingIndex}
	for i, founder := range n.nodes[:memberCount] {
		membership.Members = append(membership.Members, &schema.Member{Name: founder.name, PeerAddress: founder.getPeerAddress(), Id: uint64(i + 1), Voter: isVoter(i)})
	}
	n.disk = simulatedDisk{state: NewFoundingState("simulated", membership.FindMember(n.name), foundingIndex, 1), membership: membership}
	record, _ := NewRecord(n.disk.state)
	n.record, n.isForked = &record, true
}

func TestMemberThatAnEarlierReleaseInitializedAgainDoesNotLead(t *testing.T) {
	for _, foundingIndex := range []uint64{1, 3} {
		// With 100 writes it sends a checkpoint.
		for _, writeCount := range []int{1, 20, 100} {
			for _, hasChangedMembers := range []bool{false, true} {
				t.Run(fmt.Sprintf("index_%d_writes_%d_changed_members_%t", foundingIndex, writeCount, hasChangedMembers), func(t *testing.T) {
					s := newSimulation(1, 3, 0)
					voters, foreign := s.nodes[:2], s.nodes[2]
					s.startAll()
					requireResumed(t, s, voters[0])
					if hasChangedMembers {
						voters[1].powerOff()
						voters[1].start()
						requireResumed(t, s, voters[1])
					}
					foreign.initializeAgain(foundingIndex, 3, func(index int) bool { return index == 2 })
					foreign.disk.state.Term = 50
					s.partition(foreign)
					foreign.start()
					s.runFor(recoveryTimeout)
					foreign.writeToFork(writeCount)
					s.runFor(time.Second)
					foreign.crash(true)
					s.partition()
					foreign.start()
					for _, n := range voters {
						requireResumed(t, s, n)
						require.False(t, n.disk.state.IsDiverged, "%s took its log for a fork", n.name)
					}

					foreign.crash(true)
					foreign.disk, foreign.isForked = simulatedDisk{state: &schema.DiskState{}}, false
					foreign.start()
					requireResumed(t, s, foreign)
				})
			}
		}
	}
}

// Its log has the voters' term at the end of theirs, and goes on.
func TestOtherFoundingWithTheSameTermIsIgnored(t *testing.T) {
	s := newSimulation(1, 3, 0)
	voters, foreign := s.nodes[:2], s.nodes[2]
	s.startAll()
	requireResumed(t, s, voters[0])
	foreign.initializeAgain(1, 3, func(index int) bool { return index == 2 })
	s.partition(foreign)
	s.runFor(time.Second)
	foreign.start()
	s.runFor(recoveryTimeout)
	foreign.writeToFork(20)
	require.Equal(t, voters[0].replica.term, foreign.replica.term)
	foreign.crash(true)
	foreign.start()
	s.runFor(time.Second)
	s.partition()
	require.NoError(t, catchPanic(func() error {
		for _, n := range voters {
			requireResumed(t, s, n)
			require.False(t, n.disk.state.IsDiverged)
			require.Less(t, n.disk.state.LastIndex, uint64(20), "%s has appended the other founding's entries", n.name)
		}
		return nil
	}))
}

// The seed is initialized with the founders and itself, at a later feature version.
func TestSeedThatAnEarlierReleaseInitializedIsNoEvidence(t *testing.T) {
	s := newSimulation(1, 3, 0)
	voters := s.nodes
	s.addEmptyNodes(4)
	startNodes(voters...)
	for range 3 {
		requireResumed(t, s, voters[0])
	}
	spare := s.nodes[3]
	spare.initializeAgain(3, 4, func(int) bool { return true })
	for _, n := range voters {
		n.powerOff()
	}
	s.startAll()
	requireWaiting(t, s, voters[0], "waiting for peer address "+spare.getPeerAddress())
	voters[0].runStep(voters[0].replica.ConfirmDisks)
	requireResumed(t, s, voters[0])
}

// reuseTerm loses lostWriteCount writes, repeats their term with newWriteCount others, and returns their stopped holder.
// After an election, the leader's append starts at the end of the holder's log and repeats none of its entries.
func reuseTerm(t *testing.T, s *simulation, lostWriteCount, newWriteCount int, hasElection bool) (holder *simulatedNode) {
	restored, holder, lagging := s.nodes[0], s.nodes[1], s.nodes[2]
	restored.isForked, holder.isForked = true, true
	oldDisk, oldRecord := restored.disk, restored.record
	startNodes(restored, holder)
	s.runFor(time.Second)
	holder.writeToFork(lostWriteCount)
	s.runFor(time.Second)
	restored.crash(true)
	holder.crash(true)
	s.runFor(time.Second) // A heartbeat in flight would tell the lagging voter the term.
	restored.disk, restored.record, restored.isForked = oldDisk, oldRecord, false
	startNodes(restored, lagging)
	for range newWriteCount {
		requireResumed(t, s, restored)
	}
	require.Equal(t, holder.disk.state.Term, restored.disk.state.Term)
	if hasElection {
		restored.crash(true)
		restored.start()
		requireResumed(t, s, restored)
	}
	return holder
}

func checkReusedTermIsNoticed(t *testing.T, s *simulation, holder *simulatedNode) {
	holder.start()
	s.runFor(recoveryTimeout)
	require.True(t, holder.disk.state.IsDiverged, "the other history was not noticed")
	requireWaiting(t, s, holder, "diverged")
	require.False(t, holder.replica.GetReplicaLag().IsValid, "it has answered from the lost history")
	require.NoError(t, s.proposeAndWait(s.nodes[2]))
}

// With 100 writes, the lost history has been compacted beyond the new one.
func TestHistoriesThatReuseATermAreToldApart(t *testing.T) {
	for _, lostWriteCount := range []int{1, 2, 3, 4, 20, 100} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprintf("lost_writes_%d_seed_%d", lostWriteCount, seed), func(t *testing.T) {
				for _, hasElection := range []bool{false, true} {
					s := newSimulation(seed, 3, 0)
					checkReusedTermIsNoticed(t, s, reuseTerm(t, s, lostWriteCount, 3, hasElection))
				}
			})
		}
	}
}

// checkLogWithoutACommand leaves the holder's log as after it has installed a checkpoint. Releases 1 to 3 stored no digest with that.
func checkLogWithoutACommand(t *testing.T, hasElection, hasDigest bool) {
	s := newSimulation(1, 3, 0)
	holder := reuseTerm(t, s, 2, 3, hasElection)
	state := holder.disk.state.CloneVT()
	state.CommitIndex, state.CheckpointIndex, state.CompactedIndex = state.LastIndex, state.LastIndex, state.LastIndex
	state.CheckpointTerm, state.CompactedTerm = state.Term, state.Term
	if hasDigest {
		lastEntry := holder.disk.entries[len(holder.disk.entries)-1]
		state.CompactedDigest = &schema.EntryDigest{Term: state.Term, Index: state.LastIndex, Digest: schema.ComputeEntryDigest(0, lastEntry)}
	}
	holder.disk = holder.disk.withWrite(&Write{State: state})
	checkReusedTermIsNoticed(t, s, holder)
}

func TestLogWithoutACommandIsToldApart(t *testing.T) {
	checkLogWithoutACommand(t, false, true)
	checkLogWithoutACommand(t, true, true)
}

// The lost history ends at index 8, up to which both other voters have compacted the new one before their start.
func TestReusedTermIsNoticedAtTheCompactedIndex(t *testing.T) {
	s := newSimulation(1, 3, 0)
	holder := reuseTerm(t, s, 6, 6, false)
	others := []*simulatedNode{s.nodes[0], s.nodes[2]}
	s.runFor(time.Second)
	for range 2 { // The log is compacted to the checkpoint before the last.
		for _, n := range others {
			n.runStep(func() { n.replica.RecordCheckpoint(n.appliedIndex, n.replica.term) })
		}
		requireResumed(t, s, others[0])
		s.runFor(time.Second)
	}
	for _, n := range others {
		require.Equal(t, holder.disk.state.LastIndex, n.disk.state.CompactedIndex)
		n.crash(true)
	}
	startNodes(others...)
	requireResumed(t, s, others[0])
	checkReusedTermIsNoticed(t, s, holder)
}

func TestInstalledCheckpointKeepsItsDigest(t *testing.T) {
	s := newSimulation(1, 3, 0)
	absent := s.nodes[2]
	startNodes(s.nodes[:2]...)
	requireResumed(t, s, s.nodes[0])
	for s.findLeader().disk.state.CompactedIndex == 1 {
		require.NoError(t, s.proposeAndWait(s.nodes[0]))
	}
	absent.start()
	requireResumed(t, s, absent)
	state := absent.disk.state.CloneVT()
	require.Equal(t, state.CheckpointIndex, state.CompactedIndex)
	expectedDigest := s.findLeader().replica.log.getDigest(state.CompactedIndex)
	require.NotZero(t, expectedDigest)
	require.Equal(t, expectedDigest, NewLog(state).getDigest(state.CompactedIndex))

	state.CompactedIndex++ // An earlier release compacts the log, and keeps the field.
	require.Zero(t, NewLog(state).getDigest(state.CompactedIndex))
}

func TestAppendShowsAReusedTerm(t *testing.T) {
	// Each letter is a command, and a dot is the empty entry that begins the next term.
	build := func(commands string) (*Log, []*raftpb.Entry) {
		log, term := NewLog(&schema.DiskState{CompactedTerm: 1}), uint64(1)
		var entries []*raftpb.Entry
		for i, command := range commands {
			entry := schema.NewCommandEntry(schema.EntryHeader{Nonce: uint64(command)}, []byte("command"))
			if command == '.' {
				entry, term = &raftpb.Entry{}, term+1
			}
			entry.Index, entry.Term = new(uint64(i+1)), new(term)
			log.Append(entry)
			entries = append(entries, entry)
		}
		return log, entries
	}
	for _, test := range []struct {
		follower, leader    string
		precedingIndex      uint64
		hasDigest, isReused bool
	}{
		{"ab", "abc", 2, true, false},
		{"ax", "abc", 2, true, true},
		{"ax.", "ab.c", 3, true, true},
		{"axy", "abcd", 1, true, true},
		{"axy", "abcd", 1, false, true},
		{"abx", "ab.c", 2, true, false}, // Raft replaces an entry of another term.
		{"a", "abc", 2, true, false},
	} {
		follower, _ := build(test.follower)
		leader, entries := build(test.leader)
		message := &raftpb.Message{Index: new(test.precedingIndex), LogTerm: new(leader.getTerm(test.precedingIndex)), Entries: entries[test.precedingIndex:]}
		if test.hasDigest {
			leader.attachDigest(message)
		}
		require.Equal(t, test.isReused, follower.describeReusedTerm(message) != "", "%+v", test)
	}
}

// The other founding's leader ignores the voters' answers, so it sends no append that would expose its log.
func TestLeaderThatIgnoresAVoterDoesNotKeepItAsAFollower(t *testing.T) {
	s := newSimulation(1, 3, 0)
	voters, foreign := s.nodes[:2], s.nodes[2]
	s.startAll()
	requireResumed(t, s, voters[0])
	foreign.initializeAgain(1, 3, func(index int) bool { return index == 2 })
	foreign.disk.state.Term = 50
	s.partition(foreign)
	foreign.start()
	s.runFor(recoveryTimeout)
	require.Equal(t, foreign, s.findLeader())
	for _, n := range voters {
		foreign.replica.getPeer(n.name).contradiction = &contradiction{evidence: "planted"}
	}
	s.partition()
	s.runFor(time.Second)
	for _, n := range voters {
		requireResumed(t, s, n)
	}
}
