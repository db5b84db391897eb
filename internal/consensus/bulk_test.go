package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/egress"
	"github.com/nalora-cloud/holdfast/internal/wait"
)

func TestCatchUpWaitsForTheBudgetAndStillGainsOnTheLog(t *testing.T) {
	t.Parallel()
	scheduler := egress.NewScheduler()
	// The budget is in debt for as long as the test runs.
	go func() {
		for wait.Sleep(t.Context(), time.Millisecond) == nil {
			scheduler.Charge(time.Now(), egress.ClassBulk, 1<<40, 0)
		}
	}()
	cluster := startTestCluster(t, 3, func(config *Config) { config.Egress = scheduler })
	leader, followers := cluster.waitForLeader()
	absent := followers[0]
	absent.stop()
	cluster.propose(leader, 50)
	missedIndex := leader.GetStatus().CommitIndex
	time.Sleep(time.Second) // The entries become old.

	absent.start()
	time.Sleep(300 * time.Millisecond)
	require.Less(t, absent.GetStatus().LastIndex, missedIndex)
	waitUntil(t, "the member has caught up", func() bool {
		cluster.propose(leader, 10)
		return absent.GetStatus().LastIndex >= missedIndex
	})
}
