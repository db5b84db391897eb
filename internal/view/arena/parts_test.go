package arena

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJoinedArenaKeepsTheTablesOfAllParts(t *testing.T) {
	parts, tables := NewParts[uint32](3), make([]Table, 30_000)
	getKeyCount := func(index int) uint32 { return uint32(index % 41) }
	fill := func(a *Arena[uint32], index int, firstKey, lastKey uint32) {
		for key := firstKey; key <= lastKey; key++ {
			value, _ := a.Insert(&tables[index], key)
			*value = uint32(index) + key
		}
	}
	for index := range tables {
		// The parts get different numbers of pages.
		fill(parts[min(index%7, 2)], index, 1, getKeyCount(index))
	}
	joined := Join(parts)
	for index := range tables {
		fill(joined, index, getKeyCount(index)+1, 2*getKeyCount(index))
	}
	for index, table := range tables {
		require.EqualValues(t, 2*getKeyCount(index), table.Len())
		for key := uint32(1); key <= 2*getKeyCount(index); key++ {
			if value := joined.Find(table, key); value == nil || *value != uint32(index)+key {
				require.FailNow(t, "a table has lost a value", "table %d, key %d", index, key)
			}
		}
	}
}
