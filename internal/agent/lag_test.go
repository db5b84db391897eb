package agent

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// reportOtherLags makes a standby that lags pass on the reports of the controllers with a weight.
func (m *model) reportOtherLags(c *modelConnection) {
	for _, other := range m.selector.candidates {
		if !c.hasHello && c.status.BacklogMs > 0 && other.Weight > 0 && m.behaviors[other.Name] == behaviorExecuting {
			c.status.OtherLags = append(c.status.OtherLags, &protocol.ControllerLag{Name: other.Name, LagMs: c.status.BacklogMs})
		}
	}
}

func (m *model) isServedBy(expected *candidate) bool {
	return m.selector.master.contact != nil && m.selector.master.candidate == expected && m.selector.master.isSwept()
}

// All controllers but one fall behind. That one has any rank, and any mix of the reasons for which agents avoid a controller.
func TestAgentThatIsBehindFindsTheOnlyFresherController(t *testing.T) {
	runWithSeeds(t, 300, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawFlag := func() bool { return random.IntN(2) == 0 }
		controllerCount := []int{3, 5, 9, 45}[random.IntN(4)]
		m := newSteadyModel(t, seed, controllerCount)
		m.selector.hypervisorCount, m.executionStart = 4000, m.elapsed
		fresher := m.selector.candidates[1+random.IntN(controllerCount-1)]
		m.setBehavior(0, controllerCount, behaviorExecuting)
		m.behaviors[fresher.Name] = []behavior{behaviorHealthy, behaviorDrained, behaviorAtLimit, behaviorOverloaded, behaviorBusy}[random.IntN(5)]
		if drawFlag() {
			fresher.Weight = 0
		}
		fresher.stallCount = random.IntN(4)
		isSaturated, isShared, isSuspected, isCongested := drawFlag(), drawFlag(), drawFlag(), drawFlag()
		m.completeStatus = func(c *modelConnection) {
			m.reportOtherLags(c)
			c.status.IsSaturated, c.status.IsSaturationShared, c.status.AdmitsLateAgents = isSaturated || c.candidate != fresher, isShared, true
			c.status.IsCongested = isCongested && c.candidate != fresher
			if isSuspected {
				c.status.Suspects = []*protocol.Suspect{{Name: fresher.Name, IsRecovering: true}}
			}
		}
		m.waitUntil(4500*time.Millisecond, func() bool { return m.isServedBy(fresher) })
		require.Len(t, m.hellos, 1)
	})
}

func TestMasterWhoseSenderLagsIsLeftForOneWhoseSenderDoesNot(t *testing.T) {
	m := newSteadyModel(t, 1, 5)
	fresher := m.selector.candidates[3]
	m.completeStatus = func(c *modelConnection) {
		if c.candidate != fresher {
			c.status.SendDelayMs = 1500
		}
	}
	m.waitUntil(time.Second, func() bool { return m.isServedBy(fresher) })
	require.Equal(t, []error{errStale}, m.reasons)
}

// The frames keep arriving fast, from a queue on the path that delays the echo of each probe.
func TestMasterWhoseStreamFallsBehindIsLeftAlthoughItsBytesArrive(t *testing.T) {
	m := newSteadyModel(t, 1, 5)
	slow, nonce := m.selector.master.contact, m.selector.master.nonce
	m.completeStatus = func(c *modelConnection) {
		if c.contact == slow {
			c.status.Nonce = nonce
		}
	}
	m.waitUntil(3*time.Second, m.newMovedCondition())
	require.Equal(t, []error{errLate}, m.reasons)
}

func (m *model) newMovedCondition() func() bool {
	previous := m.selector.master.candidate
	return func() bool { return m.isServed() && m.selector.master.candidate != previous }
}

// startSlowTransfers makes the snapshots of the first slowCount controllers take duration, at a rate above minTransferRate.
func (m *model) startSlowTransfers(slowCount int, duration time.Duration) {
	m.setBehavior(0, slowCount, behaviorSlowPath)
	m.slowPathRate = 2 * minTransferRate
	m.snapshotSize = int(duration.Seconds() * float64(m.slowPathRate))
	m.completeStatus = func(c *modelConnection) {
		if remainingSize := m.snapshotSize - c.snapshotSize; c.hasHello && remainingSize > 0 {
			c.status.TransferProgress, c.status.IsTransferring, c.status.RemainingTransferSize = 2, true, uint64(remainingSize)
		}
	}
}

func TestTransferIsLeftOnlyIfItWouldMissTheBound(t *testing.T) {
	runWithSeeds(t, 10, func(t *testing.T, seed uint64) {
		for _, test := range []struct {
			slowCount, helloCount int
			duration, timeout     time.Duration
		}{
			{1, 1, 3 * time.Second, 3100 * time.Millisecond},
			{1, 2, 8 * time.Second, 1500 * time.Millisecond},
			{3, 4, 8 * time.Second, 2500 * time.Millisecond},
			{4, 5, 8 * time.Second, 3 * time.Second},
			{5, 1 + maxTransferMoveCount, 8 * time.Second, 11000 * time.Millisecond},
		} {
			m := newModel(t, seed, 5)
			m.startSlowTransfers(test.slowCount, test.duration)
			m.waitUntil(test.timeout, m.isServed)
			require.Len(t, m.hellos, test.helloCount, "%+v", test)
		}
	})
}

// A probe is too small to show the rate of a path, so the agent tries them one after another.
func TestOnlyFastPathAmongManyIsFoundInTime(t *testing.T) {
	knownbug.ExpectFailure(t, "timeout after 5s", func(t *testing.T) {
		m := newModel(t, 1, 6)
		m.startSlowTransfers(5, 8*time.Second)
		m.waitUntil(5*time.Second, m.isServed)
	})
}

func TestQueuedSnapshotIsLeftOnlyForAShorterQueue(t *testing.T) {
	m := newModel(t, 1, 9)
	m.setBehavior(0, 9, behaviorQueuing)
	m.completeStatus = func(c *modelConnection) {
		if c.hasHello {
			c.status.RemainingTransferSize = modelSnapshotSize
		} else if m.behaviors[c.Name] == behaviorQueuing {
			c.status.SendDelayMs = uint32(m.elapsed.Milliseconds())
		}
	}
	m.runFor(time.Minute)
	require.Empty(t, m.reasons)
	require.Len(t, m.dials, 2)
	m.setBehavior(1, 2, behaviorHealthy)
	m.waitUntil(congestedProbeInterval*3/2, m.isServed)
}

func TestAgentsOfASlowMasterLeaveOneAfterAnother(t *testing.T) {
	var delays []time.Duration
	for seed := range uint64(40) {
		m := newSteadyModel(t, seed, 5)
		m.executionStart = m.elapsed
		m.setBehavior(0, 1, behaviorExecuting)
		m.waitUntil(maxLagLimit+minBackoff, m.newMovedCondition())
		delays = append(delays, m.elapsed-m.executionStart)
	}
	slices.Sort(delays)
	require.Greater(t, delays[0], protocol.LagLimit)
	require.Greater(t, delays[30]-delays[10], (maxLagLimit-minLagLimit)/3)
}

// The successor's lag stays at 1.2 s, but its snapshot never comes. The others stay at 0.9 s, which is not fresher than that.
func TestWaitForTheSnapshotOfALaggingSuccessorCountsAsLag(t *testing.T) {
	m := newSteadyModel(t, 1, 5)
	successor := m.selector.candidates[1]
	m.setBehavior(0, 1, behaviorStopped)
	m.setBehavior(1, 2, behaviorQueuing)
	m.advanceTick()
	m.completeStatus = func(c *modelConnection) {
		if c.status.StalenessMs, c.status.BacklogMs = 900, 900; c.candidate == successor {
			c.status.StalenessMs, c.status.BacklogMs, c.status.TransferProgress = 1200, 1200, 0
		}
	}
	m.waitUntil(4500*time.Millisecond, func() bool { return m.selector.master.isSwept() })
}

// The first three controllers stay 1.5 s behind, also without agents.
func TestSeveralSlowControllersCostFewHandshakes(t *testing.T) {
	runWithSeeds(t, 5, func(t *testing.T, seed uint64) {
		m := newSteadyModel(t, seed, 10)
		m.completeStatus = func(c *modelConnection) {
			if m.selector.getPreference(c.contact) < 3 {
				c.status.IsSaturated, c.status.StalenessMs, c.status.BacklogMs, c.status.CurrentMs = true, 1500, 1500, 0
			}
		}
		m.runFor(time.Minute)
		require.Equal(t, []error{errStale}, m.reasons)
		m.dials = nil
		m.runFor(time.Minute)
		require.LessOrEqual(t, len(m.dials), 8)
	})
}
