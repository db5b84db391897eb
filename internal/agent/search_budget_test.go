package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

// Each modeled agent stands for 200 of 40,000. All 40 non-voters lag, and the 5 voters have no weight.
func TestFleetInSearchOfMastersSparesTheVoters(t *testing.T) {
	t.Parallel()
	const hypervisorCount, sampleCount, voterCount, nonVoterCount = 40_000, 200, 5, 40
	const period, periodCount = 4 * time.Second, 10
	var voterDialCounts, nonVoterDialCounts [periodCount]int
	for seed := range uint64(sampleCount) {
		m := newSteadyModel(t, seed, voterCount+nonVoterCount)
		m.selector.hypervisorCount, m.heartbeatInterval = hypervisorCount, 50*time.Millisecond
		voters := m.selector.candidates[nonVoterCount:]
		for _, voter := range voters {
			voter.Weight = 0
		}
		m.setBehavior(0, voterCount+nonVoterCount, behaviorLagging)
		m.setBehavior(4, nonVoterCount, behaviorStopped)
		for index := range periodCount {
			m.dials = nil
			m.runFor(period)
			for _, name := range m.dials {
				if slices.ContainsFunc(voters, func(voter *candidate) bool { return voter.Name == name }) {
					voterDialCounts[index]++
				} else if m.behaviors[name] != behaviorStopped {
					nonVoterDialCounts[index]++
				}
			}
		}
	}
	// The bound of 5 s needs each agent's first dial in the first period. The second period makes up for that.
	require.LessOrEqual(t, voterDialCounts[0]+voterDialCounts[1], sampleCount)
	for index := range periodCount {
		if voterRate := float64(voterDialCounts[index]) * hypervisorCount / sampleCount / voterCount / period.Seconds(); index >= 2 {
			require.Positive(t, voterRate, "period %d", index)
			require.Less(t, voterRate, 1.5*fleetDialRate, "period %d", index)
		}
		require.LessOrEqual(t, voterDialCounts[index]+nonVoterDialCounts[index], sampleCount*(int(period/maxBackoff)+maxContactCount+1), "period %d", index)
	}
}

func TestSearchInALargeFleetCostsOneConnectionPerSecond(t *testing.T) {
	for hypervisorCount, isLimited := range map[int]bool{100: false, 40_000: true} {
		m := newSteadyModel(t, 1, 40)
		m.selector.hypervisorCount = hypervisorCount
		m.setBehavior(0, 40, behaviorPaused)
		m.runFor(4 * time.Second)
		require.Equal(t, isLimited, len(m.dials) <= 4+maxContactCount+1, "%d dials with %d hypervisors", len(m.dials), hypervisorCount)
	}
}

func TestControllersWithoutWeightAreReachedInTime(t *testing.T) {
	runWithSeeds(t, 100, func(t *testing.T, seed uint64) {
		m := newSteadyModel(t, seed, 9)
		m.selector.hypervisorCount = 4000
		for _, voter := range m.selector.candidates[4:] {
			voter.Weight = 0
		}
		m.setBehavior(0, 6, behaviorStopped+behavior(seed%4))
		m.waitUntil(5*time.Second, m.isServed)
	})
}

func TestWelcomeWithoutAHypervisorCountKeepsTheLastOne(t *testing.T) {
	m := newSteadyModel(t, 1, 5)
	a := &Agent{table: &table{}, selector: m.selector, lifetime: t.Context(), timer: time.NewTimer(time.Hour), startTime: time.Now()}
	masterLink := &link{agent: a, contact: m.selector.master.contact}
	a.session = &session{link: masterLink}
	for _, hypervisorCount := range []uint32{4000, 0} {
		payload, err := (&protocol.Welcome{ProtocolVersion: protocol.Version, HypervisorCount: hypervisorCount}).MarshalVT()
		require.NoError(t, err)
		require.NoError(t, masterLink.handleWelcome(payload))
		require.Equal(t, 4000, m.selector.hypervisorCount)
	}
}

func TestRecurringFaultsAreOneOutage(t *testing.T) {
	m := newSteadyModel(t, 1, 5)
	for range 5 {
		m.setBehavior(0, 1, behaviorSilent)
		m.runFor(200 * time.Millisecond)
		m.setBehavior(0, 1, behaviorHealthy)
		m.runFor(700 * time.Millisecond)
	}
	require.Greater(t, m.selector.getOutageAge(), 4*time.Second)
	m.runFor(maxBackoff / 2)
	require.Zero(t, m.selector.getOutageAge())
	require.Empty(t, m.reasons)
}

func TestLargeFleetAsksASilentMasterLessOftenAndLeavesItAsSoon(t *testing.T) {
	m := newSteadyModel(t, 1, 5)
	m.selector.hypervisorCount, m.statusRequestCount = 4000, 0
	m.setBehavior(0, 1, behaviorSilent)
	m.waitUntil(minBackoff+pathTimeout+m.heartbeatInterval, m.isServed)
	require.Equal(t, 7, m.statusRequestCount)
}

func TestLargeFleetWithFewControllersKeepsSeveralAttemptsWithinFiveSeconds(t *testing.T) {
	m := newSteadyModel(t, 1, 5)
	m.selector.hypervisorCount = 40_000
	m.setBehavior(0, 5, behaviorBlackHole)
	m.runFor(30 * time.Second)
	require.LessOrEqual(t, m.selector.nextConnection-m.selector.now, maxBackoff)
}
