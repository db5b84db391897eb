package intent_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestViewChangesCoverThePairsOfANetworkThatChangesItsTenant(t *testing.T) {
	const pairCount = 32
	network := &holdfastv1.Network{Id: "net", Tenant: "red", Cidrs: []string{"10.0.0.0/24"}, Shared: true, TrustedTenants: []string{"blue"}}
	port := &holdfastv1.Port{Id: "port", Network: "net", Tenant: "blue", Mac: "02:00:00:00:00:01", Ips: []string{"10.0.0.1"}, Hypervisor: "hv-0"}
	for index := range pairCount {
		port.AllowedAddressPairs = append(port.AllowedAddressPairs, &holdfastv1.AddressPair{Cidr: fmt.Sprintf("10.0.0.%d/32", 100+index)})
	}
	state := intent.NewState()
	require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(append(intenttest.PutHypervisors(1), intenttest.Put(network), intenttest.Put(port))...)).Result.Error)
	network.Tenant = "green"
	require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(intenttest.Put(network))).Result.Error)
	added, _, bound := state.MeasureLastViewChanges()
	require.GreaterOrEqual(t, min(added, bound), pairCount)
}
