package packettrace

import (
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestPacketWithoutARouteLeavesThroughTheGateway(t *testing.T) {
	state := intent.NewState()
	require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(append(intenttest.PutHypervisors(3),
		intenttest.Put(&holdfastv1.Network{Id: "web", Tenant: "acme", Cidrs: []string{"10.0.0.0/24"}}),
		intenttest.Put(&holdfastv1.Network{
			Id: "public", Tenant: "operator", Cidrs: []string{"198.51.100.0/24"},
			Provider: &holdfastv1.Provider{PhysicalNetwork: "physical"}, Dhcp: &holdfastv1.DHCP{Gateway: "198.51.100.1"},
		}),
		intenttest.Put(&holdfastv1.Router{
			Id: "acme", Tenant: "acme", Interfaces: []*holdfastv1.RouterInterface{{Network: "web", Ip: "10.0.0.1", Mac: "02:00:00:00:01:00"}},
			Gateway: &holdfastv1.Gateway{Network: "public", Ips: []string{"198.51.100.5"}, Hypervisors: []string{"hv-1", "hv-2"}},
		}),
		intenttest.Put(&holdfastv1.Port{Id: "distant", Network: "web", Mac: "02:00:00:00:00:02", Ips: []string{"10.0.0.2"}, Hypervisor: "hv-0", PortSecurityDisabled: true}),
		intenttest.Put(&holdfastv1.Port{Id: "local", Network: "web", Mac: "02:00:00:00:00:03", Ips: []string{"10.0.0.3"}, Hypervisor: "hv-1", PortSecurityDisabled: true}),
	)...)).Result.Error)
	for source, hopCount := range map[string]int{"distant": 2, "local": 1} {
		response, err := TracePacket(state.Snapshot(), newRequest(source, "203.0.113.1", 80), computeView)
		require.NoError(t, err)
		require.Equal(t, "external", response.Verdict, response.Reason)
		require.Contains(t, response.Reason, "leaves hv-1")
		require.Contains(t, response.Reason, "198.51.100.5 through the gateway of router acme, unless another of its hypervisors has taken over")
		require.Len(t, response.Hops, hopCount)
	}
}
