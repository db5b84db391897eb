package statemachine

import (
	"math/rand/v2"
)

// SkipIndexes implements consensus.SkippingMachine. The distance is random, because two quorums can be forced on copies of one log.
func (m *Machine) SkipIndexes(lastKeptIndex uint64) (checkpointIndex uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.SkipVersions(lastKeptIndex, rand.Uint64())
}
