package flow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

// Open vSwitch has a subtable for each mask, and visits them all in a lookup that matches none.
func TestMasksOfRulesDoNotGrowWithTheSpreadOfGroupIndexes(t *testing.T) {
	knownbug.ExpectFailure(t, "masks for spread indexes", func(t *testing.T) {
		countMasks := func(stride uint16) int {
			masks := map[uint64]bool{}
			for group := range uint16(938) {
				_, mask := splitGroupIndex(group*stride, true)
				masks[mask] = true
			}
			return len(masks)
		}
		require.LessOrEqual(t, countMasks(64), 2*countMasks(1), "masks for spread indexes")
	})
}
