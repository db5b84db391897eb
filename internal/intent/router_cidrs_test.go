package intent_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// newRoutedTenant returns a network with cidr and its router, both called tenant. hostNumber selects the gateway's addresses.
func newRoutedTenant(tenant, cidr string, hostNumber int) (*holdfastv1.Network, *holdfastv1.Router) {
	return &holdfastv1.Network{Id: tenant, Tenant: tenant, Cidrs: []string{cidr}}, &holdfastv1.Router{
		Id: tenant, Tenant: tenant, Interfaces: []*holdfastv1.RouterInterface{{Network: tenant, Ip: netip.MustParsePrefix(cidr).Addr().Next().String(), Mac: "02:00:00:00:01:01"}},
		Gateway: &holdfastv1.Gateway{Network: "public", Ips: []string{fmt.Sprint("198.51.100.", hostNumber), fmt.Sprint("2001:db8:100::", hostNumber)}, Hypervisors: []string{"hv"}},
	}
}

func TestRoutedCIDRHasOneTenant(t *testing.T) {
	state, public := newServiceState(t, intent.FeatureVersion5), newProviderNetwork("public", 0)
	public.Cidrs = []string{"198.51.100.0/24", "2001:db8:100::/64"}
	redNetwork, redRouter := newRoutedTenant("red", "2001:db8:1::/64", 5)
	require.NoError(t, putResources(state, public, redNetwork, redRouter))
	putBlue := func(cidr string, isSNATDisabled bool) error {
		network, router := newRoutedTenant("blue", cidr, 6)
		router.Gateway.SnatDisabled = isSNATDisabled
		return putResources(state, network, router)
	}
	for _, cidr := range []string{"2001:db8:1::/64", "2001:db8::/40", "2001:db8:1::100/120"} {
		require.ErrorContains(t, putBlue(cidr, false), `interfaces[0].network "blue": the gateway would route its cidr `+cidr+
			` without translation, but that overlaps 2001:db8:1::/64, which router "red" of another tenant routes to network "public"`)
	}
	require.ErrorContains(t, putBlue("2001:db8:100::/56", false), `overlaps 2001:db8:100::/64 of the provider network "public"`)
	require.ErrorContains(t, putBlue("198.51.100.0/25", true), `overlaps 198.51.100.0/24 of the provider network "public"`)
	require.NoError(t, putBlue("198.51.100.0/25", false), "source NAT hides the cidr")
	require.NoError(t, putBlue("2001:db8:2::/64", false))

	// A network's change is checked in the end state, so a prefix can pass to another tenant in one transaction.
	blueNetwork, _ := newRoutedTenant("blue", "2001:db8:2::/64", 6)
	redNetwork.Cidrs = append(redNetwork.Cidrs, "2001:db8:3::/64")
	require.NoError(t, putResources(state, redNetwork))
	blueNetwork.Cidrs = append(blueNetwork.Cidrs, "2001:db8:3::/64")
	require.ErrorContains(t, putResources(state, blueNetwork), `cidrs "2001:db8:2::/64, 2001:db8:3::/64": conflicts with router "blue"`)
	redNetwork.Cidrs = redNetwork.Cidrs[:1]
	require.NoError(t, putResources(state, blueNetwork, redNetwork))

	public.Shared, public.TrustedTenants = true, []string{"blue"}
	require.NoError(t, putResources(state, public))
	require.True(t, state.Peek().FindResource(intent.KindRouter, "blue").(*intent.Router).Gateway.IsTrusted)
	require.ErrorContains(t, putBlue("2001:db8:1::/64", false), `router "red" of another tenant`)
	public.TrustedTenants = []string{"blue", "red"}
	require.NoError(t, putResources(state, public))
	require.NoError(t, putBlue("2001:db8:1::/64", false))
	public.TrustedTenants = []string{"red"}
	require.ErrorContains(t, putResources(state, public), `trusted_tenants "red": conflicts with router "blue"`)
}

func TestAnyTenantLiftsNoCheckOfRoutedCIDRs(t *testing.T) {
	state, public := newServiceState(t, intent.FeatureVersion5), newProviderNetwork("public", 0)
	public.Cidrs, public.Shared, public.TrustedTenants = []string{"198.51.100.0/24", "2001:db8:100::/64"}, true, []string{intent.AnyTenant}
	redNetwork, redRouter := newRoutedTenant("red", "2001:db8:1::/64", 5)
	require.NoError(t, putResources(state, public, redNetwork, redRouter))
	require.False(t, state.Peek().FindResource(intent.KindRouter, "red").(*intent.Router).Gateway.IsTrusted)
	blueNetwork, blueRouter := newRoutedTenant("blue", "2001:db8:100::/56", 6)
	require.ErrorContains(t, putResources(state, blueNetwork, blueRouter), `of the provider network "public"`)
	blueNetwork, blueRouter = newRoutedTenant("blue", "2001:db8:1::/64", 6)
	require.ErrorContains(t, putResources(state, blueNetwork, blueRouter), `router "red" of another tenant`)

	public.TrustedTenants = []string{intent.AnyTenant, "blue", "red"}
	require.NoError(t, putResources(state, public, blueNetwork, blueRouter))
	public.TrustedTenants = []string{intent.AnyTenant}
	require.ErrorContains(t, putResources(state, public), `trusted_tenants "*": conflicts with router`)
}

func TestTrustedRouterChecksTheSourcesOfAnUntrustedTenantsNetwork(t *testing.T) {
	state, public := newServiceState(t, intent.FeatureVersion5), newProviderNetwork("public", 0)
	public.Cidrs, public.Shared, public.TrustedTenants = []string{"198.51.100.0/24", "2001:db8:100::/64"}, true, []string{"red"}
	network, router := newRoutedTenant("red", "2001:db8:1::/64", 5)
	assertTrustAfterPut := func(expected bool, resources ...any) {
		require.NoError(t, putResources(state, resources...))
		require.Equal(t, expected, state.Peek().FindResource(intent.KindRouter, "red").(*intent.Router).Gateway.IsTrusted)
	}
	assertTrustAfterPut(true, public, network, router)
	network.Tenant, network.Shared, network.TrustedTenants = "blue", true, []string{"red"}
	assertTrustAfterPut(false, network)
	public.TrustedTenants = []string{"blue", "red"}
	assertTrustAfterPut(true, public)
}

func TestRouterLeavesOutAnOverlappingCIDRWithoutAnInterface(t *testing.T) {
	router := &holdfastv1.Router{Id: "router", Tenant: "t", Interfaces: []*holdfastv1.RouterInterface{
		{Network: "a", Ip: "10.0.2.1", Mac: "02:00:00:00:01:01"}, {Network: "b", Ip: "10.0.1.1", Mac: "02:00:00:00:01:01"},
	}}
	resources := []any{router,
		&holdfastv1.Network{Id: "a", Tenant: "t", Cidrs: []string{"10.0.1.0/25", "10.0.2.0/24", "10.0.3.0/24"}}, &holdfastv1.Network{Id: "b", Tenant: "t", Cidrs: []string{"10.0.1.0/24"}}}
	require.ErrorContains(t, putResources(newServiceState(t, intent.FeatureVersion4), resources...), `its cidr 10.0.1.0/25 overlaps 10.0.1.0/24 of network "b"`)
	state := newServiceState(t, intent.FeatureVersion5)
	require.NoError(t, putResources(state, resources...))
	stored := state.Peek().FindResource(intent.KindRouter, "router").(*intent.Router)
	require.Len(t, stored.ConnectedRoutes, 3)
	require.Len(t, stored.DetachedCIDRs, 1)
	require.Equal(t, "10.0.1.0/25", stored.DetachedCIDRs[0].Prefix.String())
	router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: "a", Ip: "10.0.1.2", Mac: "02:00:00:00:01:01"})
	require.ErrorContains(t, putResources(state, router), `its cidr 10.0.1.0/25 overlaps 10.0.1.0/24 of network "b"`)
}
