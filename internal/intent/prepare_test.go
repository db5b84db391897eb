package intent_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestTargetsOfAnyAgeDoNotChangeTheOutcome(t *testing.T) {
	t.Parallel()
	for _, refreshInterval := range []uint64{1, 3, 50} {
		state, reference, generator := intent.NewState(), intent.NewState(), intenttest.NewGenerator(refreshInterval)
		var prepared [1]intent.Prepared
		var resolver intent.Resolver
		targets := state.GetTargets()
		for index := uint64(1); index <= 3000; index++ {
			if index%refreshInterval == 0 {
				targets = state.GetTargets()
			}
			command := intent.NewTransactionCommand(generator.GenerateRequest())
			prepared[0].Prepare(command)
			resolver.Resolve(prepared[:], targets)
			state.Prefetch(prepared[:])
			actual, expected := state.ApplyPrepared(index, time.Time{}, &prepared[0]), reference.Apply(index, time.Time{}, command)
			require.True(t, expected.Result.EqualVT(actual.Result), "index %d: result %v, expected %v", index, actual.Result, expected.Result)
			require.ElementsMatch(t, expected.Changes, actual.Changes, "index %d", index)
		}
		var actual, expected bytes.Buffer
		_, err := state.Snapshot().WriteTo(&actual)
		require.NoError(t, err)
		_, err = reference.Snapshot().WriteTo(&expected)
		require.NoError(t, err)
		require.Equal(t, expected.Bytes(), actual.Bytes())
	}
}

// generateUpdates returns puts of existing ports and routers, each with at most one field of another one.
func generateUpdates(t *testing.T, snapshot *intent.Snapshot, random *rand.Rand) (operations []*holdfastv1.Operation) {
	kind := []intent.Kind{intent.KindPort, intent.KindPort, intent.KindRouter}[random.IntN(3)]
	existing := listAll(t, snapshot, intent.Filter{Kind: kind}, intent.MaxPageSize)
	// The largest count exceeds the operations that are prefetched together.
	for range min(len(existing), 1) * []int{1, 1, 2, 3, 20}[random.IntN(5)] {
		update, other := existing[random.IntN(len(existing))].CloneVT(), existing[random.IntN(len(existing))]
		port, router := update.GetPort(), update.GetRouter()
		mutations := map[intent.Kind][]func(){
			intent.KindPort: {
				func() { port.Hypervisor = other.GetPort().Hypervisor },
				func() { port.SecurityGroups = other.GetPort().SecurityGroups },
				func() { port.SecurityGroups = slices.Concat(port.SecurityGroups, other.GetPort().SecurityGroups) },
				func() { port.Network = other.GetPort().Network },
				func() { port.Mac = other.GetPort().Mac },
				func() { port.Ips = other.GetPort().Ips },
			},
			intent.KindRouter: {
				func() { router.Routes = nil },
				func() { router.Routes = other.GetRouter().Routes },
				func() { router.Tenant = other.GetRouter().Tenant },
				func() { router.Interfaces = other.GetRouter().Interfaces },
			},
		}[kind]
		if len(operations) < 3 {
			mutations[random.IntN(len(mutations))]()
		}
		operations = append(operations, &holdfastv1.Operation{Action: &holdfastv1.Operation_Put{Put: update}})
	}
	return operations
}

func TestRetainedIndexKeysEqualRewrittenOnes(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, generator *intenttest.Generator) {
		state, reference, random := intent.NewState(), intent.NewState(), rand.New(rand.NewPCG(1, 0))
		appliedCount, rejectedCount := 0, 0
		for step := range 3 * stepCount {
			operations := generateUpdates(t, state.Snapshot(), random)
			if step%3 == 0 || operations == nil {
				operations = generator.GenerateRequest().Operations
			}
			actual := intenttest.Apply(state, intenttest.NewRequest(operations...))
			// A request that names a hypervisor retains no key.
			expected := intenttest.Apply(reference, intenttest.NewRequest(append(operations, intenttest.Delete(intent.KindHypervisor, "missing"))...))
			require.Equal(t, expected.Result.Error.GetCode(), actual.Result.Error.GetCode(), "step %d: %v", step, operations)
			require.ElementsMatch(t, expected.Changes, actual.Changes, "step %d", step)
			require.Equal(t, writeCheckpoint(t, reference.Snapshot()), writeCheckpoint(t, state.Snapshot()), "step %d", step)
			if actual.Result.Error == nil {
				appliedCount++
			} else {
				rejectedCount++
			}
		}
		require.Greater(t, min(appliedCount, rejectedCount), stepCount/2)
	})
}

func TestHypervisorSnapshotIsImmutable(t *testing.T) {
	state := newBaseState(t)
	acquire := func(expectedEpoch uint64) {
		state.Apply(state.GetVersion()+1, time.Time{}, intent.NewAcquireCommand(
			&intent.Acquire{Hypervisor: "hv-0", Controller: "c", ExpectedEpoch: expectedEpoch, Nonce: expectedEpoch}))
	}
	acquire(0)
	snapshot := state.SnapshotHypervisors()
	acquire(2)
	applyValid(t, state, "hypervisor: {id: hv-2, tunnel_ip: 192.0.2.3}")
	require.EqualValues(t, 3, state.SnapshotHypervisors().GetMastership("hv-0").Epoch)
	require.EqualValues(t, 2, snapshot.GetMastership("hv-0").Epoch)
	require.EqualValues(t, 2, snapshot.GetVersion())
	require.Len(t, slices.Collect(snapshot.ScanResources(intent.KindHypervisor)), 2)
}
