package arena

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTablesEqualMaps(t *testing.T) {
	random, a := rand.New(rand.NewPCG(1, 0)), New[uint32]()
	keyLimits := []uint32{1, 3, 9, 17, 24, 40, 700}
	tables, models := make([]Table, len(keyLimits)), make([]map[uint32]uint32, len(keyLimits))
	for index := range models {
		models[index] = map[uint32]uint32{}
	}
	for step := range 400_000 {
		index := random.IntN(len(tables))
		table, model, key := &tables[index], models[index], 1+random.Uint32N(keyLimits[index])
		expected, isPresent := model[key]
		a.PrefetchKey(*table, key)
		if value := a.Find(*table, key); isPresent != (value != nil) || isPresent && *value != expected {
			require.FailNow(t, "Find differs from the model", "step %d, key %d", step, key)
		}
		// The tables alternately fill up, empty and stay at half of their keys.
		if insertPercent := []int{95, 2, 50}[step/25_000%3]; random.IntN(100) < insertPercent {
			value, found := a.Insert(table, key)
			require.True(t, found == isPresent && *value == expected, "step %d, key %d", step, key)
			*value, model[key] = uint32(step), uint32(step)
		} else {
			a.Delete(table, key)
			delete(model, key)
		}
		if step%101 == 0 {
			a.PrefetchSlots(*table)
			actual := map[uint32]uint32{}
			for _, slot := range a.GetSlots(*table) {
				if slot.Key != 0 {
					actual[slot.Key] = slot.Value
				}
			}
			require.Equal(t, model, actual)
			require.Equal(t, len(model), table.Len())
		}
	}
}

func TestEmptiedTablesReturnTheirMemory(t *testing.T) {
	a := New[uint64]()
	tables := make([]Table, 20_000)
	fillAndEmpty := func() {
		for index := range tables {
			for key := range uint64(index % 30) {
				value, _ := a.Insert(&tables[index], key+1)
				*value = uint64(index)
			}
		}
		for index := range tables {
			for key := range uint64(index % 30) {
				require.EqualValues(t, index, *a.Find(tables[index], key+1))
				a.Delete(&tables[index], key+1)
			}
			require.Zero(t, tables[index])
		}
	}
	fillAndEmpty()
	pageCount, hashTableCount := len(a.pages), len(a.hashTables)
	for range 3 {
		fillAndEmpty()
	}
	require.Len(t, a.pages, pageCount)
	require.Equal(t, make([][]Slot[uint64], hashTableCount), a.hashTables)
}
