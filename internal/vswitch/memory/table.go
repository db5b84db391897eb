package memory

import (
	"math/rand/v2"

	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/hashtable"
)

// flowTable stores a flow whose key is not wide without the four words that are always 0.
type flowTable struct {
	narrow hashtable.Table[narrowKey, uint64]
	wide   hashtable.Table[flow.Key, wideValue]
}

type narrowKey = [2]uint64

type wideValue struct {
	value uint64
	wide  flow.Bits
}

func (v wideValue) newFlow(key flow.Key) flow.Flow {
	return flow.Flow{Key: key, Value: v.value, WideValue: v.wide}
}

func (t *flowTable) Len() int { return t.narrow.Len() + t.wide.Len() }

// Reserve makes room for at least flows.
func (t *flowTable) Reserve(flows []flow.Flow) {
	wideCount := 0
	for index := range flows {
		if flows[index].Key.IsWide() {
			wideCount++
		}
	}
	t.reserveNarrow(len(flows) - wideCount)
	t.wide.Reserve(wideCount)
}

// reserveNarrow varies the size of a large table by up to 1/staggerDivisor. The switches of a fleet share a machine, and
// those with a large tenant's flows would otherwise all grow at the same change, which takes that machine for seconds.
func (t *flowTable) reserveNarrow(count int) {
	const minStaggeredCount, staggerDivisor = 100_000, 10
	if count >= minStaggeredCount && !t.narrow.HasRoom(count) {
		count += rand.IntN(2*count/staggerDivisor) - count/staggerDivisor
	}
	t.narrow.Reserve(count)
}

func (t *flowTable) Prefetch(key *flow.Key) {
	if key.IsWide() {
		t.wide.Prefetch(*key)
	} else {
		t.narrow.Prefetch(narrowKey(key[:]))
	}
}

// Get returns the operands of the actions of the flow with key. Put and Delete return those of the previous flow.
func (t *flowTable) Get(key *flow.Key) (installed wideValue, found bool) {
	if key.IsWide() {
		return t.wide.Get(*key)
	}
	installed.value, found = t.narrow.Get(narrowKey(key[:]))
	return installed, found
}

func (t *flowTable) Put(put *flow.Flow) (previous wideValue, found bool) {
	if put.Key.IsWide() {
		return t.wide.Put(put.Key, getValue(put))
	}
	previous.value, found = t.narrow.Put(narrowKey(put.Key[:]), put.Value)
	return previous, found
}

func (t *flowTable) Delete(key *flow.Key) (previous wideValue, found bool) {
	if key.IsWide() {
		return t.wide.Delete(*key)
	}
	previous.value, found = t.narrow.Delete(narrowKey(key[:]))
	return previous, found
}

func getValue(f *flow.Flow) wideValue { return wideValue{f.Value, f.WideValue} }

// List returns the flows in no particular order.
func (t *flowTable) List() []flow.Flow {
	flows := make([]flow.Flow, 0, t.Len())
	for key, value := range t.narrow.All() {
		flows = append(flows, flow.Flow{Key: flow.Key{key[0], key[1]}, Value: value})
	}
	for key, value := range t.wide.All() {
		flows = append(flows, value.newFlow(key))
	}
	return flows
}
