package pipeline_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/pipeline"
	"github.com/nalora-cloud/holdfast/internal/testbed/knownbug"
	"github.com/nalora-cloud/holdfast/internal/view"
)

// resourceCost is what one resource adds to its tenant's usage, and to the view and the table of hv-0.
type resourceCost struct{ chargedCount, entryCount, flowCount int }

// measureSecondResource omits the first resource, which also adds what all of them share.
func measureSecondResource(t *testing.T, tenant string, network *holdfastv1.Network, putResource func(index int) *holdfastv1.Operation) resourceCost {
	state := intent.NewState()
	applyAndCount := func(operations ...*holdfastv1.Operation) resourceCost {
		require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(operations...)).Result.Error)
		records := view.Compute(state.Snapshot(), "hv-0")
		return resourceCost{state.Peek().GetUsage(tenant).Entries, len(records), len(pipeline.New().Compile(slices.Values(records)))}
	}
	first := applyAndCount(append(intenttest.PutHypervisors(1), intenttest.Put(network), putResource(0))...)
	second := applyAndCount(putResource(1))
	require.Greater(t, second.chargedCount, first.chargedCount)
	return resourceCost{second.chargedCount - first.chargedCount, second.entryCount - first.entryCount, second.flowCount - first.flowCount}
}

func TestEntriesOfAGatewayBoundItsFlows(t *testing.T) {
	knownbug.ExpectFailure(t, "the gateway has more flows than the quota counts", func(t *testing.T) {
		network := &holdfastv1.Network{Id: "public", Tenant: "t", Cidrs: []string{"198.51.100.0/24", "2001:db8::/64"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"}}
		cost := measureSecondResource(t, "t", network, func(index int) *holdfastv1.Operation {
			return intenttest.Put(&holdfastv1.Router{Id: fmt.Sprint("router-", index), Tenant: "t", Gateway: &holdfastv1.Gateway{
				Network: "public", Ips: []string{fmt.Sprint("198.51.100.1", index), fmt.Sprint("2001:db8::1", index)}, Hypervisors: []string{"hv-0"},
			}})
		})
		require.LessOrEqual(t, cost.flowCount, cost.chargedCount, "the gateway has more flows than the quota counts")
	})
}

func TestQuotaCountsTheEntriesOfALongMetadataIdentity(t *testing.T) {
	knownbug.ExpectFailure(t, "the longer names add entries that the quota does not count", func(t *testing.T) {
		countUncharged := func(nameLength int) int {
			tenant := strings.Repeat("t", nameLength)
			network := &holdfastv1.Network{Id: "private", Tenant: tenant, Cidrs: []string{"10.0.0.0/24"}, Metadata: true, MetadataAddress: "192.0.2.80"}
			cost := measureSecondResource(t, tenant, network, func(index int) *holdfastv1.Operation {
				return intenttest.Put(&holdfastv1.Port{
					Id: fmt.Sprintf("%0*d", nameLength, index), Network: "private", Mac: fmt.Sprint("02:00:00:00:00:1", index), Ips: []string{fmt.Sprint("10.0.0.1", index)}, Hypervisor: "hv-0",
				})
			})
			return cost.entryCount - cost.chargedCount
		}
		require.LessOrEqual(t, countUncharged(255), countUncharged(36), "the longer names add entries that the quota does not count")
	})
}
