package intent_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// computeSharedView omits what the budget of view changes counts separately or leaves to the work budget.
func computeSharedView(snapshot *intent.Snapshot, hypervisor string, interner *entry.Interner) map[[2]uint64]uint64 {
	values := map[[2]uint64]uint64{}
	var ports []*intent.Port
	if registered := snapshot.FindResource(intent.KindHypervisor, hypervisor); registered != nil {
		ports = snapshot.ListLocalPorts(registered.GetMetadata().Number)
	}
	for _, record := range view.Compute(snapshot, hypervisor) {
		isProvider := record.Partition.Kind() == entry.PartitionServices && snapshot.FindNetwork(record.Partition.Number()).Provider != nil
		if isProvider && !slices.ContainsFunc(ports, func(port *intent.Port) bool { return port.Network == record.Partition.Number() }) {
			continue // Only a floating IP needs it.
		}
		if kind := record.Partition.Kind(); kind != entry.PartitionLocalPorts && kind != entry.PartitionTunnelPeers {
			key, value := interner.Intern(record.Entry)
			values[[2]uint64{uint64(record.Partition), key}] = value
		}
	}
	return values
}

func TestViewChangesCoverTheDifferenceOfAllViews(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, generator *intenttest.Generator) {
		state, actualTotal, measuredTotal := intent.NewState(), 0, 0
		for range 3 * stepCount {
			request, before := generator.GenerateValidRequest(), state.Snapshot()
			require.Nil(t, intenttest.Apply(state, request).Result.Error)
			measuredAdded, measuredRemoved, bound := state.MeasureLastViewChanges()
			added, removed := 0, 0
			for _, hypervisor := range intenttest.ListHypervisors() {
				interner := new(entry.Interner)
				old := computeSharedView(before, hypervisor, interner)
				for key, value := range computeSharedView(state.Peek(), hypervisor, interner) {
					if oldValue, found := old[key]; !found || oldValue != value {
						added++
					}
					delete(old, key)
				}
				removed += len(old)
			}
			require.GreaterOrEqual(t, min(measuredAdded, bound), added, "%v", request)
			require.GreaterOrEqual(t, min(measuredRemoved, bound), removed, "%v", request)
			actualTotal, measuredTotal = actualTotal+added+removed, measuredTotal+measuredAdded+measuredRemoved
		}
		// These partitions are so small that their fixed cost exceeds their entries.
		require.Less(t, measuredTotal, 12*actualTotal)
	})
}
