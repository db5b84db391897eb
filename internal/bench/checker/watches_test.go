package checker

import (
	"testing"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/bench/history"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestWatchViolations(t *testing.T) {
	s := newTwoTenantSimulation(t)
	fromVersion := s.state.GetVersion()
	s.addPort()
	port, _ := s.state.Peek().Get(intent.KindPort, "c")
	s.apply(false, intenttest.Delete(intent.KindPort, "c"))
	s.synchronizeAll()
	newTransaction := func(version uint64, action string, resource *holdfastv1.Resource) *holdfastv1.WatchedTransaction {
		return &holdfastv1.WatchedTransaction{Version: version, Changes: []*holdfastv1.ResourceChange{{Kind: "port", Id: "c", Action: action, Resource: resource}}}
	}
	created, deleted := newTransaction(fromVersion+1, "create", port), newTransaction(fromVersion+2, "delete", nil)
	for name, transactions := range map[string][]*holdfastv1.WatchedTransaction{
		"exact": {created, deleted}, "gap": {deleted}, "early end": {created}, "repeat": {created, deleted, deleted},
		"order": {deleted, created}, "content": {newTransaction(fromVersion+1, "create", nil), deleted},
	} {
		t.Run(name, func(t *testing.T) {
			run, watch := s.buildRun(), history.Watch{FromVersion: fromVersion}
			watch.Record(&holdfastv1.WatchResponse{Transactions: transactions, Version: transactions[len(transactions)-1].Version})
			run.Watches = append(run.Watches, watch)
			if name == "exact" {
				assertViolations(t, Check(run, Options{}))
			} else {
				assertViolations(t, Check(run, Options{}), KindWrongWatch)
			}
		})
	}
}
