package health

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// All durations in this file are virtual, so they do not depend on the machine.

var uniformLossDuration = flag.Duration("uniform-loss-duration", time.Minute, "virtual time for which a uniform loss must cause no verdict")

type injectedFault struct {
	inject func(*simulatedNode)
	cause  Cause
	// maxDetectionTime applies to the median of the seeds, and three times it to the worst.
	maxDetectionTime time.Duration
}

var faults = map[string]injectedFault{
	"pause":        {func(n *simulatedNode) { n.pause(time.Hour) }, CauseSilent, 75 * ms},
	"isolation":    {func(n *simulatedNode) { n.setBlocked(true) }, CauseSilent, 75 * ms},
	"cannot_send":  {func(n *simulatedNode) { n.changeOutbound(func(p *path) { p.isBlocked = true }) }, CauseSilent, 75 * ms},
	"cannot_hear":  {func(n *simulatedNode) { n.changeInbound(func(p *path) { p.isBlocked = true }) }, CauseSlowLink, 130 * ms},
	"slow_link":    {func(n *simulatedNode) { n.changeOutbound(func(p *path) { p.delay = 40 * ms }) }, CauseSlowLink, 170 * ms},
	"mtu_outbound": {func(n *simulatedNode) { n.changeOutbound(func(p *path) { p.dropsLargePackets = true }) }, CauseBulkStalled, 130 * ms},
	"mtu_inbound":  {func(n *simulatedNode) { n.changeInbound(func(p *path) { p.dropsLargePackets = true }) }, CauseBulkStalled, 130 * ms},
	"loss_sent":    {func(n *simulatedNode) { n.changeOutbound(func(p *path) { p.lossRate = 0.1 }) }, CauseLossyLink, 150 * ms},
	"loss_received": {
		func(n *simulatedNode) { n.changeInbound(func(p *path) { p.lossRate = 0.1 }) }, CauseLossyLink, 1500 * ms,
	},
	"starved":          {func(n *simulatedNode) { n.runInterval = 25 * ms }, CauseStarved, 300 * ms},
	"slow_disk":        {func(n *simulatedNode) { n.progress.SyncDelay = 100 * ms }, CauseSlowDisk, 1100 * ms},
	"slow_apply":       {func(n *simulatedNode) { n.progress.ApplyDelay = 200 * ms }, CauseSlowApply, 350 * ms},
	"slow_replication": {func(n *simulatedNode) { n.progress.ReplicationDelay = 300 * ms }, CauseSlowApply, 150 * ms},
}

func TestFaultIsDetectedNamedAndReleased(t *testing.T) {
	for name, fault := range faults {
		for role, index := range map[string]int{"leader": 0, "follower": 1, "non_voter": 5} {
			t.Run(name+"/"+role, func(t *testing.T) {
				t.Parallel()
				var durations []time.Duration
				for seed := range uint64(5) {
					s := newSimulation(seed, 5, 1, nil)
					faulty := s.nodes[index]
					fault.inject(faulty)
					durations = append(durations, s.runUntil(5*time.Second, faulty.isSuspected))
					if seed > 0 {
						continue
					}
					s.runFor(time.Second)
					for _, n := range s.nodes[2:5] {
						require.Len(t, n.detector.GetSuspects(), 1)
						require.Equal(t, fault.cause, n.detector.GetSuspects()[0].Cause)
					}
					s.heal()
					require.InDelta(t, DefaultHoldDown, s.runUntil(time.Minute, func() bool { return !faulty.isSuspected() }), float64(1500*ms))
					require.Len(t, s.verdicts, 1)
				}
				slices.Sort(durations)
				t.Logf("median %v, worst %v", durations[2], durations[4])
				require.LessOrEqual(t, durations[2], fault.maxDetectionTime)
				require.LessOrEqual(t, durations[4], 3*fault.maxDetectionTime)
			})
		}
	}
}

func TestDiskWithSyncsBelowTheThresholdIsNotSuspected(t *testing.T) {
	s := newSimulation(1, 3, 0, nil)
	s.nodes[0].progress.SyncDelay = 2 * 18 * ms
	s.runFor(5 * time.Second)
	require.Empty(t, s.verdicts)
}

func TestSuspectLearnsItsVerdict(t *testing.T) {
	s := newSimulation(1, 3, 0, nil)
	faults["slow_disk"].inject(s.nodes[0])
	s.runFor(2 * time.Second)
	require.Equal(t, []Suspect{{Name: "node-00", Cause: CauseSlowDisk}}, s.nodes[0].detector.GetSuspects())
	s.heal()
	s.runFor(time.Second)
	require.Equal(t, []Suspect{{Name: "node-00", Cause: CauseSlowDisk, IsRecovering: true}}, s.nodes[0].detector.GetSuspects())
}

func TestSharedConditionsCauseNoVerdict(t *testing.T) {
	applyToAll := func(name string) func(*simulation) {
		return func(s *simulation) {
			for _, n := range s.nodes {
				faults[name].inject(n)
				s.runFor(3 * ms)
			}
		}
	}
	for name, inject := range map[string]func(*simulation){
		"all_disks_slow":  applyToAll("slow_disk"),
		"all_apply_late":  applyToAll("slow_apply"),
		"all_starved":     applyToAll("starved"),
		"all_links_slow":  applyToAll("slow_link"),
		"all_paused":      applyToAll("pause"),
		"mtu_everywhere":  applyToAll("mtu_outbound"),
		"one_path_broken": func(s *simulation) { s.nodes[0].outbound["node-01"].isBlocked = true },
		"one_path_lossy":  func(s *simulation) { s.nodes[0].outbound["node-01"].lossRate = 0.1 },
		"slow_link_between_sites": func(s *simulation) {
			s.forEachPath(func(p *path) {
				if (p.from.name < "node-02") != (p.to.name < "node-02") {
					p.delay = 40 * ms
				}
			})
		},
		"overloaded_leader": func(s *simulation) {
			s.nodes[0].cpuCores = 7
			s.runFor(50 * ms)
			s.nodes[0].runInterval, s.nodes[0].progress.ApplyDelay = 25*ms, time.Second
		},
		"large_entry_in_flight": func(s *simulation) {
			s.nodes[0].progress.IsTransferring = true
			s.runFor(20 * ms)
			s.nodes[0].changeOutbound(func(p *path) { p.delay, p.lossRate = 100*ms, 0.1 })
		},
		"one_slow_sync": func(s *simulation) {
			s.nodes[0].progress.SyncDelay = 300 * ms
			s.runFor(300 * ms)
			s.heal()
		},
		"one_short_stall": func(s *simulation) { s.nodes[0].pause(45 * ms) },
		"wide_transaction_without_a_speculation_on_one": func(s *simulation) {
			for _, n := range s.nodes {
				n.cpuCores = 3 // They send its changes.
			}
			s.nodes[1].cpuCores, s.nodes[1].progress.ApplyDelay = 1.2, time.Second
			s.runFor(2 * time.Second)
			s.heal()
		},
		"short_delay_during_a_slow_sync": func(s *simulation) {
			faults["slow_disk"].inject(s.nodes[0])
			s.runFor(500 * ms)
			s.nodes[0].changeOutbound(func(p *path) { p.delay = 35 * ms })
			s.runFor(30 * ms)
			s.heal()
		},
		"short_series_of_stalls": func(s *simulation) {
			for range 3 {
				s.nodes[1].pause(40 * ms)
				s.runFor(42 * ms)
			}
		},
		"blocked_state_machine_that_resumes": func(s *simulation) {
			s.nodes[1].progress.ApplyDelay = 400 * ms
			s.runFor(200 * ms)
			s.heal()
		},
		"overflow_of_a_queue": func(s *simulation) {
			for range 4 {
				s.nodes[1].changeOutbound(func(p *path) { p.counts.Lost += 20 })
				s.runFor(probeInterval)
			}
		},
		"entry_is_slow_on_all_and_slowest_on_one": func(s *simulation) {
			applyToAll("slow_apply")(s)
			s.runFor(500 * ms)
			s.heal()
			faults["slow_apply"].inject(s.nodes[0])
			s.runFor(500 * ms)
			s.heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				s := newSimulation(seed, 5, 0, nil)
				inject(s)
				s.runFor(5 * time.Second)
				s.heal()
				s.runFor(2 * time.Second)
				require.Empty(t, s.verdicts)
			}
		})
	}
}

func TestDistantVoterIsNotSuspected(t *testing.T) {
	s := newSimulation(1, 5, 0, func(s *simulation) {
		s.nodes[0].changeOutbound(func(p *path) { p.delay = 40 * ms })
		s.nodes[0].changeInbound(func(p *path) { p.delay = 40 * ms })
	})
	s.runFor(5 * time.Second)
	require.Empty(t, s.verdicts)
}

func TestUniformLossCausesNoVerdict(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 5, 1, func(s *simulation) { s.forEachPath(func(p *path) { p.lossRate = 0.005 }) })
	s.runFor(*uniformLossDuration)
	require.Empty(t, s.verdicts)
	s.nodes[0].pause(time.Hour)
	require.Less(t, s.runUntil(time.Second, s.nodes[0].isSuspected), 90*ms)
}

func TestTimeoutAdaptsToRecurringStalls(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 5, 0, nil)
	stallAll := func(duration time.Duration) {
		for _, n := range s.nodes {
			n.pause(duration)
			s.runFor(300 * ms)
		}
	}
	for range 60 {
		stallAll(40 * ms)
	}
	stallAll(80 * ms)
	require.Empty(t, s.verdicts)
	s.runFor(90 * time.Second)
	require.Equal(t, DefaultFailureTimeout, s.observer.detector.GetTimeout())
}

func TestAtMostAMinorityIsSuspected(t *testing.T) {
	s := newSimulation(1, 5, 0, nil)
	faults["slow_disk"].inject(s.nodes[0])
	faults["mtu_outbound"].inject(s.nodes[1])
	s.runFor(2 * time.Second)
	expected := []Suspect{{Name: "node-00", Cause: CauseSlowDisk}, {Name: "node-01", Cause: CauseBulkStalled}}
	require.Equal(t, expected, s.observer.detector.GetSuspects())

	faults["slow_apply"].inject(s.nodes[2])
	s.runFor(2 * time.Second)
	require.Equal(t, expected, s.observer.detector.GetSuspects())

	s.nodes[2].pause(time.Hour)
	require.Less(t, s.runUntil(time.Second, s.nodes[2].isSuspected), 300*ms, "a silent member displaces a slow one")

	// A real failure displaces a member that only waits for its hold-down.
	s.heal()
	s.runFor(time.Second)
	s.nodes[3].pause(time.Hour)
	require.Less(t, s.runUntil(time.Second, s.nodes[3].isSuspected), 300*ms)
	require.Len(t, s.observer.detector.GetSuspects(), 2)
}

func TestOldVotesAreIgnored(t *testing.T) {
	s := newSimulation(1, 5, 0, nil)
	s.nodes[0].changeInbound(func(p *path) { p.delay = 3 * time.Second })
	s.nodes[1].pause(time.Second)
	require.Equal(t, 5*time.Second, s.runUntil(5*time.Second, func() bool { return len(s.nodes[0].detector.GetSuspects()) > 0 }))
}

func TestHoldDownGrowsWithRepeats(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 3, 0, nil)
	measureHoldDown := func() time.Duration {
		s.nodes[0].pause(1100 * ms)
		s.runFor(1100 * ms)
		return s.runUntil(time.Hour, func() bool { return !s.nodes[0].isSuspected() }).Round(time.Second)
	}
	for _, expected := range []time.Duration{5, 10, 20, 20, 20} {
		require.Equal(t, expected*time.Second, measureHoldDown())
		s.runFor(2 * time.Second)
	}
	s.runFor(time.Minute)
	require.Equal(t, DefaultHoldDown, measureHoldDown())
}

func TestFlappingMemberIsSuspectedOnce(t *testing.T) {
	s := newSimulation(1, 5, 0, nil)
	for range 10 {
		s.nodes[0].setBlocked(true)
		s.runFor(400 * ms)
		s.nodes[0].setBlocked(false)
		s.runFor(600 * ms)
	}
	require.Equal(t, []Suspect{{Name: "node-00", Cause: CauseFlapping, IsRecovering: true}}, s.observer.detector.GetSuspects())
	require.Len(t, s.verdicts, 1)
}

func TestSeriesOfStallsCausesFewVerdicts(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 5, 0, nil)
	for range 90 {
		s.nodes[s.random.IntN(4)].pause(150 * ms)
		s.runFor(2 * time.Second)
	}
	t.Logf("%d verdicts", len(s.verdicts))
	require.NotEmpty(t, s.verdicts)
	const maxVerdictsPerMinute = 8
	for index := maxVerdictsPerMinute; index < len(s.verdicts); index++ {
		require.Greater(t, s.verdicts[index].at-s.verdicts[index-maxVerdictsPerMinute].at, time.Minute)
	}
	s.nodes[0].pause(time.Hour)
	require.Less(t, s.runUntil(time.Second, s.nodes[0].isSuspected), 450*ms)
}

func TestMemberThatStartsLateIsSuspectedWithoutHoldDown(t *testing.T) {
	s := newSimulation(1, 5, 0, func(s *simulation) { s.nodes[0].isStopped = true })
	require.Equal(t, []Suspect{{Name: "node-00", Cause: CauseSilent}}, s.observer.detector.GetSuspects())
	s.nodes[1].pause(time.Hour)
	require.Less(t, s.runUntil(time.Second, s.nodes[1].isSuspected), 80*ms)

	s.nodes[0].isStopped = false
	s.runFor(50 * ms)
	require.Equal(t, []Suspect{{Name: "node-01", Cause: CauseSilent}}, s.observer.detector.GetSuspects())
}

func TestLargeClusterDetectsTheLossOfASiteAtBoundedCost(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 5, 40, nil)
	s.packetCount = 0
	s.runFor(time.Second)
	t.Logf("%d probes/s", s.packetCount)
	require.Less(t, s.packetCount, 21_000)

	var expected []Suspect
	for _, n := range slices.Concat(s.nodes[:2], s.nodes[5:21]) {
		n.setBlocked(true)
		expected = append(expected, Suspect{Name: n.name, Cause: CauseSilent})
	}
	s.runFor(120 * ms)
	require.Equal(t, expected, s.nodes[44].detector.GetSuspects())
	require.Len(t, s.verdicts, len(expected), fmt.Sprint(s.verdicts))
}

func TestDegradedMembersDoNotDisplaceEachOtherRepeatedly(t *testing.T) {
	s := newSimulation(1, 5, 0, nil)
	for round := range 12 {
		s.heal()
		s.nodes[round%3].changeOutbound(func(p *path) { p.delay = 40 * ms })
		s.runFor(600 * ms)
	}
	require.Len(t, s.verdicts, 2)
}
