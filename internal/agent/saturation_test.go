package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// saturate makes the controllers with a weight saturated, and stale since now. Those without one are current.
func (m *model) saturate(weightedCount int, complete func(*modelConnection)) {
	m.selector.weightedCount, m.executionStart = weightedCount, m.elapsed
	m.setBehavior(0, weightedCount, behaviorExecuting)
	m.completeStatus = func(c *modelConnection) {
		c.status.IsSaturated, c.status.IsSaturationShared = c.Weight > 0, true
		complete(c)
	}
}

// The voters have no agents, so no report shows their lag.
func TestSaturationOfAllControllersCostsNoMoveAndNoDialOfAMaster(t *testing.T) {
	runWithSeeds(t, 10, func(t *testing.T, seed uint64) {
		m := newUnweightedVoterModel(t, seed, 20_000, 5, 15)
		m.saturate(15, m.reportOtherLags)
		m.setBehavior(15, 20, behaviorExecuting)
		m.runFor(time.Minute)
		require.Empty(t, m.reasons)
		for _, c := range m.selector.candidates[:15] {
			require.NotContains(t, m.dials, c.Name)
		}
		require.LessOrEqual(t, len(m.dials)*20_000/5/60, fleetDialRate)
	})
}

func TestVoterTakesTheAgentOfASaturatedMasterUntilThatHasRecovered(t *testing.T) {
	m := newUnweightedVoterModel(t, 1, 100, 3, 4)
	m.saturate(4, m.reportOtherLags)
	m.waitUntil(3*time.Second, m.isServedByLastChoice)
	m.runFor(20 * time.Second)
	require.Len(t, m.hellos, 1, "the agent has returned to a saturated master")
	m.completeStatus = nil
	m.setBehavior(0, 4, behaviorHealthy)
	m.waitUntil(2*time.Second, m.isServed)
}

func TestCrashUnderSharedSaturationMovesToTheStandbyAtOnce(t *testing.T) {
	m := newUnweightedVoterModel(t, 1, 20_000, 5, 15)
	m.saturate(15, m.reportOtherLags)
	m.setBehavior(15, 20, behaviorExecuting)
	m.runFor(5 * time.Second)
	m.setBehavior(0, 1, behaviorStopped)
	m.advanceTick()
	require.Equal(t, []string{m.selector.candidates[1].Name}, m.hellos)
}

func TestStayWithTheOnlyStalledMasterGrowsWithTheCluster(t *testing.T) {
	for _, test := range []struct {
		controllerCount, stalledCount int
		expected                      time.Duration
	}{{5, 1, 200 * time.Millisecond}, {15, 1, 600 * time.Millisecond}, {15, 2, 200 * time.Millisecond}, {40, 1, maxStayDuration}} {
		m := newSteadyModel(t, 1, test.controllerCount)
		var suspects []*protocol.Suspect
		for _, c := range []*candidate{m.selector.candidates[0], m.selector.candidates[4]}[:test.stalledCount] {
			suspects = append(suspects, &protocol.Suspect{Name: c.Name, IsStalled: true})
		}
		m.setBehavior(0, 1, behaviorPaused)
		m.selector.master.epoch = 7
		m.completeStatus = func(c *modelConnection) { c.status.Suspects, c.status.BackupEpoch = suspects, 7 }
		for _, c := range m.connections[1:] {
			c.probe = &protocol.Probe{} // The standby pushes the verdict.
		}
		start := m.elapsed
		m.waitUntil(time.Second, func() bool { return len(m.reasons) > 0 })
		require.InDelta(t, test.expected, m.elapsed-start, float64(stayDuration/4+answerSpread), "%+v", test)
	}
}

func TestSaturatedMasterThatFreezesIsLeftForASaturatedController(t *testing.T) {
	m := newSteadyModel(t, 1, 3)
	var suspects []*protocol.Suspect
	m.completeStatus = func(c *modelConnection) { c.status.IsSaturated, c.status.Suspects = true, suspects }
	m.runFor(5 * time.Second)
	suspects = []*protocol.Suspect{{Name: m.selector.master.Name}}
	m.setBehavior(0, 1, behaviorPaused)
	m.waitUntil(3*time.Second, func() bool { return len(m.hellos) > 0 })
}

func TestAgentReturnsToItsFirstChoiceDuringASharedSaturation(t *testing.T) {
	for _, current := range []behavior{behaviorHealthy, behaviorExecuting} {
		m := newSteadyModel(t, 1, 5)
		first := m.selector.candidates[0]
		m.setBehavior(0, 1, behaviorStopped)
		m.runFor(10 * time.Second)
		m.saturate(5, func(c *modelConnection) {
			isFirst := c.candidate == first
			c.status.IsSaturated, c.status.AcceptsReturn = !isFirst, isFirst
		})
		m.setBehavior(1, 5, current)
		m.setBehavior(0, 1, behaviorStopped)
		m.runFor(10 * time.Second)
		m.setBehavior(0, 1, behaviorHealthy)
		m.waitUntil(12*time.Second, func() bool { return m.selector.master.contact != nil && m.selector.master.candidate == first })
	}
}

func TestSaturatedMasterThatFallsSilentWithItsStandbysIsLeftInTime(t *testing.T) {
	runWithSeeds(t, 10, func(t *testing.T, seed uint64) {
		m := newSteadyModel(t, seed, 7)
		m.completeStatus = func(c *modelConnection) { c.status.IsSaturated, c.status.IsSaturationShared = true, true }
		m.runFor(5 * time.Second)
		m.setBehavior(0, 3, behaviorSilent)
		m.waitUntil(abandonTimeout+minBackoff, func() bool { return len(m.hellos) > 0 })
	})
}

func TestStayWithASlowMasterThatDeliversGrowsWithTheCluster(t *testing.T) {
	for _, test := range []struct {
		controllerCount int
		stalenessMs     uint32
		expected        time.Duration
	}{{5, 0, 0}, {15, 0, 400 * time.Millisecond}, {15, 1000, 0}, {40, 0, maxStayDuration - stayDuration}} {
		m := newSteadyModel(t, 1, test.controllerCount)
		slow := m.selector.candidates[0]
		m.completeStatus = func(c *modelConnection) {
			if c.status.Suspects = []*protocol.Suspect{{Name: slow.Name}}; c.candidate == slow {
				c.status.StalenessMs = test.stalenessMs
			}
		}
		start := m.elapsed
		m.waitUntil(time.Second, func() bool { return len(m.reasons) > 0 })
		require.InDelta(t, test.expected, m.elapsed-start, float64(3*answerSpread), "%+v", test)
	}
}

func TestShortVerdictOnASlowMasterOfALargeClusterMovesNoAgent(t *testing.T) {
	m := newSteadyModel(t, 1, 15)
	suspect := &protocol.Suspect{Name: m.selector.master.Name}
	m.completeStatus = func(c *modelConnection) { c.status.Suspects = []*protocol.Suspect{suspect} }
	m.runFor(300 * time.Millisecond)
	suspect.IsRecovering = true
	m.runFor(5 * time.Second)
	require.Empty(t, m.reasons)
}

// A zone returns. Its agents reach its stale controllers first, while the snapshots saturate the others.
func TestAgentLeavesALastResortThatCatchesUpDuringASharedSaturation(t *testing.T) {
	runWithSeeds(t, 20, func(t *testing.T, seed uint64) {
		m := newSteadyModel(t, seed, 9)
		m.setBehavior(0, 9, behaviorSilent)
		m.runFor(35 * time.Second)
		m.completeStatus = func(c *modelConnection) {
			c.status.IsSaturated, c.status.IsSaturationShared = true, m.behaviors[c.Name] == behaviorHealthy
		}
		m.setBehavior(0, 3, behaviorLagging)
		m.waitUntil(10*time.Second, func() bool { return m.selector.master.contact != nil })
		m.runFor(100 * time.Millisecond)
		m.setBehavior(3, 9, behaviorHealthy)
		m.waitUntil(3*time.Second, m.isServed)
	})
}
