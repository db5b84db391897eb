package memory

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeTablesOfOneSizeGrowAtDifferentCounts(t *testing.T) {
	const flowCount = 100_000
	var slotCounts []int
	for range 20 {
		var table flowTable
		table.reserveNarrow(flowCount)
		require.True(t, table.narrow.HasRoom(flowCount))
		slotCounts = append(slotCounts, table.narrow.SlotCount())
	}
	require.Greater(t, slices.Max(slotCounts)-slices.Min(slotCounts), flowCount/20)
}
