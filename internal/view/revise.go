package view

import (
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// ReviseUpdate turns update, which was derived from changes that include outdated, into
// that of the same changes with revised instead. Each pair must be the creation of
// a port or its move to a hypervisor, and differ only in the Slot and Number of the
// new form. Those select no dependency, and cancel no removed record.
func ReviseUpdate(outdated, revised []intent.Change, update *Update) {
	var before, after Update
	DeriveUpdate(outdated, &before)
	DeriveUpdate(revised, &after)
	kept, dropped := update.Added[:0], before.Added
	for _, record := range update.Added {
		// Equal keys of one partition have equal values, so any of them may be dropped.
		if len(dropped) > 0 && record == dropped[0] {
			dropped = dropped[1:]
		} else {
			kept = append(kept, record)
		}
	}
	// A merge from the end needs no other buffer.
	update.Added = slices.Grow(kept, len(after.Added))[:len(kept)+len(after.Added)]
	for inserted, position := after.Added, len(update.Added)-1; len(inserted) > 0; position-- {
		source := &inserted
		if len(kept) > 0 && compareRecords(kept[len(kept)-1], inserted[len(inserted)-1]) > 0 {
			source = &kept
		}
		update.Added[position], *source = takeLast(*source)
	}
}

func takeLast(records []entry.Record) (last entry.Record, remaining []entry.Record) {
	return records[len(records)-1], records[:len(records)-1]
}
