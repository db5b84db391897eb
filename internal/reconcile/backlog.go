package reconcile

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
)

// Backlog sums consecutive changes of one Input. However many it gets, it holds only the first and
// the net difference of the others, each of which is within one table. The zero value is empty.
type Backlog struct {
	// removed and added are the first change. It is never indexed, so a small change behind a large one costs little.
	removed, added []entry.Record
	// transitions has the later changes, by partition and key.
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
	if len(b.removed)+len(b.added) == 0 {
		b.removed, b.added = append(b.removed, change.Removed...), append(b.added, change.Added...)
		return
	}
	b.transitions.Reserve(b.transitions.Len() + len(change.Removed) + len(change.Added))
	for _, record := range change.Removed {
		b.mergeTransition(record, transition{before: optionalValue{record.Value, true}})
	}
	for _, record := range change.Added {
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

// prependValue makes the transition of record's key start from before, and reports whether there is one.
func (b *Backlog) prependValue(record entry.Record, before optionalValue) bool {
	merged := b.transitions.GetPointer([2]uint64{uint64(record.Partition), record.Key})
	if merged != nil {
		merged.before = before
	}
	return merged != nil
}

// GetDifference returns the net effect of the changes, as in a Change. It is valid until the next Add.
func (b *Backlog) GetDifference() (removed, added []entry.Record) {
	if b.transitions.Len() == 0 {
		return b.removed, b.added
	}
	// The order matters for a key that is in both lists.
	b.added = slices.DeleteFunc(b.added, func(record entry.Record) bool { return b.prependValue(record, optionalValue{}) })
	b.removed = slices.DeleteFunc(b.removed, func(record entry.Record) bool { return b.prependValue(record, optionalValue{record.Value, true}) })
	for recordKey, merged := range b.transitions.All() {
		if merged.before == merged.after {
			continue
		}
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
