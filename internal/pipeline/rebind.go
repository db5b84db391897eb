package pipeline

import (
	"iter"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

// DiffBindings appends to batch exactly the writes that turn the table of records into their table with bindings.
func (p *Pipeline) DiffBindings(records iter.Seq[entry.Record], bindings vswitch.Bindings, batch *vswitch.Batch) {
	next := Pipeline{bindings: bindings, revision: p.revision}
	var before, after, added []flow.Flow
	// A key passes from one record to another if a port takes over the number of another's interface.
	removed := map[flow.Key]flow.Flow{}
	for record := range records {
		before, after = p.AppendFlows(before[:0], record), next.AppendFlows(after[:0], record)
		if slices.Equal(before, after) {
			continue
		}
		for _, previous := range before {
			removed[previous.Key] = previous
		}
		added = append(added, after...)
	}
	for _, put := range added {
		if removed[put.Key] != put {
			batch.Puts = append(batch.Puts, put)
		}
		delete(removed, put.Key)
	}
	for key := range removed {
		batch.Deletes = append(batch.Deletes, key)
	}
}
