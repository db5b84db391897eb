package view

import (
	"iter"
	"maps"
	"runtime"
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

const (
	// bucketWidth is the size of a bucket's range of partition IDs.
	bucketWidth    = 1 << 12
	maxBlockLength = 1024
)

// buckets groups items by partition ID / bucketWidth. A bucket is a list of blocks, so that it grows without copying.
type buckets[T any] map[entry.PartitionID]*[][]T

func (b buckets[T]) add(id entry.PartitionID, item T) {
	blocks := b[id/bucketWidth]
	if blocks == nil {
		blocks = &[][]T{make([]T, 0, 16)}
		b[id/bucketWidth] = blocks
	}
	last := &(*blocks)[len(*blocks)-1]
	if len(*last) < cap(*last) {
		*last = append(*last, item)
	} else {
		*blocks = append(*blocks, append(make([]T, 0, min(2*cap(*last), maxBlockLength)), item))
	}
}

// takeBlocks removes a bucket and appends its blocks to taken.
func (b buckets[T]) takeBlocks(bucket entry.PartitionID, taken [][]T) [][]T {
	if blocks := b[bucket]; blocks != nil {
		delete(b, bucket)
		return append(taken, *blocks...)
	}
	return taken
}

// derivedPart is what some resources add to the views.
type derivedPart struct {
	records buckets[entry.Record]
	// dependencies are grouped by Child, because the parents of most are the few partitions of local ports.
	dependencies buckets[Dependency]
	roots        []Root
}

func derivePart(resources iter.Seq[intent.Resource], featureVersion uint32) derivedPart {
	derived := derivedPart{records: buckets[entry.Record]{}, dependencies: buckets[Dependency]{}}
	added := derivation{featureVersion: featureVersion}
	for resource := range resources {
		added.records, added.dependencies = added.records[:0], added.dependencies[:0]
		added.addResource(resource)
		for _, record := range added.records {
			derived.records.add(record.Partition, record)
		}
		for _, dependency := range added.dependencies {
			derived.dependencies.add(dependency.Child, dependency)
		}
	}
	derived.roots = added.roots
	return derived
}

// DeriveState returns updates that take an empty Store to snapshot. Each is
// valid until the next. One update has all entries of a range of partitions, so
// the Store fills each table once, at its final size and while it is in the cache.
func DeriveState(snapshot *intent.Snapshot) iter.Seq[*Update] {
	return func(yield func(*Update) bool) {
		var scans []iter.Seq[intent.Resource]
		for _, kind := range intent.ListKinds() {
			scans = append(scans, snapshot.ScanResourceParts(kind, runtime.GOMAXPROCS(0))...)
		}
		parts := make([]derivedPart, len(scans))
		var group sync.WaitGroup
		for index, resources := range scans {
			group.Go(func() { parts[index] = derivePart(resources, snapshot.GetFeatureVersion()) })
		}
		group.Wait()
		var order []entry.PartitionID
		var roots []Root
		for _, derived := range parts {
			order = slices.AppendSeq(slices.AppendSeq(order, maps.Keys(derived.records)), maps.Keys(derived.dependencies))
			roots = append(roots, derived.roots...)
		}
		slices.Sort(order)
		var sorted []entry.Record
		for _, bucket := range slices.Compact(order) {
			var records [][]entry.Record
			var dependencies [][]Dependency
			for _, derived := range parts {
				records, dependencies = derived.records.takeBlocks(bucket, records), derived.dependencies.takeBlocks(bucket, dependencies)
			}
			sorted = sortBucket(records, sorted[:0])
			if !yield(&Update{Added: sorted}) {
				return
			}
			for _, block := range dependencies {
				if !yield(&Update{AddedDependencies: block}) {
					return
				}
			}
		}
		yield(&Update{AddedRoots: roots})
	}
}

// sortBucket returns the records of one bucket in order of partition, in the memory of the empty buffer.
func sortBucket(blocks [][]entry.Record, buffer []entry.Record) []entry.Record {
	var offsets [bucketWidth]int
	for _, block := range blocks {
		for _, record := range block {
			offsets[record.Partition%bucketWidth]++
		}
	}
	total := 0
	for index, count := range &offsets {
		offsets[index], total = total, total+count
	}
	sorted := slices.Grow(buffer, total)[:total]
	for _, block := range blocks {
		for _, record := range block {
			offset := &offsets[record.Partition%bucketWidth]
			sorted[*offset] = record
			*offset++
		}
	}
	return sorted
}
