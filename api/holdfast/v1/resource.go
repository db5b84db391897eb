package holdfastv1

import (
	"cmp"
	"math"
)

// ImportedConflictVersion is a Resource.Version that no response has. In the put that creates a port or a router, it admits addresses
// to which the tenant of their network directs traffic. `holdfast import` sets it for such a resource of an export.
const ImportedConflictVersion uint64 = math.MaxUint64

// GetLabels returns the labels of the resource, whatever its kind.
func (x *Resource) GetLabels() map[string]string {
	switch kind := x.GetKind().(type) {
	case *Resource_Hypervisor:
		return kind.Hypervisor.GetLabels()
	case *Resource_Network:
		return kind.Network.GetLabels()
	case *Resource_Port:
		return kind.Port.GetLabels()
	case *Resource_SecurityGroup:
		return kind.SecurityGroup.GetLabels()
	case *Resource_SecurityRule:
		return kind.SecurityRule.GetLabels()
	case *Resource_Router:
		return kind.Router.GetLabels()
	case *Resource_FloatingIp:
		return kind.FloatingIp.GetLabels()
	}
	return nil
}

// GetID returns the id of the resource, whatever its kind.
func (x *Resource) GetID() string {
	return cmp.Or(x.GetHypervisor().GetId(), x.GetNetwork().GetId(), x.GetPort().GetId(), x.GetSecurityGroup().GetId(),
		x.GetSecurityRule().GetId(), x.GetRouter().GetId(), x.GetFloatingIp().GetId())
}

// ListDNSServers returns those of the network's dhcp and of its subnets. x may be nil.
func (x *Network) ListDNSServers() (servers []string) {
	servers = append(servers, x.GetDhcp().GetDnsServers()...)
	for _, subnet := range x.GetSubnets() {
		servers = append(servers, subnet.GetDhcp().GetDnsServers()...)
	}
	return servers
}
