package intent_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

const ipv6CIDR = "2001:db8:1::/64"

func newDualStackNetwork(mode string, dhcp *holdfastv1.DHCP, otherCIDRs ...string) *holdfastv1.Network {
	return &holdfastv1.Network{
		Id: "dual", Tenant: "t", Shared: true, Cidrs: append([]string{ipv6CIDR, "10.6.0.0/24"}, otherCIDRs...),
		Subnets: []*holdfastv1.Subnet{{Cidr: ipv6CIDR, Ipv6AddressMode: mode, Dhcp: dhcp}},
	}
}

func newDualStackPort(ips ...string) *holdfastv1.Port {
	return &holdfastv1.Port{Id: "dual", Network: "dual", Mac: "02:00:00:00:06:02", Ips: ips}
}

func newIPv6Router(routes ...*holdfastv1.Route) *holdfastv1.Router {
	return &holdfastv1.Router{Id: "dual", Tenant: "t", Interfaces: []*holdfastv1.RouterInterface{{Network: "dual", Ip: "2001:db8:1::1", Mac: "02:00:00:00:06:01"}}, Routes: routes}
}

func TestInvalidIPv6FieldsAreNamed(t *testing.T) {
	state := newServiceState(t, intent.FeatureVersion5)
	public := newProviderNetwork("public", 0)
	public.Cidrs = append(public.Cidrs, "2001:db8:100::/64")
	require.NoError(t, putResources(state, public, newDualStackNetwork("slaac", &holdfastv1.DHCP{Gateway: "2001:db8:1::fe"}), newIPv6Router(), &holdfastv1.SecurityGroup{Id: "dual", Tenant: "t"}))
	newRule := func(version uint32, protocol, remote string) *holdfastv1.SecurityRule {
		return &holdfastv1.SecurityRule{Id: "dual", SecurityGroup: "dual", Direction: "ingress", IpVersion: version, Protocol: protocol, RemoteCidr: remote}
	}
	foreign, withPair := newDualStackPort("2001:db8:1::fe"), newDualStackPort()
	foreign.Tenant, withPair.AllowedAddressPairs = "other", []*holdfastv1.AddressPair{{Cidr: "ff02::/16"}}
	smallMTU, narrow, crowded, ipv4Mode := newDualStackNetwork("", nil), newDualStackNetwork("", nil, "2001:db8:2::/80"), newDualStackNetwork("slaac", nil), newDualStackNetwork("slaac", nil)
	smallMTU.Mtu, ipv4Mode.Subnets[0].Cidr = 1279, "10.6.0.0/24"
	narrow.Subnets = []*holdfastv1.Subnet{{Cidr: "2001:db8:2::/80", Ipv6AddressMode: "slaac"}}
	for index := range intent.MaxAdvertisedSubnets {
		crowded.Cidrs = append(crowded.Cidrs, fmt.Sprintf("2001:db8:2:%x::/64", index+1))
		crowded.Subnets = append(crowded.Subnets, &holdfastv1.Subnet{Cidr: crowded.Cidrs[index+2], Ipv6AddressMode: "slaac"})
	}
	for expected, resource := range map[string]any{
		`cidrs[2] "2001:db8::/32": overlaps`:                        newDualStackNetwork("", nil, "2001:db8::/32"),
		`cidrs[2] "2001:db8:2::1/64"`:                               newDualStackNetwork("", nil, "2001:db8:2::1/64"),
		`mtu "1279": must be at least 1280`:                         smallMTU,
		`subnets[0].ipv6_address_mode "eui64"`:                      newDualStackNetwork("eui64", nil),
		`subnets[0].ipv6_address_mode "slaac": needs a prefix`:      narrow,
		`subnets[16].ipv6_address_mode "slaac"`:                     crowded,
		`subnets[0].ipv6_address_mode "slaac"`:                      ipv4Mode,
		`subnets[0].dhcp.gateway "fe80::1": is outside`:             newDualStackNetwork("slaac", &holdfastv1.DHCP{Gateway: "fe80::1"}),
		`subnets[0].dhcp.dns_servers[0] "192.0.2.53"`:               newDualStackNetwork("slaac", &holdfastv1.DHCP{DnsServers: []string{"192.0.2.53"}}),
		`subnets[0].dhcp.lease_seconds "8"`:                         newDualStackNetwork("slaac", &holdfastv1.DHCP{LeaseSeconds: 8}),
		`subnets[0].dhcp.routes[0].destination "::/0": cannot`:      newDualStackNetwork("slaac", &holdfastv1.DHCP{Routes: []*holdfastv1.Route{{Destination: "::/0"}}}),
		`subnets[0].dhcp "2001:db8:1::/64": may have only`:          newDualStackNetwork("", &holdfastv1.DHCP{Mtu: 1400}),
		`ips[1] "2001:db8:9::2": is outside`:                        newDualStackPort("10.6.0.2", "2001:db8:9::2"),
		`ips[1] "10.9.0.2": is outside`:                             newDualStackPort("2001:db8:1::2", "10.9.0.2"),
		`ips[1] "2001:DB8:1:0::2": is listed twice`:                 newDualStackPort("2001:db8:1::2", "2001:DB8:1:0::2"),
		`ips[0] "2001:db8:1::1": is already used`:                   newDualStackPort("2001:db8:1::1"),
		`ips[0] "2001:db8:1::2%eth0"`:                               newDualStackPort("2001:db8:1::2%eth0"),
		`ips[0] "::ffff:10.6.0.2"`:                                  newDualStackPort("::ffff:10.6.0.2"),
		`ips[0] "2001:db8:1::fe": is `:                              foreign,
		`allowed_address_pairs[0].cidr "ff02::/16"`:                 withPair,
		`ip_version "5": must be 4 or 6`:                            newRule(5, "", ""),
		`protocol "icmpv6": needs ip_version 6`:                     newRule(0, "icmpv6", ""),
		`remote_cidr "::/0": needs ip_version 6`:                    newRule(4, "", "::/0"),
		`remote_cidr "0.0.0.0/0"`:                                   newRule(6, "", "0.0.0.0/0"),
		`protocol "44": is the fragment header`:                     newRule(6, "44", ""),
		`routes[0].next_hop "10.6.0.2"`:                             newIPv6Router(&holdfastv1.Route{Destination: "::/0", NextHop: "10.6.0.2"}),
		`routes[0].next_hop "2001:db8:9::1": is outside`:            newIPv6Router(&holdfastv1.Route{Destination: "::/0", NextHop: "2001:db8:9::1"}),
		`routes[0].next_hop "2001:db8:1::1": is an address of`:      newIPv6Router(&holdfastv1.Route{Destination: "::/0", NextHop: "2001:db8:1::1"}),
		`gateway.ips[0] "2001:db8:9::6": is outside`:                newGatewayRouter("public", []string{"2001:db8:9::6"}, "hv"),
		`gateway.ips[0] "2001:db8:9::5": is outside`:                newGatewayRouter("public", []string{"2001:db8:9::5", gatewayIPs[0]}, "hv"),
		`ip "2001:db8:100::9": IPv6 is not supported in this field`: newFloatingIP("floating", "public", "2001:db8:100::9", "", ""),
	} {
		assert.ErrorContains(t, putResources(state, resource), expected)
	}
	previous := newServiceState(t, intent.FeatureVersion4)
	for _, resource := range []any{&holdfastv1.Network{Id: "dual", Tenant: "t", Cidrs: []string{ipv6CIDR}}, newDualStackPort("2001:db8:1::2"), newIPv6Router(), newRule(6, "", "")} {
		require.ErrorContains(t, putResources(previous, resource), "needs feature version 5")
	}
}

func TestExportKeepsTheOrderOfBothFamilies(t *testing.T) {
	state, port := newServiceState(t, intent.FeatureVersion5), newDualStackPort("2001:DB8:1:0::9", "10.6.0.2", "2001:db8:1::2")
	require.NoError(t, putResources(state, newDualStackNetwork("", nil), port))
	exported := state.Peek().Export(state.Peek().FindResource(intent.KindPort, port.Id)).GetPort()
	port.Ips[0] = "2001:db8:1::9"
	require.True(t, proto.Equal(port, exported), "%v", exported)
}
