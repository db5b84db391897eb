package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledHostIsNotLossy(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		s := newSimulation(seed, 5, 0, func(s *simulation) { s.forEachPath(func(p *path) { p.lossRate = 0.005 }) })
		for range 40 {
			s.nodes[1].stallHost(time.Duration(22+s.random.IntN(15)) * ms)
			s.runFor(time.Duration(100+s.random.IntN(400)) * ms)
		}
		require.Empty(t, s.verdicts)
	}
}

func TestHighCPUUseDoesNotMaskASlowLink(t *testing.T) {
	s := newSimulation(1, 5, 0, func(s *simulation) {
		for _, n := range s.nodes {
			n.cpuCores = 0.8
		}
		s.nodes[0].cpuCores = 1.1
	})
	faults["slow_link"].inject(s.nodes[0])
	require.Less(t, s.runUntil(time.Second, s.nodes[0].isSuspected), 200*ms)
}

func TestEveryExemptionEnds(t *testing.T) {
	for name, injected := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(1, 5, 0, func(s *simulation) { s.nodes[0].cpuCores, s.nodes[0].progress.IsTransferring = 7, true })
			injected.inject(s.nodes[0])
			limit := 2*DefaultHoldDown + 2*time.Second
			if injected.cause == CauseSilent || injected.cause == CauseBulkStalled || name == "cannot_hear" {
				limit = 500 * ms
			}
			require.Less(t, s.runUntil(limit, s.nodes[0].isSuspected), limit)
		})
	}
}

func TestEndOfALoadCausesNoVerdict(t *testing.T) {
	s := newSimulation(1, 5, 0, nil)
	leader := s.nodes[0]
	leader.cpuCores, leader.progress.IsTransferring = 7, true
	s.runFor(50 * ms)
	leader.progress.ApplyDelay = time.Second
	leader.changeOutbound(func(p *path) { p.delay, p.lossRate = 30*ms, 0.1 })
	s.runFor(3 * time.Second)
	s.heal()
	leader.cpuCores = 0.4
	s.runFor(2 * time.Second)
	require.Empty(t, s.verdicts)
}

// The overload moves with the leadership, so no verdict helps.
func TestOverloadThatFollowsTheLeaderCausesFewVerdicts(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 5, 0, nil)
	for endsAt, index := s.now+time.Minute, 0; s.now < endsAt; index++ {
		leader := s.nodes[index%4]
		leader.cpuCores, leader.progress.ApplyDelay = 7, time.Second
		s.runUntil(endsAt-s.now, func() bool {
			return leader.isSuspected() && leader.cpuCores > 1 && s.now-s.verdicts[len(s.verdicts)-1].at < ms
		})
		leader.cpuCores, leader.progress.ApplyDelay = 0.4, 0
	}
	require.LessOrEqual(t, len(s.verdicts), 6)
}

// Each leader is congested, and silent for 300 ms at a time. A real failure is still detected within a second.
func TestCongestionThatFollowsTheLeaderIsWaitedOut(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 5, 0, nil)
	index := 0
	for range 20 {
		leader, verdictCount := s.nodes[index%4], len(s.verdicts)
		leader.setBlocked(true)
		s.runFor(300 * ms)
		leader.setBlocked(false)
		s.runFor(200 * ms)
		if len(s.verdicts) > verdictCount {
			index++
		}
	}
	require.LessOrEqual(t, len(s.verdicts), 4, "three until the backoff exceeds the silence, and one as it decays")
	s.nodes[index%4].pause(time.Hour)
	require.Less(t, s.runUntil(time.Second, s.nodes[index%4].isSuspected), time.Second)
}

func TestCPUQuotaIsNamedStarved(t *testing.T) {
	s := newSimulation(1, 5, 0, nil)
	for range 20 {
		s.nodes[0].pause(90 * ms)
		s.runFor(100 * ms)
	}
	suspects := s.observer.detector.GetSuspects()
	require.Len(t, suspects, 1)
	require.Equal(t, CauseStarved, suspects[0].Cause)
}

func TestNonVotersAreComparedWithEachOther(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 5, 16, func(s *simulation) {
		for _, n := range s.nodes[5:] {
			n.progress.ApplyDelay = 30 * ms // They have the agents.
		}
	})
	s.nodes[5].progress.ApplyDelay = 80 * ms
	s.runFor(time.Second)
	require.Empty(t, s.verdicts)
	s.nodes[5].progress.ApplyDelay = 400 * ms
	require.Less(t, s.runUntil(time.Second, s.nodes[5].isSuspected), time.Second)
}

func TestManySlowNonVotersStayAndDoNotProtectTheLeader(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 5, 16, nil)
	for _, n := range s.nodes[5:12] {
		faults["slow_apply"].inject(n)
		s.runFor(10 * ms)
	}
	faults["slow_link"].inject(s.nodes[0])
	s.runFor(2 * time.Second)
	require.Equal(t, []Suspect{{Name: "node-00", Cause: CauseSlowLink}}, s.observer.detector.GetSuspects())
	require.Len(t, s.verdicts, 1)
}

// Only one voter of the majority hears the leader, and its vote is needed.
func TestVoterWithoutAMajorityIsSuspectedByThoseThatItReaches(t *testing.T) {
	s := newSimulation(1, 5, 0, nil)
	s.nodes[1].pause(time.Hour)
	for _, n := range s.nodes[3:] {
		s.nodes[0].outbound[n.name].dropsLargePackets = true
	}
	require.Less(t, s.runUntil(time.Second, s.nodes[0].isSuspected), 250*ms)
}

func TestCrashLoopLengthensTheHoldDown(t *testing.T) {
	s := newSimulation(1, 3, 0, nil)
	for _, expected := range []time.Duration{5, 10} {
		s.nodes[0].pause(100 * ms)
		for _, n := range s.nodes[1:] {
			n.detector.ReportDisconnected("node-00")
		}
		require.Less(t, s.runUntil(time.Second, s.nodes[0].isSuspected), 15*ms)
		require.Equal(t, expected*time.Second, s.runUntil(time.Minute, func() bool { return !s.nodes[0].isSuspected() }).Round(time.Second))
	}
}

// The agents of a failed member load the others, which must neither withdraw nor delay the verdict.
func TestTransfersThatFollowAFailureDoNotSuspendItsVerdict(t *testing.T) {
	s := newSimulation(1, 5, 0, nil)
	s.nodes[0].pause(time.Hour)
	s.runUntil(time.Second, s.nodes[0].isSuspected)
	for _, n := range s.nodes[1:] {
		n.progress.IsTransferring = true
	}
	s.runFor(50 * ms)
	require.Equal(t, []Suspect{{Name: "node-00", Cause: CauseSilent}}, s.observer.detector.GetSuspects())
}

// Each stall is below the timeout, and its host retransmits on every link while its queues overflow.
func TestShortStallsInALargeClusterCauseNoVerdict(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 5, 40, func(s *simulation) { s.forEachPath(func(p *path) { p.lossRate = 0.005 }) })
	for range 60 {
		n := s.nodes[s.random.IntN(len(s.nodes))]
		n.pause(time.Duration(5+s.random.IntN(40)) * ms)
		n.changeOutbound(func(p *path) { p.counts.Lost += 10 })
		n.changeInbound(func(p *path) { p.counts.Lost += 10 })
		s.runFor(time.Duration(100+s.random.IntN(100)) * ms)
	}
	require.Empty(t, s.verdicts)
}

func TestLargeClusterWaitsOutAStallOfOneNonVoter(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 5, 40, nil)
	s.nodes[20].pause(150 * ms)
	s.runFor(time.Second)
	require.Empty(t, s.verdicts)
	s.nodes[20].pause(time.Hour)
	require.Less(t, s.runUntil(time.Second, s.nodes[20].isSuspected), 220*ms)
}

func TestTransferDoesNotDelayTheVerdictOnALeaderThatIsLostWithItsSite(t *testing.T) {
	s := newSimulation(1, 5, 0, func(s *simulation) { s.nodes[0].progress.IsTransferring = true })
	s.nodes[0].setBlocked(true)
	s.nodes[1].setBlocked(true)
	require.Less(t, s.runUntil(time.Second, s.nodes[0].isSuspected), 100*ms)
}

func TestOnlyAnUnresponsiveMemberIsSuspectedWhileMostAreOverloaded(t *testing.T) {
	for name, injected := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			measureDetection := func(overloadedCount int) time.Duration {
				s := newSimulation(1, 5, 0, func(s *simulation) {
					for _, n := range s.nodes[:overloadedCount] {
						n.progress.IsOverloaded = true
					}
				})
				injected.inject(s.nodes[0])
				return s.runUntil(3*time.Second, s.nodes[0].isSuspected)
			}
			usual, actual := measureDetection(0), measureDetection(3)
			require.Equal(t, usual, measureDetection(2), "the others can take the agents")
			switch {
			case injected.cause == CauseSilent:
				require.Equal(t, usual, actual)
			case injected.cause == CauseBulkStalled || name == "cannot_hear":
				require.InDelta(t, usual+connectTimeout, actual, float64(200*ms))
			default:
				require.GreaterOrEqual(t, actual, max(usual+ms, connectTimeout))
			}
		})
	}
}
