package workload

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// dualStackInterval selects the small tenants of a Region that also have IPv6. They use the other fields of feature version 5 too.
const dualStackInterval = 4

// providerIPv6 is the high half of the provider network's IPv6 CIDR.
const providerIPv6 = 0x2001_0db8 << 32

// formatIPv6 returns an address of network k, which is fd00:N:k::/64. N, of 32 bits, keeps the CIDRs that the gateways route apart.
func (t *tenant) formatIPv6(network, host int) string {
	return entry.IPv6{High: 0xfd00<<48 | uint64(t.gatewayNumber)<<16 | uint64(network), Low: uint64(host)}.String()
}

// addProviderIPv6 takes the provider network of a Region.
func addProviderIPv6(network *holdfastv1.Network) {
	cidr := entry.IPv6Prefix{IP: entry.IPv6{High: providerIPv6}, Length: 64}.String()
	network.Cidrs = append(network.Cidrs, cidr)
	network.Subnets = []*holdfastv1.Subnet{{Cidr: cidr, Dhcp: &holdfastv1.DHCP{Gateway: entry.IPv6{High: providerIPv6, Low: 1}.String()}}}
}

func (t *tenant) newNetwork(index int) *holdfastv1.Network {
	network := &holdfastv1.Network{Id: t.formatID("net", index), Tenant: t.id, Cidrs: []string{formatAddress(index, 0) + "/16"}, Dhcp: t.newDHCP(index)}
	if t.isDualStack {
		cidr := t.formatIPv6(index, 0) + "/64"
		network.Cidrs, network.Subnets = append(network.Cidrs, cidr), []*holdfastv1.Subnet{{Cidr: cidr, Ipv6AddressMode: "dhcpv6_stateful"}}
		network.Mtu, network.Metadata, network.MetadataAddress = 1450, true, "192.0.2.80"
	}
	return network
}

// newBandwidth returns nil for a tenant without limits.
func (t *tenant) newBandwidth() *holdfastv1.Bandwidth {
	if !t.isDualStack {
		return nil
	}
	return &holdfastv1.Bandwidth{EgressKbps: 1_000_000}
}

func (t *tenant) listPortIPs(index int) []string {
	if !t.isDualStack {
		return []string{t.formatPortIP(index)}
	}
	return []string{t.formatPortIP(index), t.formatIPv6(index%t.networkCount, firstHost+index/t.networkCount)}
}

// addIPv6Interfaces takes a router with one IPv4 interface per network.
func (t *tenant) addIPv6Interfaces(router *holdfastv1.Router) {
	if !t.isDualStack {
		return
	}
	for network, existing := range router.Interfaces {
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: existing.Network, Ip: t.formatIPv6(network, 1), Mac: existing.Mac})
	}
}

func (t *tenant) appendIPv6Rules(operations []*holdfastv1.Operation) []*holdfastv1.Operation {
	if !t.isDualStack {
		return operations
	}
	group := t.getDefaultGroup()
	return append(operations,
		newRulePut(&holdfastv1.SecurityRule{Id: t.id + "-self6", SecurityGroup: group, Direction: "ingress", Protocol: "tcp", RemoteGroup: group, IpVersion: 6}),
		newRulePut(&holdfastv1.SecurityRule{Id: t.id + "-out6", SecurityGroup: group, Direction: "egress", Protocol: "any", RemoteCidr: "::/0", IpVersion: 6}))
}
