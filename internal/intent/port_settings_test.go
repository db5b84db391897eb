package intent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

func newMetadataNetwork(hasMetadata bool, address, cidr string) *holdfastv1.Network {
	return &holdfastv1.Network{Id: "net", Tenant: "t", Cidrs: []string{cidr}, Metadata: hasMetadata, MetadataAddress: address}
}

func newSettingsPort(settings *holdfastv1.Port) *holdfastv1.Port {
	settings.Id, settings.Network, settings.Mac = "guest", "net", "02:00:00:00:00:01"
	return settings
}

func TestInvalidSettingsAreNamed(t *testing.T) {
	state := newServiceState(t, intent.FeatureVersion5)
	require.NoError(t, putResources(state, newMetadataNetwork(false, "", firstCIDR)))
	for expected, resource := range map[string]any{
		`metadata_address "192.0.2.80": needs metadata`:              newMetadataNetwork(false, "192.0.2.80", firstCIDR),
		`metadata_address "10.0.0.9": the service's address`:         newMetadataNetwork(true, "10.0.0.9", firstCIDR),
		`metadata_address "127.0.0.9": is in the loopback range`:     newMetadataNetwork(true, "127.0.0.9", firstCIDR),
		`metadata_address "169.254.0.67": is the address of the DHC`: newMetadataNetwork(true, "169.254.0.67", firstCIDR),
		`metadata_address "fe80::1"`:                                 newMetadataNetwork(true, "fe80::1", firstCIDR),
		`metadata "true": the service's address 169.254.169.254`:     newMetadataNetwork(true, "", "169.254.0.0/16"),
		`instance_id "a\r\nb": must be UTF-8 without control`:        newSettingsPort(&holdfastv1.Port{InstanceId: "a\r\nb"}),
		`bandwidth.egress_kbps "1000000001": must be at most`:        newSettingsPort(&holdfastv1.Port{Bandwidth: &holdfastv1.Bandwidth{EgressKbps: intent.MaxKbps + 1}}),
		`bandwidth.burst_kbit "700": needs egress_kbps or`:           newSettingsPort(&holdfastv1.Port{Bandwidth: &holdfastv1.Bandwidth{BurstKbit: 700}}),
	} {
		require.ErrorContains(t, putResources(state, resource), expected)
	}
}

func TestSettingsNeedFeatureVersion5AndAreExported(t *testing.T) {
	for _, port := range []*holdfastv1.Port{{Disabled: true}, {InstanceId: "vm"}, {Bandwidth: &holdfastv1.Bandwidth{EgressKbps: 1, IngressKbps: 2, BurstKbit: 3}}} {
		state := newServiceState(t, intent.FeatureVersion4)
		require.ErrorContains(t, putResources(state, newMetadataNetwork(true, "", firstCIDR)), "needs feature version 5")
		require.ErrorContains(t, putResources(state, newMetadataNetwork(false, "", firstCIDR), newSettingsPort(port)), "needs feature version 5")
		state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion5))
		network := newMetadataNetwork(true, "192.0.2.80", firstCIDR)
		require.NoError(t, putResources(state, network, port))
		snapshot := restoreCopy(t, state).Snapshot()
		storedPort, _ := snapshot.Get(intent.KindPort, port.Id)
		storedNetwork, _ := snapshot.Get(intent.KindNetwork, network.Id)
		require.True(t, port.EqualVT(storedPort.GetPort()), "%v", storedPort)
		require.True(t, network.EqualVT(storedNetwork.GetNetwork()), "%v", storedNetwork)
	}
}

func TestPortsFollowTheMetadataAndTheTenantOfTheirNetwork(t *testing.T) {
	state := newServiceState(t, intent.FeatureVersion5)
	getPort := func() *intent.Port { return state.Snapshot().FindResource(intent.KindPort, "guest").(*intent.Port) }
	require.NoError(t, putResources(state, newMetadataNetwork(false, "", firstCIDR), newSettingsPort(&holdfastv1.Port{})))
	network := newMetadataNetwork(true, "", firstCIDR)
	require.NoError(t, putResources(state, network))
	require.Equal(t, entry.DefaultMetadataIP, getPort().MetadataIP)
	network.Tenant = "successor"
	require.NoError(t, putResources(state, network))
	require.Equal(t, entry.MetadataIdentity{InstanceID: "guest", Tenant: "successor"}, getPort().GetMetadataIdentity())
	network.Metadata = false
	require.NoError(t, putResources(state, network))
	require.Zero(t, getPort().PortSettings)
}

func TestEstimateCountsThePortsThatASettingRewrites(t *testing.T) {
	state := newServiceState(t, intent.FeatureVersion5)
	newGroup := func(isShared bool) *holdfastv1.SecurityGroup {
		return &holdfastv1.SecurityGroup{Id: "estimated", Tenant: newMetadataNetwork(false, "", firstCIDR).Tenant, Shared: isShared}
	}
	require.NoError(t, putResources(state, newMetadataNetwork(true, "", firstCIDR), newSettingsPort(&holdfastv1.Port{}), newGroup(true)))
	estimateOperations := func(resource any) int {
		return intent.EstimateIndirectOperations(intenttest.Put(resource), state.Snapshot().FindOwner)
	}
	require.Zero(t, estimateOperations(newMetadataNetwork(true, entry.DefaultMetadataIP.String(), firstCIDR)))
	require.Zero(t, estimateOperations(newGroup(true)))
	for _, resource := range []any{newMetadataNetwork(false, "", firstCIDR), newMetadataNetwork(true, "192.0.2.80", firstCIDR), newGroup(false)} {
		require.Positive(t, estimateOperations(resource), "%v", resource)
	}
}
