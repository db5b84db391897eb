package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestApplyDelayIsTheAgeOfTheOldestUnreportedVersion(t *testing.T) {
	var lag lagState
	for version := range uint64(100) {
		lag.recordSentVersion(1+version, time.UnixMilli(50*int64(version)))
	}
	require.Len(t, lag.unreported, maxUnreportedCount)
	reportVersion := func(version uint64) time.Duration {
		lag.recordAppliedVersion(version, time.UnixMilli(5000))
		return lag.applyDelay
	}
	require.Equal(t, 4500*time.Millisecond, reportVersion(10))
	require.Zero(t, reportVersion(100))
	lag.recordSentVersion(101, time.UnixMilli(4900))
	require.Equal(t, 100*time.Millisecond, reportVersion(100), "a delay below the interval of reports shows")
	require.Zero(t, reportVersion(0), "an agent that holds its table is no backlog")
}
