package health

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// growQueues raises the delay of the selected paths to finalDelay within a second, so that no gap is a silence.
func (s *simulation) growQueues(finalDelay time.Duration, isSelected func(*path) bool) {
	const stepCount = 100
	for step := range time.Duration(stepCount) {
		s.forEachPath(func(p *path) {
			if isSelected(p) {
				p.delay = finalDelay * (step + 1) / stepCount
			}
		})
		s.runFor(time.Second / stepCount)
	}
}

func isFromVoter(p *path) bool { return p.from.detector.self.isVoter }

func (s *simulation) measureProbeRate() int {
	s.packetCount = 0
	s.runFor(time.Second)
	return s.packetCount
}

func TestProbesAreThrottledOnlyBehindALongQueue(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 5, 0, nil)
	normalCount := s.measureProbeRate()
	s.growQueues(100*ms, isFromVoter)
	require.InEpsilon(t, normalCount, s.measureProbeRate(), 0.02)
	s.heal()
	s.growQueues(200*ms, isFromVoter)
	s.runFor(time.Second)
	require.InEpsilon(t, normalCount/4, s.measureProbeRate(), 0.02)
	s.heal()
	require.InEpsilon(t, normalCount/4, s.measureProbeRate(), 0.02)
	s.runFor(500 * ms)
	require.InEpsilon(t, normalCount, s.measureProbeRate(), 0.02)
}

func TestLossSamplingDoesNotBypassThrottling(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 5, 0, nil)
	normalCount := s.measureProbeRate()
	s.growQueues(200*ms, isFromVoter)
	s.runFor(time.Second)
	s.packetCount = 0
	for range time.Second / ms {
		for _, n := range s.nodes {
			n.detector.self.report.LossScore, n.deadline = maxLinkLossScore, 0 // This score is inconclusive.
		}
		s.runFor(ms)
	}
	require.InEpsilon(t, normalCount/4, s.packetCount, 0.02)
}

func TestThrottledProbesCauseNoVerdict(t *testing.T) {
	isInFirstSite := func(n *simulatedNode) bool { return slices.Index(n.nodes, n)%5 < 2 }
	for name, isSelected := range map[string]func(*path) bool{
		"all_paths":     func(*path) bool { return true },
		"from_voters":   isFromVoter,
		"between_sites": func(p *path) bool { return isInFirstSite(p.from) != isInFirstSite(p.to) },
	} {
		for _, nonVoterCount := range []int{0, 20, 40} {
			for _, delay := range []time.Duration{150 * ms, 400 * ms} {
				t.Run(fmt.Sprintf("%s/non_voters=%d/%v", name, nonVoterCount, delay), func(t *testing.T) {
					t.Parallel()
					s := newSimulation(1, 5, nonVoterCount, nil)
					s.growQueues(delay, isSelected)
					s.runFor(2 * time.Second)
					s.heal()
					s.runFor(2 * time.Second)
					require.Empty(t, s.verdicts)
				})
			}
		}
	}
}

func TestSilenceIsDetectedWhileProbesAreThrottled(t *testing.T) {
	for nonVoterCount, limit := range map[int]time.Duration{0: 600 * ms, 40: time.Second} {
		t.Run(fmt.Sprint("non_voters=", nonVoterCount), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(1, 5, nonVoterCount, nil)
			s.growQueues(150*ms, func(*path) bool { return true })
			s.runFor(time.Second)
			paused := s.nodes[nonVoterCount]
			paused.pause(time.Hour)
			duration := s.runUntil(limit, paused.isSuspected)
			t.Logf("detected after %v", duration)
			require.Less(t, duration, limit)
		})
	}
}

// The first round trips after these faults are as long as the fault.
func TestOldProbesNeitherCauseNorExtendAVerdict(t *testing.T) {
	for _, name := range []string{"pause", "isolation"} {
		for _, nonVoterCount := range []int{0, 40} {
			t.Run(fmt.Sprintf("%s/non_voters=%d", name, nonVoterCount), func(t *testing.T) {
				t.Parallel()
				s := newSimulation(1, 5, nonVoterCount, nil)
				faulty := s.nodes[nonVoterCount]
				faults[name].inject(faulty)
				s.runFor(800 * ms)
				s.heal()
				require.InDelta(t, DefaultHoldDown, s.runUntil(time.Minute, func() bool { return !faulty.isSuspected() }), float64(60*ms))
				require.Len(t, s.verdicts, 1)
				s.nodes[1].pause(time.Hour)
				require.LessOrEqual(t, s.runUntil(time.Second, s.nodes[1].isSuspected), faults["pause"].maxDetectionTime)
			})
		}
	}
}
