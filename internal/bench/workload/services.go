package workload

import (
	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// This file has what Options.Services adds.

// serviceTenantInterval selects the tenants with services. The largest ones, which decide the fan-out, have none.
const serviceTenantInterval = 50

func (t *tenant) newDHCP(network int) *holdfastv1.DHCP {
	if !t.hasServices {
		return nil
	}
	return &holdfastv1.DHCP{Gateway: formatAddress(network, 1), DnsServers: []string{"192.0.2.53"}}
}

// listPairs gives the first two ports of network 0 one virtual IP.
func (t *tenant) listPairs(index int) []*holdfastv1.AddressPair {
	if !t.hasServices || index != 0 && index != t.networkCount {
		return nil
	}
	return []*holdfastv1.AddressPair{{Cidr: formatAddress(0, 2) + "/32"}}
}

func newProviderPut(hasIPv6 bool) *holdfastv1.Operation {
	network := &holdfastv1.Network{
		Id: "public", Tenant: "operator", Shared: true, Cidrs: []string{"198.18.0.0/15"}, Dhcp: &holdfastv1.DHCP{Gateway: "198.18.0.1"},
		Provider: &holdfastv1.Provider{PhysicalNetwork: "public", Vlan: 100},
	}
	if hasIPv6 {
		addProviderIPv6(network)
	}
	return newPut(&holdfastv1.Resource{Kind: &holdfastv1.Resource_Network{Network: network}})
}

// appendServices adds rules. A tenant with a router also gets a migrating port that no change touches, with a floating IP.
func (t *tenant) appendServices(operations []*holdfastv1.Operation, index, hypervisorCount int) []*holdfastv1.Operation {
	if !t.hasServices {
		return operations
	}
	group := t.getDefaultGroup()
	if t.networkCount > 1 {
		const firstFloatingIP = 198<<24 | 18<<16 | 2
		id := t.id + "-bastion"
		operations = append(operations,
			newPut(&holdfastv1.Resource{Kind: &holdfastv1.Resource_Port{Port: &holdfastv1.Port{
				Id: id, Network: t.formatID("net", 0), Mac: "02:02:00:00:00:01", Ips: []string{formatAddress(0, 3)},
				Hypervisor: FormatHypervisor(index / serviceTenantInterval % hypervisorCount), SecurityGroups: []string{group},
				Tenant: t.id, MigrationTarget: FormatHypervisor((index/serviceTenantInterval + 1) % hypervisorCount),
			}}}),
			newPut(&holdfastv1.Resource{Kind: &holdfastv1.Resource_FloatingIp{FloatingIp: &holdfastv1.FloatingIP{
				Id: id, Network: "public", Ip: entry.IP(firstFloatingIP + index/serviceTenantInterval).String(), Port: id,
			}}}))
	}
	return append(operations,
		newRulePut(&holdfastv1.SecurityRule{Id: t.id + "-vrrp", SecurityGroup: group, Direction: "ingress", Protocol: "112", RemoteGroup: group}),
		newRulePut(&holdfastv1.SecurityRule{Id: t.id + "-echo", SecurityGroup: group, Direction: "ingress", Protocol: "icmp", IcmpType: new(uint32(8)), RemoteCidr: "10.0.0.0/16"}))
}
