package session

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/transport/egress"
)

func TestDeltasOfAHeavyTenantAreSpreadOverItsInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSenderFixture(t)
		var start time.Time
		for range 2 {
			start = time.Now()
			for range 1000 {
				time.Sleep(time.Millisecond)
				f.publishChange(wideTenant)
			}
		}
		const windowDuration = egress.MaxTenantInterval / phaseCount
		counts := map[time.Duration]int{}
		for index := range lastSessionIndex {
			delays := f.listDelays(index, start)
			require.InDelta(t, float64(time.Second/egress.MaxTenantInterval), len(delays), 3, "session %d", index)
			for _, delay := range delays {
				counts[delay.Truncate(windowDuration)]++
			}
		}
		for window, count := range counts {
			require.LessOrEqual(t, count, 2*fixtureSessionCount/phaseCount, "the deltas after %v", window)
		}
	})
}
