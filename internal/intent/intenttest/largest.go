package intenttest

import (
	"fmt"
	"slices"
	"strings"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/intent"
)

// padName returns a name of the greatest length.
func padName(parts ...any) string {
	name := fmt.Sprint(parts...)
	return name + strings.Repeat("x", intent.MaxNameLength-len(name))
}

func buildList[T any](length int, build func(index int) T) []T {
	list := make([]T, length)
	for index := range list {
		list[index] = build(index)
	}
	return list
}

func buildLargestLabels() map[string]string {
	labels := map[string]string{}
	for index := range intent.MaxLabels {
		labels[fmt.Sprintf("key-%02d", index)] = strings.Repeat("v", intent.MaxLabelBytes/intent.MaxLabels-len("key-00"))
	}
	return labels
}

// ListLargestTransactions returns valid transactions that create a resource of each kind with every name and list at its
// limit. The last three make a router grow: by its own put, and by two changes of its networks. Hypervisor hv-0 gets them all.
func ListLargestTransactions() (transactions [][]*holdfastv1.Operation) {
	tenant, labels, provider := padName("tenant"), buildLargestLabels(), padName("provider")
	formatCIDR := func(index int) string { return fmt.Sprintf("172.16.%d.0/24", index) }
	hypervisors := buildList(intent.MaxGatewayHypervisors, func(index int) string { return padName("hv-", index) })
	hypervisors[0] = "hv-0"
	groups := buildList(intent.MaxGroupsPerPort, func(index int) string { return padName("group-", index) })
	var resources []any
	for index, id := range hypervisors {
		resources = append(resources, &holdfastv1.Hypervisor{Id: id, TunnelIp: fmt.Sprint("198.51.100.", index+1), Labels: labels})
	}
	for _, id := range groups {
		resources = append(resources, &holdfastv1.SecurityGroup{Id: id, Tenant: tenant, Labels: labels})
	}
	port := &holdfastv1.Port{
		Id: padName("port"), Network: padName("network"), Mac: "02:00:00:00:00:01", Hypervisor: hypervisors[0], MigrationTarget: hypervisors[1],
		SecurityGroups: groups, InstanceId: padName("instance"), Labels: labels,
		Ips: buildList(intent.MaxIPsPerPort, func(index int) string { return fmt.Sprintf("172.16.%d.10", index) }),
		AllowedAddressPairs: buildList(intent.MaxAddressPairs, func(index int) *holdfastv1.AddressPair {
			return &holdfastv1.AddressPair{Cidr: fmt.Sprintf("2001:db8:ffff::%x/128", index+1), Mac: fmt.Sprintf("02:00:00:00:01:%02x", index)}
		}),
	}
	resources = append(resources, port,
		&holdfastv1.Network{Id: provider, Tenant: tenant, Cidrs: []string{"203.0.113.0/24", "2001:db8:fffe::/64"}, Provider: &holdfastv1.Provider{PhysicalNetwork: padName("physical"), Vlan: 4094}},
		&holdfastv1.Network{
			Id: port.Network, Tenant: tenant, Shared: true, Labels: labels, Cidrs: buildList(intent.MaxCIDRsPerNetwork, formatCIDR),
			TrustedTenants: buildList(intent.MaxTrustedTenants, func(index int) string { return padName("trusted-", index) }),
			Subnets: buildList(intent.MaxCIDRsPerNetwork, func(subnet int) *holdfastv1.Subnet {
				return &holdfastv1.Subnet{Cidr: formatCIDR(subnet), Dhcp: &holdfastv1.DHCP{
					DnsServers: buildList(intent.MaxDNSServers, func(index int) string { return fmt.Sprintf("172.16.%d.%d", subnet, 200+index) }),
					Routes: buildList(intent.MaxDHCPRoutes, func(index int) *holdfastv1.Route {
						return &holdfastv1.Route{Destination: fmt.Sprintf("192.168.%d.0/24", index), NextHop: fmt.Sprintf("172.16.%d.%d", subnet, 100+index)}
					}),
				}}
			}),
		},
		&holdfastv1.SecurityRule{Id: padName("rule"), SecurityGroup: groups[0], Direction: "ingress", RemoteGroup: groups[1], Labels: labels},
		&holdfastv1.FloatingIP{Id: padName("floating"), Network: provider, Ip: "203.0.113.10", Port: port.Id, PortIp: port.Ips[0], Labels: labels},
	)
	putAll := func(resources []any) []*holdfastv1.Operation {
		return buildList(len(resources), func(index int) *holdfastv1.Operation { return Put(resources[index]) })
	}
	putNetworks := func(detachedCIDRs ...string) []*holdfastv1.Operation {
		return putAll(buildList(intent.MaxInterfacesPerRouter, func(index int) any {
			cidrs := append([]string{fmt.Sprintf("2001:db8:%x::/64", index)}, detachedCIDRs...)
			return &holdfastv1.Network{Id: padName("attached-", index), Tenant: tenant, Cidrs: cidrs}
		}))
	}
	router := &holdfastv1.Router{
		Id: padName("router"), Tenant: tenant, Labels: labels,
		Gateway: &holdfastv1.Gateway{Network: provider, Ips: []string{"203.0.113.2"}, Hypervisors: hypervisors},
		Interfaces: buildList(intent.MaxInterfacesPerRouter, func(index int) *holdfastv1.RouterInterface {
			return &holdfastv1.RouterInterface{Network: padName("attached-", index), Ip: fmt.Sprintf("2001:db8:%x::1", index), Mac: "02:00:00:00:02:01"}
		}),
		Routes: buildList(intent.MaxRoutesPerRouter, func(index int) *holdfastv1.Route {
			return &holdfastv1.Route{Destination: fmt.Sprintf("2001:db8:8000:%x::/64", index), NextHop: "2001:db8::2"}
		}),
	}
	detachedCIDRs := buildList(intent.MaxCIDRsPerRouter/intent.MaxInterfacesPerRouter-1, func(index int) string { return fmt.Sprintf("fd00:%x::/64", index) })
	return [][]*holdfastv1.Operation{slices.Concat(putAll(resources), putNetworks()), {Put(router)}, putNetworks(detachedCIDRs[0]), putNetworks(detachedCIDRs...)}
}
