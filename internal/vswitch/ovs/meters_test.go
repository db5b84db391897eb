package ovs_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora-cloud/holdfast/internal/bench/ovstest"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/flow"
	"github.com/nalora-cloud/holdfast/internal/vswitch"
)

func TestMeterOfATenantIsDeletedAfterItsLastFlow(t *testing.T) {
	t.Parallel()
	newPrefixFlows := func(network, tenant uint32) []flow.Flow {
		return flow.AppendDeclared(nil, entry.Record{Partition: entry.NewPartitionID(entry.PartitionNetwork, network), Entry: entry.VirtualPrefix{Tenant: tenant}.Encode()})
	}
	f, remaining := newFixture(t), append(newMeteredPort(1), newPrefixFlows(1, 1)...)
	f.synchronizeTable(newFence(1, 1), append(append(newPrefixFlows(2, 1), newPrefixFlows(3, 2)...), remaining...))
	listMeters := func() string { return f.host.MustRun(t, "ovs-ofctl -O OpenFlow14 dump-meters br-int") }
	require.Contains(t, listMeters(), "meter=1000002 ")

	f.synchronizeTable(newFence(1, 2), remaining)
	ovstest.WaitUntil(t, "the meter of tenant 2 is deleted", func() bool {
		f.Inspect(vswitch.Requirements{})
		return !strings.Contains(listMeters(), "meter=1000002 ")
	})
	f.requireTable(remaining)

	// After a restart the agent may know only the flows of its latest batch.
	f.reopenSwitch()
	require.NoError(t, f.Apply(&vswitch.Batch{Fence: newFence(1, 3), Puts: newMeteredPort(2)}))
	require.Empty(t, f.Inspect(vswitch.Requirements{}).Problems)
	require.Contains(t, listMeters(), "meter=1000001 ")
}
