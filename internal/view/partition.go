package view

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/view/arena"
)

// partitionIndex is the position of a partition in a partitionSet. 0 means none.
type partitionIndex = uint32

// partition exists while it has entries, dependencies or a hypervisor. It is
// one cache line, and has no pointers. See journal/view-store.md.
type partition struct {
	// entries is in Store.entries, and the other tables are in Store.links.
	entries arena.Table
	// children maps a partitionIndex to the multiplicity of the Dependency. parents is its inverse, without values.
	children, parents arena.Table
	// subscribers maps a Subscriber.index to the number of the partition's parents in that view.
	subscribers           arena.Table
	digestHigh, digestLow uint64
	// lastRecord is the history sequence number of the last change of entries.
	lastRecord uint64
	number     uint32
	// kind is 0 if the partition's index is free.
	kind entry.PartitionKind
	// isRoot and isEncoded tell whether Store.hypervisors and Store.encoded have the partition.
	isRoot, isEncoded bool
}

func (p *partition) getID() entry.PartitionID { return entry.NewPartitionID(p.kind, p.number) }

func (p *partition) getSummary() entry.Summary {
	return entry.Summary{Count: uint64(p.entries.Len()), DigestHigh: p.digestHigh, DigestLow: p.digestLow}
}

const (
	partitionPageLength = 512
	// directoryShardCount bounds the number of IDs that one insertion can rehash.
	directoryShardCount = 256
)

// partitionSet allocates partitions and finds them by ID. A partition never moves.
type partitionSet struct {
	pages       []*[partitionPageLength]partition
	lastIndex   partitionIndex
	freeIndexes []partitionIndex
	shards      [directoryShardCount]arena.Table
	directory   *arena.Arena[uint32]
}

func (s *partitionSet) get(index partitionIndex) *partition {
	return &s.pages[index/partitionPageLength][index%partitionPageLength]
}

func (s *partitionSet) locateID(id entry.PartitionID) (shard *arena.Table, key uint32) {
	return &s.shards[id.Number()%directoryShardCount], uint32(entry.NewPartitionID(id.Kind(), id.Number()/directoryShardCount))
}

func (s *partitionSet) prefetchID(id entry.PartitionID) {
	shard, key := s.locateID(id)
	s.directory.PrefetchKey(*shard, key)
}

func (s *partitionSet) findIndex(id entry.PartitionID) partitionIndex {
	shard, key := s.locateID(id)
	if index := s.directory.Find(*shard, key); index != nil {
		return *index
	}
	return 0
}

// insert returns the index of the partition with id, which it creates if necessary.
func (s *partitionSet) insert(id entry.PartitionID) partitionIndex {
	index, found := s.directory.Insert(s.locateID(id))
	if found {
		return *index
	}
	if last := len(s.freeIndexes) - 1; last >= 0 {
		*index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
	} else {
		s.lastIndex++
		if *index = s.lastIndex; int(s.lastIndex/partitionPageLength) == len(s.pages) {
			s.pages = append(s.pages, new([partitionPageLength]partition))
		}
	}
	*s.get(*index) = partition{number: id.Number(), kind: id.Kind()}
	return *index
}

// releaseIfUnused ignores an index that is already free.
func (s *partitionSet) releaseIfUnused(index partitionIndex) {
	if p := s.get(index); p.entries.Len()+p.children.Len()+p.parents.Len() == 0 && !p.isRoot && p.kind != 0 {
		s.directory.Delete(s.locateID(p.getID()))
		p.kind, s.freeIndexes = 0, append(s.freeIndexes, index)
	}
}
