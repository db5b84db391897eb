package reconcile

import (
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
)

// Backlog sums consecutive changes of one Input. However many it gets, it holds
// only their net difference, which is within one table. The zero value is empty.
type Backlog struct {
	// The net difference is either in removed and added, which saves a single change the hashing, or in transitions.
	removed, added []entry.Record
	// transitions is indexed by partition and key.
	transitions hashtable.Table[[2]uint64, transition]
}

// transition is the net change of one key. The value of an absent entry is the zero optionalValue.
type transition struct{ before, after optionalValue }

type optionalValue struct {
	value     uint64
	isPresent bool
}

// Add does not retain change.
func (b *Backlog) Add(change *Change) {
	if b.getCount() == 0 {
		b.removed, b.added = append(b.removed, change.Removed...), append(b.added, change.Added...)
		return
	}
	b.transitions.Reserve(b.getCount() + len(change.Removed) + len(change.Added))
	b.mergeRecords(b.removed, b.added)
	b.removed, b.added = b.removed[:0], b.added[:0]
	b.mergeRecords(change.Removed, change.Added)
}

func (b *Backlog) getCount() int { return len(b.removed) + len(b.added) + b.transitions.Len() }

func (b *Backlog) mergeRecords(removed, added []entry.Record) {
	for _, record := range removed {
		b.mergeTransition(record, transition{before: optionalValue{record.Value, true}})
	}
	for _, record := range added {
		b.mergeTransition(record, transition{after: optionalValue{record.Value, true}})
	}
}

func (b *Backlog) mergeTransition(record entry.Record, next transition) {
	recordKey := [2]uint64{uint64(record.Partition), record.Key}
	switch merged, found := b.transitions.Insert(recordKey); {
	case !found:
		*merged = next
	case merged.before == next.after:
		b.transitions.Delete(recordKey)
	default:
		merged.after = next.after
	}
}

// GetDifference returns the net effect of the changes, as in a Change. It is valid until the next Add.
func (b *Backlog) GetDifference() (removed, added []entry.Record) {
	for recordKey, merged := range b.transitions.All() {
		record := entry.Record{Partition: entry.PartitionID(recordKey[0]), Entry: entry.Entry{Key: recordKey[1]}}
		if merged.before.isPresent {
			record.Value = merged.before.value
			b.removed = append(b.removed, record)
		}
		if merged.after.isPresent {
			record.Value = merged.after.value
			b.added = append(b.added, record)
		}
	}
	b.transitions.Clear()
	return b.removed, b.added
}

// Reset empties the backlog.
func (b *Backlog) Reset() {
	b.removed, b.added = b.removed[:0], b.added[:0]
	b.transitions.Clear()
}
