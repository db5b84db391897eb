package protocol

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZonesSeparateTheFirstChoicesAndChangeNoMaster(t *testing.T) {
	for _, zones := range []string{"aabbc", "aaaab", "aaabbbcccc", "aaaaa"} {
		var zoned, plain []Controller
		for index, zone := range zones {
			plain = append(plain, Controller{Name: fmt.Sprint(index), Weight: float64(1 + index%2)})
			zoned = append(zoned, Controller{Name: fmt.Sprint(index), Weight: float64(1 + index%2), Zone: string(zone)})
		}
		zoned = append(zoned, Controller{Name: "drained", Zone: "z"})
		zoneCount := len(slices.Compact([]byte(zones)))
		for index := range 200 {
			RankControllers(fmt.Sprint("hv-", index), zoned)
			RankControllers(fmt.Sprint("hv-", index), plain)
			require.Equal(t, plain[0].Name, zoned[0].Name)
			require.Equal(t, "drained", zoned[len(zones)].Name)
			firstZones := map[string]bool{}
			for _, controller := range zoned[:zoneCount] {
				firstZones[controller.Zone] = true
			}
			require.Len(t, firstZones, zoneCount, "zones %s: %v", zones, zoned)
		}
	}
}
