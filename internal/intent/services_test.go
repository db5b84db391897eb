package intent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
	"github.com/nalora-cloud/holdfast/internal/intent/intenttest"
)

// newServiceState has the hypervisors "hv" and "target", and the network "net" (10.0.0.0/24) and the group "group" of tenant "t".
func newServiceState(t *testing.T, featureVersion uint32) *intent.State {
	state := intent.NewStateAt(featureVersion)
	require.NoError(t, putResources(state, &holdfastv1.Hypervisor{Id: "hv", TunnelIp: "192.0.2.1"}, &holdfastv1.Hypervisor{Id: "target", TunnelIp: "192.0.2.2"},
		newDHCPNetwork(nil), &holdfastv1.SecurityGroup{Id: "group", Tenant: "t"}))
	return state
}

// putResources also accepts operations.
func putResources(state *intent.State, resources ...any) error {
	var operations []*holdfastv1.Operation
	for _, resource := range resources {
		operation, isOperation := resource.(*holdfastv1.Operation)
		if !isOperation {
			operation = intenttest.Put(resource)
		}
		operations = append(operations, operation)
	}
	if err := intenttest.Apply(state, intenttest.NewRequest(operations...)).Result.Error; err != nil {
		return err
	}
	return nil
}

func newDHCPNetwork(dhcp *holdfastv1.DHCP) *holdfastv1.Network {
	return &holdfastv1.Network{Id: "net", Tenant: "t", Cidrs: []string{"10.0.0.0/24"}, Dhcp: dhcp}
}

func newProtocolRule(protocol string, icmpType, icmpCode *uint32) *holdfastv1.SecurityRule {
	return &holdfastv1.SecurityRule{Id: "rule", SecurityGroup: "group", Direction: "ingress", Protocol: protocol, IcmpType: icmpType, IcmpCode: icmpCode}
}

func newProviderNetwork(id string, vlan uint32) *holdfastv1.Network {
	return &holdfastv1.Network{Id: id, Tenant: "operator", Cidrs: []string{"198.51.100.0/24"}, Provider: &holdfastv1.Provider{PhysicalNetwork: "physical", Vlan: vlan}}
}

func newPairPort(isSecurityDisabled bool, cidrs ...string) *holdfastv1.Port {
	port := &holdfastv1.Port{Id: "port", Network: "net", Mac: "02:00:00:00:00:01", Ips: []string{"10.0.0.2"}, PortSecurityDisabled: isSecurityDisabled}
	for _, cidr := range cidrs {
		port.AllowedAddressPairs = append(port.AllowedAddressPairs, &holdfastv1.AddressPair{Cidr: cidr})
	}
	return port
}

func newFloatingIP(id, network, ip, port, portIP string) *holdfastv1.FloatingIP {
	return &holdfastv1.FloatingIP{Id: id, Network: network, Ip: ip, Port: port, PortIp: portIP}
}

func TestInvalidServiceFieldsAreNamed(t *testing.T) {
	state, zero := newServiceState(t, intent.FeatureVersion3), new(uint32(0))
	require.NoError(t, putResources(state, newFloatingIP("first", "public", "198.51.100.2", "port", "10.0.0.2"), newProviderNetwork("public", 7), newPairPort(false)))
	renumbered, notProvider := newPairPort(false), newProviderNetwork("public", 7)
	renumbered.Ips, notProvider.Provider = []string{"10.0.0.3"}, nil
	numberedWithPorts := newProtocolRule("47", nil, nil)
	numberedWithPorts.PortMax = 1
	for expected, resource := range map[string]any{
		`tenant "guest": network "net" belongs to tenant "t" and is not shared`:                 &holdfastv1.Port{Id: "p", Network: "net", Mac: "02:00:00:00:00:02", Tenant: "guest"},
		`migration_target "hv": needs a port that is bound to another`:                          &holdfastv1.Port{Id: "p", Network: "net", Mac: "02:00:00:00:00:02", MigrationTarget: "hv"},
		`migration_target "absent": the hypervisor does not exist`:                              &holdfastv1.Port{Id: "p", Network: "net", Mac: "02:00:00:00:00:02", Hypervisor: "hv", MigrationTarget: "absent"},
		`port_security_disabled "true": must not be set together`:                               newPairPort(true, "10.0.0.9/32"),
		`allowed_address_pairs[0].cidr "ff02::/16": is in the multicast range`:                  newPairPort(false, "ff02::/16"),
		`allowed_address_pairs[1].cidr "10.0.0.9/32": is listed twice`:                          newPairPort(false, "10.0.0.9/32", "10.0.0.9/32"),
		`provider.vlan "4095": must be at most 4094`:                                            newProviderNetwork("other", 4095),
		`provider.vlan "7": is already used on physical network "physical" by network "public"`: newProviderNetwork("other", 7),
		`provider "": cannot be added or removed while floating_ip "first"`:                     notProvider,
		`interfaces[0].network "public": is a provider network, which a router reaches`:         &holdfastv1.Router{Id: "r", Tenant: "operator", Interfaces: []*holdfastv1.RouterInterface{{Network: "public", Ip: "198.51.100.9", Mac: "02:00:00:00:00:09"}}},
		`network "net": is not a provider network`:                                              newFloatingIP("second", "net", "10.0.0.9", "", ""),
		`ip "198.51.100.2": is already used in network "public" by floating_ip "first"`:         newFloatingIP("second", "public", "198.51.100.2", "", ""),
		`port "absent": the port does not exist`:                                                newFloatingIP("second", "public", "198.51.100.3", "absent", ""),
		`port_ip "10.0.0.2": cannot have both floating IPs`:                                     newFloatingIP("second", "public", "198.51.100.3", "port", ""),
		`port_ip "10.0.0.2": needs port`:                                                        newFloatingIP("second", "public", "198.51.100.3", "", "10.0.0.2"),
		`conflicts with floating_ip "first": port_ip "10.0.0.2": is not an IP of port`:          renumbered,
		`id "port": cannot be deleted because floating_ip "first" refers to it`:                 intenttest.Delete(intent.KindPort, "port"),
		`protocol "0": must be one of`:                                                          newProtocolRule("0", nil, nil),
		`protocol "256": must be one of`:                                                        newProtocolRule("256", nil, nil),
		`protocol "6x": must be one of`:                                                         newProtocolRule("6x", nil, nil),
		`protocol "ipv6-icmp": must be one of any, tcp`:                                         newProtocolRule("ipv6-icmp", nil, nil),
		`port_max "1": port_min and port_max must be 0`:                                         numberedWithPorts,
		`icmp_type "0": needs protocol "icmp"`:                                                  newProtocolRule("tcp", zero, nil),
		`icmp_type "256": must be at most 255`:                                                  newProtocolRule("icmp", new(uint32(256)), nil),
		`icmp_code "0": needs icmp_type`:                                                        newProtocolRule("icmp", nil, zero),
		`dhcp.gateway "10.0.1.1": needs feature version 5`:                                      newDHCPNetwork(&holdfastv1.DHCP{Gateway: "10.0.1.1"}),
		`dhcp.gateway "10.0.0.255": is the broadcast`:                                           newDHCPNetwork(&holdfastv1.DHCP{Gateway: "10.0.0.255"}),
		`dhcp.mtu "575": must be from 576`:                                                      newDHCPNetwork(&holdfastv1.DHCP{Mtu: 575}),
		`dhcp.dns_servers[0] "::1": IPv6 is not supported`:                                      newDHCPNetwork(&holdfastv1.DHCP{DnsServers: []string{"::1"}}),
		`dhcp.dns_servers "9": the element count exceeds`:                                       newDHCPNetwork(&holdfastv1.DHCP{DnsServers: slices.Repeat([]string{"1.1.1.1"}, 9)}),
		`dhcp.routes[0].destination "0.0.0.0/0": already has`:                                   newDHCPNetwork(&holdfastv1.DHCP{Gateway: "10.0.0.1", Routes: []*holdfastv1.Route{{Destination: "0.0.0.0/0", NextHop: "10.0.0.2"}}}),
	} {
		require.ErrorContains(t, putResources(state, resource), expected)
	}
}

func TestOnlyTheNetworksTenantHasItsNextHops(t *testing.T) {
	newNetwork := func(gateway, nextHop string) *holdfastv1.Network {
		network := newProviderNetwork("public", 0)
		network.Shared, network.Dhcp = true, &holdfastv1.DHCP{Gateway: gateway, Routes: []*holdfastv1.Route{{Destination: "10.0.0.0/8", NextHop: nextHop}}}
		return network
	}
	newPort := func(tenant, ip string) *holdfastv1.Port {
		return &holdfastv1.Port{Id: "port", Network: "public", Tenant: tenant, Mac: "02:00:00:00:00:01", Ips: []string{ip}}
	}
	state := newServiceState(t, intent.FeatureVersion3)
	require.NoError(t, putResources(state, newNetwork("198.51.100.1", "198.51.100.2"), newPort("guest", "198.51.100.3"), newFloatingIP("first", "public", "198.51.100.4", "", "")))
	for expected, resource := range map[string]any{
		`ip "198.51.100.1": is the dhcp.gateway or a next hop of network "public"`: newFloatingIP("first", "public", "198.51.100.1", "", ""),
		`ips[0] "198.51.100.2": is the dhcp.gateway or a next hop`:                 newPort("guest", "198.51.100.2"),
		`dhcp.gateway "198.51.100.4": is used by floating_ip "first"`:              newNetwork("198.51.100.4", "198.51.100.2"),
		`dhcp.routes[0].next_hop "198.51.100.3": is used by port "port"`:           newNetwork("198.51.100.1", "198.51.100.3"),
	} {
		require.ErrorContains(t, putResources(state, resource), expected)
	}
	require.NoError(t, putResources(state, newPort("operator", "198.51.100.1")))
}

func TestServiceFieldsNeedFeatureVersion3(t *testing.T) {
	for _, resource := range []any{
		newProtocolRule("sctp", nil, nil), newProtocolRule("6", nil, nil), newProtocolRule("icmp", new(uint32(0)), nil), newDHCPNetwork(&holdfastv1.DHCP{}),
		newProviderNetwork("public", 0), newPairPort(false, "10.0.0.9/32"), newPairPort(true), intenttest.Delete(intent.KindFloatingIP, "absent"),
		&holdfastv1.Network{Id: "shared", Tenant: "t", Shared: true}, &holdfastv1.Port{Id: "p", Network: "net", Mac: "02:00:00:00:00:02", Tenant: "t"},
		&holdfastv1.Port{Id: "p", Network: "net", Mac: "02:00:00:00:00:02", Hypervisor: "hv", MigrationTarget: "target"},
	} {
		state := newServiceState(t, intent.FeatureVersion2)
		require.ErrorContains(t, putResources(state, resource), "needs feature version 3")
		state.Apply(state.GetVersion()+1, time.Time{}, intent.NewRaiseCommand(intent.FeatureVersion3))
		require.NoError(t, putResources(state, resource))
	}
}

func TestProtocolNumbersWithNamesAreReturnedAsNames(t *testing.T) {
	state := newServiceState(t, intent.FeatureVersion3)
	for written, expected := range map[string]string{"1": "icmp", "6": "tcp", "17": "udp", "132": "sctp", "SCTP": "sctp", "112": "112"} {
		require.NoError(t, putResources(state, newProtocolRule(written, nil, nil)))
		stored, _ := state.Snapshot().Get(intent.KindSecurityRule, "rule")
		require.Equal(t, expected, stored.GetSecurityRule().Protocol)
	}
}
