package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/protocol"
	"github.com/nalora-cloud/holdfast/internal/transport/egress"
)

func TestLongQueueKeepsTheHeartbeatGap(t *testing.T) {
	for age := time.Duration(0); age <= 2*egress.MaxQueueTime; age += time.Millisecond {
		for queueTime := time.Duration(0); queueTime <= age; queueTime += time.Millisecond {
			if !isSilentTooLong(queueTime, age, true) {
				require.Less(t, age+tickInterval+150*time.Millisecond, 250*time.Millisecond, "age %s, queue time %s", age, queueTime)
			}
		}
	}
	require.False(t, isSilentTooLong(30*time.Millisecond, 30*time.Millisecond, true))
	require.False(t, isSilentTooLong(30*time.Millisecond, 300*time.Millisecond, false))
}

func TestQueueOfAnOverloadedLinkAddsOnlyRareHeartbeats(t *testing.T) {
	require.False(t, isSilentTooLong(time.Second, egress.OverloadQueueTime, false))
	require.True(t, isSilentTooLong(egress.MaxQueueTime, protocol.RareHeartbeatInterval, false))
}
