package view

import (
	"math/bits"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/view/arena"
)

// This file fills an empty Store on all shards at once. Each table is written once, at its
// final size and while it is in the CPU cache. See journal/restart-time.md.

// fill consumes state. s must be empty, and its history disabled.
func (s *Store) fill(state *State) {
	s.allocatePartitions(state)
	entries, links := arena.NewParts[uint64](shardCount), arena.NewParts[uint32](shardCount)
	var builders [shardCount]*shardBuilder
	runShards(func(shard int) {
		builder := &shardBuilder{store: new(*s)}
		builder.store.entries, builder.store.links, builders[shard] = entries[shard], links[shard], builder
		for index := shard; index < state.countBuckets(); index += shardCount {
			builder.fillBucket(state, index)
		}
	})
	s.entries, s.links = arena.Join(entries), arena.Join(links)
	for shard, builder := range builders {
		s.duplicates[shard], s.interners[shard] = builder.store.duplicates[shard], builder.store.interners[shard]
	}
	var roots Update
	for _, part := range state.parts {
		roots.AddedRoots = append(roots.AddedRoots, part.roots...)
	}
	s.Apply(s.version, &roots)
}

func (s *Store) allocatePartitions(state *State) {
	for index := range state.countBuckets() {
		var positions [bucketLength / 64]uint64
		for part := range state.scanBuckets(index) {
			for word := range positions {
				positions[word] |= part.positions[word]
			}
		}
		for word, remaining := range &positions {
			for ; remaining != 0; remaining &= remaining - 1 {
				s.partitions.insert(getPartitionID(index, word*64+bits.TrailingZeros64(remaining)))
			}
		}
	}
}

// shardBuilder fills the partitions of one shard.
type shardBuilder struct {
	// store is a copy with arenas of its own. It shares the partitions.
	store *Store
	// Scratch space.
	entryBuffers
	records []entry.Record
	links   []link
	others  []partitionIndex
}

func (b *shardBuilder) fillBucket(state *State, index int) {
	var records [][]entry.Record
	var children, parents [][]link
	for part := range state.scanBuckets(index) {
		records, children, parents = part.records.appendBlocks(records), part.children.appendBlocks(children), part.parents.appendBlocks(parents)
		*part = bucket{}
	}
	if records == nil {
		return
	}
	partitions := &b.store.partitions
	b.records = sortBucket(records, b.records, func(record *entry.Record) entry.PartitionID { return record.Partition })
	for remaining := b.records; len(remaining) > 0; {
		change := entryChange{id: remaining[0].Partition, partition: partitions.findIndex(remaining[0].Partition)}
		change.added, remaining = cutPartition(remaining, change.id)
		b.store.mergeEntries(&change, &b.entryBuffers)
	}
	b.fillLinks(children, 1, func(p *partition) *arena.Table { return &p.children })
	b.fillLinks(parents, 0, func(p *partition) *arena.Table { return &p.parents })
}

// fillLinks adds weight to the value of each link's other end, in the table that getTable selects.
func (b *shardBuilder) fillLinks(blocks [][]link, weight uint32, getTable func(*partition) *arena.Table) {
	partitions := &b.store.partitions
	b.links, b.others = sortBucket(blocks, b.links, func(l *link) entry.PartitionID { return l.partition }), b.others[:0]
	applyWithLookahead(b.links,
		func(l *link) { partitions.prefetchID(l.other) },
		func(l *link) { b.others = append(b.others, partitions.findIndex(l.other)) })
	for start, end := 0, 0; start < len(b.links); start = end {
		for end < len(b.links) && b.links[end].partition == b.links[start].partition {
			end++
		}
		others, table := b.others[start:end], getTable(partitions.get(partitions.findIndex(b.links[start].partition)))
		slices.Sort(others)
		distinctCount := 1
		for position := 1; position < len(others); position++ {
			if others[position] != others[position-1] {
				distinctCount++
			}
		}
		b.store.links.Reserve(table, distinctCount)
		for _, other := range others {
			count, _ := b.store.links.Insert(table, other)
			*count += weight
		}
	}
}

// sortBucket returns the items of one bucket in order of partition, in the memory of buffer.
func sortBucket[T any](blocks [][]T, buffer []T, getID func(*T) entry.PartitionID) []T {
	var offsets [bucketLength]int32
	for _, block := range blocks {
		for index := range block {
			_, position := locatePartition(getID(&block[index]))
			offsets[position]++
		}
	}
	total := int32(0)
	for position, count := range &offsets {
		offsets[position], total = total, total+count
	}
	sorted := slices.Grow(buffer[:0], int(total))[:total]
	for _, block := range blocks {
		for index := range block {
			_, position := locatePartition(getID(&block[index]))
			sorted[offsets[position]] = block[index]
			offsets[position]++
		}
	}
	return sorted
}
