package controller

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/consensus"
)

func TestEachCorruptionRestartsTheControllerUnlessItRecursAtOnce(t *testing.T) {
	const corruptionCount = 3
	countRuns := func(minInterval time.Duration) (runCount int, err error) {
		err = restartWhileCorrupt(t.Context(), slog.New(slog.DiscardHandler), minInterval, func() error {
			time.Sleep(2 * time.Millisecond)
			if runCount++; runCount <= corruptionCount {
				return consensus.ErrCorrupt
			}
			return nil
		})
		return runCount, err
	}
	runCount, err := countRuns(time.Millisecond)
	require.NoError(t, err)
	require.Equal(t, corruptionCount+1, runCount)

	runCount, err = countRuns(time.Hour)
	require.ErrorIs(t, err, consensus.ErrCorrupt)
	require.Equal(t, 2, runCount)
}
