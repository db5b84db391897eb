// Package slicing divides the flow writes of a large view that enters or leaves a switch into slices, between which
// the agent writes its other changes. It performs no I/O. See journal/sliced-views.md.
//
// It defers only the records of partitions that no active port reaches, so no packet sees a partial view.
// A new port that reaches such a partition stays inactive: its entry.PortNetwork is written with the last slice.
// A gateway counts as a port, whose entry.LocalGateway is written then.
package slicing

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// DefaultSliceSize, in records, takes Open vSwitch about 20 ms.
const DefaultSliceSize = 1536

// Selector is reconcile.Input.Select.
type Selector func(isSelected func(entry.PartitionID) bool) iter.Seq[entry.Record]

// Write is the records of one batch, as in a reconcile.Change, and what the batch does to the pending views.
type Write struct {
	Removed, Added []entry.Record
	vswitch.Slicing
	// ExpectedGrowth is that of a vswitch.Batch.
	ExpectedGrowth int
}

// Scheduler holds what a switch lacks of the writes that it has seen. The zero value is empty. It is not safe for concurrent use.
type Scheduler struct {
	// SliceSize is the number of records of a slice, or 0 for DefaultSliceSize. Up to two slices are written at once.
	SliceSize int

	// views is in the order of their IDs.
	views       []*pendingView
	byPartition map[entry.PartitionID]*pendingView
	lastID      uint32
	// inactive is in the order of the slots, and closures has what those ports reach.
	inactive []*inactivePort
	closures []*closure
	// inactiveSlots is never modified in place.
	inactiveSlots []uint16
}

func (s *Scheduler) getSliceSize() int { return cmp.Or(s.SliceSize, DefaultSliceSize) }

func (s *Scheduler) isLarge(recordCount int) bool { return recordCount > 2*s.getSliceSize() }

// IsPending reports whether TakeSlice has a write.
func (s *Scheduler) IsPending() bool { return len(s.views) > 0 }

// ListInactiveSlots returns the slots of the ports that wait for a slice, in ascending order. The caller must not modify them.
func (s *Scheduler) ListInactiveSlots() []uint16 { return s.inactiveSlots }

// CountPendingRecords returns the number of changes that wait for a slice. Some may cancel each other.
func (s *Scheduler) CountPendingRecords() (recordCount int) {
	for _, view := range s.views {
		recordCount += view.recordCount
	}
	return recordCount
}

// ScanWritten returns the records that the switch has once it has all writes so far. input is the view after them.
func (s *Scheduler) ScanWritten(input iter.Seq[entry.Record]) iter.Seq[entry.Record] {
	if !s.IsPending() {
		return input
	}
	// A record has 1 if only input has it, and -1 if only the switch does.
	counts := make(map[entry.Record]int, s.CountPendingRecords())
	addCounts := func(records []entry.Record, count int) {
		for _, record := range records {
			counts[record] += count
		}
	}
	for _, view := range s.views {
		for _, bucket := range view.buckets {
			addCounts(bucket[sideRemoved], -1)
			addCounts(bucket[sideAdded], 1)
		}
	}
	for _, port := range s.inactive {
		addCounts(port.records, 1)
	}
	return func(yield func(entry.Record) bool) {
		for record := range input {
			if counts[record] <= 0 && !yield(record) {
				return
			}
		}
		for record, count := range counts {
			if count < 0 && !yield(record) {
				return
			}
		}
	}
}

// Reset forgets all that is pending, for a caller that writes the whole table.
func (s *Scheduler) Reset() { *s = Scheduler{SliceSize: s.SliceSize, lastID: s.lastID} }

// MayDefer reports whether Defer can change a write of recordCount records.
func (s *Scheduler) MayDefer(recordCount int) bool { return s.isLarge(recordCount) || s.IsPending() }

// Defer takes from next the records that can wait, and adds those that no longer can. selectInput is the view after next.
func (s *Scheduler) Defer(next *Write, selectInput Selector) {
	if s.isLarge(len(next.Removed)+len(next.Added)) || s.IsPending() && s.affectsPendingViews(next) {
		s.plan(next, selectInput)
	}
	if s.IsPending() {
		s.distribute(next)
	}
}

// affectsPendingViews reports whether next can change which ports reach a pending partition, or collides with one.
// plan reads the rules and routers of all tenants, so one call for each of their changes would starve the slices.
func (s *Scheduler) affectsPendingViews(next *Write) bool {
	hasConjunction := false
	affectsReachability := func(record entry.Record) bool {
		switch record.Kind() {
		case entry.KindRoute, entry.KindIPv6Route:
			return false
		case entry.KindRule, entry.KindIPv6Rule:
			remote, found := getRemotePartition(record)
			return found && s.byPartition[remote] != nil
		case entry.KindConjunction:
			hasConjunction = true
		}
		return hasEdges(record.Partition)
	}
	return slices.ContainsFunc(next.Removed, affectsReachability) || slices.ContainsFunc(next.Added, affectsReachability) ||
		hasConjunction && len(s.findCollisions(next)) > 0
}

// plan closes the views that an active port reaches, opens new ones, and decides which ports are inactive.
func (s *Scheduler) plan(next *Write, selectInput Selector) {
	counts, relevant := countByPartition(next), partitionSet{}
	for id := range counts {
		relevant[id] = false
	}
	for id := range s.byPartition {
		relevant[id] = false
	}
	newPorts, input := s.takeNewPorts(next), readGraph(selectInput, relevant)
	urgent, awaited := s.findCollisions(next), partitionSet{}
	input.addPublicNetworks(urgent)
	s.inactive, s.closures = input.listInactivePorts(newPorts)
	active := partitionSet{}
	for slot, roots := range input.roots {
		if _, isNew := newPorts[slot]; isNew {
			input.addReached(awaited, roots...)
		} else {
			input.addReached(active, roots...)
		}
	}
	// A partition that no port explains has another user.
	isUrgent := func(id entry.PartitionID) bool {
		return !input.permitsSlices || urgent[id] || active[id] || input.partitions[id] && !awaited[id]
	}
	maps.DeleteFunc(counts, func(id entry.PartitionID, _ int) bool {
		return !isSliceable(id) || isUrgent(id) || s.byPartition[id] != nil
	})
	s.closeViews(next, func(view *pendingView) bool { return slices.ContainsFunc(view.Partitions, isUrgent) })

	s.openAwaitedViews(next, counts)
	maps.DeleteFunc(counts, func(id entry.PartitionID, _ int) bool { return awaited[id] })
	if s.isLarge(sumCounts(counts)) {
		s.openView(next, counts)
	}
	s.findAwaitedViews()
	s.activatePorts(next)
}

// findCollisions returns the partitions of remote groups that succeed each other at one index of a tenant.
// The flows of their members can have equal keys, so they must be in one batch.
func (s *Scheduler) findCollisions(next *Write) partitionSet {
	collisions, holders := partitionSet{}, map[[2]uint64]entry.PartitionID{}
	visit := func(records []entry.Record) {
		for _, record := range records {
			if record.Kind() != entry.KindConjunction {
				continue
			}
			key := [2]uint64{uint64(record.Partition.Kind()), record.Value}
			if other, found := holders[key]; found && other != record.Partition {
				collisions[other], collisions[record.Partition] = true, true
			}
			holders[key] = record.Partition
		}
	}
	for _, view := range s.views {
		visit(view.conjunctions)
	}
	visit(next.Removed)
	visit(next.Added)
	return collisions
}

func countByPartition(next *Write) map[entry.PartitionID]int {
	counts := map[entry.PartitionID]int{}
	for _, records := range [...][]entry.Record{next.Removed, next.Added} {
		for run := range splitRuns(records) {
			counts[run[0].Partition] += len(run)
		}
	}
	return counts
}

// splitRuns yields the longest runs of records with one partition.
func splitRuns(records []entry.Record) iter.Seq[[]entry.Record] {
	return func(yield func([]entry.Record) bool) {
		for start, end := 0, 0; start < len(records); start = end {
			for id := records[start].Partition; end < len(records) && records[end].Partition == id; {
				end++
			}
			if !yield(records[start:end]) {
				return
			}
		}
	}
}

func sumCounts(counts map[entry.PartitionID]int) (recordCount int) {
	for _, count := range counts {
		recordCount += count
	}
	return recordCount
}

// openView makes the partitions of counts a pending view.
func (s *Scheduler) openView(next *Write, counts map[entry.PartitionID]int) {
	partitions := slices.Sorted(maps.Keys(counts))
	s.lastID++
	view := newPendingView(vswitch.PendingView{ID: s.lastID, Partitions: partitions}, sumCounts(counts), s.getSliceSize())
	s.views, next.Opened = append(s.views, view), append(next.Opened, view.PendingView)
	if s.byPartition == nil {
		s.byPartition = map[entry.PartitionID]*pendingView{}
	}
	for _, id := range partitions {
		s.byPartition[id] = view
	}
}

// closeViews adds all that the selected views have left to next.
func (s *Scheduler) closeViews(next *Write, isSelected func(*pendingView) bool) {
	viewCount := len(s.views)
	s.views = slices.DeleteFunc(s.views, func(view *pendingView) bool {
		if !isSelected(view) {
			return false
		}
		for view.recordCount > 0 {
			view.takeBucket(next)
		}
		next.Closed = append(next.Closed, view.ID)
		for _, id := range view.Partitions {
			delete(s.byPartition, id)
		}
		return true
	})
	if len(s.views) < viewCount {
		next.Removed, next.Added = cancelEqualRecords(next.Removed, next.Added)
	}
}

// distribute moves the records of the pending partitions from next to their views.
func (s *Scheduler) distribute(next *Write) {
	for side, records := range [...]*[]entry.Record{sideRemoved: &next.Removed, sideAdded: &next.Added} {
		kept := (*records)[:0]
		for run := range splitRuns(*records) {
			if view := s.byPartition[run[0].Partition]; view != nil {
				view.addRecords(side, run)
			} else {
				kept = append(kept, run...)
			}
		}
		*records = kept
	}
}

// TakeSlice appends the next slice to the empty next. It requires IsPending.
// It prefers the smallest view that a port waits for, and activates that port with the last one.
func (s *Scheduler) TakeSlice(next *Write) {
	view := slices.MinFunc(s.views, func(a, b *pendingView) int {
		switch {
		case a.isAwaited == b.isAwaited:
			return cmp.Compare(a.recordCount, b.recordCount)
		case a.isAwaited:
			return -1
		}
		return 1
	})
	if view.recordCount > s.getSliceSize() {
		next.ExpectedGrowth, view.growth = max(view.growth, 0), 0
		for len(next.Removed)+len(next.Added) <= s.getSliceSize()*3/4 && view.recordCount > 0 {
			view.takeBucket(next)
		}
		next.Removed, next.Added = cancelEqualRecords(next.Removed, next.Added)
		next.SliceOf = view.ID
		return
	}
	isFinished := func(other *pendingView) bool { return other == view }
	s.closeViews(next, isFinished)
	for _, reached := range s.closures {
		reached.awaited = slices.DeleteFunc(reached.awaited, isFinished)
	}
	s.activatePorts(next)
}
