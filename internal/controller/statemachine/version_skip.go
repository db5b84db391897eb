package statemachine

import (
	"math/rand/v2"
)

// SkipIndexes implements consensus.SkippingMachine. The distance is random, because two quorums can be forced on copies of one log.
func (m *Machine) SkipIndexes(lastKeptIndex uint64) (checkpointIndex uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	checkpointIndex = m.state.SkipVersions(lastKeptIndex, rand.Uint64())
	// A switch can hold any of the lost versions.
	m.incarnationVersion.Store(checkpointIndex)
	m.Removals.BeginIncarnation(checkpointIndex)
	return checkpointIndex
}
