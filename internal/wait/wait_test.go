package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepEndsAfterDurationOrWithContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cause, start := errors.New("timeout"), time.Now()
		ctx, cancel := context.WithTimeoutCause(t.Context(), 3*time.Second, cause)
		defer cancel()
		require.NoError(t, Sleep(ctx, 2*time.Second))
		require.Equal(t, 2*time.Second, time.Since(start))
		require.ErrorIs(t, Sleep(ctx, time.Hour), cause)
		require.Equal(t, 3*time.Second, time.Since(start))
	})
}

func TestMergedSignalsInterruptOneSleep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signal, start := make(chan struct{}, 1), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		Signal(signal)
		Signal(signal)
		require.True(t, SleepUntilSignal(ctx, time.Hour, signal))
		require.True(t, SleepUntilSignal(ctx, 2*time.Second, signal))
		require.Equal(t, 2*time.Second, time.Since(start))
		require.False(t, SleepUntilSignal(ctx, time.Hour, signal))
	})
}
