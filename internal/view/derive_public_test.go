package view_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
	"github.com/nalora-cloud/holdfast/internal/view"
)

func TestViewDoesNotGrowWithAPublicNetwork(t *testing.T) {
	const addressCount = 1000
	state := intent.NewStateAt(intent.FeatureVersion5)
	apply := func(operations ...*holdfastv1.Operation) {
		require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(operations...)).Result.Error)
	}
	newPort := func(network, tenant, prefix string, index int, hypervisor string) *holdfastv1.Port {
		return &holdfastv1.Port{
			Id: fmt.Sprint(network, index), Network: network, Tenant: tenant, Hypervisor: hypervisor,
			Mac: fmt.Sprintf("02:00:00:00:%02x:%02x", index>>8, index&255), Ips: []string{fmt.Sprintf("%s.%d.%d", prefix, index>>8, index&255)},
		}
	}
	for index := range 4 {
		apply(intenttest.Put(&holdfastv1.Hypervisor{Id: fmt.Sprint("hv-", index), TunnelIp: fmt.Sprint("172.31.0.", index+1)}))
	}
	withPairs := newPort("public", "operator", "198.18", 3, "hv-2")
	withPairs.PortSecurityDisabled = true
	apply(intenttest.Put(&holdfastv1.Network{Id: "public", Tenant: "operator", Cidrs: []string{"198.18.0.0/15"}, Shared: true, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"}}),
		intenttest.Put(&holdfastv1.Network{Id: "private", Tenant: "blue", Cidrs: []string{"10.0.0.0/16"}}), intenttest.Put(withPairs),
		intenttest.Put(newPort("public", "operator", "198.18", 1, "hv-0")), intenttest.Put(newPort("public", "blue", "198.18", 2, "hv-1")))
	before := view.NewComputer(state.Snapshot())
	ownView, foreignView, pairCount := before.Compute("hv-0"), before.Compute("hv-1"), len(before.Compute("hv-2"))

	for index := 10; index < 10+addressCount; index++ {
		private := newPort("private", "blue", "10.0", index, "hv-3")
		apply(intenttest.Put(private), intenttest.Put(newPort("public", "blue", "198.18", index, "hv-3")),
			intenttest.Put(&holdfastv1.FloatingIP{Id: private.Id, Network: "public", Ip: fmt.Sprintf("198.19.%d.%d", index>>8, index&255), Port: private.Id}))
	}
	require.Equal(t, ownView, view.Compute(state.Snapshot(), "hv-0"))
	require.Equal(t, foreignView, view.Compute(state.Snapshot(), "hv-1"))
	require.Len(t, view.Compute(state.Snapshot(), "hv-2"), pairCount+2*addressCount)
}
