package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLostSiteKeepsFailingThroughStallsOfASurvivor(t *testing.T) {
	s := newSimulation(1, 5, 0, nil)
	s.nodes[0].setBlocked(true)
	s.nodes[1].setBlocked(true)
	s.runFor(time.Second)
	for range 5 {
		s.nodes[2].pause(300 * ms)
		for range time.Second / ms {
			s.runFor(ms)
			for _, lost := range s.nodes[:2] {
				suspect, _ := FindSuspect(s.observer.detector.GetSuspects(), lost.name)
				require.Equal(t, Suspect{Name: lost.name, Cause: CauseSilent}, suspect)
			}
		}
	}
}

// The voters have no agents, so the median of all members is that of an idle controller.
func TestNonVoterThatDrainsASharedBacklogLastGetsNoVerdict(t *testing.T) {
	s := newSimulation(1, 5, 3, nil)
	masters := s.nodes[5:]
	for _, n := range masters {
		n.progress.ApplyDelay = 2 * time.Second
	}
	s.runFor(15 * time.Second)
	masters[0].progress.ApplyDelay, masters[1].progress.ApplyDelay = 0, 0
	s.runFor(time.Second)
	require.Empty(t, s.verdicts)
	s.runFor(3 * time.Second)
	require.True(t, masters[2].isSuspected(), "a backlog that outlasts the others' is a fault")
}

func TestNonVoterWhoseDeltasStillArriveGetsNoVerdictOfSilence(t *testing.T) {
	for _, isAdvancing := range []bool{true, false} {
		s := newSimulation(1, 3, 2, nil)
		for _, n := range s.nodes {
			n.detector.GetDeliveryState = func(string) (bool, bool) { return isAdvancing, false }
		}
		s.nodes[4].setBlocked(true)
		s.runFor(overflowDuration / 2)
		require.Equal(t, !isAdvancing, s.nodes[4].isSuspected())
		s.runFor(overflowDuration)
		require.True(t, s.nodes[4].isSuspected())
	}
}
