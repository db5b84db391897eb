package packettrace

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func TestTraceFollowsIPv6(t *testing.T) {
	newPort := func(id, network, mac, hypervisor string, ips ...string) *holdfastv1.Operation {
		return intenttest.Put(&holdfastv1.Port{Id: id, Network: network, Mac: mac, Ips: ips, Hypervisor: hypervisor, SecurityGroups: []string{"web"}})
	}
	state := intent.NewState()
	require.Nil(t, intenttest.Apply(state, intenttest.NewRequest(
		intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-0", TunnelIp: "192.0.2.1"}), intenttest.Put(&holdfastv1.Hypervisor{Id: "hv-1", TunnelIp: "192.0.2.2"}),
		intenttest.Put(&holdfastv1.Network{Id: "near", Tenant: "acme", Cidrs: []string{"10.0.1.0/24", "2001:db8:1::/64"}}),
		intenttest.Put(&holdfastv1.Network{Id: "far", Tenant: "acme", Cidrs: []string{"2001:db8:2::/64"}}),
		intenttest.Put(&holdfastv1.Router{Id: "acme", Tenant: "acme", Interfaces: []*holdfastv1.RouterInterface{
			{Network: "near", Ip: "2001:db8:1::1", Mac: "02:00:00:00:01:01"}, {Network: "far", Ip: "2001:db8:2::1", Mac: "02:00:00:00:02:01"},
		}}),
		intenttest.Put(&holdfastv1.SecurityGroup{Id: "web", Tenant: "acme"}),
		intenttest.Put(&holdfastv1.SecurityRule{Id: "all-ipv4", SecurityGroup: "web", Direction: "ingress"}),
		intenttest.Put(&holdfastv1.SecurityRule{Id: "outbound", SecurityGroup: "web", Direction: "egress", IpVersion: 6}),
		intenttest.Put(&holdfastv1.SecurityRule{Id: "http", SecurityGroup: "web", Direction: "ingress", IpVersion: 6, Protocol: "tcp", PortMin: 80, PortMax: 80, RemoteGroup: "web"}),
		newPort("client", "near", "02:00:00:00:00:01", "hv-0", "10.0.1.2", "2001:db8:1::2"),
		newPort("ipv4-only", "near", "02:00:00:00:00:02", "hv-0", "10.0.1.3"),
		newPort("server", "far", "02:00:00:00:00:03", "hv-1", "2001:db8:2::2"),
	)).Result.Error)
	forged := newRequest("ipv4-only", "2001:db8:2::2", 80)
	forged.SourceIp = "2001:db8:1::2"
	for request, expected := range map[*holdfastv1.TraceRequest]string{
		newRequest("client", "2001:db8:2::2", 80): "delivered: ",
		newRequest("client", "server", 80):        "delivered: ",
		newRequest("client", "2001:db8:2::2", 81): "dropped: Dropped on hv-1 in table 30",
		newRequest("client", "2001:db8:2::9", 80): "dropped: Dropped on hv-0 in table 76",
		newRequest("client", "2001:db8:9::9", 80): "dropped: Dropped on hv-0 in table 84",
		forged: "dropped: Port ipv4-only has no IPv6 address",
	} {
		response, err := TracePacket(state.Snapshot(), request, computeView)
		require.NoError(t, err, "%v", request)
		assert.Contains(t, response.Verdict+": "+response.Reason, expected, "%v", request)
		if response.Verdict == "delivered" {
			assert.Contains(t, response.String(), "http")
		}
	}
}
