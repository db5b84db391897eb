package reconcile

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
)

// Backlog sums consecutive changes of one Input. However many it gets, its size
// stays within a few tables, and its net difference within one. The zero value is empty.
//
// A change removes only present records and adds only absent ones, so the net difference
// is each record's additions minus its removals, which may be counted in any order.
type Backlog struct {
	// removed and added are the largest change. It is not indexed, which would cost more than its write.
	removed, added []entry.Record
	// counts has the sum of the other changes, by partition, key and value. It holds no zero.
	counts hashtable.Table[[3]uint64, int32]
	// interner holds no reference, so that a Sweep empties it.
	interner entry.Interner
}

func (b *Backlog) getRecordKey(record entry.Record) [3]uint64 {
	storedKey, value := b.interner.Intern(record.Entry)
	return [3]uint64{uint64(record.Partition), storedKey, value}
}

// Add does not retain change.
func (b *Backlog) Add(change *Change) {
	if len(change.Removed)+len(change.Added) <= len(b.removed)+len(b.added) {
		b.countRecords(change.Removed, change.Added)
		return
	}
	b.countRecords(b.removed, b.added)
	b.removed, b.added = append(b.removed[:0], change.Removed...), append(b.added[:0], change.Added...)
}

func (b *Backlog) countRecords(removed, added []entry.Record) {
	b.counts.Reserve(b.counts.Len() + len(removed) + len(added))
	for _, record := range removed {
		b.addCount(record, -1)
	}
	for _, record := range added {
		b.addCount(record, 1)
	}
}

func (b *Backlog) addCount(record entry.Record, difference int32) {
	count, _ := b.counts.Insert(b.getRecordKey(record))
	*count += difference
	if *count == 0 {
		b.counts.Delete(b.getRecordKey(record))
	}
}

// moveToCounts adds difference to the count of each of records that has one, and returns the others.
func (b *Backlog) moveToCounts(records []entry.Record, difference int32) []entry.Record {
	// A few small changes usually follow a large one, and a Bloom filter spares most of its records the lookup.
	const goldenRatio, filterShift = 0x9e3779b97f4a7c15, 64 - 14
	var filter [1 << (64 - filterShift - 6)]uint64
	isFiltered := len(records) > len(filter)
	if isFiltered {
		for key := range b.counts.All() {
			bit := key[1] * goldenRatio >> filterShift
			filter[bit/64] |= 1 << (bit % 64)
		}
	}
	return slices.DeleteFunc(records, func(record entry.Record) bool {
		if bit := record.Key * goldenRatio >> filterShift; isFiltered && !record.IsWide() && filter[bit/64]>>(bit%64)&1 == 0 {
			return false
		}
		_, isCounted := b.counts.Find(b.getRecordKey(record))
		if isCounted {
			b.addCount(record, difference)
		}
		return isCounted
	})
}

// GetDifference returns the net effect of the changes, as in a Change. It is valid until the next Add.
func (b *Backlog) GetDifference() (removed, added []entry.Record) {
	if b.counts.Len() > 0 {
		b.removed, b.added = b.moveToCounts(b.removed, -1), b.moveToCounts(b.added, 1)
	}
	for key, count := range b.counts.All() {
		record := entry.Record{Partition: entry.PartitionID(key[0]), Entry: b.interner.Resolve(key[1], key[2])}
		if count < 0 {
			b.removed = append(b.removed, record)
		} else {
			b.added = append(b.added, record)
		}
	}
	b.counts.Clear()
	b.interner.Sweep()
	return b.removed, b.added
}

// Reset empties the backlog.
func (b *Backlog) Reset() {
	b.removed, b.added = b.removed[:0], b.added[:0]
	b.counts.Clear()
	b.interner.Sweep()
}
