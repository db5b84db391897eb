package view

import (
	"iter"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/platform/prefetch"
	"github.com/nalora-cloud/holdfast/internal/view/arena"
)

// Reaching an entry takes up to four dependent cache misses: the directory, the
// partition, the address of a hash table and the slot. Apply therefore takes each
// step for a whole update before the next, so that the misses of one step overlap.

// lookahead is the number of items that are prefetched before their use.
const lookahead = 12

// resolvedUpdate is an Update with its partitions as indexes.
type resolvedUpdate struct {
	entryChanges             []entryChange
	addedEdges, removedEdges []edge
}

// entryChange has the records of an Update for one partition.
type entryChange struct {
	id             entry.PartitionID
	partition      partitionIndex
	removed, added []entry.Record
}

type edge struct {
	Dependency
	parent, child partitionIndex
}

func (r *resolvedUpdate) reset() {
	*r = resolvedUpdate{resetScratch(r.entryChanges), resetScratch(r.addedEdges), resetScratch(r.removedEdges)}
}

// prefetchStart prefetches the items that applyWithLookahead does not.
func prefetchStart[T any](items []T, prefetchItem func(*T)) {
	for index := range min(len(items), lookahead) {
		prefetchItem(&items[index])
	}
}

// applyWithLookahead applies all items in order, and prefetches all but the first lookahead.
func applyWithLookahead[T any](items []T, prefetchItem, applyItem func(*T)) {
	for index := range items {
		if index+lookahead < len(items) {
			prefetchItem(&items[index+lookahead])
		}
		applyItem(&items[index])
	}
}

// resolveUpdate fills s.resolved, creates the missing partitions, and prefetches the first slots.
func (s *Store) resolveUpdate(update *Update) {
	r := &s.resolved
	for removed, added := update.Removed, update.Added; len(removed)+len(added) > 0; {
		var change entryChange
		if len(added) == 0 || len(removed) > 0 && removed[0].Partition < added[0].Partition {
			change.id = removed[0].Partition
		} else {
			change.id = added[0].Partition
		}
		change.removed, removed = cutPartition(removed, change.id)
		change.added, added = cutPartition(added, change.id)
		r.entryChanges = append(r.entryChanges, change)
	}
	r.addedEdges, r.removedEdges = slices.Grow(r.addedEdges, len(update.AddedDependencies)), slices.Grow(r.removedEdges, len(update.RemovedDependencies))
	for _, added := range update.AddedDependencies {
		r.addedEdges = append(r.addedEdges, edge{Dependency: added})
	}
	for _, removed := range update.RemovedDependencies {
		r.removedEdges = append(r.removedEdges, edge{Dependency: removed})
	}

	prefetchStart(r.entryChanges, s.prefetchEntryChangeID)
	prefetchStart(r.addedEdges, s.prefetchEdgeIDs)
	prefetchStart(r.removedEdges, s.prefetchEdgeIDs)
	applyWithLookahead(r.entryChanges, s.prefetchEntryChangeID, s.resolveEntryChange)
	applyWithLookahead(r.addedEdges, s.prefetchEdgeIDs, s.resolveEdge)
	applyWithLookahead(r.removedEdges, s.prefetchEdgeIDs, s.resolveEdge)
	for _, change := range r.entryChanges {
		p := s.partitions.get(change.partition)
		s.entries.PrefetchAddress(p.entries)
		s.getViewArena(p).PrefetchAddress(p.views)
	}
	for _, edges := range [...][]edge{r.addedEdges, r.removedEdges} {
		for _, e := range edges {
			s.links.PrefetchAddress(s.partitions.get(e.parent).children)
			s.links.PrefetchAddress(s.partitions.get(e.child).parents)
		}
	}
	prefetchStart(r.entryChanges, s.prefetchEntryChange)
	prefetchStart(r.addedEdges, s.prefetchEdge)
	prefetchStart(r.removedEdges, s.prefetchEdge)
}

// cutPartition splits records after its leading records of the partition with id.
func cutPartition(records []entry.Record, id entry.PartitionID) (leading, remaining []entry.Record) {
	count := 0
	for count < len(records) && records[count].Partition == id {
		count++
	}
	return records[:count], records[count:]
}

func (s *Store) prefetchEntryChangeID(change *entryChange) { s.partitions.prefetchID(change.id) }

func (s *Store) prefetchEdgeIDs(e *edge) {
	s.partitions.prefetchID(e.Parent)
	s.partitions.prefetchID(e.Child)
}

func (s *Store) resolveID(id entry.PartitionID) partitionIndex {
	index := s.partitions.insert(id)
	s.prefetchPartition(index)
	return index
}

func (s *Store) prefetchPartition(index partitionIndex) { prefetch.Lines(s.partitions.get(index), 1) }

func (s *Store) resolveEntryChange(change *entryChange) { change.partition = s.resolveID(change.id) }

func (s *Store) resolveEdge(e *edge) { e.parent, e.child = s.resolveID(e.Parent), s.resolveID(e.Child) }

func (s *Store) prefetchEntryChange(change *entryChange) {
	s.prefetchEntries(change)
	s.prefetchViews(change.partition)
}

func (s *Store) prefetchEntries(change *entryChange) {
	p := s.partitions.get(change.partition)
	for _, records := range [...][]entry.Record{change.removed, change.added} {
		for _, changed := range records[:min(len(records), lookahead)] {
			s.entries.PrefetchKey(p.entries, changed.Key)
		}
	}
}

func (s *Store) prefetchEdge(e *edge) {
	s.prefetchChild(e)
	s.prefetchParent(e)
}

func (s *Store) prefetchChild(e *edge) {
	s.links.PrefetchKey(s.partitions.get(e.parent).children, e.child)
}

func (s *Store) prefetchParent(e *edge) {
	s.links.PrefetchKey(s.partitions.get(e.child).parents, e.parent)
}

// PrefetchUpdates loads what Apply will need for updates, which may be nil. Across many updates, more cache misses overlap than
// within one. It reads only what Apply alone writes, so the goroutine that calls Apply needs no lock for it.
func (s *Store) PrefetchUpdates(updates iter.Seq[*Update]) {
	targets := s.prefetchTargets[:0]
	for update := range updates {
		if update == nil || len(targets)+update.countItems() > maxPrefetchedItemCount {
			continue
		}
		for _, records := range [...][]entry.Record{update.Removed, update.Added} {
			for _, changed := range records {
				targets = append(targets, prefetchTarget{id: changed.Partition, key: changed.Key})
			}
		}
		for _, dependencies := range [...][]Dependency{update.RemovedDependencies, update.AddedDependencies} {
			for _, changed := range dependencies {
				targets = append(targets, prefetchTarget{id: changed.Parent, isParent: true}, prefetchTarget{id: changed.Child})
			}
		}
	}
	for _, target := range targets {
		s.partitions.prefetchID(target.id)
	}
	for position, target := range targets {
		if index := s.partitions.findIndex(target.id); index != 0 {
			targets[position].partition = s.partitions.get(index)
			s.prefetchPartition(index)
		}
	}
	targets = slices.DeleteFunc(targets, func(target prefetchTarget) bool { return target.partition == nil })
	for _, target := range targets {
		if target.key != 0 {
			s.entries.PrefetchAddress(target.partition.entries)
		} else {
			s.links.PrefetchAddress(target.getLinks())
		}
	}
	for position, target := range targets {
		switch {
		case target.key != 0:
			s.entries.PrefetchKey(target.partition.entries, target.key)
		case target.isParent:
			s.links.PrefetchKey(target.getLinks(), s.partitions.findIndex(targets[min(position+1, len(targets)-1)].id))
		default:
			s.links.PrefetchKey(target.getLinks(), s.partitions.findIndex(targets[max(position-1, 0)].id))
		}
	}
	s.prefetchTargets = targets
}

// maxPrefetchedItemCount keeps the prefetched lines within a core's cache.
const maxPrefetchedItemCount = 4096

// prefetchTarget is an entry's key in a partition, or one end of an edge. The end isParent precedes the other.
type prefetchTarget struct {
	id        entry.PartitionID
	partition *partition
	key       uint64
	isParent  bool
}

func (t *prefetchTarget) getLinks() arena.Table {
	if t.isParent {
		return t.partition.children
	}
	return t.partition.parents
}
