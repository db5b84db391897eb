package cascade

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runCatchUp returns the rate and the last round trip of a second of slices, on a path of bytesPerSecond and 2 ms.
func runCatchUp(bytesPerSecond float64) (rate float64, roundTrip time.Duration) {
	var window Window
	for now := time.Duration(0); now < time.Second; now += roundTrip {
		sliceBytes := float64(window.StartSlice(now, 0))
		rate, roundTrip = rate+sliceBytes, 2*time.Millisecond+time.Duration(sliceBytes/bytesPerSecond*float64(time.Second))
	}
	return rate, roundTrip
}

func TestCatchUpUsesAFastPathWithAShortQueue(t *testing.T) {
	const bytesPerSecond = 40e6
	rate, roundTrip := runCatchUp(bytesPerSecond)
	require.Greater(t, rate, 0.7*bytesPerSecond)
	require.Less(t, roundTrip, 2*maxSliceDelay)
}
