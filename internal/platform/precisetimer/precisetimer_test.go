package precisetimer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepNeverReturnsEarly(t *testing.T) {
	timer, err := New()
	require.NoError(t, err)
	defer timer.Close()
	// A timerfd with the value 0 is disarmed, and would block forever.
	for _, duration := range []time.Duration{0, -time.Second, time.Nanosecond, 300 * time.Microsecond, 5 * time.Millisecond} {
		start := time.Now()
		timer.Sleep(duration)
		Sleep(duration)
		require.GreaterOrEqual(t, time.Since(start), 2*duration)
	}
}
