package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// A rejected transaction is in an increment too, as writes and their inverses.
func TestLargestResourcesAreRestoredFromIncrementsAndCheckpoints(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one goroutine, and takes minutes with the race detector")
	}
	t.Parallel()
	f := newIncrementFixture(t, intent.NewStateAt(intent.FeatureVersion5))
	countResources := func() (count int) {
		for _, kind := range intent.ListKinds() {
			for resource := range f.machine.state.Peek().ScanResources(kind) {
				if resource.GetMetadata().Version == f.machine.state.GetVersion() {
					count++
				}
			}
		}
		return count
	}
	for _, operations := range intenttest.ListLargestTransactions() {
		accepted := intenttest.NewRequest(operations...)
		outcome := intenttest.Apply(f.machine.state.Snapshot().Fork(), accepted)
		require.Nil(t, outcome.Result.Error)

		f.applyCommand(intent.NewSettingsCommand(&intent.SettingsChange{Quota: &intent.QuotaSetting{Name: intent.QuotaEntries, Limit: new(uint64(1))}}))
		f.applyCommand(intent.NewTransactionCommand(accepted))
		require.Zero(t, countResources(), "the quota rejects the transaction")
		f.restart()

		f.applyCommand(intent.NewSettingsCommand(&intent.SettingsChange{Quota: &intent.QuotaSetting{Name: intent.QuotaEntries}}))
		f.applyCommand(intent.NewTransactionCommand(accepted))
		require.GreaterOrEqual(t, countResources(), len(operations))
		f.restart()
		f.replaceCheckpoint()
		f.restart()
	}
}
