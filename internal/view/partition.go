package view

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/view/arena"
)

// partitionIndex is the position of a partition in a partitionSet. 0 means none.
type partitionIndex = uint32

// partition is one cache line, and has no pointers. See journal/view-store.md.
type partition struct {
	// entries is in Store.entries, views is in Store.getViewArena, and the other tables are in Store.links.
	entries arena.Table
	// children maps a partitionIndex to the multiplicity of the Dependency. parents is its inverse, without values.
	children, parents arena.Table
	// views maps a Subscriber.index to the number of the partition's parents in that view.
	views                 arena.Table
	digestHigh, digestLow uint64
	// lastRecord is the history sequence number of the last change of entries.
	lastRecord uint64
	number     uint32
	// kind is 0 if the partition's index is free.
	kind entry.PartitionKind
	// isRoot and hasImage tell whether Store.hypervisors and Store.images have the partition.
	isRoot, hasImage bool
	// sharedSlot is 1 + the slot of the partition's sharedQueue, or 0.
	sharedSlot uint8
}

func (p *partition) getID() entry.PartitionID { return entry.NewPartitionID(p.kind, p.number) }

func (p *partition) getSharedSlot() int { return int(p.sharedSlot) - 1 }

func (p *partition) isUsed() bool {
	return p.entries.Len()+p.children.Len()+p.parents.Len() > 0 || p.isRoot
}

// getSize returns the number of bytes that the entries take in plain blocks.
func (p *partition) getSize() int { return p.entries.Len() * entry.EncodedSize }

func (p *partition) getSummary() entry.Summary {
	return entry.Summary{Count: uint64(p.entries.Len()), DigestHigh: p.digestHigh, DigestLow: p.digestLow}
}

const (
	partitionPageLength = 2048
	// directoryShardCount bounds the number of IDs that one insertion can rehash.
	directoryShardCount = 256
)

// kindGroups lists the kinds of partitions that have the number of one resource.
// Changes and views mostly use them together, so they are adjacent in memory,
// have one key in the directory, and are allocated and released together.
var kindGroups = [...][]entry.PartitionKind{
	{entry.PartitionNetwork, entry.PartitionAttachment},
	{entry.PartitionRouter},
	{entry.PartitionRules, entry.PartitionSources, entry.PartitionDestinations},
	{entry.PartitionLocalPorts},
	{entry.PartitionTunnelPeers},
	{entry.PartitionServices}, // Only some networks have it.
	{entry.PartitionPublicAddresses},
}

// kindGroupPositions is the inverse of kindGroups.
var kindGroupPositions = func() (positions [16]struct{ kindGroup, offset uint32 }) {
	for kindGroup, kinds := range kindGroups {
		for offset, kind := range kinds {
			positions[kind].kindGroup, positions[kind].offset = uint32(kindGroup), uint32(offset)
		}
	}
	return positions
}()

// partitionSet allocates partitions and finds them by ID. A partition never moves.
type partitionSet struct {
	// A page is a slice, because the nil check of an array pointer would be one more cache miss.
	pages     [][]partition
	lastIndex partitionIndex
	// freeIndexes and the values of directory are those of a kind group's first partition.
	freeIndexes [len(kindGroups)][]partitionIndex
	shards      [directoryShardCount]arena.Table
	directory   *arena.Arena[uint32]
}

func (s *partitionSet) get(index partitionIndex) *partition {
	return &s.pages[index/partitionPageLength][index%partitionPageLength]
}

// locateID returns the position of id's kind group in the directory.
func (s *partitionSet) locateID(id entry.PartitionID) (shard *arena.Table, key uint32) {
	key = 1 + id.Number()/directoryShardCount*uint32(len(kindGroups)) + kindGroupPositions[id.Kind()].kindGroup
	return &s.shards[id.Number()%directoryShardCount], key
}

func (s *partitionSet) prefetchID(id entry.PartitionID) {
	shard, key := s.locateID(id)
	s.directory.PrefetchKey(*shard, key)
}

func (s *partitionSet) findIndex(id entry.PartitionID) partitionIndex {
	shard, key := s.locateID(id)
	if first := s.directory.Find(*shard, key); first != nil {
		return *first + kindGroupPositions[id.Kind()].offset
	}
	return 0
}

// insert returns the index of the partition with id, which it creates if necessary.
func (s *partitionSet) insert(id entry.PartitionID) partitionIndex {
	position := kindGroupPositions[id.Kind()]
	first, found := s.directory.Insert(s.locateID(id))
	if !found {
		*first = s.allocateKindGroup(position.kindGroup, id.Number())
	}
	return *first + position.offset
}

func (s *partitionSet) allocateKindGroup(kindGroup, number uint32) (first partitionIndex) {
	if free := s.freeIndexes[kindGroup]; len(free) > 0 {
		first, s.freeIndexes[kindGroup] = free[len(free)-1], free[:len(free)-1]
	} else {
		first, s.lastIndex = s.lastIndex+1, s.lastIndex+uint32(len(kindGroups[kindGroup]))
		if int(s.lastIndex/partitionPageLength) == len(s.pages) {
			s.pages = append(s.pages, make([]partition, partitionPageLength))
		}
	}
	for offset, kind := range kindGroups[kindGroup] {
		*s.get(first + uint32(offset)) = partition{number: number, kind: kind}
	}
	return first
}

// releaseIfUnused releases the kind group of the partition at index if all of it is unused. It ignores a free index.
func (s *partitionSet) releaseIfUnused(index partitionIndex) {
	p := s.get(index)
	if p.kind == 0 || p.isUsed() {
		return
	}
	position := kindGroupPositions[p.kind]
	first := index - position.offset
	end := first + uint32(len(kindGroups[position.kindGroup]))
	for member := first; member < end; member++ {
		if s.get(member).isUsed() {
			return
		}
	}
	s.directory.Delete(s.locateID(p.getID()))
	for member := first; member < end; member++ {
		s.get(member).kind = 0
	}
	s.freeIndexes[position.kindGroup] = append(s.freeIndexes[position.kindGroup], first)
}
