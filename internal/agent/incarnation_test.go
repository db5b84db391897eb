package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
)

const pinnedCluster, obsoleteCluster = 1, 2

// newSplitModel is steady. Then all but the controller of pinnedRank are of another incarnation, which suspects that one.
func newSplitModel(t *testing.T, seed uint64, pinnedRank int) (m *model, pinnedName string) {
	m = newSteadyModel(t, seed, 5)
	pinnedName, m.selector.pinnedClusterHash = m.selector.candidates[pinnedRank].Name, pinnedCluster
	m.completeStatus = func(c *modelConnection) {
		c.status.ClusterHash, c.status.AcceptsReturn = pinnedCluster, !c.hasHello && slices.Index(m.selector.candidates, c.candidate) == 0
		if c.Name != pinnedName {
			c.status.ClusterHash, c.status.Suspects = obsoleteCluster, []*protocol.Suspect{{Name: pinnedName}}
		}
		if c.hasHello { // As the snapshot's beginning does.
			m.selector.master.clusterHash = c.status.ClusterHash
		}
	}
	return m, pinnedName
}

func TestVerdictOfAnotherIncarnationMovesNoAgent(t *testing.T) {
	runWithSeeds(t, 10, func(t *testing.T, seed uint64) {
		m, _ := newSplitModel(t, seed, 0)
		m.runFor(30 * time.Second)
		require.Empty(t, m.hellos)
	})
}

func TestHeldAgentFindsItsIncarnationAndStays(t *testing.T) {
	runWithSeeds(t, 10, func(t *testing.T, seed uint64) {
		m, pinnedName := newSplitModel(t, seed, 4)
		m.setBehavior(4, 5, behaviorStopped)
		m.runFor(20 * time.Second)
		m.setBehavior(4, 5, behaviorHealthy)
		m.waitUntil(attemptHoldDown+2*reviewInterval, func() bool { return m.isServed() && m.selector.master.Name == pinnedName })
		m.hellos = nil
		m.runFor(30 * time.Second)
		require.Empty(t, m.hellos)
	})
}

// An agent can be adopted only through a session.
func TestAgentWhoseIncarnationIsGoneTakesAnother(t *testing.T) {
	for _, failure := range []behavior{behaviorStopped, behaviorSilent, behaviorLagging} {
		for seed := range uint64(10) {
			m, _ := newSplitModel(t, seed, 0)
			m.runFor(5 * time.Second)
			m.setBehavior(0, 1, failure)
			m.waitUntil(5*time.Second, m.isServed)
			m.hellos, m.dials = nil, nil
			m.runFor(time.Minute)
			require.Empty(t, m.hellos)
			require.Less(t, len(m.dials), 20, "only the controller of its own incarnation is dialed again")
		}
	}
}

// A controller of an earlier release states its incarnation only in a snapshot.
func TestIncarnationOfAControllerIsForgottenWithItsConnection(t *testing.T) {
	m := newSteadyModel(t, 1, 3)
	first := m.selector.candidates[0]
	m.deliverEvent(func(s *selector) {
		s.recordSnapshotBegin(&protocol.SnapshotBegin{Cluster: "before the restore"}, false)
	})
	m.setBehavior(0, 1, behaviorStopped)
	m.waitUntil(5*time.Second, func() bool { return m.isServed() && m.selector.master.candidate != first })
	m.deliverEvent(func(s *selector) {
		s.recordSnapshotBegin(&protocol.SnapshotBegin{Cluster: "after the restore"}, false)
		s.pinnedClusterHash = s.master.clusterHash
	})
	m.completeStatus = func(c *modelConnection) { c.status.AcceptsReturn = c.candidate == first && !c.hasHello }
	m.setBehavior(0, 1, behaviorHealthy)
	m.waitUntil(20*time.Second, func() bool { return m.isServed() && m.selector.master.candidate == first })
}
