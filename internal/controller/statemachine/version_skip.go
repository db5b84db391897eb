package statemachine

import (
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora-cloud/holdfast/internal/consensus"
	"github.com/nalora-cloud/holdfast/internal/controller/statecheck"
)

// SkippingMachine implements consensus.SkippingMachine for the stopped controller in DataDirectory.
type SkippingMachine struct {
	*Machine
	DataDirectory string
}

// SkipIndexes chooses a random distance, because two quorums can be forced on copies of one log.
func (m SkippingMachine) SkipIndexes(kept consensus.KeptLog) (checkpointIndex uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	committedIndex := kept.CommittedIndex
	// The log stores a commit index only with its next write. The record has the last applied one, and without it more versions are uncertain.
	record, _ := statecheck.ReadRecord(vfs.Default, m.DataDirectory, kept.ClusterID)
	if record != nil && record.HistoryID != 0 && record.HistoryID == uint64(m.state.Peek().GetHistory().GetID(record.Version)) {
		committedIndex = max(committedIndex, min(record.Version, kept.LastIndex))
	}
	checkpointIndex = m.state.SkipVersions(committedIndex, kept.LastIndex, rand.Uint64())
	// A switch can hold any of the lost versions.
	m.incarnationVersion.Store(checkpointIndex)
	m.Removals.BeginIncarnation(checkpointIndex)
	return checkpointIndex
}
