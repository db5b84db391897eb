package packettrace

import (
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestTraceKnowsMetadataLimitsAndDisabledPorts(t *testing.T) {
	state := intent.NewState()
	require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(
		intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: "192.0.2.1"}),
		intenttest.Put(&holdfastv1.Network{Id: "net", Tenant: "acme", Cidrs: []string{"10.0.0.0/24", "2001:db8::/64"}, Metadata: true}),
		intenttest.Put(&holdfastv1.Port{
			Id: "guest", Network: "net", Mac: "02:00:00:00:00:01", Ips: []string{"10.0.0.2", "2001:db8::2"}, Hypervisor: "hv-0", InstanceId: "vm", PortSecurityDisabled: true,
			Bandwidth: &holdfastv1.Bandwidth{EgressKbps: 1000},
		}),
		intenttest.Put(&holdfastv1.Port{Id: "off", Network: "net", Mac: "02:00:00:00:00:02", Ips: []string{"10.0.0.3"}, Hypervisor: "hv-0", PortSecurityDisabled: true, Disabled: true}),
	)).Result.Error)
	forged := newRequest("guest", "169.254.169.254", 80)
	global := newRequest("guest", "fe80::a9fe:a9fe", 80)
	forged.SourceIp, global.SourceIp = "10.0.0.3", "2001:db8::2"
	for request, expected := range map[*holdfastv1.TraceRequest]string{
		newRequest("guest", "169.254.169.254", 80): "answered: The agent of hv-0 passes the request to the metadata API, for instance vm of tenant acme.",
		newRequest("guest", "fe80::a9fe:a9fe", 80): "answered: The agent of hv-0 passes the request to the metadata API, for instance vm of tenant acme.",
		global: "dropped: Dropped on hv-0 in table 10 (port security): port guest: reaches the metadata service at fe80::a9fe:a9fe, from link-local addresses only.",
		newRequest("guest", "169.254.169.254", 22): "dropped: ",
		forged:                                   "dropped: Dropped on hv-0 in table 10 (port security): port guest: reaches the metadata service at 169.254.169.254, from its own IPs only.",
		newRequest("guest", "off", 80):           "dropped: Dropped on hv-0 in table 15 (port context): port off: is disabled.",
		newRequest("off", "169.254.169.254", 80): "dropped: Port off is disabled.",
	} {
		response, err := TracePacket(state.Snapshot(), request, computeView)
		require.NoError(t, err)
		require.Contains(t, response.Verdict+": "+response.Reason, expected)
		if request.SourcePort == "guest" {
			require.Contains(t, response.String(), "port guest: sends at most 1000 kbit/s, with a burst of 800 kbit")
		}
	}
}
