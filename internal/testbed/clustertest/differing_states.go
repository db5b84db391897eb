package clustertest

import (
	"os"
	"regexp"
	"sync"
	"testing"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
)

var (
	// testsWithDifferingStates is a set of testing.TB.
	testsWithDifferingStates sync.Map
	differingStatePattern    = regexp.MustCompile(`its state differs.*`)
)

// ExpectDifferingStates keeps t from failing because a controller of its clusters has stopped serving for a difference of states.
func ExpectDifferingStates(t testing.TB) { testsWithDifferingStates.Store(t, nil) }

// checkStatesWereEqual makes every cluster test a test of determinism, and of false alarms.
func checkStatesWereEqual(t testing.TB, tested *cluster.Cluster) {
	if _, isExpected := testsWithDifferingStates.Load(t); isExpected {
		return
	}
	for _, controller := range tested.Controllers {
		log, _ := os.ReadFile(controller.LogFile) // A controller that never ran has none.
		if line := differingStatePattern.Find(log); line != nil {
			t.Errorf("%s has logged: %s", controller.Name, line)
		}
	}
}
