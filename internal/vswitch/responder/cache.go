package responder

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// The meters bound the number of packets, but a tenant chooses the size of the partitions that each one needs.
// Once the reads of a tick have visited maxReadRecordCount records, a large result is reused until the next tick.
const (
	maxReadRecordCount = 100_000
	// minCachedRecordCount leaves the results for other tenants' small networks current.
	minCachedRecordCount = 256
)

type viewCache struct {
	reader vswitch.ViewReader
	// recordCount is the number of records visited in this tick.
	recordCount int
	results     map[any]any
}

func (r *Responder) readView(isSelected func(entry.PartitionID) bool, visit func(entry.Record)) {
	r.cache.reader(isSelected, func(record entry.Record) {
		r.cache.recordCount++
		visit(record)
	})
}

func (c *viewCache) reset() { c.recordCount, c.results = 0, map[any]any{} }

// readCached returns the result of build, or an earlier one for key. The caller must not modify it.
func readCached[T any](r *Responder, key any, build func() T) T {
	if result, found := r.cache.results[key]; found && r.cache.recordCount > maxReadRecordCount {
		return result.(T)
	}
	previousCount := r.cache.recordCount
	result := build()
	delete(r.cache.results, key)
	if r.cache.recordCount-previousCount >= minCachedRecordCount {
		r.cache.results[key] = result
	}
	return result
}
