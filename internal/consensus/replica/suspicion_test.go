package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus/health"
	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// startWrongVerdicts replaces the detectors with verdicts that have nothing to do with the faults, and
// never end. Each node learns of them late, by up to 300 ms, and one in four makes up its own.
func (s *simulation) startWrongVerdicts(seed uint64) {
	const period = 400 * time.Millisecond
	causes := []health.Cause{health.CauseSilent, health.CauseSlowLink, health.CauseSlowDisk}
	type key struct {
		node  *simulatedNode
		round time.Duration
	}
	verdicts := map[key][]health.Suspect{}
	s.getVerdicts = func(n *simulatedNode) []health.Suspect {
		index := uint64(slices.Index(s.nodes, n))
		round := (s.now + time.Duration((seed+index)%4)*100*time.Millisecond) / period
		suspects, exists := verdicts[key{n, round}]
		if exists {
			return suspects
		}
		random := rand.New(rand.NewPCG(seed, uint64(round)))
		if (seed+index+uint64(round))%4 == 0 {
			random = rand.New(rand.NewPCG(seed+index+1, uint64(round)))
		}
		for _, other := range s.nodes {
			if random.IntN(4) == 0 {
				suspects = append(suspects, health.Suspect{Name: other.name, Cause: causes[random.IntN(len(causes))], IsRecovering: random.IntN(3) == 0})
			}
		}
		verdicts[key{n, round}] = suspects
		return suspects
	}
}

// startSteadySimulation is startSimulation under load, once the detectors have measured the jitter.
func startSteadySimulation(t *testing.T, seed uint64, configure func(*simulation)) (s *simulation, leader *simulatedNode, followers []*simulatedNode) {
	t.Helper()
	s, leader, followers = startSimulation(t, seed, configure)
	s.runFor(3 * time.Second)
	s.startLoad(5 * time.Millisecond)
	s.runFor(100 * time.Millisecond)
	return s, leader, followers
}

// measureWorstOutage returns the longest wait of consecutive proposals through n.
func (s *simulation) measureWorstOutage(n *simulatedNode, duration time.Duration) (worst time.Duration) {
	for endsAt := s.now + duration; s.now < endsAt; s.runFor(5 * time.Millisecond) {
		worst = max(worst, s.measureOutage(n))
	}
	return worst
}

func (s *simulation) dropLargePackets(n *simulatedNode) {
	for _, other := range s.nodes {
		s.getLink(n, other).dropsLargePackets, s.getLink(other, n).dropsLargePackets = true, true
	}
}

func TestFaultyLeaderIsReplacedAndNamed(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		inject    func(*simulation, *simulatedNode)
		cause     health.Cause
		maxOutage time.Duration
	}{
		"pause":     {func(_ *simulation, n *simulatedNode) { n.pause(time.Hour) }, health.CauseSilent, 85 * ms},
		"isolation": {func(s *simulation, n *simulatedNode) { s.partition(n) }, health.CauseSilent, 85 * ms},
		"mtu":       {(*simulation).dropLargePackets, health.CauseBulkStalled, 140 * ms},
		"slow_link": {func(s *simulation, n *simulatedNode) {
			for _, other := range s.nodes {
				s.getLink(n, other).extraDelay = 40 * ms
			}
		}, health.CauseSlowLink, 140 * ms},
		"slow_disk":  {func(_ *simulation, n *simulatedNode) { n.extraSyncDuration = 100 * ms }, health.CauseSlowDisk, 15 * ms},
		"slow_apply": {func(_ *simulation, n *simulatedNode) { n.applyStalledUntil = time.Hour }, health.CauseSlowApply, 15 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				s, leader, followers := startSteadySimulation(t, seed, nil)
				term := leader.replica.term
				c.inject(s, leader)
				require.Less(t, s.measureWorstOutage(followers[seed], 2*time.Second), c.maxOutage)
				require.Contains(t, followers, s.findLeader())
				for _, n := range followers {
					require.Equal(t, []health.Suspect{{Name: leader.name, Cause: c.cause}}, n.replica.GetSuspects())
					require.Equal(t, term+1, n.replica.term)
				}
			}
		})
	}
}

// The leader's stall ends as the verdict forms, so only two of the four followers see it.
func TestFollowerReturnsToALeaderWhoseVerdictIsWithdrawn(t *testing.T) {
	var suspectingNodes []*simulatedNode
	var verdicts []health.Suspect
	s, leader, followers := startSteadySimulation(t, 1, func(s *simulation) {
		s.getVerdicts = func(n *simulatedNode) []health.Suspect {
			if slices.Contains(suspectingNodes, n) {
				return verdicts
			}
			return nil
		}
	})
	suspectingNodes, verdicts = followers[:2], []health.Suspect{{Name: leader.name, Cause: health.CauseSilent}}
	s.runFor(5 * time.Millisecond)
	require.Nil(t, followers[0].replica.leader)
	verdicts = []health.Suspect{{Name: leader.name, Cause: health.CauseSilent, IsRecovering: true}}
	require.Less(t, s.measureWorstOutage(followers[0], 300*time.Millisecond), 2*tickInterval)
	require.Same(t, leader, s.findLeader())

	// That attempt does not count against the limit.
	suspectingNodes, verdicts = followers, []health.Suspect{{Name: leader.name, Cause: health.CauseSilent}}
	s.runFor(50 * time.Millisecond)
	require.Contains(t, followers, s.findLeader())
}

func TestMemberDoesNotWaitForItsOwnDisk(t *testing.T) {
	s, leader, followers := startSteadySimulation(t, 1, nil)
	leader.extraSyncDuration, followers[0].extraSyncDuration = 100*time.Millisecond, 100*time.Millisecond
	for _, n := range []*simulatedNode{leader, followers[0]} {
		require.Less(t, s.measureWorstOutage(n, 300*time.Millisecond), 10*time.Millisecond)
	}
}

func TestEntryIsNotAppliedBeforeAMajorityHasSyncedIt(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	for _, n := range []*simulatedNode{leader, followers[0], followers[1]} {
		n.diskStalledUntil = s.now + 200*time.Millisecond
	}
	require.GreaterOrEqual(t, s.measureOutage(leader), 200*time.Millisecond)
}

func TestSuspectLeadsOnlyIfNoOtherVoterCan(t *testing.T) {
	s, first, followers := startSteadySimulation(t, 1, nil)
	first.pause(300 * time.Millisecond)
	s.runFor(time.Second)
	// The first leader ranks first, has the whole log, and is in its hold-down.
	s.findLeader().crash(true)
	require.Less(t, s.measureOutage(followers[3]), 20*time.Millisecond+suspectCampaignDelay)
	require.NotSame(t, first, s.findLeader())

	// Only it has the last entry, and all three remaining voters are needed.
	third := s.findLeader()
	for _, n := range followers {
		s.getLink(third, n).isBlocked = true
	}
	s.propose(third, nil)
	s.runFor(5 * time.Millisecond)
	third.crash(true)
	require.Less(t, s.measureOutage(first), 20*time.Millisecond+2*suspectCampaignDelay)
	require.Same(t, first, s.findLeader())
}

func TestTolerantTimeoutOutlastsStalls(t *testing.T) {
	s, leader, followers := startSteadySimulation(t, 1, func(s *simulation) { s.failureTimeout = health.MaxFailureTimeout })
	term := leader.replica.term
	for _, n := range []*simulatedNode{leader, followers[0], leader} {
		n.pause(150 * time.Millisecond)
		require.False(t, s.runUntil(2*time.Second, func() bool { return len(followers[1].replica.GetSuspects()) > 0 }))
	}
	requireSameLeadership(t, s, leader, term)
}

func TestPersistentWrongVerdictsLeaveTheClusterAvailable(t *testing.T) {
	for name, isSuspected := range map[string]func(observer, other *simulatedNode) bool{
		"all_suspect_all": func(_, _ *simulatedNode) bool { return true },
		"two_suspect_all": func(observer, _ *simulatedNode) bool { return observer.name >= "node-03" },
		"all_suspect_two": func(_, other *simulatedNode) bool { return other.name < "node-02" },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(1, 5, 0)
			s.getVerdicts = func(observer *simulatedNode) (suspects []health.Suspect) {
				for _, other := range s.nodes {
					if isSuspected(observer, other) {
						suspects = append(suspects, health.Suspect{Name: other.name, Cause: health.CauseSlowLink})
					}
				}
				return suspects
			}
			s.startAll()
			s.runFor(time.Second)
			require.Less(t, s.measureWorstOutage(s.nodes[4], 8*time.Second), time.Second)
		})
	}
}

func TestLeaderThatCannotCommitIsReplacedWithoutAVerdict(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, func(s *simulation) {
		s.getVerdicts = func(*simulatedNode) []health.Suspect { return nil }
	})
	s.dropLargePackets(leader)
	s.propose(leader, nil)
	require.Less(t, s.measureOutage(followers[0]), 3*time.Second)
}

func TestResumedMemberDoesNotMakeTheLeaderRepeatAppends(t *testing.T) {
	s, paused, _ := startSteadySimulation(t, 1, nil)
	paused.pause(5 * time.Second)
	s.runFor(5*time.Second - time.Millisecond)
	toResumed := s.getLink(s.findLeader(), paused)
	toResumed.messageCount = 0
	s.runFor(5 * time.Millisecond)
	require.Less(t, toResumed.messageCount, 50)
}

// Checkpoints then run ahead of the disks, while terms change.
func TestRandomSchedulesWithSlowDisks(t *testing.T) {
	runSchedules(t, 100, func(seed uint64) (*simulation, func() error) {
		s := &schedule{simulation: newSimulation(seed, 5, 0), voterCount: 5}
		s.hasStaleReceipts = true
		s.startWrongVerdicts(seed)
		return s.simulation, func() error {
			s.startAll()
			stopLoad := s.startLoad(2 * time.Millisecond)
			for range 6 {
				s.nodes[s.random.IntN(2)].extraSyncDuration = s.drawDuration(300 * time.Millisecond)
				switch n := s.drawNode(); s.random.IntN(4) {
				case 0:
					n.crash(true)
					s.restartLater(n)
				case 1:
					s.partitionRandomly()
				default:
					s.heal()
				}
				s.runFor(s.drawDuration(500 * time.Millisecond))
			}
			return s.checkRecovery(stopLoad)
		}
	})
}

func TestMembershipChangeFinishesOnlyOnceItIsInEffect(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	for index, proposer := range []*simulatedNode{followers[0], leader} {
		proposer.extraSyncDuration = 100 * time.Millisecond
		removed := followers[3-index].name
		require.NoError(t, s.waitForOutcome(s.propose(proposer, &schema.Change{Action: &schema.Change_Remove{Remove: removed}})))
		require.Nil(t, proposer.replica.membership.FindMember(removed))
		proposer.extraSyncDuration = 0
		s.runFor(time.Second)
	}
}

func TestFullLinkDefersASlowLinkVerdictForItsDuration(t *testing.T) {
	s, leader, followers := startSteadySimulation(t, 1, nil)
	hasVerdict := func() bool { return len(followers[0].replica.GetSuspects()) > 0 }
	leader.runStep(func() {
		leader.replica.ReportOverload(true)
		leader.replica.ReportTransfer(1) // Its bound, transferGracePeriod, must not apply to the full link.
	})
	s.runFor(20 * time.Millisecond)
	for _, n := range followers {
		s.getLink(leader, n).extraDelay = 40 * time.Millisecond
	}
	for range 190 {
		leader.runStep(func() { leader.replica.ReportOverload(true) })
		require.False(t, s.runUntil(10*time.Millisecond, hasVerdict))
	}
	require.True(t, s.runUntil(500*time.Millisecond, hasVerdict))
	require.Equal(t, []health.Suspect{{Name: leader.name, Cause: health.CauseSlowLink}}, followers[0].replica.GetSuspects())
}

func TestReadRequestsFollowRelaysOnAFullLink(t *testing.T) {
	s, leader, followers := startSimulation(t, 1, nil)
	proposer := followers[0]
	proposer.runStep(func() { proposer.replica.fullLinkUntil = proposer.replica.now + time.Second })
	s.getLink(proposer, leader).dropsLargePackets = true
	s.propose(proposer, nil)
	s.runFor(5 * time.Millisecond)
	expected := proposer.replica.GetReplicaLag().RoundStartedAt
	s.runFor(5 * tickInterval)
	require.Equal(t, expected, proposer.replica.GetReplicaLag().RoundStartedAt, "a replica whose proposals are lost must not appear current")
}
