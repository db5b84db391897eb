package intent_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func newGatewayRouter(network string, ips []string, hypervisors ...string) *holdfastv1.Router {
	return &holdfastv1.Router{
		Id: "router", Tenant: "t", Interfaces: []*holdfastv1.RouterInterface{{Network: "net", Ip: "10.0.0.1", Mac: "02:00:00:00:01:01"}},
		Gateway: &holdfastv1.Gateway{Network: network, Ips: ips, Hypervisors: hypervisors},
	}
}

var gatewayIPs = []string{"198.51.100.5"}

func TestInvalidGatewayFieldsAreNamed(t *testing.T) {
	state := newServiceState(t, intent.FeatureVersion5)
	newPublicNetwork := func(nextHop string) *holdfastv1.Network {
		network := newProviderNetwork("public", 0)
		network.Dhcp = &holdfastv1.DHCP{Gateway: nextHop}
		return network
	}
	newRoutedRouter := func(nextHop string) *holdfastv1.Router {
		router := newGatewayRouter("public", gatewayIPs, "hv")
		router.Routes = []*holdfastv1.Route{{Destination: "203.0.113.0/24", NextHop: nextHop}}
		return router
	}
	require.NoError(t, putResources(state, newPublicNetwork("198.51.100.1"), newFloatingIP("floating", "public", "198.51.100.2", "", ""), newRoutedRouter("198.51.100.3")))
	for expected, resource := range map[string]any{
		`gateway.network "": is required`:                                                              newGatewayRouter("", gatewayIPs, "hv"),
		`gateway.network "absent": the network does not exist`:                                         newGatewayRouter("absent", gatewayIPs, "hv"),
		`gateway.network "net": is not a provider network`:                                             newGatewayRouter("net", gatewayIPs, "hv"),
		`gateway.ips "": is required`:                                                                  newGatewayRouter("public", nil, "hv"),
		`gateway.ips[1] "198.51.100.6": is the gateway's second IPv4 address`:                          newGatewayRouter("public", []string{"198.51.100.5", "198.51.100.6"}, "hv"),
		`gateway.ips[0] "192.0.2.5": is outside the cidrs`:                                             newGatewayRouter("public", []string{"192.0.2.5"}, "hv"),
		`gateway.ips[0] "198.51.100.255": is the broadcast address`:                                    newGatewayRouter("public", []string{"198.51.100.255"}, "hv"),
		`gateway.ips[0] "198.51.100.1": is the dhcp.gateway`:                                           newGatewayRouter("public", []string{"198.51.100.1"}, "hv"),
		`gateway.ips[0] "198.51.100.2": is already used in network "public" by floating_ip "floating"`: newGatewayRouter("public", []string{"198.51.100.2"}, "hv"),
		`gateway.hypervisors "": is required`:                                                          newGatewayRouter("public", gatewayIPs),
		`gateway.hypervisors "17": the element count exceeds`:                                          newGatewayRouter("public", gatewayIPs, slices.Repeat([]string{"hv"}, 17)...),
		`gateway.hypervisors[1] "hv": is listed twice`:                                                 newGatewayRouter("public", gatewayIPs, "hv", "hv"),
		`gateway.hypervisors[1] "absent": the hypervisor does not exist`:                               newGatewayRouter("public", gatewayIPs, "hv", "absent"),
		`routes[0].next_hop "198.51.100.5": is an address of the router itself`:                        newRoutedRouter("198.51.100.5"),
		`routes[0].next_hop "198.51.100.0": is the network address`:                                    newRoutedRouter("198.51.100.0"),
		`ip "198.51.100.5": is already used in network "public" by router "router"`:                    newFloatingIP("floating", "public", "198.51.100.5", "", ""),
		`dhcp.gateway "198.51.100.5": is used by router "router"`:                                      newPublicNetwork("198.51.100.5"),
		`id "hv": cannot be deleted because router "router" refers to it`:                              intenttest.Delete(intent.KindHypervisor, "hv"),
	} {
		require.ErrorContains(t, putResources(state, resource), expected)
	}
	require.ErrorContains(t, putResources(newServiceState(t, intent.FeatureVersion4), newGatewayRouter("public", gatewayIPs, "hv")), `gateway "public": needs feature version 5`)
}

func TestGatewayKeepsItsZonesWhileItsConnectionsAreValid(t *testing.T) {
	state := newServiceState(t, intent.FeatureVersion5)
	putAndRead := func(resources ...any) *intent.Gateway {
		require.NoError(t, putResources(state, resources...))
		return state.Peek().FindResource(intent.KindRouter, "router").(*intent.Router).Gateway
	}
	first := putAndRead(newProviderNetwork("public", 0), newGatewayRouter("public", gatewayIPs, "hv", "target"))
	require.Equal(t, first, putAndRead(newGatewayRouter("public", gatewayIPs, "hv", "target")))

	moved := putAndRead(newGatewayRouter("public", gatewayIPs, "target"))
	require.Equal(t, first.Candidates[1:], moved.Candidates)
	require.Equal(t, []entry.IP{first.Candidates[0].TunnelIP}, moved.FormerTunnelIPs)
	require.Greater(t, moved.Generation, first.Generation)

	refreshed := putAndRead(&holdfastv1.Hypervisor{Id: "target", TunnelIp: "192.0.2.9"}, newDHCPNetwork(&holdfastv1.DHCP{}))
	require.Equal(t, "192.0.2.9", refreshed.Candidates[0].TunnelIP.String())
	require.Equal(t, []uint64{uint64(moved.Candidates[0].Slot), moved.Generation, 1450}, []uint64{uint64(refreshed.Candidates[0].Slot), refreshed.Generation, uint64(refreshed.InboundMTU)})

	readdressed := putAndRead(newGatewayRouter("public", []string{"198.51.100.6"}, "target", "hv"))
	require.NotEqual(t, moved.Candidates[0].Slot, readdressed.Candidates[0].Slot)
	require.Empty(t, readdressed.FormerTunnelIPs)
}
