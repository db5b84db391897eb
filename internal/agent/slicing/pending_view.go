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

// cancelEqualRecords returns the net effect of any sequence of changes, whose records are concatenated in first and second.
func cancelEqualRecords(first, second []entry.Record) (_, _ []entry.Record) {
	if len(first) > len(second) {
		second, first = cancelEqualRecords(second, first)
		return first, second
	}
	if len(first) == 0 {
		return first, second
	}
	counts := make(map[entry.Record]int, len(first))
	for _, record := range first {
		counts[record]++
	}
	takeCount := func(record entry.Record) bool {
		isCounted := counts[record] > 0
		if isCounted {
			counts[record]--
		}
		return isCounted
	}
	second = slices.DeleteFunc(second, takeCount)
	return slices.DeleteFunc(first, func(record entry.Record) bool { return !takeCount(record) }), second
}
