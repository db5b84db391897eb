package pipeline

import (
	"math"
	"slices"
	"sync"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

const (
	// unchangedValue marks a put that the table already holds. No flow has this value.
	unchangedValue = math.MaxUint64
	// linearSearchLimit is the length of the shorter list above which indexing
	// the puts is faster than scanning them for each removed flow.
	linearSearchLimit = 8
)

// indexTable gives the index of each put by its key.
type indexTable = hashtable.Table[flow.Key, int]

var indexPool = sync.Pool{New: func() any { return new(indexTable) }}

// Diff appends to batch the writes that turn the table of a view into the table
// of that view without removed and with added. A changed entry is in both
// lists, and neither list has a partition and key twice. Neither has a record that NeedsCompile.
//
// The difference is exact: a flow that both lists produce is not written, and a
// flow whose actions change is one put. Diff allocates only to grow the batch.
func (p *Pipeline) Diff(removed, added []entry.Record, batch *vswitch.Batch) {
	firstPut := len(batch.Puts)
	batch.Puts = slices.Grow(batch.Puts, len(added))
	addsHost, removesHost := false, false
	for _, record := range added {
		batch.Puts = p.AppendFlows(batch.Puts, record)
		addsHost = addsHost || isHost(record)
	}
	puts := batch.Puts[firstPut:]
	var indexes *indexTable
	if min(len(puts), len(removed)) > linearSearchLimit {
		indexes = indexPool.Get().(*indexTable)
		defer indexPool.Put(indexes)
		indexes.Clear()
		indexes.Reserve(2 * len(puts)) // Most lookups fail, which is slow in a full table.
		for index, put := range puts {
			indexes.Put(put.Key, index)
		}
	}

	anyUnchanged := false
	var buffer [maxFlowsPerRecord]flow.Flow
	for _, record := range removed {
		removesHost = removesHost || isHost(record)
		for _, previous := range p.AppendFlows(buffer[:0], record) {
			switch index, found := findKey(puts, previous.Key, indexes); {
			case !found:
				batch.Deletes = append(batch.Deletes, previous.Key)
			case puts[index].Value == previous.Value && puts[index].WideValue == previous.WideValue:
				puts[index].Value, anyUnchanged = unchangedValue, true
			}
		}
	}
	if anyUnchanged {
		puts = slices.DeleteFunc(puts, func(put flow.Flow) bool { return put.Value == unchangedValue })
		batch.Puts = batch.Puts[:firstPut+len(puts)]
	}
	switch {
	case addsHost && !removesHost:
		for _, replaced := range flow.AppendReplacedStatic(nil) {
			batch.Deletes = append(batch.Deletes, replaced.Key)
		}
	case removesHost && !addsHost:
		batch.Puts = flow.AppendReplacedStatic(batch.Puts)
	}
}

// findKey uses indexes unless it is nil.
func findKey(flows []flow.Flow, key flow.Key, indexes *indexTable) (index int, found bool) {
	if indexes != nil {
		return indexes.Get(key)
	}
	for index := range flows {
		if flows[index].Key[1] == key[1] && flows[index].Key == key {
			return index, true
		}
	}
	return 0, false
}
