package intent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

const firstCIDR, secondCIDR = "10.0.0.0/24", "10.0.1.0/24"

func newSubnetNetwork(mtu uint32, dhcp *holdfastv1.DHCP, subnets ...*holdfastv1.Subnet) *holdfastv1.Network {
	return &holdfastv1.Network{Id: "net", Tenant: "t", Cidrs: []string{firstCIDR, secondCIDR}, Mtu: mtu, Dhcp: dhcp, Subnets: subnets}
}

func TestInvalidSubnetsAreNamed(t *testing.T) {
	state := newServiceState(t, intent.FeatureVersion5)
	for expected, network := range map[string]*holdfastv1.Network{
		`mtu "575": must be from 576`:                            newSubnetNetwork(575, nil),
		`mtu "65536": must be from 576`:                          newSubnetNetwork(65536, nil),
		`dhcp.mtu "1401": exceeds the network's mtu of 1400`:     newSubnetNetwork(1400, &holdfastv1.DHCP{Mtu: 1401}),
		`subnets[0].dhcp.mtu "1401": exceeds`:                    newSubnetNetwork(1400, nil, &holdfastv1.Subnet{Cidr: firstCIDR, Dhcp: &holdfastv1.DHCP{Mtu: 1401}}),
		`subnets[0].cidr "10.0.0.0/25": is not one of the cidrs`: newSubnetNetwork(0, nil, &holdfastv1.Subnet{Cidr: "10.0.0.0/25"}),
		`subnets[1].cidr "10.0.0.0/24": already has a subnet`:    newSubnetNetwork(0, nil, &holdfastv1.Subnet{Cidr: firstCIDR}, &holdfastv1.Subnet{Cidr: firstCIDR}),
		`subnets[0].dhcp.gateway "10.0.1.255": is the broadcast`: newSubnetNetwork(0, nil, &holdfastv1.Subnet{Cidr: firstCIDR, Dhcp: &holdfastv1.DHCP{Gateway: "10.0.1.255"}}),
	} {
		require.ErrorContains(t, putResources(state, network), expected)
	}
}

func TestFloatingIPCannotBeTheGatewayOfASubnet(t *testing.T) {
	newNetwork := func(gateway string) *holdfastv1.Network {
		network := newProviderNetwork("public", 0)
		network.Subnets = []*holdfastv1.Subnet{{Cidr: network.Cidrs[0], Dhcp: &holdfastv1.DHCP{Gateway: gateway}}}
		return network
	}
	state := newServiceState(t, intent.FeatureVersion5)
	require.NoError(t, putResources(state, newNetwork("198.51.100.1"), newFloatingIP("first", "public", "198.51.100.2", "", "")))
	require.ErrorContains(t, putResources(state, newFloatingIP("second", "public", "198.51.100.1", "", "")), "is the dhcp.gateway or a next hop")
	require.ErrorContains(t, putResources(state, newNetwork("198.51.100.2")), `subnets[0].dhcp.gateway "198.51.100.2": is used by floating_ip "first"`)
}

func TestSubnetsAndMTUNeedFeatureVersion5(t *testing.T) {
	for _, network := range []*holdfastv1.Network{newSubnetNetwork(1400, nil), newSubnetNetwork(0, nil, &holdfastv1.Subnet{Cidr: firstCIDR})} {
		state := newServiceState(t, intent.FeatureVersion4)
		require.ErrorContains(t, putResources(state, network), "needs feature version 5")
		state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion5))
		require.NoError(t, putResources(state, network))
	}
}

func TestLinkMTUIsKnownOnlyIfEveryGuestIsTold(t *testing.T) {
	small := &holdfastv1.Subnet{Cidr: firstCIDR, Dhcp: &holdfastv1.DHCP{Mtu: 1300}}
	for index, test := range []struct {
		network  *holdfastv1.Network
		expected uint16
	}{
		{newSubnetNetwork(0, nil), 0},
		{newSubnetNetwork(9000, nil, small), 9000},
		{newSubnetNetwork(0, &holdfastv1.DHCP{}), 1450},
		{newSubnetNetwork(0, &holdfastv1.DHCP{Mtu: 1400}, small), 1400},
		{newSubnetNetwork(0, nil, small), 0},
	} {
		state := newServiceState(t, intent.FeatureVersion5)
		require.NoError(t, putResources(state, test.network))
		require.Equal(t, test.expected, state.Snapshot().FindResource(intent.KindNetwork, "net").(*intent.Network).GetLinkMTU(), "case %d", index)
	}
}
