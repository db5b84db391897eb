package agent

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// isServedByLastChoice is isServed for a master that would rather not have the agent.
func (m *model) isServedByLastChoice() bool {
	master := &m.selector.master
	return master.contact != nil && master.isSwept() && slices.Contains([]behavior{behaviorDrained, behaviorAtLimit, behaviorOverloaded}, m.behaviors[master.Name])
}

// newUnweightedVoterModel is steady, and its last voterCount candidates have no weight.
func newUnweightedVoterModel(t *testing.T, seed uint64, hypervisorCount, voterCount, nonVoterCount int) *model {
	m := newSteadyModel(t, seed, voterCount+nonVoterCount)
	m.selector.hypervisorCount = hypervisorCount
	for _, voter := range m.selector.candidates[nonVoterCount:] {
		voter.Weight = 0
	}
	m.setBehavior(nonVoterCount, voterCount+nonVoterCount, behaviorDrained)
	return m
}

func TestFailedMasterIsLeftForADrainedOrFullController(t *testing.T) {
	t.Parallel()
	for _, lastChoice := range []behavior{behaviorDrained, behaviorAtLimit} {
		for _, failure := range []behavior{behaviorStopped, behaviorSilent, behaviorPaused, behaviorLagging, behaviorExecuting, behaviorDrainedLagging} {
			for seed := range uint64(10) {
				m := newSteadyModel(t, seed, 5)
				m.executionStart = m.elapsed
				m.setBehavior(0, 2, failure)
				m.setBehavior(2, 5, lastChoice)
				m.waitUntil(5*time.Second, m.isServedByLastChoice)
				helloCount := len(m.hellos)
				m.runFor(10 * time.Second)
				require.Len(t, m.hellos, helloCount, "the agent left a master that serves: failure %d, seed %d", failure, seed)
			}
		}
	}
}

// Release 5 refuses an agent while it reports an overload.
func TestOverloadedControllerReplacesACutOffMasterButNotASlowOne(t *testing.T) {
	m := newSteadyModel(t, 1, 3)
	m.executionStart = m.elapsed
	m.setBehavior(0, 1, behaviorExecuting)
	m.setBehavior(1, 3, behaviorOverloaded)
	m.runFor(8 * time.Second)
	require.Empty(t, m.reasons)
	m.setBehavior(0, 1, behaviorLagging)
	m.waitUntil(5*time.Second, m.isServedByLastChoice)
}

func TestControllerWithAWeightIsPreferredAndReturnedTo(t *testing.T) {
	runWithSeeds(t, 20, func(t *testing.T, seed uint64) {
		m := newUnweightedVoterModel(t, seed, 20, 3, 3)
		m.setBehavior(0, 2, behaviorLagging)
		m.waitUntil(time.Second, m.isServed)
		require.Len(t, m.hellos, 1)
		m.runFor(10 * time.Second)
		m.setBehavior(0, 3, behaviorLagging)
		m.waitUntil(5*time.Second, m.isServedByLastChoice)
		m.runFor(10 * time.Second)
		m.setBehavior(0, 1, behaviorHealthy)
		m.waitUntil(5*time.Second, m.isServed)
	})
}

func TestVotersWithoutWeightServeInTimeWhenAllNonVotersFail(t *testing.T) {
	t.Parallel()
	for _, layout := range []struct{ hypervisorCount, voterCount, nonVoterCount, failedVoterCount int }{
		{20, 3, 40, 1}, {4000, 3, 2, 1}, {4000, 5, 5, 2}, {10_000, 5, 10, 0}, {20_000, 5, 20, 0},
	} {
		for _, failure := range []behavior{behaviorStopped, behaviorSilent, behaviorLagging} {
			t.Run(fmt.Sprint(layout, failure), func(t *testing.T) {
				for seed := range uint64(20) {
					m := newUnweightedVoterModel(t, seed, layout.hypervisorCount, layout.voterCount, layout.nonVoterCount)
					m.setBehavior(0, layout.nonVoterCount+layout.failedVoterCount, failure)
					m.waitUntil(5*time.Second, m.isServedByLastChoice)
				}
			})
		}
	}
}

func TestVotersWithoutWeightServeInTimeAfterALongOutage(t *testing.T) {
	runWithSeeds(t, 30, func(t *testing.T, seed uint64) {
		m := newUnweightedVoterModel(t, seed, 10_000, 5, 10)
		m.setBehavior(0, 15, []behavior{behaviorStopped, behaviorSilent, behaviorLagging}[seed%3])
		m.runFor(15*time.Second + time.Duration(seed)*330*time.Millisecond)
		m.setBehavior(10, 15, behaviorDrained)
		m.waitUntil(5*time.Second, m.isServedByLastChoice)
	})
}

func TestFailedMasterIsLeftForAControllerThatIsNeverCurrentWithoutAGap(t *testing.T) {
	for _, failure := range []behavior{behaviorLagging, behaviorExecuting} {
		m := newSteadyModel(t, 1, 3)
		m.executionStart = m.elapsed
		m.setBehavior(0, 1, failure)
		m.setBehavior(1, 3, behaviorBusy)
		m.waitUntil(5*time.Second, func() bool { return len(m.hellos) > 0 && m.selector.master.isSwept() })
	}
}

func TestVotersWithoutWeightServeFortyThousandAgentsInTime(t *testing.T) {
	for seed := range uint64(20) {
		m := newUnweightedVoterModel(t, seed, 40_000, 5, 40)
		m.setBehavior(0, 40, behaviorLagging)
		m.waitUntil(5*time.Second, m.isServedByLastChoice)
	}
}

// An agent's second dial of a voter waits for the fleet's budget, which is 8 s at this size.
func TestVotersWithoutWeightServeFortyThousandAgentsInTimeIfOneLags(t *testing.T) {
	knownbug.ExpectFailure(t, "timeout after 5s", func(t *testing.T) {
		m := newUnweightedVoterModel(t, 1, 40_000, 5, 40)
		m.setBehavior(0, 41, behaviorLagging)
		m.waitUntil(5*time.Second, m.isServedByLastChoice)
	})
}
