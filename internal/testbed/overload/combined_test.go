package overload

import (
	"context"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/cluster"
	"github.com/nalora-cloud/holdfast/internal/testbed/clustertest"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
)

func TestCombinedFloodsCauseNoElection(t *testing.T) {
	if testing.Short() {
		t.Skip("it floods a cluster")
	}
	knownbug.ExpectIntermittentFailure(t, "the floods caused an election", func(t *testing.T) {
		clustertest.RunInParallel(t)
		clustertest.GetBinary(t)
		// The floods and their target together stay within the three cores of one test.
		runtime.GOMAXPROCS(1)
		require.NoError(t, os.Setenv("GOMAXPROCS", "2")) //nolint:usetesting // The test is parallel, and has its process to itself.
		target := clustertest.Start(t, cluster.Options{VoterCount: 3})
		d := &deployment{Topology: target.Topology, hypervisor: "hv-0"}
		floods := d.listCombinedFloods()
		getTerm := func() (leader *cluster.Controller, term uint64) {
			require.NoError(t, cluster.WaitUntil(t.Context(), func() (err error) {
				if leader, err = target.WaitForLeader(t.Context()); err != nil {
					return err
				}
				status, err := target.GetLocalStatus(t.Context(), leader)
				term = status.GetTerm()
				return err
			}))
			return leader, term
		}
		leader, firstTerm := getTerm()
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		var callers sync.WaitGroup
		for _, f := range floods {
			clients := d.newFloodClients(t, f)
			for index := range f.callerCount {
				callers.Go(func() {
					for ctx.Err() == nil {
						f.call(ctx, clients[index%len(clients)], leader.Controller)
					}
				})
			}
		}
		callers.Wait()
		_, lastTerm := getTerm()
		require.Equal(t, firstTerm, lastTerm, "the floods caused an election")
	})
}
