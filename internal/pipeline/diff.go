package pipeline

import (
	"math"
	"slices"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const (
	// unchangedValue marks a put that the table already holds. No flow has this value.
	unchangedValue = math.MaxUint64
	// linearSearchLimit is the length of the shorter list above which sorting
	// the puts is faster than scanning them for each removed flow.
	linearSearchLimit = 128
)

// Diff appends to batch the writes that turn the table of a view into the table
// of that view without removed and with added. A changed entry is in both
// lists, and neither list has a partition and key twice.
//
// The difference is exact: a flow that both lists produce is not written, and a
// flow whose actions change is one put. Diff allocates only to grow the batch.
func (p *Pipeline) Diff(removed, added []entry.Record, batch *vswitch.Batch) {
	firstPut := len(batch.Puts)
	batch.Puts = slices.Grow(batch.Puts, len(added))
	for _, record := range added {
		batch.Puts = p.AppendFlows(batch.Puts, record)
	}
	puts := batch.Puts[firstPut:]
	sorted := min(len(puts), len(removed)) > linearSearchLimit
	if sorted {
		slices.SortFunc(puts, func(a, b flow.Flow) int { return a.Key.Compare(b.Key) })
	}

	anyUnchanged := false
	var buffer [maxFlowsPerRecord]flow.Flow
	for _, record := range removed {
		for _, previous := range p.AppendFlows(buffer[:0], record) {
			switch index, found := findKey(puts, previous.Key, sorted); {
			case !found:
				batch.Deletes = append(batch.Deletes, previous.Key)
			case puts[index].Value == previous.Value:
				puts[index].Value, anyUnchanged = unchangedValue, true
			}
		}
	}
	if anyUnchanged {
		puts = slices.DeleteFunc(puts, func(put flow.Flow) bool { return put.Value == unchangedValue })
		batch.Puts = batch.Puts[:firstPut+len(puts)]
	}
}

func findKey(flows []flow.Flow, key flow.Key, sorted bool) (index int, found bool) {
	if sorted {
		return slices.BinarySearchFunc(flows, key, func(f flow.Flow, key flow.Key) int { return f.Key.Compare(key) })
	}
	index = slices.IndexFunc(flows, func(f flow.Flow) bool { return f.Key == key })
	return index, index >= 0
}
