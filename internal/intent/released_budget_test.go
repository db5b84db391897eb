package intent_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// The previous release accepts this entry at feature version 3, and every replica must do the same.
func TestPortsThatStopBeingForeignAreViewChangesOnlyFromFeatureVersion4(t *testing.T) {
	const hypervisorCount = 20
	putNetwork := func(tenant string) *holdfastv1.Operation {
		return intenttest.Put(&holdfastv1.Network{Id: "shared", Tenant: tenant, Shared: true, Cidrs: []string{"10.0.0.0/16"}})
	}
	ports := intenttest.Repeat(200, func(index int) any {
		return &holdfastv1.Port{
			Id: fmt.Sprint("p", index), Tenant: "b", Network: "shared", Mac: fmt.Sprintf("02:00:00:00:00:%02x", index),
			Ips: []string{fmt.Sprint("10.0.0.", index+1)}, Hypervisor: fmt.Sprint("hv-", index%hypervisorCount),
		}
	})
	for _, featureVersion := range []uint32{intent.FeatureVersion3, intent.FeatureVersion4} {
		state := intent.NewStateAt(featureVersion)
		applyInBatches(t, state, slices.Concat(intenttest.PutHypervisors(hypervisorCount), []*holdfastv1.Operation{putNetwork("a")}, ports))
		setQuota(t, state, "", intent.BudgetViewChanges, 5000)
		rejection := intenttest.Apply(state, intenttest.NewRequest(putNetwork("b"))).Result.Error
		require.Equal(t, featureVersion == intent.FeatureVersion4, rejection != nil, "feature version %d: %v", featureVersion, rejection)
	}
}
