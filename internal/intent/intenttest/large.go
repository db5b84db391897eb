package intenttest

import (
	"fmt"

	holdfastv1 "github.com/nalora-cloud/holdfast/api/holdfast/v1"
	"github.com/nalora-cloud/holdfast/internal/entry"
)

// Repeat returns count operations. build returns an operation, or a resource to put.
func Repeat(count int, build func(index int) any) []*holdfastv1.Operation {
	operations := make([]*holdfastv1.Operation, count)
	for index := range operations {
		switch built := build(index).(type) {
		case *holdfastv1.Operation:
			operations[index] = built
		default:
			operations[index] = Put(built)
		}
	}
	return operations
}

// PutHypervisors registers hv-0, hv-1 and so on.
func PutHypervisors(count int) []*holdfastv1.Operation {
	return Repeat(count, func(index int) any {
		return &holdfastv1.Hypervisor{Id: fmt.Sprint("hv-", index), TunnelIp: entry.IP(100<<24 | 64<<16 + 1 + index).String()}
	})
}

// Tenant describes a tenant with one network, whose ports are in all of its groups.
type Tenant struct {
	Name                                    string
	HypervisorCount, GroupCount, IPsPerPort int
}

func (t Tenant) formatGroupID(index int) string { return fmt.Sprint(t.Name, "-group-", index) }

// PutTargets puts NAME-network, the groups NAME-group-N, and a rule that admits the first group to itself.
func (t Tenant) PutTargets() []*holdfastv1.Operation {
	return append(Repeat(t.GroupCount, func(index int) any { return &holdfastv1.SecurityGroup{Id: t.formatGroupID(index), Tenant: t.Name} }),
		Put(&holdfastv1.Network{Id: t.Name + "-network", Tenant: t.Name, Cidrs: []string{"10.0.0.0/8"}}),
		Put(&holdfastv1.SecurityRule{Id: t.Name + "-self", SecurityGroup: t.formatGroupID(0), Direction: "ingress", RemoteGroup: t.formatGroupID(0)}))
}

// PutPorts puts count ports NAME-port-N from N = first, each on the hypervisor N modulo HypervisorCount.
func (t Tenant) PutPorts(first, count int) []*holdfastv1.Operation {
	return Repeat(count, func(index int) any {
		number := first + index
		port := &holdfastv1.Port{
			Id: fmt.Sprint(t.Name, "-port-", number), Network: t.Name + "-network", Mac: entry.MAC(2<<40 + number).String(),
			Hypervisor: fmt.Sprint("hv-", number%t.HypervisorCount),
		}
		for position := range t.IPsPerPort {
			port.Ips = append(port.Ips, entry.IP(10<<24+1+number*t.IPsPerPort+position).String())
		}
		for group := range t.GroupCount {
			port.SecurityGroups = append(port.SecurityGroups, t.formatGroupID(group))
		}
		return port
	})
}

// PutRouters puts the routers TENANT-router-N, each after its own network TENANT-routed-N.
func PutRouters(tenant string, routerCount, routeCount int) (operations []*holdfastv1.Operation) {
	for index := range routerCount {
		network := &holdfastv1.Network{Id: fmt.Sprint(tenant, "-routed-", index), Tenant: tenant, Cidrs: []string{"10.0.0.0/8"}}
		router := &holdfastv1.Router{Id: fmt.Sprint(tenant, "-router-", index), Tenant: tenant,
			Interfaces: []*holdfastv1.RouterInterface{{Network: network.Id, Ip: "10.255.0.1", Mac: "06:00:00:00:00:01"}}}
		for route := range routeCount {
			router.Routes = append(router.Routes, &holdfastv1.Route{Destination: entry.IP(11<<24+route).String() + "/32", NextHop: "10.255.0.2"})
		}
		operations = append(operations, Put(network), Put(router))
	}
	return operations
}
