package view

import (
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// Every later change waits while a large transaction is derived and stored.
// This file divides that work among goroutines. See journal/large-transactions.md.

const shardCount = 8

// getShard returns the goroutine that may write the tables of the partition with id.
func getShard(id entry.PartitionID) int { return int(id.Number() % shardCount) }

// runShards returns when run has returned for every shard.
func runShards(run func(shard int)) {
	var workers sync.WaitGroup
	for shard := 1; shard < shardCount; shard++ {
		workers.Go(func() { run(shard) })
	}
	run(0)
	workers.Wait()
}

func deriveConcurrently(changes []intent.Change, update *Update) {
	var parts [shardCount]Update
	runShards(func(shard int) {
		DeriveSequentially(changes[shard*len(changes)/shardCount:(shard+1)*len(changes)/shardCount], &parts[shard])
	})
	var mergers sync.WaitGroup
	mergers.Go(func() {
		update.Removed = mergeRecords(listFields(&parts, func(u *Update) []entry.Record { return u.Removed }))
	})
	mergers.Go(func() {
		update.Added = mergeRecords(listFields(&parts, func(u *Update) []entry.Record { return u.Added }))
	})
	update.RemovedDependencies = slices.Concat(listFields(&parts, func(u *Update) []Dependency { return u.RemovedDependencies })...)
	update.AddedDependencies = slices.Concat(listFields(&parts, func(u *Update) []Dependency { return u.AddedDependencies })...)
	update.RemovedRoots = slices.Concat(listFields(&parts, func(u *Update) []Root { return u.RemovedRoots })...)
	update.AddedRoots = slices.Concat(listFields(&parts, func(u *Update) []Root { return u.AddedRoots })...)
	update.Removals = slices.Concat(listFields(&parts, func(u *Update) []Removal { return u.Removals })...)
	mergers.Wait()
}

// listFields returns the results of getField that are not empty.
func listFields[T any](parts *[shardCount]Update, getField func(*Update) []T) (fields [][]T) {
	for shard := range parts {
		if field := getField(&parts[shard]); len(field) > 0 {
			fields = append(fields, field)
		}
	}
	return fields
}

// mergeRecords consumes runs, each of which is sorted and not empty.
func mergeRecords(runs [][]entry.Record) []entry.Record {
	count := 0
	for _, run := range runs {
		count += len(run)
	}
	merged := make([]entry.Record, 0, count)
	for len(runs) > 0 {
		first := 0
		for index := 1; index < len(runs); index++ {
			if a, b := &runs[index][0], &runs[first][0]; a.Partition < b.Partition || a.Partition == b.Partition && (a.Key < b.Key || a.Key == b.Key && a.CompareKey(b.Entry) < 0) {
				first = index
			}
		}
		merged, runs[first] = append(merged, runs[first][0]), runs[first][1:]
		if len(runs[first]) == 0 {
			runs = slices.Delete(runs, first, first+1)
		}
	}
	return merged
}

// applyConcurrently has the effect of the sequential steps of Apply. The shards change the
// partitions' own tables; the history and the subscribers' queues follow on one goroutine.
func (s *Store) applyConcurrently(update *Update) {
	r := &s.resolved
	s.entries.ReserveConcurrentUse(len(r.entryChanges))
	s.links.ReserveConcurrentUse(min(2*len(r.addedEdges), 2*int(s.partitions.lastIndex)))
	effects, isNew := make([]entryEffect, len(r.entryChanges)), make([]bool, len(r.addedEdges))
	runShards(func(shard int) {
		s.mergeShardEntries(shard, effects)
		s.changeShardChildren(shard, r.addedEdges, isNew, s.addChild)
		s.changeShardParents(shard, r.addedEdges, s.addParent)
	})
	for position := range effects {
		if position+lookahead < len(effects) {
			s.prefetchViews(r.entryChanges[position+lookahead].partition)
		}
		if effects[position].isChanged {
			s.publishEffect(r.entryChanges[position].partition, &effects[position])
		}
	}
	s.applyTunnelPeers(update)
	s.publishEdges(selectEdges(r.addedEdges, isNew), 1)
	s.applyRoots(update)

	s.links.ReserveConcurrentUse(min(2*len(r.removedEdges), 2*int(s.partitions.lastIndex)))
	isRemoved := make([]bool, len(r.removedEdges))
	runShards(func(shard int) { s.changeShardChildren(shard, r.removedEdges, isRemoved, s.removeChild) })
	removedEdges := selectEdges(r.removedEdges, isRemoved)
	runShards(func(shard int) { s.changeShardParents(shard, removedEdges, s.removeParent) })
	s.publishEdges(removedEdges, -1)
}

// listPositions returns the positions of the items whose partition belongs to shard.
func listPositions[T any](items []T, shard int, getID func(*T) entry.PartitionID) []int32 {
	positions := make([]int32, 0, len(items)/(shardCount-1))
	for position := range items {
		if getShard(getID(&items[position])) == shard {
			positions = append(positions, int32(position))
		}
	}
	return positions
}

func (s *Store) mergeShardEntries(shard int, effects []entryEffect) {
	changes, buffers := s.resolved.entryChanges, new(entryBuffers)
	applyWithLookahead(listPositions(changes, shard, func(change *entryChange) entry.PartitionID { return change.id }),
		func(position *int32) { s.prefetchEntries(&changes[*position]) },
		func(position *int32) {
			effects[*position] = s.mergeEntries(&changes[*position], buffers)
			effects[*position].chunks = buffers.encoder.Finish()
		})
}

// changeShardChildren stores the result of change for each edge whose parent belongs to shard.
func (s *Store) changeShardChildren(shard int, edges []edge, results []bool, change func(*edge) bool) {
	applyWithLookahead(listPositions(edges, shard, func(e *edge) entry.PartitionID { return e.Parent }),
		func(position *int32) { s.prefetchChild(&edges[*position]) },
		func(position *int32) { results[*position] = change(&edges[*position]) })
}

// changeShardParents calls change for each edge whose child belongs to shard.
func (s *Store) changeShardParents(shard int, edges []edge, change func(*edge)) {
	applyWithLookahead(listPositions(edges, shard, func(e *edge) entry.PartitionID { return e.Child }),
		func(position *int32) { s.prefetchParent(&edges[*position]) },
		func(position *int32) { change(&edges[*position]) })
}

// selectEdges overwrites edges with those that isSelected marks.
func selectEdges(edges []edge, isSelected []bool) []edge {
	selected := edges[:0]
	for position := range edges {
		if isSelected[position] {
			selected = append(selected, edges[position])
		}
	}
	return selected
}

// publishEdges follows the addition (difference is 1) or the removal (-1) of all of edges.
//
// It lists the subscribers of every parent before it changes a view. A view that gains
// a parent counts that parent's new edges by itself, and one that loses a parent no
// longer finds its removed edges, so only the earlier subscribers need each edge.
func (s *Store) publishEdges(edges []edge, difference int32) {
	subscribersByParent, subscribed := map[partitionIndex][]uint32{}, edges[:0]
	for position := range edges {
		if position+lookahead < len(edges) {
			s.prefetchPartition(edges[position+lookahead].parent)
		}
		changed := edges[position]
		s.recordEdge(&changed, difference)
		if s.partitions.get(changed.parent).views.Len() == 0 {
			continue
		}
		subscribed = append(subscribed, changed)
		if subscribersByParent[changed.parent] == nil {
			subscribersByParent[changed.parent] = s.appendSubscribers(nil, changed.parent)
		}
	}
	applyWithLookahead(subscribed,
		func(changed *edge) { s.prefetchPartition(changed.child) },
		func(changed *edge) { s.changeViews(subscribersByParent[changed.parent], changed.child, difference) })
}
