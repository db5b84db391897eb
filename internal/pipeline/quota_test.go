package pipeline_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// The default of intent.QuotaEntries is a time of flow writes, which relies on this bound.
func TestEntriesOfATenantBoundItsFlowsOnARemoteSwitch(t *testing.T) {
	for _, tenant := range []intenttest.Tenant{{GroupCount: 1}, {GroupCount: 1, IPsPerPort: 1}, {GroupCount: 1, IPsPerPort: 50}, {GroupCount: 8, IPsPerPort: 4}} {
		tenant.Name, tenant.HypervisorCount = "t", 2
		state := intent.NewState()
		applyAndCount := func(operations ...[]*holdfastv1.Operation) (entryCount, flowCount int) {
			require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(slices.Concat(operations...)...)).Result.Error)
			return state.Peek().GetUsage("t").Entries, len(pipeline.New().Compile(slices.Values(view.Compute(state.Snapshot(), "hv-1"))))
		}
		entryCount, flowCount := applyAndCount(intenttest.PutHypervisors(2), tenant.PutTargets(), tenant.PutPorts(1, 1))
		tenant.HypervisorCount = 1
		routed := intenttest.PutRouters("t", 1, 100)
		routed[0].GetPut().GetNetwork().Cidrs = []string{"192.168.0.0/24", "192.168.1.0/24"}
		routed[1].GetPut().GetRouter().Interfaces = []*holdfastv1.RouterInterface{
			{Network: "t-network", Ip: "10.255.0.1", Mac: "06:00:00:00:00:01"}, {Network: "t-routed-0", Ip: "192.168.0.1", Mac: "06:00:00:00:00:01"},
		}
		rule := &holdfastv1.SecurityRule{Id: "out", SecurityGroup: "t-group-0", Direction: "egress", RemoteGroup: "t-group-0"}
		newEntryCount, newFlowCount := applyAndCount(tenant.PutPorts(2, 200), append(routed, intenttest.Put(rule)))
		require.Greater(t, newFlowCount-flowCount, 300, "%+v", tenant)
		require.LessOrEqual(t, newFlowCount-flowCount, newEntryCount-entryCount, "%+v", tenant)
	}
}
