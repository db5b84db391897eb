package intent

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

// uncomparedTables may differ between healthy replicas. AssumeEarlierAgents adds masterships locally, and a
// recorded failure has the text of the release that executed it. An upload has no effect before its commit.
const uncomparedTables tableSet = 1<<tableMasterships | 1<<tableRequests | 1<<tableUploads

// settingsDigest is the hash of settings.
type settingsDigest struct {
	settings *Settings
	digest   uint64
}

// GetDigest returns, in constant time, a hash of the resources, their indexes and the settings. It is never 0.
// Replicas of all releases must have the same one at the same version, however they have reached that.
func (s *State) GetDigest() uint64 {
	if settings := s.current.settings; settings != s.settingsDigest.settings {
		encoded, _ := settings.MarshalVT() // It has no field that can fail to marshal.
		s.settingsDigest = settingsDigest{settings, xxh3.Hash(encoded)}
	}
	digest := s.settingsDigest.digest
	for table := range storedTableLimit {
		// An empty table adds 0, so a later release may have more tables.
		if uncomparedTables&(1<<table) == 0 {
			digest += s.current.tables[table].GetDigest() * (2*uint64(table) + 1)
		}
	}
	return max(digest, 1)
}

// FindWriteMissingFrom returns a resource whose write up to the version of other is in s and not in other, or nil. Both are
// results of one log, and s has at least the version of other. A resource that other lacks counts, although other may have deleted it.
func (s *Snapshot) FindWriteMissingFrom(other *Snapshot) Resource {
	for _, kind := range ListKinds() {
		for id, stored := range mergeItems(other.tables[kind.getTable()].Ascend(nil), s.tables[kind.getTable()].Ascend(nil)) {
			if stored[after] == nil || bytes.Equal(stored[before], stored[after]) {
				continue
			}
			own := decodeResource(kind, string(id), stored[after])
			if version := own.GetMetadata().Version; version <= other.version &&
				(stored[before] == nil || decodeResource(kind, string(id), stored[before]).GetMetadata().Version < version) {
				return own
			}
		}
	}
	return nil
}
