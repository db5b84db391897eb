package reconcile

import (
	"cmp"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Backlog sums consecutive changes of one Input. However many it gets, its size
// stays within a few tables, and its net difference within one. The zero value is empty.
type Backlog struct {
	removed, added []entry.Record
	// netCount is the number of records when they were last a net difference.
	netCount int
}

// Add appends a copy of change.
func (b *Backlog) Add(change *Change) {
	wasEmpty := b.getCount() == 0
	b.removed, b.added = append(b.removed, change.Removed...), append(b.added, change.Added...)
	if wasEmpty {
		b.netCount = b.getCount()
	} else if b.getCount() > 3*b.netCount {
		b.cancelPairs()
	}
}

func (b *Backlog) getCount() int { return len(b.removed) + len(b.added) }

// GetDifference returns the net effect of the changes, as in a Change. It is valid until the next Add.
func (b *Backlog) GetDifference() (removed, added []entry.Record) {
	if b.getCount() > b.netCount {
		b.cancelPairs()
	}
	return b.removed, b.added
}

// Reset empties the backlog, and keeps its memory.
func (b *Backlog) Reset() { *b = Backlog{removed: b.removed[:0], added: b.added[:0]} }

// cancelPairs drops each record that was both removed and added. A change removes only
// present records and adds only absent ones, so no key then remains twice in a list.
func (b *Backlog) cancelPairs() {
	slices.SortFunc(b.removed, compareRecords)
	slices.SortFunc(b.added, compareRecords)
	removed, added := b.removed, b.added
	b.Reset()
	for len(removed) > 0 && len(added) > 0 {
		switch compareRecords(removed[0], added[0]) {
		case -1:
			b.removed, removed = append(b.removed, removed[0]), removed[1:]
		case 1:
			b.added, added = append(b.added, added[0]), added[1:]
		default:
			removed, added = removed[1:], added[1:]
		}
	}
	b.removed, b.added = append(b.removed, removed...), append(b.added, added...)
	b.netCount = b.getCount()
}

func compareRecords(a, b entry.Record) int {
	switch {
	case a.Partition != b.Partition:
		return cmp.Compare(a.Partition, b.Partition)
	case a.Key != b.Key:
		return cmp.Compare(a.Key, b.Key)
	}
	return cmp.Compare(a.Value, b.Value)
}
