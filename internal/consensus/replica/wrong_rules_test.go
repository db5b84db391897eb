package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// wrongRule is a simpler recovery rule. Each is imposed from outside the
// replica, by altering what it reads from its disk or its peers.
type wrongRule string

const (
	correctRules     wrongRule = ""
	trustEveryDisk   wrongRule = "trust_every_disk"
	emptyDiskKeepsID wrongRule = "empty_disk_keeps_its_id"
	majoritySuffices wrongRule = "majority_of_answers_suffices"
	lostDisksCount   wrongRule = "lost_disks_count"
	noVoteFloor      wrongRule = "no_vote_floor"
	noFence          wrongRule = "no_fence"
	// outvoteOneOldDisk resumes on n - majority + 2 answers, whichever members are absent.
	outvoteOneOldDisk wrongRule = "outvote_one_old_disk"
	// relayUncommittedEntries is a rule of replication: an upstream sends its whole log.
	relayUncommittedEntries wrongRule = "relay_uncommitted_entries"
)

func (rule wrongRule) alterStart(n *simulatedNode) {
	isEmpty := n.disk.state.ClusterId == ""
	if rule == emptyDiskKeepsID && isEmpty {
		n.disk = n.foundingDisk
	}
	if (rule == emptyDiskKeepsID && isEmpty) || (rule == trustEveryDisk && !isEmpty) {
		record, _ := NewRecord(n.disk.state)
		n.record = &record
	}
}

func (rule wrongRule) alterMessage(from, to *simulatedNode, message schema.Message) schema.Message {
	if rule == relayUncommittedEntries {
		return appendUncommittedEntries(from, message)
	}
	if rule == correctRules || message.Control == nil {
		return message
	}
	control := message.Control.CloneVT()
	if probe := control.GetProbe(); probe != nil && rule == noFence {
		probe.FenceTerm = 0
	}
	report := control.GetReport()
	if report == nil {
		return schema.Message{Control: control}
	}
	report.KnownCommitIndex, report.WasStopped = 0, false
	switch rule {
	case majoritySuffices:
		// One fixed voter is always counted, which lowers the quorum by one.
		report.CountedIds = append(report.CountedIds, report.Membership.FindMember("node-00").GetId())
	case lostDisksCount:
		for _, other := range from.nodes {
			if other.replica != nil && other.replica.state.Condition == schema.Condition_CONDITION_LOST && !from.getLink(other, to).isBlocked {
				report.CountedIds = append(report.CountedIds, report.Membership.FindMember(other.name).GetId())
			}
		}
	case noVoteFloor:
		report.LastTerm, report.LastIndex = 0, 0
	case noFence:
		report.Term = max(report.Term, to.replica.recovery.fenceTerm)
	}
	return schema.Message{Control: control}
}

func appendUncommittedEntries(from *simulatedNode, message schema.Message) schema.Message {
	if !message.IsCascaded() || len(message.Raft.Entries) == 0 {
		return message
	}
	last, extended := message.Raft.Entries[len(message.Raft.Entries)-1], proto.CloneOf(message.Raft)
	if index := slices.Index(from.disk.entries, last); index >= 0 {
		extended.Entries = append(extended.Entries, from.disk.entries[index+1:]...)
	}
	return schema.Message{Raft: extended}
}

func TestSimulationCatchesWrongRules(t *testing.T) {
	if isRaceDetectorEnabled() {
		t.Skip("the search is too slow under the race detector, and each schedule is one goroutine")
	}
	for _, rule := range []wrongRule{trustEveryDisk, emptyDiskKeepsID, majoritySuffices, lostDisksCount, noVoteFloor, relayUncommittedEntries} {
		create := newSchedule
		if rule == relayUncommittedEntries {
			create = newTreeSchedule
		}
		t.Run(string(rule), func(t *testing.T) {
			err := findFailure(20000, func(seed uint64) error { return create(seed, rule).run() }, func(err error) bool { return errors.As(err, &invariantViolation{}) })
			require.Error(t, err)
			t.Log(err)
		})
	}
}

// The window of this counterexample is too narrow for the random schedules: an
// entry reaches its majority with the old disk's forgotten acknowledgement after
// the last member of that majority has reported.
func TestFenceStopsALateCommit(t *testing.T) {
	runScenario := func(rule wrongRule) {
		s, leader, followers := startSimulation(t, 1, nil)
		s.rule, s.hasStaleReceipts = rule, true
		faulty, holder, rebooted, lagging := followers[0], followers[1], followers[2], followers[3]
		oldDisk := faulty.disk
		s.partition(leader, faulty, holder)
		s.getLink(leader, holder).extraDelay = 100 * time.Millisecond
		s.propose(leader, nil)
		s.runFor(3 * time.Millisecond)

		s.partition(leader)
		s.getLink(holder, leader).isBlocked = false
		faulty.crash(false)
		rebooted.crash(false)
		faulty.disk, faulty.record, rebooted.record = oldDisk, nil, nil
		for _, n := range []*simulatedNode{holder, lagging} {
			n.runStep(func() { n.replica.ReportDisconnected(leader.name) })
		}
		s.startAll()
		require.True(t, s.runUntil(90*time.Millisecond, func() bool { return faulty.replica.raft != nil && rebooted.replica.raft != nil }))
		s.partition(leader, holder)
		s.runFor(time.Second)
		require.NoError(t, s.proposeAndWait(faulty))
	}
	runScenario(correctRules)
	require.ErrorContains(t, catchPanic(func() error { runScenario(noFence); return nil }), "committed entry 3")
}
