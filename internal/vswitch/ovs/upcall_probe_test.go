package ovs

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostUpcallOfAnIdleHostIsReportedOnlyIfAProbeIsLostToo(t *testing.T) {
	var check upcallCheck
	missedCount, lostCount, isBroken := 0, 0, true
	sendPacket := func() {
		missedCount++
		if isBroken {
			lostCount++
		}
	}
	isReported := func() bool {
		isLost, err := check.isEveryUpcallLost(func() (string, error) {
			return fmt.Sprintf("lookups: hit:0 missed:%d lost:%d", missedCount, lostCount), nil
		}, func() error { sendPacket(); return nil })
		require.NoError(t, err)
		return isLost
	}
	require.False(t, isReported())
	sendPacket()
	require.True(t, isReported())
	require.True(t, isReported())
	isBroken = false
	require.False(t, isReported())
}
