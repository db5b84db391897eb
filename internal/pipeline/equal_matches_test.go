package pipeline_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// Open vSwitch takes quadratic time to write flows that differ only in their priority. Here the rules do, and so do the members.
func TestOneAddressInManyRemoteGroupsHasFewFlowsWithOneMatch(t *testing.T) {
	operations := append(intenttest.PutHypervisors(1),
		intenttest.Put(&holdfastv1.Network{Id: "net", Tenant: "t", Cidrs: []string{"10.0.0.0/24"}}),
		intenttest.Put(&holdfastv1.SecurityGroup{Id: "local", Tenant: "t"}),
		intenttest.Put(&holdfastv1.Port{Id: "local", Network: "net", Mac: "02:00:00:01:00:00", Hypervisor: "hv-0", SecurityGroups: []string{"local"}}))
	for index := range 5 * entry.GroupBlockSize {
		id := fmt.Sprint("remote-", index)
		operations = append(operations, intenttest.Put(&holdfastv1.SecurityGroup{Id: id, Tenant: "t"}),
			intenttest.Put(&holdfastv1.SecurityRule{Id: id, SecurityGroup: "local", Direction: "ingress", RemoteGroup: id}),
			intenttest.Put(&holdfastv1.Port{
				Id: id, Network: "net", Mac: fmt.Sprintf("02:00:00:00:%02x:%02x", index>>8, index&0xff),
				SecurityGroups: []string{id}, AllowedAddressPairs: []*holdfastv1.AddressPair{{Cidr: "10.0.0.9/32"}},
			}))
	}
	state := intent.NewState()
	require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(operations...)).Result.Error)
	priorities := map[string][]uint16{}
	for _, compiled := range pipeline.New().Compile(slices.Values(view.Compute(state.Snapshot(), "hv-0"))) {
		rule := compiled.Expand()
		match := fmt.Sprint(rule.Table, rule.Matches)
		require.NotContains(t, priorities[match], rule.Priority, "%s replaces another flow", rule)
		priorities[match] = append(priorities[match], rule.Priority)
		require.LessOrEqual(t, len(priorities[match]), entry.GroupBlockSize, "flows with one match")
	}
}
