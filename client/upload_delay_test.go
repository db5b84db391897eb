package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUploadDelayAllowsForASharedLinkAndARetry(t *testing.T) {
	const batchBytes, uploadCount, linkBytesPerSecond = 400_000, 4, 125_000
	require.Greater(t, computeUploadDelay(batchBytes), uploadCount*batchBytes*time.Second/linkBytesPerSecond)
	require.Less(t, unhedgedAttemptTimeout+computeUploadDelay(32<<20), DefaultTimeout)
}
