package slicing

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// The indexes of a bucket.
const (
	sideRemoved = iota
	sideAdded
)

// bucketsPerSlice bounds by how much a slice exceeds its size.
const bucketsPerSlice = 4

// pendingView holds the unwritten changes of some partitions. All changes of one flow are in one bucket,
// so a change that follows the bulk needs no index, and is netted against it when the bucket is written.
type pendingView struct {
	vswitch.PendingView
	buckets [][2][]entry.Record
	// bucketSize is the expected length of a bucket's first content.
	bucketSize              int
	nextBucket, recordCount int
	// growth is the net number of records that are not wide and that were added since the last slice.
	growth int
	// isAwaited says that an inactive port reaches one of the partitions.
	isAwaited bool
	// conjunctions has each entry.Conjunction that has passed through the view.
	conjunctions []entry.Record
}

func newPendingView(declared vswitch.PendingView, recordCount, sliceSize int) *pendingView {
	bucketCount := 1 + recordCount*bucketsPerSlice/sliceSize
	return &pendingView{PendingView: declared, buckets: make([][2][]entry.Record, bucketCount), bucketSize: recordCount / bucketCount}
}

func (v *pendingView) addRecords(side int, records []entry.Record) {
	// Later runs are mostly single changes, which should not allocate a whole bucket.
	isBulk := len(records) > len(v.buckets)
	for _, record := range records {
		bucket := &v.buckets[uint64(record.HashAddress())*uint64(len(v.buckets))>>32][side]
		if isBulk && *bucket == nil {
			*bucket = make([]entry.Record, 0, v.bucketSize*9/8)
		}
		*bucket = append(*bucket, record)
		if !record.IsWide() {
			v.growth += 2*side - 1
		}
		if record.Kind() == entry.KindConjunction {
			v.conjunctions = append(v.conjunctions, record)
		}
	}
	v.recordCount += len(records)
}

// takeBucket moves the records of the next bucket to next.
func (v *pendingView) takeBucket(next *Write) {
	bucket := v.buckets[v.nextBucket]
	next.Removed, next.Added = append(next.Removed, bucket[sideRemoved]...), append(next.Added, bucket[sideAdded]...)
	v.recordCount -= len(bucket[sideRemoved]) + len(bucket[sideAdded])
	v.buckets[v.nextBucket], v.nextBucket = [2][]entry.Record{}, (v.nextBucket+1)%len(v.buckets)
}

// recordFilter is a Bloom filter with one hash function.
type recordFilter [1024]uint64

func (f *recordFilter) locate(record entry.Record) (word *uint64, bit uint64) {
	const goldenRatio = 0x9e3779b97f4a7c15
	hash := ((record.Key+uint64(record.HashAddress()))*goldenRatio + record.Value) * goldenRatio >> 48
	return &f[hash/64], 1 << (hash % 64)
}

func (f *recordFilter) add(record entry.Record) {
	word, bit := f.locate(record)
	*word |= bit
}

func (f *recordFilter) mayContain(record entry.Record) bool {
	word, bit := f.locate(record)
	return *word&bit != 0
}

// cancelEqualRecords returns the net effect of any sequence of changes, whose records are concatenated in removed and added.
func cancelEqualRecords(removed, added []entry.Record) (_, _ []entry.Record) {
	if len(removed) == 0 || len(added) == 0 {
		return removed, added
	}
	// Few records cancel, and a map of all would cost more than their writes.
	var removedFilter, candidateFilter recordFilter
	for _, record := range removed {
		removedFilter.add(record)
	}
	counts := map[entry.Record]int{}
	for _, record := range added {
		if removedFilter.mayContain(record) {
			candidateFilter.add(record)
			counts[record]++
		}
	}
	takeCount := func(record entry.Record) bool {
		isCounted := candidateFilter.mayContain(record) && counts[record] > 0
		if isCounted {
			counts[record]--
		}
		return isCounted
	}
	removed = slices.DeleteFunc(removed, takeCount)
	return removed, slices.DeleteFunc(added, func(record entry.Record) bool { return removedFilter.mayContain(record) && !takeCount(record) })
}
