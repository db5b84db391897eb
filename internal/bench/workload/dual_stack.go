package workload

import (
	"net/netip"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
)

// dualStackInterval selects the small tenants of a Region that also have IPv6. Network k is then also fd00:0:0:k::/64.
const dualStackInterval = 4

func formatIPv6(network, host int) string {
	return netip.AddrFrom16([16]byte{0: 0xfd, 7: byte(network), 14: byte(host >> 8), 15: byte(host)}).String()
}

func (t *tenant) listCIDRs(network int) []string {
	if !t.isDualStack {
		return []string{formatAddress(network, 0) + "/16"}
	}
	return []string{formatAddress(network, 0) + "/16", formatIPv6(network, 0) + "/64"}
}

func (t *tenant) listPortIPs(index int) []string {
	if !t.isDualStack {
		return []string{t.formatPortIP(index)}
	}
	return []string{t.formatPortIP(index), formatIPv6(index%t.networkCount, firstHost+index/t.networkCount)}
}

// addIPv6Interfaces takes a router with one IPv4 interface per network.
func (t *tenant) addIPv6Interfaces(router *holdfastv1.Router) {
	if !t.isDualStack {
		return
	}
	for network, existing := range router.Interfaces {
		router.Interfaces = append(router.Interfaces, &holdfastv1.RouterInterface{Network: existing.Network, Ip: formatIPv6(network, 1), Mac: existing.Mac})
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
