package ovs

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestZoneIsRepairedAtDoublingIntervalsAfterItsLastTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var repairs lateRepairs
		repairs.addZones([]uint16{1, 2})
		time.AfterFunc(2500*time.Millisecond, func() { repairs.addZones([]uint16{2}) })
		start, repairSeconds := time.Now(), map[uint16][]int{}
		repairs.runRepairs(ctx, func(zones []uint16) {
			for _, zone := range zones {
				repairSeconds[zone] = append(repairSeconds[zone], int(time.Since(start).Seconds()))
			}
		})
		require.Equal(t, map[uint16][]int{1: {1, 2, 4, 8, 16, 32, 64}, 2: {1, 2, 3, 4, 6, 10, 18, 34, 66}}, repairSeconds)
	})
}

func TestNextAgentRepairsTheZonesWithAnUnfinishedSchedule(t *testing.T) {
	path := filepath.Join(t.TempDir(), "repairs.json")
	var first, second lateRepairs
	first.loadZones(path)
	first.addZones([]uint16{1})
	first.advanceTick()
	first.addZones([]uint16{2})
	for range maxLateRepairAge - 1 {
		first.advanceTick()
	}
	second.loadZones(path)
	require.Equal(t, []uint16{2}, second.advanceTick())
}
