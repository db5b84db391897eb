package responder

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// An index of the view is built again only after one of its partitions has changed. A tenant chooses their size and how often
// they change, so once the builds of a tick have visited maxReadRecordCount records, a large index is reused until the next tick.
const (
	maxReadRecordCount = 100_000
	// minLargeRecordCount leaves the indexes of other tenants' small networks current.
	minLargeRecordCount = 256
	// maxUnusedTickCount is the lifetime of an index that nothing reads.
	maxUnusedTickCount = 64
)

type viewCache struct {
	reader  vswitch.ViewReader
	changes *vswitch.ViewChanges
	results map[any]*cachedResult
	// reads has those since the last build began.
	reads     viewReads
	tickCount int
	// These count the records visited in this tick. All tenants need the localView, so no other index uses up its share.
	localRecordCount, otherRecordCount int
}

type viewReads struct {
	partitions  []entry.PartitionID
	selectors   []func(entry.PartitionID) bool
	recordCount int
}

type cachedResult struct {
	value any
	viewReads
	buildTick, useTick int
	isOutdated         bool
}

func (r *Responder) readView(isSelected func(entry.PartitionID) bool, visit func(entry.Record)) {
	r.cache.reads.selectors = append(r.cache.reads.selectors, isSelected)
	r.cache.readRecords(isSelected, visit)
}

func (r *Responder) readPartition(kind entry.PartitionKind, number uint32, visit func(entry.Record)) {
	selected := entry.NewPartitionID(kind, number)
	r.cache.reads.partitions = append(r.cache.reads.partitions, selected)
	r.cache.readRecords(func(id entry.PartitionID) bool { return id == selected }, visit)
}

func (c *viewCache) readRecords(isSelected func(entry.PartitionID) bool, visit func(entry.Record)) {
	c.reader(isSelected, func(record entry.Record) {
		c.reads.recordCount++
		visit(record)
	})
}

// startTick makes every later read reflect the changes so far.
func (c *viewCache) startTick() {
	c.tickCount++
	c.localRecordCount, c.otherRecordCount = 0, 0
	for key, result := range c.results {
		if result.isOutdated || c.tickCount-result.useTick > maxUnusedTickCount {
			delete(c.results, key)
		}
	}
}

func (c *viewCache) markOutdated() {
	changed, isReplaced := c.changes.TakeChanges()
	if len(changed) == 0 && !isReplaced {
		return
	}
	for _, result := range c.results {
		result.isOutdated = result.isOutdated || isReplaced || result.dependsOn(changed)
	}
}

func (c *viewReads) dependsOn(changed map[entry.PartitionID]bool) bool {
	for _, isSelected := range c.selectors {
		for id := range changed {
			if isSelected(id) {
				return true
			}
		}
	}
	return slices.ContainsFunc(c.partitions, func(id entry.PartitionID) bool { return changed[id] })
}

// readCached returns the result of build, or an earlier one for key. build must not call readCached.
func readCached[T any](r *Responder, key any, build func() T) T {
	c := &r.cache
	c.markOutdated()
	recordCount := &c.otherRecordCount
	if key == (localViewKey{}) {
		recordCount = &c.localRecordCount
	}
	result := c.results[key]
	if result == nil || result.isOutdated && (result.buildTick != c.tickCount || result.recordCount < minLargeRecordCount || *recordCount <= maxReadRecordCount) {
		c.reads = viewReads{}
		value := build()
		result = &cachedResult{value: value, viewReads: c.reads, buildTick: c.tickCount}
		c.results[key], c.reads = result, viewReads{}
		*recordCount += result.recordCount
	}
	result.useTick = c.tickCount
	return result.value.(T)
}
