package checker

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// recordWatchedTransaction extends c.expectedWatch by the changes that led to state.
func (c *checker) recordWatchedTransaction(state *intent.Snapshot, changes []intent.Change) {
	if len(c.run.Watches) == 0 || state.GetVersion() <= c.run.Watches[0].FromVersion {
		return
	}
	expected := history.WatchedTransaction{Version: state.GetVersion()}
	for _, change := range changes {
		resource, watched := change.Old, &holdfastv1.ResourceChange{Action: "delete"}
		if change.New != nil {
			if !change.IsVisible() {
				continue
			}
			resource, watched.Resource, watched.Action = change.New, state.Export(change.New), "update"
		}
		if change.Old == nil {
			watched.Action = "create"
		}
		watched.Kind, watched.Id = resource.GetKind().String(), resource.GetMetadata().ID
		expected.Digest += history.HashChange(watched)
	}
	if expected.Digest != 0 {
		c.expectedWatch = append(c.expectedWatch, expected)
	}
}

// checkWatches checks that each watcher got exactly the transactions of its interval, in order, and that the last one got to the end.
func (c *checker) checkWatches() {
	for index, watch := range c.run.Watches {
		received := watch.Transactions
		c.result.Coverage.WatchedTransactions += len(received)
		for _, expected := range c.expectedWatch {
			if expected.Version <= watch.FromVersion || expected.Version > watch.LastVersion && index < len(c.run.Watches)-1 {
				continue
			}
			if len(received) == 0 {
				c.violations.addf(KindWrongWatch, "the watcher from version %d never got version %d", watch.FromVersion, expected.Version)
				return
			}
			if received[0] != expected {
				c.violations.addf(KindWrongWatch, "the watcher from version %d got %+v, expected %+v", watch.FromVersion, received[0], expected)
				return
			}
			received = received[1:]
		}
		if len(received) > 0 {
			c.violations.addf(KindWrongWatch, "the watcher from version %d got version %d again, or although no acknowledged call has it", watch.FromVersion, received[0].Version)
		}
	}
}
