package replica

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nalora-cloud/holdfast/internal/consensus/schema"
)

// The cache covers a state machine that lags by 3 s at 20,000 entries/s.
const (
	maxCachedEntries = 1 << 16
	maxCachedBytes   = 64 << 20
)

// Log indexes the durable log: the term and the digest of every entry, every membership entry,
// and a cache of the latest entries.
type Log struct {
	compactedIndex, lastIndex uint64
	// termStarts has the first position of each term, starting at or before compactedIndex.
	termStarts []schema.Position
	// digests has one element for each index from compactedIndex to lastIndex.
	digests     []uint32
	memberships []*schema.Membership
	cache       []*raftpb.Entry
	cacheBytes  int
}

// NewLog returns an empty log that follows the compacted entry of state, which is nil for an empty disk.
func NewLog(state *schema.DiskState) *Log {
	compactedIndex, compactedTerm, digest := state.GetCompactedIndex(), state.GetCompactedTerm(), uint32(0)
	if stored := state.GetCompactedDigest(); stored.GetIndex() == compactedIndex && stored.GetTerm() == compactedTerm {
		digest = stored.GetDigest()
	}
	return &Log{
		compactedIndex: compactedIndex,
		lastIndex:      compactedIndex,
		termStarts:     []schema.Position{{Term: compactedTerm, Index: compactedIndex}},
		digests:        []uint32{digest},
	}
}

// Append adds a validated entry, and discards the entries at and after its index.
func (l *Log) Append(entry *raftpb.Entry) {
	index := entry.GetIndex()
	if index <= l.lastIndex {
		l.termStarts = slices.DeleteFunc(l.termStarts, func(p schema.Position) bool { return p.Index >= index })
		l.memberships = slices.DeleteFunc(l.memberships, func(m *schema.Membership) bool { return m.Index >= index })
		keptCount := max(0, len(l.cache)-int(l.lastIndex-index+1))
		for _, discarded := range l.cache[keptCount:] {
			l.cacheBytes -= len(discarded.Data)
		}
		l.cache = l.cache[:keptCount]
	}
	if entry.GetTerm() != l.termStarts[len(l.termStarts)-1].Term {
		l.termStarts = append(l.termStarts, schema.Position{Term: entry.GetTerm(), Index: index})
	}
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		l.memberships = append(l.memberships, schema.MustDecodeEntry(entry).Membership)
	}
	l.digests = append(l.digests[:index-l.compactedIndex], schema.ComputeEntryDigest(l.getDigest(index-1), entry))
	l.lastIndex = index
	l.cache = append(l.cache, entry)
	l.cacheBytes += len(entry.Data)
	for len(l.cache) > maxCachedEntries || l.cacheBytes > maxCachedBytes {
		l.evictOldestEntry()
	}
}

func (l *Log) evictOldestEntry() {
	l.cacheBytes -= len(l.cache[0].Data)
	l.cache[0] = nil
	l.cache = l.cache[1:]
}

func (l *Log) compact(index uint64) {
	l.termStarts = l.termStarts[l.findTermStart(index):]
	l.memberships = l.getMembershipsAfter(index)
	l.digests = l.digests[index-l.compactedIndex:]
	l.compactedIndex = index
	l.evictEntries(index)
}

// evictEntries removes the entries up to index from the cache.
func (l *Log) evictEntries(index uint64) {
	for len(l.cache) > 0 && l.cache[0].GetIndex() <= index {
		l.evictOldestEntry()
	}
}

func (l *Log) findTermStart(index uint64) int {
	return sort.Search(len(l.termStarts), func(i int) bool { return l.termStarts[i].Index > index }) - 1
}

func (l *Log) getTerm(index uint64) uint64 { return l.termStarts[l.findTermStart(index)].Term }

func (l *Log) getFirstCachedIndex() uint64 { return l.lastIndex + 1 - uint64(len(l.cache)) }

func (l *Log) getEnd() schema.Position {
	return schema.Position{Term: l.getTerm(l.lastIndex), Index: l.lastIndex}
}

func (l *Log) getMembershipsAfter(index uint64) []*schema.Membership {
	return slices.DeleteFunc(slices.Clone(l.memberships), func(m *schema.Membership) bool { return m.Index <= index })
}

// raftStorage implements raft.Storage.
type raftStorage struct{ *Replica }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState := &raftpb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.state.CommitIndex)}
	return hardState, s.membership.BuildConfState(), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.compactedIndex + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.log.lastIndex, nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	if index < s.log.compactedIndex {
		return 0, raft.ErrCompacted
	}
	if index > s.log.lastIndex {
		return 0, raft.ErrUnavailable
	}
	return s.log.getTerm(index), nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if s.role == raft.StateLeader && s.requiresLoad(low) {
		return s.getLoadedEntries(low, high), nil
	}
	return s.readEntries(low, high, maxBytes)
}

// readEntries returns the entries in [low, high), at least one and otherwise at most maxBytes.
func (r *Replica) readEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= r.log.compactedIndex {
		return nil, raft.ErrCompacted
	}
	if high > r.log.lastIndex+1 {
		return nil, raft.ErrUnavailable
	}
	firstCached := r.log.getFirstCachedIndex()
	if low < firstCached {
		return r.Host.ReadEntries(low, high, maxBytes)
	}
	entries := r.log.cache[low-firstCached : high-firstCached]
	size := uint64(0)
	for i, entry := range entries {
		size += uint64(len(entry.Data))
		if i > 0 && size > maxBytes {
			entries = entries[:i]
			break
		}
	}
	return slices.Clone(entries), nil
}

// Snapshot pairs the last checkpoint with the current membership, which may be
// newer. Raft ignores a snapshot that does not list its receiver, so a joining
// member would otherwise have to wait for a new checkpoint.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{
		Data: schema.MustMarshal(s.membership),
		Metadata: &raftpb.SnapshotMetadata{
			Index:     new(s.durableState.CheckpointIndex),
			Term:      new(s.durableState.CheckpointTerm),
			ConfState: s.membership.BuildConfState(),
		},
	}, nil
}
