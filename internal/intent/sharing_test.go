package intent_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

func newTrustingNetwork(trusted ...string) *holdfastv1.Network {
	return &holdfastv1.Network{Id: "net", Tenant: "host", Cidrs: []string{firstCIDR}, Shared: true, TrustedTenants: trusted}
}

func TestTrustIsExplicitAndCannotBeWithdrawnWhileItIsUsed(t *testing.T) {
	gateway := &holdfastv1.DHCP{Gateway: "10.0.0.9"}
	for name, resource := range map[string]any{
		"pairs":            newSettingsPort(&holdfastv1.Port{Tenant: "guest", AllowedAddressPairs: []*holdfastv1.AddressPair{{Cidr: "10.0.0.100/32"}}}),
		"no port security": newSettingsPort(&holdfastv1.Port{Tenant: "guest", PortSecurityDisabled: true}),
		"the gateway":      newSettingsPort(&holdfastv1.Port{Tenant: "guest", Ips: []string{gateway.Gateway}}),
		"a DNS server":     newSettingsPort(&holdfastv1.Port{Tenant: "guest", Ips: []string{"10.0.0.53"}}),
		"a router":         &holdfastv1.Router{Id: "guest", Tenant: "guest", Interfaces: []*holdfastv1.RouterInterface{{Network: "net", Ip: "10.0.0.1", Mac: "02:00:00:00:01:00"}}},
	} {
		state := newServiceState(t, intent.FeatureVersion5)
		trust := func(tenants ...string) *holdfastv1.Network {
			network := newTrustingNetwork(tenants...)
			network.Dhcp = &holdfastv1.DHCP{Gateway: gateway.Gateway, DnsServers: []string{"10.0.0.53"}}
			return network
		}
		require.Error(t, putResources(state, trust("third"), resource), name)
		require.NoError(t, putResources(state, trust("third", "guest"), resource), name)
		require.NoError(t, putResources(state, trust(intent.AnyTenant)), name)
		require.Error(t, putResources(state, trust("third")), name)
		require.Error(t, putResources(state, trust(), resource), name)
	}
}

func TestSharedGroupCannotBecomePrivateWhileOthersUseIt(t *testing.T) {
	for expected, user := range map[string]any{
		`shared "false": conflicts with port "guest"`:         newSettingsPort(&holdfastv1.Port{SecurityGroups: []string{"common"}}),
		`shared "false": conflicts with security_rule "rule"`: &holdfastv1.SecurityRule{Id: "rule", SecurityGroup: "own", Direction: "ingress", RemoteGroup: "common"},
	} {
		state := newServiceState(t, intent.FeatureVersion5)
		private, shared := &holdfastv1.SecurityGroup{Id: "common", Tenant: "operator"}, &holdfastv1.SecurityGroup{Id: "common", Tenant: "operator", Shared: true}
		require.NoError(t, putResources(state, newTrustingNetwork(), private, &holdfastv1.SecurityGroup{Id: "own", Tenant: "host"}))
		require.ErrorContains(t, putResources(state, user), `belongs to tenant "operator", not to tenant "host"`)
		require.NoError(t, putResources(state, shared, user))
		state = restoreCopy(t, state)
		stored, _ := state.Snapshot().Get(intent.KindSecurityGroup, shared.Id)
		require.True(t, shared.EqualVT(stored.GetSecurityGroup()), "%v", stored)
		require.ErrorContains(t, putResources(state, private), expected)
	}
}

func TestQuotaOfItsOwnerBoundsASharedGroup(t *testing.T) {
	state := newServiceState(t, intent.FeatureVersion5)
	newMember := func(index int) *holdfastv1.Port {
		return &holdfastv1.Port{Id: fmt.Sprint("member-", index), Network: "net", Tenant: fmt.Sprint("tenant-", index), Mac: fmt.Sprint("02:00:00:00:07:1", index), SecurityGroups: []string{"common"}}
	}
	group := &holdfastv1.SecurityGroup{Id: "common", Tenant: "operator", Shared: true}
	require.NoError(t, putResources(state, newTrustingNetwork(), group, newMember(0), newMember(1)))
	require.Equal(t, 6, restoreCopy(t, state).Peek().GetUsage("operator").Entries)
	setQuota(t, state, "operator", intent.QuotaEntries, 6)
	require.ErrorContains(t, putResources(state, newMember(2)), `tenant "operator": would have 8 entries, which exceeds its quota of 6`)
	group.Tenant = "successor"
	require.NoError(t, putResources(state, group))
	require.Zero(t, state.Peek().GetUsage("operator"))
	require.Equal(t, 6, state.Peek().GetUsage("successor").Entries)
}

func TestSharingNeedsFeatureVersion5(t *testing.T) {
	for _, resource := range []any{
		newTrustingNetwork("guest"), &holdfastv1.SecurityGroup{Id: "common", Tenant: "operator", Shared: true},
		newSubnetNetwork(0, &holdfastv1.DHCP{Gateway: "172.16.0.1"}),
		newSubnetNetwork(0, &holdfastv1.DHCP{Routes: []*holdfastv1.Route{{Destination: "192.168.0.0/16", NextHop: "0.0.0.0"}}}),
	} {
		require.ErrorContains(t, putResources(newServiceState(t, intent.FeatureVersion4), resource), "needs feature version 5")
		require.NoError(t, putResources(newServiceState(t, intent.FeatureVersion5), resource))
	}
	private := newTrustingNetwork("guest")
	private.Shared = false
	require.ErrorContains(t, putResources(newServiceState(t, intent.FeatureVersion5), private), `trusted_tenants[0] "guest": needs shared`)
}
