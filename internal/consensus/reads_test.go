package consensus

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Raft forgets a ReadIndex that waits for the voter that is being removed.
func TestReadsContinueWhenOneOfTwoVotersIsRemoved(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, nil)
	survivor := c.members[0]
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	readers.Go(func() {
		for ctx.Err() == nil {
			_, _ = survivor.WaitForRead(ctx) // It only keeps a ReadIndex in flight.
		}
	})
	for range 5 {
		added := c.newMember()
		require.NoError(t, survivor.AddMember(t.Context(), added.describe(true)))
		added.start()
		c.waitForVoters(survivor, added)
		require.NoError(t, survivor.RemoveMember(t.Context(), added.config.Name))
		added.stop()
		_, err := survivor.WaitForRead(t.Context())
		require.NoError(t, err)
	}
}
