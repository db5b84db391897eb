package convergence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	masterCount, agentsPerMaster = 4, 60
	// At steadyInterval, the apply loop of a master with agentsPerMaster is busy for half of the time.
	steadyInterval = 50 * time.Millisecond
	deliveryBound  = 5 * time.Second
)

// simulateWithCPUCosts calls test on a steady cluster of three voters without weight, and masters that have agentsPerMaster each.
func simulateWithCPUCosts(t *testing.T, test func(w *world, masters []*controllerNode)) {
	runInVirtualTime(t, func(directory string) {
		const voterCount = 3
		size := intentSize{hypervisorCount: agentsPerMaster * masterCount, networkCount: 2, portsPerNetwork: agentsPerMaster * masterCount}
		w := newWorld(t, shape{voterCount: voterCount, nonVoterCount: masterCount, hasCPUCosts: true}, size, directory)
		defer w.network.Close()
		w.startWithCPUCosts()
		test(w, w.controllers[voterCount:])
	})
}

// startWithCPUCosts returns once the cluster is steady under a change in each steadyInterval.
func (w *world) startWithCPUCosts() {
	w.start()
	w.startAgents()
	time.Sleep(3 * time.Second) // The agents connect to their standbys.
	setSlowdown(1, w.controllers...)
	w.load.interval.Store(int64(steadyInterval))
	go w.load.run(w.t.Context())
	time.Sleep(2 * time.Second)
}

func setSlowdown(factor float64, controllers ...*controllerNode) {
	for _, c := range controllers {
		c.cpu.setSlowdown(factor)
	}
}

// observation summarizes a period.
type observation struct {
	// maxDelay is the greatest age of a change that some switch lacked, and lastDelay that at the end.
	maxDelay, lastDelay      time.Duration
	moveCount, electionCount int
	maxVoterAgentCount       int
}

// observe samples the cluster for duration, and logs its state every second.
func (w *world) observe(duration time.Duration) (result observation) {
	const interval = 50 * time.Millisecond
	firstMoveCount := w.countMoves()
	firstElectionCount, _ := w.elections.getLatest()
	for index := range duration / interval {
		time.Sleep(interval)
		result.lastDelay = w.getDeliveryDelay()
		result.maxDelay = max(result.maxDelay, result.lastDelay)
		var agentCounts []int
		for _, c := range w.controllers {
			if agentCounts = append(agentCounts, w.countAgents(c)); c.isVoter {
				result.maxVoterAgentCount = max(result.maxVoterAgentCount, w.countAgents(c))
			}
		}
		electionCount, _ := w.elections.getLatest()
		result.moveCount, result.electionCount = w.countMoves()-firstMoveCount, electionCount-firstElectionCount
		if (index+1)*interval%time.Second == 0 {
			w.logf("delay %v, agents %v, %d moves, %d elections", result.lastDelay.Round(time.Millisecond), agentCounts, result.moveCount, result.electionCount)
		}
	}
	return result
}

// getDeliveryDelay returns the age of the oldest change that is unacknowledged, or that a switch of its network lacks.
func (w *world) getDeliveryDelay() time.Duration {
	versions := [2]uint64{1 << 63, 1 << 63}
	for index, h := range w.hypervisors {
		versions[index%2] = min(versions[index%2], h.table.GetState().Fence.Version)
	}
	w.load.mutex.Lock()
	defer w.load.mutex.Unlock()
	for index, c := range w.load.changes {
		if c.version == 0 || c.version > versions[index%w.networkCount%2] {
			return time.Since(c.startedAt)
		}
	}
	return 0
}

// assertRecovery follows a saturation of all masters. The voters are fresher at first, and so take agents.
func (w *world) assertRecovery(saturated, drained observation) {
	assert.Less(w.t, max(saturated.maxDelay, drained.maxDelay), deliveryBound)
	assert.Less(w.t, drained.lastDelay, 200*time.Millisecond)
	returning := w.observe(4 * time.Second)
	assert.LessOrEqual(w.t, saturated.moveCount+drained.moveCount+returning.moveCount, 2*len(w.hypervisors), "each agent may leave and return")
	steady := w.observe(time.Second)
	assert.Zero(w.t, steady.moveCount+steady.maxVoterAgentCount, "moves and agents of a voter after the recovery")
	electionCount, _ := w.elections.getLatest()
	assert.Equal(w.t, 1, electionCount, "elections")
}

func TestSaturationOfAllMastersEndsByItself(t *testing.T) {
	simulateWithCPUCosts(t, func(w *world, _ []*controllerNode) {
		setSlowdown(8, w.controllers...) // As in a burst, an agent costs a voter as much as a master.
		saturated := w.observe(6 * time.Second)
		setSlowdown(1, w.controllers...)
		drained := w.observe(10 * time.Second)
		assert.Greater(t, saturated.maxDelay, 3*time.Second, "the masters were not saturated")
		w.assertRecovery(saturated, drained)
	})
}

func TestMasterThatFailsWhileAllAreSaturatedIsReplacedInTime(t *testing.T) {
	simulateWithCPUCosts(t, func(w *world, masters []*controllerNode) {
		setSlowdown(4, w.controllers...)
		w.observe(3 * time.Second)
		w.network.AddFilter(isCrossing(getHosts(masters[:1])))
		saturated := w.observe(3 * time.Second)
		setSlowdown(1, w.controllers...)
		drained := w.observe(10 * time.Second)
		w.assertRecovery(saturated, drained)
	})
}

func TestStarvedMasterShedsAgentsAndRegainsThem(t *testing.T) {
	simulateWithCPUCosts(t, func(w *world, masters []*controllerNode) {
		starved := masters[0]
		firstCount := w.countAgents(starved)
		setSlowdown(4, starved) // It can serve half of its agents.
		shedding := w.observe(5 * time.Second)
		assert.Less(t, shedding.maxDelay, time.Second)
		assert.Less(t, shedding.lastDelay, 200*time.Millisecond)
		assert.LessOrEqual(t, w.countAgents(starved), firstCount/2)
		for _, h := range w.hypervisors {
			assert.Contains(t, []string{"", "stale"}, h.getAgentStatus().LeaveReason, h.name)
		}
		setSlowdown(1, starved)
		recovery := w.observe(20 * time.Second)
		assert.Less(t, recovery.maxDelay, 200*time.Millisecond)
		assert.Equal(t, firstCount, w.countAgents(starved))
		assert.LessOrEqual(t, shedding.moveCount+recovery.moveCount, 2*firstCount, "moves")
		assert.Zero(t, shedding.electionCount+recovery.electionCount+shedding.maxVoterAgentCount, "elections and agents of a voter")
	})
}
